# One crash made the Rust client give up a write across slots

**State:** fixed

**Found by** an independent test of the clients, `rust_gives_up_across_slots`.

**How it showed.** In 11 of 18 crashes and pauses, an `MSET`, `DEL`, `LMOVE`, script or transaction with keys in two slots ended in `Error::Unknown("CROSSSLOT ...")` after 30 to 80 ms. No data was wrong. Release 0.4.0 has the same code.

**Cause.** Only a node knows a command's keys, so the client first sends it plainly, and across slots after a `-CROSSSLOT`. If a plain attempt was lost, it first asked with `SETTLE` whether that had run. The node refused the question with `-CROSSSLOT` too, and the doubt stayed.

**Fix.** That answer to `SETTLE` ends the doubt. It follows from the request's words alone, so every attempt gets it before it runs. A script cannot forge it, since a saved reply comes inside an array. Two like errors keep the doubt: that of a script which strays into another slot, as it may do in only some runs, and the `-CROSSSLOT` of a request across slots below feature level 7, which another node may have accepted.

**Cost.** None.

**Tests.** `a_write_whose_keys_span_slots_goes_across_although_its_plain_attempt_was_lost`. `a_refusal_across_slots_that_may_concern_one_attempt_settles_nothing` guards the two exceptions.
