//! Recoveries over links that take long for one chunk of a copy.

use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::message::{Message, ToBackup};
use scatterback_sim::Setup;
use scatterback_sim::clients::{Command, Request};
use scatterback_sim::world::network::Fate;
use std::time::Duration;

const TAIL_BYTES: usize = 1_000_000;

/// All processes are killed while one backup has an unsaved write. That is part of the log's end, so
/// others must copy it before the keys are served.
fn restart_with_an_unsaved_tail(megabits: u32) {
    let setup = |seed| Setup {
        segment_bytes: 8 << 20,
        small_write_bytes: 8 << 20,
        memory_bytes: 256 << 20,
        ..Setup::plain(seed, 4)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        world.coordinators().for_each(|id| world.kill(id));
        world.obstruct(Fate::Lost, SECOND, move |it| {
            it.from == subject.master && it.to != subject.backups[0]
        });
        let write = Request {
            key: subject.key,
            command: Command::Set(world.workload.values.issue(TAIL_BYTES)),
        };
        world.begin_at(subject.master, write);
        world.run_for(SECOND / 10);
        world.nodes().for_each(|id| world.kill(id));
        world.run_for(SECOND);

        world.costs.link_kilobyte = Duration::from_millis(8) / megabits;
        world.everyone().for_each(|id| world.start(id));
        world.await_sent(|it| match &it.message {
            Message::Backup(ToBackup::Fetch(fetch)) => fetch.segment.length as usize > TAIL_BYTES,
            _ => false,
        });
        let client = world.begin_patiently(&[world.workload.read(subject.key)]);
        let is_served = world.run_until(SECOND * 20, |world| world.is_done(client));
        assert!(is_served, "the key was not served within 20 s");
        world.costs.link_kilobyte = Duration::ZERO;
    });
}

#[test]
fn an_unsaved_tail_is_copied_at_100_megabits_a_second() {
    restart_with_an_unsaved_tail(100);
}

/// Each repeat of a fetch is answered too, so chunks must become smaller.
#[test]
fn repeated_fetches_do_not_fill_a_slow_link() {
    restart_with_an_unsaved_tail(10);
}
