# An exhaustive model of the log's end and of fencing

**Summary.** When a master is declared dead, the coordinator must find where its log ends, so that no acknowledged write
is lost, and must *fence* it, so that it answers nothing once a new owner does. Our rules for that were partly argued
rather than checked. We also wanted three shortcuts for speed: to time the wait for the old master's lease from its last
renewal, to end the log at the *shortest* trustworthy replica, and to send data to a new segment before the old one is
closed. `testing/model` tries every interleaving of messages and faults within small bounds, in up to 42,486,021 states.
**All three shortcuts are safe, and two disks that have gone back in time lose nothing if the third is sound.** The
model also showed that the rules rested on an assumption which nobody had written down: a master that hears of a
backup's restart has also heard of its own earlier death.

## Terms

A master appends to its newest segment, the *head*, which three backups hold. It *opens* a head on them, and *closes* it
when it moves on. A head *counts* once all earlier heads are ruled out as the log's end, and only then are its writes
acknowledged. An earlier head is ruled out when all its backups have closed it, or when the coordinator has recorded a
higher *min open segment*. Each answer of a backup is also a *grant* of the master's lease. After a death the
coordinator asks every backup to *seal* the log, which is a promise to confirm nothing more. A replica is *unbroken* if
its backup has not restarted since the head was opened. [core-protocol.md](core-protocol.md) has the reasons for this
design.

## What is modelled

The model `fencing` has one master that may change its head at any time, and up to three heads on up to six backups.
Messages are lost, late and repeated. Backups restart on intact, old or emptied disks. The death may be declared at any
time, and any subset of the backups may answer the seal. In every state, three things must hold:

- **Writes survive.** Every end that could be proven holds every write that got an OK, also one that gets its OK after
  the proof.
- **There is one owner.** No lease outlasts the wait that follows from any end that could be proven.
- **An end can be proven** if all backups but one ran unbroken and answered, or if all answered after any restarts with
  at most one bad disk.

Since *every* provable end is checked, a second coordinator would add nothing to that model. `recording` is a second,
tiny model of two coordinators that have proven different ends, copy them, and race to record them in the store.

Time is only an order here. A lease overlaps a new owner exactly if the master requested it after the grant from which
the wait starts. So a run watches one request, each backup keeps one bit, and no clock has to be bounded.

[data/fencing-model.txt](data/fencing-model.txt) lists the bounds that were explored. The tests take 22 s on two cores
of a busy machine. The program `explore` has larger bounds, and its longest run took 188 s on five cores.

## The wrong guess

The first version of the model (8c59f49) passed its tests, and we took the rules to hold. But with all four backups free
to restart, it lost a write in 27 steps. Backup C answers the seal with nothing, and restarts. Only then does the
master, which does not know that it is dead, name C in a new head. The head's other two backups return with old disks.
Now all three have answered, two hold the head open, and the longest replica is too short.

The real system cannot do that, for two reasons that nobody had written down. Cluster maps are applied in order, so a
master that hears of C's restart has heard of its own death. And the coordinator drops the answers that a backup gave
before it restarted. The model now has the first of those as a rule (e143c00), and keeps the counterexample as a test.
Small bounds had hidden it, so run `explore` after changing a rule.

## Each flaw has a counterexample

A *flaw* is a deliberate change to the model's rules, and a test demands that the model catches it. With these flaws, a
write is lost:

| flaw | counterexample |
|---|---|
| `OkAfterTwo` | The third backup proves a shorter end. |
| `OkFromEndedHead` | The next head's list of segments, already sent, lacks the write. |
| `FirstHeadNeedsNoMinOpenSegment` | A log without a min open segment is taken to be empty. |
| `CountAtOnce`, `CountAfterTwoCloses` | A backup that still has the old head open proves it to be the end. |
| `CountPastAbandonedHead` | The abandoned head, open on one backup, is proven to be the end. |
| `CountAfterUncountedHead` | Whatever came before the uncounted head was never ruled out. |
| `CountAfterClosingReadOnlyHead` | An old disk shows a head that was opened only for its lease as open again. |
| `FreeAboveMinOpenSegment` | Two old disks show a head open, and the sound one has freed its closed replica. |
| `NameIncarnationFromAfterDeath` | This is the wrong guess above. |
| `ConfirmDataAfterSeal`, `ConfirmCloseAfterSeal` | A sync that ends after the backup has answered the seal earns an OK for a write past the end. |
| `ResumeAfterRestart`, `OpenInAnyIncarnation` | The proving backup restarts, forgets its seal, and takes appends. |
| `MinOpenSegmentMovesAfterDeath` | A head starts to count after the end was settled without it. |
| `IgnoreMinOpenSegment` | A head that only the min open segment had ruled out is proven. |
| `RestartedProvesAlone`, `ShortestOfRestarted` | One old disk sets the end. |
| `TwoAnswersSuffice` | Two old disks set the end, while the sound one is slow. |
| `OneOpenSuffices` | One old disk sets the end, beside two empty ones. |
| `IgnoreClosed` | Two old disks outvote the one that saw the close. |

With these, a lease outlasts the wait:

| flaw | counterexample |
|---|---|
| `LeaseFromTwo`, `RenewAfterSeal` | The lease is renewed after the proving backup's last grant. |
| `LeaseFromAnswer` | The lease starts after a grant that it rests on. |
| `LeaseBeforeCounting` | The lease comes from a head that recovery need not seal. |
| `RenewEndedHead` | The old head is renewed after the opening of the new one, from which the wait is timed. |
| `OpenIsNoGrant` | A backup of only the new head reports no grant, while the old head's lease runs. |
| `StartIsNoGrant` | The backups restart and forget their grants. |

With these, no end can be proven:

| flaw | counterexample |
|---|---|
| `MinOpenSegmentBeforeOpen`, `CloseBeforeOpen` | The old head is ruled out and the new one is nowhere. |
| `DataBeforeOpen` | Data on one backup rules out the old head, and one restarted replica cannot prove the new. |
| `ReadOnlyHeadNeedsBoth` | One empty disk of two blocks the proof for good. |

In `recording`, the flaws `ServeUnrecorded` and `OverwriteRecord` serve two different ends. `RecordUncopied` serves an
end without its three copies. So does `CopyShortens`, in which the losing coordinator's late copy replaces the winner's.
With `TakeOverWithoutWait`, a coordinator that finds the end recorded lets new owners serve while the old lease runs.

Two variants are different. `ThreeBadDisks` shows [a known limit](old-disks.md): two old disks and an empty third are as
bad as three old ones. `IgnoreLaterData` has *no* counterexample. So the part of the rule *proof-of-end* that it
removes, that no backup may show that the log went on, is only a second guard.

## What is left out

The model leaves out clock drift, `--durability memory`, and cleaning and freeing beyond one flaw. It leaves out the
search for the log's other segments, heads with one backup, two processes under one name, accepted losses, and all that
follows the replay. It treats receiving, syncing and confirming as one step. It tells states apart by 64-bit hashes, so
a run of 40 million states has about one chance in 20,000 of skipping some.

Those gaps are where reading the code against the model [found bugs](core-protocol.md#what-the-reasoning-missed)
(fd9328b).

The fuzzer for replica files (`crates/backup/tests/backup/fuzz_files.rs`) found another bug after 7,784 inputs. An entry passes
its checksum wherever it stands, so an open head in which whole entries had moved was believed. A head's file starts
with a *watermark*, which records its length. The watermark now also has the checksum of all that it covers, and a head
that fails that checksum vouches for no records. The price is that an accepted loss no longer keeps such a head's sound
beginning. Records past the watermark still rest on their own checksums alone. They are at most about a heartbeat's
worth, unless the watermark's block is destroyed too.
