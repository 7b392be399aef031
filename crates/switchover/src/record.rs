//! What the processes of one copy share. It is stored in the cluster, and changed only by compare and swap.

use scatterback_resp::slot::{Slot, SlotRange};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// A range that is only being followed has none.
    pub stages: BTreeMap<SlotRange, Stage>,
    pub owners: BTreeMap<SlotRange, u64>,
    /// Of the processes that are about to begin.
    pub tickets: BTreeMap<u64, SlotRange>,
    /// A server that has one may have a fence (rule: fences-are-on-record).
    pub lines: BTreeSet<(SlotRange, Line)>,
    /// Where the keys of each slot have come from (rule: no-guess-deletes-the-copy).
    pub origins: BTreeMap<Origin, Vec<SlotRange>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// Some deadlines are true ones. Nothing expires by them before this time of the cluster's.
    Released(u64),
    /// The same, and the source takes no writes, the copy has all that it took, and no deadline is held.
    Stopped { until_ms: u64, attempt: u64 },
    /// All deadlines are being released, whatever the source does.
    Promoting,
    /// The copy may be in use. Nothing undoes this.
    Done,
}

/// A connection to a server of the source, over which its fence may be raised or lifted until it is closed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Line {
    pub server: SocketAddr,
    /// The server's `run_id`. Its numbers for clients begin anew with each.
    pub run: String,
    pub client: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin {
    /// A checksum of the address that the source was given by.
    pub address: u32,
    /// A replication id.
    pub history: String,
}

/// Who edits. A name is random, and serves for one spell as the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub slots: SlotRange,
    pub name: u64,
}

/// Each may be made again, if it is unknown whether it has been.
#[derive(Clone, Debug)]
pub enum Edit<'e> {
    Enrol,
    Resign,
    /// `before` is the name of the ticket or of the owner.
    Take {
        before: u64,
        promotes: bool,
    },
    Stage(Option<Stage>),
    AddLines(&'e [Line]),
    StrikeLines(&'e [Line]),
    /// The slots are sorted.
    Origin(&'e Origin, &'e [Slot]),
    /// For slots that are done, once nothing else is left of their copy.
    Forget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error("the copy is finished")]
    Done,
    #[error("another process has taken over the copy")]
    TakenOver,
    #[error("a --promote was interrupted; run it again")]
    Promoting,
    #[error("a switch of other slots has not ended. Run the same command with --slots {0} first")]
    OtherSlots(SlotRange),
}

impl Record {
    pub fn stage(&self, slots: SlotRange) -> Result<Option<Stage>, Denial> {
        let is_in_the_way = |it: &&SlotRange| it.overlaps(slots) && **it != slots;
        match self.stages.keys().find(is_in_the_way) {
            Some(&other) => Err(Denial::OtherSlots(other)),
            None => Ok(self.stages.get(&slots).copied()),
        }
    }

    pub fn origin_of(&self, slot: Slot) -> Option<&Origin> {
        let has_it = |ranges: &[SlotRange]| {
            let at = ranges.partition_point(|it| it.last < slot);
            ranges.get(at).is_some_and(|it| it.contains(slot))
        };
        self.origins.iter().find(|it| has_it(it.1)).map(|it| it.0)
    }

    /// Those that the owner of these slots must see to.
    pub fn lines_of(&self, slots: SlotRange) -> impl Iterator<Item = &Line> {
        let ours = self.lines.iter().filter(move |it| it.0.overlaps(slots));
        ours.map(|it| &it.1)
    }

    pub fn may_have_fenced(&self, server: SocketAddr) -> bool {
        self.lines.iter().any(|it| it.1.server == server)
    }

    pub fn ensure_owner(&self, Claim { slots, name }: Claim) -> Result<(), Denial> {
        match self.stages.get(&slots) {
            Some(Stage::Done) => Err(Denial::Done),
            _ if self.owners.get(&slots) == Some(&name) => Ok(()),
            _ => Err(Denial::TakenOver),
        }
    }

    /// A denial changes nothing.
    pub fn edit(&mut self, claim: Claim, edit: &Edit) -> Result<(), Denial> {
        let Claim { slots, name } = claim;
        match *edit {
            Edit::Enrol if self.stage(slots)? == Some(Stage::Done) => return Err(Denial::Done),
            Edit::Enrol => drop(self.tickets.insert(name, slots)),
            Edit::Resign => drop(self.tickets.remove(&name)),
            Edit::Take { before, promotes } => self.take(claim, before, promotes)?,
            Edit::Forget if self.stages.get(&slots) == Some(&Stage::Done) => {
                self.finish(slots);
                self.stages.remove(&slots);
                self.remove_origins(|it| slots.contains(it));
            }
            Edit::Forget => {}
            Edit::Stage(stage) => {
                self.ensure_owner(claim)?;
                match stage {
                    Some(Stage::Done) => self.finish(slots),
                    Some(stage) => drop(self.stages.insert(slots, stage)),
                    None => drop(self.stages.remove(&slots)),
                }
            }
            Edit::AddLines(lines) => {
                self.ensure_owner(claim)?;
                (self.lines).extend(lines.iter().map(|it| (slots, it.clone())));
            }
            Edit::StrikeLines(lines) => {
                self.ensure_owner(claim)?;
                self.lines.retain(|it| !lines.contains(&it.1));
            }
            Edit::Origin(origin, copied) => {
                self.ensure_owner(claim)?;
                self.remove_origins(|it| copied.binary_search(&it).is_ok());
                let ranges = self.origins.entry(origin.clone()).or_default();
                let earlier = ranges.iter().flat_map(|it| it.iter());
                *ranges = runs(BTreeSet::from_iter(earlier.chain(copied.iter().copied())));
            }
        }
        Ok(())
    }

    /// Makes all these ranges done if all have stopped for this attempt, and otherwise none.
    pub fn commit(&mut self, ranges: &[SlotRange], attempt: u64) -> bool {
        let has_stopped = |range| matches!(self.stages.get(range), Some(Stage::Stopped { attempt: it, .. }) if *it == attempt);
        let is_done = ranges.iter().all(has_stopped);
        if is_done {
            ranges.iter().for_each(|&it| self.finish(it));
        }
        is_done
    }

    fn take(&mut self, claim: Claim, before: u64, promotes: bool) -> Result<(), Denial> {
        let (Claim { slots, name }, stage) = (claim, self.stage(claim.slots)?);
        let is_owner = (self.owners.get(&slots)).is_some_and(|it| [before, name].contains(it));
        match stage {
            Some(Stage::Done) => return Err(Denial::Done),
            _ if !is_owner && !self.tickets.contains_key(&before) => return Err(Denial::TakenOver),
            Some(Stage::Promoting) if !promotes => return Err(Denial::Promoting),
            Some(Stage::Stopped { until_ms, .. }) => {
                self.stages.insert(slots, Stage::Released(until_ms));
            }
            _ => {}
        }
        if !is_owner {
            self.dismiss(slots);
        }
        self.owners.insert(slots, name);
        Ok(())
    }

    /// Its fences stay up for good.
    fn finish(&mut self, slots: SlotRange) {
        self.stages.insert(slots, Stage::Done);
        self.lines.retain(|it| !it.0.overlaps(slots));
        self.dismiss(slots);
    }

    fn dismiss(&mut self, slots: SlotRange) {
        self.owners.retain(|it, _| !it.overlaps(slots));
        self.tickets.retain(|_, it| !it.overlaps(slots));
    }

    fn remove_origins(&mut self, goes: impl Fn(Slot) -> bool) {
        self.origins.retain(|_, ranges| {
            let slots = ranges.iter().flat_map(|it| it.iter());
            *ranges = runs(slots.filter(|&it| !goes(it)));
            !ranges.is_empty()
        });
    }
}

/// The slots are sorted.
pub(crate) fn runs(slots: impl IntoIterator<Item = Slot>) -> Vec<SlotRange> {
    let mut runs = Vec::<SlotRange>::new();
    for slot in slots {
        match runs.last_mut() {
            Some(run) if run.last.index() + 1 == slot.index() => run.last = slot,
            _ => runs.push(SlotRange {
                first: slot,
                last: slot,
            }),
        }
    }
    runs
}
