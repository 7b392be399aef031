# Tests that changed with witnessed reads

These changed when [senders began to ask the backups themselves](../witnesses.md). Nobody else has checked them yet.

| test | change | why |
|---|---|---|
| `each_read_of_the_rust_client_is_confirmed` | A read that the master has left to witnesses counts like two answers of its jurors. | The master no longer asks for such a read. Alone that is weaker, since it counts consents and not answers. `neither_sender_believes_a_reply_for_which_nobody_has_vouched` shows that the Rust client and the proxy wait for the answers. |
| `reads_are_confirmed_by_datagram_with_and_without_tls_and_a_second_thread` | It also demands that none of its reads was witnessed. | It is about the master's own questions. |
| random seeds | Up to two more clients join each storm, and ask witnesses. | The earlier clients and faults are all still there, but every seed is drawn anew. |
