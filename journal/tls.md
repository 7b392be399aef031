# TLS: what it costs, and how it was made cheap

**Summary.** In a recovery, every node that holds a part of the dead master's log connects to every new owner at once,
and each TLS handshake runs on a thread that also serves requests. So we feared that TLS would lengthen the time for
which keys are unavailable. We gave the nodes Ed25519 keys, whose handshakes take about a third of the CPU time of
P-256's. With 21 nodes, TLS then did not change that time. With 100 nodes on 32 cores it added 70 and 105 ms in two
runs, and doubled the worst wait for other keys. A read costs about 25 µs more.

## Handshakes

The table has the CPU time of each side, without sockets, as the mean of 2,000 handshakes
(`runtime/examples/handshakes.rs`, f50357e). The ranges are of three runs, on a very busy machine.

| keys | caller | listener |
|---|---|---|
| ECDSA P-256, as first built (ac74e11) | 740-743 µs | 657-663 µs |
| RSA 2048 | 590-821 µs | 512-704 µs |
| **Ed25519** (a39cc6e) | 258-283 µs | 182-200 µs |
| a resumed session, with any of them | 105-201 µs | 93-181 µs |

**Our wrong guess** was that P-256 and Ed25519 would be about level. With mutual TLS each side signs once and verifies
twice, and in this build P-256 was no better than RSA. Nodes now use Ed25519 among themselves. The client port and etcd
keep P-256, which every library knows.

Resuming sessions helps less than one would hope, because only two processes that have met before can do it. It also
needs a name for each peer, since rustls files its session tickets by name. So a node's certificate is for a wildcard
name, and a peer's address serves as the label in it. That also spares the nodes' certificates from naming any address.

Each step of a handshake counts as 128 KiB against the budget of one turn of the event loop. So a storm of handshakes
cannot hold up a lease renewal for long.

## Reads, writes and recovery

We ran a39cc6e with and without `--tls`, which also turns on passwords. There were three alternating runs of each, on an
otherwise idle virtual machine of 32 cores, over loopback, with the data in `/dev/shm`. The machine's host disturbed the
third pair.

Under `bench traffic` on 6 nodes, a read costs about 25 µs more, including the client's own TLS, and 9 µs more of the
server's CPU ([data/tls.txt](data/tls.txt)).

The next table is from `bench recovery --size 500MB --recent-seconds 2`. The *freeze* is the time for which the killed
master's keys were unavailable.

| ms | plain | TLS |
|---|---|---|
| 21 nodes: the freeze | 345, 363, 373 | 340, 359, 385 |
| worst wait for another master's key | 47, 67, 23 | 49, 60, 66 |
| 100 nodes: the freeze | 292, 301, 681 | 362, 407, 624 |
| worst wait for another master's key | 79, 83, 470 | 189, 176, 316 |

With 100 nodes, where about 93 backups send to 25 new owners, the freeze grew by 70 and 105 ms in the two quiet pairs,
and **the worst wait for other keys doubled**. No living node was declared dead. Those 100 nodes share 32 cores, and we
did not separate handshakes from encryption.

Among 400 nodes, a new owner accepts 399 connections, which by the first table takes 75 ms of its thread. Connecting
ahead of need would hide that. We had not tried it, and [the full-size model](full-size.md) has since shown what it
would gain.

## One kind of stream, plain or not

`runtime/stream.rs` (7deb876) leaves its callers' logic alone by behaving like a plain socket in two ways. Bytes count
as written only when the socket has their ciphertext, so no reply is stranded inside rustls when a connection closes.
And one read takes about as much as a plain one does, where rustls by itself would take 4 KiB in each call. A plain
connection pays only a few branches for this. Under TLS, large frames lose their copy-free path in both directions.

A caller that waits for the second half of a handshake has nothing unacknowledged, so TCP's timeout would never end that
wait if the other side lost power. We drop such a connection after three failure timeouts.

A reader found that a caller without a password could keep one read going for as long as it liked, on the serving
thread. rustls limits empty records, and it limits changes of keys, but not the two in turns. A test then sent 20,000
such pairs through one read. A connection is now closed after 128 KiB without plaintext (60f3ebb).

## Three certificate authorities, not one

With one authority, every node's key would also open etcd, which accepts whatever its authority has signed. With one
authority for each kind of port, preventing that takes no code. Operators share the nodes' authority, but their
certificates lack the nodes' wildcard name, and a connection without that name may carry only operators' requests.

## Passwords

Passwords are stored as plain SHA-256. A slow hash would run on the serving thread for any unauthenticated client, and
for every client that reconnects after a crash. So `add-user` makes passwords of 192 random bits, which need no
stretching.
