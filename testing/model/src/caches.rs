//! A client's copy of a key is stale for less than two of its proxy's beats, whatever the masters do
//! (rule: copies-are-called-back).
//!
//! One key passes from its first master to an heir, by a move or by a verdict of which the first knows nothing.
//! No master has to take any step, which stands for pauses, crashes and silent links. A read takes a way of its
//! own, and gets the value that is saved at some instant. A client of a node is the case without that proxy's races.

use stateright::{Model, Property};
use std::collections::VecDeque;

pub const FRESH: &str = "no copy is stale for two beats";
pub const KEPT: &str = "a copy from the heir can outlast two beats";

const WRITES: u8 = 2;
const READS: u8 = 2;
const BEATS: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Caches {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A master tells of a write when it appends it.
    TellBeforeSaved,
    /// The proxy sends the read together with the key's registration.
    ReadBeforeRegistered,
    /// An invalidation may pass the reply that it is about.
    TellAheadOfReply,
    /// The confirmation of an earlier registration passes for that of the present one.
    TakeAnyConfirmation,
    /// A master accepts a registration for a key that it does not serve.
    RegisterAnywhere,
    /// A master says nothing when a slot leaves it.
    SilentMove,
    /// A master says nothing when it forgets a key for lack of room.
    SilentEviction,
    /// A master answers a beat without asking its jurors.
    UnconfirmedBeat,
    /// The proxy waits for ever for the answer to a beat.
    EndlessPatience,
    /// The proxy forgets the keys of a lost link, and says nothing.
    SilentLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Message {
    /// With the read that it is for. The answer is the same message.
    Register(u8),
    Forget,
    Beat,
    Invalidate,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Link {
    to_master: VecDeque<Message>,
    to_proxy: VecDeque<Message>,
    is_tracked: bool,
    awaits_beat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Read {
    Registering,
    Sent,
    Answered(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    saved: u8,
    has_unsaved: bool,
    owner: usize,
    /// The first master knows that it has lost the key.
    has_learnt: bool,
    links: [Option<Link>; 2],
    /// The proxy's: the master, the read for which it was made, and whether it is confirmed.
    registration: Option<(usize, u8, bool)>,
    reads: u8,
    read: Option<Read>,
    /// An invalidation waits behind the reply.
    is_read_void: bool,
    /// With how many beats it has outlasted.
    copy: Option<(u8, u8)>,
    beats: u8,
    stale_beats: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append,
    Save,
    Move,
    Depose,
    Learn,
    /// The proxy's map names this master.
    BeginRead(usize),
    SendRead,
    RunRead,
    Reply,
    Beat,
    Evict(usize),
    LoseLink(usize),
    MasterTakes(usize),
    ProxyTakes(usize),
}

impl State {
    fn believes(&self, master: usize) -> bool {
        master == self.owner || master == 0 && !self.has_learnt
    }

    fn push(&mut self, master: usize) {
        if let Some(link) = self.links[master].as_mut().filter(|it| it.is_tracked) {
            link.to_proxy.push_back(Message::Invalidate);
        }
    }

    fn untrack(&mut self, master: usize, is_silent: bool) {
        (!is_silent).then(|| self.push(master));
        (self.links[master].iter_mut()).for_each(|it| it.is_tracked = false);
    }

    fn call_back(&mut self) {
        (self.registration, self.copy, self.stale_beats) = (None, None, 0);
        self.is_read_void = self.read.is_some();
    }
}

impl Caches {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn lose_link(&self, it: &mut State, master: usize) {
        it.links[master] = None;
        if it.registration.take_if(|it| it.0 == master).is_some() && !self.has(Flaw::SilentLoss) {
            it.call_back();
        }
    }

    fn master_takes(&self, it: &mut State, master: usize) -> Option<()> {
        let (believes, is_deposed) = (it.believes(master), master < it.owner && !it.has_learnt);
        let link = it.links[master].as_mut()?;
        match link.to_master.pop_front()? {
            Message::Beat if is_deposed && !self.has(Flaw::UnconfirmedBeat) => return None,
            Message::Beat => link.to_proxy.push_back(Message::Beat),
            message @ Message::Register(_) => {
                link.to_proxy.push_back(message);
                link.is_tracked = true;
                if !believes && !self.has(Flaw::RegisterAnywhere) {
                    it.untrack(master, false);
                }
            }
            _ => link.is_tracked = false,
        }
        Some(())
    }

    fn proxy_takes(&self, it: &mut State, master: usize) -> Option<()> {
        let link = it.links[master].as_mut()?;
        let registration = it.registration.as_mut().filter(|it| it.0 == master);
        match (link.to_proxy.pop_front()?, registration) {
            (Message::Register(read), Some(own)) => {
                own.2 |= own.1 == read || self.has(Flaw::TakeAnyConfirmation)
            }
            (Message::Beat, _) => link.awaits_beat = false,
            // One that comes ahead of the confirmation is older than any read that relies on that.
            (Message::Invalidate, Some((_, _, true))) => {
                link.to_master.push_back(Message::Forget);
                it.call_back();
            }
            _ => {}
        }
        Some(())
    }
}

impl Model for Caches {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Append, Save, Move, Depose, Learn, SendRead, RunRead, Reply, Beat,
        ]);
        for step in [BeginRead, Evict, LoseLink, MasterTakes, ProxyTakes] {
            steps.extend([step(0), step(1)]);
        }
        // The third table is the proxy's.
        steps.push(Evict(2));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, only_if) = (before.clone(), |condition: bool| condition.then_some(()));
        match step {
            Step::Append => {
                only_if(!it.has_unsaved && it.saved < WRITES)?;
                it.has_unsaved = true;
                self.has(Flaw::TellBeforeSaved).then(|| it.push(it.owner));
            }
            Step::Save => {
                only_if(it.has_unsaved)?;
                (it.saved, it.has_unsaved) = (it.saved + 1, false);
                (!self.has(Flaw::TellBeforeSaved)).then(|| it.push(it.owner));
            }
            Step::Move => {
                only_if(!it.has_unsaved)?;
                it = self.next_state(&self.next_state(&it, Step::Depose)?, Step::Learn)?;
            }
            Step::Depose => {
                only_if(it.owner == 0)?;
                (it.owner, it.has_unsaved) = (1, false);
            }
            Step::Learn => {
                only_if(it.owner == 1 && !it.has_learnt)?;
                it.has_learnt = true;
                it.untrack(0, self.has(Flaw::SilentMove));
            }
            Step::BeginRead(master) => {
                only_if(it.read.is_none() && it.reads < READS)?;
                (it.read, it.reads) = (Some(Read::Registering), it.reads + 1);
                if it.registration.is_none() {
                    it.registration = Some((master, it.reads, false));
                    let link = it.links[master].get_or_insert_default();
                    link.to_master.push_back(Message::Register(it.reads));
                }
            }
            Step::SendRead => {
                only_if(it.read == Some(Read::Registering))?;
                only_if(
                    it.registration.is_none_or(|it| it.2) || self.has(Flaw::ReadBeforeRegistered),
                )?;
                it.read = Some(Read::Sent);
            }
            Step::RunRead => {
                only_if(it.read == Some(Read::Sent))?;
                it.read = Some(Read::Answered(it.saved));
            }
            Step::Reply => {
                let Some(Read::Answered(value)) = it.read.take() else {
                    return None;
                };
                if !std::mem::take(&mut it.is_read_void) || self.has(Flaw::TellAheadOfReply) {
                    (it.copy, it.stale_beats) = (Some((value, 0)), 0);
                }
            }
            Step::Beat => {
                only_if(it.beats < BEATS)?;
                it.beats += 1;
                for master in [0, 1] {
                    match &mut it.links[master] {
                        Some(link) if !link.awaits_beat => {
                            link.awaits_beat = true;
                            link.to_master.push_back(Message::Beat);
                        }
                        Some(_) if !self.has(Flaw::EndlessPatience) => {
                            self.lose_link(&mut it, master)
                        }
                        _ => {}
                    }
                }
                if let Some((value, age)) = &mut it.copy {
                    *age += 1;
                    it.stale_beats += u8::from(*value < it.saved);
                }
            }
            Step::Evict(2) => {
                let link = it.links[it.registration?.0].as_mut()?;
                link.to_master.push_back(Message::Forget);
                it.call_back();
            }
            Step::Evict(master) => it.untrack(master, self.has(Flaw::SilentEviction)),
            Step::LoseLink(master) => self.lose_link(&mut it, master),
            Step::MasterTakes(master) => self.master_takes(&mut it, master)?,
            Step::ProxyTakes(master) => self.proxy_takes(&mut it, master)?,
        }
        (it != *before).then_some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |_, it: &State| it.stale_beats < 2),
            Property::sometimes(KEPT, |_, it: &State| {
                it.owner == 1 && it.copy == Some((WRITES, 2))
            }),
        ]
    }
}
