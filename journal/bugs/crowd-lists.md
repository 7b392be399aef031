# A crowd of clients that wrote and closed took quadratic time and memory at the proxy

**State:** partly fixed.

**How it showed.** In [the attack on another fix](unread-close.md#the-attack), 12,000 connections wrote to the same two slots and closed or reset at once. Other clients' writes to those slots waited for many seconds.

**Cause.** A write waits for the writes that departed clients have left on its slot. Each write copied the slot's list of those, and each that ended went through the whole list.
In a profile of 24f71d60, copying, freeing and filtering those lists took 40% of the proxy's time. The copies did not count toward the limit on clients' buffers.
The proxy was busy throughout: in a wait of 11.5 s, it ran for 4.5 s and waited for a core for 7 s.

**Fix.** The entries of a slot's list are numbered. A write that must wait for four or more keeps only the last number, and goes through the shared list from there to its start ([pipeline.rs](../../crates/proxy/src/pipeline.rs)). It waits for the same writes as before.
These are three to five runs of each on real processes. The machine had 50 to 220 runnable threads for 32 cores, so the waits say little.

| | 3f21284 | 24f71d60 | With the fix |
|---|---|---|---|
| The proxy's processor time | 1.0 to 1.4 s | 3.9 to 4.5 s | 1.6 to 2.0 s |
| Its peak memory | 113 to 146 MiB | 806 to 825 MiB | 219 to 235 MiB |
| The longest wait of another write | 0.7 to 5 s | 12 to 28 s | 2 to 20 s |

Two more runs at 24f71d60 ended when one of the script's connections was closed. We did not find out why.

**Tests.** `what_a_crowd_that_has_left_keeps_of_each_other_grows_only_with_its_size` counts the references among 1,000 departed clients, and fails without the fix.
`a_write_waits_for_all_of_a_crowd_that_left_before_it_and_for_nobody_else` passes both with and without it.

**Cost.** None was seen.

**What would not do.** A write cannot wait only for the last client that left. Clients that wrote before any of them left run side by side, and one that is gone or has run out of time does not wait. So the last can end first.

**What remains, and why.** A write still waits until the proxy has worked off all that the crowd left on its slot, whatever the keys. That is what keeps an older value from replacing it. Only holding keys in place of slots could shorten the wait.
The test is `known_bug_a_crowd_that_has_left_holds_up_the_other_keys_of_its_slot`.
A write still steps over the entries of clients that left after its own, and wakes once for each entry if they end from last to first. Neither stood out in a profile with the fix.
