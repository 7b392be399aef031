# On SIGTERM, the proxy dropped the replies to writes that it had applied

**State:** fixed.

**How it showed.** Sixteen clients with pipelines of up to 3,000 commands used a proxy over TLS, and the proxy got SIGTERM. In one of three stops, a client lost the replies to 31 increments that had been applied.

**Cause.** The proxy closed a connection as soon as the kernel had taken its last reply. A closed socket answers unread or further requests with a reset, and drops what it has not yet sent. The proxy also stopped reading, so a client that writes its whole pipeline before it reads never got as far as reading.

**Fix.** Once a connection takes no more commands, the proxy reads and drops what the client sends. It closes the socket when the client's machine has acknowledged all replies, when the client has hung up, or after `--timeout`. The same holds after `QUIT`, a protocol error or a lapsed subscription.
Twelve further stops under that load, two of them after a node was killed, lost no reply.

**Test.** The two tests of a proxy that stops, in [stopping.rs](../../crates/proxy/tests/proxy/stopping.rs).

**Cost.** A client that reads nothing can delay the proxy's exit by `--timeout` with fewer unread replies than before.

**Attacked.** A client with 3 MB of unread replies ended by `QUIT`, by a half-close, by a protocol error and by the proxy's SIGTERM. In all but the half-close it kept sending. It got the reply to every applied write each time. That was on real processes, without TLS.
Later, two proxies, one of them with TLS, got SIGTERM 77 times while nodes failed. No increment, push, move or pop was applied without its reply.
