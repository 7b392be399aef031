# Two suspected faults of trades: a missed wake-up, and a half-changed hash under SORT

**State:** shown not to occur.

**Found by** a review of the design, and by an independent check of recorded requests. Both came from reading.

**A loan that runs out woke nobody,** and nor did a promise that was given up. That was so, but a request that meets a lock is also run again every millisecond. In `a_reader_goes_on_as_soon_as_a_loan_has_run_out`, the reader of a loan of 40 ms was answered by 41 ms, with the code unchanged.
[Jobs now wait for trades](job-starved-by-trades.md) and have no such timer, so both ends wake those.

**`SORT ... GET` can read a hash that it does not name,** and in a transaction across slots it also runs behind a command that lacks pages. But such a run only finds what to borrow. Its reply, its writes and its errors are dropped, and the run that counts has no held command.
`a_sort_across_slots_sees_all_of_an_earlier_change_to_a_hash_that_it_does_not_name` compares 150 such transactions with the same commands within one slot. It passed with the code unchanged, and nothing panicked.
