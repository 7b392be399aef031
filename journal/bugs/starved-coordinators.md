# Starved coordinators kept deposing each other

**State:** fixed. This is a part of K46, whose [rest](thousand-on-one-machine.md) is open.

**Found by** the workloads with 1,000 nodes on one machine.

**How it showed.** A standby took over every few seconds. The coordinators also locked each other out of the embedded store, and one recovery took 12 s.

**The cause.** The active coordinator waited up to 0.9 s for a core, and a standby waited for it for 250 ms. Such nodes send no pulses that could say more. A deposed coordinator's longer timeout ended as soon as it heard the new one. Each takeover pings all nodes, and so added to the overload.

**The fix.** A coordinator keeps the second longest of the recent delays of its own ticks and of the active one's answers. A standby waits for eight times that, up to 950 ms. The second longest keeps one pause from counting. A refused connection or a stopped pulse still ends the wait at once.

**What we tried.** With a bound of 1.3 s, our test of a silent master and coordinator took 2.1 s, and we lowered the bound. It still took 2.1 s: the keys were back after 1.4 s, and the test's client was waiting for its own timeout. We kept the lower bound.

**The cost.** After such delays, a coordinator that hangs, or falls silent where there are no pulses, is replaced up to 0.7 s later.

**The tests** are `starved_coordinators_do_not_depose_each_other`, which counts 12 takeovers without the fix, and `a_master_that_falls_silent_along_with_a_starved_coordinator_is_recovered_within_2_s`.
