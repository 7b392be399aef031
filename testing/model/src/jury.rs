//! A master changes heads and holds a lease with any three of their jurors (rule: any-three-jurors).
//!
//! Each head has three backups and up to two spares. Whatever was sent may arrive at any later time,
//! often or never, and so may each answer. The master changes its head at any time, to any jury.
//!
//! A node that is sealed, has crashed or has restarted simply takes no more steps. So every state is
//! checked as if a recovery had just found all nodes as they are, which covers every earlier seal.
//!
//! A search watches one write or one renewal. Time passes in ticks from when that renewal is sent, and
//! the master knows how many have, since [`leases`](crate::leases) shows how it can.

use stateright::{Model, Property};

pub const KEPT: &str = "every end that votes prove has the saved write";
pub const KEPT_ON_DISKS: &str = "so has every end that rebooted nodes prove, two with old disks";
pub const KEPT_BESIDE_BLANKS: &str =
    "so has every end that they prove with any number of empty disks";
pub const KEPT_UNSYNCED: &str =
    "and every earlier end, after power cuts without syncs and with one old disk";
pub const KEPT_AFTER_FREEING: &str =
    "and every end after heads were freed without a coordinator, with old disks or damaged files";
pub const DEAD_END: &str = "no write is saved in or after a head that all but two jurors lack";
pub const FRESH: &str = "no new owner answers while the master's lease runs";
pub const PROVABLE: &str = "an end can be proven without the master and any two nodes";
pub const UNAIDED: &str = "the last head is in use, with no help from a backup or the coordinator";

const NODES_MAX: usize = 8;
const COPIES: u32 = 3;
const SHORT_LEASE: u8 = 1;
const LONG_LEASE: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Juries {
    pub nodes: usize,
    /// How many spares each head has, the first head first.
    pub spares: &'static [u32],
    pub watches: Watched,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watched {
    Write,
    Renewal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    OkAfterTwo,
    RuledOutByTwo,
    /// Only the head just before the new one is ruled out.
    SkipOlderHead,
    /// Only the head that last counted is.
    SkipUncountedHead,
    SpareCountsUntold,
    /// A spare counts although only its memory has the news.
    SpareCountsWithoutHead,
    BackupCountsUnclosed,
    ToldBeforeOpen,
    RaiseAfterDeath,
    /// A node goes on answering the master after it has voted.
    SealIsIgnored,
    ProofLacksOne,
    ToldSpareVotes,
    ClosedBackupVotes,
    RebootedProofLacksOne,
    RebootedShortest,
    /// The jurors of a later head that is open and empty need not answer.
    IgnoreLaterJury,
    /// A later head that is closed and empty shows nothing.
    IgnoreEmptyClose,
    /// An empty disk shows that its node has opened no later head.
    BlankDiskRemembers,
    /// A disk that a backup had before its present one returns, and shows that the backup never got the head.
    ReturnedDiskRemembers,
    /// A spare speaks for its head although it has a later one, if that is open and empty.
    EmptyHeadIsPassedOver,
    /// A spare that still has its seat needs no disk, whatever it was told.
    ToldSpareNeedsNoDisk,
    /// A later head that looks empty after a power cut is taken to be so.
    BelieveRebootedHead,
    /// A backup shows that it never got a later head, although it has no note for this one.
    UnsureBackupTestifies,
    /// So does a node that is no backup of the later head.
    StrangerTestifies,
    /// A close is confirmed before it is synced, so that a power cut undoes it.
    CloseIsUnsynced,
    /// A head is taken for a dead end although three of its jurors may have given it up.
    DeadEndLacksOne,
    /// A head's file is freed although its backup has no later one that is closed.
    FreesLastClose,
    /// A backup without a file of a head shows that it never got it, although a later file is damaged.
    DamageHidesFreedHead,
    LeaseFromTwo,
    LeaseFromNewJuryAlone,
    WaitForEarliestGrant,
    OpenIsNoGrant,
    /// The master keeps a long lease when it opens a head that has a short one.
    LeaseStaysLong,
    QuestionGrantsLongLease,
}

/// A set of nodes or of heads, with a bit for each.
type Set = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    juror_of: Set,
    backup_of: Set,
    opened: Set,
    closed: Set,
    has_write: Set,
    /// The newest head that it has been told is open.
    told: u8,
    /// The heads for which it has answered the watched renewal, or a later open.
    renewed: Set,
    /// It has answered a question that was sent with that renewal.
    has_confirmed: bool,
    lease_until: u8,
    /// Only with [`Flaw::SealIsIgnored`].
    has_voted_for: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// They are interchangeable, and so are kept sorted.
    nodes: [Node; NODES_MAX],
    head: u8,
    counted: u8,
    min_open: u8,
    /// The write goes to one head only, since a copy in an earlier one could only help.
    write_sent: Set,
    write_in_digest: Set,
    is_saved: bool,
    /// None until the watched renewal is sent.
    now: Option<u8>,
    lease: u8,
}

fn has(set: Set, member: impl Into<usize>) -> bool {
    set >> member.into() & 1 == 1
}

fn subsets(of: Set, size: u32) -> impl Iterator<Item = Set> {
    let all = std::iter::successors(Some(of), move |&it| (it > 0).then(|| (it - 1) & of));
    all.filter(move |it| it.count_ones() == size)
}

impl State {
    fn those(&self, test: impl Fn(&Node) -> bool) -> Set {
        (0..NODES_MAX)
            .map(|it| Set::from(test(&self.nodes[it])) << it)
            .sum()
    }

    fn jury(&self, head: u8) -> Set {
        self.those(|it| has(it.juror_of, head))
    }

    fn is_open(&self, head: u8) -> bool {
        self.those(|it| has(it.opened, head)).count_ones() == COPIES
    }

    /// The nodes whose disks show a close of this head or a later one, or unless they were `cut`, a later write.
    fn gone_on(&self, head: u8, cut: Set) -> Set {
        self.those(|it| it.closed >> head > 0) | self.those(|it| it.has_write >> head > 1) & !cut
    }

    fn with_write(&self, head: u8) -> Set {
        self.those(|it| has(it.opened & (it.has_write | self.write_in_digest), head))
    }
}

impl Juries {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn three_unless(&self, flaw: Flaw) -> u32 {
        COPIES - u32::from(self.has(flaw))
    }

    fn all(&self) -> Set {
        Set::MAX >> (NODES_MAX - self.nodes)
    }

    fn lease_of(&self, head: u8) -> u8 {
        match self.spares[usize::from(head)] {
            0 => LONG_LEASE,
            _ => SHORT_LEASE,
        }
    }

    fn possible_ends(&self, state: &State) -> std::ops::RangeInclusive<u8> {
        state.min_open * u8::from(!self.has(Flaw::RaiseAfterDeath))..=state.head
    }

    fn voters(&self, state: &State, head: u8) -> Set {
        let votes = |it: &Node| match has(it.backup_of, head) {
            true => {
                has(it.opened, head) && (!has(it.closed, head) || self.has(Flaw::ClosedBackupVotes))
            }
            false => it.told <= head || self.has(Flaw::ToldSpareVotes),
        };
        state.jury(head) & state.those(|it| votes(it) || has(it.has_voted_for, head))
    }

    fn proves(&self, state: &State, head: u8, answered: Set) -> bool {
        let votes = (self.voters(state, head) & answered).count_ones();
        votes + u32::from(self.has(Flaw::ProofLacksOne)) > self.spares[usize::from(head)]
    }

    /// The shortest replica is taken.
    fn loses_write(&self, state: &State, head: u8) -> bool {
        let holders = self.voters(state, head) & state.those(|it| has(it.opened, head));
        self.proves(state, head, self.all()) && holders & !state.with_write(head) != 0
    }

    /// No memory is left, only those answer that must, and the `old` disks show as little as they can.
    fn loses_write_after_reboots(&self, state: &State, head: u8, old: Set, silent: Set) -> bool {
        let mut believed = state.jury(head) & !old & !silent;
        for later in (head + 1..=state.head).filter(|_| !self.has(Flaw::IgnoreLaterJury)) {
            if believed & state.those(|it| has(it.opened & !it.closed, later)) != 0 {
                believed |= state.jury(later) & !old & !silent;
            }
        }
        let shows_more = |it: &Node| match self.has(Flaw::IgnoreEmptyClose) {
            true => has(it.closed, head) || it.has_write >> head > 1,
            false => it.closed >> head > 0 || it.has_write >> head > 1,
        };
        let (holders, whole) = (
            state.those(|it| has(it.opened, head)),
            state.with_write(head),
        );
        let is_short = match self.has(Flaw::RebootedShortest) {
            true => holders & (old | !whole) != 0,
            false => holders != 0 && believed & whole == 0,
        };
        is_short && !has(state.write_in_digest, head) && believed & state.those(shows_more) == 0
    }

    /// Every disk that would show the write, or that the log went on, is empty, damaged, away, or has given
    /// way to an earlier one. All others are there, and every spare has its seat, since less could only prove fewer ends.
    fn loses_write_beside_blanks(&self, state: &State, head: u8) -> bool {
        let shows_more = |it: &Node| it.closed >> head > 0 || it.has_write >> head > 0;
        let kept = !state.those(shows_more);
        !has(state.write_in_digest, head)
            && kept & state.those(|it| has(it.opened, head)) != 0
            && self.is_remembered(state, head, kept)
    }

    fn is_remembered(&self, state: &State, head: u8, kept: Set) -> bool {
        let by_disk = |it: &Node| {
            let first_later = (head + 1..=state.head).find(|&later| has(it.opened, later));
            has(it.backup_of, head)
                || self.has(Flaw::EmptyHeadIsPassedOver)
                || first_later.is_none_or(|later| self.is_remembered(state, later, kept))
        };
        let by_seat = |it: &Node| {
            !has(it.backup_of, head) && (it.told <= head || self.has(Flaw::ToldSpareNeedsNoDisk))
        };
        let by_blank = |it: &Node| match has(it.backup_of, head) {
            true => self.has(Flaw::ReturnedDiskRemembers),
            false => self.has(Flaw::BlankDiskRemembers),
        };
        let sure =
            state.those(by_disk) & kept | state.those(by_blank) & !kept | state.those(by_seat);
        (state.jury(head) & sure).count_ones() > self.spares[usize::from(head)]
    }

    /// The heads whose files a master that hears no coordinator may have freed on this node.
    fn freeable(&self, state: &State, node: &Node) -> Set {
        let before_counted: Set = (1 << state.counted) - 1;
        match (node.closed & before_counted).checked_ilog2() {
            _ if self.has(Flaw::FreesLastClose) => before_counted,
            Some(proof) => (1 << proof) - 1,
            None => 0,
        }
    }

    /// Each node has freed all that it may, or nothing.
    fn loses_write_after_freeing(&self, state: &State, head: u8) -> bool {
        let able = state.those(|it| it.opened & self.freeable(state, it) != 0);
        (0..=able).filter(|it| it & !able == 0).any(|freeing| {
            let mut files = *state;
            for place in (0..self.nodes).filter(|&it| has(freeing, it)) {
                let (kept, it) = (
                    !self.freeable(state, &state.nodes[place]),
                    &mut files.nodes[place],
                );
                (it.opened, it.closed, it.has_write) =
                    (it.opened & kept, it.closed & kept, it.has_write & kept);
            }
            let with_old = |old: Set| {
                let mut disks = files;
                for place in (0..self.nodes).filter(|&it| has(old, it)) {
                    disks.nodes[place] = state.nodes[place];
                }
                self.loses_write_after_reboots(&disks, head, old, 0)
            };
            let is_sound = |it: &Node| has(it.opened & !it.closed & !it.has_write, head);
            freeing != 0 && subsets(self.all(), 2).any(with_old)
                || !has(state.write_in_digest, head)
                    && files.those(is_sound) != 0
                    && self.is_remembered_beside_damage(&files, head)
        })
    }

    /// Every file that would show the write, or that the log went on, is damaged, so that only its name is known.
    fn is_remembered_beside_damage(&self, files: &State, head: u8) -> bool {
        let damaged = |it: &Node| it.closed | it.has_write;
        let is_sure = |it: &Node| {
            let first_later = (head + 1..=files.head).find(|&later| has(it.opened, later));
            match (has(it.backup_of, head), has(it.opened, head)) {
                (true, true) => !has(damaged(it), head),
                (true, false) => damaged(it) >> head == 0 || self.has(Flaw::DamageHidesFreedHead),
                (false, _) => {
                    it.told <= head
                        || first_later.is_none_or(|later| {
                            files.those(|it| has(it.opened & !damaged(it), later)) != 0
                                && self.is_remembered_beside_damage(files, later)
                        })
                }
            }
        };
        (files.jury(head) & files.those(is_sure)).count_ones() > self.spares[usize::from(head)]
    }

    /// The heads that must not pass for the end, since a later one has saved the write.
    fn passed_heads(&self, state: &State) -> impl Iterator<Item = u8> {
        (self.possible_ends(state)).filter(|it| state.is_saved && state.write_sent >> it > 1)
    }

    /// All nodes answer. Those that were `cut` off from power have lost the write, and every later head but one
    /// with which a spare has helped. The `old` disk has gone back to when this head was the last. Notes do not.
    fn passes_without_syncs(&self, state: &State, head: u8, cut: Set, old: Set) -> bool {
        let has_note = |it: &Node| !has(it.closed, head) || self.has(Flaw::UnsureBackupTestifies);
        let witnesses = state.those(|it| has(it.opened, head) && has_note(it)) & !cut;
        let may_only_look_empty = |later| {
            let has_synced = |it: &Node| {
                let mut passed = (head..later).filter(|&left| it.told > left);
                passed.any(|left| {
                    has(it.juror_of & !it.backup_of, left)
                        && (left + 1..later).all(|between| !has(it.opened, between))
                })
            };
            let kept = !cut | state.those(has_synced);
            let holders = state.those(|it| has(it.opened, later)) & kept & !old;
            let backups =
                state.those(|it| has(it.backup_of, later) || self.has(Flaw::StrangerTestifies));
            holders != 0 && holders & !cut == 0 && witnesses & backups & !holders == 0
        };
        let reopened = cut * Set::from(self.has(Flaw::CloseIsUnsynced));
        state.gone_on(head, cut) & !old & !reopened == 0
            && (self.has(Flaw::BelieveRebootedHead)
                || !(head + 1..=state.head).any(may_only_look_empty))
    }

    fn may_answer_elsewhere(&self, state: &State, head: u8, now: u8) -> bool {
        let lapsed = state.those(|it| it.lease_until <= now || has(it.has_voted_for, head));
        match self.has(Flaw::WaitForEarliestGrant) {
            true => self.proves(state, head, self.all()) && self.voters(state, head) & lapsed != 0,
            false => self.proves(state, head, lapsed),
        }
    }

    fn is_ruled_out(&self, state: &State, head: u8) -> bool {
        let has_helped = |it: &Node| {
            let is_told = it.told > head || self.has(Flaw::SpareCountsUntold);
            let holds_later = it.opened >> head > 1;
            match has(it.backup_of, head) {
                true => has(it.closed, head) || holds_later && self.has(Flaw::BackupCountsUnclosed),
                false => is_told && (holds_later || self.has(Flaw::SpareCountsWithoutHead)),
            }
        };
        let helpers = (state.jury(head) & state.those(has_helped)).count_ones();
        helpers >= self.three_unless(Flaw::RuledOutByTwo)
            || head + 1 < state.head && self.has(Flaw::SkipOlderHead)
            || head > state.counted && self.has(Flaw::SkipUncountedHead)
    }

    fn steps_of_node(&self, state: &State, node: Node, mut step: impl FnMut(&dyn Fn(&mut Node))) {
        let grant = |it: &mut Node, length| {
            it.lease_until = it
                .lease_until
                .max(state.now.map_or(0, |now| LONG_LEASE.min(now + length)))
        };
        // A later or a needless grant could only make a new owner wait longer.
        let may_grant = state.now == Some(0) && !node.has_confirmed;
        // Closes and briefs are sent for each head that is open.
        let announced =
            (0..=state.head).filter(|&it| state.is_open(it) || self.has(Flaw::ToldBeforeOpen));
        let announced: Set = announced.map(|it| 1 << it).sum();
        for head in 0..=state.head {
            let bit: Set = 1 << head;
            let renew = |it: &mut Node| it.renewed |= bit * Set::from(state.now.is_some());
            if has(node.backup_of, head) && node.opened < bit {
                step(&|it| {
                    it.opened |= bit;
                    if !self.has(Flaw::OpenIsNoGrant) {
                        grant(it, self.lease_of(head));
                        renew(it);
                    }
                });
            }
            if has(node.opened & !node.closed, head) {
                step(&|it| it.has_write |= state.write_sent & bit);
                step(&|it| it.closed |= bit * Set::from(announced >> head > 1));
                if may_grant {
                    step(&|it| {
                        grant(it, self.lease_of(head));
                        renew(it);
                    });
                }
            }
            if has(announced, head) && node.juror_of & !node.backup_of & (bit - 1) != 0 {
                step(&|it| it.told = it.told.max(head));
            }
        }
        if may_grant && node.juror_of != 0 && node.renewed == 0 {
            step(&|it| {
                grant(it, SHORT_LEASE);
                it.has_confirmed = true;
            });
        }
    }

    fn steps_of_master(&self, state: &State, mut step: impl FnMut(&dyn Fn(&mut State))) {
        let head = state.head;
        if state.is_open(head) {
            step(&|it| it.min_open = head);
        }
        match self.watches {
            Watched::Write if state.is_open(head) && state.write_sent == 0 => {
                step(&|it| it.write_sent = 1 << head)
            }
            Watched::Write => {}
            Watched::Renewal => step(&|it| it.now = Some(state.now.map_or(0, |_| SHORT_LEASE))),
        }
        let may_yet_be_saved = state.is_saved || state.write_sent == 0;
        let Some(spares) = self
            .spares
            .get(usize::from(head) + 1)
            .filter(|_| may_yet_be_saved)
        else {
            return;
        };
        for jury in subsets(self.all(), COPIES + spares) {
            for backups in subsets(jury, COPIES) {
                let role = |node: usize| (has(jury, node), has(backups, node));
                let is_twin = |node: usize| state.nodes[node] == state.nodes[node - 1];
                if !(1..self.nodes).any(|it| is_twin(it) && role(it) < role(it - 1)) {
                    step(&|it| self.change_head(it, jury, backups));
                }
            }
        }
    }

    /// The master hears every answer at once, which lets it do all that it could with later ones.
    fn hear_answers(&self, state: &mut State) {
        let head = state.head;
        let are_out = (state.counted..head).all(|it| self.is_ruled_out(state, it));
        if state.is_open(head) && (are_out || state.min_open == head) {
            state.counted = head;
            state.is_saved |=
                state.with_write(head).count_ones() >= self.three_unless(Flaw::OkAfterTwo);
        }
        if state.now.is_some() {
            state.lease = self.lease_granted(state).unwrap_or(state.lease);
        }
    }

    fn change_head(&self, state: &mut State, jury: Set, backups: Set) {
        state.head += 1;
        state.write_in_digest |= Set::from(state.is_saved) << state.head;
        if !self.has(Flaw::LeaseStaysLong) {
            state.lease = state.lease.min(self.lease_of(state.head));
        }
        for (place, node) in state.nodes.iter_mut().enumerate() {
            node.juror_of |= Set::from(has(jury, place)) << state.head;
            node.backup_of |= Set::from(has(backups, place)) << state.head;
        }
    }

    fn lease_granted(&self, state: &State) -> Option<u8> {
        let mut heads = state.counted..=state.head;
        let length = heads.clone().map(|it| self.lease_of(it)).min()?;
        let by_question = length == SHORT_LEASE || self.has(Flaw::QuestionGrantsLongLease);
        let has_granted = |head: u8| {
            let grants = |it: &Node| {
                has(it.renewed | it.closed, head)
                    || it.has_confirmed && by_question
                    || !has(it.backup_of, head) && it.told > head
            };
            (state.jury(head) & state.those(grants)).count_ones()
                >= self.three_unless(Flaw::LeaseFromTwo)
                || head < state.head && self.has(Flaw::LeaseFromNewJuryAlone)
        };
        heads.all(has_granted).then_some(length)
    }
}

impl Model for Juries {
    type State = State;
    /// A step is given by the state to which it leads.
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for place in 0..COPIES + self.spares[0] {
            let (node, is_backup) = (&mut state.nodes[place as usize], Set::from(place < COPIES));
            (node.juror_of, node.backup_of, node.opened) = (1, is_backup, is_backup);
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<State>) {
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            steps.extend((next != *state).then_some(next));
        };
        self.steps_of_master(state, &mut step);
        for place in (0..self.nodes).filter(|&it| it == 0 || state.nodes[it] != state.nodes[it - 1])
        {
            let node = state.nodes[place];
            self.steps_of_node(state, node, |change| {
                step(&|it| change(&mut it.nodes[place]))
            });
            if self.has(Flaw::SealIsIgnored)
                && node.lease_until == 0
                && has(self.voters(state, 0), place)
            {
                step(&|it| it.nodes[place].has_voted_for = 1);
            }
        }
    }

    fn next_state(&self, _: &State, mut next: State) -> Option<State> {
        self.hear_answers(&mut next);
        next.nodes[..self.nodes].sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |model, state| {
                !state.is_saved
                    || !model
                        .possible_ends(state)
                        .any(|it| model.loses_write(state, it))
            }),
            Property::<Self>::always(KEPT_ON_DISKS, |model, state| {
                let silent = || subsets(model.all(), model.has(Flaw::RebootedProofLacksOne).into());
                let loses = |head| {
                    subsets(model.all(), 2).any(|old| {
                        silent().any(|it| model.loses_write_after_reboots(state, head, old, it))
                    })
                };
                !state.is_saved || !model.possible_ends(state).any(loses)
            }),
            Property::<Self>::always(KEPT_BESIDE_BLANKS, |model, state| {
                let loses = |head| model.loses_write_beside_blanks(state, head);
                !state.is_saved || !model.possible_ends(state).any(loses)
            }),
            Property::<Self>::always(KEPT_AFTER_FREEING, |model, state| {
                !(model.passed_heads(state)).any(|it| model.loses_write_after_freeing(state, it))
            }),
            // The worst power cuts take just the write.
            Property::<Self>::always(KEPT_UNSYNCED, |model, state| {
                let writers = state.those(|it| it.has_write != 0);
                !model.passed_heads(state).any(|head| {
                    subsets(model.all(), 1)
                        .any(|old| model.passes_without_syncs(state, head, writers & !old, old))
                })
            }),
            // Those jurors have run without a break, so no disk matters.
            Property::<Self>::always(DEAD_END, |model, state| {
                let is_dead_end = |head: u8| {
                    let sure = state.jury(head) & state.those(|it| it.opened >> head == 0);
                    sure.count_ones() + u32::from(model.has(Flaw::DeadEndLacksOne))
                        > model.spares[usize::from(head)]
                };
                !(model.passed_heads(state)).any(|it| is_dead_end(it + 1))
            }),
            Property::<Self>::always(FRESH, |model, state| {
                let is_stale = |now| {
                    model
                        .possible_ends(state)
                        .any(|it| model.may_answer_elsewhere(state, it, now))
                };
                !state
                    .now
                    .is_some_and(|now| now < state.lease && is_stale(now))
            }),
            Property::<Self>::always(PROVABLE, |model, state| {
                let is_proven = |gone: Set| {
                    model
                        .possible_ends(state)
                        .any(|it| model.proves(state, it, !gone))
                };
                model.watches == Watched::Renewal || subsets(model.all(), 2).all(is_proven)
            }),
            Property::<Self>::sometimes(UNAIDED, |model, state| {
                let is_idle = |it: &Node| it.opened == 1 && it.closed == 0 && it.lease_until == 0;
                let is_used = state.is_saved && state.write_in_digest == 0 || state.lease > 0;
                is_used
                    && usize::from(state.counted) + 1 == model.spares.len()
                    && state.min_open == 0
                    && state.those(is_idle).count_ones() >= model.spares[0]
            }),
        ]
    }
}
