//! Tells the masters which of their keys have clients that wait for several slots. Such a client pops only after it
//! has been woken, so the master keeps the elements for it until then (rule: waiters-come-before-removals).

use crate::cluster::{Caller, Cluster};
use crate::link::Link;
use crate::map::Node;
use foldhash::{HashMap, HashSet};
use scatterback_client::Command;
use scatterback_protocol::FeatureLevel;
use scatterback_resp::slot::Slot;
use scatterback_spec::VOUCHED_MAX;
use std::cell::RefCell;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval};

/// That also takes a claim to its key's new master.
const BETWEEN_RENEWALS: Duration = Duration::from_millis(250);

/// A key, and in whose name it is claimed. The proxy's own user may have no right to.
type Subject = (Caller, Vec<u8>);

#[derive(Default)]
pub struct Claims {
    all: RefCell<HashMap<Subject, Claimed>>,
    /// Those that have got their first client, or lost their last.
    changed: RefCell<HashSet<Subject>>,
    has_changed: Notify,
}

#[derive(Default)]
struct Claimed {
    /// Those that pop from lists, and from sorted sets.
    clients: [usize; 2],
    told: Option<Node>,
}

/// One client's, until this is dropped.
pub struct Claim<'c>(&'c Claims, Subject, bool);

impl Claims {
    pub fn add(&self, caller: Caller, key: &[u8], of_scores: bool) -> Claim<'_> {
        let caller = Caller {
            user: caller.user,
            ..Caller::default()
        };
        let claim = Claim(self, (caller, key.to_vec()), of_scores);
        self.count(&claim.1, of_scores, 1);
        claim
    }

    fn count(&self, subject: &Subject, of_scores: bool, more: isize) {
        let mut all = self.all.borrow_mut();
        let clients = &mut all.entry(subject.clone()).or_default().clients[usize::from(of_scores)];
        let before = std::mem::replace(clients, clients.saturating_add_signed(more));
        if before == 0 || *clients == 0 {
            self.changed.borrow_mut().insert(subject.clone());
            self.has_changed.notify_one();
        }
    }

    /// It never returns.
    pub async fn keep_telling(&self, cluster: &Cluster) {
        let mut links = HashMap::<(Node, Caller), Link>::default();
        let mut renewals = interval(BETWEEN_RENEWALS);
        renewals.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = self.has_changed.notified() => {}
                _ = renewals.tick() => {
                    let map = cluster.map();
                    links.retain(|to, link| !link.is_closed() && !map.has_lost(to.0));
                    self.changed.borrow_mut().extend(self.all.borrow().keys().cloned());
                }
            }
            for ((node, caller, switch), keys) in self.take_news(cluster) {
                let open = || Link::open(cluster.dial(node, caller));
                let claim = Command::keyless("CLIENT").arg("CLAIM").arg(switch);
                let with = |keys: &[Vec<u8>]| keys.iter().fold(claim.clone(), Command::arg);
                let commands = Vec::from_iter(keys.chunks(VOUCHED_MAX).map(with));
                drop(
                    links
                        .entry((node, caller))
                        .or_insert_with(open)
                        .ask(&commands),
                );
            }
        }
    }

    /// The keys whose claims are to be turned on or off on each link.
    fn take_news(&self, cluster: &Cluster) -> HashMap<(Node, Caller, &'static str), Vec<Vec<u8>>> {
        let (mut all, mut news) = (self.all.borrow_mut(), HashMap::<_, Vec<_>>::default());
        for subject in self.changed.take() {
            let (Claimed { clients, told }, (caller, key)) =
                (all.remove(&subject).unwrap_or_default(), &subject);
            let owner = cluster.owner(Slot::of(key)).filter(|_| clients != [0; 2]);
            let on = match clients {
                _ if cluster.map().level < FeatureLevel::HEAVY_LOADS.0 => "ON",
                [_, 0] => "LIST",
                [0, _] => "ZSET",
                _ => "ON",
            };
            for (node, switch) in [(told.filter(|_| told != owner), "OFF"), (owner, on)] {
                if let Some(node) = node {
                    news.entry((node, *caller, switch))
                        .or_default()
                        .push(key.clone());
                }
            }
            if clients != [0; 2] {
                all.insert(
                    subject,
                    Claimed {
                        clients,
                        told: owner,
                    },
                );
            }
        }
        news
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.count(&self.1, self.2, -1);
    }
}
