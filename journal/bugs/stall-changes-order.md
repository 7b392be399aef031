# A node's stall changed the order of writes

**State:** fixed for 0.7.0, except behind a refusal after a stall of under 5 ms. That is a known issue.

**Found by** an independent test of 88878fe3 (`threads/stall_lets_write_pass_refused` and `stall_lets_write_pass_closed`).

## Behind a refusal

**How it shows.** A `SET` is held, and the node stops for 120 ms around the end of that hold. The connection's second `SET` arrives meanwhile. The first gets `-TRYAGAIN` and the second `OK`, in 760 of 960 cases.

**Cause.** A refusal covered only the input that the port had received. The rest was in the socket, or with a port thread.

**Fix.** Before it sends a refusal, the driver counts the unread bytes, if the socket was last seen empty over 5 ms ago. It does so again afterwards if the sending itself has stalled. The refusal covers those bytes.

To count them before every refusal would be simpler. But each refused request renews the refusal, and a client that never pauses nearly always has something unread. It would be refused for ever.

The script then saw none of 400 refused writes overtaken.

**What it costs.** One system call for such a refusal. A retry that comes during a stall is refused once more. Input that has waited for under 5 ms still counts as if it were on its way.

**The test** is `after_a_stall_no_write_passes_one_that_got_tryagain`. As an expected failure its stall took no time. It now takes 10 ms, and the second write must be refused.

## Behind a closed client

**How it shows.** A client sends `SET k 5` and closes, and the node stops for 30 ms. Another client's `INCR k` answers 1, and the `SET` is left out, in 42 of 813 stalls.

**Cause.** Until a closed client's input is read, it claims all keys. That claim ended after 20 ms by the clock, although the node had had no turn in which to read.

**Fix.** The claim also lasts for eight turns, and so does a later write's patience for it. To take stalls out of the clock instead, the port would have to tell them from its own sleep.

The script then saw no such `INCR` in 917 stalls.

**What it costs.** Up to eight empty turns after a close whose requests cannot finish at once.

**The test** is `after_a_stall_no_later_write_passes_that_of_a_closed_client`.
