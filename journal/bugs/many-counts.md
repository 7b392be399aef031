# Counting the subscribers of many channels killed nodes, or never ended

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3: `guards/many_counts_kill_nodes` and `guards/counts_evict_each_other`.

**How it showed.** With no fault, one transaction that published to 20,000 channels got up to six nodes declared dead, and so did a reader's script of 120 bytes. With 4.4 MB of names it was never answered.

**The cause.** The census belonged to the node, and no request was charged for it. Each channel opened a round, without a limit. Every turn and every answer went through all rounds, and every result woke all waiting requests.
Results shared 4 MiB, so a large request pushed out its own.

**The fix.** Counts belong to their request.

- A run notes what it lacks. The connection hands that to the census when it holds the request, and gets it back complete, so the request runs once more and no sooner.
- Totals stay until the request ends, so each run gets further. Beyond 32 MiB or 1,024 lists it is refused before any node is asked, and all waiting requests together may hold 128 MiB.
- A request has 256 rounds or one list under way. Rounds wait in a queue by their time, and a turn does a fixed amount of asking and as much answering. A question that is repeated while it waits is answered once.

**What we decided against.** We first meant to keep the results in the census, by request, and to pin them. But a job's thread or a convoy's rider can ask after its connection has closed, so they would have needed a timer. A low limit on channels would have refused a message to every player's inbox, which 0.5.0 served in 0.2 s.

**The cost.** Requests that count one channel at the same moment no longer share a round. A count is now waited for up to 30 s and not 2, since a retry would begin it anew. One list is still one step, of up to a request's whole work.

**The tests** are in `testing/sim/tests/simulation/counting.rs`. They count the open questions for 2,000 and 20,000 channels.
