//! Keeps a copy of the traders' strings by following the feed (rule: changes-share-their-record).
//!
//! Each payment raises a count by one and moves one coin, so a change that is missing, repeated or out of order shows
//! at once. Fresh copies of the slots serve as *witnesses*: the feed must lead to each of them.

use super::Market;
use super::deal::{COUNT, PURSES, number, words};
use super::line::{Asker, Question, Socket};
use crate::clients::Reply;
use crate::dice::Dice;
use crate::world::context::Context;
use scatterback_log::{Cut, Kind};
use scatterback_protocol::feed::{Cursor, Position};
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::Changes;
use scatterback_protocol::{Slot, SlotRange};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub(super) struct Follower {
    /// No wall clock is a second wrong, so what the feed says of complete times can be checked.
    trusts_clocks: bool,
    is_on: bool,
    is_closing: bool,
    /// A loss has been accepted.
    is_lost: bool,
    slots: BTreeMap<Slot, Followed>,
    cursors: VecDeque<Cursor>,
    /// The slot that is being copied, with its cursor.
    capture: Option<(Slot, String, State)>,
    /// Its entries so far, and what its first step has said of losses.
    captured: (Vec<u8>, Changes),
    /// It reads nothing for so many turns, to fall behind.
    lazy_turns: u32,
}

#[derive(Default)]
struct Followed {
    /// None while it has to be copied.
    state: Option<State>,
    witness: Option<State>,
    has_last_witness: bool,
    /// The times of its payments, with what each has added. The first stands for the copy.
    gains: Vec<(u64, i64)>,
    complete_ms: u64,
}

#[derive(Default)]
struct State {
    position: Position,
    time_ms: u64,
    strings: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Asker for Follower {
    fn next(&mut self, cx: &mut Context, market: &mut Market) -> Option<Question> {
        if market.is_closing && !std::mem::replace(&mut self.is_closing, true) {
            self.capture = None;
        }
        let is_done = |it: &Followed| it.has_last_witness && it.witness.is_none();
        if self.is_lost || self.is_on && self.slots.values().all(is_done) {
            return None;
        }
        let (slot, command) = match self.is_on {
            true => self.next_command(cx, market),
            false => {
                let percent = [1, 5, 25][cx.setup.seed as usize / 4 % 3];
                (
                    cx.rng.pick(&market.slots),
                    format!("FEED ON MEMORY {percent}"),
                )
            }
        };
        Some(Question {
            slot,
            commands: vec![words(&command)],
            socket: Socket::Any,
        })
    }

    fn take(&mut self, cx: &mut Context, market: &mut Market, reply: Option<Reply>) {
        let Some(reply) = reply.filter(|it| !it.is_refusal()) else {
            return;
        };
        let outcome = match (&reply, &self.capture) {
            (Reply::Status(_), _) if !self.is_on => {
                self.slots
                    .extend(market.slots.iter().map(|&it| (it, Followed::default())));
                self.is_on = true;
                Some(())
            }
            _ if !self.is_on => (reply.is_error("INDOUBT") || cx.setup.mixed_builds).then_some(()),
            _ if reply.is_error("NOCAPTURE") => self.capture.take().map(drop),
            (Reply::Array(parts), Some(_)) => self.take_step(parts),
            (Reply::Array(parts), None) => self.take_changes(parts, market),
            _ => None,
        };
        self.is_lost |= reply.is_error("FEEDLOST");
        if outcome.is_none() {
            market.complain(format!("the feed's reader got {reply:?}"));
        }
    }
}

impl Follower {
    pub fn new(trusts_clocks: bool) -> Follower {
        Follower {
            trusts_clocks,
            ..Follower::default()
        }
    }

    fn next_command(&mut self, cx: &mut Context, market: &Market) -> (Slot, String) {
        let needs_copy =
            |it: &Followed| it.state.is_none() || self.is_closing && !it.has_last_witness;
        let needed = self
            .slots
            .iter()
            .find(|it| needs_copy(it.1))
            .map(|it| *it.0);
        let any = cx.rng.pick(&market.slots);
        let wants_witness =
            !self.is_closing && self.slots[&any].witness.is_none() && cx.rng.one_in(6);
        if let Some(slot) = needed.or(wants_witness.then_some(any)) {
            self.capture
                .get_or_insert((slot, "0 FEED".into(), State::default()));
        }
        if cx.rng.one_in(200) {
            self.lazy_turns = 60;
        }
        self.lazy_turns = self.lazy_turns.saturating_sub(1);
        if let Some((slot, cursor, _)) = &self.capture {
            return (*slot, format!("CAPTURE {} {cursor}", slot.some_key()));
        } else if self.lazy_turns > 0 && !self.is_closing {
            self.capture = Some((any, "0 FEED".into(), State::default()));
            return (any, format!("CAPTURE {} 0 FEED", any.some_key()));
        } else if self.cursors.is_empty() {
            let copies = self.slots.values().flat_map(|it| &it.state);
            let (slots, after) = (SlotRange::ALL, copies.map(|it| it.position).min());
            self.cursors.push_back(Cursor { slots, after });
        }
        let options = cx.rng.pick(&["", "", " COUNT 3", " BLOCK 5"]);
        (
            self.cursors[0].slots.first,
            format!("FEEDREAD {}{options}", self.cursors[0]),
        )
    }

    /// None if the reply makes no sense.
    fn take_step(&mut self, parts: &[Reply]) -> Option<()> {
        let [next, _, Reply::Bulk(entries), first @ ..] = parts else {
            return None;
        };
        let (_, cursor, copy) = self.capture.as_mut()?;
        if let [position, Reply::Integer(time_ms), Reply::Bulk(changes)] = first {
            (copy.position, copy.time_ms) = (number(position)??, *time_ms as u64);
            self.captured = (Vec::new(), decode(changes).ok()?);
        }
        self.captured.0.extend_from_slice(entries);
        *cursor = format!("{} RAW", number::<u64>(next)??);
        if let Some((slot, _, mut copy)) = self.capture.take_if(|it| it.1 == "0 RAW") {
            let cut = Cut::of_copies(&self.captured.1);
            for entry in cut.patch(slot).apply(&self.captured.0).flatten() {
                if entry.kind == Kind::String && is_traded(entry.key) {
                    let twin = copy.strings.insert(entry.key.into(), entry.value.into());
                    twin.is_none().then_some(())?;
                }
            }
            let it = self.slots.get_mut(&slot)?;
            it.has_last_witness = self.is_closing;
            if it.state.is_some() {
                it.witness = Some(copy);
            } else {
                let purses = copy.strings.iter().filter(|it| is_purse(it.0));
                it.gains = vec![(copy.time_ms, purses.map(|it| value_of(Some(it.1))).sum())];
                it.state = Some(copy);
            }
        }
        Some(())
    }

    fn take_changes(&mut self, parts: &[Reply], market: &mut Market) -> Option<()> {
        let [
            Reply::Array(cursors),
            Reply::Integer(complete_ms),
            Reply::Array(changes),
        ] = parts
        else {
            return None;
        };
        for change in changes {
            let Reply::Array(change) = change else {
                return None;
            };
            let [
                Reply::Integer(slot),
                position,
                Reply::Integer(time_ms),
                commands,
                _,
            ] = &change[..]
            else {
                return None;
            };
            if let Some(it) = self.slots.get_mut(&Slot::at(*slot as usize)) {
                let (position, time_ms) = (number(position)??, *time_ms as u64);
                if self.trusts_clocks && *commands != Reply::Nil && time_ms <= it.complete_ms {
                    market.complain(format!("{change:?} came after its time was complete"));
                }
                it.apply((position, time_ms), commands, market)?;
            }
        }
        self.cursors.pop_front();
        for cursor in cursors {
            let cursor: Cursor = number(cursor)??;
            let mut slots = self
                .slots
                .range_mut(cursor.slots.first..=cursor.slots.last)
                .peekable();
            self.cursors.extend(slots.peek().map(|_| cursor));
            for (_, it) in slots {
                it.complete_ms = it.complete_ms.max(*complete_ms as u64);
                // Without a promise or a change in the way, a read that has found nothing has reached the end.
                let is_at_end = |witness: &State| {
                    cursor.after >= Some(witness.position) && *complete_ms > 0
                        || changes.is_empty() && *complete_ms as u64 > witness.time_ms
                };
                if it.witness.as_ref().is_some_and(is_at_end) {
                    it.compare(market);
                }
            }
        }
        if self.trusts_clocks {
            self.add_up(market);
        }
        Some(())
    }

    /// (rule: trades-have-one-time)
    fn add_up(&self, market: &mut Market) {
        let at_ms = self.slots.values().map(|it| it.complete_ms).min();
        let is_copied = |it: &Followed| it.state.is_some() && Some(it.gains[0].0) <= at_ms;
        let gains = self.slots.values().flat_map(|it| &it.gains);
        let coins: i64 = gains.filter(|it| Some(it.0) <= at_ms).map(|it| it.1).sum();
        if coins != 0 && self.slots.values().all(is_copied) {
            market.complain(format!(
                "the feed up to {at_ms:?} has {coins} coins too many"
            ));
        }
    }
}

impl Followed {
    fn apply(
        &mut self,
        (position, time_ms): (Position, u64),
        commands: &Reply,
        market: &mut Market,
    ) -> Option<()> {
        if self
            .state
            .as_ref()
            .is_none_or(|it| position.number <= it.position.number)
        {
            return Some(());
        }
        let Reply::Array(commands) = commands else {
            (self.state, self.witness) = (None, None);
            return Some(());
        };
        if self
            .witness
            .as_ref()
            .is_some_and(|it| it.position.number < position.number)
        {
            self.compare(market);
        }
        let strings = &mut self.state.as_mut()?.strings;
        for command in commands {
            let Reply::Array(command) = command else {
                return None;
            };
            match &command[..] {
                [_, Reply::Bulk(key), ..] if !is_traded(key) => {}
                [Reply::Bulk(name), Reply::Bulk(key), Reply::Bulk(value), ..] if name == b"SET" => {
                    let old = strings.insert(key.clone(), value.clone());
                    let gain = value_of(Some(value)) - value_of(old.as_ref());
                    self.gains.extend(is_purse(key).then_some((time_ms, gain)));
                    if is_purse(key) && gain.abs() != 1
                        || key.ends_with(COUNT.as_bytes()) && gain != 1
                    {
                        let key = key.escape_ascii();
                        market
                            .complain(format!("in the feed, {key} jumps by {gain} at {position}"));
                    }
                }
                [Reply::Bulk(name), Reply::Bulk(key)] if name == b"DEL" => {
                    drop(strings.remove(key))
                }
                _ => {}
            }
        }
        Some(())
    }

    fn compare(&mut self, market: &mut Market) {
        if let Some((witness, state)) = self.witness.take().zip(self.state.as_ref())
            && witness.strings != state.strings
        {
            let show = |it: &State| {
                Vec::from_iter(
                    it.strings
                        .iter()
                        .map(|it| format!("{}={}", it.0.escape_ascii(), it.1.escape_ascii())),
                )
            };
            let (position, fed, copied) = (witness.position, show(state), show(&witness));
            market.complain(format!(
                "at {position} the feed leads to {fed:?}, and a copy has {copied:?}"
            ));
        }
    }
}

/// The slots have other clients' keys too.
fn is_traded(key: &[u8]) -> bool {
    key.starts_with(Slot::of(key).some_key().as_bytes())
}

fn is_purse(key: &[u8]) -> bool {
    PURSES.iter().any(|it| key.ends_with(it.as_bytes()))
}

fn value_of(digits: Option<&Vec<u8>>) -> i64 {
    digits.map_or(0, |it| String::from_utf8_lossy(it).parse().unwrap_or(0))
}
