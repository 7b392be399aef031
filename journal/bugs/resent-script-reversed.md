# A pipeline that is sent again is reversed behind a script's undeclared key

**State:** open

An independent test of [the fixes for late writes](unseen-wait.md) found it (`resent_script_reversed.py`, 3 of 3 runs, and in 0.4.0 too). A pipeline has three writes with `ONCE`: a `SET` of a shared key, a script that sets an undeclared key of another slot to `old`, and a `SET` of that key to `new`. It times out at a paused proxy, and a rival writes the shared key. The repeat gets three `OK`, and the key holds `old`.

The cause, by reading: the script is barred before it has shown its other slot, so `note_unseen` records only the declared one. A failed or barred script should bar all slots. No fix has been tried, and it has no test yet.
