# An abandoned write runs after a newer flush

**State:** open

An independent test of [the fix of K3](unseen-wait.md) found it (`k3_flush.py`, 9 of 9, and in 0.4.0 too). A client waits at a paused proxy, closes over TLS, with `QUIT` or on a Unix socket, and has a `FLUSHALL` confirmed elsewhere. Its `SET` then brings the key back. A plain close over TCP is safe.

The cause, by reading: `conflicts_if` ignores `flushed_until` for a write that yields. No fix has been tried, and it has no test yet.
