# Disks that went back half a second lost all keys of a takeover

**State:** fixed.

**How it showed.** `disk/old_head_loses_takeover`. All 800 keys were nil, and `status` said that every slot was served.

**The cause.** The store dropped a takeover's sources at once, but learnt only up to a second later that the new owner's log reached the head whose digest lists the copies. Until then an older head could pass for the end.

**The fix.** The request to drop sources carries the log's durable mark, and both are recorded in one write. Moves use the same request.

**The tests.** `disks_that_go_back_do_not_lose_a_takeover_unnoticed` loses keys with the mutant `DropSourcesUnmarked`.

**The cost.** One more field in a message, which releases up to `8b5a952` skip.

**What else was tried.** Sending the mark in a message of its own, just before, would fail whenever that message is lost.

**Attacked.** In 1,000 simulated stories, all disks went back to the start of a drain, a clean stop or a crash with a quick return, at a random moment after the drop was asked for. No answer was wrong, and 36 of the first 100 stories fail with the mutant.
The same moment was unguarded against [a store that goes back](store-loses-a-commit.md).
