# A pipelined function's messages arrived out of order

**State:** fixed in 0.6.0 ([how](../kept-messages.md)). The rest of this page is about 0.5.0, where it was: fixed for functions. It is open for an `EVAL` that hides the name `PUBLISH`, and for `SPUBLISH` in two slots.

**Found by** an independent test of the clients, with the script `function_messages_reordered`. It needs no fault, and 0.4.0 has it too.

**How it showed.** A function counted a key up and published the count. Four clients pipelined it behind other commands, and about 50 of 1,000 messages came after a higher one.

**Cause.** The proxy looks for `PUBLISH` in a script's text, and has no text of a function. So it let the call run ahead of the earlier commands with its messages withheld, and published those later, outside its atomic step.

**Fix.** An `FCALL`, also in a transaction, waits for its connection's earlier commands, and publishes by itself.

**Tried and undone.** An `EVAL` that builds the name from parts has the same fault. Making every script wait would let one stuck command hold up all scripts behind it. In 91ed6057 it still ran ahead, but the node refused it if it published, and the proxy sent it again in its turn.
That took its messages out of its receipt, so [they died with its master](receipt-without-message.md). We chose the wrong order over the silent loss.

**What remains.** A transaction with `SPUBLISH` in two slots still has its messages withheld. No fix was tried. Each owner would have to get its messages with the trade's writes, and send them when it hears the verdict. Two trades' verdicts can reach it in either order, so the channel would need a lock too.

**Cost.** A function behind other commands waits one more round trip.

**Tests.** `a_pipelined_function_publishes_within_its_own_step` and the three after it, of which the last two are expected failures.
