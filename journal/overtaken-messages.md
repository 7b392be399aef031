# Finding an overtaken message without a clock

**Summary.** A node judged by its own clock whether a late message was still awaited, so a hidden pause of over 0.6 s let two of a proxy's messages change places. The simulator excused that.
Now the sender *vouches* for a batch in terms of the receiver's *tickets*, and the excuse is gone. A channel with publishers at one node pays nothing. One with several pays a round trip more.

## The problem

Node A gives up on a silent receiver, and answers its publisher. That publishes again at node B, whose message arrives first. Then A's first packet arrives, which TCP has kept.
It is the same packet as when both were published side by side, and A is still waiting. So without a clock, the receiver must hear from A once more, or A must have told B.

## The options

Only the last was built.

| option | against |
|---|---|
| Never give up on a receiver that has not been declared dead. | Without a coordinator, one silent node would stop all publishers of the nodes that send to it. |
| A tells all nodes that it has given up, and their batches say so. | The same, once two nodes are silent: either could be B. |
| The proxy carries a token from A's reply to B. | The client's next message may go through another proxy. |
| Compare the steady times of A and B. | B's hidden pause does what the receiver's did. |
| Take the batch, confirm it, and hold it until A has vouched. | If A dies after that confirmation, the message can be neither delivered nor dropped, so a crash closes subscribers. |
| Refuse a doubtful batch, and have it sent again. | On a busy channel another message has come in between each time. |
| **The batch keeps its place as an *offer*, and is confirmed once A has vouched.** | Whatever is behind it waits, for up to 100 ms if A falls silent just then. The offer is then forgotten, like a lost packet, so witnesses and resending need no change. |

The receiver numbers what arrives, and each confirmation has the last number. A batch says which number its sender had heard while it was still waiting. If no other node has published in that channel's slot since, it is taken at once.

The clock stays for one case. A sender that has been declared dead may still vouch, while a proxy answers in its place. A proxy first tells all nodes of the death, but after a script that may have hidden a `PUBLISH` it waits at most 864 ms for that.
To pass there, both the dead node and the receiver must hide pauses, and neither the receiver nor B may hear of the death. We wrote no model for this. The simulator's scene fails with the mutant `OffersNeedNoVouching`, and 36 of 300 seeds make an offer wait.

## What 4,000 further seeds then found

Both bugs were older.

- **`PUBLISH` counted 5 of 7 subscribers** (seed 5023). A receiver's counts were only in a batch's first confirmation, and the answer to a question had overtaken that.
  The receiver now keeps them until the sender has them. To repeat all in every confirmation would multiply them by the batches in flight, so a confirmation names the last batch whose counts it leaves out, and a sender that lacks those ignores it.
- **A proxy passed a message from a receipt on after a later one** (seed 4990). The proxy had subscribed after the first sending. One feed's node had had that, and kept the repeat to itself. The other feed was new and held it back, so the first feed's next message went ahead.
  A node now shows a proxy its repeats too, and the proxy drops those that it has had. A notice that makes the proxy drop the message from its other feed would have lost it for a subscription that was older than this feed.

## Lists in scripts

`PUBSUB CHANNELS` and `NUMPAT` in a proxy's script told of one node. They now use the same census as its counts, which asks every node. The names may take 1 MiB, and beyond that the script gets an error.
On six real nodes with 20 channels and 7 patterns, a script found 4 and 1 at 0.5.0, and finds all now.

## What it costs

One client of a proxy ran a script that counts and publishes on one channel, among six nodes on three cores of a very busy machine. Each figure is the median of 3,000, in µs, and the builds ran in turn (9d4a0b37 and 60c59584).

| the scripts' keys are at | before | after |
|---|---|---|
| one master | 960, 628, 723 | 655, 763, 768 |
| all masters in turn, so that each message has a rival | 1,411, 796, 803 | 870, 1,014, 906 |

The runs differ by more than the round trip that we expect, which is about 100 µs there.

The audit's scenarios `messages` and `subscribers` kept all 31 promises that they check, in 1.7 million requests and 19 faults (seed 70312, 60c59584).
