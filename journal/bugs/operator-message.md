# An operator's certificate was enough to have a node declared dead

**State:** fixed.

**How it showed.** Eight messages of 17 MB to a node's peer port stalled it for over a second (`security/operator_message`).

**The cause.** A frame was decoded before anything looked at who had sent it.

**The fix.** The certificate is looked at before the first byte is decoded. An operator's connection may carry one request of 64 KiB, and the next once the answer has left.
Each read from an operator counts in its turn as much as a handshake, so a turn takes 32 requests at most.

**The test.** `an_operator_is_hung_up_on_for_more_than_one_short_request_at_a_time`, on real processes.

**The cost.** One `confirm-disks` can name about 7,000 logs at the least.

**Attacked.** The first fix allowed one request for a connection's whole life. That broke `a_generated_cluster_runs_...`, in which an operator keeps a connection while
the authorities are replaced. That test is unchanged, and the rule is now one request at a time.
