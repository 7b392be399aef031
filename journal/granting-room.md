# Refusing only what adds data

**Summary.** A stress test of release 0.5.0 got `-OOM` from clusters that had room, in three ways. A write that adds no data still added its receipt. A pause withdrew all room to grow. And when nodes died one after
another, the last got back several times its memory. Now overhead draws on an allowance, grants outlast the failures that they left room for, and half-inherited slots go home.

## Overhead

Through a new proxy, 600 of 600 `EXPIRE`s, `SET`s of the same size and `HINCRBY`s were refused at the limit on growth, and none directly. Only removals could use the allowance for receipts.

The log now judges a refused record again, without its receipt, promise, verdict and decision, and with only the new version of each intent ([the code](../crates/log/src/log/overhead.rs)). If that adds nothing, the rest draws on an allowance. None of the 600 is refused.
The path of a write that is not refused has no new work.

| choice | why |
|---|---|
| An allowance of its own | Renewals would otherwise use up the one that deletions need. |
| 1% of the memory, with no upper bound | 5,000 proxies with a receipt in each of 41 slots need about 30 MB (calculated), and the other allowance ends at 16 MiB. Both and the overdraft stay within the 2.25% that a replay may use beyond the capacity. |
| Not without limit | Receipts last for minutes, and would eat the room for failures. |

A long removal could exceed the limit on growth by one segment, so a large trim was refused on a node that was far from full. That segment now counts from the node's own capacity.

## Grants

The limit was worked out anew after each death, for two *more* failures. So five nodes at over half full refused new keys while a sixth was paused. Restarts already kept the earlier allowances.
Now every absence does, up to the failures that the reserve was for. The rule has one case less.

| where to keep grants | verdict |
|---|---|
| In the store | Every master's grant changes with each heartbeat. Not built. |
| **At the masters, which have them anyway** | Chosen. Each reports what is left of its grant, and a new coordinator starts from that. It needs no feature level. |

Reading the old rule showed a leak, which longer absences would have widened. A busy node may use the fresh limit too, which counts the idle nodes' unused grants as free. What it adds beyond its grant is now taken from theirs.

## Nodes that die in turn

Twelve half-full nodes were killed 0.3 s apart, and started together. Each death was judged among those still up, so the last few had inherited nearly all slots when it became an outage. In an outage, slots went only to their last owner.

| option | verdict |
|---|---|
| Call it an outage sooner | The slots of the first to die would wait, although those are ordinary crashes. Not built. |
| Divide the slots anew by their sizes | Sizes come with digests, which come only when the backups are back. The first nodes to return would get too much. Not built. |
| **A slot with sources goes to the node of its oldest source** | Chosen. That node last held all of it, so the slots fit as they did, and no size is needed. If it is not back when nodes have stopped joining, the last owner gets the slot, provided that it fits. |

If the last node survives, there is no outage. It used to run out of memory first, and then hand on four ranges in a tick, each cut in four. The coordinator now relieves an owner unasked once it has been promised a quarter more than its memory, by whole ranges, which go home if they can.

| one run each, on four shared cores | requests refused | the last, after the restart | fullest node after 3 s |
|---|---|---|---|
| before | 435 | 12.1 s | over its capacity |
| slots go home | 30 | 0.8 s | 55% |

Those 0.8 s were a heartbeat: the first nodes to return had been told that there was no room. A node whose limit rises from nothing is now told at once.
On a machine with a load of 170, seven new keys were then still refused in the first 2 s, with 12 nodes and with 24.

## Old manifests

A manifest has the sizes of only those slots that its addressee had when it was sent. A delayed one was taken for later slots too, whose owner then kept no room for them. It now names the slots that it covers, and the others wait for the next.

## What we got wrong

Relief first stopped as soon as the owner was no longer a quarter over, and left it the empty ranges. In the simulator, the survivor stayed full and complained of those one by one. It now goes on until a quarter is free.

The last owner also first got at once whatever fitted. When it returned a millisecond before another node, it took that node's slots, and was left with no room to grow.

## What is left

- Grants are for a master, and not for each slot. A slot that outgrows every other node's room within one heartbeat is noticed too late.
- Each inheritance cuts a range in four, so nine deaths in a row left about 2,500 ranges in the simulator.
- An owner keeps room for the sum of its slots' sources, which is too much if they hold the same keys.
