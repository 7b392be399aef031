# A value that was moved to another key forgot its transaction

**State:** fixed.

**Who found it.** An independent test of requests across slots (`trades/rename_forgets_ties`).

**How it showed.** A transaction put a sword into a hash and took its price elsewhere. The hash was renamed into a third slot. After an accepted loss of the payment, the sword was served.

**Cause.** `RENAME` of a collection across slots returned before it passed the ties on. Only `RENAME` and `COPY` ever did pass them, so `LMOVE`, `SMOVE`, `BITOP`, `PFMERGE` and every command that stores its result had the same fault, within a slot too.

**Fix.** `RENAME` passes them first. For every command whose usage has a destination, the code that runs commands passes it the ties of the other keys.

**What remains.** What a script or a client computes from one key for another has no ties, since nothing shows what it was made from. Nor do the keys of `SORT`'s patterns pass theirs.

**Cost.** A destination takes up to 129 bytes more, and 37 for other slots, if its sources have ties. A loss withholds more keys.

**Test.** `a_value_is_withheld_wherever_its_half_of_a_trade_has_been_taken`.
