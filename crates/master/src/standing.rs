//! The master keeps its will, and tells the coordinator whom to turn to if it dies.

use crate::Turn;
use crate::replication::Replication;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::will::{Standing, Will};
use scatterback_protocol::{FeatureLevel, LogId, SegmentId};

#[derive(Default)]
pub struct Testator {
    pub will: Will,
    told_head: Option<SegmentId>,
}

impl Testator {
    pub fn standing(
        &self,
        log: LogId,
        replication: &Replication,
        map: &ClusterMap,
    ) -> Option<Box<Standing>> {
        let head = replication.head_id()?;
        let jurors = replication.head_backups().chain(replication.head_spares());
        (map.feature_level >= FeatureLevel::SHORT_PATHS).then(|| {
            Box::new(Standing {
                log,
                head,
                jurors: jurors.collect(),
                will: self.will.clone(),
            })
        })
    }

    /// If this is lost, the next heartbeat repeats it.
    pub fn tell_new_head(&mut self, log: LogId, replication: &Replication, turn: &mut Turn) {
        if self.told_head != replication.head_id() {
            self.told_head = replication.head_id();
            if let Some(standing) = self.standing(log, replication, turn.map) {
                turn.tell_coordinator(ToCoordinator::Standing(standing));
            }
        }
    }
}
