# A slot could outgrow every node while it moved

**State:** fixed.

**How it showed.** In seed 71000513 at 440e86c, a master that one slot had filled was drained. The new owner took 4 kB of writes during the move, and then had no room for the rest.
The slot was handed on three times and was never wholly restored. The seed's crashes were not needed. Nothing was lost. In a script, it also happened with `absorb` at 2 and no failure. Deleting keys, or adding a larger node, ended it.

**Cause.** A new owner keeps room for what a dead log's manifest announces. A live source announced nothing, so clients could fill the room that its entries needed. The code was the same at 3f21284 and in release `8b5a952`.
The limit `no-room-to-take-over` describes the result, but the rule `room-for-failures` should have refused those writes.

**Fix.** The first chunk of a move says how much memory the slots need. Writes are allowed only once that chunk has come, and the new owner then keeps the room just as it does for a dead log.

**Test.** `a_slot_does_not_outgrow_its_new_owner_while_it_moves` drains a master, holds back all chunks but the first, and adds data until it is refused. It failed without the fix.

**Cost.** `MigrationChunk` has a new optional field. A process of release `8b5a952` neither sends, relays nor reads it, so a move that involves one is as before.
The sizes of a slot's sources are added up, and a source that dies during a move counts twice. So writes that add data to a very large slot can get `-OOM` until its replay ends, although they would have fitted.
