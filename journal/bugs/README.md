# Bugs

Each file tells of one bug: how it showed, its cause, the fix, the test, and what the fix cost. Most were found by a review of 3f21284, and the others by attacks on the fixes.
A name such as `disk/dead_disk_counts` is that of a script from the review. [The known issues](../../docs/known-issues.md) say what the open bugs mean for a user, worst first.
[what-our-checks-missed.md](../what-our-checks-missed.md) says why we had not found them, and [cost-of-the-fixes.md](../cost-of-the-fixes.md) has the measurements.

## Open or partly fixed

Each of these but `untaken-write` still has a test that is expected to fail.

- [all-survivors-are-sources](all-survivors-are-sources.md): Slots that every survivor had handed on got no owner when their last owner died
- [dead-pages-during-replay](dead-pages-during-replay.md): Dead pages piled up while a slot moved, until clients got `-OOM`
- [flaky-disk-counts](flaky-disk-counts.md): A disk that failed only some of its operations counted as a copy in between
- [full-disks-refuse-deletes](full-disks-refuse-deletes.md): With full disks even deletes were refused
- [future-watermark](future-watermark.md): After all clocks had been fast, writes within ONCE were refused, or no key expired, until that time had really come
- [hard-numbers](hard-numbers.md): Numbers that are slow to parse held a node for seconds
- [innocent-request-given-up](innocent-request-given-up.md): Plain writes got `-INDOUBT` within 3 s when partitions had many masters declared dead
- [island-hides-new-owners](island-hides-new-owners.md): A dead master that was cut off with other nodes did not lead its clients to the new owners
- [largest-elements](largest-elements.md): Elements that were within the documented limit were refused
- [limit-backup-fails-without-coordinator](limit-backup-fails-without-coordinator.md): A master that loses a backup while no coordinator can help serves nothing, and redirected in a circle
- [lowered-segment-size](lowered-segment-size.md): After `segment-size` was lowered, large keys could not be deleted or given an expiry
- [noisy-neighbour](noisy-neighbour.md): One client's pipeline of slow commands stalled the proxy's other clients
- [room-for-each-source](room-for-each-source.md): After repeated deaths during replays, a nearly empty node answered `-OOM`
- [short-heads-pile-up](short-heads-pile-up.md): Changes of head filled the disks as the square of their number
- [slow-syncs-long-freeze](slow-syncs-long-freeze.md): When every disk is slow, a crash freezes requests for over 2 s
- [starved-request](starved-request.md): A costly request can get a node that is starved of a core declared dead
- [state-outgrows-etcd](state-outgrows-etcd.md): The state outgrew etcd's limit on a request, and no coordinator could become active again
- [store-loses-a-commit](store-loses-a-commit.md): A store that lost a commit just before a power cut lost acknowledged writes
- [store-waits-for-two](store-waits-for-two.md): Three sound members of the store waited for two that had failed
- [thousand-on-one-machine](thousand-on-one-machine.md): With 1,000 nodes on one machine, the fixes made a crash freeze keys for over 2 s
- [untaken-write](untaken-write.md): A write that the proxy had not yet taken replaced one that its client made after closing

## Fixed

- [abandoned-head-kept](abandoned-head-kept.md): A backup whose disk had hung kept the file of an empty head
- [bad-sector-no-start](bad-sector-no-start.md): One unreadable sector in its journal kept a node from ever starting
- [blocked-out-of-order](blocked-out-of-order.md): Blocked clients were served out of order when the log was backlogged
- [busy-node-misses-a-wait](busy-node-misses-a-wait.md): A busy node ran a closed client's pipeline over a newer value
- [close-during-reset-wait](close-during-reset-wait.md): A write overtook a client that closed while the node was waiting for a reset
- [closed-blocked-client](closed-blocked-client.md): An element was popped for a client that had long gone
- [config-patterns](config-patterns.md): Pipelined `CONFIG GET` with long patterns had a node declared dead
- [costly-pattern](costly-pattern.md): Other users' patterns, or a full inbox, made a node skip subscribers silently
- [counter-reached-again](counter-reached-again.md): A master relied on a commit that the store had lost, because the store had reached its counter again
- [crowd-lists](crowd-lists.md): A crowd of clients that wrote and closed took quadratic time and memory at the proxy
- [cut-off-master](cut-off-master.md): `accept-loss` gave a slot a second owner, and gave up more than it had shown
- [dead-disk-counts](dead-disk-counts.md): A disk that had died or hung under a running node went on counting as a copy
- [deaf-subscriber](deaf-subscriber.md): Subscribers of the proxy went deaf or missed messages, and were not told
- [doubled-message](doubled-message.md): A subscriber behind the proxy got a message twice
- [draft-names](draft-names.md): A file or folder whose name ended in `.new` was taken for a draft, and lost
- [drain-forgotten](drain-forgotten.md): A drained node went back to work after a pause of two seconds
- [drain-stalls-giver](drain-stalls-giver.md): A drain while the backups were behind stalled the giving node for up to 1.3 s
- [drain-under-overload](drain-under-overload.md): A drain during an overload made reads of the moving slots wait for seconds
- [drill-wrong-stretch](drill-wrong-stretch.md): The drill reported a later run of slow requests as the freeze
- [embedded-store-bit](embedded-store-bit.md): One flipped bit in the embedded store made saved keys answer nil
- [end-cannot-be-proven](end-cannot-be-proven.md): After a clean stop, one absent server made other masters' keys unavailable
- [end-has-few-copies](end-has-few-copies.md): A proven exit was not taken as a fence
- [failback-copies-twice](failback-copies-twice.md): Slots that went home in two commits were copied for nothing
- [failback-lost-write](failback-lost-write.md): Two plain crashes lost writes that were acknowledged after both
- [failback-stalls-heir](failback-stalls-heir.md): A node that gave slots back uncopied stalled in proportion to their size
- [fast-clock-joins](fast-clock-joins.md): One node with a fast wall clock deleted nine tenths of the cluster's keys that had an expiry
- [fatal-request-repeated](fatal-request-repeated.md): The proxy and the Rust client repeated a request that killed one master after another
- [fence-on-used-ids](fence-on-used-ids.md): A fence that came after the last change of the map kept a node from backing up living masters
- [fetches-fill-a-slow-link](fetches-fill-a-slow-link.md): Repeated fetches filled a slow link, so that the end of a log was not copied
- [few-backups-keeps-slots](few-backups-keeps-slots.md): A master that reached too few backups kept its slots for about 3 s
- [first-clock-decides](first-clock-decides.md): After a restart of everything, one wrong clock could set the cluster's time, and keys expired early
- [flip-overwrites-harm](flip-overwrites-harm.md): In the simulator, a bit flip could overwrite the record of a harmed disk
- [flipped-bit-in-a-spare](flipped-bit-in-a-spare.md): A bit that flipped in a spare file made a later head prove nothing
- [flush-outrun](flush-outrun.md): `FLUSHALL` on every master answered OK and left a fifth of the keys
- [folder-mounted-over](folder-mounted-over.md): A node went on using its data folder after another disk had been mounted over it
- [foreign-counter](foreign-counter.md): A new node that had once asked another cluster stopped all coordinators of the right one
- [full-delete](full-delete.md): At `-OOM`, commands that added nothing failed through the proxy
- [full-disk-no-start](full-disk-no-start.md): A node whose disk had filled up could not restart
- [gone-client](gone-client.md): At the proxy, the writes of a client that had timed out replaced newer values
- [half-closed-client](half-closed-client.md): A client that shut down its sending side got no replies, and most of its requests were dropped
- [head-disks-go-back](head-disks-go-back.md): Disks that went back a moment passed for whole
- [held-request-runs-twice](held-request-runs-twice.md): A large request that was held during a recovery ran twice in one turn
- [home-slot](home-slot.md): One node out of reach stopped all logins at some proxies
- [hung-disk-stops-reads](hung-disk-stops-reads.md): Among five nodes, one hung disk and one crash stopped the reads of most keys
- [hung-disk](hung-disk.md): Under `--durability memory`, a hung disk silenced its whole node
- [hung-rack-stops-cluster](hung-rack-stops-cluster.md): Hung disks in one of a few racks stopped the masters of all other racks
- [inventories-starve-logs](inventories-starve-logs.md): Repeated inventories of one dead log kept other logs from being recovered
- [journal-replaced-too-soon](journal-replaced-too-soon.md): A disk that filled up during start-up made the next process doubt sound heads
- [large-slot-stays](large-slot-stays.md): A drain never ended if a slot needed over half of another node's free memory
- [largest-pop](largest-pop.md): The largest elements could be pushed through the proxy, but not popped
- [last-journal-record](last-journal-record.md): One flipped bit in the last record of a journal cost that record
- [late-digest](late-digest.md): A late digest of another head was stored with the copies of a log's end
- [late-flush](late-flush.md): A FLUSHALL that the proxy had answered ran again later, and deleted newer writes
- [leader-without-store](leader-without-store.md): An active coordinator that had lost the store held up the standbys for 2 s
- [leaver-loses-its-claim](leaver-loses-its-claim.md): A node that was stopped cleanly sometimes did not get its own slots back
- [linked-journal-ignored](linked-journal-ignored.md): A journal that was a symbolic link was written, but never replayed
- [local-folders](local-folders.md): `local up` overwrote others' files, and `local down` in a copy of a folder stopped the original cluster
- [log-id-reused](log-id-reused.md): The id of a log that the store had forgotten was used again, and the new log was recovered as empty
- [long-pop](long-pop.md): A pop that had been blocked for ten minutes lost its receipt at once
- [long-shard-channels](long-shard-channels.md): Long sharded channels stalled a node at each change of the map
- [long-unsubscribe](long-unsubscribe.md): `UNSUBSCRIBE` without names could garble its own replies
- [loss-of-answered-log](loss-of-answered-log.md): `accept-loss` could give up a log whose backups had just answered
- [lost-journal-believed](lost-journal-believed.md): Heads counted as whole although their journal was missing or provably damaged
- [lost-rename](lost-rename.md): After `accept-loss`, two keys shared one tree, and a `DEL` of one destroyed new writes to the other
- [lower-initial-nodes](lower-initial-nodes.md): Lowering `initial-nodes` did nothing once the nodes had asked to join
- [lua-differences](lua-differences.md): Five scripts gave other results than in Valkey
- [mass-hang-up](mass-hang-up.md): A node was declared dead when clients with many subscriptions, watches or blocked keys hung up
- [memory-mode-loses-old-keys](memory-mode-loses-old-keys.md): With `--durability memory`, a power cut lost keys that had long been synced
- [message-order](message-order.md): One channel's messages changed places through the proxy
- [minority-clocks](minority-clocks.md): A minority of wrong clocks deleted every key that had an expiry, once some right machines were down
- [misplaced-entries](misplaced-entries.md): One misplaced write on one disk could win over two sound replicas
- [mute-node-stays-silent](mute-node-stays-silent.md): A standby named a running node as silent, and the operator waited for it
- [needless-refusals](needless-refusals.md): Ordinary requests were refused as too large
- [never-ready](never-ready.md): A proxy with a short timeout never said that it was ready
- [new-writes-after-loss](new-writes-after-loss.md): After `accept-loss`, a new item was popped again and again, or never shown
- [old-head-loses-takeover](old-head-loses-takeover.md): Disks that went back half a second lost all keys of a takeover
- [old-member-outvotes](old-member-outvotes.md): One old disk outvoted a commit although all five members of etcd returned
- [old-member-votes-at-once](old-member-votes-at-once.md): A member with an old disk could vote before coordinators had begun to doubt the store
- [old-node-cannot-settle](old-node-cannot-settle.md): During an upgrade, a write that was sent again got `-INDOUBT` in place of its error
- [one-address-twice](one-address-twice.md): A node that advertised another's peer address had the sound node declared dead
- [one-node-in-transaction](one-node-in-transaction.md): In a transaction at the proxy, `SCRIPT` and `PUBSUB` spoke for one node only
- [operator-message](operator-message.md): An operator's certificate was enough to have a node declared dead
- [outage-never-ends](outage-never-ends.md): After an outage, one node in a crash loop kept an absent node's keys unassigned
- [page-garbage](page-garbage.md): A node with 22 MB of data in 256 MiB answered `-OOM`, because dead pages piled up
- [password-change](password-change.md): A write that had been applied was answered with an error of its retry
- [paused-clock](paused-clock.md): A master whose clocks stood still while it was paused served a stale read
- [paused-coordinator-sets-time](paused-coordinator-sets-time.md): After a hidden pause, a coordinator set some nodes' time forward, and keys expired early
- [paused-proxy](paused-proxy.md): A close that got stuck behind a paused proxy let older writes replace a newer one
- [poison-collision](poison-collision.md): Two members with one hash made `SADD` take quadratic time
- [poison-dump](poison-dump.md): `DUMP` built a payload of hundreds of megabytes before it refused it
- [poison-long-key](poison-long-key.md): A very long key was hashed again for each member, without charge
- [poison-saved-read](poison-saved-read.md): A read checked every unsaved version of its key, without charge
- [poison-score-printing](poison-score-printing.md): Scores that are slow to print held a node for a second
- [precedence](precedence.md): A node let newer writes overtake those of a client that it could not tell had gone
- [proxy-memory](proxy-memory.md): The proxy's limit on memory bounded nothing during an outage
- [proxy-stop-drops-replies](proxy-stop-drops-replies.md): On SIGTERM, the proxy dropped the replies to writes that it had applied
- [receipts-fill-reserve](receipts-fill-reserve.md): The receipts of removals filled the room that is kept for failures
- [receipts-outrun-sweeper](receipts-outrun-sweeper.md): Receipts could be made faster than they were deleted
- [rename-overwrites](rename-overwrites.md): `RENAME` between slots overwrote acknowledged writes to the new key
- [repair-deletes-intact-copy](repair-deletes-intact-copy.md): A repair could delete an intact copy that had failed one read
- [restore-after-loss](restore-after-loss.md): After `accept-loss`, `restore` repaired no torn collection, and later snapshots could not be restored
- [restore-fast-clock](restore-fast-clock.md): `restore` loaded nothing from a machine whose clock was over five minutes fast
- [restore-listpack-boundary](restore-listpack-boundary.md): A stream's value of 16,378 bytes was imported wrongly, and Valkey 9.1 could not load our snapshot of it
- [restore-own-clock](restore-own-clock.md): `restore` reported success and left out live keys, if its machine's clock was fast
- [restore-own-values](restore-own-values.md): One value that any client could write stopped every restore of a snapshot
- [restore-receipts](restore-receipts.md): A cluster that was 40% full could not restore its own snapshot
- [restore-skip-unsupported](restore-skip-unsupported.md): `--skip-unsupported` could not skip most of what the manual lists
- [restore-twice](restore-twice.md): `restore` succeeded, although large collections were cut short or had another key's values
- [restored-move](restored-move.md): A restore could lose a list, or add old elements to it, if the snapshot had caught a move between slots
- [retired-replica-kept](retired-replica-kept.md): A backup that had just restarted kept the replicas of retired logs for long
- [revoked-admin](revoked-admin.md): A removed admin could still list and close a proxy's clients
- [rivals-share-a-disk](rivals-share-a-disk.md): The rivals of a slow copy of a log's end could make it slower
- [rust-client-script](rust-client-script.md): After a script, the Rust client acknowledged a write that it never applied
- [scan-outrun](scan-outrun.md): A `SCAN` of each master silently missed keys that were there throughout
- [script-error-text](script-error-text.md): A script ran twice if its own error read like a refusal of `ONCE`
- [script-error](script-error.md): A script's own error passed for a refusal by the cluster
- [script-twice](script-twice.md): A script without declared keys could run twice
- [straggler-holds-writes](straggler-holds-writes.md): After a crash, a living master's writes waited over a second for one slow or hung disk
- [scrubs-hold-up-writes](scrubs-hold-up-writes.md): On a slow disk without a limit, scrubbing held writes up
- [second-end-outranks](second-end-outranks.md): After `accept-loss` of a recorded end, an unacknowledged write could replace a new owner's acknowledged one
- [second-end-unchecked](second-end-unchecked.md): After `accept-loss` of a recorded end and a change of coordinator, half of a transaction was served
- [second-manifest](second-manifest.md): After a change of coordinator, `accept-loss` of a head lost other segments too
- [served-starts-count](served-starts-count.md): A sound member of the store held back for 20 s because of starts that had succeeded
- [slot-outgrows-its-move](slot-outgrows-its-move.md): A slot could outgrow every node while it moved
- [slots-moved-twice](slots-moved-twice.md): Slots that had just come back were moved on in the midst of an overload
- [slow-clock-dies](slow-clock-dies.md): Keys that were written by a slow clock vanished at their master's next crash
- [slow-handover](slow-handover.md): A node with large slots gave up its hand-over after 32 s
- [snapshot-mode](snapshot-mode.md): Every user of the machine could read a snapshot
- [split-script-messages](split-script-messages.md): With `--split-writes`, a script's message came before other writes of its transaction
- [split-strands-move](split-strands-move.md): A clean split during a move stranded its slots
- [standby-stays-slow](standby-stays-slow.md): A standby that had once been deposed several times stayed slow to take over
- [stop-waits-in-vain](stop-waits-in-vain.md): A stopping node with much data did not exit once the coordinators were gone
- [store-damaged-database](store-damaged-database.md): One member with a damaged database kept the whole store down after a restart
- [store-record-vanishes](store-record-vanishes.md): One flipped bit in one member of etcd made saved keys answer nil
- [stranded-job](stranded-job.md): An `LMOVE` between slots left its element in neither list
- [stranger-chain](stranger-chain.md): One connection of a stranger froze a node or a coordinator for 7 s
- [stranger-waiting-member](stranger-waiting-member.md): A stranger's slow connection made a waiting member of the store look silent
- [subscriptions-stall-node](subscriptions-stall-node.md): A few hundred subscribers with the same patterns could have a node declared dead
- [syncs-starve-copies](syncs-starve-copies.md): With `--durability memory`, the syncs of heads starved the cleaner, and writes waited for seconds
- [three-silent-nodes](three-silent-nodes.md): A login at the proxy took seconds if three nodes of its map were silent
- [timeout-used-up](timeout-used-up.md): A command that was pipelined behind a long blocking pop got no retries
- [tls-evicted-client-crash](tls-evicted-client-crash.md): A read-only client over TLS could make a node abort
- [tombstones-never-fit](tombstones-never-fit.md): After one crash, a slot with many deleted keys fitted on no other node
- [tombstones-take-the-room](tombstones-take-the-room.md): After two failures, old tombstones took the room that was kept for the dead masters
- [torn-collections](torn-collections.md): After `accept-loss`, large collections contradicted themselves for good
- [torn-transactions](torn-transactions.md): After `accept-loss`, transactions were left half applied
- [transaction-count](transaction-count.md): At the proxy, `PUBLISH` in a transaction left out the proxy's own subscribers
- [trim-deletes-new-items](trim-deletes-new-items.md): After `accept-loss`, a trim deleted new items outside its range
- [two-renames](two-renames.md): Two `RENAME`s between slots lost the newer value, and both said `OK`
- [two-silent-machines](two-silent-machines.md): Two machines that fell silent together froze keys for 2.7 s
- [undeclared-write](undeclared-write.md): The Rust client sent a script again as if it were a read
- [unit-ignores-mount](unit-ignores-mount.md): A generated unit did not name its data folder's mount
- [unread-close](unread-close.md): A write overtook those of a closed client at the same proxy, which was not reading that connection
- [unreadable-disk-returns](unreadable-disk-returns.md): A disk that could write but not read was taken to work again, and counted as a copy
- [urgent-byte](urgent-byte.md): The proxy's byte of urgent data corrupted replies, or lost them
- [vacated-log-short-of-copies](vacated-log-short-of-copies.md): A log that was ended to find an heir had only two copies, so two more failures lost saved writes
- [watch-keeps-login](watch-keeps-login.md): At the proxy, a watched transaction ran under an earlier login and protocol
- [watch-refused](watch-refused.md): A transaction ran unguarded after a `WATCH` that got `-CROSSSLOT` or was too large
- [write-without-effect](write-without-effect.md): A write that found nothing to change overtook a closed client's
