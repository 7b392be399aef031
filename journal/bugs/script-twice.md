# A script without declared keys could run twice

**State:** partly fixed.

**How it showed.** `proxy/script_twice`: a script whose key was named after the present second counted twice when its reply was lost. By reading, so could the scripts of a user who was given the right to write after logging in to the proxy.

**Cause.** The receipt lies in the slot of the first key that the script touches, and the retry chose another. The proxy sent a read-only user's `EVAL` without `ONCE`, and relied on the node to refuse its writes.

**Fix.** The receipt's slot now depends on the request alone. Until the slot is found, `PUBLISH` counts 0, and a key or a first message after `TIME` or `PUBSUB` makes the node refuse the request. Random numbers are seeded from the request's id. The proxy sends a script that was refused so without `ONCE`, and never repeats it. It sends a read-only user's scripts as `EVAL_RO`.

**Test.** `a_script_without_declared_keys_runs_once_whatever_its_first_key_depends_on`, in [scripts.rs](../../crates/commands/tests/port/scripts.rs); `a_script_whose_slot_may_vary_runs_without_once_and_is_never_repeated` and `a_script_that_goes_without_once_cannot_write`, in [doubts.rs](../../crates/proxy/tests/doubts.rs).

**Cost.** Through the proxy, such a script takes one more round trip, and gets `-INDOUBT` if its reply is lost. A client that uses `ONCE` itself must declare a key for it.

**What would not do.** Answering `TIME` with `sent-ms` would give scripts the client's clock for the server's.

**Attacked.** Counters in scripts with and without declared keys, some of which publish first, never skipped or repeated a number while connections were cut and two nodes were killed. But an upgrade restarts the proxies last, and through a proxy of 3f21284 every script that calls `TIME` before an undeclared key was refused.
Nodes now refuse it only from feature level 4 on, so until that level is raised such a script can still run twice. The test is `an_older_proxys_script_may_read_the_time_before_its_first_key_until_the_level_is_raised`.
`known_bug_a_script_without_declared_keys_can_run_twice_until_the_level_is_raised` shows what remains.
