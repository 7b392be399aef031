# A Rust transaction whose commands share a first argument follows redirections until its timeout

**State:** open.

**Found by** an independent test of [a fix in the client](rust-gives-up-across-slots.md) (`rust_tx_unrouted`). 6d0e8037 has it too.

**How it shows.** A transaction of two `EVAL`s of one script, whose keys are at different masters, ended in `NoEffect("MOVED")` after 5 s in 35 of 36 tries. Nothing ran. With `routed_by`, all 36 succeeded.

**The cause.** The client takes a command's first argument for its key. Both commands then seem to be in one slot, so the transaction is sent plainly, and each master redirects it to the other. Only `CROSSSLOT` or `EXECABORT` makes the client go across slots.

**No fix was tried,** for lack of time, and it has no test. The client could go across slots once one transaction has been redirected for two different slots.
