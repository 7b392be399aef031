//! The deliberate bugs, and which of them is on.

listed_enum! {
    /// A deliberate bug. The rules are numbered as in `ARCHITECTURE.md`.
    Mutant {
        /// A reply is sent before the entries that it wrote or shows are saved.
        ReplyBeforeSaved,
        /// A reply waits for its own writes, but not for the entries that it read.
        ReadShowsUnsaved,
        /// A read is answered from what is saved, although its own connection has a write waiting.
        SavedReadPassesOwnWrite,
        /// A read is answered from an entry that a write replaced while the slot was being
        /// replayed.
        SavedReadTrustsReplay,
        /// (rule: appended-is-never-refused) a request that was appended to a log that died is told that it had no effect.
        RefuseAfterAppend,
        /// (rule: only-settled-keys-are-read) a key is served during replay before it is final.
        ServeBeforeFinal,
        /// A key is shown as expired without a tombstone, so a slower clock can revive it.
        ExpiryWithoutWrite,
        /// The sweep deletes keys a day before they expire.
        ExpireEarly,
        /// The pages of a collection that is gone are never freed.
        KeepDeadPages,
        /// A dead node's slots wait until that node is back.
        AwaitTheDead,
        /// A key that expired without a write is left to its next owner's own clock.
        IgnoreExpiryWatermark,
        /// A `WATCH` passes although its slot has been with another owner.
        WatchOutlivesAssignment,
        /// A script takes a key that is not back yet for one that does not exist.
        ScriptCatchesHold,
        /// A message goes out before the writes that it tells of are saved.
        MessageBeforeSaved,
        /// A batch of messages that arrives twice is delivered twice.
        DeliverRepeats,
        /// A channel's new home takes the subscribers that it has heard of for all that there are.
        NewHomeKnowsAll,
        /// `ONCE` runs a request again although it has a receipt.
        DuplicateRunsAgain,
        /// Receipts are dropped without raising the slot's expiry watermark.
        ForgetWithoutDedupWatermark,
        /// The change that makes a branch fold its tally is left out of its counts.
        FoldedTallyLosesChange,
        /// A member that gets a new score keeps its old rank too.
        OldScoreStaysRanked,
        /// A tombstone is dropped while the log on disk still holds a value that it hides.
        TombstoneDroppedEarly,
        /// A tombstone is dropped while a recovery would still read its slot's sources.
        TombstoneDroppedWithSources,
        /// A write is confirmed once two backups hold it.
        OkAfterTwoBackups,
        /// A master answers reads although its lease has run out.
        ReadWithoutLease,
        /// Half of the journal is overwritten before the files that it names are synced.
        ReuseDirtyJournal,
        /// A head keeps the name of its spare file after a loss of power.
        ForgetRenaming,
        /// The journal's replay blanks a head's blocks again, and so undoes its close.
        ReplayBlanks,
        /// A master goes on serving slots that it has migrated.
        ServeWhileMigrating,
        /// A master migrates slots before its last writes to them are saved.
        MigrateBeforeSaved,
        /// A dead log's entries are served while the recovery master that handed them on has yet to
        /// migrate its own writes.
        SettledBeforeMigrated,
        /// (rule: fixed-backups) a head ends with all that was sent to it, which then passes for saved.
        KeepUnsavedTail,
        /// (rule: close-before-count) a new head counts without waiting for closes or the min open segment.
        HeadCountsAtOnce,
        /// (rule: close-before-count) closing the last head that counted is enough, although a later one was abandoned.
        CountPastAbandonedHead,
        /// (rule: wait-out-the-lease) a head that does not count yet gives a lease without the old one's backups.
        LeaseFromNewHeadAlone,
        /// (rule: close-before-count) the old head is closed before the new one is open.
        CloseBeforeOpen,
        /// (rule: close-before-count) a dead master is told that its min open segment was raised.
        RaiseDeadMinOpenSegment,
        /// (rule: close-before-count) recovery believes a head below the min open segment.
        IgnoreMinOpenSegment,
        /// (rule: digest-defines-log) a replica is used although it does not match the digest.
        BelieveAnyReplica,
        /// (rule: digest-defines-log) a log is replayed without the segments that cannot be found.
        IgnoreMissingSegments,
        /// (rule: digest-defines-log) a digest drops entries whose replacements are not saved yet.
        PublishBeforeSaved,
        /// (rule: proof-of-end) a restarted backup's open replica proves the end alone.
        TrustRestartedReplica,
        /// (rule: proof-of-end) old disks are believed although their master had saved more.
        IgnoreDurableMark,
        /// (rule: proof-of-end) restarted backups are believed without the confirmation that was asked for.
        SkipConfirmation,
        /// (rule: proof-of-end) a head is confirmed beyond its watermark, so that a cut can pass for its end.
        LateWatermark,
        /// (rule: proof-of-end) an unsynced head is believed after a reboot.
        TrustHeadAfterReboot,
        /// (rule: proof-of-end) the newest head that can be found is the end, although it is closed.
        ClosedHeadIsEnd,
        /// (rule: end-recorded-first) the end is recorded without being brought to three copies.
        RecordEndUncopied,
        /// (rule: end-recorded-first) a clean stop does not wait for its heads to be synced and marked.
        StopWithoutCheckpointing,
        /// (rule: end-recorded-first) replicas are freed before the min open segment has passed them.
        FreeAboveMinOpenSegment,
        /// (rule: seal-survives-restart) a sealed log's heads stay open.
        AppendAfterSeal,
        /// (rule: seal-survives-restart) a backup takes appends for a head that an earlier process opened.
        AppendAfterRestart,
        /// (rule: seal-survives-restart) a backup takes an open that was meant for an earlier process.
        OpenFromEarlierIncarnation,
        /// (rule: wait-out-the-lease) a new owner does not wait for the old lease to run out.
        NoWaitForLease,
        /// (rule: wait-out-the-lease) a refused connection is taken for proof that a process has exited.
        RefusalProvesExit,
        /// (rule: wait-out-the-lease) a watcher's report is applied to whichever process now has the node's address.
        ExitEndsSuccessor,
        /// (rule: wait-out-the-lease) the exit of one source's master ends the wait for the others' leases too.
        ExitLiftsAllFences,
        /// (rule: lease-without-writes) a head with fewer than three backups takes writes.
        WriteWithFewBackups,
        /// (rule: store-before-acting) a min open segment is confirmed before the store has it.
        ActBeforeRecording,
        /// (rule: store-never-goes-back) a coordinator works from a store that is behind what nodes have seen.
        IgnoreOldStore,
        /// (rule: store-never-goes-back) a coordinator that has just started takes over as soon as one node answers.
        TrustStoreUnasked,
        /// (rule: entries-carry-their-epoch) replay takes entries of any assignment.
        ReplayOtherAssignments,
        /// A new owner does not number its writes above its sources'.
        ReuseSequenceNumbers,
        /// A recovery master's recovery masters read its log, but not its sources.
        ForgetEarlierSources,
        /// Sources are dropped before the owner's log has copies of their entries.
        DropSourcesEarly,
        /// Earlier sources stay unread although the master that had them in memory has died.
        SkipSourcesForGood,
        /// (rule: free-only-when-told) a backup frees a log because its map shows no master for it.
        FreeWhenMapLacksLog,
        /// (rule: free-only-when-told) a log is retired while it is still a source.
        RetireSources,
        /// (rule: fixed-backups) two backups of a segment may be on one machine.
        BackupsShareMachine,
        /// (rule: three-copies) a master chooses its backups without regard to racks.
        IgnoreRacks,
        /// (rule: replicas-are-rechecked) a master counts on replicas whose backup has died since.
        TrustDeadHolders,
        /// (rule: replicas-are-rechecked) replicas are never read back until a recovery needs them.
        NoScrubbing,
        /// (rule: replicas-are-rechecked) nobody replaces the lost replicas of a dead log.
        NoSourceRepair,
        /// (rule: heads-go-first) the disk limit holds nothing back.
        IgnoreDiskLimit,
        /// (rule: garbage-is-bounded) garbage on disk is cleaned only when memory runs short.
        NoDiskCleaning,
        /// (rule: room-for-failures) data grows until each master is full.
        IgnoreGrowthLimit,
        /// (rule: room-for-failures) the room that slots leave behind when they move is filled again.
        LimitOnLiveBytes,
        /// (rule: heads-go-first) copies give way to look-ups and replays even if memory is waiting for them.
        CopiesAlwaysGiveWay,
        /// An owner that hands slots on drops what clients wrote there, with what it had replayed.
        ShedOwnWrites,
        /// A slot's sources are replayed all at once, however short memory is.
        OlderSourcesNeverWait,
        /// A segment whose directory has not come is taken not to hold the key.
        LateDirectoryIsEmpty,
        /// A look-up goes through the segments by their ids, and not by their newest entries.
        SegmentsInOrderOfId,
        /// A look-up ends with the first entry that it finds, which may be the cleaner's copy of an
        /// old value.
        FirstHitWins,
        /// A directory leaves out tombstones.
        NoCellForTombstone,
        /// A look-up takes an entry of any slot epoch.
        HitOfAnyEpoch,
        /// A directory is believed although it is damaged, or was built from other bytes.
        BelieveAnyDirectory,
        /// A block is searched without being checked against the segment's checksum.
        UncheckedBlock,
        /// A block that cannot be read is taken not to hold the key.
        UnreadableIsAbsent,
        /// A key counts as settled although the log had no room for its entry.
        SettleWithoutEntry,
        /// A head's directory lists all that its backup holds, and not only the recorded end.
        LookUpPastTheEnd,
        /// A new owner answers for settled keys although its own lease has run out.
        RestoreWithoutLease,
        /// The sweep expires a replayed entry, although a newer one may still be to come.
        ExpireDuringReplay,
        /// Keys are listed and counted while some of them are not in memory yet.
        ScanDuringReplay,
        /// The scrubber leaves a missing or wrong directory as it is.
        NoDirectoryScrubbing,
        /// Under `Durability::Disk`, a backup confirms a write before syncing it.
        HeldBeforeSync,
    }
}

#[cfg(feature = "enabled")]
thread_local! {
    static ACTIVE: std::cell::Cell<Option<Mutant>> = const { std::cell::Cell::new(None) };
}

impl Mutant {
    #[cfg(not(feature = "enabled"))]
    #[inline(always)]
    pub const fn is_on(self) -> bool {
        false
    }

    #[cfg(feature = "enabled")]
    pub fn is_on(self) -> bool {
        ACTIVE.get() == Some(self)
    }

    /// Assertions stand back then, so that the bug has to show in what clients see.
    pub fn is_any_on() -> bool {
        Mutant::ALL.iter().any(|mutant| mutant.is_on())
    }

    /// Chooses the bug for this thread.
    #[cfg(feature = "enabled")]
    pub fn activate(mutant: Option<Mutant>) {
        ACTIVE.set(mutant);
    }
}
