# A costly request can get a node that is starved of a core declared dead

**State:** open.

**How it showed.** In several runs of [the audit's](../audit.md#the-run-at-5fccc5cf) `calm` on an overloaded machine, a master was declared dead during an endless script. In the last, it ran for 48 ms and waited 381 ms for a core. Its keys were recovered, and nothing was lost.

**Cause.** A node answers no ping in the middle of a request. The limits on a request count work and processor time, so a request of 50 ms outlasts the failure timeout of 350 ms if the thread gets less than a seventh of a core.

**Test.** `known_bug_a_request_outlasts_the_failure_timeout_on_a_node_that_is_starved_of_a_core`.

**Why it is not fixed.** A limit on elapsed time would refuse valid requests after every pause or busy moment, which docs/commands.md promises not to do. Nor could it act while the thread is not running.
We did not build it. An operator can give the node a core of its own, or raise `failure-timeout` and keep `request-time-limit` at 150 ms.
