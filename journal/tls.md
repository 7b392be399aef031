# TLS: what it costs, and how it was made cheap

The worry was the freeze. A recovery has every backup connect to every recovery master at once, and each
handshake runs on a serving thread.

## Handshakes
CPU time for each side, without sockets, as the mean of 2,000 (`runtime/examples/handshakes.rs`, f50357e).
The ranges are of three runs, on a very busy machine.

| keys | caller | listener |
|---|---|---|
| ECDSA P-256, as first built (ac74e11) | 740-743 µs | 657-663 µs |
| RSA 2048 | 590-821 µs | 512-704 µs |
| **Ed25519** (a39cc6e) | 258-283 µs | 182-200 µs |
| resumed, with any of them | 105-201 µs | 93-181 µs |

**A wrong guess:** that P-256 and Ed25519 would be about level. With mutual TLS each side signs once and verifies
twice, and in this build P-256 was no better than RSA. Peers now have Ed25519. The client port and etcd keep P-256,
which every library knows.

Resumption helps less than one would hope: only two processes that have met before can use it. It needs a name for
each peer, because rustls files its tickets by name. So a member's certificate is for a wildcard, and a peer's
address is the label. That also spares peer certificates from naming any address.

A step of a handshake counts as 128 KiB against a turn's limit, so a storm of them cannot hold up a lease for long.

## Reads, writes and the freeze
One commit (a39cc6e), with and without `--tls`, which also turns on passwords. Three runs each, alternating, on an
otherwise idle 32-core VM, over loopback, with the data in `/dev/shm`. The third pair was disturbed by the VM's host.

`bench traffic --keys 100000 --rate 30000 --seconds 4`, 6 nodes. The times include the client's own TLS.

| µs | plain | TLS |
|---|---|---|
| only reads of 1 kB: p50 | 77, 84, 82 | 102, 106, 125 |
| p99 | 220, 233, 221 | 375, 302, 391 |
| server CPU a request | 31, 33, 33 | 40, 41, 44 |
| the game mix: reads, p50 | 91, 95, 92 | 96, 117, 141 |
| writes, p50 | 368, 319, 358 | 338, 398, 578 |
| server CPU a request | 87, 85, 88 | 88, 96, 109 |

`bench recovery --size 500MB --recent-seconds 2`:

| ms | plain | TLS |
|---|---|---|
| 21 nodes: the freeze | 345, 363, 373 | 340, 359, 385 |
| worst wait for another master's key | 47, 67, 23 | 49, 60, 66 |
| 100 nodes: the freeze | 292, 301, 681 | 362, 407, 624 |
| worst wait for another master's key | 79, 83, 470 | 189, 176, 316 |

So a read costs about 25 µs more, and 9 µs more of the server's CPU. With 21 nodes the freeze does not change. With
100, where about 93 backups send to 25 masters, it grew by 70 and 105 ms in the two quiet pairs, and **the worst
wait for other keys doubled**. No living node was declared dead. Those 100 nodes share 32 cores, and we did not
separate handshakes from encryption. At 400 nodes a recovery master accepts 399 connections, which by the first
table is 75 ms of its thread. Connecting ahead of need would hide that, and has not been tried.

## One stream, plain or not
`runtime/stream.rs` (7deb876) leaves the callers' logic alone by keeping two of a socket's habits. Bytes count as
written only when the socket has their ciphertext, so no reply is stranded inside rustls when a connection closes.
And a read takes about as much as a plain one, where rustls by itself would take 4 KiB a call. A plain connection
pays a few branches. Under TLS, large frames lose their copy-free path in both directions.

A caller that waits for the second half of a handshake has nothing unacknowledged, so TCP's timeout would never end
that wait after a power cut. Such a connection is dropped after three failure timeouts.

## Three authorities, not one
With one, every node's key would also open etcd, which accepts whatever its authority has signed. With one for each
kind of port, that takes no code. Operators share the peers' authority, but their certificates lack the members'
name, and a connection without that name may carry only operators' requests.

## Passwords
They are kept as plain SHA-256. A slow hash would run on the serving thread for any stranger, and for every client
that reconnects after a crash. So `add-user` makes passwords of 192 random bits, which need no stretching.
