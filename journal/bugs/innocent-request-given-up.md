# Plain writes got `-INDOUBT` within 3 s when partitions had many masters declared dead

**State:** partly fixed.

**How it showed.** The audit's `partitions` broke P37 in one run of three. Two partitions in a row had nine masters declared dead in 2 s, and four `SET`s and a `DEL` were given up.

**Cause.** [The rule that stops a fatal request](fatal-request-repeated.md) counted every master that died while it had a request against that request.

**Fix.** A request cannot have killed a node that never had it. The proxy and the Rust client note which nodes leave the map. Each such node that has left since the request's first loss, or up to 250 ms before, excuses one death. At most three are excused, since two fatal requests that kill at the same time would otherwise excuse each other for ever.

**Test.** `a_request_rides_out_five_deaths_if_masters_that_never_had_it_die_too`, in [doubts.rs](../../crates/proxy/tests/proxy/doubts.rs), and `a_request_rides_out_more_deaths_if_masters_that_never_had_it_die_too`, in [the client's outcomes.rs](../../crates/client/tests/outcomes.rs).

**Cost.** A fatal request can cost six nodes instead of three if others leave meanwhile, whether by a fault, a drain or another fatal request.

**Still open.** An innocent request is given up if three of its own masters die in a row and no other node does, or if six of them die. To its sender, the first case looks exactly like a fatal request. The test is `known_bug_an_innocent_request_is_given_up_when_only_its_own_masters_die`.

**What would not do.** These were only reasoned about. A node that answers on another connection may not have read the request yet, so that proves nothing. Sparing commands that are known to be cheap would make the backstop depend on the prices, which it must not.

**Attacked.** Only by reading. No way was found past six deaths, and a write is still repeated only under its own name. The parts of one command across slots count as separate requests, so if several of them are fatal they excuse each other, and each can cost six nodes.

**With the pulse**, one crash and two pauses of about 90 ms were enough, as the audit found with a long request. A master whose process is back in the map now excuses its own death, within the same bound of six. We first went by its address, which also excused a quick restart.
To excuse all such masters would let a request that hangs its node take down one after another until its timeout.
