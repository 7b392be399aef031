//! Wakes the clients that are blocked for several slots, when the masters say that their keys have been written.
//!
//! All clients of a user share one link to each master, on which each key has one *bell*. A ring wakes all who only
//! read, and one of each kind that takes. That one wakes two more unless it finds nothing, so neither does one job wake
//! a thousand workers, nor do a thousand jobs go out one by one. It also does so while it is slow, since it may be stuck
//! on another of its keys.

use crate::cluster::{Caller, Cluster};
use crate::link::{Dial, Link};
use crate::map::Node;
use foldhash::{HashMap, HashSet};
use scatterback_client::Command;
use scatterback_protocol::FeatureLevel;
use scatterback_resp::frames;
use scatterback_resp::shape::{Keys, stream_option};
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::{Command as Entry, End, VOUCHED_MAX};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

/// Where no master rings a bell, as below feature level 11, the proxy does so this often.
const POLL: Duration = Duration::from_millis(50);
/// While a woken client's command has no answer, so often it wakes others.
const SLOW: Duration = Duration::from_millis(50);
/// So often each link is shown to work, and the bells end that nobody has waited for since the last time.
const BETWEEN_CHECKS: Duration = Duration::from_secs(1);

/// A key, and in whose name it is watched. The proxy's own user may have no right to.
type Subject = (Caller, Vec<u8>);
/// The clients of one kind take the same elements. Those that only read have none.
type Kind = Option<(bool, Vec<u8>)>;

fn kind_of(entry: &Entry, args: Args) -> Kind {
    let group = (entry.keys == Keys::Streams).then(|| stream_option(args, "group"));
    match group {
        _ if !entry.writes => None,
        Some(group) => Some((true, args[group?].to_vec())),
        None => Some((false, vec![u8::from(entry.end == Some(End::Scores))])),
    }
}

#[derive(Default)]
pub struct Bells {
    all: RefCell<HashMap<Subject, Bell>>,
    /// No master has these, or is being told of them.
    untold: RefCell<HashSet<Subject>>,
    has_new: Notify,
    last_number: Cell<u64>,
}

#[derive(Default)]
struct Bell {
    lines: HashMap<Kind, Line>,
    rang_at: Option<Instant>,
    told: Option<Node>,
    is_unused: bool,
}

#[derive(Default)]
struct Line {
    /// In order of arrival.
    sleepers: BTreeMap<u64, Rc<Sleeper>>,
    /// When the key was last thought to have something, unless a command has found nothing since.
    news_at: Option<Instant>,
}

#[derive(Default)]
struct Sleeper {
    /// Its command is not under way, and has not been asked for.
    is_idle: Cell<bool>,
    alarm: Notify,
}

/// One client's wait, until this is dropped.
pub struct Listener<'b> {
    bells: &'b Bells,
    subjects: Vec<Subject>,
    kind: Kind,
    number: u64,
    sleeper: Rc<Sleeper>,
}

impl Sleeper {
    fn wake(&self) {
        self.is_idle.set(false);
        self.alarm.notify_one();
    }
}

impl Line {
    /// If none is idle, all run their commands once more, since those may have come too early.
    fn wake_first(&mut self, count: usize) {
        self.news_at = Some(Instant::now());
        if self.wake_idle(count) == 0 {
            self.sleepers.values().for_each(|it| it.wake());
        }
    }

    fn wake_idle(&self, count: usize) -> usize {
        let idle = self.sleepers.values().filter(|it| it.is_idle.get());
        idle.take(count).inspect(|it| it.wake()).count()
    }
}

impl Bell {
    fn ring(&mut self) {
        self.rang_at = Some(Instant::now());
        for (kind, line) in &mut self.lines {
            match kind {
                Some(_) => line.wake_first(1),
                None => line.sleepers.values().for_each(|it| it.wake()),
            }
        }
    }
}

impl Listener<'_> {
    /// To be called when its command, which was sent at that time, has found nothing. Returns when that is to be run again.
    pub async fn rung(&self, tried_at: Instant) {
        self.for_each_line(|line| _ = line.news_at.take_if(|it| *it < tried_at));
        self.sleeper.is_idle.set(true);
        self.sleeper.alarm.notified().await;
        self.sleeper.is_idle.set(false);
    }

    /// To be polled while its command is under way.
    pub async fn pass_rings_on(&self) -> Infallible {
        loop {
            sleep(SLOW).await;
            self.for_each_line(|line| _ = line.news_at.map(|_| line.wake_idle(2)));
        }
    }

    fn for_each_line(&self, act: impl Fn(&mut Line)) {
        let mut all = self.bells.all.borrow_mut();
        for subject in &self.subjects {
            let lines = &mut all.get_mut(subject).expect("it has a listener").lines;
            act(lines.get_mut(&self.kind).expect("it stands there"));
        }
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        let mut all = self.bells.all.borrow_mut();
        // It may have been woken for more than it has taken.
        let was_woken = !self.sleeper.is_idle.get();
        for subject in &self.subjects {
            let lines = &mut all.get_mut(subject).expect("it has a listener").lines;
            let line = lines.get_mut(&self.kind).expect("it stands there");
            line.sleepers.remove(&self.number);
            if line.sleepers.is_empty() {
                lines.remove(&self.kind);
            } else if was_woken && self.kind.is_some() {
                line.wake_first(2);
            }
        }
    }
}

impl Bells {
    /// For a client whose command was sent at that time, and has found nothing.
    pub fn listen(
        &self,
        caller: Caller,
        (entry, args): (&Entry, Args),
        keys: &[&[u8]],
        tried_at: Instant,
    ) -> Listener<'_> {
        let kind = kind_of(entry, args);
        let caller = Caller {
            user: caller.user,
            ..Caller::default()
        };
        let subjects = HashSet::from_iter(keys.iter().map(|it| (caller, it.to_vec())));
        let (sleeper, number) = (Rc::<Sleeper>::default(), self.last_number.get() + 1);
        self.last_number.set(number);
        let mut all = self.all.borrow_mut();
        for subject in &subjects {
            let bell = all.entry(subject.clone()).or_insert_with(|| {
                self.untold.borrow_mut().insert(subject.clone());
                self.has_new.notify_one();
                Bell::default()
            });
            bell.is_unused = false;
            let line = bell.lines.entry(kind.clone()).or_default();
            line.sleepers.insert(number, sleeper.clone());
            if bell.rang_at >= Some(tried_at) {
                sleeper.wake();
            }
        }
        Listener {
            bells: self,
            subjects: subjects.into_iter().collect(),
            kind,
            number,
            sleeper,
        }
    }

    /// It never returns.
    pub async fn keep_telling(self: &Rc<Bells>, cluster: &Cluster) {
        let mut links = HashMap::<(Node, Caller), Link>::default();
        let (mut map, mut check_at, mut poll_at) = (cluster.map(), Instant::now(), Instant::now());
        loop {
            let is_polling = !self.untold.borrow().is_empty();
            tokio::select! {
                () = self.has_new.notified() => {}
                () = cluster.await_map(|it| it.digest != map.digest) => check_at = Instant::now(),
                () = sleep_until(if is_polling { poll_at.min(check_at) } else { check_at }) => {}
            }
            let now = Instant::now();
            map = cluster.map();
            if check_at <= now || links.values().any(|it| it.is_closed()) {
                check_at = now + BETWEEN_CHECKS;
                self.check(&mut links, cluster);
            }
            let (mut news, is_due) = (HashMap::<_, Vec<_>>::default(), poll_at <= now);
            poll_at = if is_due { now + POLL } else { poll_at };
            self.untold.borrow_mut().retain(|subject @ (caller, key)| {
                let mut all = self.all.borrow_mut();
                let Some(bell) = all.get_mut(subject) else {
                    return false;
                };
                // One that has failed is not tried again at once.
                let may_tell =
                    map.level >= FeatureLevel::HEAVY_LOADS.0 && (is_due || bell.rang_at.is_none());
                bell.told = map.owner(Slot::of(key)).filter(|_| may_tell);
                match bell.told {
                    Some(node) => news.entry((node, *caller)).or_default().push(key.clone()),
                    None if is_due => bell.ring(),
                    None => {}
                }
                bell.told.is_none()
            });
            for (to @ (_, caller), keys) in news {
                let link = links.entry(to).or_insert_with(|| self.open(to, cluster));
                for keys in keys.chunks(VOUCHED_MAX) {
                    let (bells, answer, keys) =
                        (self.clone(), link.ask(&[switch("ON", keys)]), keys.to_vec());
                    spawn_local(async move {
                        let is_told = answer.await.is_ok_and(|it| frames::error(&it).is_none());
                        bells.note_answer(caller, keys, is_told);
                    });
                }
            }
        }
    }

    /// The keys may have been written before their master knew of their bells.
    fn note_answer(&self, caller: Caller, keys: Vec<Vec<u8>>, is_told: bool) {
        for subject in keys.into_iter().map(|it| (caller, it)) {
            self.all.borrow_mut().get_mut(&subject).map(Bell::ring);
            if !is_told {
                self.untold.borrow_mut().insert(subject);
                self.has_new.notify_one();
            }
        }
    }

    /// Finds the bells that are at no master or the wrong one, and ends those that are of no use.
    fn check(&self, links: &mut HashMap<(Node, Caller), Link>, cluster: &Cluster) {
        let (map, mut ended) = (cluster.map(), HashMap::<_, Vec<_>>::default());
        links.retain(|to, link| !link.is_closed() && !map.has_lost(to.0));
        let mut used = HashSet::default();
        self.all
            .borrow_mut()
            .retain(|subject @ (caller, key), bell| {
                let is_over = std::mem::replace(&mut bell.is_unused, bell.lines.is_empty());
                let Some(to) = bell.told.map(|it| (it, *caller)) else {
                    return !is_over;
                };
                if is_over || map.owner(Slot::of(key)) != bell.told || !links.contains_key(&to) {
                    ended.entry(to).or_default().push(key.clone());
                    // Its new master is told at once, and the same one only at the next poll.
                    bell.rang_at
                        .take_if(|_| map.owner(Slot::of(key)) != bell.told);
                    bell.told = None;
                    self.untold.borrow_mut().insert(subject.clone());
                } else {
                    used.insert(to);
                }
                !is_over
            });
        links.retain(|to, _| used.contains(to));
        for (to, link) in links {
            let keys = ended.remove(to).unwrap_or_default();
            let offs = keys.chunks(VOUCHED_MAX).map(|it| switch("OFF", it));
            (offs.chain([Command::keyless("PING")])).for_each(|it| drop(link.ask(&[it])));
        }
    }

    fn open(self: &Rc<Bells>, (node, caller): (Node, Caller), cluster: &Cluster) -> Link {
        let bells = self.clone();
        let take = move |frame: &[u8]| {
            let keys = frames::items(frame).map(|it| it.skip(1).filter_map(frames::string));
            let ring = |key: &[u8]| {
                _ = (bells.all.borrow_mut().get_mut(&(caller, key.to_vec()))).map(Bell::ring)
            };
            keys.map(|it| it.for_each(ring)).is_some()
        };
        let link = Link::open(Dial {
            take_unasked: Some(Box::new(take)),
            ..cluster.dial(node, caller)
        });
        let (bells, closed) = (self.clone(), link.closed());
        spawn_local(async move {
            closed.await;
            bells.has_new.notify_one();
        });
        link
    }
}

fn switch(word: &str, keys: &[Vec<u8>]) -> Command {
    (keys.iter()).fold(
        Command::keyless("CLIENT").arg("BELL").arg(word),
        Command::arg,
    )
}
