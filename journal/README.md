# The journal

One file for each decision: the problem, the options with their measurements, and our wrong guesses.
Start with [the freeze](freeze.md).

Entries from before the renaming of terms keep the words of their time:

| then | now |
|---|---|
| life | incarnation |
| heir; taker | recovery master; the target of a migration |
| tenure; its batch | assignment; slot epoch |
| lend, borrow, loan | migrate, pull, migration |
| floor (of a log); milestone | min open segment; durable mark |
| horizon | expiry watermark, or dedup watermark |
| piece | chunk of a transfer, or page of a collection |
| patience; knock; shun | timeout; probe; penalize |
| census; shelf; settle | replica map; catalog; checkpoint |
| hearsay; courtesy | gossip; pacing |
| courier; undertaker; stock | send thread; exit helper; page pool |
| cramped; stranger | low on disk; unauthenticated client |

## Recovery
- [freeze.md](freeze.md): how long a crash makes keys wait, and what each step takes; all runs are in [data/freeze-runs.txt](data/freeze-runs.txt)
- [on-demand.md](on-demand.md): answering any key from the backups while the replay goes on
- [freeze-first-version.md](freeze-first-version.md): the freeze when only recent keys came back early
- [baseline.md](baseline.md): RAMCloud's plain recovery, which the others are measured against
- [measuring-the-freeze.md](measuring-the-freeze.md): timing the return of every key without timing the probes
- [core-protocol.md](core-protocol.md): where the protocol departs from RAMCloud's, and why
- [watcher.md](watcher.md): proving a crash, so that nobody waits for a timeout or a lease
- [whole-slots.md](whole-slots.md): room for failures, when a slot cannot be divided
- [full-memory.md](full-memory.md): recoveries in a cluster that is at its limit
- [old-disks.md](old-disks.md): finding out disks that have gone back in time
- [without-a-coordinator.md](without-a-coordinator.md): one crash should not stop every master
- [partial-partitions.md](partial-partitions.md): nodes that reach the coordinator, but not each other
- [moving-slots.md](moving-slots.md): a move is a recovery whose source is alive
- [slot-ranges.md](slot-ranges.md): a node that returns gets its own slots back, so the map stays small
- [replay.md](replay.md): how fast an heir takes in its share, and how many heirs there are
- [full-size.md](full-size.md): masters of 60 GB among 400 and 1,000, simulated
- [full-size-replay.md](full-size-replay.md): the same when keys waited for the replay; more tables are in [data/full-size-replay-runs.txt](data/full-size-replay-runs.txt)
- [separate-machines.md](separate-machines.md): faults on 7 to 159 real machines, and what sets their floor
- [repeated-faults.md](repeated-faults.md): a fault every 10 s on slow machines, and what was sent twice
- [starting-a-thousand-nodes.md](starting-a-thousand-nodes.md): 1,000 nodes on one machine

## Memory and disks
- [damaged-memory.md](damaged-memory.md): a master that finds a flipped bit stops, and is recovered from its replicas
- [cleaning.md](cleaning.md): cleaning a log that is 90% full
- [tombstones.md](tombstones.md): when a tombstone may go
- [index.md](index.md): the index of keys, and the pages under the log
- [collections.md](collections.md): one tree of pages under every type, and two ways to store a sorted set
- [large-hashes.md](large-hashes.md): whole values or pieces, before that tree
- [head-journal.md](head-journal.md): one sync for all of a backup's heads
- [full-disks.md](full-disks.md): a full disk should cost writes, and never reads
- [late-backups.md](late-backups.md): leaving a backup that is 5 ms late, against any three of four
- [under-stress.md](under-stress.md): overload, a shared disk, large values, the pace of copies, and seven slow machines again
- [fewer-bytes.md](fewer-bytes.md): a node that returns within seconds costs three times its data, not nine
- [saturated-disks.md](saturated-disks.md): why the balancer did not come to rest on a slow disk

## Clients
- [client-port.md](client-port.md): how some eighty commands keep the rules without knowing them
- [scripts.md](scripts.md): why scripts run in an interpreter of our own
- [publishing.md](publishing.md): how a message finds its subscribers without going to every node
- [exactly-once.md](exactly-once.md): how a server may forget saved replies
- [rust-client.md](rust-client.md): where a request waits during a recovery, and `WATCH`
- [proxy.md](proxy.md): keeping a pipeline's order through retries, pushing the map, and what the proxy costs
- [stock-clients.md](stock-clients.md): what four stock clients need to ride out a failure
- [snapshots.md](snapshots.md): reading a slot at one instant while it is written, and moving in from Redis
- [expiry-watermark.md](expiry-watermark.md): how a key expires while writes are refused
- [expensive-requests.md](expensive-requests.md): searching for requests that hold the serving thread, by CPU time
- [greedy-clients.md](greedy-clients.md): keeping a lone reader quick beside a flood

## Speed and the network
- [speed.md](speed.md): where the time goes, and the aims that we miss
- [saved-reads.md](saved-reads.md): a read need not wait for another connection's write
- [send-thread.md](send-thread.md): a second thread for sends, and when it does harm
- [replication-thread.md](replication-thread.md): taking replication off the thread that serves reads
- [busy-polling.md](busy-polling.md): when a node polls instead of sleeping
- [epoll-or-io-uring.md](epoll-or-io-uring.md): both were built and measured
- [peer-connections.md](peer-connections.md): healing after a partition, bulk, and idling
- [tls.md](tls.md): what it costs, and how it was made cheap

## The coordinators' store
- [five-members.md](five-members.md): riding out the loss of any two of etcd's members, and a quicker failover
- [etcd.md](etcd.md): the earlier design with three members
- [embedded-store-and-pauses.md](embedded-store-and-pauses.md): a paused coordinator must not hold SQLite's lock

## Watching
- [web-page.md](web-page.md): a page without a build step, a history in the store, and latency without a clock for each request

## Running it
- [racks.md](racks.md): copies in different racks, and the loss of a whole one
- [deployment.md](deployment.md): one file for 400 machines, and users and certificates without a restart

## Upgrades
- [tagged-formats.md](tagged-formats.md): messages and files that can change, and feature levels
- [releases.md](releases.md): the commits from which a cluster can be upgraded

## Checking
- [simulator.md](simulator.md): whole clusters in a seeded, hostile world
- [fencing-model.md](fencing-model.md): every interleaving of a log's end and of fencing
- [chaos.md](chaos.md): random faults on real processes: what they find, and what they miss
- [flaky-tests.md](flaky-tests.md): tests that failed now and then, and the bugs behind them
- [audit.md](audit.md): the promises, checked from outside; and [the same for the first version](audit-first-version.md)
- [bare-machine.md](bare-machine.md): the README on a bare Debian, and the units under a real systemd
- [comparison.md](comparison.md): the README's table: its method, and what is unfair to whom
- [review.md](review.md): the changed tests and the last changes, read again
- [reading-the-core.md](reading-the-core.md): what a full read of the core found, and four ways to stay frozen
- [reading-the-rest.md](reading-the-rest.md): the driver, the client, the program and the manuals, read and tried by a newcomer
