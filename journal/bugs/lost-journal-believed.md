# Heads counted as whole although their journal was missing or provably damaged

**State:** fixed.

**How it showed.** By reading. Such heads may lack confirmed writes, and two of them could set a log's end too early.

**Cause.** Start-up replayed whatever records it found, and drew no conclusion from those that it did not.

**Fix.** A journal is lost if it is missing, short or unreadable, or has a sound record behind an unsound one. The open heads that needed it, and that nothing else proves whole, are then reported like heads that were not synced at a reboot, which prove nothing.
That is noted in their watermarks before the journal is replaced. Three changes keep a sound disk from being doubted. The journal is now replaced last, when every head is synced and marked as complete.
A head's header says if it never used the journal. And the first sector of each pass is synced first, since a torn first record would look like damage to the pass before.
A record with one flipped bit is mended from its checksum, because `power_is_lost_after_the_journals_have_rotted` demands that such damage costs nothing.
Since the journal now outlasts a start that is refused, the heads' versions are checked before it is replayed into them.

Damage to more than [one bit](last-journal-record.md) of the last record of a pass, or to all of a pass's number, still cannot be told from a torn write. Such a disk has gone back a moment, which is why restarted disks await confirmation.
That damage is outside [the assumption](../../docs/guarantees.md#the-fault-model) that a disk keeps what it has synced. It loses writes only within the limit [`disks-await-confirmation`](../../docs/limits.md#disks-await-confirmation), when an operator has vouched for such disks.

**Tests.** `crates/backup/tests/backup/restarts.rs`, and the unit tests in `journal.rs`.

**Cost.** At most one more sync for each megabyte of journal. Two new fields in a head's blocks, which release `8b5a952` ignores. Keys are unavailable where two such heads were believed before.

**Attacked.** In 1,000 simulated stories with `confirm-disks` off, the power failed under load and most journals were cut short. Three start-ups were then interrupted, on disks that were full or failed reads or writes. No answer was wrong.
By reading: a crash at each step of start-up, a journal that is kept and replayed by a later process, a change of durability between starts, and a head that can be read only later. No way was found for a short head to pass for whole,
beyond the cases above and damage to the very watermark that records the doubt.
