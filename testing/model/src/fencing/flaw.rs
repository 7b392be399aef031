//! Ways to get the protocol wrong.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    // The master's.
    /// A write gets its OK once two backups hold it.
    OkAfterTwo,
    /// Late confirmations still earn an OK after the next head's digest has fixed this one's
    /// length.
    OkFromEndedHead,
    /// Records go to a head before all three backups have opened it.
    DataBeforeOpen,
    /// The old head is closed before all three backups have opened the new one.
    CloseBeforeOpen,
    /// The min open segment is raised to a head before all three backups have opened it.
    MinOpenSegmentBeforeOpen,
    /// A new head counts as soon as it is open.
    CountAtOnce,
    /// A new head counts once two backups have closed the old one.
    CountAfterTwoCloses,
    /// Closing the last head that counted is enough, although a later one was abandoned.
    CountPastAbandonedHead,
    /// Closing the previous head is enough, although that one never counted.
    CountAfterUncountedHead,
    /// Closing the previous head is enough, although it had only two backups.
    CountAfterClosingReadOnlyHead,
    /// A head names an incarnation of a backup that began after the master was declared dead.
    NameIncarnationFromAfterDeath,
    /// The first head counts as soon as it is open.
    FirstHeadNeedsNoMinOpenSegment,
    /// Two backups' answers make a lease.
    LeaseFromTwo,
    /// The lease runs from when the answers came.
    LeaseFromAnswer,
    /// A head gives a lease before it counts.
    LeaseBeforeCounting,
    /// A lease needs the last head that counted and the newest, but not one abandoned between them.
    LeaseSkipsAbandonedHead,
    /// The old head alone gives a lease while the new one opens.
    RenewEndedHead,
    /// A closed replica is freed, say as a surplus after a repair, before the min open segment has
    /// passed it.
    FreeAboveMinOpenSegment,

    // A backup's.
    /// A sync that was under way at the seal is confirmed, though the answer left it out.
    ConfirmDataAfterSeal,
    /// The same for a close.
    ConfirmCloseAfterSeal,
    /// The seal does not stop renewals.
    RenewAfterSeal,
    /// A replica found on the disk takes requests again.
    ResumeAfterRestart,
    /// An Open is accepted by a later incarnation than the one it was meant for.
    OpenInAnyIncarnation,
    /// Only appends and renewals count as grants.
    OpenIsNoGrant,
    /// A restarted backup reports that it has granted nothing.
    StartIsNoGrant,

    // The coordinator's.
    /// The min open segment is raised for a log that is being recovered.
    MinOpenSegmentMovesAfterDeath,
    /// A head below the min open segment is believed.
    IgnoreMinOpenSegment,
    /// An open replica found on a disk is trusted like an unbroken one.
    RestartedProvesAlone,
    /// Two restarted replicas prove the end without the third backup's answer.
    TwoAnswersSuffice,
    /// One restarted replica proves the end if the other two backups have nothing.
    OneOpenSuffices,
    /// A head with two backups is proven only if both hold it open.
    ReadOnlyHeadNeedsBoth,
    /// A seal with an empty disk stops the lease of a head with two backups.
    NamesakeFences,
    /// So does one with an image of the backup's disk.
    ImageFences,
    /// Such a head's file proves the end, although it is found in an image.
    ImageProvesEnd,
    /// Two open replicas outvote a closed one.
    IgnoreClosed,
    /// Data in a later head is no objection.
    IgnoreLaterData,
    /// The shortest wins among restarted replicas too.
    ShortestOfRestarted,

    /// A refused connection is taken for an exit.
    RefusalProvesExit,
    /// After a proven exit, any one replica is believed.
    ExitSparesProof,

    // A watcher's.
    /// It uses the same secret as the watcher of the node's previous process.
    SecretIsReused,
    /// It reveals its secret when the node has merely been silent.
    RevealOnSilence,

    // The world's.
    /// Two of a head's disks are old, and the third is bad too. No rule covers this.
    ThreeBadDisks,
}
