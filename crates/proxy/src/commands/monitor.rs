//! `MONITOR`, for the whole cluster.
//!
//! The commands of this proxy's clients are shown as they arrive, with their senders' own addresses. Every
//! node is monitored for those of all others.

use crate::cluster::{Caller, Cluster};
use crate::link::{Dial, Link};
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::replies::mistake;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_commands::monitor::{self, MONITORS_MAX, TOO_MANY, UNREAD_BYTES_MAX};
use scatterback_resp::frames;
use scatterback_resp::words::Args;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// A node may refuse connections for a while before it leaves the map.
const REOPEN_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Monitors(RefCell<Vec<Weak<Screen>>>);

/// Dropping it ends the monitoring.
pub struct Monitor {
    _screen: Rc<Screen>,
    _follower: JoinSet<()>,
}

struct Screen(Rc<Pipeline>);

/// The links to the nodes.
struct Taps {
    cluster: Rc<Cluster>,
    caller: Caller,
    links: Vec<(Node, Link)>,
    /// It is empty until the client has its reply.
    screen: Rc<RefCell<Weak<Screen>>>,
}

impl Monitors {
    /// A node that is silent does not hold it up for long, and is monitored once it answers.
    pub async fn add(&self, pipeline: &Rc<Pipeline>, caller: Caller) -> Result<Monitor, Error> {
        let mut taps = Taps {
            cluster: pipeline.host.cluster.clone(),
            caller,
            links: Vec::new(),
            screen: Rc::default(),
        };
        taps.renew().await?;
        let (mut all, screen) = (self.0.borrow_mut(), Rc::new(Screen(pipeline.clone())));
        all.retain(|it| it.strong_count() > 0);
        if all.len() >= MONITORS_MAX {
            return Err(mistake(TOO_MANY));
        }
        all.push(Rc::downgrade(&screen));
        taps.screen.replace(Rc::downgrade(&screen));
        let mut follower = JoinSet::new();
        follower.spawn_local(taps.follow());
        Ok(Monitor {
            _screen: screen,
            _follower: follower,
        })
    }

    #[inline]
    pub fn note(&self, entry: &Entry, args: Args, sender: Option<SocketAddr>) {
        if !self.0.borrow().is_empty() {
            self.show(entry, args, sender);
        }
    }

    #[cold]
    fn show(&self, entry: &Entry, args: Args, sender: Option<SocketAddr>) {
        let wall = crate::books::wall_time();
        let line = monitor::line(entry, args, sender, wall.as_micros() as u64);
        (self.0.borrow_mut()).retain(|it| it.upgrade().inspect(|it| it.show(&line)).is_some());
    }
}

impl Screen {
    fn show(&self, line: &[u8]) {
        let output = &self.0.host.output;
        match output.client().bytes() > UNREAD_BYTES_MAX {
            true => output.client().kill(),
            false => output.interject(line),
        }
    }
}

impl Taps {
    /// If a node refuses, the client is told why, and its connection is closed.
    async fn follow(mut self) {
        let error = loop {
            let nodes = Vec::from_iter(self.links.iter().map(|it| it.0));
            let newcomer =
                (self.cluster).await_map(|map| map.nodes().iter().any(|it| !nodes.contains(it)));
            let mut closes = FuturesUnordered::from_iter(self.links.iter().map(|it| it.1.closed()));
            tokio::select! {
                _ = timeout(SILENCE_MAX, newcomer) => {}
                Some(()) = closes.next() => sleep(REOPEN_PAUSE).await,
            }
            drop(closes);
            if let Err(error) = self.renew().await {
                break error;
            }
        };
        if let Some(screen) = self.screen.borrow().upgrade() {
            screen.show(&crate::replies::of(Err(error), &self.cluster));
            screen.0.host.output.client().ending.set();
        }
    }

    /// Repeating the command shows whether a link has died silently, and whether the user may still run it.
    async fn renew(&mut self) -> Result<(), Error> {
        self.links.retain(|it| !it.1.is_closed());
        for &node in self.cluster.map().nodes() {
            if self.links.iter().all(|it| it.0 != node) {
                self.links.push((node, self.open(node)));
            }
        }
        let command = [Command::keyless("MONITOR")
            .arg("EXCEPT")
            .arg(self.cluster.name())];
        let ask = |(_, link): &(_, Link)| timeout(super::whole::NODE_TIMEOUT, link.ask(&command));
        for answer in futures_util::future::join_all(self.links.iter().map(ask)).await {
            match answer {
                Ok(Ok(reply)) => frames::error(&reply).map_or(Ok(()), |it| Err(mistake(it)))?,
                Ok(Err(denial @ Error::Server(_))) => return Err(denial),
                _ => {}
            }
        }
        Ok(())
    }

    fn open(&self, node: Node) -> Link {
        let screen = self.screen.clone();
        let take_unasked = move |frame: &[u8]| {
            let is_line = matches!(frame, [b'+', b'0'..=b'9', ..]);
            if let Some(screen) = screen.borrow().upgrade().filter(|_| is_line) {
                screen.show(frame);
            }
            is_line
        };
        Link::open(Dial {
            take_unasked: Some(Box::new(take_unasked)),
            ..self.cluster.dial(node, self.caller)
        })
    }
}
