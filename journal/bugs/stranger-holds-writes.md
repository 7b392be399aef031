# Wrong logins slowed every write at a proxy

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `guards/stranger_slows_all_writes`.

**How it showed.** 100 connections a second sent a wrong `AUTH` and closed. Another user's writes went from 0.5 ms to 20.5.

**The cause.** A closed client counts as writing every key until its input is known, and the search gave up at any login. A guesser's login waits 100 ms, so each held all writes for the full 20 ms.

**The fix.** A login with nothing behind it hides no write. And a closed client that may not write yet holds up nobody if its address has given many wrong passwords.

**What we decided against.** Trusting only passwords that the proxy has seen before would stop a fresh address too. But a user's first connection would then lose its place in the order with no guesser around.

**The cost.** While an address is guessing, a right login from there that is sent together with a write and a close no longer goes before later writes. It still has its date.

**What is left.** An address gets ten wrong passwords free and one more every 6 s, and each can hold writes for 20 ms.

**The test** is `a_stranger_whose_login_is_slow_holds_up_no_write`.
