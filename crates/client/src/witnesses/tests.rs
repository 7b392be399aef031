//! The simulator has the asker's safety under faults. These are its corners, and its pace.

use super::departures::Departures;
use super::pace::{Pace, Setback, Step};
use super::*;
use scatterback_protocol::message::encode;
use scatterback_protocol::witness::{
    Consent, Key, Names, Ruling, SLIP_BYTES, SLIPS_MAX, Signed, Slip,
};
use std::collections::VecDeque;

const MS: Duration = Duration::from_millis(1);
const SECRET: Key = Key([7; 16]);
const READING: u64 = 500;

fn consent(at: u64) -> Ruling {
    let clocks = [(READING, READING); 3];
    Ruling::Consent(Consent { at, clocks })
}

fn names(log: u64) -> Ruling {
    let witnesses = [11, 12, 13].map(|it| Witness {
        incarnation: LogId(it),
        client_addr: ([10, 0, 0, it as u8], 7000).into(),
    });
    Ruling::Others(Names {
        log: LogId(log),
        witnesses,
    })
}

struct Rig {
    asker: Asker<u8>,
    now: Time,
}

impl Rig {
    /// It has passed its trials.
    fn new() -> Rig {
        let mut rig = Rig {
            asker: Asker::new(3),
            now: Time(0),
        };
        for _ in 0..8 {
            let (own, questions) = rig.send(1);
            assert!(own.is_empty() || own.starts_with("WITNESS 0 "), "{own}");
            if !own.is_empty() {
                rig.rule(if questions.is_empty() {
                    names(1)
                } else {
                    consent(0)
                });
            }
            assert!(rig.asker.lets_pass(1));
            rig.answer(&questions, READING);
        }
        rig
    }

    /// Returns its own commands, and its questions.
    fn send(&mut self, commands: usize) -> (String, Vec<Signed>) {
        let (mut wire, pass_for) = (Vec::new(), |it: Witness| {
            Some(SECRET.pass(it.incarnation, 1))
        });
        self.asker
            .prepare(self.now, (commands, true), pass_for, &mut wire);
        let text = String::from_utf8(wire).unwrap();
        let words = text
            .lines()
            .filter(|it| !it.starts_with(['*', '$']) && *it != "CLIENT");
        (
            Vec::from_iter(words).join(" "),
            self.asker.take_questions().map(|it| it.1).collect(),
        )
    }

    fn rule(&mut self, ruling: Ruling) {
        assert!(self.asker.is_next_own());
        self.asker.hear_master(self.now, Some(&encode(&ruling)));
    }

    fn answer(&mut self, questions: &[Signed], reading: u64) {
        for question in questions {
            let answer = SECRET.answer(question, Time(reading), |_, _| true);
            self.asker.hear_witness(self.now, &answer.unwrap());
        }
    }

    fn hold(&mut self, reply: u8, bytes: usize) {
        assert!(!self.asker.is_next_own() && !self.asker.lets_pass(1));
        self.asker.hold(reply, bytes);
    }

    /// A read is sent, and is answered at once.
    fn read(&mut self, reply: u8) -> Vec<Signed> {
        let (_, questions) = self.send(1);
        self.rule(consent(reply.into()));
        self.hold(reply, 1);
        questions
    }

    fn released(&mut self) -> Vec<(u8, Fate)> {
        std::iter::from_fn(|| self.asker.release()).collect()
    }
}

#[test]
fn replies_leave_in_their_order_when_their_own_questions_or_later_ones_are_answered() {
    let mut rig = Rig::new();
    let [first, second, third] = [1, 2, 3].map(|it| rig.read(it));
    assert_eq!(rig.send(2000).0, "");
    rig.hold(4, 1);
    rig.answer(&[first[0], first[1], first[1], third[1]], READING);
    assert_eq!(rig.released(), []);
    rig.answer(&second[2..], READING);
    assert_eq!(rig.released(), [(1, Fate::Holds)]);
    rig.answer(&[first, second].concat(), READING);
    assert_eq!(rig.released(), [(2, Fate::Holds)]);
    rig.answer(&third, READING);
    assert_eq!(rig.released(), [3, 4].map(|it| (it, Fate::Holds)));
    assert!(rig.asker.lets_pass(1999) && rig.asker.due() == Time::NEVER);
}

#[test]
fn a_later_answer_says_nothing_of_another_logs_replies() {
    let mut rig = Rig::new();
    rig.read(1);
    rig.send(1);
    rig.rule(names(2));
    rig.hold(2, 1);
    let questions = rig.read(3);
    rig.answer(&questions, READING);
    assert_eq!(rig.released(), []);
}

#[test]
fn a_change_of_head_begins_no_rest_however_many_rounds_meet_it() {
    let mut rig = Rig::new();
    (0..500).for_each(|_| drop(rig.send(1)));
    for round in 0..500 {
        rig.rule(if round < 250 { Ruling::Later } else { names(2) });
        assert!(rig.asker.lets_pass(1));
    }
    assert_eq!(rig.send(1).0, "WITNESS 1 2 11 12 13");
}

#[test]
fn witnesses_have_a_round_trip_longer_on_a_long_link() {
    let mut rig = Rig::new();
    rig.send(1);
    rig.now = rig.now + MS * 7;
    rig.rule(consent(1));
    assert_eq!(rig.asker.due(), rig.now + MS * 8);
}

#[test]
fn no_datagram_counts_that_is_forged_reflected_or_for_another_connection() {
    let mut rig = Rig::new();
    let questions = rig.read(1);
    rig.answer(&questions[1..], READING);
    let genuine = SECRET
        .answer(&questions[0], Time(READING), |_, _| true)
        .unwrap();
    let slip = Slip::unchecked(&genuine).unwrap();
    let key = |number| SECRET.pass(slip.incarnation, number).key;
    let elsewhere = Slip {
        connection: 4,
        ..slip
    };
    for datagram in [
        &questions[0][..],
        &slip.signed(key(2)),
        &elsewhere.signed(key(1)),
        &genuine[1..],
        b"",
    ] {
        rig.asker.hear_witness(rig.now, datagram);
    }
    assert_eq!(rig.released(), []);
    rig.asker.hear_witness(rig.now, &genuine);
    assert_eq!(rig.released(), [(1, Fate::Holds)]);
}

#[test]
fn one_confirmation_decides_all_rounds_that_are_late_as_of_the_oldest() {
    for (reply, fate) in [
        (Some(&b"OK"[..]), Fate::Holds),
        (Some(b""), Fate::Void),
        (None, Fate::Void),
    ] {
        let mut rig = Rig::new();
        let questions = [rig.read(1), rig.read(2)];
        assert_eq!((rig.send(0).0, rig.asker.due()), ("".into(), rig.now + MS));
        rig.now = rig.now + MS;
        assert_eq!(rig.send(1), ("CONFIRM 1 1".into(), vec![]));
        rig.asker.hear_master(rig.now, reply);
        rig.answer(&questions.concat(), READING);
        assert_eq!(rig.released(), [(1, fate), (2, fate)]);
        assert!(rig.asker.lets_pass(1) && rig.released().is_empty());
        assert_eq!(rig.send(2).0, "WITNESS 2 1 11 12 13");
    }
}

#[test]
fn a_confirmation_says_nothing_of_another_logs_replies() {
    let mut rig = Rig::new();
    rig.read(1);
    rig.send(1);
    rig.rule(names(2));
    rig.hold(2, 1);
    rig.read(3);
    rig.now = rig.now + MS;
    assert_eq!(rig.send(0).0, "CONFIRM 1 1");
    rig.asker.hear_master(rig.now, Some(b"OK"));
    assert_eq!(rig.released(), [1, 2].map(|it| (it, Fate::Holds)));
    assert_eq!(rig.send(0).0, "CONFIRM 2 3");
}

#[test]
fn one_clock_that_is_ahead_or_behind_has_the_master_asked_at_once() {
    for reading in [READING - 1, READING + 1] {
        let mut rig = Rig::new();
        let questions = rig.read(1);
        rig.answer(&questions[..1], reading);
        rig.answer(&questions, READING);
        assert_eq!(
            (rig.released(), rig.send(0).0),
            (vec![], "CONFIRM 1 1".into())
        );
    }
}

#[test]
fn lost_answers_soon_end_the_asking_and_slow_ones_do_not() {
    for (answers, rounds) in [(2, 4), (3, 20)] {
        let mut rig = Rig::new();
        let mut ask = || {
            let (_, questions) = rig.send(1);
            questions.first()?;
            rig.rule(consent(1));
            rig.hold(1, 1);
            rig.now = rig.now + MS;
            rig.send(0);
            rig.answer(&questions[..answers], READING + 1);
            rig.asker.hear_master(rig.now, Some(b"OK"));
            rig.released().pop()
        };
        assert_eq!(std::iter::from_fn(&mut ask).take(20).count(), rounds);
    }
}

#[test]
fn replies_are_void_behind_a_ruling_that_is_not_understood_and_when_they_pile_up() {
    let mut rig = Rig::new();
    rig.send(1);
    rig.asker.hear_master(rig.now, Some(b"of a later release"));
    rig.hold(1, 1);
    assert_eq!(rig.released(), [(1, Fate::Void)]);

    let mut rig = Rig::new();
    rig.read(1);
    rig.send(2000);
    rig.hold(2, 2 << 20);
    assert_eq!(rig.released(), []);
    rig.hold(3, 1);
    assert_eq!(
        rig.released(),
        [(1, Fate::Void), (2, Fate::Holds), (3, Fate::Holds)]
    );
    assert_eq!(rig.send(1).0, "", "the repeat would fare the same");
}

/// A batch is sent every 100 µs for a minute. Returns how many were left to witnesses, and how many of those were late.
fn paced(mut is_answered: impl FnMut(Time) -> bool) -> (u32, u32) {
    let (mut pace, mut counts) = (Pace::default(), (0, 0));
    for now in (0..600_000).map(|it| Time(it * 100_000)) {
        let step = pace.next(now);
        let is_late = step != Step::Rest && !is_answered(now);
        match step {
            Step::Rest => {}
            _ if is_late => _ = pace.set_back(now, Setback::Late),
            _ => pace.succeed(now),
        }
        if step == Step::Ask {
            counts = (counts.0 + 1, counts.1 + u32::from(is_late));
        }
    }
    counts
}

#[test]
fn a_limit_on_datagrams_delays_few_reads_and_a_rare_loss_or_a_past_outage_does_not_end_the_asking()
{
    assert_eq!(paced(|_| false), (0, 0));
    // A firewall lets a thousand rounds pass in each second, and a hundred at once.
    let mut spent_until = Time(0);
    let (_, late) = paced(|now| {
        let is_allowed = spent_until <= now + MS * 100;
        spent_until = spent_until.max(now) + MS * u32::from(is_allowed);
        is_allowed
    });
    assert!(late < 60, "{late}");
    let mut rng = fastrand::Rng::with_seed(1);
    let (asked, _) = paced(|_| rng.u32(..1000) > 0);
    assert!(asked > 590_000, "{asked}");
    let (asked, late) = paced(|now| !(10..20).contains(&(now.0 / 1_000_000_000)));
    assert!(asked > 450_000 && late <= 4, "{asked}, {late}");
}

/// Reads go to 24 masters in turn, one in each `gap`, over a link of 8 ms. Returns the datagrams for each 100 reads,
/// and the longest that a question has waited.
fn departed(gap: Duration, slips_max: usize) -> (u32, Duration) {
    const READS: u32 = 20_000;
    let (mut departures, mut away) = (Departures::default(), VecDeque::<(Time, Slip)>::new());
    let (mut datagrams, mut longest, mut unsent) = (0, Duration::ZERO, HashMap::new());
    for round in 0..READS {
        let (now, connection) = (Time(0) + gap * round, u64::from(round % 24));
        while let Some((at, slip)) = away.pop_front_if(|it| it.0 <= now) {
            departures.note_answer(at, slip);
        }
        for witness in (1..=3).map(|it| (connection + it) % 24) {
            let slip = Slip {
                pass: 1,
                connection,
                round: round.into(),
                log: LogId(connection),
                incarnation: LogId(witness),
                reading: None,
            };
            departures.add(([10, 0, 0, witness as u8], 1).into(), slip.signed(SECRET));
            unsent.entry((connection, witness)).or_insert((now, 0)).1 = slip.round;
        }
        if departures.due() <= now {
            departures.depart(now, slips_max, |to, datagram| {
                assert!(datagram.len() <= slips_max * SLIP_BYTES);
                datagrams += u32::from(round >= READS / 2);
                for slip in datagram.chunks(SLIP_BYTES).flat_map(Slip::unchecked) {
                    let witness = slip.incarnation.0;
                    let (since, last) = unsent.remove(&(slip.connection, witness)).unwrap();
                    assert_eq!(
                        (to, slip.round),
                        (([10, 0, 0, witness as u8], 1).into(), last)
                    );
                    longest = longest.max(now - since);
                    away.push_back((now + MS * 8, slip));
                }
            });
            assert!(unsent.is_empty());
        }
    }
    (datagrams * 200 / READS, longest)
}

#[test]
fn the_more_reads_there_are_the_fewer_datagrams_each_takes() {
    assert_eq!(departed(MS * 4, SLIPS_MAX), (300, Duration::ZERO));
    for (gap, slips_max, most) in [
        (MS / 10, SLIPS_MAX, 60),
        (MS / 100, SLIPS_MAX, 6),
        (MS / 100, 1, 18),
    ] {
        let (datagrams, longest) = departed(gap, slips_max);
        assert!(
            datagrams <= most && longest <= MS * 4,
            "{datagrams}, {longest:?}"
        );
    }
}

#[test]
fn a_lone_caller_never_waits_for_a_departure_even_after_a_slow_answer() {
    let (mut departures, mut now) = (Departures::default(), Time(0));
    for round in 0..100 {
        let slip = Slip {
            pass: 1,
            connection: 1,
            round,
            log: LogId(1),
            incarnation: LogId(2),
            reading: None,
        };
        departures.add(([10, 0, 0, 2], 1).into(), slip.signed(SECRET));
        assert!(departures.due() <= now, "round {round}");
        departures.depart(now, SLIPS_MAX, |_, _| ());
        now = now + if round == 0 { MS * 10 } else { MS / 20 };
        departures.note_answer(now, slip);
    }
}
