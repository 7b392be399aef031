# Pipelined requests timed out one after another

**State:** partly fixed. It is open for deep pipelines, requests across slots and long requests.

**Found by** an independent test of the proxy's fixes, with the script `reads_time_out_one_by_one`.

**How it showed.** Behind a stuck `MSET`, 60 pipelined `GET`s of one slot got a reply every 7.5 s, with `--timeout 3s`.

**Cause.** A request gets one attempt even if it has used up its time in line, since it may only have waited for a long request. At a silent node, that attempt lasts until the link closes. The reads behind it were then sent again, and the next went alone.

**Fix.** When a request times out, those of its client that are out of time by then, and need all of its slots, fail without an attempt. That holds for reads, writes, scripts and requests across slots.

**Cost.** A read that is pipelined behind a write of its slot that times out now fails too, where it might have been served.

**Test.** `requests_that_are_out_of_time_behind_one_that_has_timed_out_fail_with_it`.

**Other slots.** An independent test of this fix (`timeouts_still_one_by_one`) found that scripts and requests across slots with differing keys still timed out in turn, as did `PUBLISH` and `WATCH`. The rule now goes by masters and not by slots, and covers those two.
A trade's failure does not name the silent master, so the suspects are narrowed to those that successive failures share. A few trades may therefore still get attempts. A request that is out of time now also fails if only another key of its master was stuck, but [only behind one of its own kind](reads-behind-refused-write.md).
The test is `requests_for_other_slots_of_a_silent_master_time_out_together`.

**Requests across slots that share no slot** all begin at once, and then wait for one of their client's 32 turns, past the rule. With `--timeout 1s` and a silent master, 100 pipelined `MSET`s were answered in four waves, the last after 5 s. No fix was tried. The test is `known_bug_many_requests_across_slots_for_a_silent_master_time_out_in_turn`.

**A deep pipeline** gets a new timeout for each window, which is 64 commands for a new client and at most 512. Two independent tests found that (`answer_outlasts_timeout`, `pipeline_outlasts_timeout`): 100 `SET`s took two timeouts, and 2,000 `INCR`s had 64 replies after 61 s. 2ae0add6 does the same.
The session renews a request's time after it has waited for room, since a healthy loader may wait there for long. Keeping the old time once a request has timed out would leave the rest, even at healthy masters, with one attempt each, and would not cover input that is still unread. No fix was tried. The test is `known_bug_each_window_of_a_deep_pipeline_gets_a_new_timeout`.

**One `MSET`** took 37 s in the first of those tests, with a timeout of 30 s and the link to its master cut. By reading, a request across slots counts as long, so its longest attempt is not counted. It has no test of its own.

**A long request** still outlasts the timeout (`known_bug_a_long_request_has_no_answer_within_the_timeout`). The manual of 0.4.0 promises that it may, and `a_script_outlasts_the_proxys_timeout_and_holds_up_only_the_writers_of_its_keys` demands it. A script of 45 s, which the default `job-time` allows, cannot have both its result and an answer within 30 s.
