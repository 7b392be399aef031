# Telling clusters, machines, files and logs apart

Five faults at the product's edges had one form: something was taken for what it was not, and nothing said so. A node of
another cluster passed for ours, one machine for two, part of a folder for all of it, a member of the store for an empty
one, and a cluster that took no writes for a sound one. Each now has one check, at the place where the thing comes in.
An outside review of 0.1.0 found all five with scripts against real processes. No option below was timed.

## A client keeps to its cluster

A proxy whose seed address had gone to another cluster took that cluster's map after an outage of 10 s. It then
answered 200 of 200 reads from there, and acknowledged 200 writes there.

| option | verdict |
|---|---|
| The map carries the cluster's id. | It leaves the data links open: an address in the old map may be another cluster's by the time it is called. |
| The first command on a link names the cluster, and the node closes the link if that is wrong. | It saves a round trip. But a node of 0.1.0 would refuse that command and run the rest, and what was sent would be in doubt. |
| **Each new connection asks `CLIENT CLUSTER`, and sends nothing until the answer.** | Chosen, in d04faf4b. It is in the one function through which the proxy and the Rust client connect. It shares a round trip with `AUTH`, and costs one per connection without users. |

The question is under `CLIENT` because `CLUSTER` answers only under a lease. We first meant to believe any node that cannot
answer, for the sake of a roll. That left the original fault open for the whole roll. Now such a node is believed only below
level 5, and not at a seed that the last map does not list. The id of an old node could be had from the stamp on a
published message, but that needs a publish on each connection, for one release's sake.

What cannot be known: a process whose only living seed is foreign at its start joins that cluster. So may one that has met only
nodes of 0.1.0, if an address in its last map is reused. A proxy still refuses a node at level 5 there, since it would have seen its own
cluster pass through level 4. An idle Rust client may have slept through that, and cannot refuse. The price is that a proxy no longer follows a cluster that is made anew
at the same addresses, which it did on purpose. The two cases look the same, so it must be restarted.

The operator's commands needed no new message, since every frame between peers has the cluster's id, and coordinators of 0.1.0 already ignore
an order for another. The tools had always sent "unknown".

## One spelling for a machine

The first plan was to lower-case names wherever a profile is decoded, which would have mended stored names at once. Reading
the placement showed that it is unsafe. A master copies its own entry when it joins. If the map then changed `KV2` to `kv2`
for its neighbour, it would put a replica on its own machine, in a cluster that had spelt all names alike. A type that compares
without case would be safe, but does not help the nodes of 0.1.0. So the coordinator gives a joining node the spelling that
the map has, and no running node's entry changes. Of several stored spellings the least wins. Taking "any other node's" does not
converge: with three, some orders of restarts leave two. `status` names what is left meanwhile. A short name and a full one
still count as two, since `kv2.east` and `kv2.west` are two.

## `restore` refuses what it cannot judge

Loading every subfolder and every file that begins with `REDIS` would pass the review's scripts, but would bring deleted keys back from
`old/dump.rdb` or `dump.rdb.bak`. Replaying an append-only log needs every command of Redis. So only `*.rdb` is loaded, text is
named and passed over, and all else stops the restore until the operator names it or moves it.

## `store-member` keeps its logs

Supporting `--wal-dir` would mean moving two folders as one, so it is refused, with all else that moves etcd's data or changes its
members. A refusal alone is a trap: whoever then drops the flag has five members that look empty. So a database with records and no log
counts as damaged. Keeping every saved log would fill the disk, at up to 400 MB for each restart. A saved log therefore yields
to one whose term and index are both at least as high. The term alone is not enough, since a store that has gone back soon has a higher one.

An etcd of an earlier minor version cannot join at all, so the member now stops before it gives up its place. We did not let it
remember and run the newer program: a real rollback has replaced that. With a store of 3.5.21 and a member on 3.4.23, release 0.1.0 joined
8 times in 15 s and lost its log. Now it makes no attempt, keeps the log, and returns with the newer etcd.

## `status` judges writes too

Its verdict was "is every slot served?". Refused writes, `-OOM`, and a store with an alarm or without a quorum now have the exit
code 4, so that scripts which test for 3 keep their meaning. The store's alarm is exported by standbys too, because no coordinator
stays active under it.

## What a review tried

| attack | result |
|---|---|
| `local down`, a wiped folder and `local up`, under a proxy with four writing clients | No write reached the new cluster. The error names both clusters. The same without the wipe is followed, and a snapshot restores into the new cluster. |
| `CLIENT CLUSTER` as each role of user, on 0.1.0 and 0.2.0 | None gets `-NOPERM`, which would pass for another product. |
| Stopping all of 0.1.0, starting 0.2.0 and raising the level at once | A running proxy follows. **One that is paused meanwhile refuses its own cluster until it is restarted.** Left so: nothing in a map of 0.1.0 names its cluster, not even the nodes' ids, and the other choice writes to a stranger. |
| A whole snapshot beside `.DS_Store`, `._slots-…`, or the `.unfinished` part of a run with other slots; RDB files beside `._dump.rdb` or `slots-notes.txt` | **Each stopped the restore.** Mended. |
| A list of commands that begins with `*4` | **It passed for harmless text.** It now stops the restore. |
| A file that is named together with its folder | **It was loaded twice.** Mended. |
| Checksums, a CSV file, a manifest with CRLF or a byte order mark, a second copy of a manifest, a dangling link | Loaded, or named with the cause. A CSV file is only named, since no rule tells it from a note. |
| Two clusters' seeds, of which ours answers after 500 ms | **The proxy serves the other, and logs nothing.** Left so, and in the manual: it cannot know which was meant, and waiting longer delays every start beside a dead seed. |
| A cluster of 0.1.0 that is made anew at the same addresses | A proxy follows it, as a proxy of 0.1.0 does. |
| Machines named ` M0` with a CR, `m0.`, `"m0".`, a lone byte order mark, and `m0` with a full-width letter | **The third counted apart.** Mended. The fourth becomes the empty name, and the last still counts apart. |
| Taking out the checks of the cluster, of saved logs, of refused writes and of spellings | The first three fail their tests. **Nothing tested that the coordinator respells,** and now a test does. |
