# Dead pages piled up while a slot moved, until clients got `-OOM`

**State:** fixed.

**How it showed.** In [the audit](../audit.md), the balancer moved the slot of `commands/page_garbage`, in which eight clients keep replacing large sorted sets. The new owner was 78% and 94% full within about 8 s, with 22 MB of data in 256 MiB, and once clients got `-OOM` for 5 s. Nothing was lost.

**Cause.** [The page sweeper](page-garbage.md) passed over every slot that was not wholly in memory, although clients may write to such a slot. That holds for a recovery as for a move.

**Fix.** The log notes the sequence number at which it first writes an anchor to a slot that is being replayed. That number is above all of the slot's sources, and a collection's id is the number of its first entry. So a collection with that id or a higher one was made here, and all its pages are in memory. The sweeper now checks those collections during the replay.
It reads the anchor and the key as any request does, so it decides that a collection is dead only from settled entries. This fix uses the note only to choose the collections, and to skip the look-up of a second tree that does not exist. A wrong note could leave pages behind, but could not free one that is in use.
Inherited collections still wait for the end of the replay. Checking them would take look-ups from the clients, and their garbage cannot exceed what came with the slot and was added to those collections.

**Test.** `pages_that_are_made_and_replaced_during_a_replay_are_freed_during_it`, in the tests of the client port, found 7,413 pages in place of 353 without the fix. `inherited_pages_are_left_alone_until_the_replay_has_ended` replays a source in random order while the sweeper runs. It fails if every collection passes for one that was made here, or if the note outlives the assignment.

**Cost.** Such writers now share the log's bandwidth with the deletions of their old pages during a replay too, so they are slower then. The replay itself takes two to three and a half times as long under such writers, as measured below. Scans and snapshots of those slots wait that much longer.

**The runs.** `commands/page_garbage` behaves, but its slot seldom moves. So we ran a copy that drains the owner after 10 s, with a `failure-timeout` of 3 s, on a machine with a load of 200 or more on 32 cores. Before the fix, the new owner became 70% and 84% full, the second time with `-OOM`, and the move took 11 and 13 s. After it, the new owner became 35% and 40% full, and the move took 14 and 23 s.
Three more runs, one of them before the fix, were so short of processor time that they got `-TRYAGAIN` again and again, and the drain did not end.

**The attack.** Someone who did not write the fix attacked it, and found no live page freed, no deleted page back, and no torn collection.
- *A model, in the client port.* Clients add to, rename, copy, restore, replace and expire sorted sets and lists, while one owner after another dies or hands the slot on, often in mid-replay or mid-sweep. Sources arrive in random order, and some owners have a gap. The test is `no_change_of_owner_makes_the_sweeper_free_a_live_page_or_miss_a_dead_one`, which passed 600 seeds and keeps 30.
  It fails if every collection passes for one that was made here, if the sweeper takes a key that it may not read yet for a missing one, or if it writes before the check that follows a loss. `a_loss_in_the_sources_spares_the_collections_that_were_made_and_swept_beside_it` really loses entries, and passed 1000 seeds.
- *Real processes.* Six clients did the same to sorted sets, without `RESTORE`, and compared them with a model. We killed the owner, killed the new owner in mid-replay, restarted the old one in mid-replay, and killed either side of a drain. No answer was wrong. A reader of other keys of the slot waited at most 1.54 s, at a load of 100 to 290 on 32 cores.
- *The time of a replay.* We ran the same build side by side with and without the change to the sweeper, twice each, with 800,000 keys in the slot. After a crash, the replay took 5.4 and 8.0 s against 2.4 and 2.3 s. In a drain, it took 13.9 and 12.6 s against 5.0 and 5.9 s. About as many writes were made during it either way.
  The replay gets a fixed amount of work in each turn, and the sweeper's share of a turn is bounded, so it slows the replay but cannot stop it. Faults in quick succession do make each replay longer, because the slot takes its tombstones along. The fourth replay of one run and the fifth and sixth of another had not ended after 40 s. Nor had the fourth before the fix, and there clients got `-OOM` too.
- *By reading only.* The sweeper writes as a request does, so the fence that holds writes until the sources' highest numbers are known holds it too. It can cause look-ups after all, while a source's end is not known, but it then waits for them.

**The tombstones of the freed pages.** No tombstone was dropped while its slot had a source, so the same clients still filled a node if the move lasted long enough.
A tombstone is kept for a source only because that source may hold an older value of its key. The keys of a collection's pages and anchor contain its id, and the id of one that was made here is above every number in the sources.
So those tombstones are now treated as in a slot without sources: each goes once it is saved and this log's own disk holds no value of its key. The note is now also made after the replay, while the copies are still being written.
A later owner reads this log beside the same sources, and so finds no such value either. If a note were wrong, a freed page could return, but no page would refer to it, since page numbers are never used twice. No client's key is concerned.

`the_tombstones_of_freed_pages_do_not_fill_a_node_during_a_long_replay` was the expected failure. `during_a_takeover_only_tombstones_of_collections_made_here_are_dropped` shows which ones stay. The model above passed 200 seeds, in which 133,000 tombstones went early.
The cost is that the cleaner may merge more during a takeover, to set such tombstones free. In two drains of 15 to 27 s under the clients of `commands/page_garbage`, the fullest node reached 48% and 41% with this change, and 40% both times without it. So the gain shows only in the test, whose move is far longer. No format has changed.

**That part was attacked,** and nothing was found. The first of its tests fails without it.
- *Real processes.* Three clients replaced, renamed, trimmed and deleted sorted sets of 600 members through the proxy, and compared them with a model. In three runs, the owner was killed, restarted or drained 21 times, often before the last takeover had ended. Nodes of `be3a1d5` or `8b5a952` were among the others in two runs.
  No answer was wrong. After all keys were deleted and the owner was killed once more, under 400 bytes were in use, so no page had returned. In the third run we counted about 875,000 tombstones that went early, and took ten snapshots, which all ended well but which we did not read. Takeovers took as long as in the same run without the change.
  In a fourth run, the owner and four disks were lost. The clients were refused until `accept-loss`, and the new owner was killed 2 s after that. About 16,700 tombstones went early, with the same result. The simulator's random seeds do not reach this code: none of 900 dropped a tombstone early.
- *By reading.* The note goes with the slot's epoch, so it cannot outlive a stay. No other hidden key looks like a page's. A move's cursor is a hash, which a removal does not disturb. The check after `accept-loss` already lets a hidden partner be missing.

**Expiries (K82).** A collection that expired during a replay kept its pages, because the log expired no key of such a slot: a source may hold a newer value. No source can hold one of a collection that was made here, so those now expire as usual.
Inherited ones wait as before. The test is `a_collection_that_is_made_and_expires_during_a_replay_is_freed_during_it`.
