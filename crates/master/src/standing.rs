//! The master keeps its will, and tells the coordinator whom to turn to if it dies.

use crate::Turn;
use crate::replication::Replication;
use scatterback_log::Log;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::segment::Size;
use scatterback_protocol::will::{Standing, Will};
use scatterback_protocol::{FeatureLevel, LogId, SegmentId};

/// A master has more only in a small cluster, whose coordinator has time to read digests.
const SYNOPSIS_SLOTS_MAX: usize = 256;

#[derive(Default)]
pub struct Testator {
    pub will: Will,
    told_head: Option<SegmentId>,
}

impl Testator {
    pub fn standing(
        &self,
        (log, memory): (LogId, &Log),
        replication: &Replication,
        map: &ClusterMap,
    ) -> Option<Box<Standing>> {
        let head = replication.head_id()?;
        let jurors = replication.head_backups().chain(replication.head_spares());
        (map.feature_level >= FeatureLevel::SHORT_PATHS).then(|| {
            let (mut sizes, mut size) = (
                vec![Size::default(); self.will.shares.len()],
                Size::default(),
            );
            for (slot, its_size) in memory.slot_sizes() {
                size += its_size;
                if let Some(place) = self.will.place_of(slot) {
                    sizes[place] += its_size;
                }
            }
            Box::new(Standing {
                log,
                head,
                jurors: jurors.collect(),
                will: self.will.clone(),
                sizes,
                size,
                synopsis: (replication.synopsis())
                    .filter(|it| it.slots.len() <= SYNOPSIS_SLOTS_MAX)
                    .cloned(),
            })
        })
    }

    /// If this is lost, the next heartbeat repeats it.
    pub fn tell_new_head(
        &mut self,
        log: (LogId, &Log),
        replication: &Replication,
        turn: &mut Turn,
    ) {
        if self.told_head != replication.head_id() {
            self.told_head = replication.head_id();
            if let Some(standing) = self.standing(log, replication, turn.map) {
                turn.tell_coordinator(ToCoordinator::Standing(standing));
            }
        }
    }
}
