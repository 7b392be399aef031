use scatterback_model::jury::Watched::{Renewal, Write};
use scatterback_model::jury::{
    DEAD_END, FRESH, Flaw, Juries, KEPT, KEPT_AFTER_FREEING, KEPT_BESIDE_BLANKS, KEPT_ON_DISKS,
    KEPT_UNSYNCED, PROVABLE,
};
use stateright::{Checker, HasDiscoveries, Model};

const THREADS: usize = 4;

#[test]
fn any_three_jurors_keep_writes_and_leases_safe() {
    for (nodes, spares, watches) in [
        (8, &[2, 2][..], Write),
        (5, &[2, 2, 2], Write),
        (6, &[1, 1, 0], Write),
        (5, &[0, 2, 1], Write),
        (5, &[1, 0, 2], Write),
        (5, &[2, 2], Renewal),
        (5, &[0, 2], Renewal),
        (5, &[2, 0], Renewal),
        (4, &[0, 1, 0], Renewal),
    ] {
        let model = Juries {
            nodes,
            spares,
            watches,
            flaw: None,
        };
        let search = model.checker().threads(THREADS).spawn_dfs().join();
        println!("{model:?}: {} states", search.unique_state_count());
        search.assert_properties();
    }
}

#[test]
fn each_flaw_of_a_jury_has_a_counterexample() {
    use Flaw::*;
    for (flaw, spares, broken) in [
        (OkAfterTwo, &[2, 2][..], KEPT),
        (RuledOutByTwo, &[2, 2], KEPT),
        (SkipOlderHead, &[1, 1, 1], KEPT),
        (SkipUncountedHead, &[1, 1, 1], KEPT),
        (SpareCountsUntold, &[2, 2], KEPT),
        (BackupCountsUnclosed, &[2, 2], KEPT),
        (RaiseAfterDeath, &[2, 2], KEPT),
        (BelieveRebootedHead, &[2, 2], KEPT_UNSYNCED),
        (UnsureBackupTestifies, &[2, 2], KEPT_UNSYNCED),
        (StrangerTestifies, &[2, 2], KEPT_UNSYNCED),
        (CloseIsUnsynced, &[2, 2], KEPT_UNSYNCED),
        (DeadEndLacksOne, &[1, 1, 1], DEAD_END),
        (SealIsIgnored, &[2, 2], KEPT),
        (ProofLacksOne, &[2, 2], KEPT),
        (ToldSpareVotes, &[2, 2], KEPT),
        (ClosedBackupVotes, &[2, 2], KEPT),
        (ToldBeforeOpen, &[2, 2], PROVABLE),
        (SpareCountsWithoutHead, &[2, 2], KEPT_ON_DISKS),
        (RebootedProofLacksOne, &[2, 2], KEPT_ON_DISKS),
        (RebootedShortest, &[2, 2], KEPT_ON_DISKS),
        (IgnoreLaterJury, &[1, 1, 0], KEPT_ON_DISKS),
        (IgnoreEmptyClose, &[1, 0, 0], KEPT_ON_DISKS),
        (BlankDiskRemembers, &[2, 2], KEPT_BESIDE_BLANKS),
        (ReturnedDiskRemembers, &[2, 2], KEPT_BESIDE_BLANKS),
        (ToldSpareNeedsNoDisk, &[2, 2], KEPT_BESIDE_BLANKS),
        (EmptyHeadIsPassedOver, &[1, 1, 0], KEPT_BESIDE_BLANKS),
        (FreesLastClose, &[2, 2], KEPT_AFTER_FREEING),
        (DamageHidesFreedHead, &[1, 0, 0], KEPT_AFTER_FREEING),
        (SealIsIgnored, &[2], FRESH),
        (LeaseFromTwo, &[2], FRESH),
        (WaitForEarliestGrant, &[2], FRESH),
        (LeaseFromNewJuryAlone, &[1, 1], FRESH),
        (OpenIsNoGrant, &[1, 1], FRESH),
        (LeaseStaysLong, &[0, 1], FRESH),
        (QuestionGrantsLongLease, &[1, 0], FRESH),
    ] {
        let (watches, nodes) = if broken == FRESH {
            (Renewal, 5)
        } else {
            (Write, 6)
        };
        let model = Juries {
            nodes,
            spares,
            watches,
            flaw: Some(flaw),
        };
        let search = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()));
        let path = search.threads(THREADS).spawn_dfs().join().discovery(broken);
        println!("{flaw:?}");
        assert!(path.is_some(), "{flaw:?} has no counterexample");
    }
}
