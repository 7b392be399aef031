# A second hunt, on real processes

**Summary.** We looked for lost data and wrong answers where the first review had not: in mixed releases, on bad disks with the replication thread, at a stopping proxy, and in a master of 4.5 GiB. We found one way to lose
acknowledged writes, in the proxy, and two faults in moving large slots. The machine had a load of 140 to 230 on 32 cores, so the runs were slow, and say nothing about time.

## What we found

- [At the proxy, the writes of a client that had timed out replaced newer values](bugs/gone-client.md). The audit cannot see that, since to it an unanswered write may take effect at any later time.
- [A drain never ended if a slot needed over half of another node's free memory](bugs/large-slot-stays.md).
- [A node with large slots gave up its hand-over after 32 s](bugs/slow-handover.md).

## What held

Most runs used a private copy of [the audit](../testing/audit/README.md), on the program as it was before this hunt, with `--spin off --replication-thread on`. Each ran once. No history in them was illegal.

| what we did | requests |
|---|---|
| Each start of a server drew 8b5a952 or this build: through stops, crashes and power cuts of a head's backups and of everything, `chaos`, `drain`, `blackout`, `snapshot`, and TLS with that release's certificates. | 4.3 million |
| Coordinators of 8b5a952 led new nodes through `again-and-again` and three rounds of `old-disks`. | 1.8 million |
| The level was raised to 4 at a random moment of `partitions`, `coordinators`, `clocks`, `on-demand` and `failing-disks`. | 2.5 million |
| Up to all three disks of a head were slow or hung, or one failed, as their nodes crashed, stopped or lost power. Stops were cut short by crashes and power cuts. | 2.1 million |
| Each start drew its failure timeout, durability, segment size, threads and watcher, in `zombie`, `partitions` and `drain`. A fourth such run passed its ten minutes, and was not judged. | 1.7 million |
| Nodes ran out of open files or of inodes as masters crashed. | 0.6 million |
| A store of three had one old, empty or damaged member, also across crashes of everything. | 0.7 million |
| Links of 20 to 300 Mbit/s carried values of up to 1 MB through crashes. | 0.1 million |

- **Old data in new builds.** 63,000 random commands on large values of every type got the same replies as from Valkey, across some 400 starts of nodes of either build and the raising of the level. Another 28 were refused for their size or for lack of memory.
- **SIGTERM at the proxy.** Over TLS and a Unix socket, 30 stops under blocking pops and moves, 20 of them just after a master's crash or pause, neither lost nor doubled any of 11,981 elements.
- **One slot of 4.5 GiB** was recovered twice, with overwrites and deletions during the first replay. All 3 million keys were then right.

These runs also reported the following, none of which we take for a new bug. During the roll from 8b5a952, subscribers behind proxies of that release got [some messages twice](bugs/doubled-message.md). A crash of everything needed `confirm-disks` while old nodes remained, as the manual says.
Twice the balancer was still moving slots after 90 s. Once a master with two backups kept its slots for 10 s, among processes whose failure timeouts were up to 2 s. Proxies that we restarted closed their connections.

By reading only, we found no flaw in the notes and the marks of whole heads, also across a rollback, nor in the order of notes and messages between a node's two threads.

## Not tried

Real systemd, btrfs, disks with sectors of 4 KiB, a full disk under etcd, replacing the certificate authorities, files from a real Redis 7, and tens of millions of keys in a recovery.
