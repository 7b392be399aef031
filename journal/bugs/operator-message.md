# An operator's certificate was enough to have a node declared dead

**State:** fixed.

**How it showed.** Eight messages of 17 MB to a node's peer port stalled it for over a second (`security/operator_message`).

**The cause.** A frame was decoded before anything looked at who had sent it.

**The fix.** The certificate is looked at before the first byte is decoded. An operator's connection may carry 64 KiB and one request, which is how the tools of every release use it.
So each request costs its sender a handshake, and a turn's handshakes are limited.

**The test.** `an_operator_is_hung_up_on_for_more_than_one_short_request`, on real processes.

**The cost.** One `confirm-disks` can name about 7,000 logs at the least.
