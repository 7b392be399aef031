//! How likely it is that data is lost, if more disks fail at once than the promises allow for.

use super::summary::Heard;
use scatterback_protocol::COPIES;
use scatterback_protocol::map::copysets::RINGS;
use serde::Serialize;

/// About one disk in so many does not come back from a power cut.
const DISKS_PER_LOST: usize = 100;

#[derive(Serialize)]
pub struct LossOdds {
    /// About how many triples of nodes have all the copies of some segment.
    pub triples_used: u64,
    /// Segments that are on no copyset, each of which may add a triple.
    pub segments_astray: u64,
    /// The loss of so many disks, drawn at random, takes every copy of some segment with this chance.
    pub disks: usize,
    pub chance: f64,
}

impl LossOdds {
    pub(super) fn of(heard: &[Heard]) -> LossOdds {
        let triples =
            |count: usize| (count * count.saturating_sub(1) * count.saturating_sub(2) / 6) as f64;
        let all = triples(heard.len()).max(1.0);
        let figures = || heard.iter().map(|(_, it)| it);
        let segments: u64 = figures().map(|it| it.segments).sum();
        let astray: u64 = figures()
            .map(|it| it.segments_astray.unwrap_or(it.segments))
            .sum();
        // How many of so many triples are hit by segments that each draw one.
        let hit =
            |among: f64, segments: u64| -among * (-(segments as f64) / among.max(1.0)).exp_m1();
        let copysets = hit(
            all.min((heard.len() * RINGS) as f64),
            segments.saturating_sub(astray),
        );
        let used = copysets + hit(all - copysets, astray);
        let disks = heard.len().div_ceil(DISKS_PER_LOST).max(COPIES);
        LossOdds {
            triples_used: used.round() as u64,
            segments_astray: figures().filter_map(|it| it.segments_astray).sum(),
            disks,
            chance: 1.0 - (1.0 - used / all).powf(triples(disks)),
        }
    }

    pub(super) fn describe(&self) -> String {
        let (disks, percent) = (self.disks, self.chance * 100.0);
        let decimals = (1.0 - percent.log10().floor()).clamp(0.0, 4.0) as usize;
        let odds = format!(
            "{percent:.decimals$}% that {disks} disks lost at once hold all copies of a segment"
        );
        match self.segments_astray {
            0 => odds,
            count => format!("{odds}; {count} are astray"),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::status::render;
    use crate::status::tests::{health, made_up};

    #[test]
    fn the_odds_are_low_only_while_the_segments_are_on_copysets() {
        for (nodes, astray, expected) in [
            (400, None, "69% that 4 disks"),
            (400, Some(0), "0.18% that 4 disks"),
            (1000, Some(0), "0.86% that 10 disks"),
            (
                1000,
                Some(12),
                "1.7% that 10 disks lost at once hold all copies of a segment; 12000 are astray",
            ),
        ] {
            let mut status = made_up(nodes);
            for node in 0..nodes as usize {
                let figures = health(&mut status, node);
                (figures.segments, figures.segments_astray) = (7800, astray);
            }
            let screen = render(&status, false);
            assert!(screen.contains(expected), "{screen}");
        }
    }
}
