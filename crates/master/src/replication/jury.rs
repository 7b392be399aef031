//! A head's jury: its backups, and up to two *spares*, which hold nothing of it (rule: any-three-jurors).
//!
//! A recovery needs all but two of the jurors to take the head for the end of the log. So any three
//! can promise the master that none has yet, which renews its lease, or that none ever will.

use scatterback_probes::Mutant;
use scatterback_protocol::copies::BackupId;
use scatterback_protocol::lease::Brief;
use scatterback_protocol::segment::SPARES_MAX;
use scatterback_protocol::{Addr, COPIES, LogId, SegmentId, Time};

pub struct Jury {
    head: SegmentId,
    /// The backups come first.
    jurors: Vec<Juror>,
}

struct Juror {
    id: BackupId,
    /// When the newest request was sent for which it has granted a lease.
    granted: Time,
    /// It will never vote for this head: a backup has closed it, or a spare was told of a later one.
    has_given_up: bool,
    /// Its disk shows that the log went on, by the close or by a later head.
    has_evidence: bool,
    /// It is not expected to answer again.
    is_lost: bool,
}

impl Jury {
    pub fn new(head: SegmentId, backups: &[BackupId], spares: &[BackupId]) -> Jury {
        let all = [backups, spares].concat();
        assert!(spares.is_empty() || backups.len() == COPIES && spares.len() <= SPARES_MAX);
        let has_one_seat =
            |one: &BackupId| all.iter().filter(|it| it.node == one.node).count() == 1;
        assert!(all.iter().all(has_one_seat), "no juror counts twice");
        let juror = |id| Juror {
            id,
            granted: Time(0),
            has_given_up: false,
            has_evidence: false,
            is_lost: false,
        };
        let jurors = all.into_iter().map(juror).collect();
        Jury { head, jurors }
    }

    pub fn all(&self) -> impl Iterator<Item = BackupId> {
        self.jurors.iter().map(|it| it.id)
    }

    pub fn spares(&self) -> impl Iterator<Item = BackupId> {
        self.all().skip(COPIES)
    }

    pub fn has_spares(&self) -> bool {
        self.jurors.len() > COPIES
    }

    /// The spares that could yet help to rule the head out, by becoming backups of a later one.
    pub fn wanted_spares(&self) -> impl Iterator<Item = BackupId> {
        let is_wanted = |it: &&Juror| !it.has_evidence && !it.is_lost && !self.is_ruled_out();
        let spares = self.jurors.iter().skip(COPIES);
        spares.filter(is_wanted).map(|it| it.id)
    }

    /// A backup has answered an open, an append or a renewal of this head.
    pub fn acked(&mut self, from: Addr, ticket: Time) {
        self.at(from)
            .for_each(|it| it.granted = it.granted.max(ticket));
    }

    /// A node has answered a question that had this brief.
    pub fn briefed(&mut self, incarnation: LogId, ticket: Time, brief: Brief) {
        let jurors = self.jurors.iter_mut().enumerate();
        for (place, it) in jurors.filter(|(_, it)| it.id.incarnation == incarnation) {
            it.granted = it.granted.max(ticket);
            it.has_given_up |= place >= COPIES && brief.open_head > self.head;
        }
    }

    pub fn closed(&mut self, from: Addr) {
        let backups = self.jurors.iter_mut().take(COPIES);
        for it in backups.filter(|it| it.id.addr == from) {
            (it.has_given_up, it.has_evidence) = (true, true);
        }
    }

    /// This node has synced a later head.
    pub fn note_later_head(&mut self, holder: BackupId) {
        (self.jurors.iter_mut()).for_each(|it| it.has_evidence |= it.id == holder);
    }

    pub fn lose(&mut self, addr: Addr) {
        self.at(addr).for_each(|it| it.is_lost = true);
    }

    /// When the newest request was sent that three jurors have granted a lease for. One that has
    /// helped to rule the head out counts among them, since no recovery can use it in their place.
    pub fn granted(&self) -> Time {
        let mut grants = [Time(0); COPIES + SPARES_MAX];
        for (grant, it) in grants.iter_mut().zip(&self.jurors) {
            *grant = if it.has_helped() {
                Time::NEVER
            } else {
                it.granted
            };
        }
        grants.sort_unstable();
        grants[SPARES_MAX + usize::from(Mutant::LeaseFromTwoJurors.is_on())]
    }

    /// How many more jurors must give the head up.
    pub fn awaited(&self) -> usize {
        let has_helped = |it: &&Juror| match () {
            _ if Mutant::SpareCountsUntold.is_on() => it.has_evidence,
            _ if Mutant::SpareCountsWithoutHead.is_on() => it.has_given_up,
            _ => it.has_helped(),
        };
        COPIES.saturating_sub(self.jurors.iter().filter(has_helped).count())
    }

    pub fn is_ruled_out(&self) -> bool {
        self.awaited() <= usize::from(Mutant::RuledOutByTwoJurors.is_on())
    }

    /// Whether the head could be ruled out with no further help from these.
    pub fn can_do_without(&self, is_away: impl Fn(BackupId) -> bool) -> bool {
        let may_help = |it: &&Juror| it.has_helped() || !it.is_lost && !is_away(it.id);
        self.jurors.iter().filter(may_help).count() >= COPIES
    }

    fn at(&mut self, addr: Addr) -> impl Iterator<Item = &mut Juror> {
        self.jurors.iter_mut().filter(move |it| it.id.addr == addr)
    }
}

impl Juror {
    fn has_helped(&self) -> bool {
        self.has_given_up && self.has_evidence
    }
}

#[cfg(test)]
mod tests {
    use super::super::head::tests::{at, backup};
    use super::*;

    fn jury() -> Jury {
        Jury::new(SegmentId(5), &[0, 1, 2].map(backup), &[3, 4].map(backup))
    }

    fn tell(jury: &mut Jury, number: u8, ticket: Time, open_head: u64) {
        let brief = Brief {
            open_head: SegmentId(open_head),
            ..Brief::default()
        };
        jury.briefed(backup(number).incarnation, ticket, brief);
    }

    #[test]
    fn the_lease_runs_from_the_third_newest_grant() {
        let mut jury = jury();
        jury.acked(backup(0).addr, at(30));
        tell(&mut jury, 3, at(20), 5);
        assert_eq!(jury.granted(), Time(0));
        tell(&mut jury, 4, at(10), 5);
        assert_eq!(jury.granted(), at(10));
        jury.closed(backup(1).addr);
        assert_eq!(jury.granted(), at(20));
    }

    #[test]
    fn a_backup_helps_by_its_close_and_a_spare_once_it_is_told_and_holds_a_later_head() {
        let mut jury = jury();
        jury.closed(backup(0).addr);
        for number in [1, 3] {
            tell(&mut jury, number, at(1), 6);
            jury.note_later_head(backup(number));
        }
        jury.note_later_head(backup(4));
        assert_eq!(jury.awaited(), 1);
        assert!(!jury.can_do_without(|it| it.node.0 != 3));
        tell(&mut jury, 4, at(1), 6);
        assert!(jury.is_ruled_out());
    }
}
