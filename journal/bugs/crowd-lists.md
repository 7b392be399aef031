# A crowd of clients that wrote and closed took quadratic time and memory at the proxy

*The fix below has been replaced by [one rule](../late-writes-at-the-proxy.md).*

**State:** fixed. The lists of this fix have since been replaced by [lists for each key](untaken-write.md).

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

**What remained.** A write still waited until the proxy had worked off all that the crowd left on its slot, whatever the keys. It now waits only for its own keys (`a_crowd_that_has_left_does_not_hold_up_the_other_keys_of_its_slot`).

## The attack

Someone who did not write 44e4e384 looked for a write that overtakes one that it used to wait for, a wait without end, and an entry that is never freed. They found none.

- **A comparison with the old code.** In 1,500 random schedules, 6 to 23 clients made 80,958 jobs on up to three slots. They closed, were gone or gave up at random, and the jobs ended in a random order. A list had four or more entries in 65% of the steps.
  Every job began at the same step as with the code before 44e4e384. Every schedule ended with no slot busy and no entry left. A version that waits only for the last of a crowd differed in 1,012 schedules.
  The comparison drove `Pipeline` with jobs alone, and no wait ran out of time in it. It needs the old code, so it is not kept as a test.
- **Real processes, one run each.** After 12,000 connections had written and left, all their clients were gone, and no other client's write had waited more than 0.6 s.
  In [the trial of single clients](unread-close.md), none of 96 newer values was replaced when they left before the master resumed. When they left just after, 10 of 96 were, all behind a `WATCH` or 600 reads, which is the known issue.
- **In the code.** An entry is removed in the same step in which its channel closes, and one that is listed again gets a higher number. So the entries up to a write's number are exactly those of the old copy that have not ended.

A client that had hung up waited only 500 ms for a crowd, and then got `-INDOUBT` even if its keys were not theirs. That too is fixed (`a_client_that_has_half_closed_gets_no_indoubt_behind_a_crowd_on_other_keys`).
