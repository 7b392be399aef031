# Two settings of the client port cut off all generated proxies

**State:** fixed.

**Found by** an independent test of the operator's tools, `generated_proxy_cannot_connect`. After a roll, the proxies served none of 200 keys.

**The cause.** `generate` always gave proxies TLS, and our own authority.

**The fix.** With `plain-clients`, they get no `ca-file`. For one's own authority, the manual had left out the step that sets `ca-file`. `generate` never sees that authority, so the script's variant `HOW=own`, which lacks the step, still fails.

**The test** is `generated_proxies_follow_plain_clients`. The fix costs nothing.
