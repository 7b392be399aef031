# One wide transaction got masters declared dead

**State:** fixed.

**Found by** an independent test of requests across slots, `wide_transaction_kills`. It is a case of K32 and K34.

**How it showed.** A `MULTI` of 300,000 or more `SET`s without hash tags caused 5 to 7 deaths among five nodes, by steps of 400 to 670 ms.

**The cause.** Only a trade's commands ran as a job. Many other steps went through all its keys on the serving thread, without a charge.

| the step | now |
|---|---|
| The home parsed the request, and again at each start of a job. | It reads only the home slot. The first run reports the rest. |
| The first run listed and sorted the keys. | That is charged, so a wide one is a job. |
| The home made the messages for all slots. | It makes a turn's worth. |
| It copied the marks of watched keys for each run, and freed all copies at once. | Runs share the marks, and both are freed over many turns. |
| A participant freed all of a loan's locks. | They end together when one token is dropped, and leave the table over many turns. |
| It looked up every lent key for each part of the writes, to see that none had expired. | [A lent key does not expire.](script-names-key-by-time.md) |
| The last message to a slot had all the keys that commands had named. | At feature level 8 they go 2,048 at a time. |

The last three need many keys in one slot, and were found by reading. Some steps still go through all of a trade's slots, which are at most 16,384, or copy 8 bytes for each key.

**The cost.** A slot with more than 2,048 keys takes a round trip more for each 2,048.

**The test** is `no_turn_goes_through_all_the_keys_of_a_wide_transaction`. It counts the allocations and frees of each turn, which were up to 668,454 for 200,000 keys. The script's 390,000 keys were then applied in 12 s, on four cores of a busy machine, with no death.

## A bug in the fix

An independent test of the fix found that a trade could show, and copy for good, a write that was then lost. A slot with over 2,048 keys and no writes got only the first batch of its names, and its answer to that passed for its vote.
So nothing waited for its log to be saved, and its keys stayed locked for another second. The home now goes on until all names are sent (`a_slot_of_which_thousands_of_keys_are_only_read_votes_and_is_unlocked`).
