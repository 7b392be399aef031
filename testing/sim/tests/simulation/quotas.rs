//! Each master keeps to its share of a quota, through a crash and a move (rule: quotas-follow-slots).

use crate::stage::{SECOND, Stage, play_with};
use crate::trades::setup;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::{Promise, World};

const QUOTA: i64 = 48_000;

fn ask(world: &mut World, node: Id, commands: &[String]) -> Vec<Reply> {
    let listener = world.listen(node, "PING");
    commands.iter().for_each(|it| world.say(listener, it));
    assert!(world.run_until(10 * SECOND, |it| it.heard(listener).len() > commands.len()));
    world.heard(listener)[1..].to_vec()
}

/// Sends each command to all the nodes, and returns its owner's reply.
fn ask_owners(world: &mut World, nodes: &[Id], commands: &[String]) -> Vec<Reply> {
    let all = Vec::from_iter(nodes.iter().map(|&it| ask(world, it, commands)));
    let is_own = |it: &&Reply| !matches!(it, Reply::Error(why) if why.starts_with("MOVED"));
    let own = |at| {
        all.iter()
            .map(|it: &Vec<Reply>| &it[at])
            .find(is_own)
            .cloned()
    };
    (0..commands.len())
        .map(|at| own(at).expect("it has an owner"))
        .collect()
}

/// Offers the cache and the limited prefix twice their quotas, in the same slots, and checks all keys that must have stayed.
fn flood(world: &mut World, nodes: &[Id], round: u32, kept: &mut Vec<String>) {
    for (prefix, count) in [("login", 50), ("limited", 700), ("cache", 700)] {
        let keys = Vec::from_iter((0..count).map(|it| format!("{prefix}:{{{round}:{it}}}")));
        let sets = Vec::from_iter(keys.iter().map(|it| format!("SET {it} {:0100}", 0)));
        for (key, reply) in keys.into_iter().zip(ask_owners(world, nodes, &sets)) {
            match reply {
                Reply::Status(_) => kept.extend((prefix != "cache").then_some(key)),
                Reply::Error(why) if prefix == "limited" && why.ends_with("quota") => {}
                other => Promise::RightAnswers.fail(format!("SET {key} got {other:?}")),
            }
        }
    }
    world.run_for(SECOND);
    let checks = Vec::from_iter(kept.iter().map(|it| format!("EXISTS {it}")));
    if (ask_owners(world, nodes, &checks).iter()).any(|it| *it != Reply::Integer(1)) {
        Promise::RightAnswers.fail("a key outside the cache has gone");
    }
    // What each of the two takes, and its shares.
    let mut sums = [[0; 2]; 2];
    for &node in nodes {
        let [Reply::Array(rows)] = &ask(world, node, &["QUOTA LIST".into()])[..] else {
            panic!("no list")
        };
        for (row, sum) in rows.iter().zip(&mut sums) {
            let Reply::Array(row) = row else {
                panic!("no row")
            };
            let [.., Reply::Integer(used), Reply::Integer(share)] = row[..] else {
                panic!("no figures")
            };
            *sum = [sum[0] + used, sum[1] + share];
        }
    }
    // A slot with more than its part takes that along, and its old master may then fill its share again.
    for ([used, shares], most) in sums.into_iter().zip([QUOTA, QUOTA * 11 / 10]) {
        if !(QUOTA * 8 / 10..=most).contains(&used) || !(QUOTA - 6..=QUOTA).contains(&shares) {
            Promise::RightAnswers.fail(format!("round {round} has left {sums:?}"));
        }
    }
}

pub fn caches_overflow_through_a_crash_and_a_move(world: &mut World) {
    let (mut nodes, mut kept) = (Vec::from_iter(world.nodes()), Vec::new());
    for terms in [format!("cache: {QUOTA} EVICT"), format!("limited: {QUOTA}")] {
        let replies = ask(world, nodes[0], &[format!("QUOTA SET {terms}")]);
        assert_eq!(replies, [Reply::Status("OK".into())]);
    }
    flood(world, &nodes, 0, &mut kept);

    let subject = world.subject();
    world.operator().drain(subject.master, false);
    world.await_recovery_master(subject);
    world.run_for(5 * SECOND);
    nodes.retain(|&it| it != subject.master);
    flood(world, &nodes, 1, &mut kept);

    let other = world.subject();
    world.kill(other.master);
    world.await_recovery_master(other);
    world.run_for(5 * SECOND);
    nodes.retain(|&it| it != other.master);
    flood(world, &nodes, 2, &mut kept);
    world.operator().drain(subject.master, true);
}

#[test]
fn a_cache_and_a_limited_prefix_keep_to_their_quotas_and_nothing_else_goes() {
    play_with(setup, caches_overflow_through_a_crash_and_a_move);
}
