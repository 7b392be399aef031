# Two kills of `follow` lost a key that it was copying anew

**State:** fixed in 0.7.0. No release had it.

**Found by** an independent test of the change that [let a large key go in parts](left-by-the-new-follow.md), 8ef6f9b9.

**How it showed.** `follow` was killed while it wrote a `SORT` result of 20 MB. The next process ended when the cluster refused the stream's `LSET` or `RENAME`. If an `LTRIM` emptied the partial list instead, and that process was killed too, the third never missed the key, and `--promote` exited with 0.

**Cause.** Each part saved the slot's position, with the mark of a doubt. So a successor applied the stream to a part of the key, and it doubts only the keys that exist.

| option | against |
|---|---|
| Clear the position with each part, and wait for room between them | The stream writes a random slot's position ten times a second, and other keys of the slot are mended at the same time. Either could give it a position between two parts. |
| Build the key under another name | It needs room for both, and someone to delete what a kill leaves. |
| **Clear the position, and queue all parts at once** | Chosen. |

**Fix.** `Writer::write_any_size` writes up to 4 MiB as one change. A larger key's parts enter the queue together, and only the last has a position. A successor then copies the slot anew, and `--promote` refuses it meanwhile.

**Cost.** A kill between the parts costs a new snapshot, and with a lone source a new copy of all slots.

**Test.** `a_slot_has_no_position_while_it_has_only_a_part_of_a_key` looks at the queued batches. No test in the repository kills a process between two parts.

**The advice for `--replace`.** The same test found that "send `FLUSHALL` first" fails on nodes without `--allow-flush`, and would empty the slots outside `--slots`. The error, the manual and the changelog now say so.
