# A client that had ended its input was vouched for without end

**State:** fixed, except for the 20 ms after a reply, which every write has.

An independent test of [the fix for unseen waits](unseen-wait.md) found it (`half_close_then_timeout.py`, 3 of 3, and in 0.4.0 too). A client ends its input, takes a reply, times out, closes, and writes the key elsewhere. Two seconds later its older write replaced that value.

**The cause.** One acknowledged reply counted as proof for ever, even after a reset. But a close that follows the end of the input sends no packet.

**The fix.** The proof lasts for 20 ms from each acknowledged reply, and a reset ends it. After that the writes yield to what other senders have written since that reply. A Unix socket shows the close itself, so it is asked for each attempt.

**What is left.** Until the next reply, the proxy sees the same from a client that has closed and from one that still reads. With no allowance, a living one could hardly write a hot key, since a rival comes between any reply and the next write. The first fix allowed 250 ms. It is now the 20 ms in which no client is taken to give up, so that threshold is gone. A write that is refused is tried again if its client has taken another reply meanwhile.

**The cost.** A living client that has ended its input over TCP gets `-LATE` for a contested write that comes over 20 ms after its last reply.

**The test** is `a_client_that_has_ended_its_input_and_taken_a_reply_can_still_give_up`.
