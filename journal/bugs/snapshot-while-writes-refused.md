# No snapshot could be taken while too few machines were left for writes

**State:** partly fixed. It is open for a slot with an unsaved write from during its replay (`known_bug_a_snapshot_waits_for_an_unsaved_write_from_during_a_replay`), and beyond 64 MiB of copies.

**Who found it.** An independent test of the operator's tools (`operator/snapshot_while_writes_refused`).

**How it showed.** Two of five machines failed under load. Keys could be read, but `snapshot` waited for 120 s and failed.

**Cause.** Every reply of `CAPTURE` waited until all of the log was saved, and the writes that had been in flight never were.

**Fix.** A capture shows its slot as it is saved, with the entries that unsaved writes have replaced, which the undo log names. The changes that follow stop at the last saved record, and so does [the instant](../instants.md).
A bound on numbers for the whole log would have been simpler, and wrong: a replayed entry can have a higher number than an unsaved write to another slot. The script's snapshot now takes 1 s.

**Below level 8,** a slot with an open promise still waits.

**Cost.** The first step in a slot with unsaved writes goes through the undo log.

**Test.** `a_snapshot_gets_what_is_saved_and_waits_for_nothing_else`.

**The second fix.** An independent test of the first, `snapshot_hangs_after_cleaning`, overwrote keys in pipelines while one of four nodes died. In 5 of 10 runs the snapshot still hung, because the cleaner had taken a saved value that an unsaved write replaced.
The undo log now copies such values aside before the cleaner takes their buffer, and as they are replaced in a buffer that it has taken.

That costs a pass over the undo log for each job of the cleaner, and up to 64 MiB outside the log's memory. The log's model now fails if a capture has to wait.
