# A hidden pause kept a client present that had left

**State:** fixed. We had [found it by reading](../lagging-masters.md#the-sweeps), and called it a limit. An independent test of 88878fe3 then showed it on real processes.

**How it showed.** In `dates/hidden_pause_keeps_client`, a direct client takes a reply, sends 1 MB and closes, all but the reply within a pause that its master's clock hides. Its write undid a confirmed one in 1 to 4 of 5 rounds, and now in none.

**The cause.** Where a close may be stuck behind a full socket, two guesses stood in for a sign of life. Input that came within 20 ms of the last sign counted as one. And a client that had taken a reply counted as there for 20 ms more.
A hidden pause stretched both. They were wrong without one too, only for less time.

**The fix.** A reply that is taken proves that the client was there when it left, and nothing more. Input proves it only if the kernel has dated it, and no read has yet made room for what may have been held back.
The proxy's code that kept a hidden pause from stretching those 20 ms is deleted with them.

We did not drop the exception for the first read. Without it, an unread write of over 32 kB would give way to a rival from up to 5 ms before it.

**The cost.** A loader that writes a contested key is late more often, and its door reads further ahead to find it. One run of 100,000 `SET`s of 300 bytes on a busy machine took this long, in seconds:

| its rivals | direct, before | after | through a proxy, before | after |
|---|---|---|---|---|
| one client | 0.8 | 1.6 | 3.3 | 3.8 |
| 30 pipelines of 20 | 1.3 | 1.9 | 7.1 | 10.5 |

No write got `-LATE` in those runs, nor did any of 54,000 from clients that had ended their input. Such a client can now get it sooner behind another machine's proxy, which we did not measure.

**The test** is `a_hidden_pause_keeps_no_client_present_whose_close_may_be_stuck`.
