# Long sharded channels stalled a node at each change of the map

**State:** fixed.

**How it showed.** With 57,000 names of 4 kB, another node's crash cost 0.2 s for each new map (`security/long_shard_channels`).

**The cause.** The node computed the slot of every name again, and ended all subscriptions of a slot that had left in one turn.

**The fix.** Sharded channels are kept by slot, and those of a slot that has left are ended over as many turns as it takes.

**The tests.** `a_new_map_costs_the_same_however_many_sharded_channels_a_slot_has` in `messages.rs` of the tests of `scatterback-commands`.

**The cost.** One more entry in memory for each sharded channel.

**Attacked.** On real processes, with 198,000 short names and with 45,000 long ones. Another node's crash and return, and the loss of all the node's own slots, held it for at most 6 ms of processor time. `PUBSUB SHARDCHANNELS`, `SUNSUBSCRIBE` and `RESET` took up to 58 ms.
