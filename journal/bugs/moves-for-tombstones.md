# Slots were moved to even out tombstones

**State:** fixed.

**How it showed.** Once writes had dates, two tests in `ranges.rs` found that 42 slots had left a node which had not failed. Of its 4,017 live bytes, 925 were tombstones, and those took it just past the balancer's tolerance of 4%.

**The cause.** The balancer weighed a node by its live bytes. A dated tombstone stays for up to a minute, and together they may take a 32nd of the data. So a node with many deletions seemed heavier by most of the tolerance, for as long as those went on.

**The fix.** Tombstones have no weight. They still count against the room that a node has for further slots.

**The tests.** `so_does_a_rolling_restart` and `so_does_an_absence_in_which_the_others_even_out`, unchanged.
