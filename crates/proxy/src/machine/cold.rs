//! The slots whose owners may still be fetching their keys from the backups.

use super::batch::Single;
use super::{Caller, Host, Lane, Link, Pipeline, Routes};
use foldhash::HashMap;
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_resp::slot::Slot;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// A slot counts as cold for so long after the last sign of it.
const COLD_FOR: Duration = Duration::from_secs(10);
/// A larger request is not sent twice.
const ANNOUNCED_BYTES_MAX: usize = 4 << 10;

#[derive(Default)]
pub struct ColdSlots(RefCell<HashMap<Slot, (Coldness, Time)>>);

/// Requests that must queue at the proxy are announced to the owner, unless the slot is warm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coldness {
    Warm,
    /// It has a new owner. Opening links for it now would only make its freeze longer.
    Suspected,
    /// Its requests go on other links than those of warm slots, which would wait behind them.
    Cold,
}

impl ColdSlots {
    #[inline]
    pub fn of(&self, slot: Slot, now: impl FnOnce() -> Time) -> Coldness {
        let mut all = self.0.borrow_mut();
        let Some(&(coldness, until)) = all.get(&slot) else {
            return Coldness::Warm;
        };
        if now() < until {
            return coldness;
        }
        all.remove(&slot);
        Coldness::Warm
    }

    pub fn set(&self, slot: Slot, coldness: Coldness, now: Time) {
        self.0.borrow_mut().insert(slot, (coldness, now + COLD_FOR));
    }

    pub fn note_failure(&self, slot: Slot, failure: &Error, now: Time) {
        if matches!(failure, Error::NoEffect(why) if why.starts_with("TRYAGAIN slot ")) {
            self.set(slot, Coldness::Cold, now);
        }
    }
}

/// A client's reads and writes of one slot take turns, and each turn would wait for its own fetches. So
/// the owner is told of the requests that are `waiting`, and fetches for them all side by side.
pub(super) fn announce<'a, H: Host>(
    pipeline: &Rc<Pipeline<H>>,
    slot: Slot,
    waiting: impl DoubleEndedIterator<Item = &'a mut Single>,
) {
    let routes = pipeline.host.routes();
    if routes.cold().of(slot, || routes.time()) == Coldness::Warm {
        return;
    }
    let Some(node) = routes.owner(slot) else {
        return;
    };
    let new = Vec::from_iter(waiting.rev().take_while(|it| !it.is_announced));
    for single in new.into_iter().rev() {
        single.is_announced = true;
        if single.command.bytes() > ANNOUNCED_BYTES_MAX {
            continue;
        }
        let foresee = Command::keyless("CLIENT").arg("FORESEE");
        let foresee = single.command.each_word().fold(foresee, Command::arg);
        let encode = |it: &Command, wire: &mut Vec<u8>| {
            it.encode(wire);
            1
        };
        let caller = Caller {
            is_cold: true,
            ..single.origin.caller
        };
        let (link, pipeline) = (
            pipeline.host.link(node, caller, Lane::Other),
            pipeline.clone(),
        );
        link.send(foresee, encode, move |_, outcome| {
            let coldness = match outcome {
                Ok(b":1\r\n") => Coldness::Cold,
                Ok(b":0\r\n") => Coldness::Warm,
                _ => return,
            };
            let routes = pipeline.host.routes();
            if routes.owner(slot) == Some(node) {
                routes.cold().set(slot, coldness, routes.time());
            }
        });
    }
}
