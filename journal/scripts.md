# Why scripts run in an interpreter of our own

**Summary.** A Lua script runs on the thread that also keeps its node's membership of the cluster alive, so any script
must be stopped within tens of milliseconds. Lua's own interpreter cannot be made to promise that from outside. With a
hook, a guarded `pcall` and a memory limit, 11 of 55 hostile scripts ran for more than 250 ms, and 7 were still running
after 3 s. So we wrote a Lua 5.1 interpreter in safe Rust, which charges all of its work to the same budget that every
other request has. It halts all 66 hostile scripts, the slowest after 59 ms on a busy machine. On ordinary scripts it
takes between a third and 1.7 times as long as Lua's own. The price is 6,300 lines to maintain, and a limit of about
30 ms that Redis does not have.

## The problem

A master that is silent for 200 ms is reported to the coordinator, and is soon declared dead. If a script causes that,
its client sends the script again to the slot's next owner, and so takes the cluster down node by node. Redis lets a
script run for ever, and answers other clients with `-BUSY`. A master that must renew its lease cannot do that. We
needed three more things:

- A script that is stopped must have no effect. We get that from [the way that all commands run](client-port.md), which
  collects a request's writes until the request ends.
- During a recovery, a key that is not back yet must stop the script, and `pcall` must not catch that.
- The simulator must repeat a run exactly, so the limit cannot come from a clock.

## The two options

**Lua 5.1.5 through the mlua crate** (ab5a807, removed in 48d9e3a). A hook read the clock every 1,000 instructions, and
ended the script after 30 ms. `pcall`, `xpcall` and `coroutine.resume` passed that error on, and memory was limited to
32 MiB. Of [the hostile scripts](../crates/lua/tests/sandbox/hostile.lua), this version ran the 55 that need none of
Valkey's libraries. These are some of those that it could not stop:

| script | ran for | why the hook does not help |
|---|---|---|
| `string.find(('a'):rep(220), '.-.-.-.-b')`, and two more patterns | over 3 s | It is all one library call. |
| `table.sort` of 100,000 numbers, in a loop | over 3 s | The 1,000 instructions between two hooks make 200 sorts. |
| `a < b` on strings of 4 MB of zeros, in a loop | over 3 s | The comparison is one instruction, which no library can replace. |
| `loadstring` of `a or a or ...` | over 3 s | The compiler takes quadratic time on such a chain, and has no hook. |
| a loop in an `xpcall` handler | over 3 s | Hooks are off while an error from a hook is handled. |
| `s + 0` on a megabyte of spaces, in a loop | 253 ms | The conversion to a number is one instruction. |

Rewriting the libraries in Rust would mend the first two rows, and we had to write `cjson`, `cmsgpack`, `struct` and
`bit` in any case. But the rows about single instructions and the compiler need changes to Lua's C source, and so a fork
of it. That fork would still parse clients' text in C, within the process that holds everybody's data.

**Our own interpreter** ([`crates/lua`](../crates/lua/src)) is a one-pass compiler and a stack machine. It charges for
each instruction, each byte that is compared or copied, each step of a pattern and each collision in a table. Running
out of budget is not a Lua error, so nothing can catch it. There is no garbage collector. In 30 ms a script cannot
allocate much more than the 32 MiB that it is allowed, and all of it is dropped at the end. The libraries are read-only,
so one heap serves all users.

| script | through mlua, with the hook | ours |
|---|---|---|
| `return ARGV[1]` | 1.35 µs | 0.43 µs |
| `fib(20)`, recursively | 874 µs | 1,520 µs |
| fill a table with 1,000 string keys, and sum it | 417 µs | 183 µs |
| join 100 strings | 53 µs | 35 µs |

These are the best of 100 runs, on a machine with three times as much load as cores. Pure computation is slower in our
interpreter. Scripts that build strings and tables are faster, since nothing is interned or collected.

We prefer a library where one fits. We did not try other interpreters that are written in Rust, because each would need
the same charges added to every instruction and library function.

## Do the charges follow real time?

`cargo run --release -p scatterback-lua --example costs` times every hostile script until it is stopped. On that busy
machine the median was 21 ms, the empty loop took 39 ms, and the slowest script 59 ms. Our first charges were too low in
four places:

| script | time at first | cause |
|---|---|---|
| `table.concat` of empty strings | 123 ms | each item was charged too little |
| multiplying numbers near 1e-310 | 122 ms | the processor's slow path for subnormal numbers |
| `table.insert` at a negative position; `unpack` | 72 ms, 71 ms | a look-up takes as long as two instructions |

On a real cluster of seven nodes, eight connections sent hostile scripts to one node for 15 s. All 544 scripts got an
error, and no node was declared dead. Another client's writes waited up to 630 ms, since each of the eight connections
gets its turn.

## Is it really Lua?

A differential test sends the same programs and random library calls to us and to Valkey 9.1, and demands the same
bytes, errors included. Its first run found three differences: a line break at the end of an error, the place where a
number ends in JSON, and the position that `pcall(error, 'x')` puts before its message. The last was
[fixed later](bugs/small-differences.md). We also keep a table's keys in the order of their insertion, where Redis and Valkey
each have an order of their own.

Two fuzzers ran for 90 s each without a panic, one on 720,000 mutated programs and one on 1.3 million library calls. The
first had earlier found that a sandbox's first script was charged for making `KEYS`, so that two runs of one script
counted different work.

BullMQ, Bull, Bottleneck, Redlock, redis-semaphore, Dramatiq and the rate limiters of `limits` run unchanged, with these
exceptions:

- BullMQ's `drain()` of 20,000 jobs is one script, and takes too long. With 2,000 jobs it works, and so does
  `obliterate()`, which goes in batches.
- Libraries whose scripts span slots, such as Bee-Queue and Celery 5.7, need a hash tag in their prefix, as on any Redis
  Cluster. [docs/applications.md](../docs/applications.md#libraries-that-were-written-for-a-lone-server) lists those that we tried.
- `limits` resets its counters with a script that calls `KEYS`, which does not work.
