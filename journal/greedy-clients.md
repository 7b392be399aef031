# Greedy clients

One thread serves everyone, and nobody hears an answer until its turn ends. So what a lone reader feels is the
length of the turns that its neighbours cause. `scatterback-bench limits` measures that, and
[`overload.rs`](../crates/scatterback/tests/real/overload.rs) tests that greedy clients are slowed or dropped, that
memory stays bounded, and that nobody is declared dead.

Turns were bounded from the start, but for the lease's sake: a lone flood could use all 600 requests of one. Since
ea93867 a connection gets 70 while any other has been served in the last 20 ms, and large replies leave 64 KiB at a
time instead of 256. A loader that has the node to itself keeps its long turns.

A lone `GET` takes about 30 µs. Beside a neighbour, p50 / p99, in two runs each on a noisy 8-core virtual machine:

| the neighbour | before | after |
|---|---|---|
| floods `SET`s | 772 / 4,997; 841 / 1,822 | 295 / 2,576; 282 / 1,514 |
| reads 1 MB values | 59 / 2,523; 180 / 424 | 79 / 200; 80 / 204 |
| writes 1 MB values | 32 / 1,520; 34 / 1,348 | 33 / 1,445; 38 / 1,437 |

A read never waits for another key's write to be *saved*, nor for a large value to *arrive or leave*. It does wait
while the thread copies one: the last row is a megabyte going into the log and out to three backups. Ending that
would take records that are appended in parts, or a second thread. Neither was tried.

Overload needs no mechanism of its own. A node reads only 64 KiB ahead of what it runs, so the excess waits in the
clients' sockets, where it costs the node nothing. The figures are in [speed.md](speed.md).
