# A `SCAN` of each master silently missed keys that were there throughout

**State:** fixed as far as a master can know. [One rule](../direct-scans.md) has since replaced the third to seventh parts below, and the expected failures are gone.

**How it showed.** `commands/scan_outrun`: a job that deleted what it scanned missed 180,000 to 240,000 of 1,440,000 keys, with no fault and no error.

**Cause.** The masters that the job had cleaned were the emptiest, so the balancer moved slots to them from masters that it had yet to visit. Each step of a scan took the node's slots as they were at that moment.

**Fix.** There are seven parts ([`walks.rs`](../../crates/commands/src/walks.rs)).

1. A node tells the coordinator at once when a client uses `SCAN`, `KEYS` or `FLUSHALL` outside `INSLOTS`. Until 30 s after the last such step on any node, the coordinator makes no move for balance, and no failback.
   Drains, clean stops and recoveries go ahead. So does balancing while some node refuses writes for lack of memory, or a takeover has no room, because a client that scans for ever must not keep the cluster in that state.
2. A cursor holds only for the slots that the node had when it gave it out. If they have changed, the next step gets an error. It names its slot by a number that the process never uses again.
3. The coordinator says with each change of the map, and in its pings, whether any node has lately been walked. A node that loses slots at such a time, or begins a new log, gives that error once to each client address, and once to each
   connection that was open then. It stops a minute after the last step of a walk on any node. The client's next try passes, so a scan can always be finished, and no move waits for it.
4. A move that was made before the coordinator knew of the walk gives no error. So a walk's first step on a node waits until a ping says that the coordinator knows, and from which version on, and until the node has all earlier maps.
   The coordinator answers a node's first report with a ping at once. A node waits for that for 500 ms at most, and not at all once pings have stopped.
5. Such a node may have got slots that it does not know of, but then it has not asked for them either. So if a new owner has not asked within 250 ms, the old one gives the error until the move ends, and dates its loss from then. Its own first step waits for that verdict.
6. Under a coordinator of `8b5a952`, which says nothing of walks, a node assumes that one is always under way.
7. A master that has crashed and returned is asked for nothing by its heirs. So pings say up to which map all heirs of dead masters know their slots, and whether one was walked before it knew.
   A node that has joined during a recovery gives the error until they know, and then once more if one was walked. Its first step waits up to 500 ms for that. It no longer refuses walks for as long as the recovery is stuck.
   A new coordinator does not know who the heirs were, so it counts every node as one until that node has reported. Each node checks for heirs once when it joins, even if it sees no recovery.

**Tests.** `walks.rs` in the simulator's scripts, among them `a_drain_between_the_visits_to_two_masters_hides_no_keys_from_a_scan`, and `maps.rs` in the tests of the client port.
The fifth part has `a_scan_misses_no_slots_that_have_just_moved_to_a_master_that_hears_no_coordinator` and the two after it, and the sixth `a_scan_misses_none_of_a_drained_masters_keys_under_a_coordinator_of_8b5a952`. The seventh has `a_scan_misses_no_slots_of_a_returned_master_at_an_heir_that_hears_no_coordinator` and the two after it, and the client port's `a_node_that_joins_during_a_recovery_under_an_old_coordinator_waits_for_its_end`. Each fails without its part.

**Cost.** A direct client that scans more often than every 30 s keeps new and returned nodes empty, and busy slots where they are, until memory runs short. `status` says so. A scan gets an error
for any change of the node's slots, even one that would have hidden nothing. After a loss, a scan that began later gets the error too, if walks have not paused since.
A first step costs a round trip to the coordinator, or 500 ms on each node if that has just failed.
A move whose new owner is late stops all direct scans of its old owner until it ends. A node that has joined during a recovery cannot be walked until a coordinator has told it of the heirs. Under one of an earlier release, that lasts until no recovery is left, even if one is stuck.
While a live node has never answered a new coordinator, a node that joins cannot be walked either.
Under a coordinator of `8b5a952`, each address gets the error once after every start of a node and every loss of slots, however long ago.
A node's report has three new fields, the map's message has one and the ping two, all of which earlier releases ignore if they do not know them.

**What remains, and why.** Master B loses slots to A. In one history, client X is told so at B, begins again at A, and comes to B on a new connection. In the other, X is told and goes away, another process of its machine starts a scan at A,
and that connection to B is from Y, of the same machine, which had finished A before the move. Every node sees the same requests from the same addresses. B must answer in the first history, or no scan could ever end, and so Y misses keys in the second.
`limit_a_scan_from_the_same_address_as_one_that_was_told_misses_a_drained_masters_keys` shows it.

No other rule for errors helps. Whatever the rule, X's retries end with a visit that B answers. Give that visit and X's first one at A to Y, and the nodes see the same. So B could only return the keys that it has lost.
But the same visit may come from an operator who asks B alone whether it is empty, and for whom those keys are a wrong answer. `KEYS` would show them twice to X, and `FLUSHALL` would delete what was written at A after its flush.

A client that leaves a master out has asked all the others before the move, and asks nobody afterwards. Each of its answers was right when it was given. Only putting off the move could help, which a crash does not allow.

A client that pauses between A and B sends what two clients would, of which one scans A alone and the other begins at B much later. No slot moves during either of their scans, so both must be answered. An error for any move, however old, would fail the first scan or flush after every rebalancing of a healthy cluster.

Two more `known_bug_a_scan_…` tests show these cases. The proxy's `SCAN` follows the slots, and has no such limits.

A returned master of `be3a1d5` lacks the seventh part. It answers the scan itself, so this is a bug of that release's own process, which only its upgrade ends.

**What failed.** For the seventh part, we first had the coordinator date a walk back to the oldest map that a new owner had not confirmed. That gave errors in a healthy cluster. So did a wait for all nodes to report the map of the master's return.
A version that stopped waiting when the recovery ended missed keys once in 120 random schedules of lost maps, lost pings and dead coordinators. The present one missed none in 300, and a later scan always passed. Without the part, about a quarter missed keys.

A process begins its cursors' numbers at random, so a cursor of an earlier process passes with a chance of one in 260 million for each slot in which the new one has given out a cursor. The third part covers that too, unless the client has paused.

**Attacked.** The first stamp counted changes in seven bits. It took a cursor after exactly 127 changes, one in 127 from before a restart, and any that release `8b5a952` had given out.
`a_scan_ends_with_an_error_after_many_changes_of_slots` and `a_cursor_of_an_earlier_process_or_release_is_refused` failed with it. The second, the lowest 14 bits of the map's version, came round as well (`a_cursor_does_not_pass_again_after_16384_changes_of_the_map`).
The index stops a scan only at multiples of 256, which frees the bits for the numbers without repeating a key. The cost is that a cursor which the client has made up gets the error too, unless it falls in a slot for which one was given out.

A second attack, in the simulator, found two holes in the third part. A new owner that was slow to get the map left out its new slots on the client's next try too, which passed at the old owner. The old owner now gives the error every time until the map shows that the slots have arrived
(`the_next_try_misses_no_keys_at_a_new_owner_that_has_an_old_map`). And a master that came back never gave the error if its first map was lost, since a map that is sent again says nothing of walks.
Pings now say from which version on the cluster has been walked (`nor_does_one_that_has_lost_the_first_map_after_its_return`). Both tests missed keys before.

A third attack found that this refusal could last for ever. It went on while any recovery was stuck, and each try of the client renewed it. A job that deletes what it scans could thus not make the room that the recovery needed.
A node now waits only for its own log's slots, and for the recoveries that have gone on since it joined, since it cannot tell which of them are of its last log (`a_recovery_of_other_slots_does_not_keep_a_master_from_being_scanned`).
The fourth part came from that attack too (`a_scan_that_begins_just_as_slots_move_misses_no_keys`). We saw the tests of the third and fourth parts fail without them. We read the arguments for the other three cases twice, and found no hole.
On seven real nodes, a client scanned each master through kills, pauses and a clean stop. It got no error before the first fault or after the last, and missed no key, also with three nodes of `8b5a952`. With that release's coordinator it missed keys once, as on that release alone.

A fourth attack tried the wait of the first step on five real nodes: with the coordinator just killed, long dead or of `8b5a952`, during a takeover, and with the store down. `SCAN`, `KEYS`, `DBSIZE`, `FLUSHALL` and `snapshot` all worked, also in pipelines and through redis-py's cluster client.
No step waited for over 0.6 s. Transactions and scripts refuse `SCAN` at once. 3,000 connections that began together got no error, and a `GET` beside them took at most 200 ms. A waiting `FLUSHALL` whose client had closed deleted nothing.
One cost showed: a client that shuts down its sending side behind a step that waits for 500 ms gets `-TRYAGAIN` for its writes. We did not try a read-only user.

A fifth attack looked for errors without an end in the fifth and sixth parts, on six real nodes, under a new coordinator and one of `8b5a952`. A node was drained while another was paused, and one stopped cleanly while another was paused and then killed.
A client that asked each master for its keys, and began again after an error, had all 18,000 each time. That took up to 4 s, but once 15 s under the old coordinator, while the machine was so busy that more nodes were declared dead. By reading, the errors last for as long as such a move is stuck, or under the old coordinator a recovery that a node has joined during.

A sixth attack found two holes in the seventh part. In both, the recovery ended and the coordinator died, so its successor knew of no heirs and dated the walk too late.
In the first, the returned master had missed the last maps and pings (`nor_if_the_coordinator_has_died_before_it_told_the_returned_master_of_that_visit`). In the second, it joined before the successor had heard from the node that was scanned
(`nor_if_the_master_returns_before_the_next_coordinator_has_heard_of_the_scan`). Both tests missed keys before, and so did 15 of 120 and 7 of 40 random schedules of those kinds. With the seventh part's last two sentences, none of 300 did, and a later scan always passed.
On six real nodes, scans got no error after a restart of the cluster or of the coordinators, and one after a node's return. Under a coordinator of `be3a1d5`, the errors lasted until the recovery ended. The proxy's `SCAN`, `KEYS` and `DBSIZE` got none.

A seventh attack found one more hole of that kind. The returned master checked for heirs only at its first ping, and could be scanned before that. If the next coordinator had not yet heard of the scan, nothing told the client.
So 11 of 300 random schedules missed keys, all with those pings lost. A process now starts as if a ping had said that no heir knows, and none of the 300 does (`nor_if_that_master_is_visited_before_its_first_ping`, which fails without that).
*Cost:* a node gives the error from its start until its first ping, for which a first step waits up to 500 ms. In 300 other schedules of returns, drains and deaths of coordinators, in which that node lost no ping, this changed no scan's result or time.
While a coordinator lived, the errors in those ended within 2.4 s. In 30 of them, all coordinators stayed dead, and the errors went on for over 20 s, nearly always at the node that had just joined
(`known_bug_a_node_that_has_just_joined_cannot_be_scanned_without_a_coordinator`). That node cannot tell whether an heir was scanned too early, so to end the errors would bring back the missed keys.
On six real nodes with that change, scans got no error after a restart of the cluster or of the coordinators, or after a rollback of those to `be3a1d5`. After a node's return they got this error once, or for 1.3 s under that release.

An eighth attack aimed at that change (`9d283e8b`), and found no wrong answer and no error that the costs above do not cover.

- **A late first ping.** In 60 simulated returns, the node's pings were held or lost for up to 1.5 s. A delay of 300 ms only made the first step wait. With a longer one, each step got the error from 500 ms after the node's first map until a ping came, at most 470 ms after the fault. A scan of each master then had all keys.
  So the 500 ms count from the node's joining, and not from the client's step.
- **Just after a start.** On six real nodes, `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` got no error after `local up` or a restart of the cluster, directly or through the proxy, with failure timeouts of 700 ms and 10 s.
  After each of three restarts of one node with 10 s, that node gave the error once at most, and the proxy gave none. Without the change, the errors once lasted for 2.8 s, which is about the time between two pings to a node that is still taking over slots.
- **A stuck recovery under a coordinator of `8b5a952`.** We had it lack room, and lack backups. The returned node refused direct scans for the 10 s that we watched, as it did without the change, and a node that had stayed up answered them.
  By reading, the change widens that refusal to a recovery that has found no heir at all. We did not bring that about.
- **The tests.** Three tests with real nodes use `KEYS` or `FLUSHALL` directly, soon after a start and without a second try: those of the users' roles, of a drain under `8b5a952`, and the comparison with Valkey. They passed 36, 7 and 6 times on two cores of a busy machine.
  A cluster counts as ready only when each node has answered a ping, so the change could affect them only if a newer map had overtaken that ping.
