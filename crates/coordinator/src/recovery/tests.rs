use super::*;
use crate::assignment::SourceDrops;
use crate::testing::{self, Driver, healthy};
use scatterback_protocol::map::Source;

#[test]
fn a_dead_log_is_recovered_until_no_slot_needs_it() {
    let (mut store, mut driver, dead) = (testing::store(4), Driver::new(), LogId(1));
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    let mut is_kept = |store: &mut Store| {
        testing::commit(store);
        recoveries.follow_map(store, &detector, &mut driver.turn());
        recoveries.start(
            false,
            &Wills::default(),
            View::new(store, &detector),
            &mut driver.turn(),
        );
        recoveries.get(dead).is_some() && !store.draft().is_retired(dead)
    };
    testing::kill(&mut store, 1);
    assert!(is_kept(&mut store));

    let old = store.draft().map.assignments().next().unwrap().clone();
    let source = Source {
        log: dead,
        epoch: old.epoch,
        is_complete: false,
    };
    let epoch = store.next_epoch();
    store.propose_assignment(old.slots, NodeId(2), epoch, vec![source]);
    assert!(is_kept(&mut store));

    let mut drops = SourceDrops::default();
    drops.ask(LogId(2), epoch, Default::default());
    assert_eq!(drops.propose(&mut store), [NodeId(2)]);
    assert!(!is_kept(&mut store));
}

#[test]
fn backups_that_have_not_answered_the_seal_are_told_that_the_log_is_retired() {
    let (mut store, mut driver, dead) = (testing::store(4), Driver::new(), LogId(1));
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    testing::kill(&mut store, 1);
    testing::commit(&mut store);
    recoveries.follow_map(&mut store, &detector, &mut driver.turn());
    recoveries.start(
        false,
        &Wills::default(),
        View::new(&store, &detector),
        &mut driver.turn(),
    );
    recoveries.poll(true, &mut store, &detector, &mut driver.turn());
    driver.out = Outbox::default();
    let report = recoveries.retired(dead, &store.committed().map, &mut driver.turn());
    assert!(report.is_some());
    let told = Vec::from_iter(driver.out.messages.iter().map(|(to, _)| *to));
    assert_eq!(told, [2, 3, 4].map(testing::addr));
}

/// The master of log 1 dies while it changes from head 4 to head 5, so both are open.
#[test]
fn a_late_digest_of_another_head_is_never_stored_with_the_end() {
    use scatterback_protocol::message::{Message, encode};
    use scatterback_protocol::segment::{Custody, Digest, OpenHead, Replica, ReplicaState};
    let (mut store, mut driver, dead) = (testing::store(7), Driver::new(), LogId(1));
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    let head = |id| SegmentInfo {
        id: SegmentId(id),
        length: 100,
        ..SegmentInfo::default()
    };
    let digest = |id| {
        let (segments, slots) = ((1..id).map(head).collect(), Vec::new());
        Some(encode(&Digest {
            segments,
            slots,
            ..Digest::default()
        }))
    };
    // Nodes 2 to 4 hold head 5, and nodes 5 to 7 hold head 4.
    let answer = |recoveries: &mut Recoveries, store: &Store, node: u32| {
        let (id, backups) = if node < 5 { (5, 2..5) } else { (4, 5..8) };
        let state = ReplicaState::Open(OpenHead {
            backups: backups.map(NodeId).collect(),
            spares: Vec::new(),
            lease: Duration::ZERO,
            custody: Custody::Unbroken,
            is_whole: false,
        });
        let inventory = Inventory {
            log: dead,
            backup: NodeId(node),
            incarnation: LogId(node.into()),
            stamp: 1,
            sealed: Some(Duration::ZERO),
            since_lease: Duration::ZERO,
            last_word: None,
            seats: Vec::new(),
            disk_since: None,
            lacks_notes: None,
            process_since: None,
            lowest: None,
            directories: Vec::new(),
            replicas: vec![Replica {
                segment: head(id),
                state,
                has_digest: true,
                is_replacement: false,
                is_made_as_copy: false,
            }],
        };
        let (from, out) = (testing::addr(node), &mut Outbox::default());
        recoveries.queue_inventory(from, inventory, store.committed(), out);
    };
    let mut pass = |ms, recoveries: &mut Recoveries, store: &mut Store| {
        (driver.now, driver.out) = (driver.now + Duration::from_millis(ms), Outbox::default());
        recoveries.follow_map(store, &detector, &mut driver.turn());
        recoveries.start(
            false,
            &Wills::default(),
            View::new(store, &detector),
            &mut driver.turn(),
        );
        recoveries.poll(true, store, &detector, &mut driver.turn());
        if !store.next_write().is_empty() {
            testing::commit(store);
        }
        std::mem::take(&mut driver.out.messages)
    };
    testing::kill(&mut store, 1);
    testing::commit(&mut store);
    pass(0, &mut recoveries, &mut store);

    // Two backups of head 5 are slow to answer, so the coordinator turns to head 4.
    for node in [2, 5, 6, 7] {
        answer(&mut recoveries, &store, node);
    }
    pass(1, &mut recoveries, &mut store);
    recoveries.digest_arrived(dead, SegmentId(5), digest(5));
    pass(1, &mut recoveries, &mut store);
    pass(400, &mut recoveries, &mut store);
    // They answer after all, and head 5 is recorded before head 4's digest has been read.
    for node in [3, 4] {
        answer(&mut recoveries, &store, node);
    }
    pass(1, &mut recoveries, &mut store);
    pass(1, &mut recoveries, &mut store);
    let end = store.committed().logs[&dead].end.clone();
    assert_eq!(end.and_then(|end| end.head), Some(head(5)));
    recoveries.digest_arrived(dead, SegmentId(4), digest(4));

    // A holder of the end dies, and the end is copied again. The next coordinator may read the
    // digest of that copy, and would then replay the log without segment 4.
    testing::kill(&mut store, 4);
    testing::commit(&mut store);
    let sent = pass(4000, &mut recoveries, &mut store).into_iter();
    let digests = sent.filter_map(|(_, message)| match message {
        Message::Backup(ToBackup::Copy(order)) if order.segment == head(5) => Some(order.digest),
        _ => None,
    });
    assert_eq!(Vec::from_iter(digests), Vec::from_iter(digest(5)));
}

/// Logs 1 and 2 are dead. The backups repeat log 1's inventory before each of the coordinator's
/// turns, which are slow, and log 1 is large enough to take up a whole turn.
fn recover_beside_repeats() -> (Recoveries, Store) {
    use scatterback_protocol::message::encode;
    use scatterback_protocol::segment::{Custody, Digest, OpenHead, Replica, ReplicaState};
    let (mut store, mut driver) = (testing::store(5), Driver::new());
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    let logs = [(LogId(1), SEGMENTS_PER_TURN as u64), (LogId(2), 5)];
    let segment = |id| SegmentInfo {
        id: SegmentId(id),
        length: 100,
        ..SegmentInfo::default()
    };
    let open = ReplicaState::Open(OpenHead {
        backups: (3..6).map(NodeId).collect(),
        spares: Vec::new(),
        lease: Duration::ZERO,
        custody: Custody::Unbroken,
        is_whole: false,
    });
    testing::kill(&mut store, 1);
    testing::kill(&mut store, 2);
    testing::commit(&mut store);
    recoveries.follow_map(&mut store, &detector, &mut driver.turn());
    recoveries.start(
        false,
        &Wills::default(),
        View::new(&store, &detector),
        &mut driver.turn(),
    );
    for stamp in 1..=20 {
        for (log, head) in logs {
            for node in (3..6).filter(|_| log == LogId(1) || stamp == 10) {
                let replica = |id| Replica {
                    segment: segment(id),
                    state: match id == head {
                        true => open.clone(),
                        false => ReplicaState::Closed,
                    },
                    has_digest: true,
                    is_replacement: false,
                    is_made_as_copy: false,
                };
                let inventory = Inventory {
                    log,
                    backup: NodeId(node),
                    incarnation: LogId(node.into()),
                    stamp,
                    sealed: Some(Duration::ZERO),
                    since_lease: Duration::ZERO,
                    last_word: None,
                    seats: Vec::new(),
                    disk_since: None,
                    lacks_notes: None,
                    process_since: None,
                    lowest: None,
                    directories: Vec::new(),
                    replicas: (1..=head).map(replica).collect(),
                };
                let (from, out) = (testing::addr(node), &mut Outbox::default());
                recoveries.queue_inventory(from, inventory, store.committed(), out);
            }
            let digest = Digest {
                segments: (1..head).map(segment).collect(),
                ..Digest::default()
            };
            recoveries.digest_arrived(log, SegmentId(head), Some(encode(&digest)));
        }
        driver.now = driver.now + Duration::from_secs(2);
        recoveries.poll(true, &mut store, &detector, &mut driver.turn());
        if !store.next_write().is_empty() {
            testing::commit(&mut store);
        }
    }
    (recoveries, store)
}

#[test]
fn repeated_inventories_of_one_log_do_not_keep_another_from_being_proven() {
    let (_, store) = recover_beside_repeats();
    let has_end = |log| store.committed().logs[&LogId(log)].end.is_some();
    assert_eq!([1, 2].map(has_end), [true, true]);
}

#[test]
fn repeated_walks_of_one_log_do_not_keep_another_from_being_located() {
    let (recoveries, _) = recover_beside_repeats();
    let is_located = |it: &Recovery| it.report().proven.is_some();
    let located = Vec::from_iter(recoveries.running().map(is_located));
    assert_eq!(located, [true, true]);
}

#[test]
fn repeated_inventories_do_not_keep_the_reports_of_new_owners_out() {
    let (recoveries, _) = recover_beside_repeats();
    assert!(!recoveries.inventories.is_empty());
    assert!(!recoveries.has_queued_inventories(LogId(1)));
}

/// Log 1 is dead, and each of its inventories takes up a whole turn.
#[test]
fn only_first_answers_go_first_and_hold_back_reports_and_ticks() {
    use scatterback_protocol::message::Message;
    use scatterback_protocol::segment::{Replica, ReplicaState};
    let (mut store, mut driver, log) = (testing::store(4), Driver::new(), LogId(1));
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    testing::kill(&mut store, 1);
    testing::commit(&mut store);
    recoveries.follow_map(&mut store, &detector, &mut driver.turn());
    recoveries.start(
        false,
        &Wills::default(),
        View::new(&store, &detector),
        &mut driver.turn(),
    );
    let replica = |id| Replica {
        segment: SegmentInfo {
            id: SegmentId(id as u64),
            ..SegmentInfo::default()
        },
        state: ReplicaState::Closed,
        has_digest: false,
        is_replacement: false,
        is_made_as_copy: false,
    };
    // These nodes send inventories before a tick. Returns whether reports are held back before
    // and after it, and who is asked again.
    let mut stamp = 0;
    let mut tick = |nodes: &[u32], sealed| {
        stamp += 1;
        for &node in nodes {
            let inventory = Inventory {
                since_lease: Duration::ZERO,
                last_word: None,
                seats: Vec::new(),
                disk_since: None,
                lacks_notes: None,
                process_since: None,
                lowest: None,
                directories: Vec::new(),
                log,
                backup: NodeId(node),
                incarnation: LogId(node.into()),
                stamp,
                sealed,
                replicas: (1..=SEGMENTS_PER_TURN).map(replica).collect(),
            };
            let (from, out) = (testing::addr(node), &mut Outbox::default());
            recoveries.queue_inventory(from, inventory, store.committed(), out);
        }
        let before = recoveries.has_queued_inventories(log);
        (driver.now, driver.out) = (driver.now + Duration::from_secs(2), Outbox::default());
        recoveries.poll(true, &mut store, &detector, &mut driver.turn());
        let sent = driver.out.messages.iter();
        let seals = sent.filter(|(_, it)| matches!(it, Message::Backup(ToBackup::Seal { .. })));
        let asked = Vec::from_iter(seals.map(|(to, _)| *to));
        (before, recoveries.has_queued_inventories(log), asked)
    };
    let (sealed, silent) = (Some(Duration::ZERO), vec![testing::addr(4)]);
    assert_eq!(tick(&[2, 3], sealed), (true, true, vec![]));
    assert_eq!(tick(&[], sealed), (true, false, silent.clone()));
    // Neither an unsealed inventory nor a repeat is an answer.
    assert_eq!(tick(&[4], None), (false, false, silent.clone()));
    assert_eq!(tick(&[2, 3], sealed), (false, false, silent));
    assert_eq!(tick(&[2, 3, 4], sealed), (true, false, vec![]));
}

/// The coordinator is behind, so log 1 seems to have no end although its backups have answered.
#[test]
fn no_loss_is_accepted_while_answers_to_the_seal_wait_to_be_taken_in() {
    let (mut store, mut driver, log) = (testing::store(4), Driver::new(), LogId(1));
    let (detector, mut recoveries) = (driver.detector(&store, healthy), Recoveries::default());
    testing::kill(&mut store, 1);
    testing::commit(&mut store);
    recoveries.follow_map(&mut store, &detector, &mut driver.turn());
    recoveries.start(
        false,
        &Wills::default(),
        View::new(&store, &detector),
        &mut driver.turn(),
    );
    driver.now = driver.now + Duration::from_secs(2);
    let inventory = Inventory {
        log,
        backup: NodeId(2),
        incarnation: LogId(2),
        stamp: 1,
        sealed: Some(Duration::ZERO),
        since_lease: Duration::ZERO,
        last_word: None,
        seats: Vec::new(),
        disk_since: None,
        lacks_notes: None,
        process_since: None,
        lowest: None,
        directories: Vec::new(),
        replicas: Vec::new(),
    };
    let (from, out) = (testing::addr(2), &mut Outbox::default());
    recoveries.queue_inventory(from, inventory, store.committed(), out);
    let consent = || Consent {
        serve_older: true,
        end: true,
        master_is_off: true,
        segments: Vec::new(),
        later_writes: false,
    };
    let view = View::new(&store, &detector);
    let refusal = recoveries.accept_loss(log, consent(), view, &driver.turn());
    assert!(refusal.unwrap_err().contains("run the command again"));
    assert_eq!(recoveries.heard_out().count(), 0);

    // The answer turns out to be of no help.
    recoveries.poll(true, &mut store, &detector, &mut driver.turn());
    let view = View::new(&store, &detector);
    let accepted = recoveries.accept_loss(log, consent(), view, &driver.turn());
    assert_eq!(accepted.as_deref(), Ok("node-1"));
    assert_eq!(recoveries.heard_out().count(), 1);
}
