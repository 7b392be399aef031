# etcd with three members: failover, and members that forget

**Summary.** *This was the first design. [five-members.md](five-members.md) has replaced its rule for restarting
members, its timeouts, and its remedy for two empty members.* The coordinators keep their decisions in etcd. Raft
assumes that a member keeps its disk, so a member that returns with an old or empty disk can outvote a commit: in our
test, plain etcd then lost 5 of 10 committed records. We wrote a wrapper, `store-member`, that decides how each member
starts. We also made a coordinator's writes to etcd, its *appends*, safe to repeat, so that it can ask another member
without waiting, and a leader's failure cost about 0.4 s.

All figures are from etcd 3.4.23 with an election timeout of 250 ms, on a shared machine with a load average of about
11.

## Failover

An append carries a random tag, and if its comparison fails, it reads back the place where it would be. So it can be
sent any number of times, and the client never has to decide that a member is dead. After 100 ms it simply asked the
next member as well (71f4ffc). An append usually takes 2 ms. The table has the slowest append of each run of 80, when
the member in use failed.

| the member was | killed | paused |
|---|---|---|
| a follower | 7, 13 ms | 104, 104 ms |
| the leader | 307, 404, 406, 409 ms | 404, 405, 405, 406 ms |

**Our wrong guess** was that extra copies of a request are harmless. With four test suites at once on two cores, copies
of a 300 kB record every 100 ms kept etcd from answering any of them for a minute, in 2 runs of 12. After we let the
interval for records over 16 kB double until one gets through (fbd76a6), that happened in 0 of 12. Such a record waits
longer for a new leader, since its copies go out at 0, 100, 300 and 700 ms.

## A member with an old disk must not outvote a commit

Suppose that two members commit without the third. One of the two gets an old or an empty disk, and returns together
with the third. When we started those two as they were, they served 5 records of 10, in both cases. The tests named
`..._cannot_outvote_a_commit` do this, and they fail in that way when `store-member` is made to start every member
(rule: store-never-goes-back).

Whenever the other members have a quorum, `store-member` replaces a restarted member by a new one, which took 0.16 to
0.26 s. Without a quorum there were two ways to let the best log win:

- **The best member starts alone, with `--force-new-cluster`.** That needs a restart, so it cannot help a survivor that
  is still running.
- **All three members are awaited, and only the best two start.** Their quorum needs both, so Raft elects the better
  log. A running survivor counts as one of the two. We used this one.

To compare logs we read etcd's write-ahead log ourselves, since a member that could be asked would also vote.

Starting alone remained for the case that only one member has a log at all. **It went wrong in the stress runs**, once
in 24. etcd records commits lazily, so `--force-new-cluster` dropped the last entry although the member had applied it,
and the members then gave different answers. We fixed that by first adding a record that commits the whole log
(6324c51), and a test forced that case (a172f2e).

## Two empty members

With two disks wiped and the third member still running, the store stayed down until an operator restarted that member.
[The audit](audit.md) failed on this in every run.

**The obvious fix, to restart the survivor automatically, is not safe.** The other two may have committed without it,
and it cannot tell that from their having died when it last heard them. To show that, we cut one member off, let the
others record a recovery (6 commits), and took their disks:

| then | result |
|---|---|
| the third is restarted, with the coordinators alive or restarted | the store goes back, and the coordinators stop for good: "its counter is 10, but has been 16" |
| everything waits, and one disk comes back after 15 s | all is served |

After such a restart a returning disk is no use, since a member is wiped when it joins. The nodes remember the store's
highest counter, but that was only a second guard. The code showed that a standby coordinator took over once *one* node
answered, and that its own writes then raised the counter past the gap. And some records are told to one master only,
such as the lowest segment that may end its log, so their loss could go unnoticed.

**So the store healed itself only on proof.** Only coordinators use the store. A coordinator whose request was turned
away by a waiting member told that member the highest counter that it had seen (`testimony.rs`, since removed). If all
coordinators had done so, and the survivor had applied that much, then whatever it lacked had never been acted on. One
empty member then started under the identity that the survivor knew, and elected the survivor. The other joined anew.
Nothing was restarted, and no second cluster was founded.

On an idle cluster with TLS, where a node died together with the two members, a coordinator was active again after 5 s.
Most of that was two requests timing out. The new tests passed 62 runs of 62, 32 of them four at a time on two cores, at
a load of up to 120. `a_running_member_that_missed_a_commit_is_not_elected` failed without the comparison of counters,
and also if a silent coordinator was passed over.

**The two empty members could also block each other.** On two crowded cores, a member exited or hung in 2 runs of 180.
Both had been added to the survivor at once, so that one had a stale list of members, or each waited for the other's
answer. We made them join in the order of their names (564cbe5), and then 0 runs of 300 failed. We had first blamed a
follower that lagged, and had made a new member wait until all the others list it. That still failed 1 run of 90. The
wait stayed, since the second member to join asks the first, which has only just started.

**One case was left to the operator.** A coordinator keeps nothing on disk, so one that has restarted since it last read
the store cannot say what it acted on. It may have taken over, written to the two lost members alone, and acted. That
includes the usual layout, in which two lost *machines* take two coordinators with them. No survivor need then know of
the last commit. To close that gap, each commit would have to reach three machines before it is acted on, even while a
member is down. That takes five members, or the nodes as a second record of the counter.

## Limits

- A member that *restarted* while the other two had lost or old disks was believed without proof, because that is what a
  power cut looks like, and no coordinator could then give any. If it had missed a commit, only the nodes' counter was
  left as a guard.
- Only the write-ahead log was checked. Damage to etcd's database file alone went unnoticed in a member that started on
  it.
