//! How soon a member that has restarted may vote or join.

use super::*;

/// Members 3 and 4 cannot reach the two that have the commits, and have nearly ended their wait for
/// them. Member 2 returns with an old disk, and reaches everyone. A coordinator that has been without
/// the store for under 4.5 s believes it, so member 2 must not vote sooner than that.
#[test]
fn an_old_member_to_which_nobody_is_silent_does_not_vote_at_once() {
    vote_with_an_old_disk("5s");
}

#[test]
fn nor_does_one_that_is_set_to_wait_less_for_silent_members() {
    vote_with_an_old_disk("1s");
}

/// Logs that agree may all have gone back, so the wait holds for them too.
#[test]
fn nor_does_any_member_after_all_have_restarted() {
    let (mut members, mut written) = (Members::start(), Vec::new());
    write_more(&mut *members.store(&ALL), &mut written);
    members.expect_everywhere(&written);
    members.kill(&ALL);
    let began = Instant::now();
    members.spawn(&ALL);
    members.expect_at(&[0], &written);
    let took = began.elapsed();
    assert!(
        took > Duration::from_millis(4500),
        "the store was back after {took:?}"
    );
}

fn vote_with_an_old_disk(wait_for_members: &'static str) {
    let (mut members, _) = commit_without_the_last_two();
    members.kill(&ALL);
    members.roll_back(2);
    members.apart = [&[0, 1], &[3, 4]];
    members.wait_for_members = "10m";
    members.spawn_and_let_look(&[0, 1, 3, 4]);
    members.wait_for_members = wait_for_members;
    let began = Instant::now();
    members.spawn(&[2]);
    members.await_becoming_etcd(&[2]);
    let took = began.elapsed();
    assert!(
        took > Duration::from_millis(4500),
        "it voted after {took:?}"
    );
}

/// As with a full disk under systemd. Member 0 comes first by its name.
#[test]
fn a_member_that_keeps_failing_to_join_lets_a_sound_one_pass() {
    let mut members = Members::start();
    members.failing = &[0];
    let restart_if_exited = |members: &mut Members| {
        let exit = members.children[0].as_mut().unwrap().try_wait().unwrap();
        exit.map(|_| members.spawn(&[0])).ok_or("it still runs")
    };
    members.kill(&[0]);
    members.spawn(&[0]);
    eventually("its etcd has failed", || restart_if_exited(&mut members));
    members.kill(&[3]);
    members.spawn(&[3]);
    eventually("the sound member is back", || {
        let _ = restart_if_exited(&mut members);
        match members.store(&[3]).answer(StoreRequest::Load) {
            StoreReply::Loaded { .. } => Ok(()),
            other => Err(other),
        }
    });
}
