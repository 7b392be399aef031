//! `CLUSTER NEXTMAP digest`, by which a node pushes the map to a proxy.
//!
//! The request is answered as soon as the node's map has another digest than the one given. While
//! the map stays the same, the answer is nil after one to two seconds, so that the proxy can tell a
//! quiet cluster from a silent node. The answer is
//!
//! ```text
//! [version, digest, [address, log id, ...], [last slot, node's position or -1, ...], ms, [process, ...]]
//! ```
//!
//! It lists every live node, and every slot in order. A slot has no node from its master's death
//! until it is given to another. `ms` is [`Timing::last_delivery`]. A node keeps its `process` if it
//! outlives a verdict of death.
//!
//! [`Timing::last_delivery`]: scatterback_protocol::Timing::last_delivery

use crate::arguments::integer;
use crate::host::Host;
use crate::outcome::{Cause, NO_MAP, Outcome, Stop};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Stage;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::{ClusterMap, Profile};
use scatterback_protocol::{FeatureLevel, Slot, Time, Timing};
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const HEARTBEAT: Duration = Duration::from_secs(1);

/// The answer for one version of the map. It is the same in RESP2 and RESP3.
#[derive(Default)]
pub struct EncodedMap {
    version: Option<u64>,
    digest: u32,
    nodes_and_slots: Vec<u8>,
    /// For each node, numbers that stand for its rack and its machine.
    places: Vec<u8>,
}

/// The connections that wait for another map. They cost nothing while the map stays the same.
#[derive(Default)]
pub struct MapWaiters {
    clients: BTreeSet<ClientId>,
    version: Option<u64>,
    heartbeat_at: Time,
}

pub fn next_map(request: &mut Request, digest: &[u8]) -> Outcome {
    let now = request.clock.now;
    let since = match request.session.front.stage {
        Stage::AwaitingMap { since } => since,
        _ => now,
    };
    let map = request.host.map().filter(|map| map.is_formed());
    let (map, encoded) = (map.ok_or(NO_MAP)?, &mut request.shared.encoded_map);
    if encoded.version != Some(map.version) {
        *encoded = EncodedMap::of(map);
    }
    if integer(digest)? != i64::from(encoded.digest) {
        encoded.write(map, request.host.timing(), request.reply);
    } else if since + HEARTBEAT <= now {
        request.reply.null();
    } else {
        request.session.front.stage = Stage::AwaitingMap { since };
        return Err(Stop::Held(Slot::default(), Cause::SameMap));
    }
    Ok(())
}

impl EncodedMap {
    /// It must be of that map.
    pub fn write(&self, map: &ClusterMap, timing: Timing, reply: &mut Reply) {
        reply.array(9);
        reply.integer(map.version);
        reply.integer(self.digest);
        reply.encoded(&self.nodes_and_slots);
        let last_delivery = timing.last_delivery();
        reply.integer(last_delivery.as_millis() as u64 + 1);
        reply.array(map.up().count());
        // A process counts up from a random nonce.
        map.up().for_each(|it| reply.integer(it.nonce >> 32));
        reply.integer(map.feature_level.0);
        reply.encoded(&self.places);
        reply.integer(revision_of(map));
    }

    pub fn of(map: &ClusterMap) -> EncodedMap {
        let mut reply = Reply::default();
        let positions: BTreeMap<_, _> = map.up().map(|member| member.id).zip(0..).collect();
        reply.array(2 * positions.len());
        for member in map.up() {
            reply.bulk(member.profile.client_addr.to_string());
            reply.integer(member.log.0);
        }
        let mut ranges: Vec<(Slot, i64)> = Vec::new();
        for assignment in map.assignments() {
            let owner = map.owner(assignment).map_or(-1, |it| positions[&it.id]);
            ranges.pop_if(|(_, previous)| *previous == owner);
            ranges.push((assignment.slots.last, owner));
        }
        reply.array(2 * ranges.len());
        for (last, owner) in ranges {
            reply.integer(last.index());
            reply.integer(owner);
        }
        let mut hash = Sha256::new_with_prefix(&reply.bytes);
        // Nodes of release 0.5.0 must come to the same digest.
        if map.feature_level >= FeatureLevel::RELEASE_0_6 {
            hash.update(map.feature_level.0.to_le_bytes());
        }
        if revision_of(map) > 0 {
            hash.update(revision_of(map).to_le_bytes());
        }
        let (hash, mut places, mut numbers) = (hash.finalize(), Reply::default(), BTreeMap::new());
        places.array(2 * positions.len());
        for Profile { rack, machine, .. } in map.up().map(|it| &it.profile) {
            for name in [rack.as_ref().unwrap_or(machine), machine] {
                let next = numbers.len();
                places.integer(*numbers.entry(name).or_insert(next));
            }
        }
        EncodedMap {
            version: Some(map.version),
            digest: u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]),
            nodes_and_slots: reply.bytes,
            places: places.bytes,
        }
    }
}

/// That of the definitions, if they can have users. A proxy then knows when to ask for its clients' rules again.
fn revision_of(map: &ClusterMap) -> u64 {
    map.definitions.revision * u64::from(map.feature_level >= FeatureLevel::BACKENDS)
}

impl MapWaiters {
    pub fn add(&mut self, client: ClientId) {
        self.clients.insert(client);
    }

    /// The clients whose requests are to be run again. Some of them may have gone.
    pub fn take_due(&mut self, now: Time, host: &dyn Host) -> BTreeSet<ClientId> {
        let version = host.map().map(|map| map.version);
        if version == self.version && now < self.heartbeat_at {
            return BTreeSet::new();
        }
        (self.version, self.heartbeat_at) = (version, now + HEARTBEAT);
        std::mem::take(&mut self.clients)
    }

    pub fn wake_at(&self) -> Time {
        if self.clients.is_empty() {
            Time::NEVER
        } else {
            self.heartbeat_at
        }
    }
}
