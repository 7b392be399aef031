# The proxy and the Rust client repeated a request that killed one master after another

**State:** fixed.

**How it showed.** One read-only script, sent once through the proxy, had four to six of six nodes declared dead (`security/hard_numbers`).

**Cause.** A request was repeated until its timeout, whatever became of the nodes that it was sent to.

**Fix.** Each request remembers the nodes that were sent it and never answered. After three such nodes it goes to no other, and ends in `-INDOUBT`, or `Error::Unknown`. The proxy tells incarnations apart, and the Rust client addresses. Pipelined reads that have seen two deaths go one at a time, so that only the fatal one is given up. A blocking command that a node had for 2 s starts its count again, since it was only waiting.

**Test.** `a_request_rides_out_two_deaths_and_is_not_sent_again_after_a_third`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs) and in [the client's outcomes.rs](../../crates/client/tests/outcomes.rs), and `a_fatal_read_in_a_pipeline_is_given_up_alone`.

**Cost.** An innocent request that meets three deaths in a row can now fail ([details](innocent-request-given-up.md)). A fatal one can still cost three nodes, since it cannot be told from an innocent one sooner, and more if the application sends it again. Only the node's own limit can prevent that.

**Attacked.** A rack of four among sixteen real nodes was paused under 60 clients of the proxy, once all at a time and once 150 ms apart. None of about 46,000 requests got an error, and no counter skipped.
The audit's `partitions` did [end innocent requests](innocent-request-given-up.md).
