# Keeping a lone reader quick beside greedy clients

**Summary.** One thread serves all clients of a node, and nobody gets an answer until the present turn of its event loop
ends. So a lone reader waits for the turns that its neighbours cause. Since ea93867 a connection may run only 70
requests in a turn while other clients are active, and large replies leave in smaller parts. Beside a flood of `SET`s, a
lone `GET`'s median fell from about 800 µs to about 290 µs, in two runs each, where it takes about 30 µs alone. A
neighbour that writes values of 1 MB still costs it about 1.4 ms at p99.

## The change

Turns were bounded from the start, but only so that the master could renew its lease in time. A lone flood could use all
600 requests of a turn. Now a connection gets 70 while any other connection has been served in the last 20 ms, and large
replies leave 64 KiB at a time instead of 256. A bulk loader that has the node to itself keeps its long turns.

`scatterback-bench limits` measures a lone `GET` beside each kind of neighbour. The table has its p50 / p99 in µs, in
two runs each on a noisy virtual machine of 8 cores.

| the neighbour | before | after |
|---|---|---|
| floods `SET`s | 772 / 4,997; 841 / 1,822 | 295 / 2,576; 282 / 1,514 |
| reads 1 MB values | 59 / 2,523; 180 / 424 | 79 / 200; 80 / 204 |
| writes 1 MB values | 32 / 1,520; 34 / 1,348 | 33 / 1,445; 38 / 1,437 |

A read never waits for another key's write to be *replicated*, nor for a large value to *arrive or leave*. It does wait
while the thread copies one: in the last row, a megabyte goes into the log and out to three backups. Ending that wait
would take log records that are appended in parts, or a second thread. We tried neither at the time.

## Overload

Overload needs no mechanism of its own. A node reads only 64 KiB ahead of the requests that it runs. So the excess waits
in the clients' sockets, where it costs the node nothing. [`overload.rs`](../crates/scatterback/tests/real/overload.rs)
tests that greedy clients are slowed or dropped, that memory stays bounded, and that nobody is declared dead.
[speed.md](speed.md#the-other-aims) has the figures.
