# Pipelined requests timed out one after another

**State:** fixed for the same slots, and open for others

**Found by** an independent test of the proxy's fixes, with the script `reads_time_out_one_by_one`.

**How it showed.** Behind a stuck `MSET`, 60 pipelined `GET`s of one slot got a reply every 7.5 s, with `--timeout 3s`.

**Cause.** A request gets one attempt even if it has used up its time in line, since it may only have waited for a long request. At a silent node, that attempt lasts until the link closes. The reads behind it were then sent again, and the next went alone.

**Fix.** When a request times out, those of its client that are out of time by then, and need all of its slots, fail without an attempt. That holds for reads, writes, scripts and requests across slots.

**Cost.** A read that is pipelined behind a write of its slot that times out now fails too, where it might have been served.

**Test.** `requests_that_are_out_of_time_behind_one_that_has_timed_out_fail_with_it`.

**What remains** was found by an independent test of this fix (`timeouts_still_one_by_one`). Scripts and requests across slots with differing keys still time out in turn, and so do `PUBLISH` and `WATCH`. No fix was tried. The rule would have to go by the silent master, which a trade's failure does not name.
