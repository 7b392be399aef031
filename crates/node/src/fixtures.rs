//! Small values that the parts' unit tests share.

use scatterback_protocol::map::{Assignment, ClusterMap, Duty, MapChange, Member, Profile, Source};
use scatterback_protocol::{Addr, AssignmentId, FeatureLevels, LogId, NodeId, SlotRange};

pub fn addr(port: u16) -> Addr {
    Addr::from(([127, 0, 0, 1], port))
}

/// A living member whose log, port and nonce all have this number.
pub fn member(number: u16) -> Member {
    Member {
        id: NodeId(number.into()),
        profile: Profile {
            name: format!("n{number}"),
            machine: format!("m{number}"),
            peer_addr: addr(number),
            client_addr: addr(number),
            memory_bytes: 0,
            boot_id: None,
            stamp: None,
            starts_empty: false,
            feature_levels: FeatureLevels::OF_THIS_BUILD,
            rack: None,
        },
        nonce: number.into(),
        log: LogId(number.into()),
        up: true,
        duty: Duty::Full,
        is_disk_low: false,
        is_disk_failed: false,
        trust: Default::default(),
        is_drained: false,
        is_needed: false,
        load_time: None,
        provenance: Default::default(),
    }
}

/// The change that moves all slots from one member to another.
pub fn moved(from: u16, to: u16) -> MapChange {
    MapChange::Assignment(Assignment {
        id: AssignmentId(2),
        epoch: AssignmentId(2),
        slots: SlotRange::ALL,
        node: member(to).id,
        log: member(to).log,
        sources: vec![Source {
            log: member(from).log,
            epoch: AssignmentId(1),
            is_complete: true,
        }],
        awaits_copies: false,
    })
}

pub fn map_of(changes: impl IntoIterator<Item = MapChange>) -> ClusterMap {
    let mut map = ClusterMap::default();
    changes.into_iter().for_each(|change| map.apply(change));
    map
}
