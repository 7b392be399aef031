# Repeated fetches filled a slow link, so that the end of a log was not copied

**State:** fixed.

**How it showed.** Four real nodes were killed while one backup had an unsaved tail of 1 MB. They restarted with one link of 10 Mbit/s for all three backups. The dead master's key got `-TRYAGAIN` for as long as we waited, which was up to 120 s, and the link carried 150 MB.
So it was at 2 Mbit/s, and at 5fccc5cf. At 20 Mbit/s, the key was back after 2.1 s ([the runs](misplaced-entries.md)).

**The cause.** The tail is part of the log's end, which needs three copies before it is recorded. A backup fetches its copy in chunks of about 250 kB (`crates/backup/src/replicas/copies.rs`), and asks again every 200 ms until the chunk has come.
The holder ignores a repeat only while it is still reading the chunk from its disk. Once the answer is queued for the network, each repeat adds another. One chunk takes 200 ms at 10 Mbit/s, so with two copies the queue grows faster than it drains.
After six tries, the backup gives the copy up, with the chunks that it has. The coordinator orders it again, and it starts from the first chunk, behind the old answers.

A capture of the real packets showed this. In 15 s, two backups asked for the first chunk 60 times and for the second 46 times. Neither reached the fourth. The reads of the replay, which we first suspected, had not begun.
Repairs and the copies of side segments use the same code, so they should stall on such a link too. We did not run that.

**The test.** `repeated_fetches_do_not_fill_a_slow_link`, in the simulator, where each sender has a link of its own. Before the fix, the key was served after 0.7 s at 40 Mbit/s and 3.4 s at 20 Mbit/s, and not within 20 s at 15 or 10 Mbit/s.
`an_unsaved_tail_is_copied_at_100_megabits_a_second` runs the same script, and passes.

**What was tried.** We doubled the pause after each try, in two ways. Each figure for real nodes is from one run on a busy machine.

| tries | a silent holder is given up after | real, 10 Mbit/s | real, 2 Mbit/s | simulated, 10 Mbit/s |
|---|---|---|---|---|
| six, 200 ms apart | 1.2 s | over 45 s | over 120 s | over 20 s |
| three, doubling | 1.4 s | 3.6 s | over 45 s | over 20 s |
| six, doubling | 12.6 s | 3.1 s | over 45 s | 7.7 s |

We kept neither, since both only move the limit. With three tries, fewer lost messages end a copy. With six, a copy from a silent holder keeps one of its backup's three places ten times as long, which could delay repairs after ordinary failures.

**The fix.** Each repeat asks for half as much as the try before, and the copy keeps the smaller size, down to a quarter. All repeats of a chunk together then add less than one chunk to the holder's queue. A silent holder is given up as soon as before, and no message changed.
The test passes at 10 Mbit/s. We have not run real nodes again, nor slower links.
