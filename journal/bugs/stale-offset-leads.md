# A door's dates ran ahead with its crystal

**State:** fixed. An independent test of 88878fe3 found it.

**How it showed.** In `rust_idle_clock_undoes`, a Rust client whose crystal gains 1% makes no call for 8 s, and its runtime rests too. It then gives up a write that is held up. That write undid a confirmed one in 4 of 4 rounds.

**The cause.** A door added its last offset to its own clock, however old that was. So its dates led by all that its crystal had gained since. The same held for a proxy that was paused or cut off.

**The fix.** Between readings, [the clock](../../crates/client/src/door_clock.rs) runs slower by the most that its crystal can be gaining. Any two readings bound that, with their errors, and it takes the tightest of the last 20 s.
With one reading, or just after a leap, it is a 64th.

| option | against |
|---|---|
| Always a 64th | Every date would lag by up to 4 ms. Unread writes would give way to rivals from that much before them, and hot keys would need more repeats. |
| A 64th once a reading is overdue | A proxy's pause of a second would cost 16 ms, and a fast crystal would still lead within each round. |
| A write waits for a new reading. | It cannot date what a proxy has received meanwhile. |

**The cost.** A door's dates lag by up to 4 ms in its first quarter of a second. After 20 s of readings that take 200 µs, a sound one lags by under 5 ms after 100 s without any.

**What it assumes** is that a crystal keeps its pace from one reading to the next. One that becomes faster leads until the readings show it.

**The test** is `a_fast_crystal_does_not_make_it_lead_and_a_sound_one_hardly_lags`.
