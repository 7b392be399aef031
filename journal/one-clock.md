# One clock for the cluster

## The problem

Two things needed a time that all machines share, and each had its own.

- **Lifetimes** ran by [a majority of the wall clocks](nobody-tells-the-time.md). Six known issues came from that. One clock that was a second slow shortened a lock by a second. Clocks that crept ahead, or were fast after a restart of every process, deleted keys. A step back that lasted left the time behind, and its remedy deleted keys.
  Each fix had added a mechanism: a census, trials, hearsay, postmarks. The last of them held all requests for 0.8 s after every full restart.
- **The dates of writes** went by each master's `CLOCK_BOOTTIME`, which every proxy read at every node. chrony slews that clock by up to a twelfth, and one such correction let 50 of 50 abandoned writes replace confirmed ones.

The cause is the same. A wall clock answers "what is the date?", and both needed only "how long ago?".

## The design

The *steady time* is a machine's `CLOCK_MONOTONIC_RAW`, plus the time that it was suspended, plus an offset.

1. **Nodes agree without wall clocks and without a coordinator.** An answer puts another node's time between two bounds, a round trip apart. A silent node's bounds are infinite. A node clamps its offset between the medians of the bounds of eight machines and itself, and within those it moves towards the midpoints by at most 250 millionths.
2. **Jurors show a hidden pause.** Their answers already carried their own clocks. A node keeps bounds on each, and doubts its time when an answer falls outside them by 1 ms. That is one call, with a question's time and a reading, so any later form of renewal can make it.
3. **The store anchors the time** to up to 48 machines' clocks and the coordinators', by boot id. When no node has the time, the coordinator begins an *era* from those.
4. **A calendar in the map gives dates.** The coordinator steps it by a majority of the wall clocks, and sets one pace of at most 500 millionths by which the steady time follows their drift. So stored deadlines are untouched, and in an ordinary cluster the calendar adds zero for ever.
5. **A door follows three nodes,** and can move none.

## The options

**Raise, or clamp.** The design for dates had each node raise its offset to the latest that it hears. In [the model](../testing/model/src/steady.rs), one clock that leaps then takes every node with it (`LatestWins`), which deletes all keys. The clamp has no such flaw, and is close enough for dates, as the table below shows. So one clock serves both.

| question | option | result |
|---|---|---|
| Who slews towards the wall clocks? | Each node, by its panel's median. | Panels differ, so two nodes could pull apart by 0.8 ms in a round (computed). That is too much for dates. |
| | **The coordinator, by one pace.** | Chosen. No wall clock is in the nodes' messages. |
| How far does a node move towards its guess? | Half way (built). | With 100 nodes on quick links the widest spread was 306 µs. |
| | **All the way.** | 191 µs. Where only answers are 2 ms late it is worse, 2.0 ms against 1.7. |
| How are the seats asked? | All at once (built, c969ee76). | The questions delay each other unevenly. On eight real nodes the median spread was 285 µs. |
| | **And then three again, one at a time.** | 102 µs, for 22 messages in a round where there were 16. |
| What do the jurors say? | Their steady time. | Their thread does not have it, and expiry would wait for a round trip. |
| | **Their own clocks, as before.** | Chosen. Reads pay nothing new. |
| What about a crystal that is far off? | Learn its rate. | Two hidden pauses in a row would then make a sound clock run fast (argued). |
| | **Let the jurors call for rounds.** | Chosen. |
| Where is the time noted? | In each node's folder. | It needs a file format, and is lost with a disk. |
| | **In the store.** | Chosen. It costs one write a minute, of under 2 kB. |
| Who wins a tie? | The earlier half. | Two of four machines that hide a pause would set the others back. |
| | **The later half, from four on.** | Chosen. Pauses are common, and leaps are not. |

## How close the clocks are

A newer write can count at once only if no two clocks differ by as much as it takes to confirm a write. All figures are in µs.

**Real processes.** Five nodes and three followers shared three cores of a busy machine, in a development build, with disks in memory. [`errors.rs`](../crates/uptime/examples/errors.rs) took 60 samples of the widest gap. The kernel had no `netem`, so a relay delayed each connection.
All had one crystal, so these leave out drift.

| links | nodes, median and worst | with the doors | a door's own bound, median | the quickest write |
|---|---|---|---|---|
| loopback | 61, 138 | 92, 193 | 122 | 401 |
| the same, with the cores full of writes | 198, 518 | 239, 764 | 577 | 1,189 |
| 1 ms each way | 92, 175 | 136, 353 | 1,317 | 4,970 |
| and up to 2 ms of jitter | 197, 475 | 475, 779 | 2,085 | 7,029 |
| 2 ms, one way only | 1,141, 1,249 | 1,165, 1,405 | 1,263 | 6,930 |
| 5 ms, and up to 1 ms of jitter | 185, 325 | 321, 722 | 5,893 | 22,463 |

**Simulated links.** These run the real code with crystals of ±50 millionths, and one message in a hundred up to a second late. Each is the widest gap in a minute, and `no_two_clocks_differ_by_as_much_as_a_write_takes_on_those_links` prints them. A write is two round trips, with no sync.

| links | 5 nodes | 100 nodes | ten doors of those | a write |
|---|---|---|---|---|
| 50 to 100 µs | 112 | 197 | 133 | 300 |
| 0.5 to 0.6 ms | 115 | 204 | 135 | 2,200 |
| 0.5 to 2.5 ms | 604 | 798 | 1,123 | 6,000 |
| 2 ms more in one direction | 2,100 | 2,810 | 2,532 | 4,500 |
| 2 ms more for every answer | 1,098 | 1,828 | 1,181 | 4,500 |
| 5 to 6 ms | 427 | 546 | 779 | 22,000 |

So the gap stays below a write everywhere, but by less than twice on the quickest links and on the most uneven. Two events that are closer than that, such as a close and another door's next write, have no certain order.

## What stays impossible

| one history | the other | what we do |
|---|---|---|
| Every machine is off for an hour. A session with 30 minutes to live must be gone. | Every machine is off for a minute, and most come back 59 minutes fast. That session must live. | We serve the first. |
| A master and its jurors stand still for a second, and their clocks with them. | Nothing stands still, and all other nodes' messages are a second late. The master must go on serving. | We serve the second. |
| The cluster's date is an hour fast, and a right client asks for `EXPIREAT` in ten minutes. | The date is right, and a client deletes a key by a deadline that passed 50 minutes ago. | We serve the second, but never let the date step ahead without a word. |

**The first** was meant to go the other way: lifetimes would rest while all machines are off, as etcd's leases do. But then every session outlives a weekend with the power off, and every `EXPIREAT` comes late by the outage, with all clocks right. That is the common history, and release 0.5.0 served it.
So the wall clocks decide, but only as a majority of all machines, only if fewer than three machines have kept running, and less any error that they already had. One machine that has kept running, even a coordinator's, holds them back.

The size of the error does not matter: clocks that are a second fast are an outage that was a second longer. To take 2 s off every outage would make every lock that much late with right clocks.
One part of it was a bug. With three of five machines back, two that were 1.5 s fast gave the median, and the third agreed with it. The outage now counts only as far as most of *all* machines have got.

**The second** is impossible only at a price that we accept. Asking more machines before each deadline would narrow it, and only asking most of the cluster would close it. A question from any other node ends it, and so does a step of the wall clock at the resumption.

**One cost was new at feature level 9.** A stored deadline does not say whether it was given as a date. When the calendar steps, `EXPIRETIME` moves with it. A bit in each deadline would mend that, but every index of deadlines would need two orders. `accept-time --elapsed` serves the one case in which the old dates are the right ones.

The audit showed what that costs. All servers' clocks stepped back by an hour for 9 s, and a client with a right clock set a key to expire 5 s later, by date. It lived an hour longer, where 0.5.0 had kept its time for two minutes and expired it on time. We could wait two minutes again. But a client whose clock has stepped with the servers' sends the same bytes for the opposite meaning, and would then lose its key at once. We first kept the side that loses nothing. From feature level 10 on, [deadlines have that bit](dated-deadlines.md), and the date waits two minutes again.

If most crystals are wrong by over 500 millionths, the pace cannot keep up. Fast ones then step the calendar back now and then, and slow ones leave it behind until `accept-time`. ntpd has the same limit.

## Wrong guesses

- **A founder was assumed to be heard.** An old test loses one node's answers. When that was the founder, no other node ever learnt the time, and the coordinator saw no need to act. It now hands the time to another node after 0.4 s.
- **Fixed panels were assumed to converge.** Twelve nodes on four machines drifted apart, since each group was a majority in its own panels. Now all hear the same node of a machine, and a node draws new seats after three rounds of disagreement.
- **One answer with a time was assumed to do** once the silent were given up. The model found a joining node that took a wrong clock's. It now does only if most machines lack the time.
- **A round was a heartbeat,** like every timer. With a failure timeout of 5 s that is 11 s, and nodes stayed 385 µs apart. Crystals do not know the timeout, so a complete round is now followed by the next within 0.8 s.
- **Every era after a restart waited for the standbys,** which kept the 0.8 s in a cluster that had only just been created. A carrier that agrees with the wall clocks needs no further witness.
- **A leap was assumed to show before it did harm.** One that is too short to end the lease shows only in the jurors' next answers, and the sweeps, or a write such as `INCR`, could delete keys before those. The sweeps now go by the time of the last confirmation, and ask for one when that leaves a key. Such a write waits for its confirmation. A leap of under 0.1 s still counts, since the time that commands see does not go back by so little.

## What can go

Level 8 promises all that release 0.5.0 did, so none of its mechanism could be deleted. It is now in `clocks/ballots.rs`, `wall_time/` and `timekeeping/hearsay.rs`, and a node drops it when the map shows an era.
