//! The coordinators' store: linearizable, but at times silent about what it did.

use super::Incarnation;
use super::agenda::Event;
use super::context::Context;
use crate::dice::Dice;
use bytes::Bytes;
use scatterback_protocol::Time;
use scatterback_protocol::machine::Input;
use scatterback_protocol::store::{StoreReply, StoreRequest};

#[derive(Clone, Default)]
pub struct Store {
    pub counter: u64,
    records: Vec<Bytes>,
}

/// The way between the coordinators and the store. It owns the trouble that requests meet.
#[derive(Default)]
pub(super) struct StoreLink {
    /// One request in so many fails, with or without effect.
    failure_odds: u32,
    fails_until: Time,
}

impl Store {
    pub fn execute(&mut self, request: StoreRequest) -> StoreReply {
        match request {
            StoreRequest::Load => StoreReply::Loaded {
                counter: self.counter,
                records: self.records.clone(),
            },
            StoreRequest::Append { expected, .. } if expected != self.counter => {
                StoreReply::Conflict
            }
            StoreRequest::Append {
                record, snapshot, ..
            } => {
                if snapshot {
                    self.records.clear();
                }
                self.records.push(record);
                self.counter += 1;
                StoreReply::Appended
            }
        }
    }
}

impl StoreLink {
    pub fn trouble(&mut self, odds: u32, until: Time) {
        (self.failure_odds, self.fails_until) = (odds, until);
    }

    pub fn send(&self, cx: &mut Context, asker: Incarnation, request: StoreRequest) {
        let latency = cx.rng.up_to(cx.setup.store_latency);
        if cx.now >= self.fails_until || !cx.rng.one_in(self.failure_odds) {
            return cx.schedule(latency, Event::Store(Some(asker), request));
        }
        let timeout = cx.timeout();
        let noticed = cx.rng.spread(timeout / 100..timeout * 2);
        let failure = StoreReply::Failed("simulated".into());
        cx.deliver_after(noticed, asker, Input::Store(failure));
        if cx.rng.bool() {
            let effect = cx.rng.up_to(noticed * 3);
            cx.schedule(effect, Event::Store(None, request));
        }
    }

    pub fn reply(&self, cx: &mut Context, asker: Incarnation, reply: StoreReply) {
        let latency = cx.rng.up_to(cx.setup.store_latency);
        cx.deliver_after(latency, asker, Input::Store(reply));
    }
}
