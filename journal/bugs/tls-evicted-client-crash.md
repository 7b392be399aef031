# A read-only client over TLS could make a node abort

**State:** fixed.

**How it showed.** A connection sent `GET` and `CLIENT INFO`, and the first reply took the node's buffers over their limit (`ops/tls_evicted_client_crash`). The process panicked.
Without TLS, the second reply was sent in place of earlier ones, or in the middle of one.

**The cause.** The eviction emptied the connection's output, and the answer to `CLIENT INFO` was then written into it. TLS had encrypted more of the old output than the new one held.
The end of a sharded subscription could be written there too.

**The fix.** Aborting a connection cuts off its output, so that nothing which is written later is released, whoever writes it. TLS also gives an error if it is offered less than it has encrypted.

**The test.** `a_client_that_is_dropped_for_its_memory_is_sent_nothing_more`, in `scatterback-commands`.

**The cost.** None.

**Attacked.** Only by reading what can write to a connection after it is cut off. Nothing was found.
