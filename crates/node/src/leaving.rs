//! A clean stop: the node hands its slots over, if there is anyone to take them, and then syncs its
//! replicas and exits.
//!
//! If the coordinator agrees, it only *lends* them: it exits once the new owners have them in memory, and leaves
//! its own memory to its next process, as a woken master would. See `journal/restarts.md`.

use scatterback_master::Estate;
use scatterback_probes::Mutant;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Addr, ClusterId, LogId, Retry, Time, Timing};
use std::time::Duration;

/// A disk that takes longer than this to sync is not waited for. It is not in the table of timeouts,
/// since it has nothing to do with the network.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// New copies show no progress until they are made. So the wait for a move is extended for each so much data.
const BYTES_PER_WAIT: u64 = 32 << 20;
/// The next process is expected to read the memory at least this fast, however small the keys.
const LOADED_BYTES_PER_MS: u64 = 200_000;

pub struct Leaving {
    timing: Timing,
    stage: Stage,
}

enum Stage {
    Staying,
    /// The node serves on while its slots move away, for as long as their number keeps changing.
    HandingOver {
        slots_kept: usize,
        began: Time,
        progressed: Time,
        /// When its moves last had all that they need to end, and did not stand still.
        could_move: Time,
        progress: Option<u64>,
        /// When slots were last on their way, or had to wait for other moves.
        was_migrating: Time,
        ask: Retry,
    },
    /// The node has stopped serving, and its backup is syncing what it has confirmed.
    Syncing {
        until: Time,
    },
}

/// What a node that has lent its slots leaves to its next process.
pub struct Bequest {
    pub(crate) cluster: ClusterId,
    pub(crate) estate: Estate,
    /// After this long, the slots' new owners make their own copies.
    pub lasts: Duration,
}

impl Bequest {
    /// Writes what [`Node::read_image`](crate::Node::read_image) reads, and frees the memory as it goes.
    pub fn write_image(self, out: &mut dyn std::io::Write) -> std::io::Result<()> {
        self.estate.write_image(self.cluster, out)
    }
}

/// How far a master has come in giving its slots away.
#[derive(Clone, Copy)]
pub struct Handover {
    pub log: LogId,
    pub coordinator: Option<Addr>,
    /// The map shows that the coordinator knows that this node is leaving.
    pub is_heard: bool,
    pub slots_kept: usize,
    /// Slots are on their way, or their last writes are being saved for that.
    pub is_migrating: bool,
    /// See [`Master::progress_of_moves`](scatterback_master::Master::progress_of_moves).
    pub progress: Option<u64>,
    /// A coordinator is there to record the end of a move, and the master has enough backups. If it
    /// has too few, so have the new owners.
    pub can_move: bool,
    pub live_bytes: u64,
    /// It lends its slots, and its memory cannot be passed on until the cleaner has finished.
    pub awaits_cleaner: bool,
    /// Proxies have yet to subscribe elsewhere, or published messages to leave (rule: feeds-overlap).
    pub awaits_subscribers: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    WaitUntil(Time),
    /// The node has to drop its master and stop its backup.
    StopServing,
}

impl Leaving {
    pub fn new(timing: Timing) -> Leaving {
        let stage = Stage::Staying;
        Leaving { timing, stage }
    }

    pub fn has_begun(&self) -> bool {
        !matches!(self.stage, Stage::Staying)
    }

    pub fn has_stopped_serving(&self) -> bool {
        matches!(self.stage, Stage::Syncing { .. })
    }

    /// The operator wants the node to stop. Asked a second time, it does not wait for the slots.
    /// `slots_kept` is None between incarnations.
    pub fn begin(&mut self, now: Time, slots_kept: Option<usize>) -> Next {
        match (&self.stage, slots_kept) {
            (Stage::Staying, Some(slots_kept)) => {
                tracing::info!(slots = slots_kept, "stopping; handing over the slots first");
                self.stage = Stage::HandingOver {
                    slots_kept,
                    began: now,
                    progressed: now,
                    could_move: now,
                    progress: None,
                    was_migrating: now,
                    ask: Retry::default(),
                };
                Next::WaitUntil(now)
            }
            (&Stage::Syncing { until }, _) => Next::WaitUntil(until),
            _ => self.stop_serving(now),
        }
    }

    /// The coordinator says that all new owners are busy, since each takes one move at a time.
    pub fn await_turn(&mut self, now: Time) {
        if let Stage::HandingOver { was_migrating, .. } = &mut self.stage {
            *was_migrating = now;
        }
    }

    /// `handover` is None if there is no master. `is_synced` says that the backup has stopped.
    pub fn poll(
        &mut self,
        now: Time,
        handover: Option<Handover>,
        is_synced: bool,
        out: &mut Outbox,
    ) -> Next {
        match &mut self.stage {
            Stage::Staying => Next::WaitUntil(Time::NEVER),
            Stage::HandingOver {
                slots_kept,
                began,
                progressed,
                could_move,
                progress,
                was_migrating,
                ask,
            } => {
                let Some(handover) = handover else {
                    return self.stop_serving(now);
                };
                if *slots_kept != handover.slots_kept {
                    (*slots_kept, *progressed) = (handover.slots_kept, now);
                }
                let last = std::mem::replace(progress, handover.progress);
                let stands_still = handover.is_migrating && last.is_some() && last == *progress;
                if handover.can_move && !stands_still {
                    *could_move = now;
                }
                let waits_since =
                    if handover.is_migrating || handover.slots_kept == 0 || !handover.is_heard {
                        *progressed
                    } else {
                        (*progressed).max(*was_migrating)
                    };
                if handover.is_migrating {
                    *was_migrating = now;
                }
                let deadline = (waits_since + timeout(handover, self.timing))
                    .min(*progressed + longest_move(handover, self.timing))
                    .min((*could_move).max(*progressed) + self.timing.leaving_busy());
                let deadline = match handover.awaits_subscribers {
                    true => deadline.max(*began + self.timing.leaving_subscribers()),
                    false => deadline,
                };
                if now >= deadline {
                    return self.stop_serving(now);
                }
                if let Some(coordinator) = handover.coordinator
                    && !handover.is_heard
                    && ask.fire(now, self.timing.retry())
                {
                    let load_time = Some(Duration::from_millis(
                        handover.live_bytes / LOADED_BYTES_PER_MS,
                    ));
                    out.send(
                        coordinator,
                        ToCoordinator::Leave {
                            log: handover.log,
                            load_time,
                        },
                    );
                }
                Next::WaitUntil(deadline)
            }
            &mut Stage::Syncing { until } => {
                if is_synced || Mutant::StopWithoutCheckpointing.is_on() {
                    out.exit = Some(Ok(()));
                } else if now >= until {
                    out.exit = Some(Err("stopped before the disk had synced everything".into()));
                }
                Next::WaitUntil(until)
            }
        }
    }

    fn stop_serving(&mut self, now: Time) -> Next {
        let until = now + SYNC_TIMEOUT;
        self.stage = Stage::Syncing { until };
        Next::StopServing
    }
}

fn longest_move(handover: Handover, timing: Timing) -> Duration {
    timing.leaving_busy() * (1 + handover.live_bytes / BYTES_PER_WAIT) as u32
}

/// How long a handover may go without progress.
fn timeout(handover: Handover, timing: Timing) -> Duration {
    if !handover.is_heard {
        timing.leaving_unheard()
    } else if handover.awaits_cleaner {
        timing.copy_delay()
    } else if handover.slots_kept == 0 {
        timing.leaving_empty()
    } else if handover.is_migrating {
        longest_move(handover, timing)
    } else {
        timing.leaving_idle()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::addr;

    fn handover(is_heard: bool, slots_kept: usize, is_migrating: bool) -> Handover {
        Handover {
            log: LogId(1),
            coordinator: Some(addr(1)),
            is_heard,
            slots_kept,
            is_migrating,
            progress: None,
            can_move: true,
            live_bytes: 0,
            awaits_cleaner: false,
            awaits_subscribers: false,
        }
    }

    #[test]
    fn a_handover_is_waited_for_longest_while_slots_are_on_their_way() {
        let timing = Timing::default();
        let cases = [
            (handover(false, 9, true), timing.leaving_unheard()),
            (handover(true, 9, false), timing.leaving_idle()),
            (handover(true, 9, true), timing.leaving_busy()),
            (handover(true, 0, true), timing.leaving_empty()),
        ];
        for (handover, expected) in cases {
            assert_eq!(timeout(handover, timing), expected);
        }
    }

    #[test]
    fn a_node_waits_for_slots_that_take_minutes_to_move() {
        let (mut leaving, out) = (Leaving::new(Timing::default()), &mut Outbox::default());
        let handover = Handover {
            live_bytes: 12_000_000_000,
            ..handover(true, 8, true)
        };
        leaving.begin(Time(0), Some(8));
        let next = leaving.poll(
            Time(0) + Duration::from_secs(200),
            Some(handover),
            false,
            out,
        );
        assert_ne!(next, Next::StopServing);
    }

    #[test]
    fn a_long_move_outlasts_a_short_fault_but_not_a_lasting_one() {
        let (mut leaving, out) = (Leaving::new(Timing::default()), &mut Outbox::default());
        leaving.begin(Time(0), Some(8));
        let stops_at = |(seconds, can_move)| {
            let handover = Handover {
                can_move,
                live_bytes: 12_000_000_000,
                ..handover(true, 8, true)
            };
            let now = Time(0) + Duration::from_secs(seconds);
            leaving.poll(now, Some(handover), false, out) == Next::StopServing
        };
        let moments = [
            (100, true),
            (101, false),
            (102, true),
            (133, false),
            (134, false),
        ];
        assert_eq!(moments.map(stops_at), [false, false, false, false, true]);
    }

    fn stops_at<const N: usize>(moments: [(u64, Option<u64>); N]) -> [bool; N] {
        let (mut leaving, out) = (Leaving::new(Timing::default()), &mut Outbox::default());
        leaving.begin(Time(0), Some(8));
        moments.map(|(seconds, progress)| {
            let handover = Handover {
                progress,
                live_bytes: 12_000_000_000,
                ..handover(true, 8, true)
            };
            let now = Time(0) + Duration::from_secs(seconds);
            leaving.poll(now, Some(handover), false, out) == Next::StopServing
        })
    }

    #[test]
    fn a_large_node_gives_up_a_move_that_stands_still() {
        let moments = [(1, 0), (30, 1), (60, 2), (91, 2), (92, 2)].map(|(at, it)| (at, Some(it)));
        assert_eq!(stops_at(moments), [false, false, false, false, true]);
    }

    #[test]
    #[should_panic(expected = "the stop hangs")]
    fn known_bug_a_large_node_waits_long_for_copies_that_are_stuck() {
        assert_eq!(stops_at([(1700, None)]), [true], "the stop hangs");
    }

    #[test]
    fn a_node_serves_on_while_its_slots_keep_leaving() {
        let (mut leaving, out) = (Leaving::new(Timing::default()), &mut Outbox::default());
        let idle = Timing::default().leaving_idle();
        leaving.begin(Time(0), Some(9));
        let mut poll = |now| leaving.poll(now, Some(handover(true, 8, false)), false, out);
        assert_eq!(poll(Time(0) + idle), Next::WaitUntil(Time(0) + idle * 2));
        assert_eq!(poll(Time(0) + idle * 2), Next::StopServing);
    }

    #[test]
    fn a_second_request_skips_the_handover_but_the_exit_is_clean_only_once_all_is_synced() {
        for (waited, is_synced, is_clean) in [
            (Duration::ZERO, false, None),
            (Duration::ZERO, true, Some(true)),
            (SYNC_TIMEOUT, false, Some(false)),
        ] {
            let (mut leaving, mut out) = (Leaving::new(Timing::default()), Outbox::default());
            leaving.begin(Time(0), Some(9));
            assert_eq!(leaving.begin(Time(0), Some(9)), Next::StopServing);
            leaving.poll(Time(0) + waited, None, is_synced, &mut out);
            assert_eq!(out.exit.map(|exit| exit.is_ok()), is_clean);
        }
    }
}
