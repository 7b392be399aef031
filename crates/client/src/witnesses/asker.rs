//! One connection's questions to its master's witnesses, and the replies that wait for their answers
//! (rule: witnesses-vouch).
//!
//! It has no I/O, so the simulator's clients use it too. Its own clock decides only when to ask, and when to turn to
//! the master. No reply rests on it.

use super::pace::{Pace, Setback, Step};
use crate::Command;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::decode;
use scatterback_protocol::witness::{Consent, Names, Pass, Ruling, Signed, Slip, Witness};
use scatterback_protocol::{Addr, Average, COPIES, LogId, Time};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// The replies to a longer batch would pile up while they wait.
const COMMANDS_MAX: usize = 1024;
/// The witnesses may take this and a round trip longer than usual. Then the master is asked too, which takes two.
const PATIENCE: Duration = Duration::from_millis(1);
/// Witnesses that lag this far behind the master are of no use.
const LAG_MAX: Duration = Duration::from_millis(10);
/// Nothing else limits the replies that arrive behind one that waits.
const HELD_BYTES_MAX: usize = 1 << 20;

/// What a request gets in place of a reply that is not to be believed.
pub const UNCONFIRMED: &str = "TRYAGAIN the node could not confirm its reply";

/// All commands on its connection must pass [`Asker::prepare`]. `T` is what a request has been answered.
pub struct Asker<T> {
    connection: u64,
    names: Option<Names>,
    passes: [Option<Pass>; COPIES],
    pace: Pace,
    /// How long after the master's consent the last witness answers.
    lag: Average<16>,
    /// How many of the caller's commands have been sent, and answered.
    sent: u64,
    answered: u64,
    /// Its own commands that await their replies, each with the number of the caller's before it.
    own: VecDeque<(u64, Own)>,
    /// Those that have not ended well, the oldest first.
    rounds: VecDeque<Round>,
    last_round: u64,
    questions: Vec<(Addr, Signed)>,
    /// Each with the number of its first command, and its size.
    held: VecDeque<(u64, usize, T)>,
    held_bytes: usize,
    /// Too many were held. Their reads come again, and would do the same.
    has_overflowed: bool,
}

/// Whether a reply holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is to be handed out.
    Holds,
    /// Its request is to be refused with [`UNCONFIRMED`].
    Void,
}

#[derive(Clone, Copy)]
enum Own {
    /// `CLIENT WITNESS` for this round, or only to learn the names.
    Opening(Option<u64>),
    /// `CLIENT CONFIRM` for this log's rounds up to that one.
    Confirm(LogId, u64),
}

struct Round {
    number: u64,
    /// A *trial* has none, so nothing waits for it.
    commands: Range<u64>,
    began: Time,
    log: LogId,
    passes: [Pass; COPIES],
    readings: [Option<Time>; COPIES],
    /// And when it came.
    consent: Option<(Consent, Time)>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// All have answered, but some clock was not where the master had expected it.
    OutOfStep,
    /// The master has been asked too, and whichever comes first will do.
    Confirming,
    Void,
}

impl<T> Asker<T> {
    /// No two askers that share passes may have the same number.
    pub fn new(connection: u64) -> Asker<T> {
        Asker {
            connection,
            names: None,
            passes: [None; COPIES],
            pace: Pace::default(),
            lag: Average::default(),
            sent: 0,
            answered: 0,
            own: VecDeque::new(),
            rounds: VecDeque::new(),
            last_round: 0,
            questions: Vec::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            has_overflowed: false,
        }
    }

    /// So many commands, or none, are about to be sent. This appends what must go ahead of them.
    ///
    /// `is_wanted` is false if they are to be left to the master, as any must be that has an effect.
    /// `pass_for` may have a pass only later.
    pub fn prepare(
        &mut self,
        now: Time,
        (commands, is_wanted): (usize, bool),
        pass_for: impl FnMut(Witness) -> Option<Pass>,
        wire: &mut Vec<u8>,
    ) {
        if self.due() <= now {
            self.give_up_waiting(now, wire);
        }
        if std::mem::take(&mut self.has_overflowed) {
            self.pace.set_back(now, Setback::Refused);
        }
        if is_wanted && (1..=COMMANDS_MAX).contains(&commands) && self.is_free() {
            match self.pace.next(now) {
                Step::Rest => {}
                Step::Trial => self.open(now, 0, pass_for, wire),
                Step::Ask => self.open(now, commands as u64, pass_for, wire),
            }
        }
        self.sent += commands as u64;
    }

    /// Whether the next reads will probably wait for witnesses, and it has nothing of its own to send.
    pub fn is_asking(&self, now: Time) -> bool {
        let has_passes = !self.passes.contains(&None);
        has_passes && self.pace.is_asking(now) && self.is_free() && now < self.due()
    }

    /// The questions that are to be sent.
    pub fn take_questions(&mut self) -> impl Iterator<Item = (Addr, Signed)> {
        self.questions.drain(..)
    }

    /// When [`Self::prepare`] is to be called, even if there is nothing to send.
    pub fn due(&self) -> Time {
        let lag = self.lag.or_zero().min(LAG_MAX);
        let due = |round: &Round| match (round.stage, round.consent) {
            (Stage::OutOfStep, _) => Time(0),
            (Stage::Open, Some((_, at))) => {
                let late_at = at + (at - round.began).min(LAG_MAX);
                match round.commands.is_empty() {
                    true => late_at + LAG_MAX,
                    false => late_at + PATIENCE + lag * 2,
                }
            }
            _ => Time::NEVER,
        };
        self.rounds.iter().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Whether the connection's next reply is for [`Self::hear_master`].
    pub fn is_next_own(&self) -> bool {
        self.own.front().is_some_and(|it| it.0 == self.answered)
    }

    /// `reply` is None for an error, and otherwise the text of a string, or empty.
    pub fn hear_master(&mut self, now: Time, reply: Option<&[u8]>) {
        match self.own.pop_front().expect("the reply is its own").1 {
            Own::Opening(round) => self.hear_ruling(now, round, reply),
            Own::Confirm(log, last) => {
                let is_covered = |it: &Round| it.log == log && it.number <= last;
                self.blame(now, is_covered);
                match reply {
                    Some(b"OK") => self
                        .rounds
                        .retain(|it| !is_covered(it) || it.stage == Stage::Void),
                    _ => self.void(is_covered),
                }
            }
        }
    }

    /// Takes any bytes at all. An answer also does for the earlier rounds, whose reads had begun before its question.
    pub fn hear_witness(&mut self, now: Time, answer: &[u8]) {
        let Some(slip) = Slip::unchecked(answer).filter(|it| it.connection == self.connection)
        else {
            return;
        };
        let is_asked = |it: &Round| it.number <= slip.round || Mutant::EarlierQuestionDoes.is_on();
        let mut signer = None;
        for place in (0..self.rounds.partition_point(is_asked)).rev() {
            let round = &mut self.rounds[place];
            for (pass, reading) in round.passes.iter().zip(&mut round.readings) {
                if (round.log, pass.incarnation) == (slip.log, slip.incarnation)
                    && reading.is_none()
                    && (signer == Some(pass.key) || pass.key.has_signed(answer))
                {
                    (*reading, signer) = (slip.reading, Some(pass.key));
                }
            }
            self.judge(now, place);
        }
    }

    /// So many replies have come, which answer the caller's next request. Unless this returns true, they must be
    /// [held](Self::hold) at once.
    pub fn lets_pass(&mut self, replies: usize) -> bool {
        self.answered += replies as u64;
        self.held.is_empty() && self.fate(self.answered - 1) == Some(Fate::Holds)
    }

    /// Keeps the answer to the request that was not let pass, until [`Self::release`] returns it.
    pub fn hold(&mut self, answer: T, bytes: usize) {
        self.held.push_back((self.answered - 1, bytes, answer));
        self.held_bytes += bytes;
        if self.held_bytes - bytes > HELD_BYTES_MAX {
            self.void(|it| it.consent.is_some());
            self.has_overflowed = true;
        }
    }

    /// The oldest that was held, once its fate is known.
    pub fn release(&mut self) -> Option<(T, Fate)> {
        let next = self.held.front().map_or(self.answered, |it| it.0);
        (self.rounds).retain(|it| it.stage != Stage::Void || next < it.commands.end);
        let fate = self.fate(self.held.front()?.0)?;
        let (_, bytes, answer) = self.held.pop_front()?;
        self.held_bytes -= bytes;
        Some((answer, fate))
    }

    /// Whether [`Self::release`] would return something.
    pub fn can_release(&self) -> bool {
        self.held
            .front()
            .is_some_and(|it| self.fate(it.0).is_some())
    }

    /// How many requests' replies are held.
    pub fn held(&self) -> usize {
        self.held.len()
    }

    fn is_free(&self) -> bool {
        (self.rounds.iter()).all(|it| it.stage == Stage::Open && !it.commands.is_empty())
    }

    fn fate(&self, command: u64) -> Option<Fate> {
        match self.rounds.iter().find(|it| it.commands.contains(&command)) {
            Some(round) => (round.stage == Stage::Void).then_some(Fate::Void),
            None => Some(Fate::Holds),
        }
    }

    fn open(
        &mut self,
        now: Time,
        commands: u64,
        mut pass_for: impl FnMut(Witness) -> Option<Pass>,
        wire: &mut Vec<u8>,
    ) {
        let Some(Names { log, witnesses }) = self.names else {
            return self.ask_for_names(wire);
        };
        for (pass, witness) in self.passes.iter_mut().zip(witnesses) {
            let is_theirs = |it: &Pass| it.incarnation == witness.incarnation;
            *pass = pass.or_else(|| pass_for(witness).filter(is_theirs));
        }
        let [Some(a), Some(b), Some(c)] = self.passes else {
            // One of them may have died, and the master would not say so unasked.
            if self.pace.set_back(now, Setback::Unready) {
                self.names = None;
            }
            return;
        };
        self.last_round += 1;
        let (number, passes) = (self.last_round, [a, b, c]);
        let named = witnesses.map(|it| it.incarnation.0);
        encode(
            "WITNESS",
            &[commands, log.0, named[0], named[1], named[2]],
            wire,
        );
        self.own.push_back((self.sent, Own::Opening(Some(number))));
        for (pass, witness) in passes.into_iter().zip(witnesses) {
            let slip = Slip {
                pass: pass.number,
                connection: self.connection,
                round: number,
                log,
                incarnation: pass.incarnation,
                reading: None,
            };
            self.questions
                .push((witness.client_addr, slip.signed(pass.key)));
        }
        self.rounds.push_back(Round {
            number,
            commands: self.sent..self.sent + commands,
            began: now,
            log,
            passes,
            readings: [None; COPIES],
            consent: None,
            stage: Stage::Open,
        });
    }

    fn ask_for_names(&mut self, wire: &mut Vec<u8>) {
        if self.own.is_empty() {
            encode("WITNESS", &[0; 2 + COPIES], wire);
            self.own.push_back((self.sent, Own::Opening(None)));
        }
    }

    fn hear_ruling(&mut self, now: Time, number: Option<u64>, reply: Option<&[u8]>) {
        let place = self.rounds.iter().position(|it| Some(it.number) == number);
        let names = self.names;
        let setback = match reply.map(decode) {
            Some(Ok(Ruling::Consent(consent))) => {
                if let Some(place) = place {
                    self.rounds[place].consent = Some((consent, now));
                    self.judge(now, place);
                }
                return;
            }
            Some(Ok(Ruling::Others(names))) => {
                self.names = Some(names);
                Setback::Unready
            }
            Some(Ok(Ruling::Later)) => {
                self.names = None;
                Setback::Unready
            }
            Some(Ok(Ruling::Rest)) | None => Setback::Refused,
            // It may have been a consent.
            Some(Err(_)) => {
                self.void(|it| Some(it.number) == number);
                self.pace.set_back(now, Setback::Refused);
                return;
            }
        };
        place.and_then(|it| self.rounds.remove(it));
        if self.names != names {
            self.passes = [None; COPIES];
        }
        // All rounds that are under way get the same news of a head, which counts once.
        if self.names != names || number.is_none() || setback == Setback::Refused {
            self.pace.set_back(now, setback);
        }
    }

    /// Ends the round if the master has consented, and all three have answered with the clocks that it expected.
    fn judge(&mut self, now: Time, place: usize) {
        let round = &mut self.rounds[place];
        let Some((consent, at)) = round.consent.filter(|_| round.stage != Stage::Void) else {
            return;
        };
        if round.readings.iter().flatten().count() + usize::from(Mutant::TwoWitnessesDo.is_on())
            < COPIES
        {
            return;
        }
        let mut clocks = round.readings.iter().zip(consent.clocks);
        let is_in_step = clocks.all(|(reading, (least, most))| {
            reading.is_none_or(|it| (least..=most).contains(&it.0))
        });
        if is_in_step || Mutant::WitnessClocksIgnored.is_on() {
            if !round.commands.is_empty() {
                Mark::ReadWitnessed.hit();
            }
            if round.stage == Stage::Open {
                self.pace.succeed(now);
            }
            self.lag.add(now - at);
            self.rounds.remove(place);
        } else if round.stage == Stage::Open {
            round.stage = Stage::OutOfStep;
        }
    }

    /// One confirmation covers all rounds so far, so it is asked as of the oldest.
    fn give_up_waiting(&mut self, now: Time, wire: &mut Vec<u8>) {
        self.blame(now, |it| it.commands.is_empty());
        self.rounds.retain(|it| !it.commands.is_empty());
        let is_waiting = |it: &&mut Round| matches!(it.stage, Stage::Open | Stage::OutOfStep);
        let mut waiting = self.rounds.iter_mut().filter(is_waiting).peekable();
        let Some((log, (consent, _))) = waiting.peek().and_then(|it| Some((it.log, it.consent?)))
        else {
            return;
        };
        waiting
            .filter(|it| it.log == log)
            .for_each(|it| it.stage = Stage::Confirming);
        encode("CONFIRM", &[log.0, consent.at], wire);
        self.own
            .push_back((self.sent, Own::Confirm(log, self.last_round)));
    }

    /// These rounds end without the witnesses. If all those have answered by now, the machines were only slow, and the
    /// master's own round would have been too.
    fn blame(&mut self, now: Time, is_chosen: impl Fn(&Round) -> bool) {
        let rounds = self.rounds.iter().filter(|it| is_chosen(it));
        if let Some(is_lost) = rounds.map(|it| it.readings.contains(&None)).max() {
            let setback = if is_lost {
                Setback::Late
            } else {
                Setback::Unready
            };
            self.pace.set_back(now, setback);
        }
    }

    fn void(&mut self, is_chosen: impl Fn(&Round) -> bool) {
        (self.rounds.iter_mut().filter(|it| is_chosen(it))).for_each(|it| it.stage = Stage::Void);
    }
}

fn encode(subcommand: &str, numbers: &[u64], wire: &mut Vec<u8>) {
    let command = Command::keyless("CLIENT").arg(subcommand);
    (numbers
        .iter()
        .fold(command, |command, &it| command.number(it as i64)))
    .encode(wire);
}
