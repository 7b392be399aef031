# The proxy's tests on virtual time

The proxy's 273 tests slept on real sockets. They took 340 s, and on a busy machine their scenes did not come about: "close within 20 ms" needed loops that tried until it worked.

All that the proxy asks of its machine is now behind [three traits](../crates/proxy/src/kernel.rs), and its way to the nodes behind the client's `Network`. The tests give it a fake with full buffers, half-closes, resets and dated packets, and tokio's paused clock. They take about 10 s.

- *Rewriting every scene as `async`* would have touched each line, and hidden whether a limit had changed.
- **Chosen:** scenes and scripted nodes stay threads that block, and [only one runs at a time](../crates/proxy/tests/proxy/rig/world.rs). Each proxy has its own runtime, which gets turns, so a pause is just a missed turn.

[Five tests](../crates/proxy/tests/proxy/real_sockets.rs) put the same questions to the fake and to Linux. The fake has no loss and no delayed acknowledgements. The simulator has the latter, and only real clusters the former.

Wrong guesses: if sending takes no time, two writes have one date, and neither is newer. And a scene that hangs spins for ever on virtual time, so each has 600 s of it.
