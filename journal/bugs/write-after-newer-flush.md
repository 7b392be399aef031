# An abandoned write runs after a newer flush

**State:** fixed

An independent test of [the fix of K3](unseen-wait.md) found it (`k3_flush.py`, 9 of 9, and in 0.4.0 too). A client waits at a paused proxy, closes over TLS, with `QUIT` or on a Unix socket, and has a `FLUSHALL` confirmed elsewhere. Its `SET` then brought the key back. It is a part of W6.

**The cause.** The master ignored flushes for a write that yields. It kept only the last one's time, and could not tell a stranger's flush from the one in an unread `FLUSHALL`, `SET`.

**The fix.** It keeps who has flushed, as it does for a key, and a write yields to any other sender's flush. A flush has no stamp, but it comes on a fenced link, whose name begins with the proxy's id. So no message changes.

**The cost.** An unread write that is held up is dropped if another sender flushes any slots of its master meanwhile.

**What the fix broke at first.** An independent test (`own_flush.py`, 18 of 18) found writes dropped for their own client's flush. A proxy becomes another sender whenever it lets writes pass one that yields, but its links keep their name. That count now takes only 12 of the sender's 32 bits, and flushes go by the other 20 (`no_write_yields_to_a_flush_of_its_own_proxy_even_after_a_breach`). By reading, a write that is on its way when its client gives way can therefore still follow a flush through the same proxy.

**The test** is `a_write_yields_to_a_newer_flush_but_not_to_its_own_clients`.
