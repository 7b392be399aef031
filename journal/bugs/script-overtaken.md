# A script replaced a write that was sent after it

**State:** fixed

**Found by** three independent tests, of the proxy, of requests across slots, and of a recorded load. A reading of the manual had it as W4, and its last sentence in W23.
The scripts are `script_overtaken`, `pipeline_overtakes_script` and `departed_script_runs_last`.

**How it showed.** With no fault, `EVAL` of a script that sets an undeclared key and then `SET` of that key both got `OK`, and the script's value stayed, in over 190 of 200 rounds.
The same happened if the client closed after the script, and sent the `SET` over a new connection.

**Cause.** The proxy ordered a script by the slots that it declared, unless it remembered that the same text had once needed another. That memory was empty at a first use, was never filled for a script that declared two slots, and was not consulted for departed clients.

**Fix.** The memory is gone, and the rule is [`scripts-hold-all-keys`](../../docs/rules.md#scripts-hold-all-keys).

- The session takes no request behind one with a script until that is answered. This includes scripts that only read, functions, `MULTI` and `ONCE`.
- An attempt within one slot needs only that slot's turn, since the node refuses it whole if it leaves the slot. An attempt across slots first waits for the client's earlier commands, and for all writes of departed clients.
- A departed client's script is listed as writing every key, even if its session has ended meanwhile.
- A watched transaction with a script goes across slots at once. It used to get a made-up nil, and relied on the memory to do better next time.

The Rust client promises no order between concurrent calls, and already settles an abandoned trade before a write to any slot.

**What failed.** e0231d92 listed a departed client's scripts on all keys for as long as its input lasted. Three tests of `left_behind.rs` then failed, and rightly: one client that left a script behind an outage stopped every write at the proxy until the timeout.
Now the writes outside the declared slots go ahead after 1 to 1.25 s. The client's scripts then carry that time in their stamps when they go across slots, so a master refuses one that would replace such a write.
Stamps alone, with no wait, were considered and not built. They would drop most scripts of clients that each call one on the same keys and close.

**Cost.** One connection's pipelined scripts run one at a time. Over 5,000 slots, that is 1,200 a second where it was 28,000, and within one slot 1,300 where it was 2,400. These are single runs of the tests' build on a busy machine, where unchanged commands varied by a third.
A client that pipelines scripts and closes with replies unread may now lose those that had not begun when the reset came, as it would behind a `PUBLISH`. None of them was confirmed.

**Tests.** `a_pipeline_keeps_its_order_on_the_keys_that_a_script_has_not_declared` in `real/proxy/scripts.rs`, and the tests of departed clients in the proxy's `safeguards/scripts.rs`.
The rule has no mutant and no model. It lives in the proxy's session, which the simulator does not run.

**That loss broke a promise**, as an independent test of that fix found (`closed_scripts_dropped`): three of six writes ran. A reply that cannot be sent now does not end a session that waits for a script. The test is the last in `safeguards/scripts.rs`. [Other regressions are open](left-by-the-proxys-fixes.md).
