# A benchmark's ports were free while its clients still dialled them

**State:** fixed. This is K95.

**Who found it.** A reader, after the same mistake had failed a test of [the unreleased work](../unreleased-features.md). We never saw it fail a benchmark.

**The cause.** The harness only probed for free ports. Another run could take the port of a node that was killed or not yet started.

**The fix.** A run claims blocks of ports by binding abstract Unix names, which belong to the network namespace and end with the process. Each cluster and proxy keeps its claim until it has been stopped. The claim covers the port of a cluster's proxy, which was not even probed.

**Elsewhere.** We searched the tests for every bind.

| where | finding |
|---|---|
| The tests of real processes | Each claims its block. But the lowest free block was always taken next, while a task of the last test's client could still be running. Blocks are now taken in turn. |
| The scripted nodes of the client's and the proxy's tests | A thread keeps each listener until the process ends. |
| The runtime's tests of peers | They free a port before they use it, but on a loopback address of their own. |
| The audit and the chart's test | They have their own network namespaces. |

**The test.** `ports_on_which_nothing_listens_are_not_given_out_again`.
