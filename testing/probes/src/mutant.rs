//! The deliberate bugs, and which of them is on.

listed_enum! {
    /// A deliberate bug. The rules that these break are in `docs/rules.md`.
    Mutant {
        /// A reply is sent before the entries that it wrote or shows are saved
        /// (rule: only-saved-is-shown).
        ReplyBeforeSaved,
        /// A reply waits for its own writes, but not for the entries that it read
        /// (rule: only-saved-is-shown).
        ReadShowsUnsaved,
        /// A read is answered from what is saved, although its own connection has a write waiting.
        SavedReadPassesOwnWrite,
        /// A read is answered from an entry that a write replaced while the slot was being replayed
        /// (rule: only-settled-keys-are-read).
        SavedReadTrustsReplay,
        /// A request that was appended to a log that died is told that it had no effect
        /// (rule: appended-is-never-refused).
        RefuseAfterAppend,
        /// A write runs although another has written its key since its stamp (rule: no-late-writes).
        RunLateWrites,
        /// A write is not late for what its slot's earlier owner may have written (rule: no-late-writes).
        IgnoreEarlierOwner,
        /// A write is not late for what the master has forgotten (rule: no-late-writes).
        ForgetOldWrites,
        /// A write passes the older ones of a client that has hung up (rule: no-late-writes).
        OvertakeDeparted,
        /// The requests behind a refused one run (rule: refusals-are-not-overtaken).
        OvertakeRefused,
        /// A key is served during replay before it is final (rule: only-settled-keys-are-read).
        ServeBeforeFinal,
        /// A key is shown as expired without a tombstone, so a slower clock can revive it
        /// (rule: only-saved-is-shown).
        ExpiryWithoutWrite,
        /// A merge may drop part of a chain before the merge that folded it is done (rule: patches-keep-their-base).
        MergeOvertakesFold,
        /// A look-up settles for a key's last whole entry (rule: patches-keep-their-base).
        LookupSkipsPatches,
        /// A recent entry is served although a patch for it has been replayed (rule: patches-keep-their-base).
        ServeBeforePatched,
        /// The sweep deletes keys a day before they expire.
        ExpireEarly,
        /// The pages of a collection that is gone are never freed.
        KeepDeadPages,
        /// An owner serves slots although it will not become a source of theirs
        /// (rule: sources-are-bounded).
        ServeBeforeCopies,
        /// A log's end is recorded without its highest number, and may be given up all the same
        /// (rule: writes-outrank-sources).
        EndWithoutHighestNumber,
        /// A dead node's slots wait until that node is back.
        AwaitTheDead,
        /// Each dead log's end and heirs are recorded as soon as they are known.
        RecoverOneByOne,
        /// The synopsis of the last head that a master named stands for that of any other.
        AnySynopsisWillDo,
        /// All backups are sealed at once, although the log has standing heirs.
        SealAllFirst,
        /// Slots go to nodes that have not answered the seal.
        HeirsUnheard,
        /// A standby takes over from a coordinator that the nodes still hear.
        Duel,
        /// A node's first answer to a coordinator never counts as slow.
        FirstAnswersAreQuick,
        /// A master redirects its clients as soon when its renewals are late as when they have stopped.
        RedirectWhenLate,
        /// A key that expired without a write is left to its next owner's own clock
        /// (rule: only-saved-is-shown).
        IgnoreExpiryWatermark,
        /// A step back revives the dates that had passed at the watermark (rule: dates-stay-dates).
        ReviveSpentDates,
        /// The expiry watermark goes back before the keys that it hides have tombstones
        /// (rule: only-saved-is-shown).
        LowerExpiryWatermarkAtOnce,
        /// A node goes by its own wall clock, whatever the others say (rule: clocks-are-outvoted).
        TrustOwnClock,
        /// A node serves although it is not sure of the time (rule: clocks-are-outvoted).
        ServeWithoutTime,
        /// Most of the clocks that are up set the time (rule: clocks-are-outvoted).
        CountOnlyClocksThatAreUp,
        /// A node stays sure of its time although a later one is asking (rule: clocks-are-outvoted).
        IgnoreLaterTime,
        /// It stays sure although machines keep different times (rule: clocks-are-outvoted).
        IgnoreSplitTime,
        /// No other machine's steady time moves a node's (rule: clocks-are-outvoted).
        KeepOwnTime,
        /// A node stays sure of the time although its clock is out of step with a juror's (rule: clocks-are-outvoted).
        IgnoreJurors,
        /// The first machines that answer set a node's time, whatever the others will say (rule: clocks-are-outvoted).
        FirstClockDecides,
        /// After a restart of all nodes, the wall clocks say how long it took (rule: time-is-carried).
        ForgetAnchors,
        /// The coordinator takes a report of a clock for one that has just been sent (rule: time-is-carried).
        ReportsTakeNoTime,
        /// It begins an era on the first reports, however slow they were (rule: time-is-carried).
        FoundOnSlowReports,
        /// A node takes the middle of slow answers for the time (rule: clocks-are-outvoted).
        MiddleOfSlowAnswers,
        /// A lifetime counts from the least that the time can be (rule: clocks-are-outvoted).
        LifetimeFromLowerBound,
        /// The calendar follows most wall clocks when they step ahead (rule: only-dates-follow-wall-clocks).
        CalendarStepsAhead,
        /// A write gets its deadline before it is confirmed (rule: clocks-are-outvoted).
        DeadlineUnconfirmed,
        /// A request finds a key expired by a time that the jurors have not confirmed (rule: clocks-are-outvoted).
        ExpiryUnconfirmed,
        /// The time follows most wall clocks when they step ahead (rule: steps-need-a-word).
        FollowAnyStep,
        /// It does so once all nodes have restarted (rule: steps-need-a-word).
        ForgetClockStep,
        /// A node without a time forgets the one that it has heard (rule: steps-need-a-word).
        ForgetHeardTime,
        /// Coordinators do not pass on the time that they have heard (rule: steps-need-a-word).
        CoordinatorsForgetTime,
        /// A report of the time that may have been held up is believed for good (rule: steps-need-a-word).
        TakeLateReportOfTime,
        /// A coordinator carries on the time by its monotonic clock alone (rule: steps-need-a-word).
        HearsayIgnoresWallClock,
        /// The active coordinator does not learn the time from its standbys.
        IgnoreTimeOfStandbys,
        /// A restarted node follows the clocks as soon as one coordinator has told it of no time.
        AwaitNoStandby,
        /// A node learns a time, but not that it rests only on the clocks of a recent start (rule: steps-need-a-word).
        ForgetTrialOfTime,
        /// The time follows most wall clocks at once when they step back (rule: steps-need-a-word).
        FollowBriefStepBack,
        /// A job renews a key that has expired by the watermark (rule: only-saved-is-shown).
        JobIgnoresWatermark,
        /// A `WATCH` passes although its slot has been with another owner.
        WatchOutlivesAssignment,
        /// A script takes a key that is not back yet for one that does not exist.
        ScriptCatchesHold,
        /// A message goes out before the writes that it tells of are saved
        /// (rule: only-saved-is-shown).
        MessageBeforeSaved,
        /// A batch of messages that arrives twice is delivered twice.
        DeliverRepeats,
        /// A node claims to wait for a message's delivery long after its lease.
        AwaitsBeyondLease,
        /// A node judges by its own clock alone whether a message was overtaken (rule: offers-are-vouched-for).
        OffersNeedNoVouching,
        /// Only a batch's first confirmation says who gets its messages.
        CountsAreSentOnce,
        /// A node keeps a message that it has had before even from a proxy (rule: receipts-keep-messages).
        RepeatsAreSilent,
        /// A write is refused as late for a rival that may never be saved (rule: no-late-writes).
        LateBeforeSaved,
        /// A channel's new home takes the subscribers that it has heard of for all that there are.
        NewHomeKnowsAll,
        /// Slots that return to a node count as settled if others of their epoch are (rule: homes-call-the-roll).
        EpochSettlesAtOnce,
        /// A subscription is confirmed although some node may not have heard of its node (rule: homes-call-the-roll).
        NoIntroduction,
        /// A node without a lease confirms messages (rule: homes-call-the-roll).
        ConfirmWithoutLease,
        /// A roll call ends at once (rule: homes-call-the-roll).
        RollCallAsksNobody,
        /// A direct publisher is answered before its message has left (rule: messages-outlive-their-node).
        ConfirmBeforeDelivery,
        /// A lost batch of messages is not sent again (rule: messages-outlive-their-node).
        BatchesAreSentOnce,
        /// A batch of messages is taken although the one before it is missing (rule: messages-outlive-their-node).
        BatchesSkipGaps,
        /// A silent receiver is given up without witnesses (rule: messages-outlive-their-node).
        NoWitnesses,
        /// Subscribers stay although a publisher may have died with its witnesses (rule: messages-outlive-their-node).
        WitnessesNeverDie,
        /// A node that was declared dead keeps its subscribers (rule: messages-outlive-their-node).
        DeadNodeKeepsSubscribers,
        /// A receipt has no messages (rule: receipts-keep-messages).
        ReceiptLacksMessages,
        /// A message from a receipt is delivered although it has been before (rule: receipts-keep-messages).
        ResentMessagesRepeat,
        /// It is delivered after one that tells of a later write (rule: receipts-keep-messages).
        ResentMessagesComeLate,
        /// A proxy holds each subscription at one node (rule: feeds-overlap).
        OneFeed,
        /// A new feed counts before the old one's node has caught up (rule: feeds-overlap).
        NewFeedCountsAtOnce,
        /// Its messages are passed on before that (rule: feeds-overlap).
        NewFeedPassesOld,
        /// A subscription ends although other nodes may have confirmed messages for it (rule: leaving-comes-last).
        LeavingAsksNobody,
        /// `ONCE` runs a request again although it has a receipt.
        DuplicateRunsAgain,
        /// Receipts are dropped without raising the slot's expiry watermark.
        ForgetWithoutDedupWatermark,
        /// The change that makes a branch fold its tally is left out of its counts.
        FoldedTallyLosesChange,
        /// The items that were popped from a list stay in its tree when its end is settled.
        SkippedItemsReturn,
        /// A member that gets a new score keeps its old rank too.
        OldScoreStaysRanked,
        /// A tombstone is dropped while the log on disk still holds a value that it hides.
        TombstoneDroppedEarly,
        /// A tombstone is dropped while a recovery would still read its slot's sources.
        TombstoneDroppedWithSources,
        /// A write is confirmed once two backups hold it (rule: three-copies).
        OkAfterTwoBackups,
        /// A master answers reads although its lease has run out (rule: one-owner).
        ReadWithoutLease,
        /// A master believes its own clock, and has no read confirmed (rule: wait-out-the-lease).
        ReadUnconfirmed,
        /// The first backup's answer confirms a read (rule: wait-out-the-lease).
        ConfirmByOneBackup,
        /// A backup confirms reads of a log that it has sealed (rule: wait-out-the-lease).
        SealedBackupConfirms,
        /// A backup confirms reads in its predecessor's name (rule: seal-survives-restart).
        AnyProcessConfirms,
        /// A sender believes a reply for which two witnesses have vouched (rule: witnesses-vouch).
        TwoWitnessesDo,
        /// A sender takes the answers to an earlier question for those to its last (rule: witnesses-vouch).
        EarlierQuestionDoes,
        /// A sender does not compare the witnesses' clocks with the master's (rule: witnesses-vouch).
        WitnessClocksIgnored,
        /// A master leaves reads to witnesses that are not its head's backups (rule: witnesses-vouch).
        ConsentForAnyWitnesses,
        /// A master leaves reads to a sender that asks about another log (rule: witnesses-vouch).
        ConsentForAnyLog,
        /// A master's consent holds for all later reads of its connection (rule: witnesses-vouch).
        ConsentLasts,
        /// A head's backups are witnesses before it counts (rule: witnesses-vouch).
        WitnessesOfNewestHead,
        /// A head's backups stay witnesses until the next one counts (rule: witnesses-vouch).
        WitnessesOfOldestHead,
        /// A backup vouches for a log that it has sealed (rule: witnesses-vouch).
        SealedWitnessVouches,
        /// A backup reports a seal before that holds for what it vouches (rule: witnesses-vouch).
        WitnessLagsBehindSeal,
        /// A backup vouches in its predecessor's name (rule: witnesses-vouch).
        AnyProcessVouches,
        /// A master confirms earlier replies although its clock has since been corrected (rule: witnesses-vouch).
        ConfirmIgnoresCorrection,
        /// A master leaves a read to witnesses although its key is about to expire (rule: witnesses-vouch).
        LeewayIgnoresDeadlines,
        /// A master leaves a read to witnesses although it shows the time (rule: witnesses-vouch).
        LeewayIgnoresShownTime,
        /// A side port takes the answer to a question that it asked before a read had come (rule: side-ports-only-read).
        SidePortUsesOldAnswers,
        /// Two witnesses confirm a side port's reads (rule: side-ports-only-read).
        SidePortHearsTwo,
        /// A side port does not compare the witnesses' clocks (rule: side-ports-only-read).
        SidePortIgnoresClocks,
        /// A side port shows a write that is not saved (rule: side-ports-only-read).
        SidePortShowsUnsaved,
        /// A side port reads keys that have yet to be replayed (rule: side-ports-only-read).
        SidePortReadsUnsettled,
        /// A side port answers for a slot that its master does not serve (rule: side-ports-only-read).
        SidePortServesAnySlot,
        /// A side port shows an expiry that is not written (rule: side-ports-only-read).
        SidePortExpiresKeys,
        /// A side port answers ahead of its connection's earlier requests (rule: side-ports-only-read).
        SidePortPassesOwnWrite,
        /// Half of the journal is overwritten before the files that it names are synced.
        ReuseDirtyJournal,
        /// Each start-up cuts the journal down to nothing before it fills it again.
        TruncateJournal,
        /// A damaged record of the journal hides all those after it.
        JournalEndsAtDamage,
        /// A head keeps the name of its spare file after a loss of power.
        ForgetRenaming,
        /// The journal's replay blanks a head's blocks again, and so undoes its close.
        ReplayBlanks,
        /// A source that was skipped and must be read after all does not hold writes back
        /// (rule: writes-outrank-sources).
        WriteBelowSkippedSource,
        /// A head that was merely found on a disk is marked as whole (rule: proof-of-end).
        AnyFinalHeadIsWhole,
        /// The note of a head stays when the head is closed (rule: proof-of-end).
        NoteOutlivesClose,
        /// The longest replica of a head is believed without a look at its bytes
        /// (rule: proof-of-end).
        SkipPrefixCheck,
        /// Sources are dropped without a record of how far their heir's log must reach
        /// (rule: proof-of-end).
        DropSourcesUnmarked,
        /// Segments and sources are let go for a digest that is not synced
        /// (rule: synced-before-freed).
        FreeBeforeSynced,
        /// A write is saved before any disk remembers the store's state that it relies on
        /// (rule: store-never-goes-back).
        SaveBeforeCounterIsHeld,
        /// A dead log is read while only its new owner knows that its end is on record
        /// (rule: store-never-goes-back).
        ReadBeforeCounterIsHeard,
        /// A node is admitted although no other machine knows of it (rule: store-never-goes-back).
        AdmitUnannounced,
        /// A master goes on serving slots that it has migrated (rule: one-owner).
        ServeWhileMigrating,
        /// A master migrates slots before its last writes to them are saved.
        MigrateBeforeSaved,
        /// A dead log's entries are served while the recovery master that handed them on has yet to
        /// migrate its own writes.
        SettledBeforeMigrated,
        /// A head ends with all that was sent to it, which then passes for saved
        /// (rule: fixed-backups).
        KeepUnsavedTail,
        /// A new head counts without waiting for closes or the min open segment
        /// (rule: close-before-count).
        HeadCountsAtOnce,
        /// Closing the last head that counted is enough, although a later one was abandoned
        /// (rule: close-before-count).
        CountPastAbandonedHead,
        /// A head that does not count yet gives a lease without the old one's backups
        /// (rule: wait-out-the-lease).
        LeaseFromNewHeadAlone,
        /// Two jurors grant a lease and confirm reads (rule: any-three-jurors).
        LeaseFromTwoJurors,
        /// Two jurors rule a head out (rule: any-three-jurors).
        RuledOutByTwoJurors,
        /// A spare helps to rule a head out before it has been told to (rule: any-three-jurors).
        SpareCountsUntold,
        /// A spare helps although its disk shows nothing of a later head (rule: any-three-jurors).
        SpareCountsWithoutHead,
        /// An end is proven with one vote too few (rule: any-three-jurors).
        ProofLacksOneJuror,
        /// A spare votes for a head although it was told of a later one (rule: any-three-jurors).
        ToldSpareVotes,
        /// A spare votes although it has forgotten what it was told (rule: any-three-jurors).
        RestartedSpareVotes,
        /// A spare's note stays when it is told of a later head (rule: any-three-jurors).
        SeatOutlivesNotice,
        /// A spare's empty disk shows that it has opened no later head (rule: proof-of-end).
        EmptySpareVotes,
        /// A later head that is open and empty is taken for the last (rule: proof-of-end).
        EmptyHeadIsPassedOver,
        /// A backup that has lost its power shows that it never got a later head (rule: proof-of-end).
        RebootedBackupTestifies,
        /// Under `Durability::Memory`, a close is confirmed before its block is synced (rule: any-three-jurors).
        ClosedBeforeSync,
        /// The last nodes to die keep all the slots that they have inherited, until their memory is full.
        SlotsStayPiledUp,
        /// A damaged head's file is freed above the min open segment (rule: proof-of-end).
        DamagedHeadIsFreed,
        /// The copy that replaces a damaged head passes for one of a side segment (rule: proof-of-end).
        RepairForgetsHead,
        /// The coordinator reaches a node only by their own link.
        NoDetours,
        /// A trade's messages take only the link between its two masters.
        TradesTakeNoDetour,
        /// Writes that too few machines are left to save stay in the log (rule: stranded-writes-are-dropped).
        KeepStrandedWrites,
        /// Votes and verdicts go out although their records were dropped (rule: stranded-writes-are-dropped).
        TellOfDroppedWrites,
        /// A merge ends although it has left out what unsaved writes replace (rule: stranded-writes-are-dropped).
        MergeEndsBeforeSaved,
        /// A collection takes writes although one of its pages is in a missing segment (rule: no-torn-collections).
        SurveySkipsPages,
        /// A lender stops while its last chunk is still on its way.
        SentSlotsHaveArrived,
        /// A node that is stopping gives up while another keeps all new owners busy.
        LeaverAwaitsNoTurn,
        /// It waits for copies of the slots that it has only lent.
        LentSlotsAreAwaited,
        /// A new owner waits for ever for backups that it cannot hear.
        HeirTestsNoLink,
        /// It reads from a backup only by their own link.
        ReadsTakeNoDetour,
        /// The coordinator trusts a link that passes its pings.
        CoordinatorTestsNoLink,
        /// Slots return to a woken master from an heir whose first head has yet to count.
        ReturnFromNewHeir,
        /// One rack may hold three jurors (rule: any-three-jurors).
        JuryIgnoresRacks,
        /// New owners wait only for the earliest of the jurors' grants (rule: wait-out-the-lease).
        WaitForEarliestGrant,
        /// The old head is closed before the new one is open (rule: close-before-count).
        CloseBeforeOpen,
        /// A dead master is told that its min open segment was raised (rule: close-before-count).
        RaiseDeadMinOpenSegment,
        /// Recovery believes a head below the min open segment (rule: close-before-count).
        IgnoreMinOpenSegment,
        /// A replica is used although it does not match the digest (rule: digest-defines-log).
        BelieveAnyReplica,
        /// A log is replayed without the segments that cannot be found (rule: no-missing-writes).
        IgnoreMissingSegments,
        /// A digest drops entries whose replacements are not saved yet (rule: digest-defines-log).
        PublishBeforeSaved,
        /// A restarted backup's open replica proves the end alone (rule: proof-of-end).
        TrustRestartedReplica,
        /// Old disks are believed although their master had saved more (rule: proof-of-end).
        IgnoreDurableMark,
        /// Restarted backups are believed without the confirmation that was asked for
        /// (rule: proof-of-end).
        SkipConfirmation,
        /// A head is confirmed beyond its watermark, so that a cut can pass for its end
        /// (rule: proof-of-end).
        LateWatermark,
        /// An unsynced head is believed after a reboot (rule: proof-of-end).
        TrustHeadAfterReboot,
        /// The newest head that can be found is the end, although it is closed
        /// (rule: proof-of-end).
        ClosedHeadIsEnd,
        /// The end is recorded without being brought to three copies (rule: end-recorded-first).
        RecordEndUncopied,
        /// A clean stop does not wait for its heads to be synced and marked
        /// (rule: end-recorded-first).
        StopWithoutCheckpointing,
        /// Replicas are freed before the min open segment has passed them
        /// (rule: end-recorded-first).
        FreeAboveMinOpenSegment,
        /// A sealed log's heads stay open (rule: seal-survives-restart).
        AppendAfterSeal,
        /// A backup takes appends for a head that an earlier process opened
        /// (rule: seal-survives-restart).
        AppendAfterRestart,
        /// A backup takes an open that was meant for an earlier process
        /// (rule: seal-survives-restart).
        OpenFromEarlierIncarnation,
        /// A new owner does not wait for the old lease to run out (rule: wait-out-the-lease).
        NoWaitForLease,
        /// A refused connection is taken for proof that a process has exited
        /// (rule: wait-out-the-lease).
        RefusalProvesExit,
        /// A watcher's report is applied to whichever process now has the node's address
        /// (rule: wait-out-the-lease).
        ExitEndsSuccessor,
        /// The exit of one source's master ends the wait for the others' leases too
        /// (rule: wait-out-the-lease).
        ExitLiftsAllFences,
        /// A head with fewer than three backups takes writes (rule: lease-without-writes).
        WriteWithFewBackups,
        /// A node with another disk shows that the earlier process at its address has ended (rule: lease-without-writes).
        NamesakeFences,
        /// A copy of a disk shows that the process with the original has ended (rule: copies-are-not-originals).
        ImageFences,
        /// A disk that was replaced shows what its successor never opened (rule: copies-are-not-originals).
        ReturnedDiskTestifies,
        /// A min open segment is confirmed before the store has it (rule: store-before-acting).
        ActBeforeRecording,
        /// A coordinator works from a store that is behind what nodes have seen
        /// (rule: store-never-goes-back).
        IgnoreOldStore,
        /// A coordinator that has just started takes over as soon as one node answers
        /// (rule: store-never-goes-back).
        TrustStoreUnasked,
        /// Replay takes entries of any assignment (rule: entries-carry-their-epoch).
        ReplayOtherAssignments,
        /// A new owner does not number its writes above its sources'.
        ReuseSequenceNumbers,
        /// A recovery master's recovery masters read its log, but not its sources.
        ForgetEarlierSources,
        /// Sources are dropped before the owner's log has copies of their entries
        /// (rule: keep-while-needed).
        DropSourcesEarly,
        /// Earlier sources stay unread although the master that had them in memory has died.
        SkipSourcesForGood,
        /// A backup frees a log because its map shows no master for it (rule: free-only-when-told).
        FreeWhenMapLacksLog,
        /// A log is retired while it is still a source (rule: free-only-when-told).
        RetireSources,
        /// Two backups of a segment may be on one machine (rule: three-copies).
        BackupsShareMachine,
        /// A master chooses its backups without regard to racks.
        IgnoreRacks,
        /// A master counts on replicas whose backup has died since (rule: replicas-are-rechecked).
        TrustDeadHolders,
        /// Replicas are never read back until a recovery needs them (rule: replicas-are-rechecked).
        NoScrubbing,
        /// A disk that hangs or dies goes on counting as a copy (rule: replicas-are-rechecked).
        DisksNeverFail,
        /// A file whose sync has failed is not written again (rule: replicas-are-rechecked).
        LeaveFailedSync,
        /// A new process believes a file whose sync failed for the last one (rule: replicas-are-rechecked).
        ForgetFailedSync,
        /// Nobody replaces the lost replicas of a dead log (rule: replicas-are-rechecked).
        NoSourceRepair,
        /// A backup that has no room for a copy is shunned like one that has failed (rule: one-log-can-be-freed).
        NoRoomIsAFailure,
        /// Third copies may take the room that the next dead log needs (rule: one-log-can-be-freed).
        RepairsTakeTheReserve,
        /// Clients leave no room for the replicas of a lost disk (rule: one-log-can-be-freed).
        NoRoomForRepairs,
        /// Only a living heir's word drops a source (rule: copies-outlive-their-heir).
        KeepSupersededSources,
        /// A digest names a takeover whose copies are still being made (rule: copies-outlive-their-heir).
        InheritedBeforeCopied,
        /// The cleaner leaves replayed buffers alone until they have their copies (rule: copies-come-in-lots).
        ReplayedGarbageWaits,
        /// Each of a takeover's copies joins the log as soon as it is made (rule: copies-come-in-lots).
        CopiesJoinOneByOne,
        /// A dropped write gives its key back an entry that no copy has (rule: copies-come-in-lots).
        ReviveUncopiedEntry,
        /// A takeover ends before the writes are saved that have emptied its buffers (rule: copies-come-in-lots).
        DiscardAwaitsNoWrite,
        /// All takeovers go on copying although the disks are nearly full (rule: one-log-can-be-freed).
        AllLogsShareTheLastRoom,
        /// The last room is kept for a dead log that cannot be finished (rule: one-log-can-be-freed).
        StuckLogKeepsItsTurn,
        /// A dead master's unfinished copies stay until its log is retired (rule: one-log-can-be-freed).
        KeepUnlisted,
        /// The side segments that a dead log's digest lists are given back too (rule: free-only-when-told).
        FreeListed,
        /// Side segments are given back although the end is a guess (rule: free-only-when-told).
        FreeBesideAGuess,
        /// The disk limit holds nothing back (rule: heads-go-first).
        IgnoreDiskLimit,
        /// Garbage on disk is cleaned only when memory runs short (rule: garbage-is-bounded).
        NoDiskCleaning,
        /// Data grows until each master is full (rule: room-for-failures).
        IgnoreGrowthLimit,
        /// The room that slots leave behind when they move is filled again
        /// (rule: room-for-failures).
        LimitOnLiveBytes,
        /// Copies give way to look-ups and replays even if memory is waiting for them
        /// (rule: heads-go-first).
        CopiesAlwaysGiveWay,
        /// An owner that hands slots on drops what clients wrote there, with what it had replayed.
        ShedOwnWrites,
        /// A slot's sources are replayed all at once, however short memory is.
        OlderSourcesNeverWait,
        /// An older source is replayed while the size of a newer one is still unknown.
        LateManifestIsNotAwaited,
        /// A live source is replayed before the newer ones, which may delete its values.
        LiveSourcesNeverWait,
        /// A dead log's segments are replayed as they come, however short memory is.
        OlderSegmentsNeverWait,
        /// A replay gets no memory beyond its limit for the tombstones that it must keep.
        ReplayNeverBorrows,
        /// Clients may fill the memory that the entries of a dead log's head will need.
        NoRoomKeptForHead,
        /// Slots are rebalanced however slowly their masters' writes are saved.
        MoveWhileOverloaded,
        /// A segment whose directory has not come is taken not to hold the key
        /// (rule: only-settled-keys-are-read).
        LateDirectoryIsEmpty,
        /// A standing heir takes its own list of segments for the one in the end's digest (rule: a-will-is-a-cache).
        HeirTrustsItsList,
        /// A warm directory is matched by its segment's id alone (rule: a-will-is-a-cache).
        WarmDirectoryById,
        /// A standing heir uses its table for slots that it has loaded nothing of (rule: a-will-is-a-cache).
        WarmForAnySlot,
        /// A look-up goes through the segments by their ids, and not by their newest entries
        /// (rule: newest-segment-first).
        SegmentsInOrderOfId,
        /// A look-up ends with the first entry that it finds, which may be the cleaner's copy of an
        /// old value (rule: newest-segment-first).
        FirstHitWins,
        /// A directory leaves out tombstones (rule: every-entry-has-a-cell).
        NoCellForTombstone,
        /// A look-up takes an entry of any slot epoch (rule: hits-match-key-and-epoch).
        HitOfAnyEpoch,
        /// A directory is believed although it is damaged, or was built from other bytes
        /// (rule: digest-bounds-lookups).
        BelieveAnyDirectory,
        /// A block is searched without being checked against the segment's checksum
        /// (rule: blocks-are-checked).
        UncheckedBlock,
        /// A block that cannot be read is taken not to hold the key (rule: blocks-are-checked).
        UnreadableIsAbsent,
        /// A key counts as settled although the log had no room for its entry
        /// (rule: settled-with-its-entry).
        SettleWithoutEntry,
        /// A head's directory lists all that its backup holds, and not only the recorded end
        /// (rule: digest-bounds-lookups).
        LookUpPastTheEnd,
        /// A new owner answers for settled keys although its own lease has run out
        /// (rule: one-owner).
        RestoreWithoutLease,
        /// The sweep expires a replayed entry, although a newer one may still be to come
        /// (rule: only-settled-keys-are-read).
        ExpireDuringReplay,
        /// Keys are listed and counted while some of them are not in memory yet.
        ScanDuringReplay,
        /// An intent whose decision is not back yet counts as undecided (rule: one-record-decides).
        UnfetchedDecisionIsAbsent,
        /// Commits are tidied up after while their slot is replayed (rule: one-record-decides).
        TidyDuringReplay,
        /// A decision is deleted before its intents are replaced (rule: one-record-decides).
        DropDecisionEarly,
        /// The pages that a running commit writes ahead are swept (rule: one-record-decides).
        SweepWrittenAhead,
        /// A participant votes although its keys were taken back (rule: trades-lock-first).
        VoteWithoutLoan,
        /// Each request of a convoy runs on the copies as they were lent (rule: convoys-are-serial).
        RiderSeesNoEarlierWrite,
        /// A write within a convoy leaves the watches of the later requests alone (rule: convoys-are-serial).
        RiderBreaksNoWatch,
        /// A convoy takes effect although one of its requests has got a receipt meanwhile (rule: convoys-are-serial).
        ConvoyIgnoresReceipt,
        /// A convoy's requests are not judged by their stamps (rule: convoys-are-serial).
        RidersAreNeverLate,
        /// A participant votes before its promise is saved (rule: trades-lock-first).
        VoteBeforeSaved,
        /// A home tells of a verdict that is not saved (rule: trades-lock-first).
        TellCommitBeforeSaved,
        /// A home deletes a verdict once it has sent it (rule: trades-lock-first).
        ForgetVerdictEarly,
        /// A home calls a trade aborted that is still running (rule: trades-lock-first).
        RunningCountsAsAborted,
        /// A reader takes a promised intent to be undecided (rule: trades-lock-first).
        ReadPastPromise,
        /// A snapshot keeps the copy of a slot that has had another owner since (rule: snapshots-cut-no-trade).
        CutIgnoresMoves,
        /// A snapshot takes every promise at its instant to be void (rule: snapshots-share-an-instant).
        InstantIgnoresVerdicts,
        /// A loss withholds no key of another slot (rule: no-torn-transactions).
        ServeTornTrades,
        /// Large collections are served unchecked after an accepted loss.
        KeepTornCollections,
        /// Part of a log is given up before all of its new owners have heard of that.
        GiveUpUnannounced,
        /// A guessed end has only the segments that its digest names (rule: guesses-keep-what-is-intact).
        GuessSalvagesNothing,
        /// Keys are served after an accepted loss whatever became of their partners
        /// (rule: no-torn-transactions).
        ServeTornTransactions,
        /// A key without an entry is served as absent although a lost segment may have held it
        /// (rule: scars-refuse-what-is-lost).
        ScarSparesAbsentKeys,
        /// A key's deletion is forgotten, so that a scar covers it again (rule: scars-refuse-what-is-lost).
        ScarDropsTombstones,
        /// A key that a scar covers expires by its older deadline (rule: scars-refuse-what-is-lost).
        ExpireUnderScar,
        /// A commit whose decision may be lost is undone (rule: scars-refuse-what-is-lost).
        TidyUnderScar,
        /// A new owner reads keys before it has their slot's scars (rule: scars-refuse-what-is-lost).
        ServeBeforeScars,
        /// A second loss takes a scar, and its keys are served (rule: scars-refuse-what-is-lost).
        LostScarIsForgotten,
        /// A trade whose verdict may be lost counts as aborted (rule: scars-refuse-what-is-lost).
        LostVerdictIsAbort,
        /// A request whose receipt may be lost runs again (rule: scars-refuse-what-is-lost).
        LostReceiptIsAbsent,
        /// The keys of a trade whose verdict is lost are only withheld (rule: scars-refuse-what-is-lost).
        LostVerdictLeavesNoScar,
        /// A trade without a verdict counts as aborted once its home's scars have ended (rule: scars-refuse-what-is-lost).
        EndedScarSparesVerdicts,
        /// A request from a fast clock runs again once its slot's scars have ended (rule: scars-refuse-what-is-lost).
        EndedScarSparesReceipts,
        /// A snapshot has the older values of refused keys (rule: scars-refuse-what-is-lost).
        SnapshotIgnoresScars,
        /// A value that is made from one with ties has none (rule: no-torn-transactions).
        ChangeDropsTies,
        /// A woken master keeps its unsaved writes (rule: woken-memory-is-a-prefix).
        WokenKeepsUnsaved,
        /// It replays none of them, although the log ends after them (rule: woken-memory-is-a-prefix).
        WokenSkipsTheEnd,
        /// It takes a key to be absent whose saved entry has been cleaned away
        /// (rule: woken-memory-is-a-prefix).
        WokenHasNoDoubts,
        /// An heir tells a woken master of none of its writes (rule: woken-memory-is-a-prefix).
        HeirKeepsItsWrites,
        /// An image does not say which keys have dead values on disk (rule: an-image-is-the-memory).
        ImageLacksDeadKeys,
        /// A woken master has its earlier log dropped before the segments are part of its new one
        /// (rule: woken-memory-is-a-prefix).
        DropSourcesUnlinked,
        /// Slots return to a master that remembers what an operator has given up
        /// (rule: woken-memory-is-a-prefix).
        ReturnDespiteGap,
        /// An inherited segment's directory is searched with the hash of another log
        /// (rule: every-entry-has-a-cell).
        IgnoreAuthor,
        /// A write does not wait for the job that has its key (rule: reserved-keys-stay).
        WriteIgnoresReservation,
        /// The log expires a key that a job has (rule: reserved-keys-stay).
        ExpireReserved,
        /// The log expires a key that is lent to a trade (rule: trades-lock-first).
        ExpireLent,
        /// The scrubber leaves a missing or wrong directory as it is
        /// (rule: directories-are-scrubbed).
        NoDirectoryScrubbing,
        /// Under `Durability::Disk`, a backup confirms a write before syncing it
        /// (rule: three-copies).
        HeldBeforeSync,
        /// A change to the functions is answered once its own node has it (rule: functions-reach-all).
        FunctionsAnsweredEarly,
        /// The coordinator takes a second proposal for one revision (rule: functions-reach-all).
        FunctionsOverwritten,
        /// A change to the functions counts as made when nothing is left to change (rule: functions-change-once).
        FunctionsWithoutReceipts,
        /// A change to the functions takes a revision from after its client's close (rule: functions-change-once).
        FunctionsNeverLate,
        /// An overwrite undoes an addition even after its deadline (rule: no-late-writes).
        NoDeadline,
        /// A write undoes a newer overwrite before its deadline (rule: no-late-writes).
        OverwriteHasGrace,
        /// A write of a field runs if the master has forgotten which fields were written (rule: no-late-writes).
        ForgottenFieldsRun,
        /// A member that a pop has taken counts only as counted up (rule: no-late-writes).
        TakenOnlyCounts,
        /// A master judges stamps by its best guess at the time, and not by the latest (rule: no-late-writes).
        NoMargin,
        /// A new owner makes no allowance for the earlier one's clock (rule: no-late-writes).
        HeirTrustsDates,
        /// Any change of a key makes any write late (rule: no-late-writes).
        OneDateForAll,
        /// A write is late if the master has forgotten the writes since its stamp (rule: no-late-writes).
        RefuseWhatIsForgotten,
        /// A write counts from when it runs (rule: no-late-writes).
        RecordRunTime,
        /// A write counts from its date against other doors too (rule: no-late-writes).
        TrustDoorsClock,
        /// An entry keeps only the date that its door has given it (rule: no-late-writes).
        EntryTrustsDoorsClock,
        /// No key is kept for the repeat of a late write (rule: no-late-writes).
        NoKeeping,
        /// A write that changes nothing leaves no trace (rule: no-late-writes).
        NoOpLeavesNoDate,
        /// An entry has only the dates of the write that made it (rule: no-late-writes).
        DropEarlierDates,
        /// A key that is not settled counts as never written (rule: no-late-writes).
        JudgeUnsettled,
        /// A flush does not raise the date watermark (rule: no-late-writes).
        FlushLeavesNoDate,
        /// A master saves the writes that it has dated before it knew of its hidden pause (rule: no-late-writes).
        DatesNeverLag,
        /// A trace that is dropped counts only against absent keys (rule: no-late-writes).
        TracesAreForgotten,
        /// A change of the functions is answered while a dead master may still serve (rule: functions-reach-all).
        FunctionsIgnoreTheDead,
        /// A node that serves no slot runs functions all the same (rule: functions-reach-all).
        FunctionsNeedNoSlot,
        /// A stamp is believed before the jurors can have shown a hidden pause (rule: no-late-writes).
        StampOutlivesPause,
        /// A proxy vouches for every write for ever (rule: no-late-writes).
        ProxyVouchesForEver,
        /// A proxy's blocked request pops as soon as its key is written (rule: waiters-pop-after-a-look).
        PopWithoutLook,
        /// A write removes an element that a proxy's waiter is coming back for (rule: waiters-come-before-removals).
        RemovalPassesWaiter,
        /// A proxy dates a write by when it reads it (rule: no-late-writes).
        ProxyDatesByRead,
        /// A proxy takes a full socket for an open one (rule: no-late-writes).
        ProxyTrustsFullSocket,
        /// A proxy lets writes overtake those of a client that has closed at once (rule: no-late-writes).
        ProxyOvertakesDeparted,
        /// A proxy refuses a late write without looking at its client (rule: no-late-writes).
        ProxyRefusesUnseen,
        /// A client has waited until its door notices its close (rule: overload-drops-the-given-up).
        WaitLastsUntilNoticed,
        /// A proxy sends a write again under a new ticket.
        ProxyRenewsTicket,
        /// A node whose pulse is missed is declared dead although it answers the coordinator.
        ConvictUnheard,
        /// A node is declared dead on reports that waited while the coordinator was paused.
        ConvictOnOldReports,
        /// Verdicts stay quick although suspects keep coming back.
        NeverPatient,
        /// A node that has come back from a wrong verdict gets no more time than before.
        NoOwnPatience,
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
