# A node logged that a key directory was wrong

**State:** fixed

**Found by** an independent comparison with Valkey, once in about 900 kills and restarts, with no wrong reply. Its logs were not kept, so we cannot prove that what follows is what happened then. It is the tester's guess, which a test of two logs reproduces.

**Cause.** A master makes and deletes a collection during a takeover, and then hands the slot on. It sends a page's tombstone in a chunk, and drops it, as it may for a collection of its own.
The new owner looks the page up while that chunk waits, and is told that it is absent. It then replays the tombstone, and takes it for an entry that the look-up has missed.

**Was a key answered wrongly?** Not in this way: the page is absent by both accounts. But the new owner stopped trusting look-ups, so its slots waited for the whole replay.

We looked for anything else that a live source could drop.

| entry | what happens in a slot that is moving away |
|---|---|
| An expired key, or the tombstone of any other key | It stays, as the test shows. |
| Receipts, and a dead collection's pages | The log leaves them, as the test shows. By reading, the client port's sweepers delete them by writes, for which the slot is no longer admitted. |
| An entry that the source had itself replayed | It is shed. By reading, its older source is still listed, and the look-up goes on to that. |
| A dropped tombstone that is still on the source's disks when it dies | By reading, the new owner forgets all look-ups then. |

**Fix.** A tombstone does not contradict a look-up that found nothing. One that is newer than an entry which was found still does. It costs nothing.

**Test.** `what_a_live_source_drops_after_sending_it_contradicts_no_look_up` in the log's `basics.rs`.
