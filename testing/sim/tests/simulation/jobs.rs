//! What meets a long request while it runs (rule: reserved-keys-stay). Some random seeds make most
//! requests long, and so bring them together with every fault.

use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::Slot;
use scatterback_sim::clients::{CollectionCommand, Command, Habits, KeyKind, Reply, Request};
use scatterback_sim::{Promise, Setup, World};

/// It takes about three seconds.
const ADD_SLOWLY: &str = "local n = redis.call('GET', KEYS[1]) \
    for i = 1, 8e5 do end redis.call('SET', KEYS[1], n + 10) return n + 10";

/// Its jobs take the longest pauses between their steps.
pub fn setup(seed: u64) -> Setup {
    Setup::plain(3 * seed, 5).with_long_requests()
}

#[test]
fn a_write_is_not_lost_under_a_job() {
    play_with(setup, write_meets_a_job);
}

#[test]
fn a_job_does_not_bring_back_a_key_that_was_seen_to_expire() {
    play_with(setup, key_expires_under_a_job);
}

/// Each attempt ends the job, since the client resets its connection.
#[test]
fn a_client_that_gives_up_sooner_than_its_job_ends_is_answered_in_the_end() {
    play_with(setup, |world| {
        // It takes a job to pop from a queue as long as this.
        let key = world.keys(|it| it.kind == KeyKind::Queue)[0];
        let command = Command::Collection(CollectionCommand::Push);
        let pusher = world.begin_patiently(&[Request { key, command }; 60]);
        world.finish(pusher, SECOND * 100);
        world.add_load(Habits {
            pause_max: world.timeout() / 16,
            timeout: world.timeout() / 100,
            pipeline_max: 1,
            stubborn: false,
        });
        world.end_load();
        let (client, now_ms) = (pusher + 1, world.processes[0].wall_ms(world.now));
        let command = Command::CollectionOnce {
            command: CollectionCommand::Pop {
                timeout_ms: 1,
                is_of_job: false,
            },
            id: [client as u64, 1, 0, now_ms],
        };
        world.go_on(client, Request { key, command });
        let reply = world.finish(client, SECOND * 20);
        assert!(matches!(reply, Some(Reply::Array(_))), "{reply:?}");
    });
}

pub fn write_meets_a_job(world: &mut World) {
    meet_a_job(world, "1000000", "INCR", 12);
}

pub fn key_expires_under_a_job(world: &mut World) {
    meet_a_job(world, "200", "EXISTS", 1);
}

fn meet_a_job(world: &mut World, lifetime_ms: &str, command: &str, expected: i64) {
    let key = world.subject().key;
    let key = world.workload.keys[key].name.clone() + ":n";
    let owner = world.observer.owner(Slot::of(key.as_bytes()));
    let owner = owner.expect("the slot is served");
    let job = world.listen(owner, &format!("SET {key} 1 PX {lifetime_ms}"));
    world.say_words(job, &[b"EVAL", ADD_SLOWLY.as_bytes(), b"1", key.as_bytes()]);
    world.run_for(SECOND * 5 / 4);
    assert_eq!(world.heard(job).len(), 1, "the job is over too soon");
    let other = world.listen(owner, &format!("{command} {key}"));
    world.run_for(SECOND * 5);
    match (world.heard(job), world.heard(other)) {
        ([_, Reply::Integer(11)], &[Reply::Integer(found)]) if found == expected => {}
        replies => Promise::RightAnswers.fail(format!("{command} has passed a job: {replies:?}")),
    }
}

#[test]
fn a_job_does_not_bring_back_a_key_that_expired_while_writes_were_refused() {
    play_with(setup, key_expires_under_a_job_while_writes_are_refused);
}

pub fn key_expires_under_a_job_while_writes_are_refused(world: &mut World) {
    let key = world.subject().key;
    let key = world.workload.keys[key].name.clone() + ":n";
    let owner = world.observer.owner(Slot::of(key.as_bytes()));
    let owner = owner.expect("the slot is served");
    let job = world.listen(owner, &format!("SET {key} 1 PX 3000"));
    world.run_for(SECOND * 4 / 5);
    let others = Vec::from_iter(world.nodes().filter(|&it| it != owner).take(2));
    others.iter().for_each(|&node| world.kill(node));
    world.run_for(SECOND * 2);
    world.say_words(job, &[b"EVAL", ADD_SLOWLY.as_bytes(), b"1", key.as_bytes()]);
    world.run_for(SECOND / 3);
    let reader = world.listen(owner, &format!("EXISTS {key}"));
    world.run_for(SECOND);
    world.say(reader, &format!("EXISTS {key}"));
    world.run_for(SECOND / 10);
    assert_eq!(world.heard(reader).last(), Some(&Reply::Integer(0)));
    assert_eq!(world.heard(job).len(), 1, "the job is over too soon");
    others.iter().for_each(|&node| world.start(node));
    world.run_for(SECOND * 25);
    assert_eq!(world.heard(job).len(), 2, "the job has not ended");
    world.say(reader, &format!("EXISTS {key}"));
    world.run_for(SECOND);
    if world.heard(reader).last() != Some(&Reply::Integer(0)) {
        Promise::RightAnswers.fail("a job has brought back an expired key");
    }
}
