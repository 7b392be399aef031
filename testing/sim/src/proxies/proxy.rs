//! One proxy's process: its turns, the map that it has last learnt, its links and its alarms.

use super::ProxyEvent;
use super::connection::Connection;
use super::ledger::Ledger;
use crate::clients;
use crate::dice::Dice;
use crate::world::WALL_ORIGIN_MS;
use crate::world::agenda::Event;
use crate::world::context::Context;
use crate::world::network::id_of;
use crate::world::sockets::{Caller, SocketEvent};
use scatterback_client::routing::{Departures, Senders, Ticket};
use scatterback_client::{Command, Error};
use scatterback_protocol::map::Member;
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::time::earlier;
use scatterback_protocol::{FeatureLevel, Slot, Time};
use scatterback_proxy::Counters;
use scatterback_proxy::machine::{
    self, ColdSlots, DoorClock, Instant, Lane, LinkClock, Node, Order, Outcome, Pipeline, Routes,
};
use scatterback_resp::frames::Scanner;
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

/// In failure timeouts: how long a request is tried, and how long a link may be silent.
const REQUEST_TIMEOUTS: u32 = 30;
const SILENCE_TIMEOUTS: u32 = 10;

pub(super) struct Proxy {
    index: usize,
    around: Rc<Surroundings>,
    order: Rc<Order>,
    /// In the order in which they last sent something, as a poll reports them.
    pipelines: Vec<Rc<Pipeline<Connection>>>,
    connections: u64,
    paused_until: Time,
    /// A pause of this length begins in the next turn, after its attempts are made and before they leave.
    pause_before_sending: Option<Duration>,
    turn_at: Time,
    /// One tick in so many brings a fault.
    odds: u32,
    hides_pauses: bool,
    /// It has the cluster's clock, and no write from before that.
    dates_all: bool,
    /// A master has told it of segments that cannot be found.
    pub has_met_gap: bool,
    last_steady: Time,
    /// The length of the hidden pauses that its clock has yet to make up for, and all its leaps so far.
    unmended: Duration,
    leapt: Duration,
}

/// What the pipelines of one proxy share.
pub(super) struct Surroundings {
    origin: Instant,
    /// The world's time, in which the proxy's own clock has stood still during the `hidden` pauses.
    pub now: Cell<Time>,
    hidden: RefCell<Vec<Range<Time>>>,
    is_coarse: bool,
    timeout: Duration,
    nodes: RefCell<Vec<Node>>,
    owners: RefCell<BTreeMap<Slot, Option<Node>>>,
    departures: RefCell<Departures<Node>>,
    cold: ColdSlots,
    clock: Arc<DoorClock>,
    /// When its last turn ended. It would have polled since, unless it was paused.
    pub polled_at: Cell<Time>,
    clocks: RefCell<BTreeMap<(SocketAddr, Option<u64>), LinkClock>>,
    counters: Counters,
    senders: Arc<Senders>,
    /// Otherwise no request would be refused for being long.
    has_long_requests: bool,
    wires: RefCell<Vec<Rc<Wire>>>,
    alarms: RefCell<Vec<Weak<Alarm>>>,
}

struct Alarm {
    at: Time,
    owned: Option<(Slot, Option<Node>)>,
    ring: Cell<Option<Box<dyn FnOnce()>>>,
}

/// One client's use of a wire.
pub(super) struct Link {
    wire: Rc<Wire>,
}

/// A connection to a node.
struct Wire {
    node: Node,
    lane: Lane,
    clock: Rc<LinkClock>,
    state: RefCell<WireState>,
}

/// How many replies a request gets, and who takes them.
type Owed = (usize, Box<dyn FnOnce(Outcome)>);

#[derive(Default)]
struct WireState {
    socket: Option<usize>,
    unsent: Vec<u8>,
    /// Nothing reaches the node until then, not even the news that the proxy has given the link up.
    stalled_until: Time,
    received: Vec<u8>,
    owed: VecDeque<Owed>,
    silent_since: Time,
    is_broken: bool,
}

impl Proxy {
    pub fn start(cx: &mut Context, index: usize, slots: &[Slot]) -> Proxy {
        let around = Surroundings {
            // Only differences between instants are ever used.
            origin: Instant::now(),
            now: Cell::new(cx.now),
            hidden: RefCell::default(),
            is_coarse: index == 1,
            timeout: cx.timeout() * REQUEST_TIMEOUTS,
            nodes: RefCell::default(),
            owners: RefCell::new(slots.iter().map(|&slot| (slot, None)).collect()),
            departures: RefCell::default(),
            cold: ColdSlots::default(),
            clock: DoorClock::new(cx.rng.u64(..)),
            polled_at: Cell::new(cx.now),
            clocks: RefCell::default(),
            counters: Counters::default(),
            senders: Arc::new(Senders::with([index as u8; 12], || 0)),
            has_long_requests: cx.setup.long_requests,
            wires: RefCell::default(),
            alarms: RefCell::default(),
        };
        cx.schedule(Duration::ZERO, Event::Proxies(ProxyEvent::Tick(index)));
        Proxy {
            index,
            around: Rc::new(around),
            order: Rc::default(),
            pipelines: Vec::new(),
            connections: 0,
            paused_until: cx.now,
            pause_before_sending: None,
            turn_at: Time::NEVER,
            odds: cx.rng.pick(&[8, 30, 1000]),
            hides_pauses: cx.rng.one_in(4),
            dates_all: false,
            has_met_gap: false,
            last_steady: Time(0),
            unmended: Duration::ZERO,
            leapt: Duration::ZERO,
        }
    }

    pub fn connect(&mut self, cx: &mut Context) -> Rc<Pipeline<Connection>> {
        self.connections += 1;
        let delay = cx.rng.up_to(Duration::from_millis(2)) * cx.rng.u32(..2);
        let connection = Connection::new(self.around.clone(), delay);
        let id = 1 << 63 | (self.index as u64 + 1) << 48 | self.connections;
        Pipeline::new(connection, id, self.order.clone(), self.around.own(cx.now))
    }

    /// A client has sent something, or has hung up.
    pub fn notify(&mut self, cx: &mut Context, pipeline: &Rc<Pipeline<Connection>>) {
        self.pipelines.retain(|it| !Rc::ptr_eq(it, pipeline));
        self.pipelines.push(pipeline.clone());
        self.wake_at(cx, cx.now);
    }

    /// By how much too early it may date what comes now, for slow answers and for hidden pauses.
    pub fn earliness(&self, now: Time) -> Duration {
        (self.around.clock.lag(self.around.own(now))).saturating_add(self.unmended)
    }

    pub fn is_idle(&self) -> bool {
        self.pipelines.iter().all(|it| it.host.is_done())
    }

    pub fn receive(&mut self, cx: &mut Context, socket: usize, bytes: Option<Vec<u8>>) {
        for wire in self.around.wires.borrow().iter() {
            let state = &mut *wire.state.borrow_mut();
            if state.socket == Some(socket) {
                let text = bytes.as_ref().map(|it| it.escape_ascii().to_string());
                tracing::debug!("p{} from n{}: {text:?}", self.index, id_of(wire.node.addr));
                self.has_met_gap |= text.is_some_and(|it| it.contains("is incomplete"));
                state.is_broken |= bytes.is_none();
                state.received.extend(bytes.iter().flatten());
                state.silent_since = cx.now;
            }
        }
        self.wake_at(cx, cx.now);
    }

    pub fn tick(&mut self, cx: &mut Context, is_calm: bool) {
        let (map, timeout) = (&cx.observer.map, cx.timeout());
        let node_of = |member: &Member| Node {
            addr: member.profile.client_addr,
            log: Some(member.log.0),
        };
        self.around.nodes.replace(map.up().map(node_of).collect());
        if map.feature_level >= FeatureLevel::RELEASE_0_6 {
            self.around.clock.expect();
        }
        for (&slot, owner) in self.around.owners.borrow_mut().iter_mut() {
            let member = map.assignment_of(slot).and_then(|it| map.owner(it));
            *owner = member.filter(|it| it.up).map(node_of);
        }
        if !is_calm && cx.rng.one_in(self.odds) {
            let (duration, wires) = (
                cx.rng.spread(timeout / 16..timeout * 4),
                self.around.wires.borrow(),
            );
            // Without dates, nothing is promised for such a pause.
            let may_hide = self.hides_pauses && self.dates_all;
            let wire = wires.get(cx.rng.usize(..=wires.len()));
            match (cx.rng.u32(..5), wire.map(|it| it.state.borrow_mut())) {
                (0, _) if may_hide && self.paused_until < cx.now => {
                    tracing::info!("p{} hides a pause of {duration:?}", self.index);
                    self.paused_until = cx.now + duration;
                    self.unmended += duration;
                    (self.around.hidden.borrow_mut()).push(cx.now..self.paused_until);
                }
                (0, _) => self.paused_until = self.paused_until.max(cx.now + duration),
                (1, _) => self.pause_before_sending = Some(duration),
                (2 | 3, Some(mut wire)) => wire.stalled_until = cx.now + duration,
                (_, Some(mut wire)) => wire.is_broken = true,
                (_, None) => {}
            }
        }
        self.wake_at(cx, cx.now);
        let gap = cx.rng.up_to(timeout / 2);
        cx.schedule(gap, Event::Proxies(ProxyEvent::Tick(self.index)));
    }

    pub fn take_turn(&mut self, world: &mut clients::Surroundings, ledger: &mut Ledger) {
        let (now, around) = (world.cx.now, self.around.clone());
        if now != self.turn_at {
            return;
        }
        self.turn_at = Time::NEVER;
        if now < self.paused_until {
            return self.wake_at(&mut world.cx, now);
        }
        around.now.set(now);
        if self.paused_until < now {
            around
                .polled_at
                .update(|it| it.max(earlier(now, GRACE / 4)));
        }
        around.senders.set_time(WALL_ORIGIN_MS + now.0 / 1_000_000);
        // Closes are noted before any later write is taken, and in their order.
        (self.pipelines.iter()).for_each(|it| Connection::report_hang_up(it));
        let wires = around.wires.borrow().clone();
        for wire in wires {
            let is_gone = !around.nodes.borrow().contains(&wire.node);
            wire.hand_out_replies(now, is_gone, world.cx.timeout() * SILENCE_TIMEOUTS);
        }
        around.ask_clock();
        if around.clock.is_known() {
            ledger.dated_from.entry(self.index).or_insert(now);
            self.dates_all |= !ledger.has_undated(self.index);
            let steady = around.clock.at(around.time());
            ledger.note_offset(self.index, steady.0.wrapping_sub(now.0));
            // Dates from before the clock has gone back say nothing.
            self.has_met_gap |= steady + GRACE < std::mem::replace(&mut self.last_steady, steady);
            let leapt = around.clock.leapt();
            let step = leapt.saturating_sub(std::mem::replace(&mut self.leapt, leapt));
            self.unmended = self.unmended.saturating_sub(step);
        }
        while let Some(ring) = around.next_due() {
            ring();
        }
        for pipeline in &self.pipelines {
            while Connection::take_requests(pipeline, ledger)
                | Connection::send_replies(pipeline, ledger)
            {}
        }
        // One pipeline may have let another go on.
        (self.pipelines.iter()).for_each(|it| _ = Connection::send_replies(it, ledger));
        let ended = self.pipelines.extract_if(.., |it| it.host.has_ended());
        ended.for_each(|it| it.pass(u64::MAX));
        around.polled_at.set(now);
        match self.pause_before_sending.take() {
            Some(duration) => {
                self.paused_until = now + duration;
                self.wake_at(&mut world.cx, now);
            }
            None => around
                .wires
                .borrow_mut()
                .retain(|it| it.flush(world, self.index)),
        }
        let (alarms, wires) = (around.alarms.borrow(), around.wires.borrow());
        let alarms = alarms.iter().filter_map(Weak::upgrade).map(|it| it.at);
        let stalls = wires.iter().map(|it| it.state.borrow().stalled_until);
        let news = self.pipelines.iter().filter_map(|it| it.host.next_news());
        if let Some(at) = alarms
            .chain(stalls)
            .chain(news)
            .filter(|&it| it > now)
            .min()
        {
            self.wake_at(&mut world.cx, at);
        }
    }

    fn wake_at(&mut self, cx: &mut Context, at: Time) {
        let at = at.max(self.paused_until);
        if at < self.turn_at {
            self.turn_at = at;
            cx.agenda
                .add(at, Event::Proxies(ProxyEvent::Turn(self.index)));
        }
    }
}

impl Surroundings {
    pub fn instant(&self, time: Time) -> Instant {
        self.origin + (time - Time(0))
    }

    /// What the proxy's clock has shown at that time of the world.
    pub fn own(&self, time: Time) -> Time {
        let hidden = self.hidden.borrow();
        let missed: Duration = hidden.iter().map(|it| it.end.min(time) - it.start).sum();
        // What has come meanwhile is dated on resuming, quickly but in its order. A coarse clock gives it all one date.
        earlier(time, missed - missed / 1000 * u32::from(!self.is_coarse))
    }

    pub fn link(&self, node: Node, lane: Lane) -> Link {
        let mut wires = self.wires.borrow_mut();
        let fits = |it: &&Rc<Wire>| {
            (it.node, it.lane) == (node, lane)
                && !it.state.borrow().is_broken
                && (lane != Lane::Alone || it.state.borrow().owed.is_empty())
        };
        if let Some(wire) = wires.iter().find(fits).cloned() {
            return Link { wire };
        }
        let wire = Rc::new(Wire {
            node,
            lane,
            clock: Rc::new(
                self.clocks
                    .borrow_mut()
                    .entry((node.addr, node.log))
                    .or_default()
                    .clone(),
            ),
            state: RefCell::default(),
        });
        wires.push(wire.clone());
        let (link, greeting) = (
            Link { wire },
            Command::keyless("CLIENT").arg("NO-HOLD").arg("ON"),
        );
        let encode = |it: &Command, wire: &mut Vec<u8>| {
            it.encode(wire);
            1
        };
        machine::Link::send(&link, greeting, encode, |_, _| {});
        if self.has_long_requests && lane != Lane::Alone {
            let shared = Command::keyless("CLIENT").arg("SHARED").arg("ON");
            machine::Link::send(&link, shared, encode, |_, _| {});
        }
        link.wire.state.borrow_mut().silent_since = self.now.get();
        link
    }

    fn ask_clock(self: &Rc<Self>) {
        let asked = self.clock.nodes_to_ask(self.time(), &self.nodes.borrow());
        for node in asked {
            let this = Rc::downgrade(self);
            let time = move || this.upgrade().map_or(Time(0), |it| it.time());
            machine::ask_time(&self.clock, node, &self.link(node, Lane::Other), time);
        }
    }

    pub fn alarm(&self, at: Instant, slot: Option<Slot>, ring: Box<dyn FnOnce()>) -> Rc<dyn Any> {
        let alarm = Rc::new(Alarm {
            at: Time(0) + (at - self.origin),
            owned: slot.map(|slot| (slot, self.owner(slot))),
            ring: Cell::new(Some(ring)),
        });
        self.alarms.borrow_mut().push(Rc::downgrade(&alarm));
        alarm
    }

    fn next_due(&self) -> Option<Box<dyn FnOnce()>> {
        let mut alarms = self.alarms.borrow_mut();
        alarms.retain(|it| it.strong_count() > 0);
        let is_due = |it: Rc<Alarm>| {
            it.at <= self.now.get()
                || it
                    .owned
                    .is_some_and(|(slot, owner)| self.owner(slot) != owner)
        };
        let position = alarms
            .iter()
            .position(|it| it.upgrade().is_some_and(is_due))?;
        alarms.remove(position).upgrade()?.ring.take()
    }
}

impl Routes for Surroundings {
    fn now(&self) -> Instant {
        self.instant(self.now.get())
    }

    fn time(&self) -> Time {
        self.own(self.now.get())
    }

    fn clock(&self) -> &DoorClock {
        &self.clock
    }

    fn timeout(&self) -> Duration {
        self.timeout
    }

    fn owner(&self, slot: Slot) -> Option<Node> {
        self.owners.borrow()[&slot]
    }

    fn node_at(&self, addr: SocketAddr) -> Option<Node> {
        self.nodes
            .borrow()
            .iter()
            .copied()
            .find(|it| it.addr == addr)
    }

    fn cold(&self) -> &ColdSlots {
        &self.cold
    }

    fn departures(&self) -> &RefCell<Departures<Node>> {
        &self.departures
    }

    fn counters(&self) -> &Counters {
        &self.counters
    }

    fn ticket(&self, slot: Slot) -> Ticket {
        self.senders.ticket(slot)
    }
}

impl machine::Link for Link {
    fn send<T: 'static>(
        &self,
        request: T,
        encode: impl FnOnce(&T, &mut Vec<u8>) -> usize,
        then: impl FnOnce(T, Outcome) + 'static,
    ) {
        let state = &mut *self.wire.state.borrow_mut();
        let count = encode(&request, &mut state.unsent);
        let then = move |outcome: Outcome| then(request, outcome);
        state.owed.push_back((count, Box::new(then)));
    }

    fn clock(&self) -> &Rc<LinkClock> {
        &self.wire.clock
    }
}

impl Wire {
    fn hand_out_replies(&self, now: Time, is_gone: bool, silence_max: Duration) {
        loop {
            let mut state = self.state.borrow_mut();
            let Some(&(count, _)) = state.owed.front() else {
                (state.silent_since, state.is_broken) = (now, state.is_broken || is_gone);
                return;
            };
            let length = Scanner::default()
                .scan(&state.received, count)
                .expect("nodes speak RESP");
            let replies = length.map(|length| Vec::from_iter(state.received.drain(..length)));
            if replies.is_none() {
                state.is_broken |= is_gone || now > state.silent_since + silence_max;
                state.received.retain(|_| !is_gone);
                if !state.is_broken {
                    return;
                }
                state.received.clear();
            }
            let (_, then) = state.owed.pop_front().expect("it is there");
            drop(state);
            then((replies.as_deref()).ok_or_else(|| Error::Unknown("the link has failed".into())));
        }
    }

    /// Returns false once there is no more use for it.
    fn flush(&self, world: &mut clients::Surroundings, proxy: usize) -> bool {
        let state = &mut *self.state.borrow_mut();
        if world.cx.now < state.stalled_until {
            return true;
        }
        let node = id_of(self.node.addr);
        let socket =
            *(state.socket).get_or_insert_with(|| world.connect(Caller::Proxy(proxy), node));
        if !state.unsent.is_empty() {
            tracing::debug!("p{proxy} to n{node}: {}", state.unsent.escape_ascii());
            world.send(
                socket,
                SocketEvent::ToNode(std::mem::take(&mut state.unsent)),
            );
        }
        let has_ended = state.is_broken && state.owed.is_empty();
        if has_ended {
            // The node may run what it has received, if it does not see the close in time.
            let delay = world.cx.rng.up_to(world.cx.timeout()) + world.cx.setup.network_latency;
            (world.cx).schedule(delay, Event::Socket(socket, SocketEvent::ClientCloses));
        }
        !has_ended
    }
}
