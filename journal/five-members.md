# Five members of etcd

**Summary.** The coordinators keep their decisions in etcd, and no master can be recovered while etcd is down. With
three members, two lost machines stopped all recovery. The store now has five members, and rides out the loss of any two
machines, also during a power cut of the whole cluster. The hard part is a member whose disk has been wiped or rolled
back, because its vote could undo a commit. So our wrapper, `store-member`, decides how each member starts. One that
restarts beside a quorum joins under a new identity. Without a quorum, the three members with the best logs resume,
after waiting 5 s for any that are silent. An exhaustive model checks that very code. A failover of etcd also takes
about 0.19 s now, instead of 0.4 s.

All figures are from etcd 3.4.23, on one machine of 32 cores, at a load average of 60 to 100 from other work.

## The problem

In [the design with three members](etcd.md), a restarted member also waited for *every* other member, so that an old
disk could never win. With three of five members killed and one back, the store was still down after 45 s. Now all keys
are served after 6.0 s (92519b6).

## Who may vote without a quorum

A member cannot tell that its own disk has gone back in time. Three members that return alone may be the survivors of
two lost machines, and then they must go on. Or they may be one old disk and two members that lagged, and then they must
not. Nothing on their disks tells these cases apart, so we had to choose.

| option | if two machines are lost, the store | with one old disk, the store | verdict |
|---|---|---|---|
| wait for all five | stops until an operator acts | is safe | the old rule, now the model's deliberate flaw `AwaitEveryone` |
| start at once, as plain etcd does | goes on | can lose a commit even when all return | the model's deliberate flaw `EveryLogResumes` |
| wait 5 s for the silent, then start the best three | goes on 5 s later | is safe if at least four return in time | **chosen** |

What remains takes three faults at once: one member that held a commit returns with an old disk, and the other two that
held it stay away. [The guarantees](../docs/limits.md#store-loses-a-commit) state that limit (rule:
store-never-goes-back). The coordinators are a second guard against it, as a later section describes.

We dropped two other ideas on paper.

- **Keeping a member's identity when it rejoins** would avoid all changes of membership. But a deposed leader that wakes
  from a pause could count a vote that the member has since forgotten.
- **Comparing the members' logs through etcd's API** is not possible. A member without a quorum serves no client, and
  once it runs it votes. Running `--force-new-cluster` on a copy of the folder drops the entries whose commit is not
  recorded yet, which are just those in question. So `wal.rs` still reads etcd's log itself, and `store-member` refuses
  releases of etcd other than 3.4 to 3.6.

The earlier design also *wrote* into etcd's log, in order to restart from a lone disk. Now empty members vote for the
survivor instead, and only on an operator's word. That also made it unnecessary for coordinators to tell waiting members
what they had seen.

## What the model and the tests found

[The model](../testing/model/src/quorum.rs) has under 400,000 states for each kind of fault, and takes a few seconds. Our
first version was wrong in five ways:

| found by | fault | remedy |
|---|---|---|
| the model | Two members were removed at once. Two of the remaining three could then commit alone. | A missing member is added back before another is removed. |
| the model | Two members decided to start, and stalled. A member with an old disk thought that they were still waiting, and made a second quorum with them. | A member announces that it is starting, and then asks the others once more. |
| a test | An etcd that has yet to replay its log lists no members. Four empty ones took it for the founder of a new store, and tried to found it too. | A founder must list all five. |
| a test | A member is silent while its wrapper starts etcd. The next one then changed the membership, and the first exited. | The next waits until the last one added has the log. |
| random faults | A member that is catching up lists past members too. A new one that asked it exited, in two of three runs of 100 s. | All must agree on the list first. Then none did in four runs, with 125 faults in all. |

Each of those random faults killed two, three or all members, wiped two, or rolled one back. The test checked that the
revision which a writer saw never fell.

**A wrong guess** was that a log with a bad last record could rank below every sound log. After a real power cut, that
is an ordinary torn write, and with two machines gone the store needs that member. We now tell a torn write from damage
as etcd does, by a sector of zeros.

## The coordinators' guard

Every write to the store increments a counter, and nodes remember the highest value that they have seen. A standby
coordinator used to take over once *one* node had told it that value, and its own writes soon hid any gap in the
counter.

A standby that has heard the active coordinator in the last 1.6 s still does that, so an ordinary takeover is no slower.
Any other standby first asks all nodes ([`standby/store_check.rs`](../crates/coordinator/src/standby/store_check.rs)), which costs 0.15 s if one
is silent. If it finds that the store is behind, it waits rather than exits. So `status` can say what is wrong, and the
coordinator goes on by itself when the right log is back.

## Failover

Our etcd client now asks the next member after 25 ms instead of 100, for as long as an election takes. The table has the
slowest append, in ms, while the leader was killed or paused. Each cell is the median and range of eight runs of the
example [`appends`](../crates/metastore/examples/appends.rs).

| election timeout | killed | paused |
|---|---|---|
| 250 ms, with the old client and three members ([earlier runs](etcd.md#failover)) | 405 (307 to 409) | 405 (404 to 406) |
| 250 ms | 302 (267 to 364) | 305 (289 to 565) |
| **150 ms** | 188 (168 to 226) | 183 (167 to 212) |
| 100 ms | 138 (115 to 155) | 159 (107 to 190) |

No setting had a needless election in 18 s of appends. We chose 150 ms for its slack, since a leader sends no heartbeat
while it syncs, and a silent master is declared dead only after 350 ms anyway.

Appends now go to the leader, which saves a round trip between machines. On loopback that does not show: the median was
7.0 to 8.6 ms, against 7.6 to 9.8 ms through a follower. We also tried counting a new coordinator's first ping towards
the verdict on a master that fell silent together with the old coordinator. That should save 50 ms of about 550, but the
runs could not show it, and we did not keep it.

## Recovery while members fail

These runs had 24 nodes and 15,000 requests a second. Other work held up even the load generator by 50 to 100 ms, so the
times are upper bounds.

| killed at once | until every key was back, in ms |
|---|---|
| two members, the active coordinator and two masters | 181, 334, 877 |
| the active coordinator and a master | 259, 335, 365 |
| a member, while a master is cut off | 598, 664, 820 |
| a master alone | 113, 176, 181 |

A master that was cut off alone took 457 and 493 ms, under less traffic.

## Limits

- A member that has joined anew votes within about a second. But in one join of four, it served no client for another
  5 s. etcd seems to lose its first attempt to publish the member's address, and repeats it only then.
- These runs used only etcd 3.4.23.
- In etcd's database file only our own records are checked, by a checksum that each carries and by their numbers
  ([why](bugs/store-record-vanishes.md)).
