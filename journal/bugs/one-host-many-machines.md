# One host could count as several machines

**State:** fixed.

**Found by** a review of the documented limits (K17, W21).

**How it showed.** By reading, and then in the tests below. Containers on one host have different host names, which is the default for `machine`, so all copies of a write could be on that host.
`kv2` and `kv2.example.com` counted apart too, and so did a name with a full-width letter.

**The fix.** A node without `machine` sends its kernel's boot id, and takes the machine of a member that has the same, from feature level 8 on. A short name and a full one are one machine, and full-width forms, dashes and curly quotes are folded.
As [before](../telling-things-apart.md#one-spelling-for-a-machine), only a joining node is renamed.

A given `machine` is believed, since tests and `local up` run whole clusters on one kernel. To use the boot id as the name would have been shorter, but `status` would show no host, and each reboot would rename the machine.

**The cost.** Once `kv2` has joined, `kv2.east` and `kv2.west` both count as that, which costs only choice. A test cluster of containers on one host now needs `machine`.

**Virtual machines and sandboxes** have kernels of their own, so only the operator knows their host. We first left that as a known issue, since two guests see the same whether they share a host or not.
But a node can see that it is a guest, and ask. Beyond loopback, one that cannot show bare metal now refuses to start without `machine` or `rack`.

| option | verdict |
|---|---|
| Count all unnamed guests as one machine. | Safe, but an upgrade would stop all writes halfway through. A refusal stops the roll at its first node. |
| Demand `machine` of every node, with no detection. | Simplest, but it breaks clusters on bare metal for nothing. |
| List the hypervisors' marks. | A list misses some. We look for the marks of bare metal instead, and ask whenever they are lacking, as on every ARM machine. |
| Let `generate` refuse a description that states nothing. | It cannot see the hosts, so it would refuse those on bare metal too. It now leaves `machine` out, says so, and `install` stops on a guest before it replaces a file. |
| Demand the host even where racks are named. | A cloud's customer knows only the zone, and would have to lie. A host is within one rack, so its loss is covered as the rack's. |

`generate` used to set `machine` to each guest's own name, which was the false statement. The chart did the same with Kubernetes's machines, and now wants zones or `separateMachines`.

**What is left.** A false statement, and a migration that makes it false.

**The tests** are `virtual_machines_are_not_taken_for_separate_machines`, `a_host_is_a_machine_of_its_own_only_if_the_description_says_so`, `containers_that_share_a_kernel_are_one_machine`, `a_short_name_joins_a_full_one_but_two_full_ones_stay_apart` and `a_node_takes_the_spelling_that_its_machine_has`.
