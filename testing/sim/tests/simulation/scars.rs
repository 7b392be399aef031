//! Accepting a loss changes no answer (rule: scars-refuse-what-is-lost).

use crate::on_demand::{
    ask, await_missing, closed_replicas, crash_without_replay, destroy_replicas,
};
use crate::on_demand::{expect, segment_with, show, write_in_own_segment};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_log::{Cut, Kind};
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::TradeStep;
use scatterback_protocol::{SegmentId, Slot, SlotRange};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::{Id, WALL_ORIGIN_MS};
use scatterback_sim::{Promise, Setup, World};

pub fn setup(seed: u64) -> Setup {
    Setup {
        slots_used: 1,
        hot_keys: 1,
        cold_keys: 4,
        ..Setup::plain(seed, 7)
    }
}

/// What [`lose_writes`] leaves, before the loss is accepted and after.
const REFUSED: [&str; 7] = [
    "changed",
    "deleted",
    "created",
    "prolonged",
    "payer",
    "payee",
    "patched",
];

#[test]
fn the_refused_keys_stay_refused_and_all_others_are_served() {
    play_with(setup, writes_are_lost);
}

pub fn writes_are_lost(world: &mut World) {
    let subject = lose_writes(world);
    expect_refusals(world, subject, "-UNAVAILABLE");
    accept(world, subject);
    expect_refusals(world, subject, "-TORN");
    // The older deadline passes.
    world.run_for(SECOND * 60);
    expect_refusals(world, subject, "-TORN");
    for command in [
        "DBSIZE",
        "SCAN 0 COUNT 100000",
        "KEYS *",
        "INCR @changed",
        "SET @created 1 NX",
    ] {
        at_owner(world, subject, command, "-TORN");
    }
    assert_eq!(world.operator().status().unwrap().slots_scarred(), 1);
    assert_eq!(snapshot(world, subject), ["healed", "newer", "older"]);
    end(world, "DELETE");
    at_owner(
        world,
        subject,
        "MGET @changed @deleted @payer @older",
        "[nil nil nil 1]",
    );
}

#[test]
fn scars_follow_their_slot_through_moves_crashes_restarts_and_cleaning() {
    play_with(setup, scarred_slot_changes_hands);
}

pub fn scarred_slot_changes_hands(world: &mut World) {
    let subject = lose_writes(world);
    accept(world, subject);
    at_owner(
        world,
        subject,
        "SET @changed 7; DEL @created @payer; GET @changed",
        "7",
    );
    // Any tombstone is kept for a minute.
    world.run_for(SECOND * 70);
    let check = |world: &mut World| {
        at_owner(world, subject, "GET @payee", "-TORN");
        at_owner(world, subject, "GET @deleted", "-TORN");
        at_owner(
            world,
            subject,
            "MGET @changed @created @payer @older @never",
            "[7 nil nil 1 nil]",
        );
    };
    let faults: [fn(&mut World, Id); 4] = [
        World::kill,
        |world, node| world.operator().drain(node, false),
        World::stop,
        |world, node| world.isolate(&[node], SECOND * 2),
    ];
    for fault in faults
        .iter()
        .cycle()
        .skip(world.setup.seed as usize)
        .take(4)
    {
        world.run_for(SECOND * 5);
        let now = world.subject_of(subject.key);
        for round in 0..60 {
            let garbage = format!("SET @garbage {round:0200}");
            expect(world, now.master, &garbage, "OK");
        }
        world.run_for(SECOND);
        check(world);
        // The next owner answers before it has replayed anything.
        world.hinder_replays(1, Fate::Lost);
        fault(world, now.master);
        world.await_recovery_master(now);
        world.run_for(SECOND);
        check(world);
        world.end_faults();
        world.operator().drain(now.master, true);
    }
    world.run_for(SECOND * 5);
    end(world, "SERVE-OLDER");
    at_owner(world, subject, "MGET @payee @deleted @created", "[0 1 nil]");
}

#[test]
fn a_new_owner_that_dies_before_it_has_copied_its_scars_leaves_them_to_the_next() {
    for delay_us in [0, 3000, 400_000] {
        play_with(setup, |world| {
            let subject = lose_writes(world);
            let (request, heir) = (acceptance(world, subject), world.subject_of(subject.key));
            world.operator().tell(request);
            world.run_for(SECOND * delay_us / 1_000_000);
            world.kill(heir.master);
            world.run_for(SECOND * 5);
            // It may have been the keeper, so the older keys may be refused too.
            for key in REFUSED {
                at_owner(world, subject, &format!("GET @{key}"), "-TORN");
            }
            at_owner(world, subject, "MGET @healed @newer", "[2 1]");
            end(world, "DELETE");
        });
    }
}

#[test]
fn a_second_loss_that_takes_a_scar_refuses_all_that_it_may_have_covered() {
    play_with(setup, scar_is_lost);
}

pub fn scar_is_lost(world: &mut World) {
    let first = lose_writes(world);
    accept(world, first);
    world.run_for(SECOND * 10);
    let second = world.subject_of(first.key);
    write_in_own_segment(world, second, "SET @latest 1");
    let lost = segment_with(world, second.log, "{a}s");
    lose(world, second, lost);
    accept(world, second);
    for key in REFUSED {
        at_owner(world, second, &format!("GET @{key}"), "-TORN");
    }
    at_owner(world, second, "GET @latest", "1");
    end(world, "DELETE");
}

#[test]
fn a_lost_head_refuses_every_older_key_and_no_later_one() {
    play_with(crate::races::setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @older 1");
        lose_head(world, subject.key);
        accept(world, subject);
        for command in ["GET @older", "GET @never", "RPUSH @list 1", "DBSIZE"] {
            at_owner(world, subject, command, "-TORN");
        }
        at_owner(world, subject, "SET @new 1; DEL @list; INCR @new", "2");
        for length in 1..=20 {
            let push = format!("RPUSH @list {length:0300}");
            at_owner(world, subject, &push, &length.to_string());
        }
        let heir = world.subject_of(subject.key);
        crash_without_replay(world, heir);
        world.run_for(SECOND);
        at_owner(world, subject, "GET @older", "-TORN");
        at_owner(world, subject, "LINDEX @list 9", &format!("{:0300}", 10));
        world.heal_network();
        world.run_for(SECOND * 5);
        end(world, "SERVE-OLDER");
        at_owner(world, subject, "GET @never", "nil");
        at_owner(world, subject, "LLEN @list", "20");
    });
}

#[test]
fn a_commit_whose_decision_is_lost_is_not_undone() {
    play_with(setup, decision_is_lost);
}

pub fn decision_is_lost(world: &mut World) {
    let subject = world.subject();
    let keys = String::from_iter((0..200).map(|it| format!(" @k{it} new-{it:020}")));
    expect(world, subject.master, "SET @k0 old", "OK");
    expect(world, subject.master, &format!("MSET{keys}"), "OK");
    lose_head(world, subject.key);
    // The master may have had a newer head by then.
    if (world.operator().status()).is_some_and(|it| it.incomplete.is_empty()) {
        return at_owner(world, subject, "GET @k0", &format!("new-{:020}", 0));
    }
    accept(world, subject);
    world.run_for(SECOND * 5);
    for key in [0, 100, 199] {
        at_owner(world, subject, &format!("GET @k{key}"), "-TORN");
    }
    end(world, "DELETE");
}

#[test]
fn a_trade_whose_verdict_is_lost_is_not_taken_for_aborted() {
    play_with(setup, verdict_is_lost);
}

pub fn verdict_is_lost(world: &mut World) {
    let (subject, home) = (world.subject(), slot_of(world));
    let mut slots = SlotRange::ALL.iter();
    let far = (slots.find(|&it| world.observer.owner(it) != Some(subject.master))).unwrap();
    let (owner, tag) = (world.observer.owner(far).unwrap(), far.some_tag());
    expect(world, owner, &format!("SET {tag}payee 0"), "OK");
    world.obstruct(Fate::Lost, FOREVER, |it| {
        matches!(&it.message, Message::Node(ToNode::Trade(all)) if all.iter().any(|it| it.step == TradeStep::Commit))
    });
    let trade = format!("ACROSS {home} CALL MSET @payer lost-value {tag}payee 10 {tag}new 1");
    write_in_own_segment(world, subject, &trade);
    let lost = segment_with(world, subject.log, "lost-value");
    lose(world, subject, lost);
    world.heal_network();
    accept(world, subject);
    world.run_for(SECOND * 5);
    for key in ["payee", "new"] {
        expect(world, owner, &format!("GET {tag}{key}"), "-TORN");
    }
    // A trade heals, like any write.
    let trade = format!("ACROSS {far} CALL MSET @payer 0 {tag}payee 10");
    expect(world, owner, &trade, "OK");
    expect(
        world,
        owner,
        &format!("ACROSS {far} CALL MGET @payer {tag}payee"),
        "[0 10]",
    );
    let step = format!("SCARS {tag} END DELETE");
    expect(world, owner, &step, &format!("[0 0 [{tag}new]]"));
    expect(world, owner, &step, "[1 0 []]");
    expect(world, owner, &format!("GET {tag}new"), "nil");
    end(world, "DELETE");
}

#[test]
fn a_request_from_a_fast_clock_does_not_run_again_after_a_loss() {
    play_with(setup, receipt_from_a_fast_clock_is_lost);
}

pub fn receipt_from_a_fast_clock_is_lost(world: &mut World) {
    let subject = world.subject();
    let now_ms = WALL_ORIGIN_MS + world.now.0 / 1_000_000;
    let request = format!("ONCE me 1 0 {} SET @key only-once", now_ms + 290_000);
    write_in_own_segment(world, subject, &request);
    let lost = segment_with(world, subject.log, "only-once");
    lose(world, subject, lost);
    accept(world, subject);
    at_owner(world, subject, &request, "-FORGOTTEN");
    // Another client's request has waited since before the loss.
    at_owner(
        world,
        subject,
        &format!("ONCE other 1 0 {now_ms} INCR @count"),
        "1",
    );
    end(world, "DELETE");
}

#[test]
fn a_request_from_a_fast_clock_does_not_run_again_once_the_scars_have_ended() {
    play_with(setup, fast_clock_asks_after_the_ending);
}

pub fn fast_clock_asks_after_the_ending(world: &mut World) {
    let subject = world.subject();
    let now_ms = WALL_ORIGIN_MS + world.now.0 / 1_000_000;
    let request = format!("ONCE me 1 0 {} APPEND @key only-once", now_ms + 290_000);
    write_in_own_segment(world, subject, &request);
    let lost = segment_with(world, subject.log, "only-once");
    write_in_own_segment(world, subject, "SET @key later");
    lose(world, subject, lost);
    accept(world, subject);
    end(world, "DELETE");
    at_owner(world, subject, &request, "-FORGOTTEN");
    at_owner(world, subject, "GET @key", "later");
}

#[test]
fn an_intact_key_is_read_while_the_replay_after_a_loss_is_unfinished() {
    play_with(setup, |world| {
        world.hinder_replays(1, Fate::Lost);
        world.keep_heirs_cold();
        let subject = lose_writes(world);
        accept(world, subject);
        expect_refusals(world, subject, "-TORN");
        world.heal_network();
        world.run_for(SECOND * 5);
        end(world, "DELETE");
    });
}

/// The other machines fail one by one, and so lose nothing more.
#[test]
fn the_replay_after_a_loss_ends_among_three_machines() {
    play_with(crate::races::setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "MSET @payer lost-value @payee 10");
        write_in_own_segment(world, subject, "MSET @left 2 @right 1");
        let lost = segment_with(world, subject.log, "lost-value");
        let owner = lose(world, subject, lost);
        for node in world
            .nodes()
            .filter(|&it| it != owner && it != subject.master)
            .skip(2)
        {
            world.kill(node);
            world.run_for(SECOND * 3);
        }
        accept(world, subject);
        world.run_for(SECOND * 20);
        expect(world, owner, "MGET @left @right", "[2 1]");
        expect(world, owner, "GET @payee", "-TORN");
        // This waits for the whole replay.
        expect(world, owner, "DBSIZE", "-TORN");
        world.end_faults();
        world.run_for(SECOND * 10);
        end(world, "DELETE");
    });
}

#[test]
fn below_level_9_a_loss_is_accepted_only_with_older_values() {
    let setup = |seed| Setup {
        mixed_builds: true,
        ..crate::races::setup(seed)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        write_in_own_segment(world, subject, "SET @victim lost-value");
        let lost = segment_with(world, subject.log, "lost-value");
        lose(world, subject, lost);
        let request = acceptance(world, subject);
        let reply = world.operator().ask(&request);
        assert!(matches!(reply, Some(AdminReply::Refused(why)) if why.contains("--serve-older")));
        at_owner(world, subject, "GET @victim", "-UNAVAILABLE");
        crate::torn::accept_loss(world, subject);
        world.run_for(SECOND * 3);
        at_owner(world, subject, "GET @victim", "nil");
    });
}

/// All that clients see is checked, from before the loss until the scars are ended.
#[test]
fn under_load_and_faults_every_answer_after_the_loss_of_any_segment_is_right_or_a_refusal() {
    let setup = |seed| Setup {
        collections: true,
        long_requests: seed % 2 == 0,
        rebalance: seed % 3 == 0,
        slots_used: 2,
        hot_keys: 2,
        cold_keys: 60,
        memory_bytes: 1 << 20,
        ..setup(seed)
    };
    play_with(setup, |world| {
        let key = world.subject().key;
        world.add_traffic();
        for _ in 0..2 {
            world.run_for(SECOND * 8);
            let subject = world.subject_of(key);
            let segments = closed_replicas(world, subject.log)
                .into_iter()
                .map(|it| it.segment);
            let lost = world
                .rng
                .choice(Vec::from_iter(segments))
                .expect("there are some");
            destroy_replicas(world, subject.log, lost);
            world.kill(subject.master);
            world.run_for(SECOND * 3);
            let incomplete = world.operator().status().expect("one is active").incomplete;
            world.operator().accept_with_scars(&incomplete);
            for _ in 0..3 {
                let (owner, gap) = (world.subject_of(key).master, world.rng.u32(..3000));
                world.run_for(SECOND * gap / 1000);
                match world.rng.u8(..3) {
                    0 => world.kill(owner),
                    1 => world.stop(owner),
                    _ => world.isolate(&[owner], SECOND),
                }
                world.run_for(SECOND * 2);
                world.end_faults();
                world.run_for(SECOND * 2);
            }
        }
        world.end_load();
        world.operator().check_and_end_scars();
    });
}

/// Destroys a segment with an overwrite, a deletion, a new key, a later deadline, a transaction and a patch.
fn lose_writes(world: &mut World) -> Subject {
    let subject = world.subject();
    let first = format!(
        "MSET @older 1 @changed 1 @deleted 1 @payer 10 @payee 0; SET @prolonged 1 EX 50; SET @patched {:0700}",
        0
    );
    write_in_own_segment(world, subject, &first);
    let lost = "SET @changed lost-value; DEL @deleted; SET @created 1; PERSIST @prolonged; \
        MSET @payer 0 @payee 10; SETRANGE @patched 0 1; SET @healed 1";
    write_in_own_segment(world, subject, lost);
    write_in_own_segment(
        world,
        subject,
        "SETRANGE @patched 9 1; SET @healed 2; SET @newer 1",
    );
    let lost = segment_with(world, subject.log, "lost-value");
    lose(world, subject, lost);
    subject
}

/// Returns the new owner.
pub fn lose(world: &mut World, subject: Subject, segment: SegmentId) -> Id {
    // The segment's directory reaches its keeper meanwhile.
    world.run_for(SECOND * 2);
    destroy_replicas(world, subject.log, segment);
    world.kill(subject.master);
    let owner = world.await_recovery_master(subject);
    await_missing(world, segment);
    owner
}

fn lose_head(world: &mut World, key: usize) {
    let subject = world.subject_of(key);
    world.kill(subject.master);
    subject.backups.into_iter().for_each(|it| world.wipe(it));
    world.end_faults();
    world.run_for(SECOND * 10);
}

fn acceptance(world: &mut World, subject: Subject) -> AdminRequest {
    let status = world.operator().status().expect("a coordinator answers");
    let lost = status.incomplete.iter().find(|it| it.log == subject.log);
    AdminRequest::AcceptLoss(subject.log, lost.map(|it| it.consent(true)))
}

/// It forfeits no key.
pub fn accept(world: &mut World, subject: Subject) {
    for _ in 0..3 {
        let incomplete = world.operator().status().expect("one is active").incomplete;
        world.operator().accept_with_scars(&incomplete);
        world.run_for(SECOND / 2);
    }
    assert!(
        world
            .observer
            .map
            .losses
            .wounds()
            .iter()
            .any(|it| it.log == subject.log)
    );
}

pub fn end(world: &mut World, remedy: &str) {
    world.operator().end_scars(remedy);
}

pub fn slot_of(world: &World) -> Slot {
    world.workload.keys[0].slot
}

fn at_owner(world: &mut World, subject: Subject, commands: &str, expected: &str) {
    let owner = world.subject_of(subject.key).master;
    expect(world, owner, commands, expected);
}

fn expect_refusals(world: &mut World, subject: Subject, error: &str) {
    for key in REFUSED {
        at_owner(world, subject, &format!("GET @{key}"), error);
    }
    at_owner(
        world,
        subject,
        "MGET @older @healed @newer @never",
        "[1 2 1 nil]",
    );
}

/// Those of the script's keys that a snapshot would have, in order.
fn snapshot(world: &mut World, subject: Subject) -> Vec<String> {
    let owner = world.subject_of(subject.key).master;
    let (mut copy, mut cursor) = (Vec::new(), "0".to_owned());
    loop {
        let reply = ask(world, owner, &format!("CAPTURE @ {cursor} RAW"));
        let Some(Reply::Array(parts)) = &reply else {
            panic!("CAPTURE got {reply:?}")
        };
        if let Reply::Bulk(entries) = &parts[2] {
            copy.extend(entries);
        }
        cursor = show(parts.first());
        if cursor == "0" {
            break;
        }
    }
    let cut = Cut::default();
    let mut patch = cut.patch(slot_of(world));
    let keys = patch
        .apply(&copy)
        .flatten()
        .filter(|it| it.kind == Kind::String);
    let names =
        keys.filter_map(|it| Some(str::from_utf8(it.key).ok()?.split_once('}')?.1.to_owned()));
    let mut names =
        Vec::from_iter(names.filter(|it| !it.starts_with('k') && !it.starts_with("padding")));
    names.sort();
    if names.iter().any(|it| REFUSED.contains(&&**it)) {
        Promise::RightAnswers.fail(format!("a snapshot has a refused key among {names:?}"));
    }
    names
}
