# A slot could outgrow every node while it moved

**State:** fixed.

**How it showed.** In seed 71000513 at 440e86c, a master that one slot had filled was drained. The new owner took 4 kB of writes during the move, and then had no room for the rest.
The slot was handed on three times and was never wholly restored. The seed's crashes were not needed. Nothing was lost. In a script, it also happened with `absorb` at 2 and no failure. Deleting keys, or adding a larger node, ended it.

**Cause.** A new owner keeps room for what a dead log's manifest announces. A live source announced nothing, so clients could fill the room that its entries needed. The code was the same at 3f21284 and in release `8b5a952`.
The limit `no-room-to-take-over` describes the result, but the rule `room-for-failures` should have refused those writes.

**Fix.** The first chunk of a move says how much memory the slots need. Writes are allowed only once that chunk has come, and the new owner then keeps the room just as it does for a dead log.

**Test.** `a_slot_does_not_outgrow_its_new_owner_while_it_moves` drains a master, holds back all chunks but the first, and adds data until it is refused. It failed without the fix.

**Cost.** `MigrationChunk` has a new optional field. A process of release `8b5a952` neither sends, relays nor reads it, so a move that involves one is as before.
The sizes of a slot's sources are added up, and a key that is overwritten before it has come counts twice. So writes that add data to a very large slot can get `-OOM` until its replay ends, although they would have fitted.

**Attacked.** Seed 71000513 passes at 24f71d60, and the test fails if the first chunk leaves the size out. One fault was found: the room was given back only once no source at all was left.
So a source that died during a move counted twice, and in a script its slot took no new data during the replay, although it had before the fix. By reading, the unused room of moves that had ended could also pile up beside a replay that was stuck.
The room that is kept is now never more than what the remaining sources announced. `room_is_kept_only_once_for_a_source_that_dies_during_a_move` fails at 24f71d60.

Six real nodes of 96 MiB went through a clean stop and return, a crash and failback, and a drain, while clients overwrote keys and added some. Each case ran once, on 24f71d60 and on its parent.
When they were 68% full with `absorb` at 0, neither build answered `-OOM`. When they were 52% full with `absorb` at 2, which leaves no room once a node is away, they refused 3,076 and 3,137 additions, and no overwrite.
A cluster that was 40% full, with the coordinator and three nodes on 8b5a952, refused nothing. No acknowledged addition was missing in any run.

By reading, a repeated first chunk counts once, and a move alone prepares no pages. Each first chunk lists all of the giver's slots, which took 65 µs for 4,096 of them in a copy of that loop.
A thousand ranges that left one node at once would therefore cost it about 65 ms. This was left as it is.

**Attacked.** The correction, 4b983b38, was attacked for keeping too little room. Seed 71000513 passes with it, and its test fails without it. In two scripts, clients added data to the slots whose replay was held back until they were refused.
The first had one slot, whose owner crashed, or two owners in a row, or either side of a move. In the second, two masters crashed or were drained, and one source ended long before the other. No new owner ran out of memory in their 48 and 60 seeds.
With no room kept, 48 and 53 of those seeds failed. Nothing was found. As before the correction, the room is kept only from the slots that are being replayed: writes to a node's other slots can still use it up, which leads to `no-room-to-take-over`.
