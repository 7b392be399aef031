# Scars: accepting a loss changes no answer

Up to release 0.5.0, `accept-loss` turned refusals into wrong answers. In one scene, a lost segment had the newest values of 400 keys. Before the acceptance those got `-UNAVAILABLE`.
After it, they were served with older values or as absent, and nothing said which they were. Ties and sums withheld some, and seven known issues listed the rest.
The cluster knew better until the operator spoke, because the segment's key directory says which keys it may have had.

So we now keep that knowledge, as an entry in each slot: a *scar*. [The rule](../docs/rules.md#scars-refuse-what-is-lost) says how it works. In that scene, the 400 keys are refused, and the 19,700 others are right.
Of about 200,000 absent keys, fewer than 12 are refused needlessly (`port/scars.rs`).

## Where a scar comes from

| option | verdict |
|---|---|
| A mark for each key | The directory has only hashes, so a key that was made in the lost segment cannot be named. |
| The new owner writes the scars before it serves | It would need room and three backups, and a loss is often accepted with neither. |
| The map has the directories | It would grow by 1% of the lost bytes. |
| **The new owner replays them, as if they were in the lost part** | Chosen. Each owner that reads the source makes the same scars, and they are copied like any entry before the source is dropped. |

The map has only the scars' names. A later owner reads keys on demand, so it must know which scars to fetch before it trusts any. The names also let a second loss, which may take a scar, replace that by one that covers every older key.
One fixed key for each slot would have spared the names, but two losses would then have to merge their directories, which have different seeds.

## What would have healed a key wrongly

A key is sound again once it has an entry that is newer than the scar. So nothing but a client's write may give it one, and nothing may take a newer one away.

- A covered key does not expire, because its lost version may have had another lifetime.
- A tombstone that hides no value is kept under a scar, because the key would be refused again without it.
- A commit from before the loss is neither tidied nor undone, since both write its entries anew.
- A commit or trade whose decision may be lost is not taken for aborted. Its keys get an entry that says *lost*. To refuse all trades on covered keys was simpler, but a blind write across slots could then heal nothing.

[The model](../testing/model/src/scars.rs) finds each of the first three, and the loss of a scar. It was written after the code, and found nothing new.

## Receipts

A client's receipts are one key. If a scar covers it, that client's requests from before the loss get `-FORGOTTEN`, and so do those from the next five minutes, by which a clock may lead.
We [once undid](bugs/once-after-a-loss.md) that margin, because it struck every client in every slot of the dead master. It now strikes only the clients whose receipts were in the lost part.
That was not enough: on real processes, 9 of 3,000 watched transactions at the proxy got a needless nil, and a lost head would have struck all.
So the margin is left out for a name that a door has made up, if its stamp is from after the node heard of the loss. No wall clock has a part in that.

## Ending a scar

Absent keys cannot be listed, so a scan of a scarred slot is refused until an operator says what they are to be. `scatterback torn` walks each slot with `SCARS`, and then deletes its scars.
A check in the background, as for ties, would have needed the operator's choice in the store, and a way to report on it.

`DEL` heals a refused key. It first counted it as one that was there, so a program that redeems a token by that count could redeem it twice. To count it as absent is as wrong, and to refuse it would leave a key with no way back to being absent.
So it deletes the key and answers `-UNCOUNTED`. An error would end a script half way, so one that uses the count is refused whole, and one that drops it runs on.

## Scars take memory

A lost end leaves a scar of about 220 bytes, with its share of the index, in every slot of its log. The coordinator went by the digest, which called those slots empty. On the simulator's nodes of 256 KiB it so handed them to one full node after another, until every node had had them and none could take them again.
It now counts the scars. `a_commit_whose_decision_is_lost_is_not_undone` met that when other changes had redrawn its seeds.

## What stays

Ties, sums and eras are what `--serve-older` relies on to serve no half of a request, and feature level 8 has nothing else. To delete them would weaken both.

## Keepers in every cluster

A lost segment without its directory refuses every older key of its slots. Only clusters with copysets had [keepers](copysets.md), and none were made during repairs, when a loss is likeliest.
Now a cluster of five nodes has them, and they wait only for the first 6 s of a master's other copies, so that they add less to a burst.
The tests of overload then showed an old bug. A directory that was read from a head's file was sent with the rest of that file, so a keeper could store it twice, and once as large as a segment.

## Two changes to `restore`

**Parts that do not fit.** Each part of a snapshot is restored by its own process, so only the cluster can compare them. The notes by which the parts are taken last 30 s, which is too short.
`RESTOREPART` keeps the cut and its slots in a hidden entry until all slots have come. A part from before cuts cannot be compared, and needs `--allow-mixed-cuts`.

**Half-built keys.** `restore` removed them after `-OOM`, but took full disks for a passing failure, and gave up without tidying. It now treats both alike.
