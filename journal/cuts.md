# Cuts: no half of a trade in a snapshot, or after a loss

**A snapshot follows each master's appends while it copies the slots, and works out by itself where to cut them.** No trade waits for it, and no message or stored entry has changed for it.
**A traded key names the slots that it must agree with, and the map lists all accepted losses.** So a loss withholds the other halves with no search and no write.

## Snapshots

A snapshot takes minutes or hours, and showed each slot at its own instant. A trade between two of those instants was in one slot and not in the other. Either the later copy must be taken back, or the earlier one forward.
Only the last option was built.

| option | verdict |
|---|---|
| Hold all trades for the whole snapshot. | That is an outage. |
| One instant at the start, with copies of what is overwritten in each master's memory. | At 750 kB of writes a second, a node's 64 MiB last for 90 s. One crash would start the whole snapshot again. |
| The same, with those copies in the log. | It survives crashes, but needs free memory for all that is written meanwhile, and a plain `SET` at a new owner would have to read. |
| Read only the traded keys again at the end. | A transaction within one slot can tie a traded key to any other. |
| Stamp each change with a second, which trades carry between slots. | This was the plan. It needs a header for each slot, a durable feed, and a field in votes and verdicts. |
| Follow the changes, and hold trades for a moment at the end. | Each master would need a timeout for a reader that dies, and a crash in that moment would hold everybody. |
| **Follow the changes, and find the cut in them.** | Chosen. Promises, verdicts and decisions already show which records belong together. |

After the last copy, the reader goes round the masters twice. The cut begins where the first round found each log. Whenever it has a trade's verdict or one of its decisions, the trade's other slots move on to their parts of it.
The state of the cluster at any real instant needs no such move, and one such instant lies between the rounds. So the cut never goes beyond the second round.

The model (`testing/model/src/cuts.rs` at `add62693`, removed with the two rounds) has three slots, two trades and a change of owner, and catches all nine planted flaws. One of those was our first idea: to begin at the copies, and go only as far as the visible trades demand. A trade that has been tidied away before its slot is copied is not visible.

### Measurements

One client incremented 100 pairs of keys through the proxy, and timed a `SET` after each. Five nodes had 200,000 other keys, and shared three cores of a busy machine with the snapshot. The build is that of the tests, and there were three runs of each kind.

| snapshot | unequal pairs | its time, s | `SET`, median, ms | `SET`, p99, ms |
|---|---|---|---|---|
| none | | | 0.64, 1.08, 1.02 | 1.8, 3.9, 3.4 |
| by the program of 0.3.0 | 18, 17, 12 | 1.5, 1.8, 2.1 | 1.26, 1.59, 1.73 | 4.9, 4.2, 6.2 |
| with a cut | 0, 0, 0 | 1.4, 2.4, 2.3 | 0.98, 1.59, 1.55 | 2.5, 5.2, 5.8 |

### What it costs

- A write tests one pointer. While a snapshot runs and for 30 s after it, each record is copied once more.
- A slot that changes its owner is copied again, even if it had been finished. So a snapshot fails if slots keep moving faster than it reads, or if one thread cannot follow all writes.
- Entries wait in files until the cut is known, so each byte is written twice. The folder needs room for the copies and for all that is written meanwhile.
- **Parts that are taken with `--slots` have a cut each.** The command warns if a key of its part has traded with a slot outside it. One cut for all parts would need them to agree on when to end. From feature level 8 on [they do](instants.md).

## Accepted losses

Within a slot, a check compares each key with its partners. A trade's partners have other masters, and its promises and verdict are gone within milliseconds.

| option | verdict |
|---|---|
| Call all traded keys' ties unlisted, as the first version did. | It withheld every traded key in the damaged slots, where no half was missing, and none in the healthy ones, where the surviving halves are. |
| Name the partners' keys, and have every master ask the damaged slots about them. | It would withhold the fewest keys. But all masters must scan all their memory, somebody must track that through crashes, and two damaged logs would wait for each other. |
| Only report the keys. | It needs the same scan. |
| **Name the partners' slots, and compare them with the map's losses at each read.** | Chosen. |

The slots cost a traded key 5 bytes and 2 for each, up to 16. Beyond that it counts as tied to all slots, so any loss withholds it. It is withheld however old its trade is, and `status` does not name it.
The same list tells a home whether a missing verdict may have been lost. Before, any loss in any of its master's slots had made it say so.

## What the simulator found

Traders mix requests across slots with ordinary ones on the same keys, and [a search](../testing/history/src/transactions.rs) must find one order that explains all replies. The first 200 seeds found four bugs, which the earlier check of sums had passed.

| bug | fix |
|---|---|
| A trade's record was unsaved at its home, so a `GET` was answered with the saved value. Another slot had already acknowledged a write that came after the trade. | No read goes back past a trade's record. |
| The same, where a trade had only read an unsaved value. | Nor past a value that has been lent. |
| A job that met a lock kept that result, and its reservations, for ever. | It runs again. |
| The attempt of a closed connection lived on, and took a key for longer than the client's timeout. Each retry left another. | An attempt ends with its request. |
