//! Clients whose requests span slots, and a snapshot that must hold each of those whole or not at all.
//!
//! | file | concept |
//! |---|---|
//! | `line` | one client's sockets, routes and timeouts |
//! | `deal` | the requests, and what their replies say |
//! | `trader` | which request comes next, and what becomes of one that is not answered |
//! | `glancer` | the reads that take no locks |
//! | `photographer` | the snapshots |
//! | `follower` | the reader of the feed |

mod deal;
mod follower;
mod glancer;
mod line;
mod photographer;
mod trader;

use crate::clients::Surroundings;
use crate::dice::Dice;
use crate::failure::Promise;
use crate::nemesis::Nemesis;
use crate::setup::Setup;
use crate::world::World;
use crate::world::network::Fate;
use follower::Follower;
use glancer::Glancer;
use line::Line;
use photographer::Photographer;
use scatterback_history::{Transaction, check_transactions};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use std::collections::BTreeSet;
use trader::Trader;

#[derive(Default)]
pub(crate) struct Traders {
    lines: Vec<Line>,
    market: Market,
    /// It joins the others when they start.
    follower: Option<Follower>,
}

/// What the clients share.
#[derive(Default)]
struct Market {
    slots: Vec<Slot>,
    /// The traders are many, hardly rest, and mostly wait for convoys.
    is_rush: bool,
    history: Vec<Transaction>,
    /// The last number that anybody has written.
    last_number: u64,
    /// How many payments have been begun, and how many answered.
    payments: (i64, i64),
    /// Each client ends with a trade and a read of all keys, or with a snapshot.
    is_closing: bool,
    /// The first wrong answer. It is excused if a loss was accepted before.
    complaint: Option<String>,
}

impl Traders {
    pub fn wake(&mut self, around: &mut Surroundings, index: usize) {
        self.lines[index].wake(around, &mut self.market);
    }

    /// Without bytes, the node has closed that socket.
    pub fn receive(
        &mut self,
        around: &mut Surroundings,
        (index, socket): (usize, usize),
        bytes: Option<&[u8]>,
    ) {
        self.lines[index].receive(around, &mut self.market, socket, bytes);
    }

    /// An operator is about to have older values served, which excuses only later answers.
    pub fn check_before_loss(&mut self) {
        (self.lines.iter_mut()).for_each(|it| it.asker.note_unanswered(&mut self.market));
        self.market.check();
    }

    fn start(&mut self, around: &mut Surroundings) {
        let (cx, keys) = (&mut around.cx, &around.workload.keys);
        let mut slots = Vec::from_iter(BTreeSet::from_iter(keys.iter().map(|it| it.slot)));
        cx.rng.shuffle(&mut slots);
        slots.truncate(cx.rng.usize(2..=5));
        self.market.slots = slots;
        self.lines
            .push(Line::start(cx, 0, Box::<Photographer>::default()));
        for index in 1..cx.rng.usize(4..8) + 6 * usize::from(self.market.is_rush) {
            let trader = Box::new(Trader::new(cx.rng, index));
            let line = self.lines.push_mut(Line::start(cx, index, trader));
            line.pause_max /= 1 + 7 * u32::from(self.market.is_rush);
        }
        self.lines
            .push(Line::start(cx, self.lines.len(), Box::<Glancer>::default()));
        if let Some(follower) = self.follower.take() {
            (self.lines).push(Line::start(cx, self.lines.len(), Box::new(follower)));
        }
    }
}

impl Market {
    fn complain(&mut self, complaint: String) {
        tracing::info!("{complaint}");
        self.complaint.get_or_insert(complaint);
    }

    fn check(&self) {
        (self.complaint.as_ref()).inspect(|&it| Promise::RightAnswers.fail(it));
        if let Err(around) = check_transactions(&self.history) {
            let lines = Vec::from_iter(around.iter().map(|it| format!("{it:?}")));
            Promise::RightAnswers.fail(format!(
                "no order explains these transactions:\n{}",
                lines.join("\n")
            ));
        }
    }
}

impl Setup {
    /// A random cluster with room for a large collection's intents in one record.
    pub fn for_trades(seed: u64) -> Setup {
        let (setup, segment_bytes) = (Setup::with_spare_machines(seed), 16 << 10);
        Setup {
            segment_bytes,
            memory_bytes: segment_bytes as u64 * 64,
            disk_rate: setup.disk_rate * (segment_bytes / setup.segment_bytes) as u64,
            slots_used: setup.slots_used.max(8),
            forgetful: false,
            long_requests: seed.is_multiple_of(3),
            ..setup
        }
    }

    /// The same at the highest feature level from the start.
    pub fn for_convoys(seed: u64) -> Setup {
        Setup {
            mixed_builds: false,
            ..Setup::for_trades(seed)
        }
    }

    /// The same for proxies, which give a trade a link of its own only where they do so for long requests.
    pub fn for_proxied_trades(seed: u64) -> Setup {
        Setup {
            mixed_builds: false,
            long_requests: true,
            ..Setup::for_trades(seed)
        }
    }
}

/// The story of an ordinary seed. With mixed builds, trades begin as the feature level is raised.
pub fn storm_of_trades(world: &mut World) {
    if world.setup.mixed_builds {
        world.operator().demand_recovery(false);
        world.operator().upgrade_processes();
    }
    amid_trades(world, |world| {
        let mut nemesis = Nemesis::new(world);
        let duration = world.timeout() * world.rng.u32(8..24);
        if world.setup.mixed_builds {
            world.operator().ask_for_highest_level();
        }
        // The nemesis aims at rare messages, and these are common.
        let delay = world.rng.spread(world.timeout() / 64..world.timeout() * 4);
        let fate = (world.rng).pick(&[Fate::Lost, Fate::Delayed(delay), Fate::Repeated(delay)]);
        let odds = world.rng.pick(&[8, 40, 1000]);
        world.obstruct_some(odds, fate, duration, |it| {
            matches!(it.message, Message::Node(ToNode::Trade(_)))
        });
        nemesis.storm(world, duration);
    })
}

/// The same for a crowd.
pub fn storm_of_convoys(world: &mut World) {
    world.traders.market.is_rush = true;
    storm_of_trades(world);
}

/// Trades with the feed on. A storm may set clocks wrong.
pub fn storm_of_followed_trades(world: &mut World) {
    add_follower(world, false);
    storm_of_trades(world)
}

/// The same for a crowd.
pub fn storm_of_followed_convoys(world: &mut World) {
    add_follower(world, false);
    storm_of_convoys(world)
}

/// Gives the next traders a companion that turns the feed on, and checks all that it says.
pub fn add_follower(world: &mut World, trusts_clocks: bool) {
    world.traders.follower = Some(Follower::new(trusts_clocks));
}

/// After these faults, every request must end, one order must explain all replies, and nothing of any trade may be
/// left in memory.
pub fn amid_trades(world: &mut World, faults: impl FnOnce(&mut World)) {
    world.operator().await_service();
    world.with_traders(Traders::start);
    let lead = world.rng.up_to(world.timeout());
    world.run_for(lead);
    faults(world);
    world.end_faults();
    world.traders.market.is_closing = true;
    world.operator().demand_recovery(false);
    if world.observer.losses_accepted > 0 {
        return;
    }
    if world.setup.mixed_builds {
        // The storm may have swallowed the first request.
        world.operator().raise_feature_level();
    }
    let busy = |it: &World| it.traders.lines.iter().find_map(Line::unfinished);
    world.run_until(world.recovery_timeout(), |it| {
        it.traders.lines.iter().all(|it| it.is_done)
    });
    world.traders.market.check();
    busy(world).inspect(|it| Promise::Recovery.fail(it));
    world.operator().demand_clean_memory();
}
