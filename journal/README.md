# The journal

The journal records why Scatterback is built as it is. Each file is about one decision. It gives the problem, every
option that we tried with its measurements and commits, why we chose one, and what we guessed wrong. Each opens with a
summary that needs no other file. Long tables of runs are in [data/](data).

An entry describes the code at the commits that it names, and says so at the top if a later decision has replaced it.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the present design, and [docs/rules.md](../docs/rules.md) has the rules
that entries cite as "(rule: one-owner)". *The first version* is the design up to commit 39f1c40, in which most of a dead
master's keys waited until its whole log had been replayed.

## Where to start

1. [baseline.md](baseline.md) shows what RAMCloud's plain recovery costs: 11 s or more for a master of 3 GB.
2. [freeze-first-version.md](freeze-first-version.md) brings that to 1.7 s, and
   [full-size-replay.md](full-size-replay.md) shows why that was not enough.
3. [on-demand.md](on-demand.md) is the main idea, which answers any key before the replay ends. [freeze.md](freeze.md)
   has its results.
4. [core-protocol.md](core-protocol.md) explains why a recovery loses no write, and [simulator.md](simulator.md) how we
   check that.
5. [comparison.md](comparison.md) sets all this beside Valkey Cluster.

[workloads.md](workloads.md) explains the named workloads, and how the entries describe machines and runs.

## Recovery

- [freeze.md](freeze.md): how long a crash makes keys wait, and what each step takes
- [three-zones.md](three-zones.md): the pulse, safe reads and freezes on separate machines in three zones, and 1,000 nodes
- [where-the-time-goes.md](where-the-time-goes.md): each phase of a recovery among 400 nodes on separate machines, beside the hardware's limit
- [freeze-at-the-peak.md](freeze-at-the-peak.md): the same at the customer's load and fill, and why wills, verdicts and the replay's pace were changed
- [on-demand.md](on-demand.md): answering any key from the backups' disks while the replay goes on
- [cold-keys.md](cold-keys.md): 15,000 look-ups a second in a long log, and the crash of a real master of 20 GB
- [busy-collections.md](busy-collections.md): why a large, busy sorted set still waits after a crash, and what has shortened that
- [after-a-power-cut.md](after-a-power-cut.md): why keys took seconds to answer after every machine lost power
- [pulse.md](pulse.md): noticing a silent machine in 50 ms, and how often that verdict is wrong
- [upkeep.md](upkeep.md): beats in place of renewals, patient questions, and what still holds up a thousand nodes on one machine
- [watcher.md](watcher.md): proving that a process has exited, so that nobody waits for its lease
- [hidden-pauses.md](hidden-pauses.md): confirming reads by datagram, or by another machine's clock, since the master's may have stood still
- [core-protocol.md](core-protocol.md): where the protocol departs from RAMCloud's, and why
- [replay.md](replay.md): how fast a master replays its share of a dead one's log
- [paced-replay.md](paced-replay.md): how much of the link and of the thread a replay and its copies get
- [full-size.md](full-size.md): 400 and 1,000 masters of 60 GB, simulated
- [measuring-the-freeze.md](measuring-the-freeze.md): timing the return of every key without timing the probes
- [baseline.md](baseline.md): RAMCloud's plain recovery, which the others are measured against
- [freeze-first-version.md](freeze-first-version.md) (replaced): serving recently written keys first
- [full-size-replay.md](full-size-replay.md) (replaced): that design at full size, simulated

## Harder failures

- [separate-machines.md](separate-machines.md): faults on clusters of real machines, with the freeze for each class of key
- [repeated-faults.md](repeated-faults.md): a fault every 10 s on slow machines
- [overload.md](overload.md): the benchmark of twice the peak load, and the collapses that it showed
- [under-stress.md](under-stress.md): overload, a shared disk, large values, and the pace of background copies
- [moves-under-overload.md](moves-under-overload.md): putting off rebalancing while masters are overloaded, so that reads go on
- [witnesses.md](witnesses.md): a safe read in one round trip, whose sender asks the head's backups beside it
- [witnesses-under-load.md](witnesses-under-load.md): keeping that one round trip at a busy sender, and on an uneven link
- [jury.md](jury.md): two spares for each head, a lease of 40 ms, and trying a disk before changing to it
- [late-backups.md](late-backups.md): replacing a backup that is 5 ms late, against waiting for any three of four
- [old-disks.md](old-disks.md): finding out disks that have gone back in time
- [racks.md](racks.md): surviving the loss of a whole rack
- [where-requests-wait.md](where-requests-wait.md): what clients waited for after the verdict: a saturated proxy, its retries, and a crowded machine
- [cut-off-coordinator.md](cut-off-coordinator.md): keeping a coordinator that is cut off with a few nodes from condemning the rest
- [many-deaths.md](many-deaths.md): from a verdict to the manifests, for one death, a zone, and a thousand nodes
- [standing-heirs.md](standing-heirs.md): keeping a living master's key directories warm, in one table that follows the cleaner
- [heirs-apart.md](heirs-apart.md): standing heirs on 24 and 201 separate machines, and each node's own patience
- [jurors-first.md](jurors-first.md): who names the standing heirs, and who is told first of a death
- [without-a-coordinator.md](without-a-coordinator.md): why one crash need not stop every master while the coordinators
  are down
- [partial-partitions.md](partial-partitions.md): nodes that reach the coordinator, but not each other
- [zones.md](zones.md): surviving the loss of a zone
- [copysets.md](copysets.md): keeping segments on a few triples of disks, and their key directories on a fourth
- [large-slots.md](large-slots.md): balancing and filling a cluster whose slots are large
- [whole-slots.md](whole-slots.md): keeping room for failures, when a slot cannot be divided
- [granting-room.md](granting-room.md): refusing only what adds data, grants that outlast a fault, and nodes that die in turn
- [full-memory.md](full-memory.md): recovery in a cluster that is at its limit of memory
- [handing-slots-on.md](handing-slots-on.md): what happens when a slot's new owner cannot finish taking it over

## Moving slots

- [moving-slots.md](moving-slots.md): why a move is a recovery whose source is alive, and the balancer's bugs
- [direct-scans.md](direct-scans.md): one rule for scans of each master, `CLUSTERSCAN`, and what no master can know
- [slot-ranges.md](slot-ranges.md): giving a returning node its own slots back, so that the map stays small
- [fewer-bytes.md](fewer-bytes.md): making a node that returns within seconds cost three times its data, not nine
- [restarts.md](restarts.md): handing a node's memory to its next process
- [woken-masters.md](woken-masters.md): making a wrong verdict of death cost neither a replay nor new copies
- [saturated-disks.md](saturated-disks.md): why the balancer did not come to rest on a slow disk

## Memory and disks

- [cleaning.md](cleaning.md): removing garbage from a log that is 90% full
- [tombstones.md](tombstones.md): when the record of a delete may be dropped
- [index.md](index.md): the index of keys, and why huge pages lost
- [collections.md](collections.md): one tree of pages under every type, and two ways to store a sorted set
- [large-hashes.md](large-hashes.md) (replaced): hashes as whole values or in pages, before that tree
- [damaged-memory.md](damaged-memory.md): why a master that finds a flipped bit stops
- [head-journal.md](head-journal.md): one sync for all of a backup's open segments
- [bursts-of-writes.md](bursts-of-writes.md): keeping small writes quick beside large ones, and leaving slow disks early
- [deleting-slowly.md](deleting-slowly.md): why deleting replicas slowed every write, and copying them did not
- [lost-commits.md](lost-commits.md): two rules in place of fenced and skipped ids, for a store that forgets a takeover
- [full-disks.md](full-disks.md): making a full disk cost writes, and never reads
- [bytes-written.md](bytes-written.md): how much garbage a log may keep, so that less is written to the disks
- [dead-logs-take-turns.md](dead-logs-take-turns.md): making sure that some dead log can be freed, and letting an heir clean while it waits for its copies

## Clients

- [client-port.md](client-port.md): how commands keep the rules without knowing them
- [one-table.md](one-table.md): one table of commands for node, proxy and client, and named states for a request
- [exactly-once.md](exactly-once.md): how a server may forget the replies that it has saved
- [news-of-a-death.md](news-of-a-death.md): how proxies, the Rust client and stock clients hear of a new owner
- [stock-clients.md](stock-clients.md): what stock Redis clients need to ride out a failure
- [waits-of-the-rust-client.md](waits-of-the-rust-client.md): the Rust client's blocking pops take offers, and wait in slices
- [abandoned-writes.md](abandoned-writes.md): dating each write at its door, and keeping the dates with the keys
- [late-writes.md](late-writes.md) (replaced): one rule for the writes of a client that has given up, and what no server can do
- [refused-pipelines.md](refused-pipelines.md): why a node holds a pipeline, and refuses its rest with the first
- [order-of-closes.md](order-of-closes.md): connections that wait to be accepted, departed clients with much left to do, and writes that the Rust client gives up
- [late-writes-at-the-proxy.md](late-writes-at-the-proxy.md): vouching for a client in place of judging its close, and the order that is kept
- [clocks-that-lag.md](clocks-that-lag.md): why a door's clock never leads, and the last ways in which an abandoned write undid a newer one
- [the-proxy-as-a-door.md](the-proxy-as-a-door.md): dates in place of a judgement of closes, and sockets that have no dates
- [dates-by-proof.md](dates-by-proof.md): a door claims only what it has examined
- [virtual-time-at-the-proxy.md](virtual-time-at-the-proxy.md): the whole proxy on a fake kernel, with scenes that block
- [interrupted-looks.md](interrupted-looks.md): the late write that two audits met, and a proxy without room
- [late-repeats.md](late-repeats.md): keeping a hot key for a late write in place of a grace, and the proxy's other late writes
- [node-as-a-door.md](node-as-a-door.md): dating the writes of direct clients and of the Rust client, and how long later ones wait
- [offers-to-waiters.md](offers-to-waiters.md): popping for a proxy's blocked client only after a look, without waking all or costing it its turn
- [margin-for-the-clocks.md](margin-for-the-clocks.md): why an unread write gives way where the clocks leave doubt, and how an heir measures a dead master's clock
- [lagging-masters.md](lagging-masters.md): writes that a master dates just after its hidden pause, and those that change nothing
- [refused-watches.md](refused-watches.md): go-redis's false success, and the nil after a redirected `WATCH`
- [proxy.md](proxy.md): keeping a pipeline's order through retries, and what the proxy costs
- [rust-client.md](rust-client.md): where a request waits during a recovery, and how `WATCH` survives a lost reply
- [commits.md](commits.md): writes that take many records, and commands on millions of items
- [patches.md](patches.md): writing only what has changed, without a cost to readers or to memory
- [expiring-fields.md](expiring-fields.md): where a hash keeps its deadlines, and how a million fields expire in one small write
- [cheaper-writes.md](cheaper-writes.md): the ends of lists and streams in their headers, reused memory, and what each request costs
- [long-strings.md](long-strings.md): strings of 64 MiB as collections of chunks
- [consumer-groups.md](consumer-groups.md): a group's state as further items of its stream
- [uniques-and-places.md](uniques-and-places.md): HyperLogLogs and the geo commands
- [proxy-threads.md](proxy-threads.md): a thread for each connection's life, and the one order of closes that all threads need
- [shedding-at-the-proxy.md](shedding-at-the-proxy.md): clients that time out and come back, and a proxy's memory
- [confined-scripts.md](confined-scripts.md): a proof that lets a pipeline's scripts go side by side, and batches from a whole read
- [scripts.md](scripts.md): why Lua scripts run in an interpreter of our own
- [functions.md](functions.md): keeping libraries in the map, and running a library's body for each call
- [publishing.md](publishing.md): how a message finds its subscribers without going to every node
- [overtaken-messages.md](overtaken-messages.md): how a node finds that a message was overtaken, without its clock
- [kept-messages.md](kept-messages.md): how a confirmed message outlives its node, a cut link and a change of master
- [two-feeds.md](two-feeds.md): how a proxy's subscribers outlive a node, and are counted once
- [snapshots.md](snapshots.md): reading a slot at one instant while it is written, and moving in from Redis
- [convoys.md](convoys.md): a line for each locked key, and trades that want the same keys as one
- [bells.md](bells.md): waking clients that are blocked across slots, in place of polling
- [trades.md](trades.md): atomic requests across slots, and an `MGET` in one round trip
- [following.md](following.md): following a live Redis, comparing it while it is written, and a switch in rounds
- [switchover.md](switchover.md): one state machine and one record for `follow`, and how a source that cannot check anything is fenced
- [instants.md](instants.md): one instant for a whole snapshot, and how its parts agree on it
- [cuts.md](cuts.md): no half of a request across slots in a snapshot or after a loss, and the bugs that a search for a serial order found
- [scars.md](scars.md): keeping what the key directory knows, so that accepting a loss changes no answer
- [beyond-the-fault-model.md](beyond-the-fault-model.md): what no design can prevent, with two histories for each
- [dated-deadlines.md](dated-deadlines.md): deadlines that stay dates when the cluster's date steps
- [two-bounds.md](two-bounds.md): the steady time as two bounds, so that no delay ends a key early
- [one-clock.md](one-clock.md): one steady time for lifetimes and the dates of writes, which no wall clock can step
- [nobody-tells-the-time.md](nobody-tells-the-time.md): how each node works out the cluster's time, and why machines that are down keep their votes
- [expiry-watermark.md](expiry-watermark.md): how a key expires while writes are refused
- [jobs.md](jobs.md): running long requests on other threads, which borrow the log
- [expensive-requests.md](expensive-requests.md): searching for requests that hold the serving thread
- [greedy-clients.md](greedy-clients.md): keeping a lone reader quick beside a flood
- [crowds.md](crowds.md): keeping other clients quick beside a hot key, or a storm of TLS connections

## Speed and the network

- [comparison.md](comparison.md): the comparison with Valkey, its method, and what is unfair to whom
- [speed.md](speed.md): where the time goes, and the aims that we miss
- [saved-reads.md](saved-reads.md): why a read need not wait for another client's write
- [busy-polling.md](busy-polling.md): when a node polls instead of sleeping
- [budget-of-cores.md](budget-of-cores.md): why polling switched itself off, the rule that replaced it, and what each thread earns
- [port-threads.md](port-threads.md): one writer, and threads that own sockets and answer reads; why not several masters
- [send-thread.md](send-thread.md): a second thread for sends, and when it does harm
- [io-threads.md](io-threads.md): a pool of such threads, and fewer that poll, neither of which we kept
- [replication-thread.md](replication-thread.md): taking replication off the thread that serves reads
- [slowest-writes.md](slowest-writes.md): what the slowest writes waited for, why one sync is in flight at a time, and disk wear
- [epoll-or-io-uring.md](epoll-or-io-uring.md): why io_uring was built, measured and removed
- [narrow-links.md](narrow-links.md): links that drop only large packets, and why the detours stay
- [peer-connections.md](peer-connections.md): reconnecting after a partition, bulk data, and the cost of idle nodes
- [tls.md](tls.md): what TLS costs, and how it was made cheap

## The coordinators' store

- [five-members.md](five-members.md): riding out the loss of any two of etcd's members
- [etcd.md](etcd.md) (replaced): the earlier design with three members
- [embedded-store-and-pauses.md](embedded-store-and-pauses.md): why a coordinator runs SQLite in a child process

## Running and upgrading a cluster

- [names.md](names.md): names, addresses that change, and containers
- [deployment.md](deployment.md): one file for 400 machines, and new users and certificates without a restart
- [bare-machine.md](bare-machine.md): the README on a bare Debian, and the units under a real systemd
- [starting-a-thousand-nodes.md](starting-a-thousand-nodes.md): 1,000 nodes on one machine
- [web-page.md](web-page.md): the status page, its history of events, and cheap latency metrics
- [cluster-names.md](cluster-names.md): how a proxy knows which cluster is meant
- [copied-disks.md](copied-disks.md): telling a restart from an image on another machine, and a disk that returns after it was replaced
- [revocation.md](revocation.md): how a removed host's certificates stop working
- [telling-things-apart.md](telling-things-apart.md): another cluster's nodes, one machine under two names, a folder's other files, and the store's saved logs
- [tagged-formats.md](tagged-formats.md): messages and files that can change, and feature levels
- [changes-up-to-0.1.0.md](changes-up-to-0.1.0.md): every change and fix from before releases had numbers
- [old-releases.md](old-releases.md): refusing the processes of old releases without a bridge, and showing versions
- [unreleased-tree.md](unreleased-tree.md): which fixes we took from a tree that was never released
- [releases.md](releases.md): the commits from which a cluster can be upgraded
- [raising-the-level.md](raising-the-level.md): letting the feature level rise by itself, and running only at level 8 and above

## Checking

- [hunt-for-0.7.0.md](hunt-for-0.7.0.md): what independent tests found in 0.6.0 and in its fixes, and their leads
- [test-run.md](test-run.md): how the tests share a machine, and what each costs
- [simulator.md](simulator.md): whole clusters under seeded, repeatable faults
- [seeds-after-the-fixes.md](seeds-after-the-fixes.md): the ranges of seeds, and what sweeps of them found
- [fencing-model.md](fencing-model.md): every interleaving of the proof of a log's end, and of fencing
- [chaos.md](chaos.md): random faults on real processes, what they find, and what they miss
- [audit.md](audit.md): the promises, checked from outside
- [bugs/](bugs/README.md): one file for each bug that a review or an independent test found, and which are still open
- [what-our-checks-missed.md](what-our-checks-missed.md): why all those had passed our tests
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what their fixes cost a read and a write
- [cost-of-the-fixes-in-0.7.0.md](cost-of-the-fixes-in-0.7.0.md): a development build of 0.7.0 beside 0.6.0, with every run
- [cost-of-0.2.0.md](cost-of-0.2.0.md): release 0.2.0 beside 0.1.0, with every run
- [cost-of-0.3.0.md](cost-of-0.3.0.md): release 0.3.0 beside 0.1.0, with every run
- [cost-of-0.5.0.md](cost-of-0.5.0.md): the fixes of release 0.5.0 beside 0.4.0, with every run
- [cost-of-0.6.0.md](cost-of-0.6.0.md): what dated writes, the steady time and kept messages cost
- [workloads-after-the-fixes.md](workloads-after-the-fixes.md): the 28 workloads and seven applications, run again after the fixes
- [second-hunt.md](second-hunt.md): a second hunt on real processes, and what held
- [hunt-for-0.5.0.md](hunt-for-0.5.0.md): independent tests of 0.4.0 and of its fixes, and what held
- [unexplained-delays.md](unexplained-delays.md): delays that were seen once, and never traced
- [gray-nodes.md](gray-nodes.md): shunning nodes that lose packets or keep falling silent
- [suspicions.md](suspicions.md): what became of the suspicions that came from reading alone
- [changed-fault-tests.md](changed-fault-tests.md): what we do when a fault test fails, and the review of every change
  to one
- [manual.md](manual.md): cutting the manual by over half without losing its facts, and the lists that are generated
- [cold-read.md](cold-read.md): what a reader who had never seen the code could not explain back from the documents
