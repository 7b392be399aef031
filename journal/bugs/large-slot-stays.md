# A drain never ended if a slot needed over half of another node's free memory

**State:** fixed.

**How it showed.** A node with one slot of 4.1 GiB was drained, while five nodes of 7 GiB were empty. Its other slots left, and that one stayed without a word of explanation. [`master/large_slot_stays`](../../testing/reproductions/master/large_slot_stays.py)
does the same with 38 MiB. By calculation, the roll of a rack in [the sizing example](../../docs/deploying.md#sizing) would meet it too, with the third slot that a node is to take.

**Cause.** A move brings a node at most half of its free memory, which leaves room for the index and for growth. That is prudent for rebalancing, but a node that leaves has no choice.

**Fix.** If no ordinary move is possible, a leaving node gives one slot to the node with the most free memory, provided that its largest slot, with its index, fits there.

**Test.** `a_leaver_gives_away_any_slot_that_fits_on_another_node`, in [the balancer](../../crates/coordinator/src/balance/mod.rs).

**Cost.** Such a move can fill its new owner, as a recovery of that slot would. Rebalancing and the return of slots keep the old limit.

**Attacked,** on five or six real nodes of 64 MiB, in ten runs. They had two such drains at once, the largest slot that a node takes, values of 8 bytes, and other nodes that were filled until they refused writes, with and without small slots that left first.
Every drain ended, although a new owner became up to 97% full. A sample of the keys was right, and no read waited for over 0.1 s. The test fails without the fix. A slot that grows during its move was not tried.
