# How a test makes a trade's first attempt fail

The test is `a_trade_publishes_only_once_its_verdict_is_saved_and_never_for_an_attempt_that_fails`, of the client port.

It needs an attempt that has run its commands and then fails. It got one by saving nothing for 30 ms. That an attempt failed for no more than that was [a bug](../bugs/trades-begun-again-for-ever.md).

Now the host also refuses writes for the first 19 of those 30 ms, so the participant does not say that it is busy. All the assertions are unchanged, including the one that an attempt has been repeated.

An independent check, by the diff, found it as strict.
