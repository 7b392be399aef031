# The changes up to release 0.1.0

**Summary.** Before releases had numbers, the changelog named each by its commit, and listed every fix. This is that list.
[CHANGELOG.md](../CHANGELOG.md) calls `301c64d`, `8b5a952` and `be3a1d5` 0.0.1, 0.0.2 and 0.0.3.

## `72ec694d`, release 0.1.0

A cluster can be rolled to this code from `be3a1d5` or `8b5a952`.

**The release `be3a1d5` can lose acknowledged writes.** A closed client's older write can replace a newer one, at a node or at the proxy. Writes can be lost after the store has lost a commit, and after one flipped bit in the embedded store.
Beside processes of `8b5a952`, they can also be lost to a wrong clock, a misplaced record or `accept-loss`, and below feature level 4 a failed disk still counts as a copy. Some of the fixes below close only part of their bug: the [known issues](../docs/known-issues.md) say what is left.

### Changed

- `accept-loss` needs `--later-writes-too` while the active coordinator runs release `8b5a952`, which could undo later writes without a warning.
- When all coordinators have restarted, one or two nodes that do not answer the new one within the failure timeout are now fenced and declared dead at once. So are the earlier logs of nodes that come back empty or at new addresses. The ids of logs then also jump by over 1,000.
- At the proxy, writes wait for those that a closed client has left for the same keys. Reading its input ahead can take up to half of `--buffer-memory` in addition. A departed client's script without keys holds up all writes, so in an outage that client is stopped, unless it has turned its replies off.
- The proxy takes a TCP client that has waited behind a departed loader, and then shuts down its sending side, to have given up. Its unanswered commands get errors, and the rest are not run.
- The proxy takes a client that resets its TCP connection 100 ms or more after its last request to have given up, even while its replies flow. So a loader that never reads, and waits before it closes, loses the writes that a slow proxy has not yet run. They were never acknowledged.
- After a pause of the proxy, if a client's socket is backed up, other clients' writes wait for about 175 ms. A close that had got stuck behind it used to let its older writes replace them.
- At the proxy, a pipeline that has filled its socket and has had no reply for 100 ms pauses for another 100 ms, to find a close that is stuck behind it. That used to take a second without a reply.
- The proxy stops a client that has half-closed, and keeps another's write waiting for a second by leaving 64 MiB of replies unread. Its last reply is `-UNAVAILABLE`.
- When the proxy stops the writes of a client that has hung up, and their replies were off, `CLIENT REPLY ON` and all later commands now get `-INDOUBT`. They used to get their usual replies.
- At the proxy, `EXEC` answers nil if the client has changed its user or its protocol since `WATCH`. The transaction used to run under the earlier ones.
- The proxy refuses `SCRIPT EXISTS`, `SCRIPT SHOW`, `SCRIPT FLUSH` and `PUBSUB` inside `MULTI`, where they used to speak for one node only.
- At a node, a write waits for the remaining writes of a client that closed before it, for a second at most. A deep pipeline that has had no reply for 100 ms pauses for another 100 ms, to find a close that is stuck behind it.
- If later writes do go ahead of a closed client's at a node, that client's remaining writes to the same keys get `-TRYAGAIN`. Clients that have hung up themselves wait for it for up to 10 s. One with little input goes sooner if a later write is for the key that it waits to write.
- A write at a node waits until the connections that came before it are accepted. During a flood of connections, that can take some tenths of a second.
- Under a coordinator of `8b5a952`, a direct scan or flush can get an error after any move of slots or start of a node.
- Beside a node of `8b5a952`, a node that goes by a wrong clock gets no further slots, so in a full cluster a recovery can wait until that clock is mended.
- The answer of `CLUSTER NEXTMAP` has a fifth item.
- The error for an element that is too large, and the documents, now say that its header of a few bytes counts towards the limit of 1 MiB. The limits have not changed.

### Fixed

- After the store had lost a commit that only one node knew of, acknowledged writes could be lost unnoticed in two ways.
- They could also be lost if the news of that commit reached a node only after it had answered the next coordinator, or after that one had taken an earlier message for its answer.
- If the store lost the commits by which a recovery had ended, backups could have freed a log that was needed again, and keys stayed unavailable.
- One or two nodes that alone knew of a commit which the store had lost could acknowledge writes that relied on it, if they woke just after a coordinator's takeover.
- At a node, a closed client's write could replace that client's next one if its connection was not yet accepted, or if its input took over a second to run. It could also undo a later `DEL`, flush or other write that had found nothing to change.
- The proxy no longer goes on retrying the writes of a client that timed out and closed just as an earlier reply came, and left that reply unread. They could replace its next write through another proxy.
- At the proxy, a write that was still in a closed client's input, or a script without keys, a flush or a move, could replace that client's next write.
- At a node, a write no longer overtakes the remaining writes of a client that closed before it, which could then replace it.
- A node at which hundreds of connections were waiting to be accepted no longer runs a newer write before that of one which had already closed.
- On a busy machine, the proxy no longer takes a loader's acknowledgement of a reply for a late close, and so no longer stops that loader.
- At a proxy, a write no longer overtakes one that has begun for a client whose close is stuck behind its unread requests.
- Beside nodes of `8b5a952`, the last one or two upgraded nodes no longer expire keys early while a clock that was outvoted is slewed back, if the coordinator runs this build.
- After a pause that its machine had hidden, a coordinator could set some nodes' time forward by the length of that pause, so that keys expired early.
- One flipped bit in the embedded store could make saved keys answer nil. Its records now have checksums, and a damaged store is not loaded.
- After a power cut, a record that a disk had misplaced could replace a saved one if that disk's node ran release `8b5a952`. The coordinator now checks such a replica itself. Under a coordinator of that release, an upgraded backup compares its replica with the others.
- `accept-loss` under a coordinator of `8b5a952` no longer lets a dead master's unsaved writes replace those of a new owner that runs this build, unless that master had just taken over slots.
- If the coordinator changed during `accept-loss` of a log's last segment, torn transactions and collections could be served.
- After `accept-loss`, a key that has gone back to before a transaction is withheld if a tombstone of that transaction has survived.
- The largest values and elements can now be popped within `ONCE` and through the proxy. Those within about 50 bytes of the limit used to get an error.
- A `restore` that is interrupted twice, or beside another, no longer leaves temporary keys behind that later runs do not delete.
- At the proxy, `PUBLISH` in a transaction now counts that proxy's subscribers. It often answered 0.
- `SETTLE` no longer says that a script has not run because of the text of that script's own error.
- A script without declared keys no longer runs twice if its own error reads like a node's refusal of `ONCE`.
- On a machine with many nodes under `--durability memory`, requests need about 5% less processor time, of the 25 to 34% that `be3a1d5` had added.
- Clients that keep replacing large collections no longer fill a node with the tombstones of their freed pages during a long move or recovery, which ended in `-OOM`.
- In a small cluster, a master no longer waits over a second for a hung disk when the only other backup was late a moment ago and has caught up.
- After `segment-size` is lowered, values that are now too large can be renamed. One request can write several of them, if all but the largest fit a segment.
- At the proxy, clients that had hung up delayed the other keys of their slots, and could put writes to those in doubt. A deep pipeline that had waited over a second for such a client could hang.
- A disk that was nearly full now takes writes again once it has had 32 segments of room for 3.2 s. It used to need 40, so writes could stay refused after all that had filled it was deleted.
- A master whose only spare backup has a hung disk now returns after about 1.2 s to the backup that it has just left, if that has recovered, where writes could wait for 7 s.
- While no coordinator can help, clients are no longer redirected to restarted nodes that cannot join.
- When nearly all disks are full, a master now leaves a backup that has no room even for deletes. One such disk used to make it refuse all deletes.
- One flipped bit in the last record of a backup's journal no longer costs that record after a power cut.
- A dead master that is cut off together with other nodes now redirects all its clients to the other side of the partition. They used to get `-TRYAGAIN` for some keys, or go in a circle.
- A direct scan or flush gets an error, and no longer misses keys, if slots have just moved to a node that hears no coordinator, or move under a coordinator of `8b5a952`.
- A dead node's last message no longer comes after the next one of its channel if a script hides its `PUBLISH`, or reaches its timeout.
- The Rust client could run a script or another write twice if it was built with `Command::keyless` or `from_words`, and publish twice in a transaction of reads. A lost answer now ends in `Error::Unknown`.
- A sorted set no longer refuses removals among members that share a score and a prefix of over 350 kB, and takes many more of them.
- Upgraded nodes keep the order of a channel's messages among themselves, and no longer only once the feature level is raised to 4.
- A direct scan or flush gets an error, and no longer misses keys, if a master has crashed and returned while an heir of its slots hears no coordinator, or the coordinator changes. That master can now be scanned while the recovery is stuck.
- A failed disk stops counting as a copy as soon as the active coordinator and all live nodes run this code, and no longer only once the feature level is raised to 4.
- A disk that hung was now and then taken for a slow one, and found up to 3 s later than promised.
- While processes of release `8b5a952` remain, upgraded nodes outvote a wrong clock among themselves, and a rollback no longer makes them forget the cluster's time. An upgraded coordinator then names a wrong clock in `status`.
- A large request that waits for a recovery no longer does its work twice in one turn, which kept the new owner from its other clients. Nor does it keep a request for a healthy key waiting behind it for 2 s in place of 100 ms.

## `be3a1d5`, 2027-01-02

A cluster can be rolled to this release from `8b5a952`. It adds feature level 4.

**The releases `301c64d` and `8b5a952` can lose acknowledged writes, and a stranger with no certificate or password can have their nodes declared dead.** In both, one machine with a fast clock deletes most keys that have an expiry.
In `8b5a952`, two plain crashes can lose writes. The lists below have the other ways. Several of the fixes take effect only at feature level 4, so raise the level after upgrading. Some close only part of their bug: the [known issues](../docs/known-issues.md) say what is left.

### Changed

- **After a power cut of all machines, keys wait for `scatterback confirm-disks`.** The setting `confirm-disks` has the new default `auto`. A clean stop, or a crash of all processes, still needs nobody. Set it to `off` for the old behaviour.
- A coordinator that has just started, or has been paused or has lost the store for over 4.5 s, does not take over while three machines are silent, have rebooted or have lost their disks, until an operator runs `confirm-disks`.
- `confirm-disks` shows the doubts of all coordinators, and does nothing if one of them knows that the store has lost writes.
- A cluster that is down to fewer than three machines needs `confirm-disks` to admit nodes other than those of its last five machines.
- `accept-loss` can refuse to give up a log's last segment below feature level 4, or if release `8b5a952` began that recovery. It could then undo later writes, and does so only with `--later-writes-too`.
- `accept-loss` gives up only what it has shown, says what is still missing afterwards, and needs `--master-is-off` if the old master may be running. The coordinators refuse that command from the program of `8b5a952`.
- The slowest writes take less than half as long under load, because checkpoints, deletions and scrubbing no longer hold up the disk's syncs for milliseconds.
- Small writes no longer wait behind a bulk loader's backlog, nor behind other masters' large writes on a backup.
- Backups report their disks' write rate, and a master leaves a slow one before sending it much.
- Large replica files are freed slowly, so that deleting them does not delay writes. They wait in the data folder under names that begin with `deleted-`. After
  going back to `8b5a952`, delete any that are left by hand.

### Fixed

- `accept-loss` could give up a log whose backups had answered while the coordinator was busy. It now says to run the command again.
- A backup whose disk had hung for over a minute could keep the file of an empty head until it restarted.
- After `accept-loss`, a write to a collection that became large below feature level 4 could be half applied. At level 4, a loss now withholds such collections until they are released.
- Clients that kept replacing large collections could get `-OOM` on a nearly empty node while their slot moved or was recovered. The dead pages are now freed meanwhile, though their tombstones stay until the end. Under such clients, the replay takes two to three and a half times as long.
- While a large slot moved, writes could take the room that the rest of it needed, so that it fitted on no node. They now get `-OOM`.
- At the proxy, a write could overtake those of a client that had timed out within 250 ms, and a split `MSET`, `DEL` or `RENAME` went on after its client had given up. The proxy now stops the writes of a client that closes, or shuts down its sending side, after waiting 20 ms. It also stops those of one that is known to have closed, once they are held up for 250 ms. A client that wants no replies should send `CLIENT REPLY OFF`.
- When thousands of clients wrote to one slot and closed without waiting, the proxy's time and memory grew with the square of their number.
- The proxy could take 50 ms to notice the close of a client with a deep pipeline, whose unanswered writes then replaced its next ones through the same proxy.
- While backups kept finding damaged replicas of one large dead log, a busy coordinator could leave other logs unrecovered, and its memory grew.
- At the proxy, a blocking pop or an `LMOVE` between slots could take a job long after its worker had left during an outage.
- The writes of a client that had given up and closed its connection could run later, and replace its next ones: at a node behind 64 kB of waiting requests or in a deep pipeline, and at the proxy for up to 30 s. A deep pipeline to a node can now get one `-TRYAGAIN` after a stall of over a second.
- A node that was paused or very busy ran the pipeline of a client that had given up meanwhile, over that client's newer values. It now asks the kernel how long the client waited. That does not cover a pipeline that overflows the socket, or a close that sends data, as TLS may.
- A drain or a recovery between a client's visits to two masters hid keys from its `SCAN`, `KEYS` or `FLUSHALL`. The master that has lost the slots now tells it to begin again. The first step of a scan or flush on a node waits for a round trip to the coordinator.
- A message that the network delayed for over 600 ms could reach a subscriber after a later one. The subscriber is now closed instead. So could a dead node's last message. After a death, the proxy now publishes only at a node that has heard of it, and holds back the answer to a `PUBLISH` that the dead node had until all nodes have.
- `KEYS` was refused on a node with few keys after very many had been deleted.
- A node with large slots gave up its hand-over 32 s after SIGTERM, and left its keys to a recovery.
- A drain never ended, and a clean stop ended like a crash, if a slot needed over half of the free memory of the other nodes.
- With `--split-writes`, a script's message could come before other writes or messages of its transaction. Such a transaction's parts with scripts now run one at a time. If there are several, or one is watched, they need feature level 4.
- In a pipeline through the proxy, a script that built the name of `PUBLISH` from pieces could publish before earlier commands had run.
- A list lost its expiry when an `LMOVE` between slots took its last element and had to put it back.
- `restore` loads an element that was on its way between two slots as a part of its source.
- A proxy that died during an `LMOVE` between slots left the element in neither list. Any proxy with `--split-writes` now finds such moves, and puts the element back unless it has arrived. The blocking forms are no longer served in order of arrival.
- After two failures in a full cluster, the tombstones of deleted keys could take the room that was kept for the dead masters' data. A nearly full master that deletes many small keys now cleans more.
- `local up`, `certs`, `generate` and `users` could destroy a file or folder that had the name of one of theirs with `.new` added.
- `restore` loaded nothing if its machine's clock was over five minutes fast.
- A login at the proxy could take over 5 s if three or more nodes were silent.
- A few hundred subscribers with thousands of patterns each could have their node declared dead.
- In an outage, a proxy could grow far beyond `--buffer-memory` through `SCRIPT LOAD`, `SUBSCRIBE` or pipelines of short commands.
- After an outage, crashing nodes could still keep an absent node's keys unassigned, above all if they took new names.
- `generate` wrote units that named the wrong folder if `data-dir` had a space or a `%`. It now refuses those.
- A member of the store whose log may be behind another's now waits 5 s before it votes, even if all five are there. With an old disk and a partition, a lost commit could otherwise go unnoticed.
- Slots that had just come back to a restarted node could be moved on in the midst of an overload.
- One old disk could make the store forget a commit if etcd took over 20 s to start on two other members, or if those were killed again and again. A member whose etcd failed just after each election kept the store down.
- When all disks were slow, a crash made masters change their backups again and again, and sound disks were taken for failed. Scrubbing held up writes on slow disks without a `disk-rate`.
- A master's writes could wait seconds for one slow or hung disk, if its spare backups had been slow a while before.
- A node that was stopped cleanly sometimes did not get its own slots back. The copy of a dead log's end could be slowed by its own rivals.
- A disk that failed only some of its operations counted as a copy in between. A node went on using its data folder after another disk had been mounted over it.
- After `accept-loss`, transactions could be served half applied. From feature level 4 on, a key that may hold half of one gets `-TORN` until it is replaced, deleted or released. For that, a key that is written together with others takes more memory: about 12 bytes for a pair, and at most 129.
- A write to a large collection could be lost if its owner had not yet heard of an accepted loss. The loss now takes effect only once every new owner has heard.
- After clocks had been fast and `accept-loss` had given up a slot's receipts, a proxy's writes to that slot could get `-ERR sent-ms is too far ahead` until it was restarted.
- After a restart of everything, one wrong clock, such as the coordinator's, could set the time of the first nodes to return, and keys then expired early.
- A node that joined just after a hidden pause of the coordinator was briefly told a wrong time.
- A node could stall, and be declared dead, when it gave slots back to a restarted node, or was drained while its backups were behind.
- Slots that were moving when the network split stayed unavailable until it was mended. The coordinator now carries such a move, and a broken link between the two sides freezes it for well under a second and not for 4 s.
- A master that reached the coordinators but fewer than three backups kept its slots for about 3 s. Its keys now take writes again within 2 s.
- A drain or a clean stop during an overload made reads of the moving slots wait for seconds. The node now holds new writes until its earlier ones are saved, and only then gives slots away.
- In a small cluster, slots that every survivor had handed on got no owner when their last owner died, and nor did that owner's other slots. One node now gives its own slots away, and joins again to inherit them.
- With nearly full disks, deletes were refused like other writes, so only more disk space helped. Deletes now have some room of their own, and the cleaner then frees all the garbage that it can.
- A long loop of crashes could make the map too large to be sent. From feature level 4 on, slots that have 64 sources get no more, and are served only once their new copies are made.
- After one crash, a large slot with many deleted keys could fit on no other node.
- Frequent changes of backups filled the disks, even with few writes.
- After `segment-size` was lowered, large keys could not be deleted or given an expiry, and did not leave the memory when they expired.
- `scatterback-bench drill report` sometimes gave a later run of slow requests as the freeze.
- `SCAN`, `KEYS` or `FLUSHALL` on each master in turn missed keys, because rebalancing moved slots meanwhile. Rebalancing now waits for such a client, and a scan or flush whose node gains or loses slots gets an error.
- Receipts could fill a node that took tens of thousands of `ONCE` requests a second, each with a new client id.
- `UNSUBSCRIBE` without names garbled its replies if they came to over 16 MiB.
- Generated systemd units now wait for the mount of a custom `data-dir`.
- Clients that kept replacing large collections could get `-OOM` on a nearly empty node, because the old pages were deleted too slowly.
- Acknowledged writes could be lost unnoticed if disks went back a moment, if one disk misplaced a write before a power cut, or if the store lost a commit just before one. The last needs feature level 4.
- With `--durability memory`, a power cut could lose keys that had been synced long before. The fix needs more syncs, which slow heavy writes under that setting.
- After a change of coordinator, `accept-loss` of a log's last segment could lose keys of other segments too, and writes that a new owner had acknowledged.
- After a clean stop, one absent server made other masters' keys unavailable.
- A node never started if its disk was full, or if one sector of its journal was unreadable.
- A disk that filled up while its node started could leave keys waiting for `accept-loss` after the next restart.
- A journal that was a symbolic link was never replayed, and heads counted as whole although their journal was missing or damaged.
- A repair could delete an intact replica that had failed one read.
- Two crashes could lose acknowledged writes, if a restarted node was getting its slots back from an idle node that then died.
- A copy of a dead log's end could be stored with another head's digest, and a later recovery would then miss a segment.
- After `accept-loss`, large collections could contradict themselves, lose new writes, and spoil later snapshots. Those that the loss has torn are now removed, and `status` names them.
  While a segment is missing, large collections that may have pages in it take no writes.
- The proxy and the Rust client could answer `-NOAUTH`, or another error of a retry, for a write that had been applied. They now ask for the write's receipt with `ONCE ... SETTLE`, and otherwise report the write as in doubt.
- A script's own error that began with `TRYAGAIN`, `OOM`, `MOVED` or the like passed for the cluster's. It now gets `ERR ` put before it.
- A script without declared keys could run twice if its first key depended on the time. `ONCE` now refuses such a script, and the proxy and the Rust client send it only once. **If you have such scripts, upgrade the proxies and clients first**, since older ones pass the refusal on.
- `LMOVE` between slots left its element in neither list if the client hung up, or if a node was out of reach for longer than the proxy's `--timeout`.
- On SIGTERM, the proxy could drop the replies to writes that it had applied, if their client was still sending.
- `RENAME` between slots could overwrite writes to the new key.
- After a script, the Rust client could acknowledge a write that it had not applied.
- A pop within `ONCE` that had been blocked for ten minutes lost its receipt at once.
- The proxy and the Rust client repeated a request that killed masters until their timeout. They now give it up after three deaths, or after up to six if masters that never had it die too.
- At `-OOM`, the receipts of pops and deletions could fill the room that is kept for failures, while commands that changed nothing were refused through the proxy.
- At the proxy, a command that was pipelined behind a long blocking pop got no retries.
- One request could get its master declared dead: by numbers that are slow to parse or to print, a `DUMP` of a huge stream, a very long key, members whose hashes collide,
  a key with many unsaved versions, or the patterns of `CONFIG GET`. Besides, a node now refuses any request after 150 ms of processor time (`--request-time-limit`).
- Ordinary requests were refused as too large: `SCAN` with `MATCH` and a high `COUNT`, `KEYS` after many deletions, `XADD` with `MAXLEN ~` on a long stream, and a large `ZADD` during a recovery.
- Scripts get Valkey's results from `table.foreach`, `#` of a RESP3 reply with nils, `cjson.encode_invalid_numbers('null')`, long hexadecimal numbers, and a variadic function's `arg`.
- After a power cut, an old disk of the store could outvote members whose etcd was slow to start, and one member's damaged database could hide a record or keep the store down.
- A state of over 1.5 MiB could not be written to etcd, so that no coordinator could become active.
- A stranger's slow connection made a member of the store look silent to the others.
- A node that advertises another's peer address is now refused. It used to have the sound node declared dead.
- A new node that had once asked another cluster stopped all coordinators with `HAS LOST WRITES`.
- After an outage, a node that kept crashing kept an absent node's keys unassigned.
- Keys froze for over 2 s when two machines fell silent together, after coordinators had once taken turns, and when the active coordinator had lost the store.
- A master that loses a backup while no coordinator can help answers `-TRYAGAIN`, and no longer redirects in a circle.
- Lowering `initial-nodes` now forms the cluster from the nodes that have already joined.
- `local up` refuses to overwrite files that are not its own, and `local down` in a copy of a cluster's folder no longer stops the original.
- One wrong wall clock could delete most keys that have an expiry. Once all nodes and coordinators are upgraded, even before the feature level is raised, keys expire by [the time that most machines agree on](../docs/clocks-and-networks.md#clocks), and `status`, a metric and the alert `WrongClock` name a clock that disagrees.
- After all clocks had been fast, writes through the proxy and the Rust client were refused until that time had really come. `-FORGOTTEN` now [names a time](../docs/commands.md#exactly-once) with which a new request runs.
- A master whose clocks stood still while it was paused could serve a stale read. The new setting [`confirm-lease`](../docs/clocks-and-networks.md#machines-that-hide-pauses) prevents that, and is off by default.
- If all clocks were fast while writes were refused, no key expired until that time had really come.
- A disk that hung or died under a running node went on counting as a copy, and could stop other masters. It is now noticed within seconds, and its replicas are made anew (feature level 4).
  `status`, `/ready`, the metric `node_disk_failed` and the alert `DiskFailed` show it.
- Under `--durability memory`, a hung disk no longer silences its node. Small writes take a little longer under that setting.
- A published message could overtake an earlier one that had been answered, but still waited for other clients' writes to be saved.
- A `FLUSHALL` through the proxy could run again after it was answered, and delete newer writes. So could `CONFIG SET` and `SCRIPT FLUSH`. The Rust client now reports their lost answers as `Unknown`.
- Subscribers of the proxy could go deaf or miss messages without being told, and now have their connections closed. They could also get a message twice after a node's failure. While nodes of `8b5a952` remain, the proxy prevents that by closing them.
- Messages of one channel could change places through the proxy, and a split transaction's message could come before its writes. The proxy now answers a publisher once the subscribers' nodes have the message (feature level 4).
- Costly patterns, or a full inbox, made a node skip subscribers silently. A node now takes 512 KiB of patterns at most.
- Many long sharded channels could stall a node at each change of the map.
- The proxy's memory outgrew `--buffer-memory` during an outage, one client's slow pipeline stalled the others, and a removed admin could still list and close its clients.
- One node out of reach stopped all logins at some proxies, and a proxy with a short `--timeout` never said that it was ready.
- After a power cut of all machines, keys took seconds to answer, because the key directories of recent segments had not been synced.
- A stranger's chain of made-up certificates, or an operator's long message, could stall a node until it was declared dead. Peer ports now ignore intermediate certificates.
- Strangers' idle connections to a peer port could use up a node's files, so that it accepted no client or peer.
- A node stalled for a tenth of a second when many connections with large queued transactions closed together.
- A client that was closed for the memory that it held could crash a node over TLS, and get a stray reply without TLS.
- A blocking pop could take an element for a client that had left, if much was pipelined behind it.
- A client that shuts down its sending side now gets the replies to all of its requests.
- A transaction ran unguarded after a `WATCH` that got `-CROSSSLOT` or was too large.
- A node could be declared dead when clients with very many subscriptions, watches or blocked keys hung up. Blocked keys now count against the limit on connections' memory.
- Blocked clients were served out of order while writes were backed up.
- `restore` could report success with collections that were cut short, if two runs overlapped, or that had another key's values.
- `restore` left out live keys as expired if its own machine's clock was fast, and `--dry-run` passed some long keys and repeated elements that did not load.
- `restore` could fill a small cluster with receipts, stopped at some streams that clients can write, and could not skip modules' data or hash fields that expire. It now goes on after a key that fails.
- A stream's value of 16,378 bytes from Valkey 9.1 was misread. Snapshots, and `DUMP` from feature level 4 on, now write it as Valkey 9.1 does, which Redis 7 and our releases up to `8b5a952` cannot read.
- Snapshots could be read by every user of the machine.
- Slots froze for 2 s if they began to move just as one side of the move was cut off from the coordinators.
- While the disks were overloaded, rebalancing made reads wait for seconds. It is now put off until writes are quick again.
- A slot that nearly filled its master could fit no other after a crash, because values that had been deleted were replayed first.

## `8b5a952`, 2027-01-01

A cluster can be rolled to this release from `301c64d`. Racks need feature level 3.

### Added

- [Racks](../docs/racks.md#racks): each segment is spread over them, and `status` says whether one can be lost.
- `scatterback generate` makes every machine's files from [one description of the cluster](../docs/deploying.md#setting-up).
- Users, passwords and certificates are [reloaded without a restart](../docs/security.md#users-and-certificates).
- The coordinators serve [a web page](../docs/operating.md#watching). The metrics have latency histograms and a Grafana dashboard.
- Through the proxy, pops and moves of lists may span slots, and `CLIENT REPLY` works.

### Changed

- A node with four cores or more replicates on a second thread (`--replication-thread`), and writes its journal straight to the device.
- A server writes its log from a thread of its own, so a slow disk under the log does not hold up requests.
- A dead master with large values is recovered by more nodes.
- On a disk with seeks, writes wait less behind the reads of a recovery.
- Lost replicas are made again at once when their backup returns with an empty disk.

### Fixed

- **A restart of a backup could [undo the close of a segment](head-journal.md#a-restart-could-undo-a-close).** After a restart of the whole
  cluster, that could rarely lose saved writes. Do not run `301c64d` with real data: an upgrade does not repair
  a segment that it has already reopened.
- If most nodes were slow to answer just after a death, the dead nodes' keys could stay frozen for 5 s.
- A recovery master that was just over its memory could keep slots that it could never finish, instead of handing them on.
- Rebalancing could stop before it had made room for a large slot that fitted on no node.
- In [a nearly full cluster](full-memory.md), a crash could hold up writes for many seconds, or leave slots unserved.
- A request that waited for its backups could show a value that had expired before the request took effect.
- A message that was published through a node that then died could arrive after later ones.

## `301c64d`, 2027-01-01

This is the first release, with feature levels 1 and 2. No earlier build can be upgraded to it. The changes are those since `39f1c40`.

### Added

- [Any key of a dead master answers](on-demand.md) while its log is still being replayed, and not only the recent ones.
- [A watcher](../docs/deploying.md#the-watcher) proves that a node's process has exited, so its keys need not wait for its lease to end.
- [A sidecar proxy](../docs/applications.md#through-the-proxy) lets any Redis client ride out a failure without tuning.
- [Commands](../docs/commands.md) for sets, sorted sets, lists, streams, bits, blocking pops, Lua scripts, publish and subscribe,
  `DUMP` and `RESTORE`.
- [Snapshots](../docs/snapshots.md#snapshots) of a running cluster, which can be restored, as can Redis's RDB files.
- [Rolling upgrades](../docs/compatibility.md), with a feature level that the operator raises afterwards.
- [`confirm-disks`](../docs/runbook.md#after-a-power-cut) makes a cluster wait for an operator before it
  believes its disks after a power cut.
- `accept-loss` first says which slots and how many keys it would affect.

### Changed

- etcd has [five members](five-members.md), and any two may be lost.
- A master [leaves a slow backup](late-backups.md) within milliseconds, and serves reads meanwhile.
- Lost replicas are made again after `repair-delay` (15 s), in case their node returns, or at once if only one copy is left.
- The benchmarks and fault tools are a program of their own, `scatterback-bench`.
- Logs and manuals use the field's standard terms.

### Fixed

- An entry that was [damaged in memory](damaged-memory.md) could be served or copied. Its master now stops, and the value
  returns from the replicas.
- A cluster could not come back if every node had a new address.
- The room that is kept for failures is counted in [whole slots](whole-slots.md), since a slot cannot be divided.
- The memory of deleted collections was freed more slowly than clients could fill it.
- [Some requests](expensive-requests.md) took far more of a node's time than they were charged.
