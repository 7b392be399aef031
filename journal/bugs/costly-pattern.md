# Other users' patterns, or a full inbox, made a node skip subscribers silently

**State:** fixed.

**How it showed.** Sixteen long patterns of a read-only user, or 4,000 ordinary ones and a long channel, muted other pattern subscribers, and 2,500 long ones had every `PUBLISH` refused (`proxy/costly_pattern`, `security/costly_patterns`). We found the full inbox by reading.

**The cause.** All patterns shared one budget for each message, and those after its end were left out. Messages from other nodes were dropped while 64 MiB were waiting.

**The fix.** Matching goes on in later turns. A subscriber that cannot be served is closed: if one of its patterns alone takes too long, or if a message that may be for it finds no room. Messages from other nodes have 16 MiB of room that local publishers cannot take.

**The tests.** The three tests of patterns and room in `messages.rs` of the tests of `scatterback-commands`.

**The cost.** A node takes 512 KiB of patterns at most, which bounds how much they can delay its messages. The count in the reply to `PUBLISH` is too high when there is no time to match all patterns.

**Attacked.** On real processes. A message that 110,000 subscriptions were too costly to match took 35 ms. But the closing of subscribers for whom there is no room [could have a node declared dead](subscriptions-stall-node.md), which is now fixed.

**Attacked again.** Beside 200 patterns of over 1,500 bytes and 3,000 short ones, an ordinary subscriber got all 60 messages of a channel of 4,000 bytes from another node, in order.
