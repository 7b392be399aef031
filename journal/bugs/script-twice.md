# A script without declared keys could run twice

**State:** fixed.

**How it showed.** `proxy/script_twice`: a script whose key was named after the present second counted twice when its reply was lost. By reading, so could the scripts of a user who was given the right to write after logging in to the proxy.

**Cause.** The receipt lies in the slot of the first key that the script touches, and the retry chose another. The proxy sent a read-only user's `EVAL` without `ONCE`, and relied on the node to refuse its writes.

**Fix.** The receipt's slot now depends on the request alone. Until the slot is found, `PUBLISH` counts 0, and a key or a first message after `TIME` or `PUBSUB` makes the node refuse the request, at any feature level. Random numbers are seeded from the request's id.
Older nodes do none of that, so the proxy and the Rust client send such a script with the word `EARLIER` in place of `acked`, which those nodes refuse. After either refusal they send it without `ONCE`, and never repeat it. The proxy sends a read-only user's scripts as `EVAL_RO`.

**Tests.** `a_script_without_declared_keys_runs_once_whatever_its_first_key_depends_on` and `a_script_without_declared_keys_does_not_run_twice_before_the_level_is_raised`, in [scripts.rs](../../crates/port/tests/port/scripts.rs).
`a_script_whose_slot_may_vary_runs_without_once_and_is_never_repeated`, `a_script_without_keys_runs_at_an_old_node_without_once_and_is_never_repeated` and `a_script_that_goes_without_once_cannot_write`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs).
`a_script_without_keys_is_never_repeated_where_its_slot_may_vary`, in [the client's outcomes.rs](../../crates/client/tests/outcomes.rs).

**Cost.** Such a script takes one more round trip, and gets `-INDOUBT` if its reply is lost. At an old node, so does every script without keys. A client that uses `ONCE` itself must declare a key for it.
An old proxy or Rust client passes a new node's refusal on, so an operator who has such scripts must [upgrade the proxies first](../../docs/operating.md#upgrades).

**What would not do.** Answering `TIME` with `sent-ms` would give scripts the client's clock for the server's. Refusing only from feature level 4 on spared old proxies, but let the script run twice until then: a node cannot tell an old proxy's second attempt from its first.

**Attacked.** Counters in scripts with and without declared keys, some of which publish first, never skipped or repeated a number while connections were cut and two nodes were killed. With `EARLIER`, that was repeated on nodes of this build and of `8b5a952`.
A later attack read the change again, and ran a transaction with such a script at nodes of `8b5a952`. It ran once, and the refusal left no transaction open on the shared connection.

**Attacked again.** Scripts that read the time before their first key never counted twice [while clocks jumped](future-watermark.md). But [a script's own error](script-error-text.md) could make one run twice.
