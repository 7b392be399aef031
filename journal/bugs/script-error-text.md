# A script ran twice if its own error read like a refusal of `ONCE`

**State:** fixed.

**How it showed.** A script without declared keys counted, and then returned the error that its argument named. Through the proxy, two texts made it count twice, with no fault at all: `ERR seq, acked and sent-ms must be whole numbers`, and any that began `ERR within ONCE, a script must declare a key`.

**The cause.** A node refuses with those texts a script that it cannot make safe to repeat. The proxy and the Rust client then send it again without `ONCE`. [The earlier fix](script-error.md) reserved only the first words of errors.

**The fix.** The node also puts `ERR ` before a script's own error that begins like one of these two.

**The test.** `a_script_whose_own_error_reads_like_a_refusal_of_once_runs_once`, in `scatterback-proxy`.

**The cost.** None. Nodes of earlier releases keep the bug, whatever the proxy, since they send the same bytes for both errors. It is a bug of their own process, which only their upgrade ends.

**Attacked.** The test fails without the fix. We read every place where the proxy or the Rust client acts on an error's text, and found two more that a script could forge.
After `ERR this request was given up before it had run`, `SETTLE` said that the script had not run, although it had (`a_script_cannot_pass_for_a_request_that_was_given_up`). `ERR sent-ms is too far ahead` could, by reading, only cause a repeat that its receipt answered. Both are now reserved too.
With the Rust client, 319,000 increments were each applied once while nodes failed and connections were cut. They were commands, transactions, watched transactions and scripts, some of which returned these errors. Only scripts that cannot go inside `ONCE` ended in doubt.
