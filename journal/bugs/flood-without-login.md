# A flood of connections without a login kept users out, and got a node declared dead

**State:** fixed, except for callers that share the flood's address. This is K42.

**Who found it.** The manual admitted it as a limit. It had no script, so we flooded one of five nodes from a second loopback address for 10 s, with 6,000 connections open at a time.

| one run each | ef12d6f9 | with the fix |
|---|---|---|
| Idle connections to the client port, with a limit of 4,096 files: logins that failed | 45 of 69 | 0 of 67 |
| TLS hellos to the peer port: the node | was declared dead | stayed up |
| The same: handshakes from another address that failed | 1 of 6 | 0 of 12 |

**Causes.** Each port had its own rule. A client port, a proxy and the HTTP ports refused the newcomer. A peer port and a waiting member closed the oldest caller, whoever that was.
At a peer port, strangers' handshakes also stood in one line with the members' messages, so up to 2,048 came before each. Only the limit on files bounded strangers' memory at a client port.

**Fix.** All five use one [`Lobby`](../../crates/runtime/src/lobby.rs). The busiest address in the busiest network gives way, and at nodes and coordinators the quietest is greeted first.
Strangers at a peer port have their own lines, with about 16 steps of handshakes each in a turn. A client port takes 16,384 strangers, with 32 MiB of input between them.

**Not chosen.** A fixed limit for each address would refuse the thousands of connections that one application opens after a failure. A list of members' addresses would not cover a node that is joining, or clients.

**Cost.** A connection that has yet to log in can now be closed when its port is full. A busy node takes a quarter as many peers' handshakes in a turn. We did not measure a start of 1,000 nodes with TLS.

**What is left.** Before a login, nothing tells a caller from a flood at its own address, or from one with a connection each from thousands of networks (`limit_a_flood_from_a_callers_own_address_pushes_it_out`). A proxy still answers TLS hellos in their order. etcd's ports are its own.

**Tests.** `connections_without_a_login_make_room_for_a_user_and_push_out_none` (of the runtime and of the proxy), `a_flood_does_not_push_out_a_slow_caller_at_another_address`, `a_flood_is_pushed_out_first_and_served_last` and `no_request_stops_the_server_or_holds_up_the_next`. Only the run above covers the separate lines.
