//! The coordinators' store: linearizable, but at times silent about what it did.

use super::{Event, Incarnation, World};
use crate::dice::Dice;
use bytes::Bytes;
use scatterback_protocol::machine::Input;
use scatterback_protocol::store::{StoreReply, StoreRequest};

#[derive(Clone, Default)]
pub struct Store {
    pub counter: u64,
    records: Vec<Bytes>,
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

impl World {
    pub(super) fn ask_store(&mut self, asker: Incarnation, request: StoreRequest) {
        let latency = self.rng.up_to(self.setup.store_latency);
        let (odds, until) = self.store_trouble;
        if self.now >= until || !self.rng.one_in(odds) {
            return self.schedule(latency, Event::Store(Some(asker), request));
        }
        let timeout = self.timeout();
        let noticed = self.rng.spread(timeout / 100..timeout * 2);
        self.deliver_after(
            noticed,
            asker,
            Input::Store(StoreReply::Failed("simulated".into())),
        );
        if self.rng.bool() {
            let effect = self.rng.up_to(noticed * 3);
            self.schedule(effect, Event::Store(None, request));
        }
    }

    pub(super) fn store_executes(&mut self, asker: Option<Incarnation>, request: StoreRequest) {
        let reply = self.store.execute(request);
        if let Some(asker) = asker {
            let latency = self.rng.up_to(self.setup.store_latency);
            self.deliver_after(latency, asker, Input::Store(reply));
        }
    }
}
