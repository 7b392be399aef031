# A pipeline that is sent again is reversed behind a script's undeclared key

**State:** fixed

An independent test of [the fixes for late writes](unseen-wait.md) found it (`resent_script_reversed.py`, 3 of 3 runs, and in 0.4.0 too). A pipeline has three writes with `ONCE`: a `SET` of a shared key, a script that sets an undeclared key of another slot to `old`, and a `SET` of that key to `new`. It times out at a paused proxy, and a rival writes the shared key. The repeat gets three `OK`, and the key holds `old`.

The cause, by reading: the script is barred before it has shown its other slot, so `note_unseen` records only the declared one.

**Fix.** A departed client's `ONCE` with a script, or with a `SORT` that may leave its slot, now bars all slots when it fails. The failure is noted where the whole request ends, and no longer in its attempts. That also covers one that fails before its first attempt.

**Cost.** Behind such a failure, none of that client's later `ONCE` writes runs unless it takes a reply.

**Test.** `a_pipeline_that_is_sent_again_keeps_its_order_on_a_scripts_undeclared_key`. The simulator does not run this part of the proxy, so there is no mutant.
