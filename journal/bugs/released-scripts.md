# Departed clients' scripts stalled a proxy's writes, and were refused needlessly

**State:** fixed

**Found by** an independent test of [the fix for scripts](script-overtaken.md), with the scripts `scripts_stall_healthy_keys` and `half_closed_scripts_refused`. That fix caused both.

**The stall.** While a master was out of reach, a stream of clients each sent it a script and closed. Three writes to healthy masters passed in 5.7 s.
Writes stopped waiting for such a script after a second, but only if one was waiting for that very script, and that was looked at four times a second. A write waits for one script at a time, so it passed four a second while ten came.
Now the first waiter releases a script that is overdue. It is overdue after half a second if no departed client advances, and after 20 ms if an earlier one is stuck at the same master. Its first stamps reach that far, so the wait cannot be shorter.

**The refusals.** A half-closed loader lost 1,500 of 2,000 scripts. A release during an attempt gives all the proxy's writers new names, so that the attempt yields to them. The loader got one too, and that attempt's write then counted as a rival's. It now keeps its name.
A reply that it takes also moves its stamps on, so one real conflict no longer costs all the rest. With a rival that counts the same key up every 5 ms, it still lost 718 of 2,000, where it had lost about 1,400.

Two more came to light by reading, and their tests failed:

- Released scripts of different clients made each other late, although they run in order. Each client's last script is now tried under a common name first.
- A released script's stamp was the time of the release, so it replaced what had been written at another proxy since the close. It now goes by the close.

**Not built.** The writes that pass could count as another sender's, so that scripts would only ever yield. But a departed loader that passed one would then yield to its own earlier writes.

**What remains.** The scripts of a client that takes no reply are still late once their master has forgotten the writes since its close. Those that are released together can be late for one that was under way.

**Tests.** `nor_do_the_scripts_of_departed_clients_make_each_other_late` and the three around it. Only the two scripts check the 20 ms and the replies. The simulator does not run this part of the proxy.

**The common name lost a confirmed value**, as an independent test of this fix found (`common_name_overwrites`). A script that had ended in doubt arrived after a later one, which was no rival under the same name. That name now changes after each such doubt. The test is `a_released_script_that_is_in_doubt_replaces_no_later_released_one`.
