//! A client port and its log, driven as a busy node drives them.

#[expect(dead_code, reason = "the port's tests use more of it")]
#[path = "../../../crates/port/tests/port/rig.rs"]
mod rig;

#[allow(dead_code, unused_imports, reason = "only processor time is needed")]
#[path = "../../../crates/runtime/src/clock.rs"]
mod clock;

use crate::Figures;
use crate::cases::{Case, Dice};
use rig::{Rig, encode};
use rustix::time::{ClockId, clock_gettime};
use scatterback_commands::{Config, Lendable, TimeLimit};
use scatterback_log::{Log, SlotState};
use scatterback_protocol::feed::FeedSetting;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::{AssignmentId, LogId, SlotRange};
use std::time::Duration;

const CLIENTS: usize = 4;
const DEPTH: usize = 16;

/// The cost is in nanoseconds. The first requests are not measured, so that the cleaner is under way.
pub fn run(case: &Case, scale: usize, has_feed: bool) -> Figures {
    let (mut rig, mut dice) = (new_rig(scale), Dice::new(case.size * scale));
    for commands in (case.fill)(&mut dice) {
        turn(&mut rig, &[Batch::of([commands])]);
    }
    let (run, memory_percent) = (1, 2);
    let feed = has_feed.then_some(FeedSetting {
        run,
        memory_percent,
    });
    rig.host.log.feed_mut().follow(LogId(1), feed);
    let (requests, mut spent, mut disk_bytes) = (case.requests * scale, Duration::ZERO, 0);
    for done in (0..requests * 3 / 2).step_by(CLIENTS * DEPTH) {
        let batches = [(); CLIENTS].map(|()| Batch::of([(); DEPTH].map(|()| dice.draw(case))));
        if done < requests / 2 {
            turn(&mut rig, &batches);
            continue;
        }
        let began = thread_time();
        disk_bytes += measured(&mut rig, &batches);
        spent += thread_time() - began;
    }
    assert_eq!(rig.clients.stats().writes_left_out, 0);
    let errors = rig.ask("INFO errorstats");
    assert!(!errors.contains("errorstat_"), "{errors}");
    Figures {
        cost: spent.as_nanos() as u64 / requests as u64,
        disk_bytes: (disk_bytes / requests) as u64,
    }
}

fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// What one client sends at once.
#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    commands: u64,
}

impl Batch {
    fn of(requests: impl IntoIterator<Item = String>) -> Batch {
        let mut batch = Batch::default();
        for request in requests {
            for command in request.split(" ; ") {
                let words = Vec::from_iter(command.split(' ').map(|it| it.replace('~', " ")));
                batch.bytes.extend(encode(&words));
                batch.commands += 1;
            }
        }
        batch
    }
}

fn new_rig(scale: usize) -> Rig {
    let mut rig = Rig::with(Config {
        time_limit: Some(TimeLimit {
            // It is read as in a node, but must not end a turn.
            clock: || std::hint::black_box(clock::processor_time()).min(Duration::ZERO),
            per_request: Duration::from_secs(60),
        }),
        ..Config::default()
    });
    let mut log = Log::new(scatterback_log::Config {
        memory_bytes: (scale * 100) << 20,
        segment_bytes: scale.min(8) << 20,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    rig.host.log = Lendable::new(log);
    rig
}

/// Valgrind counts only within this function, which it knows by name.
#[inline(never)]
fn measured(rig: &mut Rig, batches: &[Batch]) -> usize {
    std::hint::black_box(turn(rig, batches))
}

/// Answers the batches, and returns the bytes that went to each backup.
#[inline(never)]
fn turn(rig: &mut Rig, batches: &[Batch]) -> usize {
    let (mut goal, mut disk_bytes) = (rig.clients.stats().requests, 0);
    for (client, batch) in batches.iter().enumerate() {
        rig.clients.note_poll(rig.clock.now);
        rig.clients.receive(ClientId(client), &batch.bytes);
        goal += batch.commands;
    }
    while rig.clients.stats().requests < goal {
        rig.clock.now = rig.clock.now + Duration::from_micros(100);
        rig.clock.wall_ms = rig::START_MS + rig.clock.now.0 / 1_000_000;
        rig.turn();
        let log = &mut *rig.host.log;
        while let Some(appended) = log.take_appended(1 << 20) {
            let records = log.checked_bytes(appended.buffer, appended.range);
            disk_bytes += records.expect("they are not saved").len();
            log.mark_saved(appended.last_seq);
        }
        while log.maintain(rig.clock.wall_ms, true) {}
        while let Some(revision) = log.take_revision() {
            disk_bytes += revision.added.iter().map(|it| it.length).sum::<usize>();
            log.revision_done(revision.id);
        }
        // Another thread would fill these.
        drop(log.order_pages(0));
        rig.turn();
        for client in (0..batches.len()).map(ClientId) {
            let sent = rig.clients.output(client).len();
            rig.clients.advance(client, sent);
        }
    }
    disk_bytes
}
