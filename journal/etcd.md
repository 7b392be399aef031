# etcd: failover, and members that forget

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

## Limits
- With two disks empty and the third member still running, an operator must restart that one too.
- Only the WAL is checked. Damage to etcd's database file alone goes unnoticed in a member that starts on it.
