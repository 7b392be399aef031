# One host could count as several machines

**State:** fixed.

**Found by** a review of the documented limits (K17, W21).

**How it showed.** By reading, and then in the tests below. Containers on one host have different host names, which is the default for `machine`, so all copies of a write could be on that host.
`kv2` and `kv2.example.com` counted apart too, and so did a name with a full-width letter.

**The fix.** A node without `machine` sends its kernel's boot id, and takes the machine of a member that has the same, from feature level 8 on. A short name and a full one are one machine, and full-width forms, dashes and curly quotes are folded.
As [before](../telling-things-apart.md#one-spelling-for-a-machine), only a joining node is renamed.

A given `machine` is believed, since tests and `local up` run whole clusters on one kernel. To use the boot id as the name would have been shorter, but `status` would show no host, and each reboot would rename the machine.

**The cost.** Once `kv2` has joined, `kv2.east` and `kv2.west` both count as that, which costs only choice. A test cluster of containers on one host now needs `machine`.

**What is left.** Virtual machines and sandboxes have kernels of their own, so only the operator knows their host. No fix is possible: two guests see the same whether they share a host or not, and a migration changes that without a trace (`known_bug_virtual_machines_on_one_host_are_several_machines`).

**The tests** are `containers_that_share_a_kernel_are_one_machine`, `a_short_name_joins_a_full_one_but_two_full_ones_stay_apart` and `a_node_takes_the_spelling_that_its_machine_has`.
