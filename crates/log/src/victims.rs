//! Which buffers to clean. [`crate::cleaner`] decides when.

use crate::Log;
use crate::buffer::{Buffer, BufferId, Handle, Stage};

/// What one merge may produce, and take. More victims at once sort the entries by age more finely.
const SURVIVORS_MAX: usize = 4;
const VICTIMS_MAX: usize = 32;

impl Log {
    pub(crate) fn compaction_victim(&self, write_waits: bool) -> Option<Handle> {
        // With far less garbage than its fair share, a buffer is not worth the work until a write
        // waits.
        let share = if write_waits {
            0.0
        } else {
            self.slack_bytes() as f64 / self.config.memory_bytes as f64 / 4.0
        };
        self.candidates()
            .filter(|(_, buffer)| buffer.memory_garbage() as f64 > share * buffer.held.len() as f64)
            .map(|(handle, buffer)| {
                (
                    handle,
                    self.score(
                        buffer.memory_garbage(),
                        buffer.live_bytes,
                        buffer.compacted_at,
                    ),
                )
            })
            .max_by(|(_, one), (_, other)| one.total_cmp(other))
            .map(|(handle, _)| handle)
    }

    /// In order of urgency: buffers whose replicas are lost, small ones if there are too many to
    /// keep track of, and those with the most garbage for their age.
    pub(crate) fn merge_victims(
        &mut self,
        too_much_garbage: bool,
        last_resort: bool,
    ) -> Vec<Handle> {
        let segment = self.config.segment_bytes;
        let full_buffers = self.index.total.bytes as usize / segment;
        let survivor_bytes = segment * (full_buffers / 16).clamp(1, SURVIVORS_MAX);

        let buffers = &self.buffers;
        self.cleaner.rewrites.retain(|&id| {
            buffers
                .find(id)
                .is_some_and(|handle| buffers[handle].stage != Stage::Victim)
        });
        if !self.cleaner.rewrites.is_empty() {
            let lost = self.best(survivor_bytes, |buffer| {
                self.cleaner.rewrites.contains(&buffer.id).then_some(1.0)
            });
            if !lost.is_empty() {
                return lost;
            }
        }
        if self.buffers.count() > 3 * full_buffers + 2 * VICTIMS_MAX {
            let smallest = self.best(survivor_bytes, |buffer| Some(-(buffer.live_bytes as f64)));
            if smallest.len() > SURVIVORS_MAX {
                return smallest;
            }
        }
        if !too_much_garbage {
            return Vec::new();
        }
        // As in a compaction, a buffer needs a quarter of the average share of garbage to be worth
        // the work.
        let share = if last_resort {
            0.0
        } else {
            self.disk_garbage() as f64 / self.revisions.planned_disk_bytes as f64 / 4.0
        };
        self.best(survivor_bytes, |buffer| {
            let worthwhile = buffer.disk_garbage() as f64 > share * buffer.disk_bytes as f64;
            worthwhile
                .then(|| self.score(buffer.disk_garbage(), buffer.live_bytes, buffer.written_at))
        })
    }

    /// The candidates with the highest scores, as many as leave at most `live_bytes_max`, but at
    /// least one.
    fn best(&self, live_bytes_max: usize, score: impl Fn(&Buffer) -> Option<f64>) -> Vec<Handle> {
        let mut scored: Vec<_> = self
            .candidates()
            .filter_map(|(handle, buffer)| Some((score(buffer)?, buffer.id, handle)))
            .collect();
        let order = |one: &(f64, BufferId, Handle), other: &(f64, BufferId, Handle)| {
            other.0.total_cmp(&one.0).then(one.1.cmp(&other.1))
        };
        if scored.len() > VICTIMS_MAX {
            scored.select_nth_unstable_by(VICTIMS_MAX, order);
            scored.truncate(VICTIMS_MAX);
        }
        scored.sort_unstable_by(order);
        let (mut victims, mut live_bytes) = (Vec::new(), 0);
        for (_, _, handle) in scored {
            live_bytes += self.buffers[handle].live_bytes;
            if live_bytes > live_bytes_max && !victims.is_empty() {
                break;
            }
            victims.push(handle);
        }
        victims
    }

    /// A buffer with unsaved records is passed over: the master may have to send those again.
    fn candidates(&self) -> impl Iterator<Item = (Handle, &Buffer)> {
        self.buffers.iter().filter(|&(handle, buffer)| {
            buffer.stage == Stage::Settled
                && self.is_saved(buffer.highest_seq)
                && self.sweeper.visiting() != Some(handle)
        })
    }

    /// Cost against benefit: room freed where little changes stays free for longer, so it is worth
    /// more.
    fn score(&self, garbage: usize, live: usize, since: u64) -> f64 {
        let age = self.buffers.clock - since + self.config.segment_bytes as u64;
        garbage as f64 / (live + 1) as f64 * (age as f64).sqrt()
    }
}
