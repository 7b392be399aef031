# A node with large slots gave up its hand-over after 32 s

**State:** fixed.

**How it showed.** In [`master/slow_handover`](../../testing/reproductions/master/slow_handover.py), slow disks make each slot's move take long. The node exited 32 s after SIGTERM, and left all its 301 MB to a recovery. Nothing was lost.
[The manual](../../docs/operating.md#changing-settings) promises a hand-over for nodes of 60 GB, whose first slots would by its own figures take minutes.

**Cause.** A stopping node gave up when the number of its slots had not changed for 32 s. A slot counts until its new owner has replayed and copied all of it, and up to eight move at once.

**Fix.** While slots are moving, the node waits a further 32 s for each 32 MiB of its data. It still gives up after [32 s in which no move could end](stop-waits-in-vain.md).

**Test.** `a_node_waits_for_slots_that_take_minutes_to_move`, in [leaving.rs](../../crates/node/src/leaving.rs).

**Cost.** If a large node's move is stuck for another reason, its stop lasts until a second SIGTERM, or the unit's 30 minutes.

**Attacked,** on real nodes. The fix made a node [wait in vain without a coordinator](stop-waits-in-vain.md), which is mended. The test fails without the fix.
