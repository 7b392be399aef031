# A pop that had been blocked for ten minutes lost its receipt at once

**State:** fixed.

**How it showed.** `proxy/long_pop`: the retry of a `BLPOP` within `ONCE` got `-FORGOTTEN`, and the job was gone.

**Cause.** A receipt aged from the request's `sent-ms`, and not from when the request ran.

**Fix.** A request that runs over 10 s after it was sent has that time noted in its receipt, which ages from it. The dedup watermark still rises only to sending times, so a node's fast clock cannot push it into the future.

**Test.** `a_pop_that_was_blocked_for_long_keeps_its_receipt`, in [exactly_once.rs](../../crates/port/tests/port/exactly_once.rs).

**Cost.** Such a receipt has 8 more bytes at its end. Older builds ignore them, and age the receipt as they did.

**Attacked.** On real processes, with `BLPOP`, `BLMOVE` and `BZPOPMIN` blocked for over ten minutes. Each retry got the first reply, also after the master had been killed, and nothing was popped twice.
If another client's later receipts in the slot have been dropped meanwhile, such a pop gets `-FORGOTTEN` when it wakes, and pops nothing. That is needed, since a retry could have run and been forgotten. The proxy then sent it again, and delivered each element although its reply was lost once.
