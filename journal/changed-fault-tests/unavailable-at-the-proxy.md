# The proxy's test of refusals expected `-UNAVAILABLE` at once

`a_refusal_is_passed_on_only_while_nothing_can_have_been_applied` had a node answer `-UNAVAILABLE` once, and expected the client to get that. This is [the bug](../bugs/proxy-gives-up-in-short-outage.md) itself.

The same answers must now end in success. A further case has the refusal last, and expects it to be passed on unchanged. The cases of `-OOM`, and those after a lost reply, are as they were.
