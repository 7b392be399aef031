# An exhaustive model of the log's end and of fencing

Rules 1 to 7 were partly argued rather than checked, and three shortcuts were wanted for speed: starting the
lease wait at the last grant, ending at the *shortest* unbroken replica, and sending data to a new head before
the old one is closed. `testing/model` tries every interleaving within small bounds. **All three are safe, and so
are two old disks.** The rules did have one unstated assumption, below.

## What is modelled
`fencing`: one master that may change head at any time, up to three heads on up to six backups, messages lost,
late and repeated, restarts on intact, old or emptied disks, the floor, a death declared at any time, and seals
answered by any subset. In every state:

- **Writes survive:** every provable end holds every write that got an OK, also one that gets it after the proof.
- **One owner:** no lease outlasts the wait of any provable end.
- **Provable:** there is an end if all backups but one ran unbroken and answered, or if all answered after any
  restarts with at most one bad disk.

Since *every* end is checked, a second coordinator adds nothing there. `recording` is a second, tiny model of
two coordinators with different ends, which copy them and race for the store.

Time is only an order. A lease overlaps a new owner exactly if its request was sent after the grant that the
wait starts from, so a run watches one request and each backup keeps one bit. No clock has to be bounded.

| backups of each head | writes | lease | may restart | states | run by |
|---|---|---|---|---|---|
| 012 | 2 | yes | all | 80,008 | tests |
| 012, 012 | 1 / 0 | no / yes | all | 509,503 / 378,686 | tests |
| 012, 123 | 1 / 0 | no / yes | 2 / 1 | 2,166,282 / 747,858 | tests |
| 012, 345 | 1 / 0 | no / yes | 1 | 260,048 / 820,099 | tests |
| 012, 012, 012 | 1 / 0 | no / yes | none | 1,265,732 / 525,700 | tests |
| 01, 012 | 1 / 0 | no / yes | all | 102,975 / 525,180 | tests |
| 012, 01 | 1 / 0 | no / yes | all | 158,043 / 623,643 | tests |
| `recording` | | | | 1,888 | tests |
| 012, 012 | 1 | yes | all | 16,714,087 | `explore` |
| 012, 123 | 1 / 0 | no / yes | all | 7,612,823 / 8,511,326 | `explore` |
| 012, 345 | 1 / 0 | no / yes | all | 15,965,177 / 42,486,021 | `explore` |
| 012, 012, 012 | 1 / 0 | no / yes | 1 | 17,603,565 / 5,063,477 | `explore` |
| 012, 01, 012 | 1 / 0 | no / yes | 1 | 4,842,505 / 6,841,754 | `explore` |
| 012, 123, 023 | 1 / 0 | no / yes | none | 13,433,978 / 7,847,200 | `explore` |

The tests take 22 s on two cores of a busy machine. The longest `explore` run took 188 s on five.

## The wrong guess
The first version (8c59f49) passed its tests, and we took the rules to hold. With all four backups free to
restart, it lost a write in 27 steps. C answers the seal with nothing, restarts, and only then is named in a new
head by the master, which does not know that it is dead. The other two backups return with old disks. All three
have answered, two hold the head open, and the longest is too short.

The real system cannot do that, for two reasons that nobody had written down: maps are applied in order, so a
master that hears of C's new life has heard of its own death; and the coordinator drops the answers of lives
that have ended. The model now has the first as a rule (e143c00), and keeps the counterexample as a test.
Small bounds had hidden it, so run `explore` after changing a rule.

## Each flaw's counterexample
A write is lost:

| flaw | how |
|---|---|
| `OkAfterTwo` | The third backup proves a shorter end. |
| `OkFromEndedHead` | The next head's digest, already sent, lacks the write. |
| `FirstHeadNeedsNoFloor` | A log without a floor is taken to be empty. |
| `CountAtOnce`, `CountAfterTwoCloses` | A backup that still has the old head open proves it. |
| `CountPastAbandonedHead` | The abandoned head, open on one backup, is proven. |
| `CountAfterUncountedHead` | Whatever came before the uncounted head was never ruled out. |
| `CountAfterClosingReadOnlyHead` | An old disk shows the read-only head open again. |
| `FreeAboveFloor` | Two old disks show a head open, and the sound one has freed its closed replica. |
| `NameLifeFromAfterDeath` | See above. |
| `ConfirmDataAfterSeal`, `ConfirmCloseAfterSeal` | A sync that ends after the answer earns an OK past the end. |
| `ResumeAfterRestart`, `OpenInAnyLife` | The proving backup restarts, forgets its seal, and takes appends. |
| `FloorMovesAfterDeath` | A head starts to count after the end was settled without it. |
| `IgnoreFloor` | A head that only the floor had passed is proven. |
| `RestartedProvesAlone`, `ShortestOfRestarted` | One old disk sets the end. |
| `TwoAnswersSuffice` | Two old disks do, while the sound one is slow. |
| `OneOpenSuffices` | One old disk does, beside two empty ones. |
| `IgnoreClosed` | Two old disks outvote the one that saw the close. |

A lease outlasts the wait:

| flaw | how |
|---|---|
| `LeaseFromTwo`, `RenewAfterSeal` | It is renewed after the proving backup's last grant. |
| `LeaseFromAnswer` | It starts after a grant that it rests on. |
| `LeaseBeforeCounting` | It comes from a head that recovery need not seal. |
| `RenewEndedHead` | The old head is renewed after the new one's Open, from which the wait is timed. |
| `OpenIsNoGrant` | A backup of only the new head reports no grant, while the old head's lease runs. |
| `StartIsNoGrant` | The backups restart and forget their grants. |

No end is provable:

| flaw | how |
|---|---|
| `FloorBeforeOpen`, `CloseBeforeOpen` | The old head is ruled out and the new one is nowhere. |
| `DataBeforeOpen` | Data on one backup rules out the old head, and one restarted replica cannot prove the new. |
| `ReadOnlyHeadNeedsBoth` | One empty disk of two blocks it for good. |

In `recording`, `ServeUnrecorded` and `OverwriteRecord` serve two different ends. `RecordUncopied` serves an end
without its copies, and so does `CopyShortens`, where the loser's late copy replaces the winner's. With
`TakeOverWithoutWait`, a coordinator that finds the end recorded serves under the old lease.

Two variants are different. `ThreeBadDisks` shows the known limit: two old disks and an empty third are as bad as
three old ones. `IgnoreLaterData` has *no* counterexample, so that part of rule 4 is only a second guard.

## What is left out
Clock drift; `--durability memory`; cleaning and freeing, beyond `FreeAboveFloor`; locating the digest's
segments; heads with one backup; two processes under one name; accepted loss; all that follows replay. Receiving,
syncing and confirming are one step. States are told apart by 64-bit hashes, so a run of 40 million has about one
chance in 20,000 of skipping some.

Those gaps are where reading the code against the model found bugs (fd9328b). A repeated Open made an empty,
unbroken replica once a damaged one had been deleted. A close still on its way to the disk at the seal shortened
a replica that had been counted as a copy of the end. A watermark could reach the disk before its records.

The fuzzer for replica files (`crates/backup/tests/fuzz_files.rs`) found another after 7,784 inputs: an entry
passes its checksum wherever it stands, so an open head with whole entries moved was believed. The watermark now
has the checksum of all that it covers, and a head that fails it vouches for no records; the price is that an
accepted loss no longer keeps such a head's sound beginning. Records past the watermark, at most about a
heartbeat's worth unless that block is destroyed too, still rest on their own checksums alone.
