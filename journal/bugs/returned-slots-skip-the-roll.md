# A confirmed message was lost while slots returned to a restarted node

**State:** fixed before 0.6.0. It came with the roll call, in 6ebe776d.

**Found by** the audit's scenario `subscribers` at 3ec9243f, on eight real nodes and a busy machine.

**How it shows.** One direct `PUBLISH` of about 40,000 was confirmed, and reached the subscribers at five nodes. Those at three others never got it, and stayed open.
A node had restarted 5 s before and kept its memory, and a new map had come out 29 ms before the message.

**A wrong guess.** The answer had taken 204 ms, so we first suspected a wait that gives up. But a silent home makes a message go to every node, and a silent receiver's batches are kept.
That only some nodes got it pointed to a home that had named only some.

**Cause.** A home remembered its roll calls by slot epoch, as if an epoch's slots always came in one map. But [slots that return](../woken-masters.md) get their old epoch back, and each heir returns its part in a map of its own.
The first part was settled by a roll call, and each later part counted as settled on arrival. Until the subscribers' nodes had that map and had announced their channels, the home named too few.
The logs do not say which slots that map moved, so this is inferred from the code, and shown in the simulator.

**Fix.** The home keeps ranges of slots. An assignment is settled only if all its slots were this node's, under that epoch, in the map for which a roll call was made.

| other option | against |
|---|---|
| a new epoch for slots that return | the kept entries carry the old one, which is the point of a return |
| remembering assignments by id | a split or merge would cost a roll call, and send messages to every node meanwhile |
| a time for each slot | thousands of entries to rebuild with each map |

**The test** is `no_message_is_lost_when_the_slots_of_one_epoch_return_in_several_maps`, and the mutant `EpochSettlesAtOnce` is the old rule.
