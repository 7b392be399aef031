# An `LMOVE` between slots left its element in neither list

**State:** fixed.

**How it showed.** `proxy/stranded_job`: each worker that hung up during a move lost one job. So did a destination that was out of reach for longer than `--timeout`, and a proxy that died or was stopped.

**Cause.** The move ran inside the client's session. A first fix made it a task that went on until it was done, but only that task knew where the element in its `-moving-` key belonged, and no other proxy could find the key.

**Fix.** The nodes now hold all that is known of a move, in one hash for each slot. The destination's hash first notes that an element is expected. A script takes the element, and notes its place in the source's hash. Another
pushes it only if it is still expected. So anybody can settle a move: delete the expectation, and then put the element back unless it has arrived. That needs no clock, and no proof that the first proxy is dead. One that was merely slow finds its push refused, and begins again.
Every proxy with `--split-writes` reads all these hashes soon after it starts, and then once a minute. It settles its own failed moves in the same way, so requests no longer need to outlast their timeout.

**Siblings.** A `RENAME` deletes the old key last, so a death leaves the value under one name or both. `MSET`, `DEL` and transactions may be applied in part, as the manual says, and hold no data in between. A `BLPOP` on several slots has one write. `SMOVE`, `COPY` and the commands that store a result are refused across slots.

**Tests.** [moves.rs](../../crates/proxy/tests/proxy/moves.rs) has a real client port behind its scripted node. `an_element_ends_in_one_list_wherever_its_proxy_dies_during_the_move` ends the proxy before and after each write, and
`a_slow_move_that_another_proxy_has_settled_moves_one_element` lets each step arrive late.

On real nodes, twelve workers moved 300 elements while proxies were killed 21 times and paused three times, and two nodes were killed. Before the fix, 43 elements were lost. With it none was lost or doubled, on nodes of this build or of `8b5a952`. Nor was any while some 700 connections were cut.

**Cost.** A move takes a read and five writes, where it took four writes. A blocked move waits for the list to fill and then competes for the element, so workers are not served in order of arrival. Each such proxy reads 16,384 keys a minute, which count as misses.
An abandoned element is out of both lists until a proxy looks: about 10 s after a restart, or about a minute if only others live. It waits longer while no such proxy has a login that may write, or while the source is a key of another type.

**What would not do.** Pushing first would double the element. A mark that the push leaves cannot stop a late push, unless it is kept for ever. One list of all moves would make every move depend on one master.

**Elements that an older proxy has left** are not found. Look for them with `SCAN 0 MATCH *-moving-*`. Their keys are lists whose names end in 32 digits, and each is in the slot of its source.

**Attacked.** The steps were read for races between proxies, and none was found. Three faults were found beside them, and are fixed.

- [A restore could lose a whole list](restored-move.md).
- A list lost its expiry if its only element was put back, for example after `-WRONGTYPE`. The note now has the time that the list had left, and a list that the element creates anew gets that time. It counts from then on, so that an abandoned element does not expire unseen.
  The test is `a_list_that_an_element_has_emptied_has_an_expiry_again_when_that_is_put_back`.
- A blocking move whose client hung up while the source's master was away took a job that was pushed later. It now takes none (`a_worker_that_has_hung_up_during_an_outage_takes_no_later_job`).

On real nodes, nine workers then lost or doubled none of 200 elements: with the lists' masters full, after 41 `FLUSHALL`s, and while six nodes went from `8b5a952` to this build under an old proxy and two new ones. A proxy was killed repeatedly in each run.
Two hundred more proxies made their first search without a death, and the slowest move took 0.36 s, while they were starting. A proxy with a read-only login settled another's moves under a client's new password. With receipts that were kept for only 2 s, 116,000 moves left each of 2,000 elements in one list, while proxies and nodes were killed and paused.
Three losses were accepted in the log of a list that moves used. None of 90 elements was missing. The list was withheld each time, and once it had gone back, so that three elements were there twice when it was released.
One transit list stayed behind without a note, with no element missing from the lists. Moves to and from a withheld list get `-TORN`.

On real nodes of `8b5a952`, a move from or to a key of another type got `-WRONGTYPE` and left the list as it was, also when the request or the reply of the step that failed was lost.

A second attack found siblings of the last fault. A move still took a later job if it was held up after its first read, or did not block. It now puts that job back (`nor_one_whose_move_is_held_up_at_a_later_step_or_does_not_block`).
A `BLPOP` on several slots popped the job, which was then lost (`nor_does_one_that_pops_from_several_lists`). A blocking pop in one slot was sent once more after its client had left (`a_blocking_pop_is_not_sent_again_once_its_client_has_left`). Both now stop.
That costs a client that has half-closed its reply, if a fault holds up such a pop. These were shown against a real client port or scripted nodes, and not on real processes.

**After an accepted loss.** A loss could take a move's note and spare its transit list, which then stayed, since only the note named the source. The list now has a copy of the note behind the element.
The destination's note leads a proxy to it, and says whether the element has arrived (`an_element_goes_back_although_a_loss_takes_its_note`). A proxy of 0.1.0 that settles such a move leaves that copy behind, as a key without an element.

If neither slot has a note, the move had ended or the loss took both, and the list is a deleted key that has come back, as any may after `accept-loss`. The lost write was either the one that discarded it, so that its element is a second copy,
or the one that put the element back, so that it is the only one. The keys are the same in both cases, so no proxy can choose. The list's second item tells an operator where the element came from.
