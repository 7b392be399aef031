//! Tells stock clients that a master has been replaced.
//!
//! A client that sends to a silent master gets no `-MOVED`, and keeps its old map until its own timeout.
//! One that has sent `CLIENT MAINT_NOTIFICATIONS ON` therefore gets a push ahead of its next reply from
//! any living node, and reads the map again:
//!
//! ```text
//! [SMIGRATED, id, [[old address, new address, first slot-last slot]]]
//! ```
//!
//! The old address is nobody's. redis-py would silently replace its connections to that node between two
//! commands, and so lose a `WATCH` or half of a `MULTI`.

use crate::reply::Reply;
use crate::request::Request;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{Addr, LogId, Slot, SlotRange};

/// The last failover that this node has noticed.
#[derive(Default)]
pub struct Failovers {
    map_version: Option<u64>,
    /// The last slot of each range, with its owner in the last map in which all had one.
    owners: Vec<(Slot, LogId, Addr)>,
    /// That of the newest assignment which it made. All nodes give the same, so a client acts once.
    id: u32,
    /// One of the heirs, and its slots.
    heir: Option<(Addr, SlotRange)>,
}

/// From now on, the connection is told of each failover, or of none.
pub fn subscribe(request: &mut Request, is_on: bool) {
    request.session.last_failover = is_on.then(|| refresh(request));
}

/// Puts any news ahead of the reply that has just been written.
pub fn announce(request: &mut Request) {
    if let Some(told) = request.session.last_failover
        && request.reply.resp3
        && refresh(request) != told
        && let Some((heir, slots)) = request.shared.failovers.heir
        && let Some(myself) = request.host.myself()
    {
        // go-redis keeps its connections, but heeds only a push that names its sender.
        let old = match request.session.is_go_redis() {
            true => myself.profile.client_addr,
            false => Addr::from(([0; 4], 0)),
        };
        let (id, mut push) = (request.shared.failovers.id, Reply::default());
        push.resp3 = true;
        push.push(3);
        push.bulk("SMIGRATED");
        push.integer(u64::from(id));
        push.array(1);
        let slots = format!("{}-{}", slots.first.index(), slots.last.index());
        push.bulks(&[old.to_string(), heir.to_string(), slots]);
        request.session.last_failover = Some(id);
        request.reply.prepend(&push.bytes);
    }
}

fn refresh(request: &mut Request) -> u32 {
    let failovers = &mut request.shared.failovers;
    if let Some(map) = request.host.map()
        && failovers.map_version.replace(map.version) != Some(map.version)
    {
        failovers.compare_with(map);
    }
    failovers.id
}

impl Failovers {
    pub fn last_map_without_news(&self, told: u32) -> Option<u64> {
        self.map_version.filter(|_| self.id == told)
    }

    fn compare_with(&mut self, map: &ClusterMap) {
        let (mut owners, mut heir, mut id) = (Vec::new(), self.heir, self.id);
        for assignment in map.assignments() {
            let (slots, Some(owner)) = (assignment.slots, map.owner(assignment)) else {
                return;
            };
            let addr = owner.profile.client_addr;
            owners.push((slots.last, owner.log, addr));
            let place = self.owners.partition_point(|it| it.0 < slots.first);
            // A living owner redirects its clients itself.
            if let Some(&(_, log, old)) = self.owners.get(place)
                && old != addr
                && map.master_of(log).is_none()
            {
                heir = Some((addr, slots));
                id = id.max(assignment.id.0);
            }
        }
        (self.owners, self.id, self.heir) = (owners, id, heir);
    }
}
