//! Dates, which only commands that name or show one need (rule: only-dates-follow-wall-clocks).

use super::{Bounds, Steady};
use crate::clocks::{TOLERANCE_MS, WORD_MS, is_most};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// The steady time is slewed towards the wall clocks by at most so many millionths.
pub const PACE_MAX_PPM: i64 = 500;
/// It is slewed at the rate that would end its error in this time.
const PACE_HORIZON_MS: i64 = 5000;
/// A smaller error is only slewed away, so that the dates of stored deadlines stay as they are.
const STEP_MIN_MS: i64 = 100;
/// Clocks that have stepped back may return for this long without an operator's word.
const RETURN_LASTS: Duration = Duration::from_secs(24 * 3600);
/// After a step back, the date goes on as it was for this long, since the step may be a brief error.
const HOLD: Duration = Duration::from_secs(120);
/// For this long, a step back that undoes an operator's word is followed at once.
const WORD_ON_TRIAL: Duration = Duration::from_secs(20 * 60);
const MS: i64 = 1_000_000;

/// Converts between the steady time and Unix time, both in milliseconds. The default changes nothing, as is right
/// below feature level 9.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Calendar {
    /// How far the clocks that it follows are ahead of the steady time. So are dates, unless they are held.
    #[n(0)]
    pub lead_ms: i64,
    /// The lead that it had before clocks stepped back, and until when they may return to that.
    #[n(1)]
    left: Option<(i64, Steady)>,
    /// No majority of the clocks has borne it out yet, so the first one is followed wherever it is.
    #[n(2)]
    is_guess: bool,
    /// The lead that dates keep after a step back, and until when. This and the rest are set from feature level 10 on.
    #[n(3)]
    held: Option<(i64, Steady)>,
    /// Deadlines up to this date may have been shown as expired without a write, so no step back revives them.
    #[n(4)]
    spent_ms: Option<u64>,
    /// The lead before the last step that an operator vouched for, and until when that is on trial.
    #[n(5)]
    before_word: Option<(i64, Steady)>,
}

/// How far some machines' wall clocks are ahead of the steady time, in nanoseconds.
pub struct Walls {
    /// The least that they can be, and the most. Both are in order.
    leads: Vec<i64>,
    greatest: Vec<i64>,
    machines: usize,
}

impl Calendar {
    pub fn date_ms(self, steady_ms: u64) -> u64 {
        steady_ms.saturating_add_signed(self.date_lead_ms())
    }

    pub fn steady_ms(self, date_ms: u64) -> u64 {
        date_ms.saturating_add_signed(self.date_lead_ms().saturating_neg())
    }

    /// The same without a hold, for comparing with a process's own wall clock.
    pub fn by_clocks(self) -> Calendar {
        Calendar { held: None, ..self }
    }

    fn date_lead_ms(self) -> i64 {
        self.held.map_or(self.lead_ms, |it| it.0)
    }

    pub(super) fn spent_ms(self) -> u64 {
        self.spent_ms.unwrap_or(0)
    }

    /// Completes what [`Self::follow`] has made of `old`. `is_vouched_for` says that an operator's word has counted.
    pub fn succeeding(
        mut self,
        old: Calendar,
        is_vouched_for: bool,
        watermark_ms: u64,
        now: Steady,
    ) -> Calendar {
        self.before_word = match is_vouched_for && self.lead_ms != old.lead_ms {
            true => Some((old.lead_ms, now + WORD_ON_TRIAL)),
            false => old.before_word.filter(|it| now < it.1),
        };
        let undoes_word =
            (self.before_word).is_some_and(|it| it.0.abs_diff(self.lead_ms) <= TOLERANCE_MS);
        let new_hold = (!old.is_guess && !undoes_word).then_some((old.lead_ms, now + HOLD));
        let held = old.held.or(new_hold);
        let is_needed = |&(lead_ms, until): &(i64, Steady)| {
            now < until && lead_ms > self.lead_ms.saturating_add(TOLERANCE_MS as i64)
        };
        self.held = held.filter(|it| is_needed(it) && !is_vouched_for);
        let may_revive = watermark_ms > 0 && self.date_lead_ms() < old.date_lead_ms();
        self.spent_ms = (old.spent_ms).max(may_revive.then(|| old.date_ms(watermark_ms)));
        self
    }

    /// The date for clocks that have not stepped back with the others, while those may yet return.
    pub fn date_max_ms(self, steady_ms: u64) -> u64 {
        steady_ms.saturating_add_signed(self.lead_max_ms())
    }

    /// The greatest lead that needs no operator's word.
    pub fn lead_max_ms(self) -> i64 {
        self.left.map_or(self.lead_ms, |it| it.0)
    }

    /// How far it is behind clocks with this lead, if the pace would slew that away, and no step back is in play.
    pub(super) fn small_lag_ms(self, lead_ms: i64) -> Option<i64> {
        let lag_ms = lead_ms.saturating_sub(self.lead_ms);
        (lag_ms <= STEP_MIN_MS && self.left.is_none() && self.held.is_none()).then_some(lag_ms)
    }

    pub fn as_guess(self) -> Calendar {
        Calendar {
            is_guess: true,
            ..self
        }
    }

    /// The calendar that these clocks call for. `word_ms` is the lead that an operator vouches for.
    ///
    /// A calendar that is behind only makes a client's deadline come late, so it follows a step back unasked. One that is
    /// ahead would delete the key.
    pub fn follow(mut self, walls: &Walls, word_ms: Option<i64>, now: Steady) -> Calendar {
        self.left.take_if(|it| now >= it.1);
        if let Some(ms) = walls.vouched_for(word_ms).map(|it| it / MS) {
            let is_step = ms.abs_diff(self.lead_ms) > STEP_MIN_MS as u64;
            return Calendar {
                lead_ms: if is_step { ms } else { self.lead_ms },
                ..Calendar::default()
            };
        }
        let Some([at_least, at_most]) = walls.span_of_majority().map(|it| it.map(|it| it / MS))
        else {
            return self;
        };
        let most_ms = self.lead_max_ms();
        let may_return = at_least <= most_ms.saturating_add(TOLERANCE_MS as i64);
        if at_most < self.lead_ms.saturating_sub(STEP_MIN_MS) {
            self.left.get_or_insert((self.lead_ms, now + RETURN_LASTS));
            self.lead_ms = at_most;
        } else if at_least > self.lead_ms.saturating_add(STEP_MIN_MS) {
            match self.is_guess {
                true => self.lead_ms = at_least,
                false if may_return => self.lead_ms = at_least.min(most_ms),
                false => {}
            }
        }
        let is_guess = std::mem::take(&mut self.is_guess);
        self.left.take_if(|it| is_guess || it.0 <= self.lead_ms);
        self
    }

    /// By how many millionths the steady time is to run fast, so that dates stay with the wall clocks. It takes most
    /// of all machines to say that it is slow, or fast.
    pub fn pace_ppm(self, walls: &Walls) -> i16 {
        let lead = self.lead_ms.saturating_mul(MS);
        let nearest = (walls.span_of_majority()).map(|[least, most]| lead.clamp(least, most));
        let nearest = nearest.filter(|&it| agree(it, lead));
        let ppm = nearest.map_or(0, |it| (it - lead) / PACE_HORIZON_MS);
        ppm.clamp(-PACE_MAX_PPM, PACE_MAX_PPM) as i16
    }
}

impl Walls {
    /// One lead for each machine that has been heard, of so many that have a vote.
    pub fn new(all: impl IntoIterator<Item = Bounds>, machines: usize) -> Walls {
        let ends = all.into_iter().map(|it| (it.least, it.greatest));
        let (mut leads, mut greatest): (Vec<_>, Vec<_>) = ends.unzip();
        leads.sort_unstable();
        greatest.sort_unstable();
        Walls {
            leads,
            greatest,
            machines,
        }
    }

    /// The methods below pick a clock by its rank, and give the least that it can be. This adds the most.
    pub fn bounds_of(&self, least: i64) -> Bounds {
        let greatest = self.greatest[self.leads.partition_point(|&it| it < least)];
        Bounds { least, greatest }
    }

    /// Of two in the middle this is the earlier.
    pub fn median(&self) -> Option<i64> {
        self.leads
            .get(self.leads.len().checked_sub(1)? / 2)
            .copied()
    }

    /// The median, if most of all machines agree with it. So the loss of right machines gives wrong ones no say.
    pub fn majority(&self) -> Option<i64> {
        (self.median()).filter(|&it| is_most(self.agreeing(it), self.machines))
    }

    /// What most of all machines' clocks have reached, if most agree. No minority can raise this, however slightly.
    pub fn reached_by_majority(&self) -> Option<i64> {
        self.span_of_majority().map(|it| it[0])
    }

    /// The earliest clock, if half of all machines agree with it. No majority can then say that it is ahead.
    pub fn slowest_half(&self) -> Option<i64> {
        (self.leads.first().copied()).filter(|&it| self.agreeing(it) * 2 >= self.machines)
    }

    /// The median, if an operator's word and most of those that were heard agree with it.
    pub fn vouched_for(&self, word_ms: Option<i64>) -> Option<i64> {
        let (median, word_ms) = self.median().zip(word_ms)?;
        let is_agreed = self.agreeing(median) * 2 > self.leads.len();
        (is_agreed && word_ms.abs_diff(median / MS) <= WORD_MS).then_some(median)
    }

    /// Most of all machines are at least at the first, and most are at most at the second. The median alone could be a
    /// wrong clock that right ones only just agree with.
    fn span_of_majority(&self) -> Option<[i64; 2]> {
        self.majority()?;
        let most = self.machines / 2 + 1;
        Some([self.leads[self.leads.len() - most], self.greatest[most - 1]])
    }

    fn agreeing(&self, with: i64) -> usize {
        self.leads.iter().filter(|&&it| agree(it, with)).count()
    }
}

fn agree(one: i64, other: i64) -> bool {
    one.abs_diff(other) <= TOLERANCE_MS * MS as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;

    fn walls(leads_ms: &[i64]) -> Walls {
        Walls::new(leads_ms.iter().map(|it| Bounds::point(it * MS)), 5)
    }

    /// The lead after each step of all clocks, which come so many hours after the start.
    fn leads<const N: usize>(steps: [(u64, i64, Option<i64>); N]) -> [i64; N] {
        let mut calendar = Calendar::default();
        steps.map(|(hour, lead_ms, word_ms)| {
            let now = Steady::from_ms(hour * HOUR_MS as u64);
            calendar = calendar.follow(&walls(&[lead_ms; 5]), word_ms, now);
            calendar.lead_ms
        })
    }

    #[test]
    fn a_step_back_and_a_return_within_a_day_need_no_word() {
        let (back, home) = ((0, -HOUR_MS, None), (23, 0, None));
        assert_eq!(leads([back, home, (23, HOUR_MS, None)]), [-HOUR_MS, 0, 0]);
        assert_eq!(leads([back, (1, HOUR_MS, None)]), [-HOUR_MS; 2]);
        assert_eq!(leads([back, (25, 0, None)]), [-HOUR_MS; 2]);
    }

    #[test]
    fn the_date_is_held_for_two_minutes_after_a_step_back_unless_a_word_ends_that() {
        let step = |old: Calendar, second: u64, lead_ms, word_ms: Option<i64>| {
            let now = Steady::from_ms(second * 1000);
            let new = old.follow(&walls(&[lead_ms; 5]), word_ms, now);
            new.succeeding(old, word_ms.is_some(), 7, now)
        };
        let held = step(Calendar::default(), 0, -HOUR_MS, None);
        assert_eq!((held.date_lead_ms(), held.lead_ms), (0, -HOUR_MS));
        assert_eq!(step(held, 119, -HOUR_MS, None), held);
        assert_eq!(step(held, 9, 0, None), Calendar::default());
        for over in [
            step(held, 120, -HOUR_MS, None),
            step(held, 1, -HOUR_MS, Some(-HOUR_MS)),
        ] {
            assert_eq!((over.date_lead_ms(), over.spent_ms()), (-HOUR_MS, 7));
            assert_eq!(step(over, 121, -HOUR_MS, None), over);
        }
        assert_eq!(
            step(Calendar::default(), 0, -700, None).date_lead_ms(),
            -700
        );
    }

    #[test]
    fn the_date_is_not_held_at_a_step_that_was_just_accepted() {
        let step = |old: Calendar, minute: u64, lead_ms, word_ms: Option<i64>| {
            let now = Steady::from_ms(minute * 60_000);
            let new = old.follow(&walls(&[lead_ms; 5]), word_ms, now);
            new.succeeding(old, word_ms.is_some(), 0, now)
        };
        let accepted = step(Calendar::default(), 0, HOUR_MS, Some(HOUR_MS));
        let accepted = step(accepted, 0, HOUR_MS, Some(HOUR_MS));
        let leads = [19, 20].map(|it| step(accepted, it, 0, None).date_lead_ms());
        assert_eq!(leads, [0, HOUR_MS]);
    }

    #[test]
    fn a_word_counts_only_for_the_time_that_it_names() {
        let step = |word_ms| (0, HOUR_MS, Some(word_ms));
        assert_eq!(
            leads([step(0), step(2 * HOUR_MS), step(HOUR_MS + 5000)]),
            [0, 0, HOUR_MS]
        );
    }

    #[test]
    fn a_creep_ahead_moves_no_date_and_is_slewed_towards_only_at_first() {
        assert_eq!(leads([1500, 3000, 4500].map(|it| (0, it, None))), [0; 3]);
        let pace = |ms| Calendar::default().pace_ppm(&walls(&[ms; 5]));
        assert_eq!([1, -1, 1500, 3000].map(pace), [200, -200, 500, 0]);
    }

    #[test]
    fn a_minority_moves_no_date_even_if_it_is_most_of_those_that_are_up() {
        for wrong_ms in [-HOUR_MS, -1500, 1500, 1] {
            let walls = walls(&[wrong_ms, wrong_ms, 0]);
            let calendar = Calendar::default().follow(&walls, None, Steady(0));
            assert_eq!(calendar, Calendar::default());
            assert_eq!(calendar.pace_ppm(&walls), 0);
        }
    }

    #[test]
    fn nodes_that_have_the_time_only_roughly_move_no_date() {
        let (least, greatest) = (-500 * MS, MS);
        let walls = Walls::new([Bounds { least, greatest }; 5], 5);
        let calendar = Calendar::default().follow(&walls, None, Steady(0));
        assert_eq!(calendar, Calendar::default());
        assert_eq!(calendar.pace_ppm(&walls), 0);
    }

    #[test]
    fn a_guess_gives_way_to_the_first_majority_and_to_no_later_one() {
        let follow = |it: Calendar, ms| it.follow(&walls(&[ms; 5]), None, Steady(0));
        let first = follow(Calendar::default().as_guess(), HOUR_MS);
        assert_eq!(first.lead_ms, HOUR_MS);
        assert_eq!(follow(first, 2 * HOUR_MS), first);
    }
}
