# Numbers that are slow to parse held a node for seconds

**State:** partly fixed.

**How it showed.** A read-only script of 186 bytes took 5.6 s, and through the proxy had five or six of six nodes
declared dead (`security/hard_numbers`, `commands/poison_score_parsing`, and the audit's `costly-requests`).

**Cause.** A number of more than 19 digits that lies almost between two doubles takes the standard library up to 18 µs.
Weights, bounds, timeouts, the numerals of scripts and `RESTORE` charged nothing for that, and `ZADD` and `SORT` too
little.

**Fix.** There is one price, `rounding_work`, which grows with the digits and the exponent. Commands can parse a double
only through a function that charges it, and Lua and the RDB reader use the same price. Reading ahead, which no request
pays for, leaves such numbers alone. Behind all prices there is now [a limit on processor
time](../expensive-requests.md#the-limit-on-processor-time).

**Test.** `numbers_that_are_hard_to_parse_are_charged` in [`prices.rs`](../../crates/port/tests/port/prices.rs). The
limit is tested in [`time_limit.rs`](../../crates/port/tests/port/time_limit.rs), where look-ups are made slow on
purpose, and on real processes by `a_request_is_refused_once_it_has_had_its_processor_time`.

**Cost.** A request may have only about 1,000 numbers of over 19 digits with extreme exponents. The limit on time costs
each request a reading of the coarse clock.

**Attacked.** Scripts that loop over the parsing and printing of slow numbers were stopped within 25 ms on a real node. By reading, a request that meets the deadline has no effect, also in a transaction, in `ONCE` and while a script is compiled.
One loop that charged nothing [was found in the parser](closed-blocked-client.md), and is fixed. That the limit cannot interrupt such a loop is shown by `known_bug_the_limit_cannot_interrupt_a_single_step`.
On a machine with five runnable threads to a core, a script of 79 ms waited another 195 ms for a core, and its node was declared dead. The limit does not count such waiting, by design.
