# Where the freeze goes at the customer's load

## The questions

We wrote these down before we rented any machine. On one machine, 24 nodes at this load need more cores than it has, and no packet is ever late.

1. **Why does a crash freeze keys three times as long at 18,750 requests a second for each node as in a quiet cluster?** Which phase grows, and do the machines compute or wait meanwhile?
2. **Why does the verdict on a pause take 249 ms,** and which rule would give a quicker one with fewer mistakes? That needs the stalls of separate machines.
3. **What do the changes gain there?**

The least cluster that answers them has 24 nodes, since a smaller one has no copysets, and cannot be 87% full with room for two failures.
