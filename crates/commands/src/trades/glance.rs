//! `ACROSS slot GLANCE command key ...`, by which a proxy reads across slots without a trade
//! (rule: glances-share-an-instant).
//!
//! It runs a read on each of some keys of this master, all in one turn. The replies are followed by four numbers:
//! the log, the version of the map, the newest change of any of the keys, and a change that is saved by the time of
//! the reply. If the third is not above the fourth of an earlier reply, with the same log and map, the keys have had
//! these values ever since that reply was sent.

use crate::outcome::{NO_MAP, Outcome, SYNTAX, TOO_MUCH};
use crate::request::Request;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{Seq, Slot};
use scatterback_spec::Command;

pub fn run(request: &mut Request) -> Outcome {
    let [_, _, _, name, ref keys @ ..] = *request.args else {
        return Err(SYNTAX);
    };
    let command = Command::named(name).filter(|it| it.split.is_some() && !it.writes);
    let (command, mut newest) = (command.ok_or(SYNTAX)?, Seq(0));
    let version = request.host.map().ok_or(NO_MAP)?.version;
    let expiries = |it: &Request| it.shared.stats.expired + it.shared.stats.expired_fields;
    let expired = expiries(request);
    let mut is_moving = false;
    request.reply.array(keys.len() + 4);
    for some in keys.chunks(16) {
        request.host.log().prefetch(some);
        for &key in some {
            let (slot, args) = (Slot::of(key), request.arena.alloc([name, key]));
            let work_left = (request.shared.config.jobs.short_work).checked_sub(request.tally.work);
            request.on_slot(Some(slot), |call| {
                call.keys.work_max = work_left.ok_or(TOO_MUCH)?;
                call.run(command, args)
            })?;
            is_moving |= has_source(slot, request.host.map().ok_or(NO_MAP)?);
            newest = newest.max(request.host.log().last_change(slot, key));
        }
    }
    let saved = request.host.log().saved_up_to().max(request.tally.shown);
    // While writes are refused, a key, or the last field of a hash, can expire without a tombstone.
    if is_moving || expiries(request) != expired {
        newest = saved.next();
    }
    for number in [super::own_log(request.host).0, version, newest.0, saved.0] {
        request.reply.integer(number as i64);
    }
    Ok(())
}

/// An earlier owner may have gone on serving under this map, and its entries' numbers are not this log's.
fn has_source(slot: Slot, map: &ClusterMap) -> bool {
    (map.assignment_of(slot)).is_none_or(|it| !it.sources.is_empty())
}
