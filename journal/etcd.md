# etcd: failover, and members that forget

This describes the first design, with three members. [five-members.md](five-members.md) has what replaced its rule 11, its
timeouts and its remedy for two empty members.

All figures are from etcd 3.4.23 with a 250 ms election timeout, on a shared machine (load about 11).

## Failover
An append carries a random tag, and reads back its place if its comparison fails. So it can be sent any
number of times, and the client never has to decide that a member is dead: after 100 ms it asks the next
one as well (71f4ffc). An append usually takes 2 ms. The slowest of each run of 80, when the member in use failed:

| the member was | killed | paused |
|---|---|---|
| a follower | 7, 13 ms | 104, 104 ms |
| the leader | 307, 404, 406, 409 ms | 404, 405, 405, 406 ms |

**A wrong guess:** that extra copies are harmless. With four test suites at once on two cores, copies of a
300 kB record every 100 ms kept etcd from answering any of them for a minute, in 2 runs of 12. Now the
interval for records over 16 kB doubles until one gets through (fbd76a6): 0 of 12. Such a record waits
longer for a new leader: its copies go out at 0, 100, 300 and 700 ms.

## Rule 11
Two members commit without the third. One of the two gets an old or an empty disk, and returns with the
third. Started as they are, these two served 5 records of 10, in both cases. The tests named
`..._cannot_outvote_a_commit` do this, and fail like that when `store-member` is made to start every member.

`store-member` replaces a restarted member whenever the others have a quorum, which took 0.16 to 0.26 s.
Without a quorum there were two ways to let the best log win:
- *The best member starts alone, with `--force-new-cluster`.* That needs a restart, so it cannot help a
  survivor that is still running.
- *All three are awaited, and only the best two start.* Their quorum needs both, so Raft elects the better
  log. A running survivor counts as one of the two. This is the one in use.

Comparing logs means reading etcd's WAL ourselves, since a member that could be asked would also vote.

Starting alone remains for when only one member has a log at all. **It went wrong in the stress runs**, once
in 24: etcd records commits lazily, `--force-new-cluster` dropped the last entry although the member had
applied it, and the members then gave different answers. Now a record that commits the whole log is added
first (6324c51), and a test forces that case (a172f2e).

## Two empty members
With two disks wiped and the third member still running, the store stayed down until an operator restarted that one. The
[audit](audit-first-version.md) failed on it in every run.

**The obvious fix, restarting it automatically, is not safe.** The two may have committed without it, and it cannot tell that from their
having died when it last heard them. We cut one member off, let the others record a recovery (6 commits), and took their disks:

| then | result |
|---|---|
| the third is restarted, with the coordinators alive or restarted | the store goes back, and the coordinators stop for good: "its counter is 10, but has been 16" |
| everything waits, and one disk comes back after 15 s | all is served |

After a restart a returning disk is no use, since it is wiped on joining. And the nodes' counter is only a second guard. From reading the
code: a standby takes over once *one* node answers, and its own writes then raise the counter past the gap. A raised
floor is told to one master only, so the loss of that record can go unnoticed.

**So it heals only on proof.** Only coordinators use the store. One whose request is turned away by a waiting member tells it
the highest counter that it has seen (`testimony.rs`). If all have, and the
survivor has applied that much, whatever it lacks was never acted on. One empty member then starts under the identity
that the survivor knows, and elects it; the other joins anew. Nothing is restarted, and no second cluster is founded.

On an idle cluster with TLS, where a node died with them, a coordinator was active again after 5 s. Most of that is two
requests running out of patience. The new tests passed 62 runs of 62, 32 of them four at a time on two cores, at a load of
up to 120. `a_running_member_that_missed_a_commit_is_not_elected` fails without the comparison, and also if a silent coordinator is passed over.

**What is left to the operator, and why.** A coordinator that has restarted since it last read the store cannot say what it acted on, and
keeps nothing on disk. It may have taken over, written to the two lost members alone, and acted. That includes the usual
layout, in which two lost *machines* take two coordinators with them. No survivor need then know of the last commit. To
close that, each commit would have to reach three machines before it is acted on, even while a member is down: five members,
or nodes as a second record of the counter.

## Limits
- A member that *restarts* while the other two have lost or old disks is believed without proof, as after a power cut,
  when no coordinator could give any. If it had missed a commit, only the nodes' counter is left.
- Only the WAL is checked. Damage to etcd's database file alone goes unnoticed in a member that starts on it.
