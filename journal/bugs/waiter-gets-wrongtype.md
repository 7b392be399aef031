# A waiter across slots fails if one of its keys gets another type

**State:** fixed across slots in 0.6.0, and within one slot in 0.7.0, from feature level 12 on. The second fix is taken from the unreleased tree bbd2ed73.

**Found by** an independent test of the clients, `waiter_gets_wrongtype`. It needs no fault, and 0.4.0 has it too.

**How it shows.** A client is blocked in `BZPOPMIN`, `BLMPOP` or `XREAD` of two slots, and another sets one of the keys to a string. The first gets `-WRONGTYPE`. Valkey goes on waiting, and so does a node within one slot.

**The cause.** The proxy polls with the whole command, and each poll checks the types as a new command does.

**The fix.** To ignore the error would be worse: every later poll could fail too, so the client would silently miss the elements of its other keys. So a waiter that meets it polls on with `ACROSS ... RESUMED`, which passes over such keys as a node's own waiter does.

**The test** is `a_waiter_across_slots_waits_on_while_one_of_its_keys_has_another_type`.

## Within one slot

The proxy sends a blocking command anew each minute and after a failover, so it must know whether the command has blocked. It first guessed that from 2 s without an answer, which was wrong both ways.
After an earlier failover the client got `-WRONGTYPE`. And if a paused master had never run the command, a key that had been a string all along gave no error, so the client waited for ever.

Only the last option was built.

| option | against |
|---|---|
| Send `TYPE` ahead of each blocking command. | A read and its confirmation for every job of a busy queue. |
| Let the heir look at the date of the key's last write. | A string that was only overwritten looks like a key that has changed its type. |
| Answer the first attempt with nil, and block on the second. | A round trip and a receipt for each wait, and a gap in which a newcomer takes the element. |
| Answer when the key changes its type. | It can change at the heir, before the waiter has got there. |
| **The node pushes a notice.** | Chosen. It comes after 10 ms, so a queue whose workers wait for less pays nothing. |

The notice says that the keys were empty, so it waits like a read: until that state is saved, and the jurors have confirmed it.

If the master dies before its notice has left, the client still gets `-WRONGTYPE`. No design prevents that. In one history the command blocks, the master dies, and the key becomes a string. In the other the key has long been a string, is overwritten, and the master dies before it reads the command.
The proxy and the heir see the same, and the error is right for both, since a command may take effect at any instant before its reply.

**The tests** are `after_a_failover_a_waiter_gets_wrongtype_only_if_it_had_never_blocked` and `a_proxy_that_asks_is_told_of_a_block_once_what_that_shows_is_saved_and_confirmed`.

We first dropped the guess from 2 s at every level. An independent test then got `-WRONGTYPE` after a failover at level 11, where no node gives notice, so the guess stays below level 12.
