# A closed client's `BLPOP` behind an unread pipeline took an element

**State:** fixed. It was in no release.

**Found by** an independent test of [the fix a9907ece](unread-pipeline-loses-its-end.md).

**How it showed.** A client sent 2,000 `PING`s and a `BLPOP` to a node, and closed. Five such clients emptied a list of five elements, which nobody got. Before that fix, all five stayed.

**Cause.** A failed reply used to end the connection. Since that fix its input goes on, and only a command that had to wait was stopped. The proxy had the same fault, and lost all five to a `BLPOP` across slots even before.

**Fix.** Once a socket is reset, or a reply to it has failed, the first blocking command that writes ends the input. A node's driver now tells the port of a reset that follows a close. If its client has hung up, the proxy first sends the earlier replies, which may bring that reset.

**What remains.** Over TCP, a close looks like the end of the input until a reply has met it. A pop that runs before then takes an element that is there, as it always has. So does a pop that cannot block, such as `LPOP`, which runs like any unread write.

**Cost.** The requests behind such a pop are dropped. At the proxy, each blocking pop takes one more system call, and that of a client that has ended its input waits until the socket has taken the earlier replies.

**Tests.** `a_client_that_no_reply_can_reach_is_served_up_to_its_first_blocking_pop`, `a_reset_is_told_although_the_client_had_hung_up_before` and `but_no_blocking_pop_of_it_takes_an_element`.
