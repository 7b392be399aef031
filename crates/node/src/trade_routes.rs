//! Takes the messages of trades round a cut link between two masters.
//!
//! A master that leaves a question unanswered is probed. While it leaves the probes unanswered too, the messages go
//! through a third node. Each takes only one route, since a participant refuses a `Prepare` that comes twice.
//! See `journal/bugs/locked-by-cut-link.md`.

use scatterback_probes::Mutant;
use scatterback_protocol::detour::{Cargo, Detour};
use scatterback_protocol::machine::{Input, Outbox};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::{TradeMessage, TradeStep};
use scatterback_protocol::{Addr, ClusterId, Time, Timing};
use std::collections::BTreeMap;

pub struct TradeRoutes {
    timing: Timing,
    myself: Addr,
    rng: fastrand::Rng,
    /// When each master was first asked something since it was last heard from.
    asked_at: BTreeMap<Addr, Time>,
    /// The masters that are being probed.
    doubted: BTreeMap<Addr, Route>,
    next_review: Time,
}

#[derive(Clone, Copy)]
enum Route {
    Direct,
    Trying(Addr),
    /// The master has been heard from through this node.
    Through(Addr),
    /// It has just answered a probe. If this end still followed its detour, the two would keep that open for ever.
    Mended {
        at: Time,
    },
}

impl TradeRoutes {
    pub fn new(timing: Timing, myself: Addr, seed: u64) -> TradeRoutes {
        TradeRoutes {
            timing,
            myself,
            rng: fastrand::Rng::with_seed(seed),
            asked_at: BTreeMap::new(),
            doubted: BTreeMap::new(),
            next_review: Time::NEVER,
        }
    }

    /// How many masters it reaches only through others.
    pub fn cut_links(&self) -> usize {
        let routes = self.doubted.values();
        routes.filter(|it| matches!(it, Route::Through(_))).count()
    }

    /// Notes who has been heard from, and turns trades' messages that have come by a detour into those that were sent.
    pub fn unpack(&mut self, input: Input, ours: ClusterId, now: Time) -> Input {
        let (mut from, mut message) = match input {
            Input::Message {
                from,
                cluster,
                message,
            } if cluster == ours => (from, message),
            input => return input,
        };
        match &mut message {
            Message::Node(ToNode::Trade(_)) => _ = self.asked_at.remove(&from),
            Message::Node(ToNode::ProbeAnswered { .. }) => {
                self.asked_at.remove(&from);
                if let Some(route) = self.open_route(from) {
                    *route = Route::Mended { at: now };
                }
            }
            Message::Detour(Detour::From(sender, cargo)) => {
                if let Cargo::Node(ToNode::Trade(batch)) = &mut **cargo {
                    self.asked_at.remove(sender);
                    self.doubted.entry(*sender).or_insert(Route::Direct);
                    if let Some(route) = self.open_route(*sender) {
                        *route = Route::Through(from);
                    }
                    self.review_soon(now);
                    from = *sender;
                    message = ToNode::Trade(std::mem::take(batch)).into();
                }
            }
            _ => {}
        }
        Input::Message {
            from,
            cluster: ours,
            message,
        }
    }

    /// Redirects the messages from the `first` on. Returns when to be called again.
    pub fn steer(&mut self, out: &mut Outbox, first: usize, map: &ClusterMap, now: Time) -> Time {
        if Mutant::TradesTakeNoDetour.is_on() {
            return Time::NEVER;
        }
        if self.next_review <= now {
            self.review(map, now, out);
        }
        for (to, message) in &mut out.messages[first..] {
            let Message::Node(ToNode::Trade(batch)) = message else {
                continue;
            };
            if batch.iter().any(is_question) {
                self.asked_at.entry(*to).or_insert(now);
                self.review_soon(now);
            }
            if let Some(&(Route::Trying(via) | Route::Through(via))) = self.doubted.get(to) {
                let cargo = Cargo::Node(ToNode::Trade(std::mem::take(batch)));
                (*to, *message) = (via, Message::Detour(Detour::To(*to, cargo.into())));
            }
        }
        self.next_review
    }

    fn open_route(&mut self, peer: Addr) -> Option<&mut Route> {
        (self.doubted.get_mut(&peer)).filter(|it| !matches!(it, Route::Mended { .. }))
    }

    fn review_soon(&mut self, now: Time) {
        self.next_review = self.next_review.min(now + self.timing.trade_route());
    }

    fn review(&mut self, map: &ClusterMap, now: Time, out: &mut Outbox) {
        let is_overdue = |since: Time| since + self.timing.trade_route() <= now;
        let nodes = || map.up().map(|it| it.profile.peer_addr);
        self.doubted
            .retain(|_, it| !matches!(*it, Route::Mended { at } if is_overdue(at)));
        for (&peer, since) in self.asked_at.iter_mut().filter(|it| is_overdue(*it.1)) {
            *since = now;
            let try_another = |route: &mut Route| {
                let others = Vec::from_iter(nodes().filter(|&it| it != peer && it != self.myself));
                *route = self.rng.choice(others).map_or(Route::Direct, Route::Trying);
            };
            (self.doubted.entry(peer).and_modify(try_another)).or_insert(Route::Direct);
        }
        self.doubted.retain(|&peer, _| {
            let is_up = nodes().any(|it| it == peer);
            match is_up {
                true => out.send(peer, ToNode::Probe),
                false => _ = self.asked_at.remove(&peer),
            }
            is_up
        });
        self.next_review = Time::NEVER;
        if !(self.asked_at.is_empty() && self.doubted.is_empty()) {
            self.review_soon(now);
        }
    }
}

fn is_question(message: &TradeMessage) -> bool {
    use TradeStep::{Ask, Borrow, Commit, Prepare};
    matches!(message.step, Borrow(_) | Prepare(_) | Ask | Commit)
}
