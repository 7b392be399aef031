//! The rare paths, and how often each was reached.

listed_enum! {
    /// A rare path that the simulator must reach.
    Mark {
        DuplicateAnswered,
        ExpiredOnAccess,
        EraBegun,
        SlowReportsAskedAgain,
        OutOfStepWithJuror,
        PatchAppended,
        PatchApplied,
        CompositeFolded,
        ClientBlocked,
        CollectionCutIntoPages,
        PageSplit,
        PagesMerged,
        PagesSwept,
        TallyFolded,
        EndFilledLeaf,
        EndEmptiedLeaf,
        HoldGivenUp,
        ReceiptsDropped,
        ReplyAbandoned,
        RequestHeld,
        ServedWhileRestoring,
        ReadFromSaved,
        ReadWitnessed,
        ReadConfirmedAfterwards,
        ReadAtSidePort,
        SidePortGaveUp,
        WatchFailed,
        ConvoyArrived,
        JobCommitted,
        JobBroken,
        WriteHeldForJob,
        WriteOutOfMemory,
        BufferCompacted,
        BuffersMerged,
        KeyExpiredUnread,
        TombstoneDropped,
        TombstoneKeptForSource,
        WriteHeldForCleaner,
        /// A buffer of replayed entries was compacted before it had any copy.
        ReplayedBufferCompacted,
        /// The disks were nearly full, and a takeover left their last room to another dead log.
        CopiesAwaitTheirTurn,
        /// A dead master's unfinished copies were freed before its log was.
        UnlistedCopiesGivenBack,
        /// A dead heir's digest showed that its sources were no longer needed.
        SupersededSourcesDropped,
        /// Tombstones took a replay beyond its limit, and it got a loan of memory for them.
        ReplayBorrowed,
        ReplayedEntryShed,
        /// A master that was declared dead got slots back that it still had in memory.
        SlotsReturnedToWoken,
        UnsavedWriteUndone,
        /// What such a write had replaced was no longer in memory.
        WokenSlotInDoubt,
        ReplicaLinked,
        /// A node began with the memory of its last process.
        ImageRead,
        HeadAbandoned,
        /// A head had lost a backup, and its jury ruled it out without a coordinator.
        BackupReplacedUnaided,
        /// The end of a log rests on the vote of a spare.
        EndProvenWithSpares,
        /// Reads did without a late backup, on the word of other backups' clocks.
        SmallWritePassedLarge,
        JournalFull,
        JournalReplayed,
        SlotsMoved,
        SlotsFailedBack,
        SlotsFailedBackUncopied,
        MapShared,
        KeyMigratedOutOfTurn,
        MigrationSourceDied,
        ReadRepeatedElsewhere,
        ReadOvertaken,
        OldReplicaChecked,
        CopyGaveWayToReplay,
        FetchedDamage,
        ReadFailed,
        DiskFailed,
        ScrubberFoundDamage,
        AppendOutOfOrder,
        WriteFailed,
        SealedLogRefused,
        BadReplicaPassedOver,
        ReadOnlyHead,
        TailAppendedAgain,
        ReplicaFoundMissing,
        OldReplicaAdopted,
        SegmentSpread,
        SegmentRewritten,
        ChainOfSources,
        RevisionPublished,
        ZombieRejoined,
        ScriptHeld,
        IntentRead,
        CommitUndone,
        PublishedToAllNodes,
        RepeatedMessageDropped,
        BatchSentAgain,
        BatchWaitedForVouching,
        WitnessesStoodIn,
        MessageSentFromReceipt,
        Outage,
        ExitProven,
        SuspectWasAlive,
        VerdictWithheld,
        StoreSnapshot,
        CoordinatorDeposed,
        DeadMinOpenSegmentRefused,
        EndCopied,
        DigestFetchedByCopier,
        EndSentAhead,
        SourceRepaired,
        LossAccepted,
        ScarMade,
        KeyFetchedOnDemand,
        KeyMayBeLost,
        DirectoryMerged,
        TableSwept,
        BriefMissed,
        WardDropped,
        WarmTakeover,
        StartedFromEnd,
        DirectoryRebuilt,
        DirectoryRewritten,
        LogIncomplete,
        EndProvenAfterRestart,
        EndBeforeReadOnlyHead,
        OldStoreRefused,
        JudgedByDates,
        DatesLagged,
        ProxyRefusedLateWrite,
        ProxyRepeatedLateWrite,
        ProxyHeldWriteInOrder,
        ProxyReadOn,
    }
}

#[cfg(feature = "enabled")]
thread_local! {
    static HITS: std::cell::RefCell<[u64; Mark::ALL.len()]> =
        const { std::cell::RefCell::new([0; Mark::ALL.len()]) };
}

impl Mark {
    #[inline]
    pub fn hit(self) {
        #[cfg(feature = "enabled")]
        HITS.with_borrow_mut(|hits| hits[self as usize] += 1);
    }

    /// How often this thread has reached the mark since it last asked.
    #[cfg(feature = "enabled")]
    pub fn take_hits(self) -> u64 {
        HITS.with_borrow_mut(|hits| std::mem::take(&mut hits[self as usize]))
    }

    /// The same, but the count goes on.
    #[cfg(feature = "enabled")]
    pub fn hits(self) -> u64 {
        HITS.with_borrow(|hits| hits[self as usize])
    }
}
