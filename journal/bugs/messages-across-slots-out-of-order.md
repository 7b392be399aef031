# A script across slots publishes after later writes to its keys

**State:** open. It is older than 1ab5973c.

**Found by** an independent test of the change (`heir_order`).

**How it shows.** Scripts increment two keys in different slots, and publish the values. After one crash, `k15=346 k18=353` came after `k15=349` and `k18=357`, at a proxy and at a node, and nobody was closed.
That happened in 4 of 8 crashes, and in 2 of 8 with 1ab5973c. A pause of one node for 40 ms did it in 3 of 5 runs with either. Without a fault, all 6,522 messages were in order. So they were with one key for each script, through 15 crashes.

**The likely cause,** by reading. A trade's other keys are released when its home has saved it, and not when its messages are delivered. So the next script can publish first from another home. An heir's hold on its outbox widens that gap.

**A possible fix,** not tried, is to keep the keys of a trade that publishes until its messages are confirmed. That would slow hot keys further.

**It has no test** yet.
