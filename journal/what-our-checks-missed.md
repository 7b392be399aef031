# Why our checks missed a hundred bugs

**Summary.** At 3f21284, all 843 tests passed, 200,000 seeds gave no wrong answer, and an audit found all its promises kept. A review then reproduced [about a hundred bugs](bugs/README.md), nearly all by reading
one area with hostile intent and then proving each suspicion. Our checks had searched deeply, but only among the faults and requests that we had thought of. We widened them, and every fix was given to someone else to break.

| what the checks never did | what it hid | what changed |
|---|---|---|
| The simulator's masters were never idle, and its faults came by the clock. | Busy writers raised every log's numbers, which hid [a lost write](bugs/failback-lost-write.md). | Quiet seeds have idle masters, and strike at a kind of message. Without the fix, 5 of the first 1,000 find that bug. |
| Every trouble of a simulated disk ended by itself. | [Nothing ever concluded that a disk had failed.](bugs/dead-disk-counts.md) | Disks now hang or die for good. |
| A key that expired by any one clock counted as rightly expired. | [One fast clock deleted most keys with an expiry.](bugs/fast-clock-joins.md) | One clock can be far from the rest, and clock rates differ by up to 1/64. |
| A case that the documents listed as a limit was excused. | Several [wrong answers](bugs/head-disks-go-back.md) that the brief forbids. | [The audit](audit.md) is in the repository, and its list of promises does not shrink. An open bug has a test that is expected to fail. |
| After `accept-loss`, the simulator stopped checking the affected keys. | [New writes were lost too.](bugs/torn-collections.md) | Tests check collections after a loss. |
| The fuzzer of expensive requests tried each command's plainest form. | Eleven ways to stall a node. | It tries [options, slow values, hang-ups and new maps](expensive-requests.md), and a limit on processor time backs the prices up. |
| To the audit, an unanswered write could take effect at any later time. | [A departed client's write replaced its next one.](bugs/gone-client.md) | The audit has clients that give up and write again, and a promise for them. |
| The model of the store's members went from waiting to running in one step. | [An old disk outvoted the rest.](bugs/old-member-outvotes.md) | The model has the state between. |

The attacks on the fixes were worth as much as any of these. They found many further bugs, among them several that lost data and had been brought in by a fix. The bugs' files record them.
A fix that followed from an attack needed an attack of its own: [one](bugs/urgent-byte.md) corrupted replies, and [another](bugs/message-order.md) made ordinary scripts wait out their timeout. The first was undone and the second narrowed.

Fixes also blinded checks. Once nodes kept notes outside their disks, six of the audit's scenarios of bad disks tested dead nodes instead. Another passed without reading a key, because no coordinator had taken over.
[Both are corrected](changed-fault-tests.md).

Some things are still unchecked. The simulator has no proxy, and no random seed checks a key once its loss has been accepted.
