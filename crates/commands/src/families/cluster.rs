//! The cluster map, as clients are shown it: all 16,384 slots, in few ranges, and never a dead
//! node.
//!
//! Some clients cannot start while a slot is missing, and others wait long for a dead node. So
//! between a master's death and the naming of its recovery masters, its slots are shown as this
//! node's, which holds requests.

use super::scans;
use crate::arguments::Keyword;
use crate::arguments::help;
use crate::host::Host;
use crate::next_map::next_map;
use crate::outcome::{NO_MAP, Outcome};
use crate::reply::Reply;
use crate::request::Request;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{NodeId, Slot, SlotRange};
use std::collections::BTreeMap;

/// What is derived from one version of the map. After a crash, every client asks for it at once.
#[derive(Default)]
pub struct MapReplies {
    of: Option<(u64, NodeId)>,
    ranges: Vec<(SlotRange, NodeId)>,
    /// By subcommand, and whether in RESP3.
    encoded: BTreeMap<(u128, bool), Vec<u8>>,
}

struct Shown<'a> {
    map: &'a ClusterMap,
    myself: &'a Member,
    ranges: &'a [(SlotRange, NodeId)],
}

pub fn cluster(request: &mut Request) -> Outcome {
    let subcommand = Keyword::new(request.args[1]);
    let encode = match (subcommand.as_str(), &request.args[2..]) {
        ("slots", []) => slots,
        ("shards", []) => shards,
        ("nodes", []) => nodes,
        ("info", []) => info,
        ("nextmap", [digest]) => return next_map(request, digest),
        ("countkeysinslot", [slot]) => return scans::count_in_slot(request, slot),
        ("getkeysinslot", [slot, count]) => return scans::keys_in_slot(request, slot, count),
        ("myid", []) => {
            request
                .reply
                .bulk(node_name(request.host.myself().ok_or(NO_MAP)?));
            return Ok(());
        }
        ("replicas" | "slaves", [_]) => {
            request.reply.array(0);
            return Ok(());
        }
        ("keyslot", [key]) => {
            request.reply.integer(Slot::of(key).index());
            return Ok(());
        }
        _ => return help(request.args, request.reply),
    };
    let (cache, reply) = (&mut request.shared.map_replies, &mut *request.reply);
    let (map, myself) = cache.refresh(request.host)?;
    let name = (subcommand.as_number(), reply.resp3);
    if let Some(encoded) = cache.encoded.get(&name) {
        reply.encoded(encoded);
    } else {
        encode(
            &Shown {
                map,
                myself,
                ranges: &cache.ranges,
            },
            reply,
        );
        cache.encoded.insert(name, reply.written().to_vec());
    }
    Ok(())
}

/// The slots that clients are told to look for here, in order. Within `INSLOTS`, those that it
/// names.
pub fn my_slots(request: &mut Request) -> Outcome<Vec<SlotRange>> {
    if let Some(slots) = request.scope {
        return Ok(vec![slots]);
    }
    let cache = &mut request.shared.map_replies;
    let (_, myself) = cache.refresh(request.host)?;
    Ok(cache
        .ranges
        .iter()
        .filter(|&&(_, node)| node == myself.id)
        .map(|&(slots, _)| slots)
        .collect())
}

impl MapReplies {
    fn refresh<'h>(&mut self, host: &'h dyn Host) -> Outcome<(&'h ClusterMap, &'h Member)> {
        let (map, myself) = host
            .map()
            .filter(|map| map.is_formed())
            .zip(host.myself())
            .ok_or(NO_MAP)?;
        let of = Some((map.version, myself.id));
        if self.of != of {
            *self = MapReplies {
                of,
                ..MapReplies::default()
            };
            for assignment in map.assignments() {
                let owner = map.owner(assignment).unwrap_or(myself).id;
                match self.ranges.last_mut() {
                    Some((slots, node)) if *node == owner => slots.last = assignment.slots.last,
                    _ => self.ranges.push((assignment.slots, owner)),
                }
            }
        }
        Ok((map, myself))
    }
}

impl Shown<'_> {
    fn member(&self, node: NodeId) -> &Member {
        self.map.members.get(&node).unwrap_or(self.myself)
    }

    fn ranges_by_node(&self) -> BTreeMap<NodeId, Vec<SlotRange>> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        self.ranges
            .iter()
            .for_each(|&(slots, node)| by_node.entry(node).or_default().push(slots));
        by_node
    }
}

fn slots(shown: &Shown, reply: &mut Reply) {
    reply.array(shown.ranges.len());
    for &(slots, node) in shown.ranges {
        let member = shown.member(node);
        reply.array(3);
        reply.integer(slots.first.index());
        reply.integer(slots.last.index());
        reply.array(4);
        reply.bulk(member.profile.client_addr.ip().to_string());
        reply.integer(member.profile.client_addr.port());
        reply.bulk(node_name(member));
        reply.map(0);
    }
}

fn shards(shown: &Shown, reply: &mut Reply) {
    let by_node = shown.ranges_by_node();
    reply.array(by_node.len());
    for (node, ranges) in by_node {
        let member = shown.member(node);
        let ip = member.profile.client_addr.ip().to_string();
        reply.map(2);
        reply.field("slots").array(2 * ranges.len());
        ranges
            .iter()
            .flat_map(|slots| [slots.first, slots.last])
            .for_each(|slot| reply.integer(slot.index()));
        reply.field("nodes").array(1);
        reply.map(7);
        reply.field("id").bulk(node_name(member));
        reply
            .field("port")
            .integer(member.profile.client_addr.port());
        reply.field("ip").bulk(&ip);
        reply.field("endpoint").bulk(&ip);
        reply.field("role").bulk("master");
        reply.field("replication-offset").integer(0);
        reply.field("health").bulk("online");
    }
}

fn nodes(shown: &Shown, reply: &mut Reply) {
    let by_node = shown.ranges_by_node();
    let print_range = |slots: &SlotRange| match slots.count() {
        1 => format!(" {}", slots.first),
        _ => format!(" {slots}"),
    };
    let print = |member: &Member| {
        let (client, peer) = (member.profile.client_addr, member.profile.peer_addr);
        let addr = format!("{}:{}@{}", client.ip(), client.port(), peer.port());
        let flags = if member.id == shown.myself.id {
            "myself,master"
        } else {
            "master"
        };
        let ranges: String = by_node
            .get(&member.id)
            .into_iter()
            .flatten()
            .map(print_range)
            .collect();
        format!(
            "{} {addr} {flags} - 0 0 {} connected{ranges}\n",
            node_name(member),
            member.log
        )
    };
    reply.text(&shown.map.up().map(print).collect::<String>());
}

fn info(shown: &Shown, reply: &mut Reply) {
    let counts = [
        ("slots_assigned", SLOT_COUNT as u64),
        ("slots_ok", SLOT_COUNT as u64),
        ("slots_pfail", 0),
        ("slots_fail", 0),
        ("known_nodes", shown.map.up().count() as u64),
        ("size", shown.ranges_by_node().len() as u64),
        ("current_epoch", shown.map.version),
        ("my_epoch", shown.myself.log.0),
    ];
    let lines: String = counts
        .iter()
        .map(|(name, count)| format!("cluster_{name}:{count}\r\n"))
        .collect();
    reply.text(&format!("cluster_state:ok\r\n{lines}"));
}

/// Tools tell nodes apart by the first few characters, so those are a hash of the node's number.
/// Multiplying by an odd number gives no two nodes the same.
fn node_name(member: &Member) -> String {
    let number = member.id.0;
    format!("{:08x}{number:032x}", number.wrapping_mul(0x9e37_79b1))
}
