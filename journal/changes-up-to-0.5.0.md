# The changes up to release 0.5.0

**Summary.** This is the changelog as those releases had it, with every fix and what it cost. [CHANGELOG.md](../CHANGELOG.md) keeps their upgrade steps.

## 0.5.0

### Upgrading to 0.5.0

A cluster can be upgraded under load from 0.4.0, and can roll back until you run `scatterback raise-feature-level`. Fixes that need feature level 8 begin only then.

- After `helm upgrade`, run `deploy/chart/roll RELEASE NAMESPACE`, since the chart no longer replaces pods by itself. With Helm 4, the upgrade from the chart of 0.4.0 needs `--server-side=false`.
- Coordinators, the store's members and proxies now run as users of their own. Run `fleet push all` again after you have restarted them, which closes each role's keys to the others. Files that you give them yourself must be readable by the group `scatterback`.
- Take addresses that are no nodes out of a proxy's `cluster` and a Rust client's seeds. They now wait until most of their seeds are nodes of one cluster, up or down.
- From level 8 on, nodes without `machine` that share a kernel count as one machine once they restart. A test cluster of containers on one host needs a `machine` for each.
- If most clocks step ahead, the cluster no longer follows them from level 8 on. Run `scatterback accept-time` if they are right.
- A subscriber at the proxy must now connect and subscribe again when it is closed, as with Redis. Celery can then repeat a task. A `PUBLISH` whose node fails gets `-INDOUBT` where it got 0.
- A program that sends its own `ONCE` around an `FCALL` without keys must declare one, since nodes now refuse that. The proxy and the Rust client need no change.
- If a program sends its own `ONCE ... EXEC` across slots through proxies, every attempt must begin with a command on the same key until the last proxy is upgraded, and for 10 minutes after. That includes an attempt that only reads or says `SETTLE`. A proxy of 0.4.0 keeps and seeks the receipt only in the slot of the attempt's first key, so a retry with another first key can run twice, or be told that nothing was done.
- The Rust client's `call` and `try_call` now refuse `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY`, `FLUSHALL` and `FLUSHDB` where there are several masters, since they reached only one. Send those to the proxy, or use [`CLUSTERSCAN`](../docs/applications.md#rust). `call_node` is unchanged.
- Start the parts of a snapshot that you take with `--slots` at the same time. `restore` now refuses parts that were taken in turn while keys changed, or below feature level 8, unless you give `--allow-mixed-cuts`. At level 8, the cluster refuses `snapshot --slots` of release 0.4.0.
- If you have copied the direct examples, copy them again. They made half a trade or a second one with redis-py and go-redis, and a login could go back. [Applications](../docs/applications.md#directly) has the three rules.
- `confirm-lease` is still accepted, but has no effect, and you can remove it. Reads can be stale as in 0.4.0 until their master is upgraded.

### Fixed in 0.5.0

The worst come first. [Known issues](../docs/known-issues.md) has what is still open.

#### Lost data

- After four or more disks had failed, a recovery could pass over an empty head or a damaged file, and serve old values with no error.
- With `durability = "memory"`, a power cut and one disk that had gone back could lose the last writes with no error after `confirm-disks`. A change of heads now waits for one more sync there.
- If three members of the store returned with old disks within 4.5 s, a standby could take over from the old state, and the last writes could be lost.
- A step ahead of most clocks could delete every key that had a lifetime. One node or coordinator that keeps running now shows the step. A start of the whole cluster with fast clocks [still can](../docs/known-issues.md).
- A replica whose sync had failed counted as a copy again once its node had restarted, although only the page cache had it. A dead master whose backups had all failed a sync was recovered only after such a restart.
- A large collection that expired while its slot was moving could crash the new owner, if it had been made during an earlier takeover.
- After a restart of all nodes with clocks of which no majority agreed, keys expired by the middle one.
- A request across slots, even an `MGET`, could delete living keys or shorten lifetimes by a clock that was in doubt.
- Through the proxy, a pipelined `EXPIRE` counted from before the slow writes ahead of it.
- Through the proxy, a script that used an undeclared key could run after commands that were sent behind it, or after a departed client's newer write, and so replace a confirmed value.
- An abandoned write could replace a newer one if its proxy or its master hid a pause, if its proxy was paused while a client with TLS, `QUIT` or a Unix socket gave up, or if its client closed at once and went on at another proxy. The last two need feature level 8. Some cases remained.
- A pipeline of `ONCE` writes that was sent to a proxy again could run in reverse, and a write that got `-INDOUBT` could replace a later one of its connection.
- At a node, the retry of a write that got `-TRYAGAIN` could replace a later one of its pipeline. A proxy that was short of buffer memory could run a write that had been given up.
- At the proxy, an abandoned write could follow a newer flush. It could replace a newer value if it had filled the socket of a paused proxy, or if its client had ended its input and taken a reply before it gave up.
- An abandoned write could replace a newer value at a node that was paused or short of buffer memory. So could an unread write after many others had followed, an unread flush, and an unread request across slots that was sent straight to a node. An unread addition could follow a newer request across slots. The fixes for unread requests need feature level 8.
- So could one whose close was sent twice by TCP during a pause of its server, one that met a pause of its proxy and a slow clock at its master, and one that was followed by a request across slots that had waited long.
- A client that sent a pipeline and closed without reading could lose the end of it, at the proxy and at a node. It now runs up to its first blocking pop. A loader that gave up just after a pause of its proxy could have its additions run last, and so could a write whose close came just before a half-close on a Unix socket.
- At the proxy, the write of a departed client that had held up others during an outage could replace a newer one that was made elsewhere.
- In the Rust client, an abandoned write could replace a later, confirmed one, if a write in between was dropped too, or if one of the two had no key as its first argument.
- A proxy or Rust client could confirm writes in another cluster that had taken the address of one of its seeds.
- Containers on one host, or a host's short and full names, counted as several machines, so one failure could take several copies.
- The chart let the next machine be replaced before the last one's copies were back, and `helm upgrade` took a pod while another was down.
- `accept-loss` of a log's end destroyed keys that a move, a recovery or cleaning had copied, although they were intact on running disks. That needs feature level 8. It could also understate how many keys would be lost.
- `drain` could call a failed disk unneeded, or pass over a dead node's, while it had the only copy of a dead master's segment. It now waits or fails, and `status` and the metrics count such segments.
- A blocked client that closed while its proxy was paused or cut off popped the next element, however much later that came. From feature level 8 on, that ends 150 ms into the fault.
- In a pipeline of `ONCE` writes that was sent to a proxy again, a script's write to an undeclared key could replace a later one.
- Through the proxy, pipelined writes could trim, delete or pop an element that a client blocked within one slot should have got.
- The same could happen to a client that was blocked on lists or sorted sets in several slots. From feature level 8 on, removals wait for it, and for the blocked clients of a silent proxy, for up to 2 s.

#### Wrong answers

- A deposed master could serve a stale read if it hid a pause together with a proxy or Rust client, or with two backups of a head without spares. Every read is now confirmed by three jurors, and none rests on a clock.
- A master that was cut off with its backups could go on answering beside the new owner, if machines with their names and addresses replaced them. `accept-loss` now asks for `--master-is-off` unless the master has exited, or is known to have restarted with its own disk.
- Through the proxy and the Rust client, a script without keys that read `TIME` or published could keep its writes in one slot and fail in the next. One crash could also leave it in doubt. The Rust client applied half of any script across slots that it sent without `ONCE`.
- Through the proxy, the retry of a watched `ONCE ... EXEC` could get nil although it had run, if its slot moved or its master failed. A retry that only read a key of another slot did not get the first reply. `SETTLE` failed for a transaction with a message, and a retry could repeat sharded messages.
- At the proxy, `WAIT` answered 3, and a pipelined `PUBLISH` went out, although an earlier write of the connection was in doubt.
- A confirmed `FUNCTION LOAD` could be undone by an earlier change that a proxy repeated or a client had given up, and `FUNCTION DELETE` could delete and report an error. This needs feature level 8.
- An `FCALL` without keys could run twice, or be reported as not run, if its library changed between two attempts.
- A transaction with a mistake in a subcommand of `XGROUP`, `XINFO`, `OBJECT`, `MEMORY`, `PUBSUB` or `SCRIPT` ran in part. It is now discarded.
- A long request could bring back a key or a field that had expired while writes were refused.
- A flipped bit in the index could make a key look absent. The node now stops, and is recovered.
- For a second after the feature level was raised to 7, a proxy's `MGET` could show half of a request across slots.
- While writes were refused, `EXISTS` across slots could mix two instants if a hash's last field expired.
- `BLPOP` and `BRPOP` across slots could answer nil beside a full list, pass over a list, or break another client's `WATCH` of an unchanged one. `XREAD` with several `$` could miss an entry.
- Subscribers at the proxy missed messages without notice when their node died, or their sharded channel's slot moved. They are now closed.
- A subscriber got no messages while its node could not reach the owner of its channel's slot.
- After `CLIENT KILL` at the proxy, that client's `PUBLISH`, flush, script or pop could overtake its earlier writes.
- A scan or flush of each master that paused for over 30 s was not told of a drain or a restart. [Some cases remain](../docs/known-issues.md).
- A snapshot shows the whole cluster at one instant, also if several machines share it with `--slots`. Their parts could each hold half of a request across slots, and any snapshot could have a write and lack an earlier one. This needs feature level 8.
- A cluster at feature level 7 or above refuses the `snapshot` of release 0.3.0, which took torn snapshots.
- After `accept-loss`, half of a transaction is withheld even if `RENAME`, `LMOVE`, `SUNIONSTORE` or the like has taken it to another key.
- After `accept-loss` and a further crash, some keys of a request across slots could be served with their old values instead of being withheld.
- After `accept-loss`, a request within `ONCE` gets `-FORGOTTEN` where it could run twice. A small change survives if it overwrites what was lost, and otherwise the key's older value is withheld.
- `status` said that a rack could be lost without knowing where a dead master's segments were, and called a log incomplete whose backups had answered.
- Lua now agrees with Valkey on `cjson.new()`, `pairs` over keys that are cleared and set again, `tonumber` with a sign or a binary exponent, `VALKEY_VERSION`, the positions in errors, and the length of a reply, constructor or MessagePack array with nils.
- At the proxy, a pipelined script or transaction published its messages although an earlier write of the connection was in doubt. It now gets an error, and they are not sent.
- Through the proxy, the messages of pipelined functions could arrive out of order, and `BLPOP` across slots with a timeout of over 9e15 s looked only at its first list.
- `PUBLISH` counted the patterns that it had no time to match as receivers.
- The Rust client's `XREAD BLOCK … $` could skip entries and answer nil after a failure.
- The Rust client gave one master's answer to `SCAN`, `KEYS`, `DBSIZE` and `RANDOMKEY` as the cluster's, and its `FLUSHALL` and `FLUSHDB` said `OK` and left the other masters' keys. They now get an error.
- While a link between nodes was cut, a subscriber could miss all messages from a node that had restarted.

#### Hangs and outages

- One cut link between the active coordinator and a node could fill all disks, stop that node's keys, or keep a crash from being recovered. An heir that could not reach a segment's backups kept its slots. Both fixes need level 8.
- A crash was recovered late or never if the coordinator's links dropped only large packets. A node could not rejoin while its link to the active coordinator was cut, and two coordinators without a link took turns. These fixes need level 8.
- In a small cluster with two cut links, a crash could leave a master with slots that took no writes.
- A member of the store that failed at each start, as on a full disk, kept sound members from rejoining.
- One cut link between two masters stopped their requests across slots, and locked the keys that those were writing. That needs feature level 8.
- A transaction of some 300,000 keys across slots, or a wide `MSET` while many keys were watched or awaited, got masters declared dead.
- On full disks, a `DEL` across slots or a long removal freed nothing, so writes stayed refused.
- When nearly all disks were completely full or returned errors, no key could be read.
- Requests across slots failed or never ended if many wide ones came at once, if they deleted hundreds of MB, or if the disks were saturated. That needs feature level 8.
- Writers across slots could keep a long request, or one for several keys, from ever running.
- A script that named keys after stream ids or the time never ended across slots or during a recovery, and `SCRIPT KILL` did not reach a script across slots between its runs.
- A long request across slots kept its keys after its client had timed out and closed its connection to the node. That needs feature level 8.
- A request across slots hung for 300 s at the proxy if its connection to the node had died silently.
- In the Rust client, a blocking command held up all others to its node, failed after `timeout`, and took the next element after it had been dropped.
- A read-only user that hung up behind a stuck request, with more input than the proxy could read ahead, held up all writes there for as long as that request. They now go ahead after a second.
- In the Rust client, one abandoned write across slots or endless script could stop the writes to every node, and a reply of 17 nested arrays those to its slot.
- In the Rust client, one crash or pause could end a write across slots at once, with `Error::Unknown("CROSSSLOT ...")`.
- A proxy or Rust client whose clock was over 5 minutes fast had all its writes refused.
- After a crash of all processes, stopping nodes while they loaded made the cluster wait for `confirm-disks`.
- When several nodes were stopped at once, some exited after 2.4 s without handing over their slots. One whose last slots fitted nowhere waited 32 s or more in vain.
- When too few machines were left for writes, the keys that were being written could not be read, and scans and counts waited. [They still can](../docs/known-issues.md) during a takeover.
- While writes were refused, the proxy's repeats of them could starve reads across slots.
- A script across slots ran again for each large collection that it used, and could run out of time.
- After `segment-size` was lowered, `RENAME` across slots refused a collection with an element beyond the new limit.
- Under heavy overwriting, a master's writes could wait a second for cleaning that was already done.
- On full memory, a write across slots that met a failure waited for its whole timeout, and ended in doubt.
- While writes were refused, one expired key made an `MGET` or `EXISTS` across slots fail. That needs feature level 8.
- While a segment was missing, requests across slots were refused for all keys of its log's slots.
- While a segment was missing, the older large collections of its log refused writes although it held nothing of them.
- A script with thousands of undeclared keys in other slots, such as BullMQ's `drain`, ran out of time and locked its keys for a minute.
- Writes waited for half a second when a backup's disk became nearly full, and dead logs were kept on such disks. Some replicas of a node that had been wrongly declared dead stayed until a restart.
- A new owner could wrongly log that a key directory was wrong, and then held its requests until the replay ended.
- A snapshot can be taken while too few machines are left for writes. Rebalancing no longer keeps one from ending, and it says how many withheld keys it has left out.
- A snapshot can be taken while too few machines are left for writes, unless keys were being overwritten quickly. Rebalancing no longer keeps one from ending, and it says how many withheld keys it has left out.
- At the proxy, the commands that were pipelined behind one that had timed out each waited in turn. Those for its slots now fail with it, and so do those of its kind for its master: reads, writes or messages. A deep pipeline [can still take many timeouts](../docs/known-issues.md).
- Through the proxy, a long script kept its keys after its client had timed out and closed. It now ends once a write waits for it.
- A proxy that stood still just as several nodes died could give up a request with `-INDOUBT` too soon.
- On an overloaded machine, coordinators kept taking over from each other.
- Datagrams that the network repeated or swapped counted as lost, so a healthy node was shunned.
- With `plain-clients`, generated proxies could not connect.

#### Other bugs

- A proxy that stopped could answer only a part of a short pipeline, which libraries then sent again.
- A snapshot failed if the nodes in `--cluster` had gone meanwhile, and its functions could be newer than its keys. `restore` loaded no key if a library had been renamed.
- `restore` fills all masters evenly and waits for room, so a snapshot fits an equal cluster in one run. One that finds no room leaves no half-built key. Sparse bitmaps stay sparse, also through `RESTORE`.
- `restore` checks the cluster's feature level before it changes anything. It reads Valkey's compressed files, and Redis's hash templates and Roaring bitmaps.
- The proxy refused a long request that had queued behind its own pipeline for over `--timeout`.
- After one broken connection to a node, the proxy gave up a client's `ONCE` for good if its script used an undeclared slot.
- Requests across slots refused `UNWATCH` inside `MULTI`, and keys that begin with the bytes `ff fe fd`.
- After `segment-size` was lowered, larger values were refused to requests across slots, to pops and `GETEX` through the proxy, and to requests that wrote two of them.
- A large collection that was made and expired during a replay kept its memory until the replay ended.
- The patches that a replay holds did not count against `memory`.
- The limit on growth counted the free memory of a node that was draining or stopping.
- The Rust client did not compile outside this repository's workspace.
- The chart's pods did not start on IPv6, or with a large number for `node.memory` or `image.tag`.
- A flood of connections without a login no longer keeps other addresses out of a node, a proxy, a coordinator, a waiting member of the store, the metrics or the web page.
- Wrong passwords are logged and slowed. A node can no longer read the keys of the other roles on its machine. A limit of 0 on core dumps now keeps memory out of those that go to a program such as apport.
- With a `failure-timeout` of over 1.75 s, `fleet` went on with a roll although a process had not come back. It also restarted nodes while the store refused writes.
- New keys got `-OOM` during a planned roll, and in a nearly empty cluster with only two nodes up.
- A restart soon after a direct `SCAN` wrote all the node's data twice.
- A large node whose slots stop moving now exits 32 s later. It waited for a second SIGTERM.
- `make-secrets` and the chart made an invalid name for the secret of a user with capitals or an underscore.
- `local restart` left the proxy at the old release. It now restarts it last, which closes its clients' connections.
- `--spin` and `--replication-thread` were errors beside `no-spin` in a file, and so was the reverse. The tools panicked if their output could not be written.
- After a reboot, `local up` and `confirm-disks` left the cluster without its proxy.
- At the proxy, a client that had blocked for a minute went to the back of the queue. It keeps its place from feature level 8 on.
- The proxy passed `-UNAVAILABLE` on at once when many nodes restarted together, although they were back within a second.
- At the proxy, `SCRIPT EXISTS` gave 1 for a script that did not compile. From feature level 8 on, a read-only user can also call a function that only reads but lacks `no-writes`.
- A proxy that was starved of processor time could refuse most writes of a healthy loader that had ended its input.

### What the fixes cost

In [our measurements](cost-of-0.5.0.md), a lone read through the proxy takes half as long again as in 0.4.0. Pipelined `GET` is 9 to 19% slower, and direct pipelined `SET` 9%. One connection's pipelined scripts at the proxy are about 20 times as slow.

#### Speed

- Reads through the proxy or the Rust client, and their writes with a lifetime, wait for a round trip from the master to its backups, as those of other clients did. Without spares, as on four machines, reads also wait for a silent backup until the master has left its head.
- The proxy runs one connection's pipelined scripts one at a time, so use several connections for throughput. A script that uses an undeclared slot takes one more round trip each time.
- The proxy sends pipelined writes to one slot one by one if together they take over about a millisecond, or meet a key that another request holds. Plain writes to one key, such as `XADD` or `RPUSH`, stay together.
- A write through a proxy waits for one more round trip if a direct client has just written its key.
- At the proxy, your own `ONCE ... EXEC` first makes a small write in each of its slots if it spans slots, is watched or only reads. That adds one round trip.
- A `BLPOP` or `BRPOP` across slots locks all its lists if the first is empty, and is then two to three times as slow.
- The Rust client sends a writing script that declares no keys across slots, which is slower. Declare a key to avoid that.
- A change of functions that fails or changes nothing needs a coordinator and a write to the store. Through the proxy and the Rust client, an `FCALL` without keys runs across slots, so declare a key where speed matters.
- If a client sends a script and closes without waiting, all writes at that proxy wait for the script, for up to 1.25 s for each such client.
- A request across slots keeps all its keys locked while any of its masters waits for slow backups.
- At its end, a snapshot holds back the replies to writes for a round trip. Rebalancing waits while one is read, unless a node is full. Its parts wait for the slowest, and a part that is taken alone waits 10 s for others.
- Each proxy keeps a connection to every node to read its clock, and wakes every 5 ms while it is idle.
- Blocking pops through the proxy are about 13% slower.
- Through the proxy, pipelined writes to a key for which clients are blocked go one at a time, unless they only append to a list or a stream.

#### Availability and behavior

- Where coordinators have lately been late, one that hangs is replaced up to 0.7 s later.
- A snapshot fails if the functions change without a pause.
- A flush through the proxy takes 20 ms longer.
- After a true correction of most clocks ahead, as when a virtual machine with a whole test cluster wakes, the cluster's time lags until you run `scatterback accept-time`. If only the coordinators kept running, requests that use the time are refused until then.
- It also lags after most clocks have stepped back for over two minutes, and returned. Older keys then expire late, and `accept-time` [can delete newer ones](../docs/known-issues.md).
- A true correction of most clocks back is followed only after two minutes, or `accept-time`. Until then, deadlines such as those of `EXPIREAT` still come early.
- After `accept-loss`, reads of the damaged slots wait for their replay.
- In the Rust client, `XREAD BLOCK` with `$` takes one more round trip.
- A restart of the whole store takes at least 5 s.
- On Kubernetes, each eviction of a node waits for the repairs after the last one.
- A TCP client that has ended its input, and has had no reply from the proxy for 20 ms, gets `-LATE` for a write that would undo one from outside that proxy.
- A write whose client has closed without reading is dropped if it is held up and [would undo a newer one](../docs/guarantees.md#an-unanswered-write). A client that has only ended its input then gets `-LATE`, unless it has taken a reply.
- If fewer than four machines are left for 0.7 s, the writes in flight are undone, and the connections that wait for them are closed. They used to wait 10 s for a fourth.
- A node keeps up to 64 MiB outside `memory` for values that unsaved writes have replaced.
- A direct client's retry after `-TRYAGAIN` gets `-UNAVAILABLE` if its connection has meanwhile written the same key.
- A long request that waits 2 s for a key of a request across slots gets `-TRYAGAIN` from its node, as a short one does.
- A scan or flush of each master may be told to begin again once by each master that has lost slots since an earlier scan, however long ago that was.
- After a restart of all nodes and coordinators, no key is served for 0.8 s longer, or 2.3 times `failure-timeout` if you have raised that.
- A `DEL` or trim of a key can wait 2 s for a blocked client whose proxy has died, or which also waits for a key that is unavailable.
- After `CLIENT NO-HOLD ON`, a script that needs a second slot at a node has no effect, and `pcall` cannot catch that.
- A script that needs several round trips for its keys keeps the time of one of its first runs.
- After ten wrong passwords from an address or through a proxy, right ones from there wait 100 ms too. Such a login is refused if its client has already ended its input.
- A direct scan that goes on for 35 s after a node has restarted is told to begin again when that node's slots return.
- `restore` takes 30 s to give up on a cluster that other keys have filled.
- A proxy's blocked clients are passed over while their node has not heard from it for 150 ms, and writes to their keys then wait 200 ms, once. It names them to the node every 40 ms, and sends one more command with each blocking pop.
- When part of a log goes missing, a proxy's commands for its keys wait until `--timeout` has passed since the first of them. They used to get `-UNAVAILABLE` at once.

## 0.4.0

### Upgrading

A cluster can be upgraded under load from 0.3.0 at feature level 6, and can roll back until you run `scatterback raise-feature-level`. New kinds of values, and what is new between servers, begin only then.

If your racks' names have a `/`, what comes before it now names a zone, so rename them if that is wrong. In a cluster of 20 nodes or more, masters move up to two copies of each old segment in the background, at 20 MB/s each.

- **If your proxies run with `--split-writes`, upgrade them last**, after the nodes and coordinators and after raising the level. Below level 7 a new proxy refuses writes across slots. Keep the flag, so that it settles the `-moving-` keys that old proxies have left.
- A proxy without that flag now allows writes across slots. To refuse them, give it `--split-writes=off`. The `proxy.toml` of an earlier `local up` does so, until you delete its `split-writes = false`.
- Within `ONCE`, or if it is read-only, a script that uses another slot at a node now has no effect, and `pcall` cannot catch that.

If you do not use our systemd units, give the node's `KillMode=process`. Otherwise each stop waits for the node's keeper to end, and the memory is lost.
Check that `memory` is below any limit of the node's control group, or the node will not start. If the store's `member` settings have host names, give addresses there until you no longer need to roll back.

Roll a cluster of 0.2.0 [to 0.3.0](#upgrading-to-030) first, and raise its level. Or stop all of it and start it with this release, which opens the data of every release and raises the level to 6.

### Added

- [Fields of hashes can expire](../docs/commands.md#fields-that-expire): `HEXPIRE` and its family, `HGETEX` and `HSETEX`. `restore` loads them from Valkey 9 and from Redis 7.4 to 8.8.
- `restore` reads pipes, the output of `redis-cli --rdb -`, and the files of Redis 8.8 and Valkey 9.2, and passes over empty collections. `--dry-run` needs no cluster. `RESTORE-ASKING` lets a Redis Cluster `MIGRATE` keys here.
- [A restart or an upgrade](../docs/operating.md#changing-settings) writes none of a node's data again, from feature level 7 on: the node hands its memory to its next process. `scatterback local restart` rolls a local cluster.
- [An image and a Helm chart](../docs/kubernetes.md), and `scripts/package`, which makes a Debian package.
- Every process [follows host names](../docs/clocks-and-networks.md#names) to new addresses, and starts while some have none. The Rust client does so with `Client::connect_to`.
- Logs and the alert `CertificateExpires` warn 30 days before a certificate expires.
- Commands, transactions, watches and scripts [span slots atomically](../docs/applications.md#commands-across-slots) through the proxy and the Rust client, so libraries need no hash tags. The proxy used to split some of them, and could leave one half done or finish it too late.
- [Consumer groups](../docs/commands.md#consumer-groups), with `XINFO` and `XSETID`. `restore` and `RESTORE` keep them.
- [Functions](../docs/commands.md#functions), which the cluster keeps. Snapshots and `restore` include them.
- At a proxy, `SLOWLOG` covers all nodes, and `CLIENT LIST` has `idle`, `cmd` and `tot-cmds`.
- `CLUSTER GETKEYSINSLOT` and `COUNTKEYSINSLOT`, `OBJECT ENCODING`, `HELP` as a subcommand, and through the proxy `SORT` with any patterns.
- [HyperLogLogs and the geo commands](../docs/commands.md#hyperloglogs-and-places).
- A [snapshot](../docs/snapshots.md#snapshots) holds no half of such a request, and `accept-loss` withholds the halves that are left in healthy slots. Upgrade the program that takes snapshots before you raise the level.
- [Zones](../docs/racks.md#zones): a rack that is named `ZONE/RACK` is in that zone. `status` says whether one can be lost, and `absorb-zone` keeps room for that.

### Changed

- At feature level 7, a small change to a hash, a string or any other value writes only the difference to the disks.
- From 20 nodes on, segments are kept on [a few triples of disks](../docs/racks.md#losing-more-disks-at-once). Four lost disks of 400 lose data 0.2% of the time, not 70%. `status` shows the odds.
  At feature level 7, a segment that is lost there makes only its own keys unavailable.
- Large clusters move slots between all pairs of nodes at once, and 1,000 nodes fill to 91% of their memory. `status` says how much more data fits.

### Fixed

- After a restart of everything or the loss of a zone, a new owner of a long log could fetch only about 2,000 keys a second, and a proxy's other keys waited behind them. A node with many replicas also starts sooner.
- A node that crashed just after it had replaced a lost journal, or had changed to `--durability disk`, could later have its disk believed although a head was missing.
- A proxy with hundreds of busy connections answered only after 10 to 20 ms, and was slow to catch up after a failure. It now sends on further threads, and `CLIENT NO-HOLD ON` lets a request wait 20 ms for its key before it is refused.
- A coordinator that was cut off with a few nodes, but reached the store, could declare all others dead.
- A busy node was never relieved if its slots had over 32 MiB, or the other nodes were nearly full.
- Password files and certificates may begin with a byte-order mark, and no command panics when its output is closed.
- A blocking command on thousands of keys could miss its timeout, and wait until one of them was written.
- A direct client that repeated a request of about 100 kB or more on the same connection got its first `-MOVED` or `-TRYAGAIN` for ever.
- A crowd of clients on one hot key starved a node's other clients. A storm of TLS connections held them up for a second, at a node and at the proxy.
- A proxy or node that was paused while it looked at a client's socket could run a write that the client had given up, over a newer value.
- A proxy that was over half full reordered or dropped the writes of clients that had hung up. Such clients now have seats of their own, so allow for twice `--max-clients` open files.

## 0.3.0

### Upgrading to 0.3.0

A cluster can be upgraded under load from 0.2.0 at feature level 5, and can roll back until you run `scatterback raise-feature-level`. The quicker verdicts, the spares, the short lease, shunning and a woken node's keeping its keys begin only then.

- Open the coordinators' peer port for UDP, as the nodes' is. Without that, a silent failure takes as long as before.
- Raise `failure-timeout` if your machines often stand still for over 40 ms. If you do not use our systemd units, [allow real-time priority 1](../docs/deploying.md#the-watcher).
- Leave room for `job-memory` beside `memory`. If you set `request-time-limit` to have long requests refused, set `job-time` instead.
- Upgrade proxies and Rust clients before you send requests of over 30 ms, which would hold up their others. An old proxy answers `-INDOUBT` to one that takes over 5 s.

Roll a cluster of 0.1.0 [to 0.2.0](#upgrading-to-020) first, and raise its level. Or stop all of it and start it with this release, which opens the data of every release and raises the level to 5.

### Added

- [Long requests](../docs/commands.md#long-requests) run beside the others and hold up only the writers of their own keys, where they used to be refused after 30 ms. BullMQ works on large backlogs, a transaction takes 100,000 commands, and `KEYS` and `SCRIPT KILL` work.
  `job-time` and `job-memory` limit them.
- A node that was wrongly declared dead keeps its keys, and gets its slots back without a replay or new copies. That happens even with `rebalance` off, if it wakes before the recovery has ended.
- The cluster [shuns a node](../docs/operating.md#unreliable-nodes) that loses packets or keeps falling silent. There is a new alert, `NodeShunned`.
- `COPY`, the `...STORE` commands and large trims work on collections of millions of items, and are whole or undone after a crash.
- Strings and bitmaps may have 64 MiB at feature level 6. A change to part of a long one writes only that part.
- `restore --dry-run` fails if the keys, or those of one slot, cannot fit the cluster's memory.
- Nodes tell stock clients that have sent `CLIENT MAINT_NOTIFICATIONS ON`, as redis-py does, when a master has been replaced.

### Changed

- A node or coordinator whose machine hangs, loses power or is cut off is noticed after 50 ms, where it took 350 ms. So is a whole rack or zone, and a node that dumps core. The metrics `scatterback_pulses_*` count these verdicts.
- A master replaces up to two backups by itself, even while the coordinators or the store are down. Each head has two spares for that, which `INFO` lists as `head_spares`.
- The lease lasts 40 ms and not 250, so it no longer delays a recovery.
- A master leaves slow or silent backups as soon as other disks have proven quicker, and not otherwise. Reads no longer wait for two silent backups.
- A coordinator that loses packets gives way to a standby.
- The Rust client has the map pushed to it, as the proxy does, over three more connections. Both hear of a failure in time even if those three nodes are part of it.
- `feature-level-max` and `raise-feature-level --to` take only 5 and 6.

### Worse than in 0.2.0

- A pause of over 40 ms can get a node declared dead, where it took 350 ms. That loses no acknowledged write, but interrupts its clients and fails their watched transactions.
- A dead master's keys are unavailable while any three of its five [jurors](../docs/guarantees.md#terms) are away, where it took all three backups. If those three have lost power, the keys need `confirm-disks`, or all five jurors if that setting is `off`.
- A proxy or Rust client that reads from a master less often than every 10 to 20 ms pays a round trip to its backups, as a stock client does. It used to be spared that up to 250 ms.
- Requests of 1 to 30 ms take 1.5 to 4 times as long.
- An endless script holds up the writers of its keys for a minute or until `SCRIPT KILL`, where it was refused after 30 ms. If its client has closed at once at a node, all writes to its slot wait.
- At a node, writes wait behind a flood of new connections: 180 ms in our test, where they took 32. All writes also wait for a flush, or a script without keys, that a client has left behind by hanging up.
- A client that ends its input looks as if it had given up after a wait of 15 ms, and not 20.
- An abandoned write now spares the values that were *sent* after its client's close. One that was sent before, and ran after, is no longer covered.
- The order of clients that close at once has [more exceptions](../docs/guarantees.md#an-unanswered-write) on record: a small step of the wall clock, a Unix socket that is yet to be accepted, and a proxy that is over half full.
- An idle node or coordinator uses up to 1% of a core more, for its pulse.

### Fixed

- A dead node's slots could go to one that had failed with it. A rack's or a zone's now get their new owners in one step.
- Coordinators that could not hear each other took turns several times a second. They now do so every 16 s.
- In an overload, a new coordinator could declare hundreds of slow nodes dead, and masters sent their clients around in circles.
- With a slow store, a drain during an overload made reads wait for seconds.
- A new cluster needed `confirm-disks` if everything restarted just as it formed. `status` could name a running node, or one whose drain had ended, as silent.
- At a node, a later write could pass those of a client that had hung up: behind a flood of connections, during a pause, or if that client had much left to do. One that takes no replies for a second while others wait now loses the rest of its replies.
- A write that the Rust client had given up could run after its next one.
- Through a proxy, the write of a client that had hung up could replace a newer one: on a busy key, after a pause of the proxy, after a node's refusal, or after a timeout behind a loader. The first needs upgraded nodes too. The rest of a split transaction now spares newer fields and members.
- A proxy could refuse a write of a loader that had ended its input. And a departed client that holds up others now loses only the writes that those have passed.
- Rarely, `SCAN` at the proxy or within `INSLOTS` missed keys if a slot changed its owner. The fix needs upgraded coordinators and nodes.
- Over links of 15 Mbit/s or less, a dead master's keys could stay unavailable.
- Keys could expire early while most clocks drifted or were down, although a right one was up.

## 0.2.0

### Upgrading to 0.2.0

A cluster can be upgraded under load from 0.1.0 at feature level 4, and can roll back until you run `scatterback raise-feature-level`. Before you begin:

- Check that each node's disk has more room left than its replicas take. Writes now stop at that point, so that a restart of the whole cluster always has room.
- Open the nodes' peer port for UDP as well as TCP. Without that, reads are slower.
- If you gave etcd `--wal-dir`, stop each member in turn, move its `*.wal` files to `member/wal` in its data folder, and drop the flag.

In an older cluster, or one below level 4, this release's nodes, coordinators, proxies, Rust clients and `snapshot` stop and say what to do. Older processes are refused in turn.
Roll such a cluster [to 0.1.0](../CHANGELOG.md#upgrading-to-010) first. Or stop all of it and start it with this release, which opens the data of every release and raises the level to 4.
After such a start, you can go back only to 0.1.0, and data from before 0.0.3 needs `confirm-disks` once.

### Added

- `--version`, `INFO`, `status`, the web page and `scatterback_build_info` show each process's version and commit.
- `CLUSTERSCAN` scans the whole cluster while slots move, as in Valkey 9.1. It needs upgraded nodes, and at the proxy an upgraded proxy.

### Changed

- `feature-level-max` and `raise-feature-level --to` take only 4 and 5.
- A node holds a request for a key that is being recovered for up to 2 s, with the pipeline behind it. It used to refuse that request after 100 ms. [Commands behind a refused one](../docs/commands.md#pipelines-and-waits) are now refused too.
- Nodes and proxies now run [the writes of a client that has hung up](../docs/guarantees.md#an-unanswered-write), unless it seems to have given up waiting and another client has since written the key. Such a write gets the new error `-LATE`.
- The proxy accepts a client's own `ONCE`.
- The [majority of clocks](../docs/clocks-and-networks.md#clocks) is now counted among all machines that have not been drained, even those that are down. If all nodes restart while most machines are away, no key expires or gets a lifetime until you start or drain those.
- A proxy, a Rust client and the operator's commands keep to the cluster that they first meet, and refuse addresses of two clusters. Restart a proxy if you make its cluster anew. They used to follow any cluster whose node had reused an address.
- `status` exits with 4 while nodes or etcd refuse writes. It names the cause, as do the web page and three new alerts.
- Names of machines and racks that differ only in letter case, spaces, quotes or a final dot are one name. In an upgraded cluster, that holds once their nodes have restarted under an upgraded coordinator.
- The manual is shorter, and has a runbook and lists of all flags and metrics.
- The manual no longer recommends RedisShake for moving in from a live Redis. It can lose keys whose expiry is renewed during the copy, and reports no error.
- Until the coordinators are upgraded, an upgraded node answers a client's first direct `SCAN`, `KEYS` or `FLUSHALL` with [an error that tells it to begin again](../docs/commands.md#scanning-or-flushing-each-master). The usual roll takes the coordinators first.
- A subscription to keyspace events is refused. It used to be confirmed, and then hear nothing.

### Worse than in 0.1.0

- A stock client's direct read takes about twice as long on loopback, and its deep pipelines of reads are 15 to 29% slower. Its writes with a lifetime are a fifth to two fifths slower. The proxy and the Rust client are spared the round trip that causes this. [Figures](../docs/figures.md#requests) has both releases side by side.
- Where the nodes nearly fill a machine's processors, direct reads cost a quarter more CPU, and can wait hundreds of milliseconds during a fault.
- Reads wait about 0.15 s when two of a master's backups fall silent at once. During the upgrade, one is enough.
- On a shared direct connection, healthy keys wait up to 2 s behind one that is being recovered, and not 100 ms.
- A client that closes without waiting for its answer can be overtaken in more cases: behind over 128 new connections at a node, and at a proxy that has not yet accepted its connection.
  At a proxy, its writes also outlast an outage, and can then replace a value that it has written through another proxy. They used to stop once a reply had shown that it was gone.
- Writes that wait at a proxy for such a client keep their connections until `--timeout`, even if those run short. At a node, a read-only client that hangs up can delay writes by the work of 20,000 requests.

### Fixed

- By default, a master whose clocks stood still during a pause could serve a stale read. Reads are now confirmed with the backups, which adds a round trip for clients that use neither the proxy nor the Rust client. `confirm-lease` is needed only where [several machines are paused together](../docs/clocks-and-networks.md#machines-that-hide-pauses).
- During a slow recovery, redis-py, ioredis and go-redis could lose or double pipelined writes, and report success.
- After `accept-loss`, an element that a proxy was moving between slots could stay in neither list.
- At the proxy, the write of a client that had timed out could replace a value that the client had written since. That happened above all if it had moved to another proxy, at the end of a failover, or after `QUIT` or SIGTERM.
- `restore` reported success although it had passed over an append-only log, subfolders or `.RDB` files.
- `store-member` could destroy the store if etcd had `--wal-dir`. It could also destroy a member's log if that member's etcd was older than the others'.
- A minority of wrong clocks deleted keys that had an expiry, once some other machines were down. A hidden pause of the coordinator or a master could make keys expire early too. A stock client's write with a lifetime now takes one more round trip to the backups.
- A drained node went back to work after a pause, so that switching it off could make keys unavailable.
- Two `RENAME`s across slots could lose the newer value, and both say `OK`. Such a `RENAME` may now time out if others keep writing its destination.
- `SCAN` at the proxy or within `INSLOTS` could miss keys after a master had restarted.
- Twelve answers now match Valkey's, among them those of `SORT` in a script, `SUBSCRIBE` with replies off, `CONFIG RESETSTAT` at the proxy, and `expired_keys`.
- A `wait-for-members` below 5 s could let a store member with an old disk undo a commit unnoticed. Such a member now always waits 5 s before it votes.
- After a crash on nearly full disks, even deletes were refused for good.
- If the store lost the commit by which a coordinator had become active, backups still accepted writes from a node that had joined after it.
