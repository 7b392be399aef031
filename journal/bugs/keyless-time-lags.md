# `TIME` lags by a pause that its node's clock has hidden

**State:** open, with no test. No fix has been tried.

**Found by** an independent test of the witnesses' leeway. The build before that change has it too.

**How it showed.** After a hidden pause of 10 to 35 ms, `TIME` and scripts without keys lagged in 10 of 35 trials, and in none of 42 with the pause unhidden.

**Cause, by reading.** `Request::confirm` asks no juror for a request without a slot, so nothing shows the node its pause.
