//! Small values that the parts' unit tests share.

use crate::catalog::Catalog;
use scatterback_format::replica::{HeadHeader, Header, Key};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskOp, DiskResult, DiskValue};
use scatterback_protocol::segment::{Custody, OpenHead, ReplicaState, SegmentInfo};
use scatterback_protocol::{Addr, ClusterId, LogId, SegmentId, Time};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

pub const CLUSTER: ClusterId = ClusterId(5);
pub const LOG: LogId = LogId(7);
pub const PEER: Addr = Addr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
pub const LEASE: Duration = Duration::from_millis(250);
pub const DIGEST: &[u8] = b"digest";

pub fn at(ms: u64) -> Time {
    Time(0) + Duration::from_millis(ms)
}

pub fn head(segment: u64) -> Key {
    Key::head(LOG, SegmentId(segment))
}

/// Segment 1, when it consists of these bytes.
pub fn segment(bytes: &[u8]) -> SegmentInfo {
    SegmentInfo {
        id: SegmentId(1),
        length: bytes.len() as u32,
        checksum: checksum(bytes),
        ..SegmentInfo::default()
    }
}

pub fn head_header(key: Key, boot_id: Option<u64>) -> Header {
    let terms = HeadHeader {
        backups: Vec::new(),
        spares: Vec::new(),
        lease: LEASE,
        boot_id,
        skips_journal: false,
    };
    Header::new(CLUSTER, key, DIGEST, Some(terms))
}

pub fn open(custody: Custody) -> ReplicaState {
    ReplicaState::Open(OpenHead {
        backups: Vec::new(),
        spares: Vec::new(),
        lease: LEASE,
        custody,
        is_whole: false,
    })
}

/// A catalog of empty, closed heads.
pub fn catalog_of(keys: &[Key]) -> Catalog {
    let mut catalog = Catalog::default();
    for &key in keys {
        catalog.begin(key, head_header(key, None));
        let id = key.segment;
        catalog.advance(
            key,
            SegmentInfo { id, ..segment(b"") },
            ReplicaState::Closed,
        );
    }
    catalog
}

/// The results of a job in which the chosen operations fail.
pub fn results(ops: &[DiskOp], fails: impl Fn(&DiskOp) -> bool) -> Vec<DiskResult> {
    scatterback_protocol::disk::run(ops, |op| match fails(op) {
        true => Err(std::io::ErrorKind::Other),
        false => Ok(DiskValue::Done),
    })
}
