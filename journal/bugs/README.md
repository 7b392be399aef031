# Bugs

Each file tells of one bug: how it showed, its cause, the fix, the test, and what the fix cost. They were found by reviews and independent tests of 3f21284 and 6d0e8037, and by attacks on the fixes.
A name such as `disk/dead_disk_counts` is that of a script from one of those. [The known issues](../../docs/known-issues.md) say what the open bugs mean for a user, worst first.
[what-our-checks-missed.md](../what-our-checks-missed.md) says why we had not found them, and [cost-of-the-fixes.md](../cost-of-the-fixes.md) has the measurements.
[The last section](#every-report-against-040) has the state of every report against release 0.4.0.

## Open or partly fixed

Many of these have [a test that is expected to fail](../../testing/expected-failures.md).

- [left-by-the-new-follow](left-by-the-new-follow.md): Faults of the rebuilt `follow`, of which two are left
- [messages-across-slots-out-of-order](messages-across-slots-out-of-order.md): A script across slots publishes after later writes to its keys
- [leaver-misses-own-message](leaver-misses-own-message.md): A subscriber that leaves at once misses its own transaction's message
- [local-cluster-cannot-roll-back](local-cluster-cannot-roll-back.md): A local cluster could not roll back to 0.6.0
- [keyless-time-lags](keyless-time-lags.md): `TIME` lags by a hidden pause
- [reboot-counts-old-lag](reboot-counts-old-lag.md): A reboot of every machine shortens lifetimes by the dates' earlier lag
- [hsetex-pipeline-is-slow](hsetex-pipeline-is-slow.md): A pipeline of `HSETEX` on one hash is slow through a proxy
- [members-counted-every-turn](members-counted-every-turn.md): Each turn of a backup counted all members
- [reads-counted-late](reads-counted-late.md): A test compared a count of reads that was still on its way
- [scars-after-the-ending](scars-after-the-ending.md): Slots were refused again after `torn` had ended all refusals
- [one-crash-closes-subscribers](one-crash-closes-subscribers.md): One crash closed the subscribers of a channel with several publishing masters
- [repairs-on-filled-disks](repairs-on-filled-disks.md): Repairs on filled disks stopped deletes, and used up the reserve
- [open-since-0.6.0](open-since-0.6.0.md): Bugs of 0.6.0 that have only an expected failure
- [all-survivors-are-sources](all-survivors-are-sources.md): Slots that every survivor had handed on got no owner when their last owner died
- [batch-apart-at-a-lock](batch-apart-at-a-lock.md): A producer's pipeline failed beside many consumers across slots
- [brief-step-back](brief-step-back.md): A brief step back leaves the cluster's time behind
- [celery-runs-twice](celery-runs-twice.md): Celery runs a task twice when a node restarts
- [confirmed-message-dies](confirmed-message-dies.md): A confirmed message died with its publisher's node
- [crash-during-drain](crash-during-drain.md): A crash during a drain stops writes, with four machines up
- [cut-link-to-coordinator](cut-link-to-coordinator.md): One cut link to the coordinator filled the disks, stranded a master, or kept a crash from being recovered
- [dead-logs-wedge-the-disks](dead-logs-wedge-the-disks.md): Dead logs filled the disks, and writes stopped, in one case for good
- [documents-disagree](documents-disagree.md): The documents disagreed in 18 places
- [ends-needlessly-unproven](ends-needlessly-unproven.md): In three cases a log's end stayed unproven although the disks showed it
- [failing-member-takes-every-turn](failing-member-takes-every-turn.md): A member of the store with a full disk kept sound ones out
- [flaky-disk-counts](flaky-disk-counts.md): A disk that failed only some of its operations counted as a copy in between
- [flood-without-login](flood-without-login.md): A flood of connections without a login kept users out, and got a node declared dead
- [proxy-stop-doubles](proxy-stop-doubles.md): A clean stop of the proxy made Lettuce apply writes twice
- [full-disks-refuse-deletes](full-disks-refuse-deletes.md): With full disks even deletes were refused
- [function-messages-reordered](function-messages-reordered.md): A pipelined function's messages arrived out of order
- [future-watermark](future-watermark.md): After all clocks had been fast, writes within ONCE were refused, or no key expired, until that time had really come
- [halves-without-a-trace](halves-without-a-trace.md): After `accept-loss`, a deletion can outlast the rest of its transaction
- [hard-numbers](hard-numbers.md): Numbers that are slow to parse held a node for seconds
- [flush-leaves-moved-data](flush-leaves-moved-data.md): A flush said OK and left data that was moved meanwhile
- [heir-cannot-read](heir-cannot-read.md): An heir that could not read the dead log kept its slots
- [hot-key-crowd](hot-key-crowd.md): A crowd's requests across slots for one hot key collapse
- [innocent-request-given-up](innocent-request-given-up.md): Plain writes got `-INDOUBT` within 3 s when partitions had many masters declared dead
- [island-hides-new-owners](island-hides-new-owners.md): A dead master that was cut off with other nodes did not lead its clients to the new owners
- [largest-elements](largest-elements.md): Elements that were within the documented limit were refused
- [left-by-the-later-fixes](left-by-the-later-fixes.md): Two bugs beside the later fixes
- [left-by-the-proxys-fixes](left-by-the-proxys-fixes.md): What the proxy's fixes missed or broke
- [lesser-differences-at-the-proxy](lesser-differences-at-the-proxy.md): Lesser differences between the proxy and a node
- [limit-backup-fails-without-coordinator](limit-backup-fails-without-coordinator.md): A master that loses a backup while no coordinator can help serves nothing, and redirected in a circle
- [locked-by-cut-link](locked-by-cut-link.md): One cut link between two masters locked keys for as long as it lasted
- [loss-among-too-few](loss-among-too-few.md): Among too few machines, an accepted loss does not end the outage
- [loss-at-a-wrong-time](loss-at-a-wrong-time.md): A loss that is accepted under wrong clocks records their time
- [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md): Four ways to lose a write that need more than two faults, or a setting
- [master-hides-pause](master-hides-pause.md): After a master's hidden pause, an abandoned write replaces a direct one
- [noisy-neighbour](noisy-neighbour.md): One client's pipeline of slow commands stalled the proxy's other clients
- [one-slow-clock](one-slow-clock.md): One clock that is a little slow shortens a lifetime
- [patches-lost-with-their-base](patches-lost-with-their-base.md): `accept-loss` dropped intact patches, and served the older value
- [paused-scan](paused-scan.md): A scan of each master that paused missed keys in silence
- [promised-keys-unreadable](promised-keys-unreadable.md): With under four machines, the keys that trades were writing cannot be read
- [rarely-failing-disk](rarely-failing-disk.md): A disk that failed one sync in a hundred counts as a copy
- [read-waits-for-long-trade](read-waits-for-long-trade.md): A short read waits for all of a long request across slots
- [reader-holds-up-writes](reader-holds-up-writes.md): A read-only user holds up all writes at a proxy
- [reads-among-slow-processors](reads-among-slow-processors.md): Among overloaded processors, one read in a while took over 200 ms
- [receipt-without-message](receipt-without-message.md): A script got its result, and its message had died with its master
- [refused-across-slots](refused-across-slots.md): Three kinds of request that work within a slot were refused across slots
- [resent-pipeline-reversed](resent-pipeline-reversed.md): A write that is sent again runs after the ones behind it
- [restore-on-full-disks](restore-on-full-disks.md): `restore` on full disks waits two minutes, and leaves half-built keys
- [room-for-each-source](room-for-each-source.md): After repeated deaths during replays, a nearly empty node answered `-OOM`
- [superseded-source-without-a-mark](superseded-source-without-a-mark.md): Inherited keys vanished after an accepted loss
- [filled-disks-among-four-and-drain](filled-disks-among-four-and-drain.md): On filled disks, copies stick among four nodes, and `drain` moves no slots
- [room-for-failures-missing](room-for-failures-missing.md): The room for two failures, or for a restart's copies, can be missing
- [rust-transaction-unrouted](rust-transaction-unrouted.md): A Rust transaction whose commands share a first argument follows redirections until its timeout
- [returned-slots-skip-the-roll](returned-slots-skip-the-roll.md): A confirmed message was lost while slots returned to a restarted node
- [script-time-goes-back](script-time-goes-back.md): A script can see an earlier time than the request before it
- [second-cut-off-master-stays](second-cut-off-master-stays.md): A second master that reached too few backups kept its slots
- [short-heads-pile-up](short-heads-pile-up.md): Changes of head filled the disks as the square of their number
- [silent-gap-at-cut-link](silent-gap-at-cut-link.md): A cut link leaves a silent gap in a subscriber's messages
- [slot-fills-a-node](slot-fills-a-node.md): The recovery of a slot that fills a whole node does not end
- [slow-hearsay](slow-hearsay.md): A coordinator's slow monotonic clock left a restarted cluster without a time
- [slow-syncs-long-freeze](slow-syncs-long-freeze.md): When every disk is slow, a crash freezes requests for over 2 s
- [small-differences](small-differences.md): Small silent differences from Valkey
- [small-finds-at-the-clients](small-finds-at-the-clients.md): Four small faults that clients can meet
- [small-finds-in-the-tools](small-finds-in-the-tools.md): Small faults of the operator's tools
- [snapshot-while-writes-refused](snapshot-while-writes-refused.md): No snapshot could be taken while too few machines were left for writes
- [standby-keeps-time](standby-keeps-time.md): Fast clocks deleted keys although a standby had kept running
- [starved-request](starved-request.md): A costly request can get a node that is starved of a core declared dead
- [state-outgrows-etcd](state-outgrows-etcd.md): The state outgrew etcd's limit on a request, and no coordinator could become active again
- [step-reverses-closes](step-reverses-closes.md): A step of the wall clock reversed two closes
- [status-overstates](status-overstates.md): `status` said more than the coordinator knew
- [stop-behind-stuck-move](stop-behind-stuck-move.md): A large node did not stop while its move was stuck
- [store-loses-a-commit](store-loses-a-commit.md): A store that lost a commit just before a power cut lost acknowledged writes
- [store-waits-for-two](store-waits-for-two.md): Three sound members of the store waited for two that had failed
- [thousand-on-one-machine](thousand-on-one-machine.md): With 1,000 nodes on one machine, the fixes made a crash freeze keys for over 2 s
- [timeouts-one-by-one](timeouts-one-by-one.md): Pipelined requests timed out one after another
- [trim-passes-waiter](trim-passes-waiter.md): A trim took the jobs that a proxy's workers were blocked for
- [unix-close-in-a-pause](unix-close-in-a-pause.md): A write whose client closes a Unix socket during a pause of its proxy replaces a newer one
- [unread-addition-dropped](unread-addition-dropped.md): An unread addition is dropped although it would undo nothing
- [unrecorded-step](unrecorded-step.md): A bad time server still deletes keys if nodes meet it as they restart
- [unseen-wait](unseen-wait.md): The write of a client whose wait nobody saw replaces a newer one
- [untaken-write](untaken-write.md): A write that the proxy had not yet taken replaced one that its client made after closing
- [waiter-gets-wrongtype](waiter-gets-wrongtype.md): A waiter across slots fails if one of its keys gets another type
- [watch-after-info](watch-after-info.md): go-redis 8 reports success for a transaction that never ran, and ioredis can watch too late
- [yield-had-gaps](yield-had-gaps.md): Some unread requests did not yield to newer writes

## Shown not to occur

- [hasty-client-of-a-job](hasty-client-of-a-job.md): A blocking read within `ONCE` seemed to get no answer
- [return-from-new-heir](return-from-new-heir.md): Slots seemed able to return from an heir whose log could never be recovered
- [two-leads-about-trades](two-leads-about-trades.md): Two suspected faults of trades: a missed wake-up, and a half-changed hash under SORT

## Fixed

- [late-after-power-cuts](late-after-power-cuts.md): Keys expired up to 30 ms late after power cuts
- [unsubscribe-drops-confirmed](unsubscribe-drops-confirmed.md): `UNSUBSCRIBE` dropped confirmed messages
- [later-pop-takes-offered-job](later-pop-takes-offered-job.md): A later pop took the job that was offered to an earlier one
- [stall-changes-order](stall-changes-order.md): A node's stall changed the order of writes
- [copies-outrun-the-map](copies-outrun-the-map.md): Quick copies used up the reserve before the map told of it
- [keeper-not-told](keeper-not-told.md): A node that kept only a key directory was not told that its log had retired
- [replace-after-a-switch](replace-after-a-switch.md): A new `follow --replace` overwrote a cluster in use
- [key-mended-in-parts](key-mended-in-parts.md): Two kills of `follow` lost a key that it was copying anew
- [unfenced-replicas](unfenced-replicas.md): A switch succeeded with replicas of the source unfenced
- [dates-of-a-lagging-master](dates-of-a-lagging-master.md): An abandoned write undoes one that a master with a lagging clock has confirmed
- [large-trade-never-ends](large-trade-never-ends.md): A large request across slots never ended on a busy machine
- [only-room-is-shunned](only-room-is-shunned.md): Slots waited although a shunned node had room for them
- [rate-read-from-excerpt](rate-read-from-excerpt.md): `CONFIG SET disk-rate` read only the start of its value
- [flush-repeats-as-never-late](flush-repeats-as-never-late.md): An abandoned `FLUSHALL` was repeated as never late
- [writes-wait-for-replayed-garbage](writes-wait-for-replayed-garbage.md): A nearly full heir's writes waited for its copies
- [era-from-a-slow-answer](era-from-a-slow-answer.md): One slow answer began an era tens of milliseconds ahead
- [first-era-from-a-few](first-era-from-a-few.md): A new cluster took its date from one wrong clock
- [leap-after-the-jurors](leap-after-the-jurors.md): A master's leap after its jurors' answer ended a lifetime early
- [minority-sets-the-pace](minority-sets-the-pace.md): A minority of fast clocks took the date ahead while right machines were down
- [given-up-three-ways](given-up-three-ways.md): Clients that had hardly waited were taken to have given up
- [goodbye-is-not-seen](goodbye-is-not-seen.md): Under TLS, a close by `close_notify` was not seen
- [large-unread-write-dropped](large-unread-write-dropped.md): A large unread write was left out for an earlier write
- [setting-undone](setting-undone.md): An abandoned `CONFIG SET` undid a later one
- [hasty-change-of-functions](hasty-change-of-functions.md): A change of functions whose client had closed at once undid a confirmed one
- [hidden-pause-keeps-client](hidden-pause-keeps-client.md): A hidden pause kept a client present that had left
- [convoy-word](convoy-word.md): A script ran six times if its own error began with `CONVOY`
- [comma-in-a-time](comma-in-a-time.md): `60,000ms` was read as 60 ms
- [pause-returns-early](pause-returns-early.md): A test went on before its paused node had stopped
- [keeper-holds-ports](keeper-holds-ports.md): A keeper that started late still had its node's ports
- [late-answers-bar-datagrams](late-answers-bar-datagrams.md): Late answers passed for lost datagrams
- [many-counts](many-counts.md): Counting the subscribers of many channels killed nodes, or never ended
- [mass-close](mass-close.md): A crowd that closed together got its node declared dead
- [message-copied-for-each](message-copied-for-each.md): One message took a proxy to 28 times its limit on memory
- [reset-drops-first-write](reset-drops-first-write.md): An unread write was dropped if its new connection ended in a reset
- [probation-starts-again](probation-starts-again.md): The day before the feature level rises began again with each coordinator
- [stall-leaps-the-time](stall-leaps-the-time.md): A coordinator's stall set the cluster's time ahead by seconds
- [stale-offset-leads](stale-offset-leads.md): A door's dates ran ahead with its crystal
- [correction-ages-a-write](correction-ages-a-write.md): A correction of a door's clock made a write seem older
- [heir-without-time-drops-writes](heir-without-time-drops-writes.md): An heir without the time left out a write that had no rival
- [stranger-holds-writes](stranger-holds-writes.md): Wrong logins slowed every write at a proxy
- [abandoned-head-kept](abandoned-head-kept.md): A backup whose disk had hung kept the file of an empty head
- [stale-follower-wipes-cluster](stale-follower-wipes-cluster.md): A `follow` that had stalled through a switch wiped the cluster
- [switch-while-source-writes](switch-while-source-writes.md): `--switch` succeeded while the source went on confirming writes
- [switch-and-expired-fields](switch-and-expired-fields.md): A switch from Valkey revived expired fields, and took the lifetime from hashes
- [older-snapshot-skips-writes](older-snapshot-skips-writes.md): A shared snapshot made `follow` skip writes
- [only-copy-deleted](only-copy-deleted.md): `follow` deleted the only copy when its source returned empty
- [promote-lacks-migrated-slots](promote-lacks-migrated-slots.md): `--promote` lacked the slots that had just migrated
- [failover-picks-follow](failover-picks-follow.md): A plain `FAILOVER` picked `follow`, and the source took no more writes
- [failed-switch-leaves-fence](failed-switch-leaves-fence.md): A failed switch left the source refusing writes
- [stored-results-differ](stored-results-differ.md): Stored results differed from the source's, and no new run mended them
- [deleted-library-stays](deleted-library-stays.md): A deleted library of functions outlived the switch
- [password-in-follows-url](password-in-follows-url.md): `follow` took a password in a flag
- [dated-without-proof](dated-without-proof.md): A door dated abandoned writes too late, and they undid confirmed ones
- [job-sees-an-earlier-time](job-sees-an-earlier-time.md): A long script saw a time from before the write of one of its keys
- [old-function-behind-a-cut](old-function-behind-a-cut.md): A dead master ran an old function after its replacement was confirmed
- [abandoned-script-keeps-locks](abandoned-script-keeps-locks.md): A long script kept its keys after its client had timed out and closed
- [bad-sector-no-start](bad-sector-no-start.md): One unreadable sector in its journal kept a node from ever starting
- [bad-subcommand-in-transaction](bad-subcommand-in-transaction.md): A transaction with a mistake in a subcommand ran in part
- [bad-time-server](bad-time-server.md): One bad time server deleted every key that had a lifetime
- [batch-skips-waiters](batch-skips-waiters.md): The proxy's batches hid pushes from blocked clients
- [batched-lifetime-short](batched-lifetime-short.md): Through the proxy, a pipelined EXPIRE counted from before the writes ahead of it
- [blocked-out-of-order](blocked-out-of-order.md): Blocked clients were served out of order when the log was backlogged
- [budget-outruns-repair](budget-outruns-repair.md): The chart let machines be replaced before their copies were made again
- [busy-node-misses-a-wait](busy-node-misses-a-wait.md): A busy node ran a closed client's pipeline over a newer value
- [chart-arguments](chart-arguments.md): The chart's pods did not start on IPv6, or with a number for their memory
- [chart-rolls-nodes-first](chart-rolls-nodes-first.md): The chart's upgrade from 0.4.0 never ended
- [close-during-reset-wait](close-during-reset-wait.md): A write overtook a client that closed while the node was waiting for a reset
- [close-is-not-synced](close-is-not-synced.md): Under `durability = "memory"`, a power cut and one old disk could hide a later head
- [close-sent-twice](close-sent-twice.md): A close that TCP sent twice let an abandoned write replace a newer one
- [closed-blocked-client](closed-blocked-client.md): An element was popped for a client that had long gone
- [closed-waiter-pops](closed-waiter-pops.md): A worker that has closed at the proxy takes the next job
- [config-patterns](config-patterns.md): Pipelined `CONFIG GET` with long patterns had a node declared dead
- [costly-pattern](costly-pattern.md): Other users' patterns, or a full inbox, made a node skip subscribers silently
- [counter-reached-again](counter-reached-again.md): A master relied on a commit that the store had lost, because the store had reached its counter again
- [crowd-lists](crowd-lists.md): A crowd of clients that wrote and closed took quadratic time and memory at the proxy
- [cut-off-master](cut-off-master.md): `accept-loss` gave a slot a second owner, and gave up more than it had shown
- [dead-disk-counts](dead-disk-counts.md): A disk that had died or hung under a running node went on counting as a copy
- [dead-link-holds-trade](dead-link-holds-trade.md): A dead connection held a request across slots for 300 s
- [dead-pages-during-replay](dead-pages-during-replay.md): Dead pages piled up while a slot moved, until clients got `-OOM`
- [deaf-subscriber](deaf-subscriber.md): Subscribers of the proxy went deaf or missed messages, and were not told
- [doubled-message](doubled-message.md): A subscriber behind the proxy got a message twice
- [doubt-on-full-memory](doubt-on-full-memory.md): On full memory, a write across slots that met a failure waited 30 s and got `-INDOUBT`
- [doubted-clock-deletes](doubted-clock-deletes.md): An MGET across slots deleted living keys by a clock that was in doubt
- [draft-names](draft-names.md): A file or folder whose name ended in `.new` was taken for a draft, and lost
- [drain-disowns-needed-disk](drain-disowns-needed-disk.md): `drain` said that a failed disk was not needed while it had the only copy of a segment
- [drain-forgotten](drain-forgotten.md): A drained node went back to work after a pause of two seconds
- [drain-stalls-giver](drain-stalls-giver.md): A drain while the backups were behind stalled the giving node for up to 1.3 s
- [drain-under-overload](drain-under-overload.md): A drain during an overload made reads of the moving slots wait for seconds
- [drill-wrong-stretch](drill-wrong-stretch.md): The drill reported a later run of slow requests as the freeze
- [embedded-store-bit](embedded-store-bit.md): One flipped bit in the embedded store made saved keys answer nil
- [empty-head-hides-writes](empty-head-hides-writes.md): The proof of a log's end passed over an empty head, and acknowledged writes vanished
- [end-cannot-be-proven](end-cannot-be-proven.md): After a clean stop, one absent server made other masters' keys unavailable
- [end-has-few-copies](end-has-few-copies.md): A proven exit was not taken as a fence
- [examples-trust-their-libraries](examples-trust-their-libraries.md): The examples made half a trade, made one twice, and let a login go back
- [expired-key-stops-reads](expired-key-stops-reads.md): While writes were refused, one expired key made an MGET across slots fail
- [expiry-in-a-moving-slot](expiry-in-a-moving-slot.md): A collection expired in a slot that had been handed over
- [failback-copies-twice](failback-copies-twice.md): Slots that went home in two commits were copied for nothing
- [failback-lost-write](failback-lost-write.md): Two plain crashes lost writes that were acknowledged after both
- [failback-stalls-heir](failback-stalls-heir.md): A node that gave slots back uncopied stalled in proportion to their size
- [failed-sync-in-the-cache](failed-sync-in-the-cache.md): A file whose sync had failed was useless until a restart, and then wrongly believed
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
- [foreign-seed](foreign-seed.md): A proxy or Rust client could confirm writes in another cluster
- [full-delete](full-delete.md): At `-OOM`, commands that added nothing failed through the proxy
- [full-disk-no-start](full-disk-no-start.md): A node whose disk had filled up could not restart
- [full-disks-keep-intents](full-disks-keep-intents.md): On full disks, deleting every key freed nothing
- [function-changes-undone](function-changes-undone.md): Confirmed changes of functions were undone
- [functions-in-snapshots](functions-in-snapshots.md): Functions made a snapshot fail, show a state that never was, or not restore
- [generated-proxy-cannot-connect](generated-proxy-cannot-connect.md): Two settings of the client port cut off all generated proxies
- [giving-way-dates-too-late](giving-way-dates-too-late.md): The write of a client that had given way replaced a newer one
- [glance-misses-last-field](glance-misses-last-field.md): A glance did not see a hash end with its last field
- [gone-client](gone-client.md): At the proxy, the writes of a client that had timed out replaced newer values
- [half-close-then-timeout](half-close-then-timeout.md): A client that had ended its input was vouched for without end
- [half-closed-client](half-closed-client.md): A client that shut down its sending side got no replies, and most of its requests were dropped
- [head-disks-go-back](head-disks-go-back.md): Disks that went back a moment passed for whole
- [held-request-runs-twice](held-request-runs-twice.md): A large request that was held during a recovery ran twice in one turn
- [home-slot](home-slot.md): One node out of reach stopped all logins at some proxies
- [hung-disk-stops-reads](hung-disk-stops-reads.md): Among five nodes, one hung disk and one crash stopped the reads of most keys
- [hung-disk](hung-disk.md): Under `--durability memory`, a hung disk silenced its whole node
- [hung-rack-stops-cluster](hung-rack-stops-cluster.md): Hung disks in one of a few racks stopped the masters of all other racks
- [index-bit-flip](index-bit-flip.md): A flipped bit in the index made a key look absent
- [inventories-starve-logs](inventories-starve-logs.md): Repeated inventories of one dead log kept other logs from being recovered
- [job-revives-expired-key](job-revives-expired-key.md): A long script brought back a key that a client had found expired
- [job-starved-by-trades](job-starved-by-trades.md): Two writers across slots starved a long request
- [journal-cut-at-start-up](journal-cut-at-start-up.md): A crash during start-up made a sound disk pass for a new one
- [journal-replaced-too-soon](journal-replaced-too-soon.md): A disk that filled up during start-up made the next process doubt sound heads
- [key-directory-false-alarm](key-directory-false-alarm.md): A node logged that a key directory was wrong
- [keyless-function-twice](keyless-function-twice.md): An `FCALL` without keys ran twice
- [killed-client-overtakes](killed-client-overtakes.md): A killed client's message overtook its writes
- [large-slot-stays](large-slot-stays.md): A drain never ended if a slot needed over half of another node's free memory
- [large-write-at-a-pause](large-write-at-a-pause.md): A large write that was given up at a paused proxy replaces a newer one
- [largest-pop](largest-pop.md): The largest elements could be pushed through the proxy, but not popped
- [last-journal-record](last-journal-record.md): One flipped bit in the last record of a journal cost that record
- [late-digest](late-digest.md): A late digest of another head was stored with the copies of a log's end
- [late-flush](late-flush.md): A FLUSHALL that the proxy had answered ran again later, and deleted newer writes
- [late-report-of-time](late-report-of-time.md): One late message left a restarted cluster without a time
- [leader-without-store](leader-without-store.md): An active coordinator that had lost the store held up the standbys for 2 s
- [leaver-loses-its-claim](leaver-loses-its-claim.md): A node that was stopped cleanly sometimes did not get its own slots back
- [leaver-waits-wrongly](leaver-waits-wrongly.md): A stopping node gave up too soon behind another, and waited too long after lending
- [linked-journal-ignored](linked-journal-ignored.md): A journal that was a symbolic link was written, but never replayed
- [loader-read-just-before-its-close](loader-read-just-before-its-close.md): A loader's abandoned additions ran after its newer write
- [local-folders](local-folders.md): `local up` overwrote others' files, and `local down` in a copy of a folder stopped the original cluster
- [local-up-without-proxy](local-up-without-proxy.md): After a reboot, `local up` and `confirm-disks` left no proxy
- [log-id-reused](log-id-reused.md): The id of a log that the store had forgotten was used again, and the new log was recovered as empty
- [long-key-names-wrong-limit](long-key-names-wrong-limit.md): The refusal of a long key named only the limit on values
- [long-pop](long-pop.md): A pop that had been blocked for ten minutes lost its receipt at once
- [long-shard-channels](long-shard-channels.md): Long sharded channels stalled a node at each change of the map
- [long-unsubscribe](long-unsubscribe.md): `UNSUBSCRIBE` without names could garble its own replies
- [long-wait-loses-turn](long-wait-loses-turn.md): A client that had blocked for a minute at the proxy lost its turn
- [loss-noted-late](loss-noted-late.md): A busy proxy gave up an innocent request one death too soon
- [loss-of-answered-log](loss-of-answered-log.md): `accept-loss` could give up a log whose backups had just answered
- [loss-takes-intact-data](loss-takes-intact-data.md): `accept-loss` of a lost head destroyed data that was intact
- [loss-understates-keys](loss-understates-keys.md): `accept-loss` said "up to about 201" keys, and lost 5,257
- [lost-journal-believed](lost-journal-believed.md): Heads counted as whole although their journal was missing or provably damaged
- [lost-rename](lost-rename.md): After `accept-loss`, two keys shared one tree, and a `DEL` of one destroyed new writes to the other
- [lost-segment-stops-other-collections](lost-segment-stops-other-collections.md): A missing segment stopped writes to the older large collections of its log
- [lower-initial-nodes](lower-initial-nodes.md): Lowering `initial-nodes` did nothing once the nodes had asked to join
- [lowered-segment-size](lowered-segment-size.md): After `segment-size` was lowered, large keys could not be deleted or given an expiry
- [lua-differences](lua-differences.md): Five scripts gave other results than in Valkey
- [mass-hang-up](mass-hang-up.md): A node was declared dead when clients with many subscriptions, watches or blocked keys hung up
- [memory-mode-loses-old-keys](memory-mode-loses-old-keys.md): With `--durability memory`, a power cut lost keys that had long been synced
- [message-order](message-order.md): One channel's messages changed places through the proxy
- [message-passes-doubt](message-passes-doubt.md): A message went out behind a write that was in doubt
- [minority-clocks](minority-clocks.md): A minority of wrong clocks deleted every key that had an expiry, once some right machines were down
- [misread-settings](misread-settings.md): Settings were misread in silence
- [misplaced-entries](misplaced-entries.md): One misplaced write on one disk could win over two sound replicas
- [mute-node-stays-silent](mute-node-stays-silent.md): A standby named a running node as silent, and the operator waited for it
- [moves-for-tombstones](moves-for-tombstones.md): Slots were moved to even out tombstones
- [namesake-fences-nothing](namesake-fences-nothing.md): A replacement passed for proof that the earlier process had ended
- [needless-refusals](needless-refusals.md): Ordinary requests were refused as too large
- [never-ready](never-ready.md): A proxy with a short timeout never said that it was ready
- [new-writes-after-loss](new-writes-after-loss.md): After `accept-loss`, a new item was popped again and again, or never shown
- [no-reads-on-full-disks](no-reads-on-full-disks.md): No key could be read when nearly all disks were completely full, or failing
- [old-disk-testifies](old-disk-testifies.md): One old disk could show that a later head had saved nothing
- [old-head-loses-takeover](old-head-loses-takeover.md): Disks that went back half a second lost all keys of a takeover
- [old-member-outvotes](old-member-outvotes.md): One old disk outvoted a commit although all five members of etcd returned
- [old-member-votes-at-once](old-member-votes-at-once.md): A member with an old disk could vote before coordinators had begun to doubt the store
- [old-node-cannot-settle](old-node-cannot-settle.md): During an upgrade, a write that was sent again got `-INDOUBT` in place of its error
- [old-snapshot-is-torn](old-snapshot-is-torn.md): Release 0.3.0 took torn snapshots of a cluster at level 7
- [keys-in-doubt](keys-in-doubt.md): The keys of a trade whose verdict was lost expired, were counted and listed, and could be released
- [ended-scars-forget](ended-scars-forget.md): After `torn`, a lost verdict passed for an abort, and a lost receipt for a request that had not run
- [snapshot-before-the-doubt](snapshot-before-the-doubt.md): A snapshot just after `accept-loss` could take a confirmed trade for aborted
- [advice-after-a-loss](advice-after-a-loss.md): `restore` and `accept-loss` said the wrong thing about a loss
- [once-after-a-loss](once-after-a-loss.md): After `accept-loss`, a request within `ONCE` could run twice, and a deleted key could return
- [once-answered-without-receipt](once-answered-without-receipt.md): The proxy answered a client's `ONCE` without its receipt
- [once-stray-given-up](once-stray-given-up.md): The proxy gave up a client's `ONCE` after one broken link
- [one-address-twice](one-address-twice.md): A node that advertised another's peer address had the sound node declared dead
- [page-after-a-power-cut](page-after-a-power-cut.md): After a power cut, the page said that the nodes go on serving
- [reader-moves-the-clock](reader-moves-the-clock.md): A read-only user moves a node's clock for dates
- [ring-of-one-bucket](ring-of-one-bucket.md): Two fields of a hash get a node declared dead
- [status-misjudges-the-store](status-misjudges-the-store.md): `status` took a lost store for a new one, and called waiting members silent
- [roles-share-a-user](roles-share-a-user.md): A node could read the other roles' keys
- [one-host-many-machines](one-host-many-machines.md): One host could count as several machines
- [one-node-in-transaction](one-node-in-transaction.md): In a transaction at the proxy, `SCRIPT` and `PUBSUB` spoke for one node only
- [oom-with-room](oom-with-room.md): `-OOM` during a roll, and in a nearly empty cluster
- [operator-message](operator-message.md): An operator's certificate was enough to have a node declared dead
- [outage-never-ends](outage-never-ends.md): After an outage, one node in a crash loop kept an absent node's keys unassigned
- [page-garbage](page-garbage.md): A node with 22 MB of data in 256 MiB answered `-OOM`, because dead pages piled up
- [parts-after-the-level](parts-after-the-level.md): Just after the level was raised to 7, a proxy could show half of a request
- [password-change](password-change.md): A write that had been applied was answered with an error of its retry
- [paused-clock](paused-clock.md): A master whose clocks stood still while it was paused served a stale read
- [paused-coordinator-sets-time](paused-coordinator-sets-time.md): After a hidden pause, a coordinator set some nodes' time forward, and keys expired early
- [paused-proxy](paused-proxy.md): A close that got stuck behind a paused proxy let older writes replace a newer one
- [piped-core-dumps](piped-core-dumps.md): A limit of 0 did not keep data out of core dumps that go to a program
- [poison-collision](poison-collision.md): Two members with one hash made `SADD` take quadratic time
- [poison-dump](poison-dump.md): `DUMP` built a payload of hundreds of megabytes before it refused it
- [poison-long-key](poison-long-key.md): A very long key was hashed again for each member, without charge
- [poison-saved-read](poison-saved-read.md): A read checked every unsaved version of its key, without charge
- [poison-score-printing](poison-score-printing.md): Scores that are slow to print held a node for a second
- [pop-gives-false-nil](pop-gives-false-nil.md): `BLPOP` across slots answered nil beside a full list
- [pop-polled-late](pop-polled-late.md): A pop of the Rust client failed if it was polled late
- [ports-freed-early](ports-freed-early.md): A benchmark's ports were free while its clients still dialled them
- [precedence](precedence.md): A node let newer writes overtake those of a client that it could not tell had gone
- [promise-given-up-in-a-replay](promise-given-up-in-a-replay.md): After an accepted loss, half of a trade's keys were served with their old values
- [proxy-fast-clock](proxy-fast-clock.md): A proxy whose clock was over five minutes fast refused every write
- [proxy-gives-up-in-short-outage](proxy-gives-up-in-short-outage.md): The proxy fails requests at once in an outage of one second
- [proxy-hides-pause](proxy-hides-pause.md): After a proxy's hidden pause, an abandoned write replaces an acknowledged one
- [proxy-memory](proxy-memory.md): The proxy's limit on memory bounded nothing during an outage
- [proxy-stop-drops-replies](proxy-stop-drops-replies.md): On SIGTERM, the proxy dropped the replies to writes that it had applied
- [publish-counts-patterns](publish-counts-patterns.md): `PUBLISH` counted patterns that do not match
- [queued-jobs-time-out](queued-jobs-time-out.md): A healthy cluster refused the tail of a pipeline of long requests
- [reads-behind-refused-write](reads-behind-refused-write.md): Reads behind a write that had timed out were refused
- [receipts-fill-reserve](receipts-fill-reserve.md): The receipts of removals filled the room that is kept for failures
- [receipts-outrun-sweeper](receipts-outrun-sweeper.md): Receipts could be made faster than they were deleted
- [released-scripts](released-scripts.md): Departed clients' scripts stalled a proxy's writes, and were refused needlessly
- [rename-forgets-ties](rename-forgets-ties.md): A value that was moved to another key forgot its transaction
- [rename-overwrites](rename-overwrites.md): `RENAME` between slots overwrote acknowledged writes to the new key
- [repair-deletes-intact-copy](repair-deletes-intact-copy.md): A repair could delete an intact copy that had failed one read
- [repeated-pulses](repeated-pulses.md): Repeated or swapped datagrams counted as lost
- [resent-script-reversed](resent-script-reversed.md): A pipeline that is sent again is reversed behind a script's undeclared key
- [restart-after-scan](restart-after-scan.md): One direct `SCAN` made a restart write all of a node's data twice
- [restarted-publisher](restarted-publisher.md): A restarted publisher's messages were lost behind a cut link
- [restore-after-loss](restore-after-loss.md): After `accept-loss`, `restore` repaired no torn collection, and later snapshots could not be restored
- [restore-fast-clock](restore-fast-clock.md): `restore` loaded nothing from a machine whose clock was over five minutes fast
- [restore-into-an-equal-cluster](restore-into-an-equal-cluster.md): A snapshot did not restore into an equal, empty cluster
- [restore-listpack-boundary](restore-listpack-boundary.md): A stream's value of 16,378 bytes was imported wrongly, and Valkey 9.1 could not load our snapshot of it
- [restore-newer-encodings](restore-newer-encodings.md): `restore` could not read compressed files, hash templates or Roaring bitmaps
- [restore-own-clock](restore-own-clock.md): `restore` reported success and left out live keys, if its machine's clock was fast
- [restore-own-values](restore-own-values.md): One value that any client could write stopped every restore of a snapshot
- [restore-receipts](restore-receipts.md): A cluster that was 40% full could not restore its own snapshot
- [restore-skip-unsupported](restore-skip-unsupported.md): `--skip-unsupported` could not skip most of what the manual lists
- [restore-twice](restore-twice.md): `restore` succeeded, although large collections were cut short or had another key's values
- [restored-consumers](restored-consumers.md): Restored consumers looked as if they had just been active
- [restored-move](restored-move.md): A restore could lose a list, or add old elements to it, if the snapshot had caught a move between slots
- [retired-replica-kept](retired-replica-kept.md): A backup that had just restarted kept the replicas of retired logs for long
- [revoked-admin](revoked-admin.md): A removed admin could still list and close a proxy's clients
- [rivals-share-a-disk](rivals-share-a-disk.md): The rivals of a slow copy of a log's end could make it slower
- [roll-passes-broken-coordinator](roll-passes-broken-coordinator.md): `fleet` went on with a roll that the cluster could not spare
- [rollout-beside-eviction](rollout-beside-eviction.md): `helm upgrade` took a second pod while one was down
- [room-on-disks-and-in-memory](room-on-disks-and-in-memory.md): Four faults in the use of disks and memory
- [rust-abandoned-writes](rust-abandoned-writes.md): The Rust client settled abandoned writes wrongly
- [rust-blocking-commands](rust-blocking-commands.md): A blocking command in the Rust client held up others, and lost an element
- [rust-client-no-build](rust-client-no-build.md): The Rust client did not compile as a dependency
- [dropped-pop-takes-job](dropped-pop-takes-job.md): A dropped `BLPOP` of the Rust client took a job that was pushed later
- [old-connection-takes-job](old-connection-takes-job.md): After a cut, a worker's old connection took its job
- [subscribe-answers-others](subscribe-answers-others.md): `SUBSCRIBE` through the Rust client gave other callers wrong answers
- [long-pop-forgotten](long-pop-forgotten.md): A long wait of the Rust client failed because of an old crash
- [first-runtime-ends](first-runtime-ends.md): A Rust client that outlived its first runtime followed no failover
- [rust-client-script](rust-client-script.md): After a script, the Rust client acknowledged a write that it never applied
- [rust-gives-up-across-slots](rust-gives-up-across-slots.md): One crash made the Rust client give up a write across slots
- [rust-sees-one-node](rust-sees-one-node.md): The Rust client passed one master's keys off as the cluster's
- [rust-xread-skips](rust-xread-skips.md): The Rust client's `XREAD BLOCK … $` skipped entries
- [scan-outrun](scan-outrun.md): A `SCAN` of each master silently missed keys that were there throughout
- [script-error-text](script-error-text.md): A script ran twice if its own error read like a refusal of `ONCE`
- [script-error](script-error.md): A script's own error passed for a refusal by the cluster
- [script-names-key-by-time](script-names-key-by-time.md): A script that named keys after the time never ended
- [script-overtaken](script-overtaken.md): A script replaced a write that was sent after it
- [script-twice](script-twice.md): A script without declared keys could run twice
- [scrubs-hold-up-writes](scrubs-hold-up-writes.md): On a slow disk without a limit, scrubbing held writes up
- [second-end-outranks](second-end-outranks.md): After `accept-loss` of a recorded end, an unacknowledged write could replace a new owner's acknowledged one
- [second-end-unchecked](second-end-unchecked.md): After `accept-loss` of a recorded end and a change of coordinator, half of a transaction was served
- [second-manifest](second-manifest.md): After a change of coordinator, `accept-loss` of a head lost other segments too
- [second-pass-scan](second-pass-scan.md): A paused second scan misses keys without an error
- [seed-does-not-replay](seed-does-not-replay.md): A seed of the simulator did not replay
- [served-starts-count](served-starts-count.md): A sound member of the store held back for 20 s because of starts that had succeeded
- [silent-gaps-at-the-proxy](silent-gaps-at-the-proxy.md): The proxy's subscribers missed messages without notice
- [slot-outgrows-its-move](slot-outgrows-its-move.md): A slot could outgrow every node while it moved
- [slots-moved-twice](slots-moved-twice.md): Slots that had just come back were moved on in the midst of an overload
- [slow-clock-dies](slow-clock-dies.md): Keys that were written by a slow clock vanished at their master's next crash
- [slow-handover](slow-handover.md): A node with large slots gave up its hand-over after 32 s
- [slow-master-clock](slow-master-clock.md): An unread write replaced a confirmed one at a master with a slow clock
- [snapshot-mode](snapshot-mode.md): Every user of the machine could read a snapshot
- [snapshot-outrun](snapshot-outrun.md): A snapshot could be outrun by the balancer, and crawled on busy cores
- [split-script-messages](split-script-messages.md): With `--split-writes`, a script's message came before other writes of its transaction
- [split-strands-move](split-strands-move.md): A clean split during a move stranded its slots
- [stale-read-by-stamp](stale-read-by-stamp.md): A deposed master serves a stale read to a client that was paused with it
- [standby-stays-slow](standby-stays-slow.md): A standby that had once been deposed several times stayed slow to take over
- [starved-coordinators](starved-coordinators.md): Starved coordinators kept deposing each other
- [starved-proxy-refuses-loaders](starved-proxy-refuses-loaders.md): A starved proxy refused the writes of healthy loaders
- [stop-cuts-at-blocking-command](stop-cuts-at-blocking-command.md): A proxy that stops cuts a pipeline at a command that could block
- [stop-cuts-pipeline](stop-cuts-pipeline.md): A proxy that stopped cut a pipeline in two
- [stop-waits-in-vain](stop-waits-in-vain.md): A stopping node with much data did not exit once the coordinators were gone
- [stop-while-loading](stop-while-loading.md): Stopping nodes while they loaded turned a crash into a wait for an operator
- [store-damaged-database](store-damaged-database.md): One member with a damaged database kept the whole store down after a restart
- [store-record-vanishes](store-record-vanishes.md): One flipped bit in one member of etcd made saved keys answer nil
- [straggler-holds-writes](straggler-holds-writes.md): After a crash, a living master's writes waited over a second for one slow or hung disk
- [stranded-job](stranded-job.md): An `LMOVE` between slots left its element in neither list
- [stranger-chain](stranger-chain.md): One connection of a stranger froze a node or a coordinator for 7 s
- [stranger-waiting-member](stranger-waiting-member.md): A stranger's slow connection made a waiting member of the store look silent
- [subscriptions-stall-node](subscriptions-stall-node.md): A few hundred subscribers with the same patterns could have a node declared dead
- [syncs-starve-copies](syncs-starve-copies.md): With `--durability memory`, the syncs of heads starved the cleaner, and writes waited for seconds
- [third-link-loses-messages](third-link-loses-messages.md): A cut link to a third node lost a channel's messages
- [three-silent-nodes](three-silent-nodes.md): A login at the proxy took seconds if three nodes of its map were silent
- [time-without-microseconds](time-without-microseconds.md): `TIME` showed whole milliseconds, so a rate limiter admitted ten times its limit
- [timed-script-half-applied](timed-script-half-applied.md): A script that read the time kept its debit and failed its credit
- [timeout-used-up](timeout-used-up.md): A command that was pipelined behind a long blocking pop got no retries
- [tls-evicted-client-crash](tls-evicted-client-crash.md): A read-only client over TLS could make a node abort
- [tombstones-never-fit](tombstones-never-fit.md): After one crash, a slot with many deleted keys fitted on no other node
- [tombstones-take-the-room](tombstones-take-the-room.md): After two failures, old tombstones took the room that was kept for the dead masters
- [torn-collections](torn-collections.md): After `accept-loss`, large collections contradicted themselves for good
- [torn-parts](torn-parts.md): The parts of a snapshot held halves of transactions, and no snapshot was of one instant
- [torn-transactions](torn-transactions.md): After `accept-loss`, transactions were left half applied
- [touched-by-the-table](touched-by-the-table.md): An abandoned write undoes a pop or an `HGETEX`, and an `XACK` is dropped for another group's
- [trade-age-drifts](trade-age-drifts.md): An abandoned write followed a newer request across slots that had waited long
- [trades-begun-again-for-ever](trades-begun-again-for-ever.md): Trades that only had to wait were thrown away and begun again, for ever
- [trades-beside-a-missing-segment](trades-beside-a-missing-segment.md): A missing segment made a master refuse every request across slots
- [transaction-count](transaction-count.md): At the proxy, `PUBLISH` in a transaction left out the proxy's own subscribers
- [trim-deletes-new-items](trim-deletes-new-items.md): After `accept-loss`, a trim deleted new items outside its range
- [two-renames](two-renames.md): Two `RENAME`s between slots lost the newer value, and both said `OK`
- [two-silent-machines](two-silent-machines.md): Two machines that fell silent together froze keys for 2.7 s
- [undeclared-keys-quadratic](undeclared-keys-quadratic.md): A script's undeclared keys took quadratic time
- [undeclared-write](undeclared-write.md): The Rust client sent a script again as if it were a read
- [unit-ignores-mount](unit-ignores-mount.md): A generated unit did not name its data folder's mount
- [unread-close](unread-close.md): A write overtook those of a closed client at the same proxy, which was not reading that connection
- [unread-pipeline-loses-its-end](unread-pipeline-loses-its-end.md): A client that closes without reading loses the end of its pipeline
- [unread-pop-takes-element](unread-pop-takes-element.md): A closed client's `BLPOP` behind an unread pipeline took an element
- [unreadable-disk-returns](unreadable-disk-returns.md): A disk that could write but not read was taken to work again, and counted as a copy
- [urgent-byte](urgent-byte.md): The proxy's byte of urgent data corrupted replies, or lost them
- [vacated-log-short-of-copies](vacated-log-short-of-copies.md): A log that was ended to find an heir had only two copies, so two more failures lost saved writes
- [wait-confirms-unsaved-write](wait-confirms-unsaved-write.md): At the proxy, `WAIT` confirmed a write that was not saved
- [watch-keeps-login](watch-keeps-login.md): At the proxy, a watched transaction ran under an earlier login and protocol
- [watch-refused](watch-refused.md): A transaction ran unguarded after a `WATCH` that got `-CROSSSLOT` or was too large
- [watched-keys-kill](watched-keys-kill.md): A wide MSET got masters declared dead while many other keys were watched
- [wide-transaction-kills](wide-transaction-kills.md): One wide transaction got masters declared dead
- [write-after-newer-flush](write-after-newer-flush.md): An abandoned write runs after a newer flush
- [write-without-effect](write-without-effect.md): A write that found nothing to change overtook a closed client's
- [writes-without-a-date](writes-without-a-date.md): Writes went without a date, and the Rust client's dates could lead
- [wrong-passwords](wrong-passwords.md): Wrong passwords were neither slowed nor logged

## Every report against 0.4.0

The scripts with a folder come from the first independent tests of 6d0e8037, and those without from later ones. K numbers are bugs that a reading of the journal and the manual found. W numbers are limits that stood in place of fixes, and weakened tests.
Each state is taken from the linked file, and a report that nobody has worked on is open. Some fixes need feature level 8.
We ran 59 of the 64 scripts with a folder again at b26302bf, in their default variants and on two cores. All behaved but `trades/refused_across_slots` and `operator/roll_refuses_writes`. The other five need Kubernetes, Helm or a build of the Rust client.

| report | state | note | where |
|---|---|---|---|
| `failover/empty_head_hides_writes` | fixed |  | [empty-head-hides-writes](empty-head-hides-writes.md) |
| `clients/timed_script_half_applied` | fixed |  | [timed-script-half-applied](timed-script-half-applied.md) |
| `clients/script_overtaken` | fixed |  | [script-overtaken](script-overtaken.md) |
| `clients/batched_lifetime_short` | fixed |  | [batched-lifetime-short](batched-lifetime-short.md) |
| `reports/budget_outruns_repair` | fixed |  | [budget-outruns-repair](budget-outruns-repair.md) |
| `trades/doubted_clock_deletes` | fixed |  | [doubted-clock-deletes](doubted-clock-deletes.md) |
| `trades/pipeline_overtakes_script` | fixed |  | [script-overtaken](script-overtaken.md) |
| `record/proxy_hides_pause` | fixed |  | [proxy-hides-pause](proxy-hides-pause.md) |
| `record/departed_script_runs_last` | fixed |  | [script-overtaken](script-overtaken.md) |
| `record/resent_pipeline_reversed` | partly fixed |  | [resent-pipeline-reversed](resent-pipeline-reversed.md) |
| `clients/once_exec_false_nil` | fixed |  | [once-answered-without-receipt](once-answered-without-receipt.md) |
| `clients/once_retry_other_slot` | fixed |  | [once-answered-without-receipt](once-answered-without-receipt.md) |
| `clients/sharded_gap` | fixed |  | [silent-gaps-at-the-proxy](silent-gaps-at-the-proxy.md) |
| `clients/killed_client_overtakes` | fixed |  | [killed-client-overtakes](killed-client-overtakes.md) |
| `reports/lua_libraries` | fixed |  | [small-differences](small-differences.md) |
| `trades/rename_forgets_ties` | fixed |  | [rename-forgets-ties](rename-forgets-ties.md) |
| `record/pop_gives_false_nil` | fixed |  | [pop-gives-false-nil](pop-gives-false-nil.md) |
| `operator/old_snapshot_is_torn` | fixed |  | [old-snapshot-is-torn](old-snapshot-is-torn.md) |
| `storage/job_revives_expired_key` | fixed |  | [job-revives-expired-key](job-revives-expired-key.md) |
| `types/multi_runs_despite_bad_subcommand` | fixed |  | [bad-subcommand-in-transaction](bad-subcommand-in-transaction.md) |
| `types/small_differences` | fixed |  | [small-differences](small-differences.md) |
| `clients/rust_pop_holds_writes` | fixed |  | [rust-blocking-commands](rust-blocking-commands.md) |
| `trades/wide_transaction_kills` | fixed |  | [wide-transaction-kills](wide-transaction-kills.md) |
| `trades/delete_on_full_disks` | fixed |  | [full-disks-keep-intents](full-disks-keep-intents.md) |
| `trades/wide_msets_collapse` | fixed |  | [trades-begun-again-for-ever](trades-begun-again-for-ever.md) |
| `trades/watched_keys_kill` | fixed |  | [watched-keys-kill](watched-keys-kill.md) |
| `trades/script_names_key_by_time` | fixed |  | [script-names-key-by-time](script-names-key-by-time.md) |
| `trades/job_starved_by_trades` | fixed |  | [job-starved-by-trades](job-starved-by-trades.md) |
| `trades/starved_on_saturated_disks` | fixed |  | [trades-begun-again-for-ever](trades-begun-again-for-ever.md) |
| `trades/abandoned_script_keeps_locks` | fixed |  | [abandoned-script-keeps-locks](abandoned-script-keeps-locks.md) |
| `storage/full_disks_del_frees_nothing` | fixed |  | [full-disks-keep-intents](full-disks-keep-intents.md) |
| `storage/large_del_never_ends` | fixed |  | [trades-begun-again-for-ever](trades-begun-again-for-ever.md) |
| `types/script_key_from_time` | fixed |  | [script-names-key-by-time](script-names-key-by-time.md) |
| `types/script_key_from_time_in_replay` | fixed |  | [script-names-key-by-time](script-names-key-by-time.md) |
| `failover/cut_link_fills_disks` | partly fixed | Open with no coordinator at all | [cut-link-to-coordinator](cut-link-to-coordinator.md) |
| `failover/half_cut_coordinator` | fixed |  | [cut-link-to-coordinator](cut-link-to-coordinator.md) |
| `failover/cut_link_strands_master` | fixed |  | [cut-link-to-coordinator](cut-link-to-coordinator.md) |
| `failover/heir_cannot_read` | partly fixed | The script behaves. Open if all its links begin to drop large packets during the replay | [heir-cannot-read](heir-cannot-read.md) |
| `clients/proxy_fast_clock` | fixed |  | [proxy-fast-clock](proxy-fast-clock.md) |
| `trades/unreadable_under_four` | partly fixed | The script behaves. Open for unsaved writes during a takeover | [promised-keys-unreadable](promised-keys-unreadable.md) |
| `trades/locked_by_cut_link` | partly fixed | The script behaves. Open for links that lose only large packets | [locked-by-cut-link](locked-by-cut-link.md) |
| `record/stop_while_loading` | fixed |  | [stop-while-loading](stop-while-loading.md) |
| `operator/snapshot_while_writes_refused` | partly fixed |  | [snapshot-while-writes-refused](snapshot-while-writes-refused.md) |
| `storage/promised_keys_stay_locked` | partly fixed | The script behaves. Open for unsaved writes during a takeover | [promised-keys-unreadable](promised-keys-unreadable.md) |
| `storage/expired_key_stops_reads` | fixed |  | [expired-key-stops-reads](expired-key-stops-reads.md) |
| `clients/rust_client_no_build` | fixed |  | [rust-client-no-build](rust-client-no-build.md) |
| `clients/queued_jobs_time_out` | fixed |  | [queued-jobs-time-out](queued-jobs-time-out.md) |
| `clients/timed_script_in_doubt` | fixed |  | [timed-script-half-applied](timed-script-half-applied.md) |
| `clients/once_stray_given_up` | fixed |  | [once-stray-given-up](once-stray-given-up.md) |
| `clients/long_wait_loses_turn` | fixed |  | [long-wait-loses-turn](long-wait-loses-turn.md) |
| `clients/read_only_fcall` | fixed |  | [lesser-differences-at-the-proxy](lesser-differences-at-the-proxy.md) |
| `reports/rollout_beside_eviction` | fixed |  | [rollout-beside-eviction](rollout-beside-eviction.md) |
| `reports/chart_arguments` | fixed |  | [chart-arguments](chart-arguments.md) |
| `reports/restore_newer_encodings` | fixed | Some other types are refused by name | [restore-newer-encodings](restore-newer-encodings.md) |
| `trades/refused_across_slots` | partly fixed | Open for `SPUBLISH` | [refused-across-slots](refused-across-slots.md) |
| `record/oom_when_empty` | fixed |  | [oom-with-room](oom-with-room.md) |
| `operator/roll_refuses_writes` | partly fixed | One of five runs on two cores still had 2 refusals | [oom-with-room](oom-with-room.md) |
| `operator/rack_exits_without_handover` | fixed |  | [leaver-waits-wrongly](leaver-waits-wrongly.md) |
| `operator/restore_inflates_bitmaps` | fixed |  | [restore-into-an-equal-cluster](restore-into-an-equal-cluster.md) |
| `operator/restore_runs_out_of_room` | fixed |  | [restore-into-an-equal-cluster](restore-into-an-equal-cluster.md) |
| `operator/restart_after_scan` | fixed |  | [restart-after-scan](restart-after-scan.md) |
| `operator/roll_passes_broken_coordinator` | fixed |  | [roll-passes-broken-coordinator](roll-passes-broken-coordinator.md) |
| `operator/restore_unchecked_level` | fixed |  | [restore-into-an-equal-cluster](restore-into-an-equal-cluster.md) |
| `storage/lowered_segment_size` | fixed |  | [lowered-segment-size](lowered-segment-size.md) |
| `dead_link_hangs_trade` | fixed | The same bug as `dead_link_holds_trade` | [dead-link-holds-trade](dead-link-holds-trade.md) |
| `third_link_loses_messages` | fixed |  | [third-link-loses-messages](third-link-loses-messages.md) |
| `wait_confirms_unsaved_write` | fixed |  | [wait-confirms-unsaved-write](wait-confirms-unsaved-write.md) |
| `lost_segment_stops_other_collections` | fixed |  | [lost-segment-stops-other-collections](lost-segment-stops-other-collections.md) |
| `indoubt_on_full_memory` | partly fixed | The script behaves. Open within a client's own `ONCE` | [doubt-on-full-memory](doubt-on-full-memory.md) |
| `read_waits_for_long_trade` | open |  | [read-waits-for-long-trade](read-waits-for-long-trade.md) |
| `undeclared_keys_quadratic` | fixed |  | [undeclared-keys-quadratic](undeclared-keys-quadratic.md) |
| `no_majority_expires_keys` | fixed |  | [bad-time-server](bad-time-server.md) |
| `proxy_gives_up_in_short_outage` | fixed |  | [proxy-gives-up-in-short-outage](proxy-gives-up-in-short-outage.md) |
| `function_change_repeated` | fixed |  | [function-changes-undone](function-changes-undone.md) |
| `function_rollback_undone` | fixed |  | [function-changes-undone](function-changes-undone.md) |
| `keyless_function_twice` | fixed |  | [keyless-function-twice](keyless-function-twice.md) |
| `old_proxy_fcall` | fixed | From the fix above | [keyless-function-twice](keyless-function-twice.md) |
| `full_member_blocks_others` | fixed |  | [failing-member-takes-every-turn](failing-member-takes-every-turn.md) |
| `keyless_script_in_doubt` | fixed | From an earlier fix | [timed-script-half-applied](timed-script-half-applied.md) |
| `old_proxy_fcall_late` | fixed | The same cause as `old_proxy_fcall` | [keyless-function-twice](keyless-function-twice.md) |
| `second_cut_off_master_stays` | partly fixed | Open for links that drop only large packets | [second-cut-off-master-stays](second-cut-off-master-stays.md) |
| `long_key_names_wrong_limit` | fixed |  | [long-key-names-wrong-limit](long-key-names-wrong-limit.md) |
| `restore_on_full_disks` | open |  | [restore-on-full-disks](restore-on-full-disks.md) |
| `batch_skips_waiters` | fixed |  | [batch-skips-waiters](batch-skips-waiters.md), [trim-passes-waiter](trim-passes-waiter.md) |
| `function_messages_reordered` | partly fixed | Open for a script that hides its `PUBLISH`, and for `SPUBLISH` in two slots | [function-messages-reordered](function-messages-reordered.md) |
| `huge_timeout_one_list` | fixed |  | [pop-gives-false-nil](pop-gives-false-nil.md) |
| `roll_without_store` | partly fixed | Open for the chart's roll and evictions | [roll-passes-broken-coordinator](roll-passes-broken-coordinator.md) |
| `rust_dropped_settle` | fixed |  | [rust-abandoned-writes](rust-abandoned-writes.md) |
| `rust_unrouted_write` | fixed |  | [rust-abandoned-writes](rust-abandoned-writes.md) |
| `rust_given_up_pop` | fixed |  | [rust-blocking-commands](rust-blocking-commands.md) |
| `closed_waiter_pops` | fixed | Except in a fault's first 150 ms | [closed-waiter-pops](closed-waiter-pops.md) |
| `function_rivals` | fixed |  | [function-changes-undone](function-changes-undone.md) |
| `rust_one_doubt_stops_all` | partly fixed | Open for a script without keys whose home is out of reach | [rust-abandoned-writes](rust-abandoned-writes.md) |
| `dead_link_holds_trade` | fixed |  | [dead-link-holds-trade](dead-link-holds-trade.md) |
| `rust_deep_reply` | fixed |  | [rust-abandoned-writes](rust-abandoned-writes.md) |
| `rust_read_script_strays` | fixed |  | [rust-abandoned-writes](rust-abandoned-writes.md) |
| `bulk_producer` | partly fixed | From earlier fixes. Open for pipelines with lifetimes, removals or several keys | [batch-apart-at-a-lock](batch-apart-at-a-lock.md) |
| `waiter_gets_wrongtype` | fixed |  | [waiter-gets-wrongtype](waiter-gets-wrongtype.md) |
| `rust_gives_up_across_slots` | fixed |  | [rust-gives-up-across-slots](rust-gives-up-across-slots.md) |
| `rust_sees_one_node` | fixed | The commands are refused | [rust-sees-one-node](rust-sees-one-node.md) |
| `loss_takes_intact_data` | fixed |  | [loss-takes-intact-data](loss-takes-intact-data.md) |
| `loss_understates_keys` | fixed |  | [loss-understates-keys](loss-understates-keys.md) |
| `drain_disowns_needed_disk` | fixed |  | [drain-disowns-needed-disk](drain-disowns-needed-disk.md) |
| `no_reads_on_full_disks` | fixed |  | [no-reads-on-full-disks](no-reads-on-full-disks.md) |
| `restore_leaves_staging` | fixed |  | [restore-into-an-equal-cluster](restore-into-an-equal-cluster.md) |
| `local_up_without_proxy` | fixed |  | [local-up-without-proxy](local-up-without-proxy.md) |
| `python_trade_reconnects`, `go_trade_runs_twice`, `login_goes_back` | fixed |  | [examples-trust-their-libraries](examples-trust-their-libraries.md) |
| `go_watch_confirms_nothing` | open | A bug of go-redis, which the example and the manual now avoid | [examples-trust-their-libraries](examples-trust-their-libraries.md) |
| `stop_cuts_pipeline` | fixed |  | [stop-cuts-pipeline](stop-cuts-pipeline.md), [stop-cuts-at-blocking-command](stop-cuts-at-blocking-command.md) |
| `neighbour_locks_out` | fixed |  | [wrong-passwords](wrong-passwords.md) |
| `repeated_datagrams` | fixed |  | [repeated-pulses](repeated-pulses.md) |
| `snapshot_needs_its_seed`, `snapshot_functions_late`, `restore_stops_at_moved_function` | fixed |  | [functions-in-snapshots](functions-in-snapshots.md) |
| `chart_upgrade_never_ends` | fixed |  | [chart-rolls-nodes-first](chart-rolls-nodes-first.md) |
| `generated_proxy_cannot_connect` | fixed | One's own authority needs a step that the manual lacked | [generated-proxy-cannot-connect](generated-proxy-cannot-connect.md) |
| `lost_store_looks_new` | fixed |  | [status-misjudges-the-store](status-misjudges-the-store.md) |
| `running_members_called_silent` | fixed |  | [status-misjudges-the-store](status-misjudges-the-store.md) |
| `skipped_release_is_not_stopped` | fixed | In the manual only, since this build runs safely beside 0.3.0. The script still fails | [small-finds-in-the-tools](small-finds-in-the-tools.md) |
| `silent_gap_at_cut_link` | open |  | [silent-gap-at-cut-link](silent-gap-at-cut-link.md) |
| `watch_outlives_hello` | open |  | [small-finds-at-the-clients](small-finds-at-the-clients.md) |
| `cut_member_blocks_others` | open |  | [failing-member-takes-every-turn](failing-member-takes-every-turn.md) |
| `unread_write_dropped` | open | From an earlier fix | [left-by-the-proxys-fixes](left-by-the-proxys-fixes.md) |
| `reliable_queue_ack_waits` | fixed | From an earlier fix | [trim-passes-waiter](trim-passes-waiter.md) |
| `unread_load_at_drain`, `flush_ok_but_key_stays` | fixed | From an earlier fix, part of which was undone | [yield-had-gaps](yield-had-gaps.md) |
| `proxy_after_loss` | fixed | By undoing the fix that had caused it | [once-after-a-loss](once-after-a-loss.md) |
| `standby_keeps` | fixed | Unless the standby is heard too late | [standby-keeps-time](standby-keeps-time.md) |
| `one_clock_shortens_a_lock` | open |  | [one-slow-clock](one-slow-clock.md) |
| `crowd_collapses` | open |  | [hot-key-crowd](hot-key-crowd.md) |
| `loss_among_three`, `accept_loss_hangs` | open |  | [loss-among-too-few](loss-among-too-few.md) |
| `hearsay_creeps` | fixed | From an earlier fix | [unrecorded-step](unrecorded-step.md) |
| `reads_behind_refused_write` | fixed | From an earlier fix | [reads-behind-refused-write](reads-behind-refused-write.md) |
| `confirmed_script_loses_message` | open | Its variant `HIDDEN=1` came from an earlier fix, which was undone | [receipt-without-message](receipt-without-message.md) |
| `cut_fuzz` | open | Two cases that an earlier fix has left | [second-cut-off-master-stays](second-cut-off-master-stays.md) |
| `patches_stay` | open | A case that an earlier fix has left | [promised-keys-unreadable](promised-keys-unreadable.md) |
| K1 | fixed | A wait that the kernel's ticks missed | [unseen-wait](unseen-wait.md) |
| K2 | partly fixed | A client that closes at once. Its first 20 ms are shown impossible | [unseen-wait](unseen-wait.md) |
| K3 | partly fixed | A paused proxy, with TLS, `QUIT` or a Unix socket | [unseen-wait](unseen-wait.md) |
| K4 | fixed | A large write at a paused proxy or node | [large-write-at-a-pause](large-write-at-a-pause.md) |
| K5 | shown impossible | A write or close that is delayed on its way | [unseen-wait](unseen-wait.md) |
| K6 | partly fixed | The order of two closes | [unseen-wait](unseen-wait.md) |
| K7 | partly fixed | A master's hidden pause | [master-hides-pause](master-hides-pause.md) |
| K8 | partly fixed | A stuck close, with no buffer memory | [unseen-wait](unseen-wait.md) |
| K9 | shown impossible | The Rust client gives up, and another client writes | [unseen-wait](unseen-wait.md) |
| K10 | partly fixed | A direct pipeline is reordered. Open inside `MULTI`, and after a close | [resent-pipeline-reversed](resent-pipeline-reversed.md) |
| K11 | partly fixed | Fast clocks. Steps are fixed only under running nodes, but no node can see a wrong start or a slew | [bad-time-server](bad-time-server.md) |
| K12 | fixed | A seed of another cluster | [foreign-seed](foreign-seed.md) |
| K13 | partly fixed | Disks that go back. One case is fixed, and the rest shown impossible | [old-disk-testifies](old-disk-testifies.md), [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| K14 | partly fixed | A store that goes back. Its 4.5 s are fixed, and the rest is shown impossible | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| K15 | open | `durability = "memory"`, which is the user's choice | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| K16 | partly fixed | Patches on a lost value | [patches-lost-with-their-base](patches-lost-with-their-base.md) |
| K17 | fixed | One machine under two names | [one-host-many-machines](one-host-many-machines.md) |
| K18 | partly fixed | No copy whose sync has failed counts, but a disk that rarely fails stays in use | [rarely-failing-disk](rarely-failing-disk.md), [failed-sync-in-the-cache](failed-sync-in-the-cache.md) |
| K19 | shown impossible | An end on fewer than three disks | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| K20 | fixed | Torn parts of a snapshot | [torn-parts](torn-parts.md) |
| K21 | fixed | A stale read after a shared pause | [stale-read-by-stamp](stale-read-by-stamp.md) |
| K22 | partly fixed | A scan of each master misses keys | [paused-scan](paused-scan.md) |
| K23 | open | Halves after a loss. Two of three forms are shown impossible | [halves-without-a-trace](halves-without-a-trace.md) |
| K24 | fixed | After a loss, `ONCE` runs nothing twice, and [scars](../scars.md) refuse deleted keys | [once-after-a-loss](once-after-a-loss.md) |
| K25 | fixed | A flipped bit in the index | [index-bit-flip](index-bit-flip.md) |
| K26 | fixed | A snapshot of no single instant | [torn-parts](torn-parts.md) |
| K27 | fixed | `status` on losing a rack | [status-overstates](status-overstates.md) |
| K28 | fixed | `status` on logs and growth | [status-overstates](status-overstates.md) |
| K29 | partly fixed | Counts of receivers | [publish-counts-patterns](publish-counts-patterns.md) |
| K30 | fixed | Differences from Valkey | [small-differences](small-differences.md), [restored-consumers](restored-consumers.md) |
| K31 | open | `drill` with wrong clocks | [status-overstates](status-overstates.md) |
| K32 | open | A fatal request is repeated. Two such requests are fixed | [fatal-request-repeated](fatal-request-repeated.md), [wide-transaction-kills](wide-transaction-kills.md), [watched-keys-kill](watched-keys-kill.md) |
| K33 | open | A starved node | [starved-request](starved-request.md) |
| K34 | open | One step cannot be interrupted. Two long ones are fixed | [hard-numbers](hard-numbers.md), [wide-transaction-kills](wide-transaction-kills.md), [watched-keys-kill](watched-keys-kill.md) |
| K35 | open | The store waits for two members | [store-waits-for-two](store-waits-for-two.md) |
| K36 | open | A cut-off coordinator | [cut-off-coordinator](../cut-off-coordinator.md) |
| K37 | fixed | Copies stick on well-filled disks | [room-for-failures-missing](room-for-failures-missing.md) |
| K38 | partly fixed | Memory outside the limits. Fixed for held patches, and open at the proxy | [room-on-disks-and-in-memory](room-on-disks-and-in-memory.md), [small-finds-at-the-clients](small-finds-at-the-clients.md) |
| K39 | partly fixed | A stop behind a stuck move | [stop-behind-stuck-move](stop-behind-stuck-move.md) |
| K40 | open | Damaged members of the store | [audit](../audit.md) |
| K41 | open | 1,000 nodes on a starved host | [starting-a-thousand-nodes](../starting-a-thousand-nodes.md) |
| K42 | partly fixed | A flood of connections | [flood-without-login](flood-without-login.md) |
| K43 | partly fixed | A reader holds up writes | [reader-holds-up-writes](reader-holds-up-writes.md) |
| K44 | partly fixed | Keys and certificates | [roles-share-a-user](roles-share-a-user.md) |
| K45 | partly fixed | Passwords and unencrypted files | [wrong-passwords](wrong-passwords.md) |
| K46 | open | 1,000 nodes on one machine | [thousand-on-one-machine](thousand-on-one-machine.md) |
| K47 | open | 100 nodes on a full machine | [where-requests-wait](../where-requests-wait.md) |
| K48 | open | Slow disks | [slow-syncs-long-freeze](slow-syncs-long-freeze.md) |
| K49 | open | Large, busy collections | [busy-collections](../busy-collections.md) |
| K50 | open | Healthy keys on a direct connection | [refused-pipelines](../refused-pipelines.md) |
| K51 | open | Slots that all have handed on | [all-survivors-are-sources](all-survivors-are-sources.md) |
| K52 | open | 64 deaths in a row | [state-outgrows-etcd](state-outgrows-etcd.md) |
| K53 | open | Redirections in a circle | [island-hides-new-owners](island-hides-new-owners.md) |
| K54 | open | Too few jurors and no coordinator | [limit-backup-fails-without-coordinator](limit-backup-fails-without-coordinator.md) |
| K55 | open | No room for two failures | [room-for-failures-missing](room-for-failures-missing.md) |
| K56 | open | Three jurors away. See W16 | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md), [jury](../jury.md) |
| K57 | open | Recoveries that need an operator | [store-loses-a-commit](store-loses-a-commit.md) |
| K58 | open | A slow restart of everything | [after-a-power-cut](../after-a-power-cut.md) |
| K59 | open | Repeated faults on small machines | [repeated-faults](../repeated-faults.md) |
| K60 | open | Repeated inventories | [inventories-starve-logs](inventories-starve-logs.md) |
| K61 | open | Living masters' keys after a crash | [known issues](../../docs/known-issues.md) |
| K62 | open | A hung disk among slow ones | [slow-syncs-long-freeze](slow-syncs-long-freeze.md) |
| K63 | open | Wrong verdicts on a busy machine | [pulse](../pulse.md) |
| K64 | fixed | Two coordinators take turns | [cut-link-to-coordinator](cut-link-to-coordinator.md) |
| K65 | open | A busy proxy when a rack fails | [where-requests-wait](../where-requests-wait.md) |
| K66 | open | Three silent backups | [known issues](../../docs/known-issues.md) |
| K67 | open | Departed clients at a proxy | [untaken-write](untaken-write.md) |
| K68 | open | Departed clients and floods at a node | [order-of-closes](../order-of-closes.md) |
| K69 | open | 15,000 closes | [crowds](../crowds.md) |
| K70 | open | A departed client's long request | [known issues](../../docs/known-issues.md) |
| K71 | fixed | Requests across slots beside a missing segment | [trades-beside-a-missing-segment](trades-beside-a-missing-segment.md) |
| K72 | open | A missing segment without a keeper | [copysets](../copysets.md) |
| K73 | open | `-LATE` for a healthy loader | [late-repeats](../late-repeats.md) |
| K74 | open | A client that only ends its input | [interrupted-looks](../interrupted-looks.md) |
| K75 | open | A loader that never pauses | [refused-pipelines](../refused-pipelines.md) |
| K76 | open | Direct scans without a coordinator | [direct-scans](../direct-scans.md) |
| K77 | open | Deep pipelines delay each other | [noisy-neighbour](noisy-neighbour.md) |
| K78 | open | An innocent request is given up | [innocent-request-given-up](innocent-request-given-up.md) |
| K79 | partly fixed | `ONCE` after fast clocks | [bad-time-server](bad-time-server.md) |
| K80 | open | Deletes on nearly full disks | [full-disks-refuse-deletes](full-disks-refuse-deletes.md) |
| K81 | open | `-OOM` after deaths during replays | [room-for-each-source](room-for-each-source.md) |
| K82 | fixed | An expiry during a replay | [dead-pages-during-replay](dead-pages-during-replay.md) |
| K83 | open | Short heads pile up | [short-heads-pile-up](short-heads-pile-up.md) |
| K84 | fixed | A lowered `segment-size` | [lowered-segment-size](lowered-segment-size.md) |
| K85 | open | Removals at full memory | [commits](../commits.md) |
| K86 | open | `-OOM` below the limit | [large-slots](../large-slots.md) |
| K87 | open | `-TORN` for sound keys | [cuts](../cuts.md) |
| K88 | partly fixed | A snapshot is outrun. Open for its one thread | [snapshot-outrun](snapshot-outrun.md) |
| K89 | partly fixed | No expiry without most clocks | [bad-time-server](bad-time-server.md) |
| K90 | open | Two copies after a clean stop | [restarts](../restarts.md) |
| K91 | open | Huge replies and libraries | [commits](../commits.md) |
| K92 | open | A taken address | [one-address-twice](one-address-twice.md) |
| K93 | open | A member rejoins slowly | [names](../names.md) |
| K94 | open | Stock clients and a silent master | [news-of-a-death](../news-of-a-death.md) |
| K95 | fixed | The benchmark's ports | [ports-freed-early](ports-freed-early.md) |
| K96 | fixed | The records disagreed | [known issues](../../docs/known-issues.md) |
| K97 | open | One replaced value, not reproduced | [unseen-wait](unseen-wait.md) |
| K98 | open | Replaced values in code that is gone, not reproduced | [unseen-wait](unseen-wait.md) |
| K99 | open | An undecided history | [audit](../audit.md) |
| K100 | open | Slots unserved after a start from old files | [unexplained-delays](../unexplained-delays.md) |
| K101 | open | A pause just after a restart | [unexplained-delays](../unexplained-delays.md) |
| K102 | open | A cluster full of receipts | [receipts-fill-reserve](receipts-fill-reserve.md) |
| K103 | open | Slots keep moving | [audit](../audit.md) |
| K104 | open | Single long waits | [moving-slots](../moving-slots.md) |
| K105 | open | Living nodes declared dead | [unexplained-delays](../unexplained-delays.md) |
| K106 | open | Freezes that grew | [where-requests-wait](../where-requests-wait.md) |
| K107 | open | A closed connection in a crowd | [crowd-lists](crowd-lists.md) |
| K108 | open | Stops without a handover | [leaver-loses-its-claim](leaver-loses-its-claim.md) |
| K109 | open | Tests that failed under load | [untaken-write](untaken-write.md) |
| W1 | fixed | Stale reads | [stale-read-by-stamp](stale-read-by-stamp.md) |
| W2 | fixed | The kernel's ticks | [unseen-wait](unseen-wait.md) |
| W3 | partly fixed | A paused proxy | [unseen-wait](unseen-wait.md) |
| W4 | fixed | An overtaken script | [script-overtaken](script-overtaken.md) |
| W5 | fixed | Torn parts | [torn-parts](torn-parts.md) |
| W6 | partly fixed | A client that closes at once | [unseen-wait](unseen-wait.md), [yield-had-gaps](yield-had-gaps.md) |
| W7 | partly fixed | The exceptions for unanswered writes | [unseen-wait](unseen-wait.md) |
| W8 | shown impossible | Delays on the way | [unseen-wait](unseen-wait.md) |
| W9 | partly fixed | A master's hidden pause | [master-hides-pause](master-hides-pause.md) |
| W10 | partly fixed | The order of two closes | [unseen-wait](unseen-wait.md) |
| W11 | partly fixed | Early expiry, as K11 | [bad-time-server](bad-time-server.md) |
| W12 | fixed | Clocks in the fault model | [stale-read-by-stamp](stale-read-by-stamp.md) |
| W13 | partly fixed | Scans that miss keys | [paused-scan](paused-scan.md) |
| W14 | fixed | The cluster that answers first | [foreign-seed](foreign-seed.md) |
| W15 | partly fixed | Reordered pipelines, as K10 | [resent-pipeline-reversed](resent-pipeline-reversed.md) |
| W16 | shown impossible | Three jurors away | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| W17 | open | Halves after a loss, as K23 | [halves-without-a-trace](halves-without-a-trace.md) |
| W18 | open | Missed aims for waits | [where-requests-wait](../where-requests-wait.md) |
| W19 | shown impossible | A wrong `confirm-disks` | [losses-beyond-the-fault-model](losses-beyond-the-fault-model.md) |
| W20 | fixed | An unsafe default, and bugs filed as limits | [stale-read-by-stamp](stale-read-by-stamp.md), [known issues](../../docs/known-issues.md) |
| W21 | fixed | Containers on one host | [one-host-many-machines](one-host-many-machines.md) |
| W22 | fixed | A write in doubt runs last | [resent-pipeline-reversed](resent-pipeline-reversed.md) |
| W23 | partly fixed | Loaders that end their input. Fixed only for scripts | [script-overtaken](script-overtaken.md) |
| W24 | fixed | A pop passes over a list | [pop-gives-false-nil](pop-gives-false-nil.md) |
| W25 | partly fixed | Silent gaps in messages | [silent-gaps-at-the-proxy](silent-gaps-at-the-proxy.md), [confirmed-message-dies](confirmed-message-dies.md) |
| W26 | partly fixed | No copy whose sync has failed counts, but a disk that rarely fails stays in use | [rarely-failing-disk](rarely-failing-disk.md), [failed-sync-in-the-cache](failed-sync-in-the-cache.md) |
| W27 | open | Leaks of memory and disk | [dead-pages-during-replay](dead-pages-during-replay.md), [short-heads-pile-up](short-heads-pile-up.md) |
| W28 | partly fixed | Gaps in security | [flood-without-login](flood-without-login.md), [roles-share-a-user](roles-share-a-user.md), [wrong-passwords](wrong-passwords.md) |
| W29 | partly fixed | Deleted expected failures. Those of W6, W10, W13 and W17 are back | [paused-scan](paused-scan.md), [halves-without-a-trace](halves-without-a-trace.md), [unseen-wait](unseen-wait.md) |
| W30 | fixed | The simulator's excuse | [restored](../changed-fault-tests/restored.md) |
| W31 | partly fixed | The audit's last reads. Two scenarios still excuse any key's refusal | [restored](../changed-fault-tests/restored.md) |
| W32 | fixed | Tests pinned to level 6 | [restored](../changed-fault-tests/restored.md) |
| W33 | fixed | A relaxed proof of the end | [empty-head-hides-writes](empty-head-hides-writes.md) |
| W34 | open | The audit's way of closing | [audit](../audit.md) |
| W35 | fixed | Undecided medians | [restored](../changed-fault-tests/restored.md) |
| W36 | fixed | The audit's hidden pauses | [stale-read-by-stamp](stale-read-by-stamp.md) |
| W37 | fixed | Worlds that need not recover | [restored](../changed-fault-tests/restored.md) |
| W38 | fixed | `gone-clients` and `cuts` are restored. `cuts` then failed under overload | [restored](../changed-fault-tests/restored.md) |
| W39 | partly fixed | Mutants without spares. `AnyProcessConfirms` is not restored | [restored](../changed-fault-tests/restored.md) |
| W40 | partly fixed | Loosened tests | [restored](../changed-fault-tests/restored.md) |
