# A deposed master serves a stale read to a client that was paused with it

**State:** fixed. It is K21, W1, W12 and W36.

**Who found it.** We did, when we [chose the design](../hidden-pauses.md#the-choice), and we left it in. A review of the promises put it back on the list: the manual's fault model had been narrowed to fit it.

**How it showed.** A master and a proxy hid one pause from their clocks. The master was declared dead meanwhile, and its key was overwritten. In one try of three, it then answered the proxy's `GET` with the old value.
A master without spares did the same for any client, if two of its backups shared the pause.

**The cause.** Two short cuts let a read do without the word of three jurors. Each judged the lease by another machine's clock: that of the sender, from `CLIENT STAMP`, or those of two backups while the third was late.
A clock that has stood still with the master's shows nothing. On loopback the master even trusted a sender on its own machine. `confirm-lease` turned both off, but was not the default.

**The fix** deletes both short cuts. No setting brings them back.

- A node answers `CLIENT STAMP` with `OK` and ignores it, so the proxies and Rust clients of 0.4.0 are safe at a new node.
- New proxies and Rust clients send no stamp, so they get confirmed reads at an old node too.
- `confirm-lease` is accepted with either value and ignored, so a configuration of 0.4.0 starts, and is safe even if it says `off`. Nothing waits for a feature level.

We did not keep the fast path under a name that calls it unsafe. It would have kept three mutants, two thirds of a model and a rule about samples of clocks, all for a mode that breaks the second promise.

**What still uses the lease.** New owners still wait it out. No read needs that any more, and the model now lets the new owner write as soon as the log is sealed. But masters of 0.4.0 rely on it during a roll, and it bounds a deposed node's messages. Backups still send their clocks, which those masters need.

**The cost.** Each batch of reads from a proxy or Rust client waits for a round trip to three jurors, and so does a write with a lifetime. The [earlier figures](../hidden-pauses.md#the-figures) for that path are 64 to 94 µs through the proxy, and 35 to 78 µs with over twice the servers' CPU for the Rust client.
Without spares, one silent backup now holds up a master's reads until its head is left, where they waited under 10 ms. No rule without a clock can avoid that: a recovery must be able to go on with one backup of three, so the silent one may be the one that has sealed the log.

**The tests.** `a_sender_elsewhere_may_be_paused_together_with_the_master`, `two_backups_may_be_paused_together_with_a_master_that_has_no_spares` and `no_stamp_spares_a_read_the_round_trip` failed before the fix.
`each_read_of_the_rust_client_is_confirmed_whatever_confirm_lease_says` runs real processes. The audit's `hidden-pauses-together` has lost its flag, and `hidden-pauses-loopback` restores the set-up whose stale reads had been put down to the audit itself.
[Some tests changed](../changed-fault-tests/confirmed-reads.md).
