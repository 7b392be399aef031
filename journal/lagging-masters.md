# Dates that a master gets wrong, or loses

**Summary.** Two ways were left in which an abandoned write could undo a confirmed one after a failover. A master that had just hidden a pause dated direct writes too early, and a write that changed nothing could lose its date.
Now no write counts as saved while its date may lag, and the log's date watermark also stands for such lags and for lost traces. Both need feature level 11. An ordinary write pays nothing.

## A master's own hidden pause

The audit broke P81 once in 62,100 abandoned writes, and we could only guess at this cause. A scripted scene now shows it in the first seed, with the mutant `DatesNeverLag`.
The master cannot know of its pause when it appends the write. But the answers that would save the write carry the jurors' clocks, so it knows before it confirms.

| option | against |
|---|---|
| Ask the jurors before each direct write. | A second round trip for every write. |
| Backups refuse an append whose sender's clock is out of step. | A refused append ends the head, and the write would have to be undone and run again. |
| Write each key's date again, as a trace. | It needs the keys of all unsaved writes, room for their traces, and their slots, which may have left. |
| The heir counts the end of a dead log as written at the death. | Every failover would drop unread writes of the last keys. |
| Let the watermark rise to the pause's end for all keys. | Every write from the pause that is held through a failover would be dropped. |
| **The watermark says that dates from one time on may be as late as another.** | Chosen. It costs one change of head. Only the keys that were written since the last answer in step count as later. |

When a juror's clock has gained, saves are held until the panel has settled the time. If the clock then was behind, they are held until a digest has the lag. One juror alone holds them for at most 0.8 s, since its own clock may have leapt.
The watermark has room for one such stretch. An earlier one counts for all keys, so that the stretch does not grow to the life of the cluster.

Two more paths had the same fault. A write that came before the correction and ran after it kept its early date, and now gets a lag like a proxy's. And a trade's entries at other masters had only their home's date. They now count from when their own master knows them to have been sent. The scene found that in its tenth seed.

**Wrong guesses.**

- We let the digest wait, like any revision, until the writes before it were saved. Those were waiting for the digest. An empty revision now goes ahead once the backups hold them.
- We meant to watch for corrections of the clock. A crystal that is a 64th slow is corrected in every round, and a round can end between a write and its answers. Only the jurors show a pause.
- We took the stretch's start from the juror's last answer, even if that was from before the node knew the time. A juror's reboot then made all keys count as later (seed 977).

A pause shows only if it exceeds what the crystals may drift. An idle master hears a juror every 250 ms, so that is about 5 ms there, and it counts as the clocks' error.
A write that is never answered can still keep its early date, if its master dies first. Two unanswered writes around a hidden pause may run in either order, as case C says.

## A write that changed nothing

Its date is in a trace, which could be lost in four ways. It was dropped for room or age, and the watermark then counted only against absent keys. It was not written while writes were backed up or refused, nor beside a very large record. And for more than 1,200 keys, the watermark rose only in memory.

- **The watermark has two more dates,** for lost traces of changes and of deletions. The first counts against every key. The second counts only against keys that have changed since the held write, because the deleted key was absent. Deletions of absent keys are common in caches, and would otherwise drop every held write.
- **A trace waits and is refused like a deletion.** So with too few machines, a direct `DEL` of an absent key now gets `-TRYAGAIN`, as it always did through a proxy.
- **A request with too many waits for a digest,** as a flush does. The saved watermark is now remembered, since a stream of such requests would each have put off the earlier ones' digest.

## A reply that was taken before a hidden pause

A client whose close may be stuck counts as there for 20 ms after it has taken a reply. Seed 333 of 38ce6199 undid a write: a proxy's clock was corrected within those 20 ms, and its next repeat claimed a sign of life from after the pause.
The earlier fix for seed 2952 had covered only the repeats before the correction. The time is now counted from the reply itself.

## A refusal's time, after the clock has gone back

In seed 6808 of 78299007, only two nodes were left, and one had hidden a pause. The cluster's time went back by 280 ms. A `-LATE` still named the earlier time, and the proxy kept that as its client's sign of life through 80 ms of retries, in which the client left.
Such a time now counts for one attempt, and a master takes no sign of life from after the attempt's arrival.

## Writes that were dropped for no rival

- **Seed 3697:** by our reading of the trace, the rival had run at a master that was cut off, and was never saved. After a write's deadline, `-LATE` now waits until the log is saved, so the door tries the heir if it never is. Before the deadline it does not, since each repeat on a hot key would cost a sync.
- **Seed 8189 of 8f96093e:** the rival had been dropped unsaved, for lack of machines, and the ring still had it. After such a drop the ring now counts as forgotten, and the entries decide. To take out only the dropped writes would need a sequence number in each of its entries.
- **Seed 1385 of an intermediate commit:** all nodes restarted, and the new era stepped the time by 46 ms. One proxy missed that for 1.5 s, because its rounds are 250 ms apart and fell into outages. A door now asks at once when two of its three nodes have died, and then after 8, 16 and 32 ms and so on. That narrows case C, and cannot close it.

- **A write of a field gave way to any later write of its key, even at the heir,** whose ring knows the fields. That is the usual case, since a write is held because its master is down. The heir's own write had replaced the date by which the dead master's were judged.
  So for a minute after a takeover, a master notes that date before it first changes a key's fields, for up to 32,768 keys. That costs those writes one probe of a table, and the first a look-up.

We did not give fields dates of their own. A filter of recent fields in each collection's entry would fill up on just the hashes that are contested.

## Lifetimes

After a correction backwards of up to 100 ms, the time that commands see stood still, so that none saw a time twice. A leap of 90 ms therefore ended lifetimes that much early, even after the jurors had shown it. It now stands still only for 1 ms. An expiry is a write, so no key returns.

One window is left: a leap between the jurors' answers and the run of the request that they confirm. The master sees the same as when those answers were delayed, and the key has really expired. To close it, a request would have to run by the time of its confirmation, which a blocked or long one cannot. That was a wrong guess, and [the window is closed](confirmed-expiries.md).

The two minutes after a step back and nodes' clocks that differ by over a round trip stay as they are. We read their pairs of histories again, in [dated-deadlines.md](dated-deadlines.md#the-two-minutes) and [clocks-that-lag.md](clocks-that-lag.md#what-no-server-can-tell-apart), and found no way to tell either apart.

## A waiter whose key has got another type

A proxy sends a blocked command again after a minute or a failover, and the node took that for a new one. The proxy now says so, if a node has answered nil or has had the command for 2 s.
The time that the client has waited would not do, since it may have waited in an outage without ever being run, and `-WRONGTYPE` is then right. After a failover within the first 2 s it still gets that error, as if it had been sent a little later. [The node now tells the proxy](bugs/waiter-gets-wrongtype.md#within-one-slot).

## On real processes

Four scenarios of the audit kept all 41 promises that they check, in 3.7 million requests and 135 faults on a busy machine (seed 70311, 60c59584). They were `short-hidden-pauses`, `hidden-pauses`, `hasty-clients` and `minority-clocks`. One clean run says little about a case that came once in 62,100.

Pipelines of 500 direct `SET`s took 3,650, 2,950 and 2,890 ns each at their master before these changes, and 2,680, 2,810 and 3,170 after (9d4a0b37 and 60c59584, in turn, on a very busy machine). `HSET`s took 5,540, 4,270 and 4,580, and then 4,010, 3,600 and 5,090. So the runs show no cost. The table for a new master's fields came later, and was not timed.

## The sweeps

Every change redraws the seeds, so a seed that passes later shows little. The fixes have scripted tests, except that of seed 3879, which was [the simulator's own fault](changed-fault-tests/lagging-masters.md).

| commit | seeds | failed |
|---|---|---|
| e6c1d834 | 2,000 to 5,999 | 3697, 3879, 4990 and 5023. 5452 left out a write for no rival, and we did not trace it. In 2910 and 4357, a log had no proven end. |
| shortly after 14df87cf | 0 to 1,999 | 1385. In 81, a log had no proven end, with `durability = "memory"`. |
| 38ce6199 | 0 to 1,999 | 333 |
| 78299007 | from 6,000, stopped early | 6808 |
| 8f96093e | 0 to 9,999, only the stories of proxies and messages | 8189 |
| shortly before 89bf2268 | 3,000 wide ones, likewise | none |

**One case is left, by our reading.** A node's direct client counts as there for 20 ms after it has taken a reply, if its close may be stuck behind a full socket. The node's own hidden pause lengthens those. That is case A, a close that is delayed, and no test shows it.
