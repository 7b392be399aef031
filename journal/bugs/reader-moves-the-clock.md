# A read-only user moves a node's clock for dates

**State:** fixed.

**Who found it.** An independent test of 88878fe3, with `guards/reader_moves_the_clock`.

**How it showed.** A reader sent `INSLOTS 0 0 YIELD stamp DBSIZE` with a stamp from 50 s ahead. Then 83 to 89 of 100 unread writes of other users were left out, for writes from a second before them.

**The cause.** `INSLOTS` is open to readers, and adopted its stamp before the wrapped command's role was checked. The node took the stamp for proof of a pause. `YIELD` was also missing from the usage line, so no generated request had it.

**The fix.** The one function that adopts a stamp refuses a caller who may not write. `INSLOTS` takes one only for a flush, and only from a user who may flush.

One refused `ONCE` with a stamp from the far future also marked a 32nd of a node's connections as refused for good, which cost their pipelines a round trip. A stamp from over a minute ahead now counts only for its own connection.

**What it cost.** Nothing. A user who may write can still move that clock by up to a minute, as it can delete the keys. A reader's `CAPTURE … STILL` still holds up saves for a bounded time, since snapshots are taken by readers.

**The tests.** `no_request_of_a_reader_or_a_stranger_moves_a_clock_or_writes_anything` draws requests for every command of the table, with such stamps among their arguments. `a_refused_stamp_from_the_far_future_holds_up_only_its_own_connection` has the mark.
