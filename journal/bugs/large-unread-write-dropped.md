# A large unread write is left out for an earlier write

**State:** open. An independent test of b6ccead2 found it (`large_unread_write_dropped`), and 88878fe3 has it too.

**How it shows.** There is no fault. A key is written. A second later, a pooled client that was idle meanwhile sends a `SET` of 40 kB and closes at once. Of 100 such writes, the proxy left out 61 to 79 and a node 31 to 57. At 200 kB the proxy left out all. None was left out at 30 kB, or if the client had sent a `PING` since the first write.

**The cause,** from reading the code. After a lull, a door looks at the socket before it reads. It finds it full, so `may_hide_close` holds for all times, earlier ones too. The read then brings the proof that the socket was empty and open 5 ms ago, and that is thrown away. The client counts as last seen at its last request.

**Not tried:** giving the visitor that proof before the look, at the proxy and at the node. It changes what protects confirmed writes, so it needs the scenes of a paused door.

**The test** is `known_bug_a_large_write_after_a_lull_is_as_old_as_its_clients_last_request`. It makes the doors' calls in their present order, so a fix in the doors must change it too.
