# One instant for a whole snapshot

**A snapshot ends where every log was saved at one instant.** It finds that instant by asking all masters twice, while they hold back their saves. The parts of a snapshot agree on one such instant, and each file names it.
Writes now wait for a snapshot once, for about a round trip.

## The problem

[The cut of two rounds](cuts.md) kept each trade whole, but only within one part. It also ended each master at another time, so a snapshot could have a write and lack one that had been acknowledged before it.
[The bug's file](bugs/torn-parts.md) has the runs.

## Finding an instant

Something has to wait. A client writes to master A, gets its reply, and then writes to B, and no message between the servers shows that order. A reader whose messages are slower than the client's sees the same two logs whichever way their writes were interleaved.

| option | verdict |
|---|---|
| Cut by the time of each append. | It is right only while clocks agree to within a save, which can be 0.1 ms. |
| Ask all masters until two rounds give the same answers. | It needs no wait, but never ends under load. |
| The same, while masters append nothing. | Jobs, trades and the sweepers all append, and each would need its own check. |
| The same, while masters send nothing to their backups. | The master would have to know, since a merge must not be done before the writes that have made its garbage. |
| **The same, while the log puts off counting the backups' answers.** | Chosen. To all other code it is a late answer, and the disks go on working. |

Only the last was built. The hold serves progress alone: the reader compares the answers, so one that has lapsed or was refused costs another attempt, and safety rests on no clock. [The model](../testing/model/src/instants.rs) has no holds for that reason.
Each answer lists the master's saved verdicts, so a part can settle its promises without hearing of other parts' trades. A part that has a promise whose home is not served tries again.

## Agreeing on it

A first design, in commit 76535c61, kept the two rounds. Its parts waited for each other before each round, and then exchanged all their recent trades. It had six stages, its safety rested on that protocol, and it left the order of writes wrong.
We kept its meeting place, which is notes in the memory of slot 0's owner. A common folder may not exist, and keys would need the right to write.

Now one part offers an instant, and the others hold it or reject it. A mistake there can only give files with different names for their cuts. The name is a hash of each log's last change and of its slots, so parts that are taken in turn from an idle cluster still fit together.

## What it costs

Six nodes of a test build shared three cores with two clients, which wrote through a proxy. These are the longest waits of a write while a snapshot ran, in ms, on a busy machine. The first row is of a release build.

| | whole | three parts |
|---|---|---|
| 0.4.0 | 4.4, 4.2, 3.3 | 4.0, 5.7 |
| with an instant | 11.5, 8.4, 13.0 | 8.3, 7.9 |

Without a snapshot they were 1.6 and 5.4. We have not measured hundreds of masters, where one thread must send a question to each within the hold.

- If the reader or a master stalls during a hold, writes wait for 25 ms. That doubles with each failed attempt, up to 0.8 s. A cluster whose masters never all answer within that gets no snapshot.
- A read-only user can hold up writes for a fifth of the time.
- All parts follow their changes until the slowest has its copies. If one fails, all must be taken again.
- The two rounds stay in the program, for clusters at feature level 7.
