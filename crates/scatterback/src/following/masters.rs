//! Keeps a session running for each master of the source, as those fail and slots move between them.

use super::Follower;
use super::nodes::Nodes;
use super::replica::{Master, NoReplication, Passing, TICK};
use super::session::Session;
use crate::copying::Writer;
use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use scatterback_client::Slot;
use scatterback_switchover::proof::Objection;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tokio::time::{MissedTickBehavior, interval, sleep};

/// A slot that has moved costs its new master a snapshot, so a map counts only when it has stayed for so long.
const STEADY: Duration = Duration::from_millis(500);

/// It is safe to switch once the lag has stayed below this for a second.
const SAFE_LAG: Duration = Duration::from_millis(500);

pub type Shares = BTreeMap<SocketAddr, Vec<Slot>>;

pub struct Masters<'f> {
    pub follower: &'f Follower,
    pub writer: &'f Writer,
    sessions: RefCell<Vec<Rc<Session<'f>>>>,
    /// During a comparison.
    pub compared_slots: Cell<Option<usize>>,
    /// The last line of progress.
    shown: RefCell<String>,
    /// Since when the copy has kept close to the source, and whether that has been said.
    close_since: Cell<Option<Instant>>,
    has_said_safe: Cell<bool>,
}

/// For each master, when some of the offsets that are not saved yet had been received.
type Arrivals = BTreeMap<SocketAddr, VecDeque<(u64, Instant)>>;

impl<'f> Masters<'f> {
    pub fn new(follower: &'f Follower, writer: &'f Writer) -> Masters<'f> {
        Masters {
            follower,
            writer,
            sessions: Default::default(),
            compared_slots: Default::default(),
            shown: Default::default(),
            close_since: Default::default(),
            has_said_safe: Default::default(),
        }
    }

    pub fn progress(&self) -> String {
        self.shown.borrow().clone()
    }

    /// The one that follows this slot's stream.
    pub fn session_of(&self, slot: Slot) -> Option<Rc<Session<'f>>> {
        let has_it =
            |it: &&Rc<Session>| it.history.get().is_some() && it.slots.binary_search(&slot).is_ok();
        let session = self.sessions.borrow().iter().find(has_it).cloned();
        session.filter(|it| !it.departures.has_left_behind(slot))
    }

    pub async fn follow(&self) -> anyhow::Result<Infallible> {
        let (mut running, mut arrivals) = (FuturesUnordered::new(), Arrivals::new());
        let (mut shares, mut steady_at) = (self.follower.shares(), Instant::now());
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(ended) = running.next() => ended?,
                _ = ticks.tick() => {}
            }
            let latest = self.follower.shares();
            if latest != shares {
                (shares, steady_at) = (latest, Instant::now() + STEADY);
            } else if Instant::now() >= steady_at {
                running.extend(self.adopt(&shares).into_iter().map(|it| self.run(it)));
            }
            let mut line = self.describe(&mut arrivals);
            if let Some(slots) = self.compared_slots.get() {
                line += &format!(
                    "; comparing, {}%",
                    slots * 100 / self.follower.slots.count()
                );
            }
            self.follower.meter.show(line.clone());
            self.shown.replace(line);
        }
    }

    /// Returns the sessions that can begin. A slot is never in two at once.
    fn adopt(&self, shares: &Shares) -> Vec<Rc<Session<'f>>> {
        let mut sessions = self.sessions.borrow_mut();
        for it in sessions.iter() {
            it.is_outdated
                .set(shares.get(&it.master.addr) != Some(&it.slots));
        }
        let is_free = |&(&addr, slots): &(_, &Vec<Slot>)| {
            let overlaps =
                |other: &Session| slots.iter().any(|it| other.slots.binary_search(it).is_ok());
            !sessions
                .iter()
                .any(|it| it.master.addr == addr || it.is_outdated.get() && overlaps(it))
        };
        let begin = |(&addr, slots): (_, &Vec<Slot>)| {
            Rc::new(Session {
                follower: self.follower,
                marks: Default::default(),
                writer: self.writer,
                master: Master::new(addr, self.follower.options.clone()),
                slots: slots.clone(),
                history: Default::default(),
                departures: Default::default(),
                is_outdated: false.into(),
            })
        };
        let new = Vec::from_iter(shares.iter().filter(is_free).map(begin));
        sessions.extend(new.iter().cloned());
        new
    }

    async fn run(&self, session: Rc<Session<'f>>) -> anyhow::Result<()> {
        // Another program may have taken a dead master's address.
        let is_stranger =
            |error: &anyhow::Error| error.is::<NoReplication>() && self.follower.has_followed.get();
        let end = session.run().await;
        session.marks.close();
        match end {
            Err(error) if error.is::<Passing>() || is_stranger(&error) => {
                *session.master.activity() = Some(format!("{error:#}"));
                sleep(STEADY).await;
            }
            end => end.with_context(|| format!("cannot follow {}", session.master.addr))?,
        }
        self.sessions
            .borrow_mut()
            .retain(|it| !Rc::ptr_eq(it, &session));
        Ok(())
    }

    /// The sessions, if they follow the streams of all the present masters.
    pub fn settled(&self) -> Option<Vec<Rc<Session<'f>>>> {
        let (sessions, shares) = (self.sessions.borrow(), self.follower.shares());
        let follows = |it: &Rc<Session>| {
            it.history.get().is_some() && shares.get(&it.master.addr) == Some(&it.slots)
        };
        (sessions.len() == shares.len() && sessions.iter().all(follows)).then(|| sessions.clone())
    }

    fn describe(&self, arrivals: &mut Arrivals) -> String {
        let (mut lag, mut unsaved, mut notes) = (Duration::ZERO, 0, Vec::new());
        for Session {
            master, history, ..
        } in self.sessions.borrow().iter().map(Rc::as_ref)
        {
            let (received, saved) = (master.received.load(SeqCst), master.saved.load(SeqCst));
            let arrivals = arrivals.entry(master.addr).or_default();
            if arrivals.back().is_none_or(|it| it.0 != received) {
                arrivals.push_back((received, Instant::now()));
            }
            while arrivals
                .pop_front_if(|it| it.0 <= saved || it.0 > received)
                .is_some()
            {}
            lag = lag.max(
                arrivals
                    .front()
                    .map(|it| it.1.elapsed())
                    .unwrap_or_default(),
            );
            unsaved += history.get().map_or(0, |_| received.saturating_sub(saved));
            notes.extend(
                master
                    .activity()
                    .as_ref()
                    .map(|it| format!("{}: {it}", master.addr)),
            );
        }
        let close_since = self.close_since.take();
        match &notes[..] {
            [] if self
                .sessions
                .borrow()
                .iter()
                .any(|it| !it.departures.has_all()) =>
            {
                "waiting for a slot that is migrating at the source".into()
            }
            [] if self.settled().is_some() => {
                if !self.follower.has_followed.replace(true) {
                    self.follower
                        .meter
                        .say("All slots are copied, and follow their masters.".into());
                }
                let since = (lag < SAFE_LAG).then(|| close_since.unwrap_or_else(Instant::now));
                self.close_since.set(since);
                let is_safe = since.is_some_and(|it| it.elapsed() >= 2 * SAFE_LAG);
                if is_safe && !self.has_said_safe.replace(true) {
                    (self.follower.meter)
                        .say("It is safe to switch, with `scatterback follow --switch`.".into());
                }
                format!(
                    "following: lag {:.1} s ({}), {} commands so far, {}",
                    lag.as_secs_f64(),
                    ByteSize(unsaved),
                    self.follower.commands.get(),
                    if is_safe {
                        "ready to switch"
                    } else {
                        "not ready to switch"
                    }
                )
            }
            [] => "waiting for the source's masters to settle".into(),
            [note] => note.clone(),
            [note, more @ ..] => {
                format!("{note}; {} more masters are not followed yet", more.len())
            }
        }
    }

    /// Returns when the target has saved all that the source had done at the call.
    pub async fn drain(&self) -> anyhow::Result<()> {
        loop {
            match self.try_to_drain().await {
                Ok(true) => return Ok(()),
                Err(error) if !error.is::<Passing>() => return Err(error),
                _ => sleep(TICK).await,
            }
        }
    }

    async fn try_to_drain(&self) -> anyhow::Result<bool> {
        let Some(sessions) = self.settled() else {
            return Ok(false);
        };
        let reached = try_join_all(sessions.iter().map(|it| self.reach_end(it))).await?;
        self.writer.flush().await?;
        Ok(!reached.contains(&false))
    }

    /// Returns once the writer has all that this master has done. False if the session is no longer the right one.
    async fn reach_end(&self, session: &Session<'f>) -> anyhow::Result<bool> {
        let (mut link, history) = session.master.clone().connect().await?;
        self.follower.meet(&history);
        if !self.follower.is_lone() {
            // Our map may be older.
            let nodes = Nodes::read(&mut link).await?;
            // The keys that have gone ahead are at a master that does not have their slot yet.
            ensure!(
                nodes.myself.migrating.is_empty(),
                "{} {}",
                session.master.addr,
                Objection::Migrating
            );
            if nodes.myself.slots_within(self.follower.slots) != session.slots {
                return Ok(false);
            }
        }
        Ok(session.reaches(&history.id, history.offset).await)
    }
}
