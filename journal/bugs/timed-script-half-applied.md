# A script that read the time kept its debit and failed its credit

**State:** fixed

**Found by** an independent test of the proxy, with the scripts `timed_script_half_applied` and `timed_script_in_doubt`.

**How it showed.** A script that declared no keys read `TIME` or published, and moved coins between two slots. 60 of 200 coins vanished in six calls. With one key, a single crash gave `-INDOUBT` to most of 16 clients.

**Cause.** A node refuses such a script within `ONCE`, since another attempt might look for its receipt in another slot. The proxy and the Rust client then sent it bare. There, a second slot is the script's own error, which keeps its earlier writes, and a lost reply cannot be asked for.

**Fix.**

- Both send it as a trade instead, whose home is fixed, and so is its receipt.
- A node refuses the whole of a script that needs a second slot if the connection has said `CLIENT NO-HOLD ON`, as all of ours do. That covers what still goes bare: feature level 6, and the Rust client with `exactly_once` off or `Command::keyless`. Those two halved any script across slots.
- `SETTLE` of such a script used to meet the same refusal, so a lost *refusal* stayed in doubt for good. No attempt can have got past that point of the script. So the settling run ends the script there, and looks for the receipt where the rest of the request leads.

That first broke such a script if it used `SPUBLISH`, which only a trade's home can deliver. The refusal now names the channel's slot, and the trade is sent again with that home.

Sending every script without keys as a trade would have spared the proxy the change to `SETTLE`, but would have slowed down all those that stay in one slot.

**Cost.** Such a script is now a trade, with its locks. With `--split-writes=off` it may span slots, since only a trade can run it exactly once. At level 6, which has no trades, a lost reply still gives `-INDOUBT`.

**Tests.** `a_script_without_keys_is_whole_although_it_reads_the_time_or_publishes` and `the_rust_client_applies_no_half_of_a_script` in `real/proxy/scripts.rs`, and `a_script_without_keys_that_reads_the_time_runs_once_through_a_lost_reply` in the proxy's `safeguards/scripts.rs`.

## A needless `-INDOUBT` from the fix

An independent test of the clients, `keyless_script_in_doubt`, reset the proxy's links under a script without keys whose first command spans slots. It got `-INDOUBT` in 3 of 3 runs, although it had not run.
After a lost attempt the proxy asks with `SETTLE`, which runs the script to find its slot. That took only one of the two refusals that come before any slot for "has not run". It now takes both.
`a_script_whose_first_command_spans_slots_is_settled_as_not_run` failed without that.
