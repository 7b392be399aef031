# A read-only user holds up all writes at a proxy

**State:** open, but narrowed. The row is K43, from a review of the known bugs.

**The cause.** The input that a departed client has left counts as writing every key until it has been looked through. If memory ran short first, that lasted for as long as the client's requests did, since a login might follow.

**The fix.** Such input gives way once its client has had no reply for a second, unless its present user may write. If it does log in and write, that is refused where a later write has reached the same key.

**What is left.** Each such connection still costs that second, and one that keeps getting replies costs more. Giving way at once would end the order that `no_write_overtakes_a_login_that_there_is_no_room_to_read_ahead` demands.

**The test** is `a_departed_readers_unseen_input_gives_way`.
