# One client's pipeline of slow commands stalled the proxy's other clients

**State:** partly fixed.

**How it showed.** 500 reads of 15 ms each held another client's `GET` for 8 s (`proxy/noisy_neighbour`).

**The cause.** Clients share a connection to each node, and a node runs a connection's requests in order.

**The fix.** Commands beyond a client's first 16 go on separate connections. Reads of one slot must stay on one connection, so a client whose replies keep others waiting is moved away as one with large replies is, and its window shrinks to 16.

**The tests.** The tests named `a_pipeline_of_slow_...` in `crates/proxy/tests/proxy`.

**The cost.** Up to two more connections to each node, if clients pipeline deeply.

**What remains.** Deep pipelines share their connections, so one of slow writes or scripts still delays the others, and slow readers delay each other and readers of large values. A connection for each such client would end that, but could take thousands at each node.
A bounded pool of connections would only raise the number of clients that it takes. The remedy for reads does not carry over: the slow writes are already sent when the first reply shows them to be slow, and closing their connection would put every other client's writes on it in doubt.
`known_bug_a_pipeline_of_slow_writes_holds_up_other_deep_pipelines` shows it.

**Attacked.** Without the connections for deep pipelines, `a_pipeline_of_slow_writes_holds_up_no_other_client` fails. The script now shows a wait of 0.18 s, against 0.09 s without the proxy.
To see whether the second connection can reorder a client's commands, eight clients sent pipelines of 10 to 3,000 reads, writes and scripts on real processes, while masters were paused for 2 s. Half of them shut down their sending sides. All 266,337 replies were right. The moving of slow readers was not taken out.
