# At the proxy, the writes of a client that had timed out replaced newer values

**State:** partly fixed.

**How it showed.** In [`proxy/gone_client`](../../testing/reproductions/proxy/gone_client.py), a master is paused. A hundred clients send a `SET`, close their connections after 200 ms, and write a newer value over another.
Once that was acknowledged, the older value came back for 19 to 24 of the 50 lone writes, and for all 50 that had a read before them.

**Cause.** The proxy finished every command that it had read, and the retries of different clients go in no particular order. [The fix for closed clients](half-closed-client.md) stops the writes of one that has waited 250 ms.
It left those of a client with a shorter timeout. It also saw no close while a command such as `WATCH` or `KEYS` ran alone, nor on a Unix socket that was not being read.

**Fix.** When a client hangs up after 20 ms without a reply, later writes to a slot wait for the work that it has left there. A client that tires of that wait in turn has given up, so that no chain forms. Every command that runs alone now watches for a close, on either kind of socket. A split `MSET` or `DEL` stops when its client has given up.

**Tests.** `no_write_overtakes_those_of_a_client_that_hung_up_too_soon_to_have_given_up`, `a_client_can_give_up_during_a_command_that_runs_alone` and `a_split_mset_stops_when_its_client_has_given_up`, in [giving_up.rs](../../crates/proxy/tests/safeguards/giving_up.rs). A Unix socket was tried only on real processes.

**Cost.** A write may wait for a departed client's commands on its slot, which need the same master. A split `MSET` or `DEL` that was given up can stay applied in some slots.

**What would not do.** At first, writes waited for every client that had hung up. Of 3,000 clients that sent two writes to one slot and closed at once, each then waited for the one before, and another client of that slot waited 12 s.

**What remains, and why.** A client that hangs up early looks like one that has only shut down its sending side, so its writes go on. If it left within 20 ms, nothing waits for them. Otherwise only writes through the same proxy do, and only for those that it had taken when it saw the close.

A transaction or a `RENAME` that has begun on several slots is finished (`known_bug_a_split_transaction_goes_on_after_its_client_has_given_up`). We built a version that stopped such commands too. But it would leave
a split transaction half applied whenever its client times out. Making later writes wait for the whole command would make the keys of living masters wait for a dead one. Waiting only for the part in the write's own slot would help the clients of one proxy, and is not built.
