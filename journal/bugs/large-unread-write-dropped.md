# A large unread write was left out for an earlier write

**State:** fixed. An independent test of b6ccead2 found it (`large_unread_write_dropped`), and 88878fe3 has it too.

**How it showed.** There is no fault. A key is written. A second later, a pooled client that was idle meanwhile sends a large `SET` and closes at once. Of 100 writes of 40 kB, the proxy left out 84 and a node 25, and at 200 kB 100 and 77. Now neither leaves out any, in one run of each.

**The cause.** After a lull, a door looks at the socket before it reads. It finds it full, so `may_hide_close` holds for all times, earlier ones too. The read then brings the proof that the socket was empty and open 5 ms ago, and that was thrown away. The client counted as last seen at its last request.

**The fix** is in the visitor, so no door changes. If the last look was the first to find the socket full, the next read keeps its proof. That must lie before the look, and 10 ms after the last read, when nothing can be held back any more.

**What we tried first.**

- A second time in the visitor made idle connections larger than their test allows. One flag does, in the byte that two others have given up.
- We took the proof without comparing it with the look. Two scenes of a stuck close then undid a write, since their reads claim an empty socket after a full one. No kernel does that, but the check is free.
- We let the proof count for the client's earlier writes too. A late one was then repeated once in vain, so it counts only for the new input.

**The tests** are `a_large_write_after_a_lull_is_no_older_than_its_sockets_last_silence` and `a_silence_just_after_a_full_socket_shows_nothing`.
