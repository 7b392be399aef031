# What a lost commit began must never be served

**Summary.** The store can lose a commit of which fewer than three machines have heard. Release 0.1.0 defended against such a commit's logs and
assignments by their ids: it fenced the next 1,000 ids of logs, and skipped as many ids of both kinds. That left two known bugs. Two rules now replace the
fenced range and the skipping of assignments: a backup opens a head only for a log that its map has, and a takeover after an outage ends every log whose node
cannot vouch for the store. Both expected failures are gone.

## The problem

- A log that began after a takeover which was itself lost had an id beyond the fenced range, so backups served it ([the bug](bugs/counter-reached-again.md#what-is-still-open)).
- The ids of assignments have 32 bits, so the skipping stopped at 2^30, and a lost id could then be used again ([the bug](bugs/log-id-reused.md)).
  By reading, 1,000 was no sound bound either, since one commit can make up to 16,384 assignments.

## Logs

| option | verdict |
|---|---|
| Fence a wider range. | The lost takeover's skip is as wide. |
| Fence all higher ids, and lift that at the next join. | An earlier prototype. The log was served after the lifting. |
| Fence all higher ids for good, but for those in the map. | Not built. A backup forgets its fences when it restarts, and each join would send the whole list to the replication thread. |
| **Never open a head for a log that the map lacks.** | Chosen. It needs no request from a coordinator and no lifting, and survives a restart. |

A new master's first `Open` can be ahead of the map, so the backup keeps each sender's last one until the next map. The check scans the members once for each head.
Nothing is checked for appends, which need an open head. `a_log_that_began_after_a_lost_takeover_is_not_served` is the former expected failure.

The ids of logs are still skipped, because a silent backup may come back with a head of a lost log. The distance was from 1,000 to 2,000, so a takeover that
followed a lost one would reach the lost log's id within 1,000 joins about half of the time. It is now up to 2^24. The cost is ids of eight digits after a restart of all coordinators.

## Assignments

An entry is told apart by its log *and* its assignment's id. So a lost id does harm only if it goes to the same log again. That log's node knew of the lost commit.
If it answers and is sure of its memory, the store is found out. If it is silent, the takeover already ended its log. That left a node that has lost power and answers with a doubt.

| option | verdict |
|---|---|
| Skip only if some node is in doubt, without a cap. | Not built. It puts the end off, and 1,000 is still no bound. |
| End the log of every node that has restarted. | Not built. After a restart of everything, no member would be left as a witness. |
| **End the log of each node that has restarted and is in doubt.** | Chosen. Those are at most two machines, or no takeover happens, and their logs were about to end anyway. |

The coordinator also takes a report on an assignment only from its owner, which it had not checked. An operator who vouches for the store, or sets `confirm-disks off`, says that no commit is lost, and no log is ended then.

**A wrong guess.** The first tests of both rules failed after their assertions had held. The simulator's observer follows maps by their version, and so ignored the maps that came after a store had gone back.

## What a review tried

| attack | result |
|---|---|
| Taking both rules out, and the wider skip, all at once | Each one's test fails. |
| Ids of logs above 2^24, which two restarts can now bring | By reading, nothing breaks. The announcer shifts an id by 40 bits and so drops the high ones, but needs only that two processes differ. |
| The other uses of an assignment's id, in watches and cursors | By reading, each is compared only within one log's life. |
| An operator who vouches for a store that has lost a commit | By reading, 0.1.0 still skipped the ids then, and now nothing guards them. The guarantees already exclude that case. |
| The assertions of a recovery's phases, of the proof, and that writes outrank sources, which now stop release builds | By reading, no order, lost end or stored end without its highest number reaches one. Only a recovery writes its log's end, and none acts while its record is being written. The test suite's quiet, random and wide seeds met none. |
| `wait-for-members` of 1 s, with the old wait put back | Its test fails. |
