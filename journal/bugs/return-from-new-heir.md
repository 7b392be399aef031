# Slots seemed able to return from an heir whose log could never be recovered

**State:** shown not to occur.

**Who suspected it.** An independent test of failure handling, by reading `balance/returns.rs`, which makes the heir a source without asking for its min open segment. If that heir died, the slots would freeze for good.

**What we found.** We first added the check there. Its mutant then escaped, because `Balancer::consider` drops such an heir's offer before that code sees it. We took our check out again, and moved the mutant to the one that exists.

**The test.** `slots_do_not_return_from_an_heir_whose_log_could_not_be_recovered`, with the mutant `ReturnFromNewHeir`.
