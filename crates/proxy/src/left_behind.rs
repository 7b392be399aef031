//! The writes that clients have left behind by hanging up, listed by what they may change.
//!
//! Such a client may go on over another connection, so a later write must wait for those that could
//! replace it. Departures are numbered, and a write waits only for those before its own client's. So no
//! two can wait for each other. The wait itself is in `wait`.

use crate::clients::Latch;
use crate::pipeline::Pipeline;
use scatterback_commands::Command as Entry;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use smallvec::{SmallVec, smallvec};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::RangeBounds;
use std::rc::{Rc, Weak};

/// What a write may change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// With the key's hash. A collision only makes a write wait needlessly.
    Key(Slot, u32),
    /// A script may use any key of its slot.
    Slot(Slot),
    All,
}

pub type Scopes = SmallVec<[Scope; 2]>;

/// How far a write has come. It only moves on to later stages, and its scope never grows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// It stands for input that has not been looked at, which may hold any write.
    Unread,
    /// It has been read ahead, or it runs alone.
    Read,
    /// It is in the pipeline.
    Taken,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum List {
    /// The writes with just this scope.
    Of(Stage, Scope),
    /// Those with a smaller one that lies within it.
    Within(Stage, Scope),
}

#[derive(Default)]
pub struct LeftBehind {
    /// By list and departure.
    writes: RefCell<BTreeMap<(List, u64), Writes>>,
    /// Each is set when its list has no departure before that number any more.
    waiters: RefCell<BTreeMap<(List, u64), Rc<Latch>>>,
    departures: Cell<u64>,
    /// What has been read ahead takes this much, for all clients together.
    pub ahead_bytes: Cell<usize>,
}

struct Writes {
    count: usize,
    pipeline: Weak<Pipeline>,
}

pub struct Departure {
    pub number: u64,
    all: Rc<LeftBehind>,
    pipeline: Weak<Pipeline>,
}

/// The scopes of a write. Once it is listed, others wait until it is dropped.
#[derive(Default)]
pub struct Hold {
    scopes: Scopes,
    listed: Option<(Rc<Departure>, Stage)>,
}

impl Scope {
    /// `slot` must be the key's.
    pub fn key(slot: Slot, key: &[u8]) -> Scope {
        let hash = foldhash::quality::FixedState::default().hash_one(key);
        Scope::Key(slot, hash as u32)
    }

    /// Empty for a command that changes no key.
    pub fn all_of(entry: &Entry, args: Args) -> Scopes {
        let mut keys = entry.keys_in(args);
        match Keyword::new(args[0]).as_str() {
            "eval" | "evalsha" => {
                smallvec![(keys.next()).map_or(Scope::All, |key| Scope::Slot(Slot::of(key)))]
            }
            "flushall" | "flushdb" => smallvec![Scope::All],
            "spublish" => Scopes::new(),
            _ if entry.writes => keys.map(|key| Scope::key(Slot::of(key), key)).collect(),
            _ => Scopes::new(),
        }
    }

    fn larger(self) -> impl Iterator<Item = Scope> {
        let next = |scope: &Scope| match *scope {
            Scope::Key(slot, _) => Some(Scope::Slot(slot)),
            Scope::Slot(_) => Some(Scope::All),
            Scope::All => None,
        };
        std::iter::successors(next(&self), next)
    }

    fn lists(self, stage: Stage) -> impl Iterator<Item = List> {
        let within = self.larger().map(move |it| List::Within(stage, it));
        within.chain([List::Of(stage, self)])
    }

    /// The lists of the writes that may change something that this one does.
    pub fn rivals(self, stage: Stage) -> impl Iterator<Item = List> {
        let larger = self.larger().map(move |it| List::Of(stage, it));
        larger.chain([List::Of(stage, self), List::Within(stage, self)])
    }
}

impl Stage {
    pub const ALL: [Stage; 3] = [Stage::Unread, Stage::Read, Stage::Taken];
}

impl LeftBehind {
    pub fn depart(self: &Rc<LeftBehind>, pipeline: &Weak<Pipeline>) -> Rc<Departure> {
        Rc::new(Departure {
            number: self.departures.replace(self.next_number() + 1),
            all: self.clone(),
            pipeline: pipeline.clone(),
        })
    }

    pub fn next_number(&self) -> u64 {
        self.departures.get()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.borrow().is_empty()
    }

    /// The first client in a list, among those that left before this number.
    pub fn first(&self, list: List, before: u64) -> Option<Weak<Pipeline>> {
        let writes = self.writes.borrow();
        let (_, first) = writes.range((list, 0)..(list, before)).next()?;
        Some(first.pipeline.clone())
    }

    /// Whether at least so many clients that left before this number have a write at one of these
    /// stages that could replace one with these scopes.
    pub fn has_rivals(
        &self,
        count: usize,
        stages: &[Stage],
        scopes: &[Scope],
        before: u64,
    ) -> bool {
        let (writes, mut found) = (self.writes.borrow(), SmallVec::<[u64; 4]>::new());
        let lists =
            (stages.iter()).flat_map(|&stage| scopes.iter().flat_map(move |it| it.rivals(stage)));
        let mut entries = lists.flat_map(|list| writes.range((list, 0)..(list, before)));
        !writes.is_empty()
            && entries.any(|(&(_, number), _)| {
                if !found.contains(&number) {
                    found.push(number);
                }
                found.len() >= count
            })
    }

    /// For a list that has a [first](Self::first). It is set once there is none.
    pub fn end_of(&self, list: List, before: u64) -> Rc<Latch> {
        let mut waiters = self.waiters.borrow_mut();
        waiters.entry((list, before)).or_default().clone()
    }

    #[cfg(test)]
    pub fn entries(&self) -> usize {
        self.writes.borrow().len() + self.waiters.borrow().len()
    }
}

impl Departure {
    /// Whether it may write any key, and some write is waiting for that.
    pub fn holds_up_all(&self) -> bool {
        let lists = Stage::ALL.map(|stage| List::Of(stage, Scope::All));
        lists
            .into_iter()
            .any(|list| self.holds_up((list, self.number + 1)..=(list, u64::MAX)))
    }

    /// Whether some write is waiting for one of its own.
    pub fn holds_up_any(&self) -> bool {
        self.holds_up(..)
    }

    fn holds_up(&self, among: impl RangeBounds<(List, u64)>) -> bool {
        let (writes, waiters) = (self.all.writes.borrow(), self.all.waiters.borrow());
        waiters.range(among).any(|(&(list, before), latch)| {
            before > self.number
                && Rc::strong_count(latch) > 1
                && writes.contains_key(&(list, self.number))
        })
    }

    pub fn add(&self, scope: Scope, stage: Stage) {
        let mut writes = self.all.writes.borrow_mut();
        for list in scope.lists(stage) {
            let none = || Writes {
                count: 0,
                pipeline: self.pipeline.clone(),
            };
            writes.entry((list, self.number)).or_insert_with(none).count += 1;
        }
    }

    pub fn remove(&self, scope: Scope, stage: Stage) {
        let mut writes = self.all.writes.borrow_mut();
        for list in scope.lists(stage) {
            let own = (writes.get_mut(&(list, self.number))).expect("it has been added");
            own.count -= 1;
            if own.count > 0 {
                continue;
            }
            writes.remove(&(list, self.number));
            let first = writes.range((list, 0)..(list, u64::MAX)).next();
            let first = first.map_or(u64::MAX, |(&(_, number), _)| number);
            let mut waiters = self.all.waiters.borrow_mut();
            let ended = waiters.extract_if((list, 0)..=(list, first), |_, _| true);
            ended.for_each(|(_, latch)| latch.set());
        }
    }
}

impl Hold {
    pub fn new(scopes: Scopes) -> Hold {
        Hold {
            scopes,
            listed: None,
        }
    }

    pub fn scopes(&self) -> &[Scope] {
        &self.scopes
    }

    pub fn list(&mut self, departure: &Rc<Departure>, stage: Stage) {
        if self.listed.is_none() {
            (self.scopes.iter()).for_each(|&scope| departure.add(scope, stage));
            self.listed = Some((departure.clone(), stage));
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some((departure, stage)) = &self.listed {
            (self.scopes.iter()).for_each(|&scope| departure.remove(scope, *stage));
        }
    }
}
