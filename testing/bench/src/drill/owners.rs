//! Which master had each slot at each time: how `drill load` notes it, and how `drill report`
//! looks it up.

use super::record::{Line, Owner, Recorder, UnixMs};
use anyhow::Result;
use scatterback_client::{Client, Command, Reply};
use scatterback_protocol::slot::SLOT_COUNT;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// The master of each slot, as far as it is known.
pub struct Owners(Vec<Option<SocketAddr>>);

impl Owners {
    /// Replays a record's changes up to this time.
    pub fn at(time: UnixMs, changes: &[Owner]) -> Owners {
        let mut owners = Owners(vec![None; SLOT_COUNT]);
        for change in changes.iter().filter(|change| change.seen <= time) {
            owners.adopt(change);
        }
        owners
    }

    pub fn of(&self, slot: usize) -> Option<SocketAddr> {
        self.0[slot]
    }

    /// Says whether that changed anything.
    fn adopt(&mut self, owner: &Owner) -> bool {
        let slots = &mut self.0[owner.first..=owner.last];
        let is_news = slots.iter().any(|had| *had != Some(owner.master));
        slots.fill(Some(owner.master));
        is_news
    }
}

/// Keeps asking nodes for the map, and records its changes. It returns only with an error.
pub async fn follow(client: &Client, recorder: &Recorder) -> Result<()> {
    let mut owners = Owners::at(0, &[]);
    let nodes = client.nodes();
    loop {
        let next_look = (Instant::now() + LOOK_INTERVAL).into();
        let node = nodes[fastrand::usize(..nodes.len())];
        let look = client.call_node(node, Command::keyless("CLUSTER").arg("SLOTS"));
        if let Ok(Ok(Reply::Array(ranges))) = tokio::time::timeout_at(next_look, look).await {
            let seen = recorder.unix_ms(Instant::now());
            for owner in ranges.iter().filter_map(|range| parse(range, seen)) {
                if owners.adopt(&owner) {
                    recorder.write(&Line::Owner(owner))?;
                }
            }
        }
        recorder.flush()?;
        tokio::time::sleep_until(next_look).await;
    }
}

/// Reads one element of the reply to `CLUSTER SLOTS`.
fn parse(range: &Reply, seen: UnixMs) -> Option<Owner> {
    let Reply::Array(range) = range else {
        return None;
    };
    let [first, last, Reply::Array(master), ..] = &range[..] else {
        return None;
    };
    let [Reply::Bytes(host), port, ..] = &master[..] else {
        return None;
    };
    let ip = str::from_utf8(host).ok()?.parse().ok()?;
    Some(Owner {
        seen,
        first: first.as_integer()? as usize,
        last: last.as_integer()? as usize,
        master: SocketAddr::new(ip, port.as_integer()? as u16),
    })
}
