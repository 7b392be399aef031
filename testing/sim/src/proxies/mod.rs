//! Proxies, and applications that time out, close and write again elsewhere.
//!
//! Each proxy runs the real core, [`scatterback_proxy::machine`]. What tokio and the kernel do for it is
//! simulated here.
//!
//! | file | concept |
//! |---|---|
//! | `proxy` | one proxy's turns, map, links and alarms |
//! | `connection` | a client's socket, in which a close can get stuck, and its session |
//! | `application` | what a client sends, and when it hangs up |
//! | `ledger` | every write, and the promises that their order must keep |

mod application;
mod connection;
mod ledger;
mod proxy;

use crate::clients::Surroundings;
use crate::dice::Dice;
use crate::failure::Promise;
use crate::nemesis::Nemesis;
use crate::world::World;
use crate::world::agenda::Event;
use crate::world::context::Context;
use application::Application;
use ledger::Ledger;
use proxy::Proxy;
use scatterback_probes::Mark;
use scatterback_protocol::Time;
use std::time::Duration;

const PROXIES: usize = 2;
/// Another door's write from so little earlier may count as a later one.
const JUST_BEFORE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Proxies {
    proxies: Vec<Proxy>,
    applications: Vec<Application>,
    ledger: Ledger,
    /// Applications begin nothing more, and proxies meet no more faults.
    is_calm: bool,
    has_trades: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum ProxyEvent {
    Turn(usize),
    /// The proxy learns the newest map, and may meet a fault.
    Tick(usize),
    /// Some application has waited for long enough.
    Wake,
}

impl Proxies {
    pub fn handle(&mut self, around: &mut Surroundings, event: ProxyEvent) {
        match event {
            ProxyEvent::Turn(index) => self.proxies[index].take_turn(around, &mut self.ledger),
            ProxyEvent::Tick(index) => self.proxies[index].tick(&mut around.cx, self.is_calm),
            ProxyEvent::Wake => {}
        }
        for application in &mut self.applications {
            application.act(
                &mut around.cx,
                &mut self.proxies,
                &mut self.ledger,
                self.is_calm,
            );
        }
    }

    pub fn note_margin(&mut self, margin: Duration, now: Time) {
        self.ledger.note_margin(margin, now);
    }

    /// Without bytes, the node has closed that socket.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        (proxy, socket): (usize, usize),
        bytes: Option<Vec<u8>>,
    ) {
        self.proxies[proxy].receive(cx, socket, bytes);
    }

    fn start(&mut self, around: &mut Surroundings) {
        let (cx, keys) = (&mut around.cx, &around.workload.keys);
        self.ledger.has_old_level = cx.setup.mixed_builds;
        let slots = Vec::from_iter((0..3).map(|_| keys[cx.rng.usize(..keys.len())].slot));
        self.proxies = Vec::from_iter((0..PROXIES).map(|index| Proxy::start(cx, index, &slots)));
        for index in 0..cx.rng.usize(3..8) {
            self.applications
                .push(Application::new(cx, index, &slots, self.has_trades));
            cx.schedule(Duration::ZERO, Event::Proxies(ProxyEvent::Wake));
        }
    }

    fn is_idle(&self) -> bool {
        self.proxies.iter().all(Proxy::is_idle) && self.applications.iter().all(|it| it.is_idle())
    }
}

/// The story of an ordinary seed.
pub fn storm_through_proxies(world: &mut World) {
    storm(world, false)
}

/// The same with harm to only one disk, so that no limit of recovery applies.
pub fn bearable_storm_through_proxies(world: &mut World) {
    storm(world, true)
}

fn storm(world: &mut World, harms_one_disk: bool) {
    through_proxies(world, |world| {
        let mut nemesis = Nemesis::new(world);
        nemesis.budget.is_halved = harms_one_disk;
        let duration = world.timeout() * world.rng.u32(8..24);
        nemesis.storm(world, duration);
    })
}

/// The same, with writes across slots among the others.
pub fn storm_of_trades_through_proxies(world: &mut World) {
    world.proxies.has_trades = true;
    storm_through_proxies(world)
}

/// Beside these faults, proxies are paused and their links stall. Afterwards every request must end, and each
/// key must show its writes in an order that keeps the promises.
pub fn through_proxies(world: &mut World, faults: impl FnOnce(&mut World)) {
    world.operator().await_service();
    world.with_proxies(Proxies::start);
    let gaps = Mark::LogIncomplete.hits();
    let lead = world.rng.up_to(world.timeout());
    world.run_for(lead);
    faults(world);
    world.end_faults();
    world.proxies.is_calm = true;
    world.operator().demand_recovery(false);
    if !world.run_until(world.recovery_timeout(), |it| it.proxies.is_idle()) {
        Promise::Recovery.fail("a request through a proxy never ends");
    }
    // An attempt that was given up may still be on its way.
    world.run_for(world.timeout() * 8);
    world.with_proxies(|it, around| it.applications[0].read_all(&mut around.cx, &it.ledger));
    if !world.run_until(world.recovery_timeout(), |it| it.proxies.is_idle()) {
        Promise::Recovery.fail("keys cannot be read through a proxy");
    }
    if world.observer.losses_accepted == 0 {
        let (proxies, has_dates) = (&world.proxies.proxies, !world.setup.mixed_builds);
        let had_gap = Mark::LogIncomplete.hits() > gaps || proxies.iter().any(|it| it.has_met_gap);
        let leeway = JUST_BEFORE + world.time_lost + world.proxies.ledger.clock_error;
        world.proxies.ledger.check(has_dates && !had_gap, leeway);
    }
}
