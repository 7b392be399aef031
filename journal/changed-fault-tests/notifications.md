# Tests that expected subscriptions to keyspace events to be refused

Such subscriptions now work, so three checks of their refusal are gone. No limit, timing, workload or seed has changed.

| test | change |
|---|---|
| The audit's scenario `stalls`, promise P102 | Its last step expected the refusal, and now expects the subscription to be accepted. |
| `only_subscriptions_that_are_meant_for_keyspace_events_are_refused` | Deleted. The port's tests in `events.rs` take its place. |
| The list of the proxy's errors in `proxy/answers.rs` | The two lines for this refusal are deleted. `proxy/events.rs` takes its place. |
