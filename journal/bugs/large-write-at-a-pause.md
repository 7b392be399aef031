# A large write that was given up at a paused proxy replaces a newer one

**State:** fixed. The row is K4.

An independent test of [the fix for unseen waits](unseen-wait.md) showed it (`k4_tls.py`, 8 of 8 values of 130 KB or more).

**The cause.** The client's kernel sends what a full socket has held back or dropped some 200 ms later, even after the close. The proxy took that packet's date for a sign of life.

**The fix.** What reaches a full socket during a pause of the proxy dates from the pause's start. So do the last data and the close of a socket that has hung up with 64 KiB unread.

**What failed.** 39f4f015 had only the first half, and was withdrawn when a run lost two values of 70 KB. Those fit the socket together with their close, so it did not count as full. We put that loss down to a packet that was sent again, but have no trace of it.

**The cost.** An unread write of 64 KiB or more at a paused proxy is dropped for any write to its key during the pause, even an older one.

**The test** is `what_reaches_a_full_socket_during_a_pause_is_no_sign_of_its_client`.

## At a node

A node had the same flaw, but only if the rest came over 10 ms after it had made room. On loopback without TLS that did not happen in 72 trials, with up to 1 MB and pauses of up to 0.7 s. So we saw it only with packets that a test delays.

A node now remembers since when a socket may have been full, until its next reply, and counts the client's wait from then. A large read after 150 ms without a turn counts as such a sign too. The cost is that a client which closes straight after such a write loses it if another has written the key while it was arriving.

The tests are `a_large_write_that_was_given_up_behind_a_full_socket_replaces_no_newer_one` and `so_is_one_that_is_read_straight_after_a_pause`.
