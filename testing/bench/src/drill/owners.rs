//! Which master had each slot at each time: how `drill load` notes it, and how `drill report`
//! looks it up.

use super::record::{Line, Owner, Recorder, UnixMs};
use anyhow::Result;
use scatterback_client::Client;
use scatterback_protocol::slot::{SLOT_COUNT, SlotRange};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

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

/// When slots were seen to leave this master.
pub fn departures(master: SocketAddr, changes: &[Owner]) -> impl Iterator<Item = UnixMs> {
    let mut owners = Owners::at(0, &[]);
    changes.iter().filter_map(move |change| {
        let had_some = owners.0[change.first..=change.last].contains(&Some(master));
        owners.adopt(change);
        (had_some && change.master != master).then_some(change.seen)
    })
}

/// Records the changes to the map that nodes push to the client. It returns only with an error.
pub async fn follow(client: &Client, recorder: &Recorder) -> Result<()> {
    let mut owners = Owners::at(0, &[]);
    loop {
        let seen = recorder.unix_ms(Instant::now());
        let all = Vec::from_iter(
            SlotRange::ALL
                .iter()
                .map(|it| (it.index(), client.owner(it))),
        );
        for run in all.chunk_by(|one, next| one.1 == next.1) {
            let ((first, master), (last, _)) = (run[0], run[run.len() - 1]);
            let owner = Owner {
                seen,
                first,
                last,
                master,
            };
            if owners.adopt(&owner) {
                recorder.write(&Line::Owner(owner))?;
            }
        }
        recorder.flush()?;
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}
