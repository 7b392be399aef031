# One misplaced write on one disk could win over two sound replicas

**State:** fixed. What this page leaves open needs a process from before release 0.1.0, which is [now refused](../old-releases.md).

**How it showed.** `disk/misplaced_entries` and the audit's `misplaced-write`. After a power cut, a key had the value before its last saved `SET`.

**The cause.** Entries beyond the watermark were believed on their own checksums, and the longest replica won unchecked.

**The fix.** A replica whose sequence numbers do not rise proves nothing. And before the longest replica is taken, its backup must show that it begins with the bytes of the next longest. If it differs from both others while they agree, it is outvoted. If the answers do not single out one faulty disk, the keys stay unavailable.

**The tests.** `a_longer_replica_with_a_misplaced_record_is_outvoted` loses a write with the mutant `SkipPrefixCheck`. `entries_that_repeat_are_out_of_order` checks the other half.

**The cost.** After a power cut, replicas of different lengths cost one more read of the head. There are two new messages, which release `8b5a952` drops.

**Before the feature level is raised.** At first the messages were sent only at level 4, so a cluster that was upgraded but could still be rolled back kept the bug. Now a backup is asked whenever its build and the coordinator's support
that level ([compatibility.md](../../docs/compatibility.md#feature-levels)). From a backup of `8b5a952`, the coordinator fetches the bytes that follow the shorter replica, and sees whether they extend its checksum to the longer one's (`prefixes.rs`).
That costs the network the unsaved tail once for each shorter replica. The tests are in the simulator's `upgrades.rs`, and `a_misplaced_record_is_outvoted_on_a_backup_of_8b5a952` was an expected failure.
With real nodes of `8b5a952`, `disk/misplaced_entries` gives the saved value under this coordinator, and the one before under that of `be3a1d5`.

**Under a coordinator of `8b5a952`,** which takes the longest replica unchecked, the backups of this build compare among themselves (`comparisons.rs`). That coordinator proves no end by restarted backups while one of them lists the head as closed.
So a backup lists its unproven head that way, and sends the seal to the other two, whose answers have their lengths. If its own replica is the only longest, it checks that it begins with the next. It then lists the head as open again, or as damaged if the other two agree against it.
If they do not agree either, the end stays unproven. A node does this below feature level 4, from its admission until a ping shows a later coordinator. No message has changed.
The tests are in the simulator's `misplaced.rs`, where `a_misplaced_record_is_outvoted_under_a_coordinator_of_8b5a952` was an expected failure. It and the test of a takeover by that release fail without the fix.

On real processes, a saved record was cut out of the one replica that also had an unsaved one. Under a coordinator of `8b5a952`, the key had its older value in three runs of three with nodes of `be3a1d5`.
It had the saved one in all six with this build, on all nodes or on the faulty one alone. Six nodes under that coordinator were also killed together eight times under load, and lost their notes. No write was lost.

That costs such a recovery a round trip among the backups and up to five more inventories from each, since the coordinator does not ask again (`a_comparison_among_backups_outlasts_lost_messages`). In those runs all keys were back after 0.3 to 0.6 s, against 0.2 to 0.6 s.
Under that coordinator, such an end now also waits while the head's backups cannot reach each other.

**If the faulty backup is old too,** no message makes it withdraw a file that passes its own checks. But a new backup with a shorter replica fetches the bytes beyond its own, as the coordinator does, and lists its head as closed for as long as they do not fit.
The keys then stay unavailable until a coordinator is upgraded, which outvotes the record (`a_misplaced_record_does_not_win_if_its_backup_and_the_coordinator_are_of_8b5a952`, which was an expected failure). On real processes with one new backup, the key got `-UNAVAILABLE`, and a sound tail of 700 kB passed.
That costs the network the unsaved tail once for each shorter replica. And if the misplaced record is in that shorter replica, the keys also wait for the upgrade, although the old coordinator would have chosen rightly.

**What is left.** The longest replica still wins unchecked if the coordinator runs `8b5a952` and none of the head's backups runs this build (`known_bug_a_misplaced_record_wins_if_all_its_backups_and_the_coordinator_are_of_8b5a952`). Only old code then takes part in the proof.
Under a coordinator of `be3a1d5`, backups do not compare, so it wins if its own backup runs `8b5a952` (`known_bug_a_misplaced_record_on_a_backup_of_8b5a952_wins_under_a_coordinator_of_be3a1d5`, in which a mutant stands for that coordinator). Its seal looks like that of this build, whose recoveries must not wait for an absent backup once an operator has vouched for the disks.
For the same reason, a backup that has had pings from a later coordinator does not compare until it gets one from the old. If that holds for every new backup of the head, the record wins (`known_bug_a_misplaced_record_wins_if_the_only_new_backup_misses_an_old_coordinators_pings`).

**What else was tried.** The order of the numbers alone misses a later or foreign entry in the last place. Taking the shorter of two replicas would trust a disk that has gone back.

**Attacked.** The test had stopped reaching the check once heads without a journal were doubted, and [was mended](../changed-fault-tests.md). The rest was only read. The part of the longest replica beyond the next longest is still checked only by its entries' checksums and order. No saved write can be there unless a second disk is at fault.

**Attacked below feature level 4** (89914279). By reading, we found no question that a recovery could wait on after a rollback: an old backup is never asked, and its answers die with its incarnation.
The [runs with the real `8b5a952`](fast-clock-joins.md) crashed all processes of mixed clusters many times, and each cluster healed. They cut no power and misplaced no record.

**The fetch was attacked,** and could keep keys unavailable for good. At first it read the whole prefix, and repeated its request every 100 ms. Once the answers to all recoveries took longer than that, the repeats filled the coordinator's link.
Twelve real nodes of `8b5a952` with heads of 6 MB were killed together. With 1 Gbit/s to the coordinator, 108 MB were sent and the keys were served after 2.3 s. With 100 Mbit/s, 1 GB was sent, and half of the logs had no end after 80 s.
Now only the tail is read, and each repeat doubles the pause, up to 1.6 s. The same run sent 51 kB, and took 1.2 s. With tails of several chunks it took 2 s, and 12 s at 10 Mbit/s. The two unit tests in `prefixes.rs` cover this.
The recoveries also ended when two backups were killed, upgraded or paused in the middle of the fetches, and when the coordinator was restarted. The coordinator never used more than 15 MiB. `disk/misplaced_entries` still gives the saved value.

**The check by the tail was attacked** by reading, and held. It is as strong as a checksum of the prefix, provided that the replica's checksum covers the bytes on its disk. A restarted backup of `8b5a952` works it out from the whole file, and takes none from a watermark.
A fetch is never empty, and a late or repeated chunk is ignored. A tail that is misread gives a false "no", as a misread prefix did before. The scripts with old backups passed in 150 new seeds each.

**The comparison among backups was attacked** (0e7485d5, ce47ca9f), and had a hole. A backup whose replica was proven whole did not compare, but a coordinator of `8b5a952` does not know of that proof.
So if the processes were only killed, and the faulty backup was old, the record still won beside two new backups. Real processes gave the older value in two runs of two. Such a backup now compares too, and the key got `-UNAVAILABLE` in both runs.
`nor_does_it_if_the_sound_backups_have_kept_their_notes` fails without that. Below feature level 4, this can cost a later coordinator up to a heartbeat, if a restarted backup must prove an end alone and has had no ping yet.

The rest held. That coordinator reads "closed" only where all three backups have restarted and have answered it, so the listing can delay an end but cannot choose one. A backup that has kept running proves the end as before (`a_crash_is_recovered_in_time_although_a_comparison_cannot_end`).
Seven real nodes of three builds ran under load and under that coordinator. Two were killed or paused at once, all were killed with and without their notes, two returned late, and coordinators of the three builds took turns. No write was lost in 24 rounds, and all keys were back within 0.9 s.
We kept the wait for backups that cannot reach each other. It needs all three to have restarted, it ends with the partition, and a backup that gave up would let the record win.
With an unsaved tail of 1 MB on an old backup, and one slow link for all three, the key was back after 0.8 s at 40 Mbit/s and 2.1 s at 20 Mbit/s, against 0.3 and 0.5 s at 5fccc5cf. The comparison took 4 s at 10 Mbit/s and 13 s at 5 Mbit/s, and over 30 s at 2 Mbit/s.
At 10 Mbit/s and below, the link stayed full after the end was proven, and the key was not served in the 25 to 120 s that we waited. That was so at 5fccc5cf too, and with this build on every process. [Repeated fetches for the copies of the end](fetches-fill-a-slow-link.md) fill it.

**The comparison of whole replicas was attacked** (c973a552), and held. In the simulator, below feature level 4, a master and up to all of its backups crashed under load, and one to three backups returned within 0.3 s.
Under this coordinator the key was served within 0.6 s of the crash, also if one backup had to prove the end alone, the active coordinator died too, or half of that backup's pings were lost.
If all of its pings were lost for 3 s, the key was served at most 0.2 s after they came through again. So the wait has no limit of its own, but it lasts only while a node can join and yet gets no ping.
Under an old coordinator, it took up to 1.5 s with a quarter of the pings and inventories lost. The wait for three restarted backups that cannot reach each other now also applies if they have kept their notes.

Two to seven of seven real nodes were killed under load, in 72 rounds, under coordinators of the three builds. No write was lost. All keys were back within 0.3 s after two deaths, and within 1.5 s if all nodes returned within half a second.
If most nodes died and some stayed away, it took about 5 s, as with 5fccc5cf and `be3a1d5`. That is the [wait for the nodes of an outage](../../docs/guarantees.md).
Under a coordinator of `8b5a952`, an end stayed unproven if two of its backups had restarted and the third stayed away. It did so with nodes of that release too.
