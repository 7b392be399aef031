//! A client that mixes requests across slots with ordinary ones on the same keys.

use super::Market;
use super::deal::{self, COUNT, Deal, PURSES, REGISTERS, is_hash, key, name_of, slot_of, words};
use super::line::{Asker, Question, Socket};
use crate::clients::Reply;
use crate::dice::Dice;
use crate::world::WALL_ORIGIN_MS;
use crate::world::context::Context;
use fastrand::Rng;
use scatterback_history::{Transaction, Version};
use scatterback_protocol::trade::Crowd;
use scatterback_protocol::{Slot, Time};

pub(super) struct Trader {
    index: usize,
    /// What it draws its next move from.
    habits: Vec<Move>,
    /// The moves with which it ends. The next is last.
    farewell: Vec<Move>,
    once_count: u64,
    watch: Option<Watch>,
    request: Option<Request>,
}

#[derive(Clone, Copy, PartialEq)]
enum Move {
    Read,
    Write,
    ReadAndWrite,
    ReadAll,
    /// These three stay within a slot.
    Get,
    Set,
    Local,
    Watch,
    Pay,
    AddUp,
}

/// A register is watched, then read, and must still have that number if the transaction runs.
struct Watch {
    register: usize,
    /// An ordinary `WATCH` has none.
    token: Option<String>,
    read: Option<Version>,
}

struct Request {
    purpose: Purpose,
    slot: Slot,
    commands: Vec<Vec<String>>,
    socket: Socket,
    sent: Time,
    /// It is sent again until it is answered.
    is_once: bool,
}

enum Purpose {
    Deal {
        deal: Deal,
        is_transaction: bool,
        watched: Option<Version>,
    },
    Watch(usize),
    Pay,
    AddUp,
}

impl Trader {
    pub fn new(rng: &mut Rng, index: usize) -> Trader {
        use Move::*;
        let all = [
            Read,
            Write,
            ReadAndWrite,
            ReadAll,
            Get,
            Get,
            Set,
            Local,
            Watch,
            Pay,
            Pay,
            AddUp,
        ];
        let habits = all
            .into_iter()
            .flat_map(|it| vec![it; rng.pick(&[0, 1, 1, 4])]);
        Trader {
            index,
            habits: habits.chain([ReadAndWrite]).collect(),
            farewell: vec![ReadAll, AddUp, Pay],
            once_count: 0,
            watch: None,
            request: None,
        }
    }

    fn invent(&mut self, cx: &mut Context, market: &mut Market, next: Move) -> Request {
        let (slots, count) = (&market.slots[..], market.slots.len() * REGISTERS);
        let home = cx.rng.pick(slots);
        let neighbours = |it: usize| {
            Vec::from_iter((0..count).filter(|other| other / REGISTERS == it / REGISTERS))
        };
        let some = |rng: &mut Rng, from: &[usize]| {
            let count = rng.usize(1..=3);
            rng.choose_multiple(from.iter().copied(), count)
        };
        let strings = |all: Vec<usize>| Vec::from_iter(all.into_iter().filter(|&it| !is_hash(it)));
        let (one, all) = (cx.rng.usize(..count), Vec::from_iter(0..count));
        let (reads, writes) = match (&self.watch, next) {
            (Some(it @ Watch { read: None, .. }), _) => (vec![it.register], vec![]),
            (Some(it @ Watch { token: None, .. }), _) => {
                (vec![], some(cx.rng, &strings(neighbours(it.register))))
            }
            (Some(_), _) => (vec![], some(cx.rng, &strings(all))),
            (_, Move::Read) => (some(cx.rng, &all), vec![]),
            (_, Move::Write) => (vec![], some(cx.rng, &all)),
            (_, Move::ReadAndWrite) => (some(cx.rng, &all), some(cx.rng, &all)),
            (_, Move::ReadAll) if market.is_closing || cx.rng.bool() => (all, vec![]),
            (_, Move::ReadAll) => (strings(all), vec![]),
            (_, Move::Get) => (vec![one], vec![]),
            (_, Move::Set) => (vec![], vec![one]),
            (_, Move::Local) => (
                some(cx.rng, &neighbours(one)),
                some(cx.rng, &neighbours(one)),
            ),
            (_, Move::Watch) => {
                let (slot, name) = (slot_of(slots, one), name_of(slots, one));
                let across = if cx.rng.one_in(3) {
                    ""
                } else {
                    &format!("ACROSS {slot} ")
                };
                let request = Request::new(
                    cx,
                    Purpose::Watch(one),
                    slot,
                    words(&format!("{across}WATCH {name}")),
                );
                return Request {
                    socket: Socket::ToKeep,
                    ..request
                };
            }
            (_, Move::Pay) => {
                let [from, to] = [(); 2].map(|()| cx.rng.pick(slots));
                let keys = [
                    key(from, cx.rng.pick(&PURSES)),
                    key(to, cx.rng.pick(&PURSES)),
                    key(from, COUNT),
                ];
                let (home, command) = match from == to {
                    true => (from, deal::payment(keys)),
                    false => (home, call(home, deal::payment(keys))),
                };
                market.payments.0 += 1;
                return self.once(Request::new(cx, Purpose::Pay, home, command));
            }
            (_, Move::AddUp) => {
                let purses = slots
                    .iter()
                    .flat_map(|&slot| PURSES.map(|it| key(slot, it)));
                let command = words("MGET").into_iter().chain(purses).collect();
                return Request::new(cx, Purpose::AddUp, home, call(home, command));
            }
        };
        self.request_for(
            cx,
            market,
            Deal {
                reads,
                writes,
                ..Deal::default()
            },
        )
    }

    fn request_for(&mut self, cx: &mut Context, market: &mut Market, mut deal: Deal) -> Request {
        let (watch, slots) = (
            self.watch.take_if(|it| it.read.is_some()),
            &market.slots[..],
        );
        let is_watch_local = watch.as_ref().is_some_and(|it| it.token.is_none());
        let is_once = !deal.writes.is_empty() && !is_watch_local && !cx.rng.one_in(3);
        // A deletion or an expiry of unknown outcome could explain too much.
        market.last_number += 1;
        deal.number = Some(market.last_number).filter(|_| !is_once || !cx.rng.one_in(6));
        let life_ms = cx.rng.spread(cx.timeout() / 64..cx.timeout()).as_millis() as u64;
        deal.life_ms = Some(life_ms).filter(|_| is_once && cx.rng.one_in(4));

        let first = slot_of(slots, deal.registers().next().expect("it has a key"));
        let is_local = deal.registers().all(|it| slot_of(slots, it) == first);
        let is_scripted = deal.registers().any(is_hash) || watch.is_none() && cx.rng.one_in(4);
        let mut commands = match is_scripted {
            true => vec![deal.as_script(slots)],
            false => deal.as_commands(slots),
        };
        let home = if cx.rng.one_in(4) {
            cx.rng.pick(slots)
        } else {
            first
        };
        let (is_transaction, watched) = (
            commands.len() > 1 || watch.is_some(),
            watch.as_ref().and_then(|it| it.read),
        );
        let purpose = Purpose::Deal {
            deal,
            is_transaction,
            watched,
        };
        let request = if is_watch_local {
            let mut request = Request::new(cx, purpose, first, words("MULTI"));
            request
                .commands
                .extend(commands.into_iter().chain([words("EXEC")]));
            Request {
                socket: Socket::Kept,
                ..request
            }
        } else if is_transaction {
            let watched = watch.and_then(|it| {
                Some(format!(
                    "WATCHED {} {} ",
                    name_of(slots, it.register),
                    it.token?
                ))
            });
            let mut all = words(&format!(
                "ACROSS {home} {}EXEC",
                watched.unwrap_or_default()
            ));
            for command in commands {
                all.extend([command.len().to_string()].into_iter().chain(command));
            }
            Request::new(cx, purpose, home, all)
        } else if is_local {
            Request::new(cx, purpose, first, commands.remove(0))
        } else {
            Request::new(cx, purpose, home, call(home, commands.remove(0)))
        };
        if is_once { self.once(request) } else { request }
    }

    fn once(&mut self, mut request: Request) -> Request {
        self.once_count += 1;
        let (seq, sent_ms) = (self.once_count, WALL_ORIGIN_MS + request.sent.0 / 1_000_000);
        let prefix = format!("ONCE trader{} {seq} {} {sent_ms}", self.index, seq - 1);
        request.commands[0].splice(..0, words(&prefix));
        Request {
            is_once: true,
            ..request
        }
    }

    /// None if the reply cannot be right.
    fn judge(
        &mut self,
        market: &mut Market,
        request: &Request,
        answer: Option<(Time, &Reply)>,
    ) -> Option<()> {
        match (&request.purpose, answer.map(|it| it.1)) {
            (
                Purpose::Deal {
                    watched: Some(_), ..
                },
                Some(Reply::Nil),
            ) => {}
            (
                Purpose::Deal {
                    deal,
                    is_transaction,
                    watched,
                },
                reply,
            ) => {
                let mut reads = match reply {
                    None => Vec::new(),
                    Some(Reply::Array(all)) if *is_transaction => {
                        let error = all.iter().find(|it| it.error().is_some());
                        deal.versions_read(error.or(all.first())?)?
                    }
                    Some(reply) => deal.versions_read(reply)?,
                };
                reads.extend(reply.and(*watched));
                self.watch
                    .iter_mut()
                    .for_each(|it| it.read = reads.first().copied());
                market.history.push(Transaction {
                    sent: request.sent.0,
                    answered: answer.map(|it| it.0.0),
                    reads,
                    writes: deal.writes.iter().map(|&it| (it, deal.number)).collect(),
                    expires: deal.life_ms.is_some(),
                });
            }
            (_, None) => {}
            (&Purpose::Watch(register), Some(reply @ (Reply::Bulk(_) | Reply::Status(_)))) => {
                let (token, read) = (deal::number(reply).flatten(), None);
                self.watch = Some(Watch {
                    register,
                    token,
                    read,
                });
            }
            (Purpose::Pay, Some(Reply::Integer(_))) => market.payments.1 += 1,
            (Purpose::AddUp, Some(Reply::Array(all))) => {
                let coins = all.iter().map(|it| Some(deal::number(it)?.unwrap_or(0)));
                (coins.sum::<Option<i64>>()? == 0).then_some(())?;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Asker for Trader {
    fn next(&mut self, cx: &mut Context, market: &mut Market) -> Option<Question> {
        if self.request.is_none() {
            self.watch.take_if(|_| market.is_closing);
            let next = match market.is_closing {
                true => self.farewell.pop()?,
                false => cx.rng.pick(&self.habits),
            };
            let mut request = self.invent(cx, market, next);
            if market.is_rush {
                match cx.rng.u8(..8) {
                    0 => {}
                    1 | 2 => request.route(request.slot, "ROAMING"),
                    3 => request.route(cx.rng.pick(&market.slots), "ROAMING JOINING"),
                    _ => request.route(market.slots[0], "JOINING"),
                }
            }
            // The other last moves are reads, which may be repeated too.
            let is_once = request.is_once || market.is_closing;
            self.request = Some(Request { is_once, ..request });
        }
        let Request {
            slot,
            ref commands,
            socket,
            ..
        } = *self.request.as_ref()?;
        let commands = commands.clone();
        Some(Question {
            slot,
            commands,
            socket,
        })
    }

    fn take(&mut self, cx: &mut Context, market: &mut Market, reply: Option<Reply>) {
        let crowd = reply.as_ref().and_then(|it| Crowd::named_in(it.error()?));
        match (&mut self.request, crowd) {
            (Some(request), Some(crowd)) => return request.route(crowd.home, "ROAMING JOINING"),
            // Its receipt may lie at this home by now.
            (Some(request), None) => request.commands[0].retain(|it| it != "ROAMING"),
            (None, _) => {}
        }
        let is_answered = reply.as_ref().is_some_and(|it| !it.is_refusal());
        if let Some(request) = self.request.take_if(|it| is_answered || !it.is_once)
            && (is_answered || reply.is_none())
            && (self.judge(market, &request, reply.as_ref().map(|it| (cx.now, it)))).is_none()
        {
            market.complain(format!("{reply:?} is no answer to {:?}", request.commands));
        }
    }

    fn note_unanswered(&mut self, market: &mut Market) {
        if let Some(request) = self.request.take() {
            self.judge(market, &request, None);
            self.request = Some(request);
        }
    }
}

impl Request {
    /// If it is a trade, gives it this home and these words.
    fn route(&mut self, home: Slot, routing: &str) {
        let command = &mut self.commands[0];
        command.retain(|it| it != "ROAMING" && it != "JOINING");
        let across = command.iter().position(|it| it == "ACROSS");
        if let Some(at) = across.filter(|at| command[at + 2] != "WATCH") {
            command.splice(at + 1..at + 2, words(&format!("{home} {routing}")));
            self.slot = home;
        }
    }

    fn new(cx: &Context, purpose: Purpose, slot: Slot, command: Vec<String>) -> Request {
        Request {
            purpose,
            slot,
            commands: vec![command],
            socket: Socket::Any,
            sent: cx.now,
            is_once: false,
        }
    }
}

fn call(home: Slot, command: Vec<String>) -> Vec<String> {
    [words(&format!("ACROSS {home} CALL")), command].concat()
}
