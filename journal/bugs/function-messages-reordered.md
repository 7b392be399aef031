# A pipelined function's messages arrived out of order

**State:** fixed for functions. It is open for an `EVAL` that hides the name `PUBLISH`.

**Found by** an independent test of the clients, with the script `function_messages_reordered`. It needs no fault, and 0.4.0 has it too.

**How it showed.** A function counted a key up and published the count. Four clients pipelined it behind other commands, and about 50 of 1,000 messages came after a higher one.

**Cause.** The proxy looks for `PUBLISH` in a script's text, and has no text of a function. So it let the call run ahead of the earlier commands with its messages withheld, and published those later, outside its atomic step.

**Fix.** An `FCALL`, also in a transaction, waits for its connection's earlier commands, and publishes by itself.

**What remains.** An `EVAL` that builds the name from parts still has its messages withheld, and so has a transaction with `SPUBLISH` in two slots. Making every script wait would end the first, but one stuck command would then hold up all scripts behind it.

**Cost.** A function behind other commands waits one more round trip.

**Test.** `a_pipelined_function_publishes_within_its_own_step`.
