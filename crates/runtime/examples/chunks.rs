//! What a recovery's chunks cost the serving thread, on real sockets. The figures are in
//! `journal/replay.md`.
//!
//! ```text
//! chunks receive RECOVERY_MASTERS SHARE_MB   one of so many recovery masters takes in its share from 400 backups
//! chunks split RECOVERY_MASTERS              a backup checks segments, splits them and sends the chunks
//! ```

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use scatterback_backup::Splitter;
use scatterback_log::{Config, Kind, Log, SlotState, Write};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::Source;
use scatterback_protocol::message::{Message, Partition, ToMaster};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{
    Addr, AssignmentId, Clock, ClusterId, LogId, SegmentId, Slot, SlotRange, Time, Timing,
};
use scatterback_runtime::Driver;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const SEGMENT_BYTES: usize = 8 << 20;
const BACKUPS: usize = 400;
const SEGMENTS_SPLIT: usize = 30;
/// A disk of 100 MB/s gives this much in so long.
const READ: (usize, Duration) = (250_000, Duration::from_micros(2500));
/// As in a master's turn of replay.
const TURN_BYTES: usize = 512 << 10;
const ASSIGNMENT: AssignmentId = AssignmentId(1);

/// About a chunk from each of 400 backups.
const IN_FLIGHT_BYTES_MAX: usize = 64 << 20;
/// It begins full, so that nothing is sent before the recovery master listens.
static IN_FLIGHT: AtomicUsize = AtomicUsize::new(IN_FLIGHT_BYTES_MAX);

/// A machine that is only a function, which is given all that has arrived.
struct Part<F>(F, Vec<Input>);

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<usize> = arguments
        .iter()
        .skip(1)
        .map(|it| it.parse().expect("a number"))
        .collect();
    match (arguments.first().map(String::as_str), &numbers[..]) {
        (Some("receive"), &[recovery_masters, share_mb]) => {
            receive(SEGMENT_BYTES / recovery_masters, share_mb * 1_000_000)
        }
        (Some("split"), &[recovery_masters]) => split(recovery_masters),
        _ => eprintln!("see the top of chunks.rs for the arguments"),
    }
}

fn receive(chunk_bytes: usize, share: usize) {
    let chunks = entries(1, chunk_bytes, share / chunk_bytes);
    let total: usize = chunks.iter().map(Bytes::len).sum();
    for (backup, chunks) in (1..).zip(chunks.chunks(chunks.len().div_ceil(BACKUPS))) {
        let mut unsent = chunks.to_vec();
        start(backup, move |_, now, out| {
            if let Some(entries) = unsent.pop_if(|_| IN_FLIGHT.load(Relaxed) < IN_FLIGHT_BYTES_MAX)
            {
                IN_FLIGHT.fetch_add(entries.len(), Relaxed);
                let (source, segment) = (LogId(1), SegmentId(1));
                out.send(
                    addr(0),
                    ToMaster::Chunk {
                        source,
                        segment,
                        assignment: ASSIGNMENT,
                        entries,
                    },
                );
            }
            now + READ.1 * 20
        });
    }
    let (mut log, mut waiting, mut left) = (log(), VecDeque::new(), total);
    log.expect_entries(Slot::at(0), (total / 590) as u64);
    let (mut began, mut replaying) = (None, Duration::ZERO);
    run(0, |inputs, now, out| {
        let (turn_began, mut budget) = (cpu_time(), TURN_BYTES);
        let began = *began.get_or_insert_with(|| {
            IN_FLIGHT.store(0, Relaxed);
            turn_began
        });
        for input in inputs {
            match input {
                Input::Message {
                    message: Message::Master(ToMaster::Chunk { entries, .. }),
                    ..
                } => waiting.push_back(entries),
                Input::Pages(pages) => log.page_pool(pages),
                _ => {}
            }
        }
        while let Some(chunk) = waiting.pop_front_if(|_| budget > 0) {
            let consumed = log.replay(&chunk, budget).expect("it fits");
            (budget, left) = (budget.saturating_sub(consumed), left - consumed);
            IN_FLIGHT.fetch_sub(consumed, Relaxed);
            (consumed < chunk.len()).then(|| waiting.push_front(chunk.slice(consumed..)));
        }
        out.pages.extend(log.order_pages(left as u64));
        replaying += cpu_time() - turn_began;
        if left == 0 {
            let all = cpu_time() - began;
            let [all, replay, receive] =
                [all, replaying, all - replaying].map(|time| rate(total, time));
            println!("receiving {receive} MB/s, replay into an empty log {replay}, together {all}");
            std::process::exit(0);
        }
        if waiting.is_empty() { Time::NEVER } else { now }
    });
}

fn split(recovery_masters: usize) {
    let mut segments = entries(recovery_masters, SEGMENT_BYTES, SEGMENTS_SPLIT);
    let total = segments.iter().map(Bytes::len).sum();
    let mut infos: Vec<SegmentInfo> = (segments.iter())
        .map(|it| SegmentInfo {
            length: it.len() as u32,
            checksum: checksum(it),
            ..SegmentInfo::default()
        })
        .collect();
    let partition = |recovery_master| Partition {
        master: addr(recovery_master + 1),
        assignment: ASSIGNMENT,
        slots: SlotRange {
            first: Slot::at(recovery_master),
            last: Slot::at(recovery_master),
        },
        source: Source {
            log: LogId(1),
            epoch: ASSIGNMENT,
        },
    };
    (1..=recovery_masters)
        .for_each(|recovery_master| start(recovery_master, |_, _, _| Time::NEVER));
    let (began, mut reading, mut due) = (cpu_time(), None, Time(0));
    run(0, |_, now, out| {
        if now < due {
            return due;
        }
        let Some(unread) = segments.last_mut() else {
            println!(
                "splitting and sending {} MB/s",
                rate(total, cpu_time() - began)
            );
            std::process::exit(0);
        };
        let splitter = reading.get_or_insert_with(|| {
            Splitter::new(
                LogId(1),
                infos.pop().expect("one each"),
                (0..recovery_masters).map(partition).collect(),
            )
        });
        splitter.feed(&unread.split_to(READ.0.min(unread.len())));
        due = now + READ.1;
        if segments.pop_if(|unread| unread.is_empty()).is_some() {
            assert!(
                reading
                    .take()
                    .is_some_and(|splitter| splitter.send_if_sound(out))
            );
            due = now + READ.1 * if segments.is_empty() { 40 } else { 1 };
        }
        due
    });
}

/// So many runs of nearly `bytes`, of entries of 590 B for different keys.
fn entries(slots: usize, bytes: usize, count: usize) -> Vec<Bytes> {
    let (mut log, mut number) = (log(), 0_usize);
    let mut run = || {
        let mut run = Vec::with_capacity(bytes);
        for _ in 0..bytes / 590 {
            number += 1;
            let key = format!("{number:024}");
            let write = Write {
                kind: Kind::String,
                expires_at_ms: None,
                key: key.as_bytes(),
                value: &[1; 543],
            };
            log.append(Slot::at(number % slots), &[write])
                .expect("it fits");
            let appended = log.take_appended(usize::MAX).expect("it was appended");
            run.extend_from_slice(
                log.bytes(appended.buffer, appended.range)
                    .expect("nothing is cleaned"),
            );
            log.mark_saved(appended.last_seq);
        }
        Bytes::from(run)
    };
    (0..count).map(|_| run()).collect()
}

fn log() -> Log {
    let mut log = Log::new(Config {
        memory_bytes: 64 << 30,
        segment_bytes: SEGMENT_BYTES,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, ASSIGNMENT, SlotState::Owned);
    log
}

fn start(place: usize, turn: impl FnMut(Vec<Input>, Time, &mut Outbox) -> Time + Send + 'static) {
    std::thread::spawn(move || run(place, turn));
}

fn run(place: usize, turn: impl FnMut(Vec<Input>, Time, &mut Outbox) -> Time) {
    // Nothing is sent twice here, so no connection may be given up.
    let timing = Timing {
        failure_timeout: Duration::from_secs(30),
    };
    let driver = Driver::new(Part(turn, Vec::new()), addr(place), addr(place), timing);
    driver
        .and_then(|driver| driver.with_page_worker(true).run())
        .expect("the port is free");
}

fn addr(place: usize) -> Addr {
    Addr::from(([127, 0, 0, 1], 21_000 + place as u16))
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .unwrap_or_default()
}

fn rate(bytes: usize, time: Duration) -> u128 {
    bytes as u128 / time.as_micros()
}

impl<F: FnMut(Vec<Input>, Time, &mut Outbox) -> Time> Machine for Part<F> {
    fn handle(&mut self, _: Time, input: Input, _: &mut Outbox) {
        self.1.push(input);
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        self.0(std::mem::take(&mut self.1), clock.now, out)
    }

    fn cluster(&self) -> ClusterId {
        ClusterId(1)
    }
}
