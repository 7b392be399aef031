# A later pop took the job that was offered to an earlier one

**State:** fixed for 0.7.0.

**Found by** an independent test of 88878fe3 (`convoys/offered_waiter_takes_anothers` and `bell_wakes_stuck_waiter`).

## Offers

**How it shows.** A proxy's client waits in `BLPOP urgent`. A later `BLPOP urgent bulk` gets the urgent job, 60 times in 60, and the bulk job stays in its list. A later `BLMPOP` with `COUNT 10` took the earlier one's job along with its own.

**Cause.** An offer set aside one element, by count. If a later command had anything spare, or an offer of its own, it then ran on all of its keys and with its whole count.

**Fix.** An offer sets aside as many elements as its command asks for. A later command passes over each key that is all set aside, and waits at one that has more, but too few for both.

| other option | against |
|---|---|
| Cut the later command's count to what is spare. | It would still take the first element, and leave the second to the earlier waiter. |
| Let it take from behind the offered elements. | If the earlier waiter has gone, the list is no longer emptied in order. |
| One offer at a time for each key | A deep queue would give out one job for each round trip. |

**What it costs.** A client that comes for its offer looks its keys up twice, if it has several. Consumers that ask for more than there is get their offers one after another.

**What remains.** If a key has enough for two waiters, the one whose proxy is back first gets the first element.

## The first fix passed over too much

**Found by** an independent test of the change (`count_passes_over_urgent`).

**How it showed.** A proxy's client waits in `BLPOP hi`. Another pushes five jobs, and sends `BLMPOP 0 2 hi lo LEFT COUNT 10`. It got the job of `lo`, although `hi` kept four: 60 times in 60 at a node, and 17 at a proxy. `BZMPOP` did the same, and `XREADGROUP` left `hi` out.

**Cause.** d3cae609 took a key with too few for both for an empty one.

**Fix.** The command waits for that key's offers, and takes from no later key meanwhile. A read of streams takes from none at all, since it answers for all of them. Those behind it in the line of another key still get their turn. The script then saw none in 120, and the three variants of `offered_waiter_takes_anothers` none in 420.

**What it costs.** Such a command waits for a proxy's round trip, or until the offer lapses, although another of its keys has jobs.

**The tests** are `a_pop_of_several_elements_does_not_pass_over_a_key_that_has_more_than_is_offered` and `a_pop_that_waits_for_an_offer_of_one_key_leaves_its_other_key_to_those_behind_it`. Both failed before.

## Bells

**How it shows.** `BZPOPMIN shared own2 4` times out beside its job, while an earlier waiter for `shared` is stuck on a key that a long script holds.

**Cause.** A ring woke one taker, and the next only when that one had ended.

**Fix.** A woken client whose command has had no answer for 50 ms wakes two more, and so on. That ends once any command that was sent after the ring has found nothing. Otherwise one job would wake every worker whenever the cluster is slow.

**The tests** are `a_later_pop_of_two_keys_passes_over_the_one_that_is_offered_to_an_earlier_waiter`, `a_pop_of_several_elements_leaves_those_that_are_offered_to_an_earlier_waiter` and `a_waiter_that_is_stuck_on_another_key_passes_a_ring_on`.
