//! Commands that wait for a key to be written, such as `BLPOP`.
//!
//! A blocked request has had no effect. It stays at the front of its connection, and is run again
//! from the start when one of its keys is written, when its time is up, or when its slot has left.
//! So it keeps every rule that other requests do: its pop is one record, `ONCE` looks for its
//! receipt on each run, and a slot that has moved gets it `-MOVED`.
//!
//! The close of a proxy's client does not show here. So its waiter gets an offer in place of an element. The Rust
//! client asks for the same.

use crate::arguments::{Args, parse_integer};
use crate::bells::Bells;
use crate::claims::Claims;
use crate::host::{Access, Host};
use crate::jobs::{self, Task};
use crate::offers::{Door, Offers};
use crate::outcome::{Blocked, Outcome, Stop};
use crate::receipts::RequestId;
use crate::request::{Call, Request, late};
use crate::session::Session;
use crate::view::LOOKUP_WORK;
use crate::written::hash;
pub use scatterback_datatypes::blocking::Attempt;
use scatterback_datatypes::blocking::{Owed, Stock};
use scatterback_datatypes::streams::deliveries;
use scatterback_keyspace::collection::{Collection, Type};
use scatterback_keyspace::stream::{self};
use scatterback_log::{Kind, Log, Write};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::stamp::{GRACE, door_of};
use scatterback_protocol::time::earlier;
use scatterback_protocol::{AssignmentId, Seq, Slot, Time};
use scatterback_resp::shape::{Keys, stream_option};
use scatterback_spec::{Command, End};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

/// How often the slots of blocked clients are checked for having left.
const SLOT_CHECK_PERIOD: Duration = Duration::from_millis(20);
/// A proxy is told that its request has blocked only after this long, so that a busy queue pays nothing for it.
const NOTICE_AFTER: Duration = Duration::from_millis(10);
/// A longer timeout is taken as none.
const TIMEOUT_MAX: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
/// What a key that is waited for takes beyond its three copies. Most of it is its line of clients.
const KEY_OVERHEAD_BYTES: usize = 512;

/// What a connection's front request is blocked for.
pub struct Wait {
    slot: Slot,
    assignment: Option<AssignmentId>,
    until: Time,
    ends_with_error: bool,
    blocked: Box<Blocked>,
    group: Option<Arc<[u8]>>,
    /// When its client began to wait.
    since: Time,
    /// The proxy that has its client, if any.
    door: Option<Door>,
    /// A hash of what it is called in `ONCE`.
    name: Option<u64>,
    taking: Option<Taking>,
    notice: Option<Notice>,
    /// The ids that it has noted for `$` may be those of entries up to this one.
    pub ids_as_of: Seq,
    /// The memory that it takes, here and in [`Waiters`].
    pub footprint: usize,
}

/// Tells a proxy that its request has found nothing. That shows the keys as a reply does, and so waits like one.
#[derive(Clone, Copy)]
struct Notice {
    due: Time,
    confirmed_by: Time,
    shown: Seq,
}

/// How a waiter takes from its key.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Taking {
    /// The other end, at which a push does not pass it.
    filled_at: End,
    /// It writes another key too.
    moves: bool,
}

impl Taking {
    fn of(command: &Command, args: Args) -> Option<Taking> {
        let after_keys = || args.get(command.keys.positions_in(args).last()? + 1);
        let filled_at = match command.end? {
            End::AfterKeys if after_keys()?.eq_ignore_ascii_case(b"left") => End::Right,
            End::Left => End::Right,
            End::Right | End::AfterKeys => End::Left,
            End::Stream => End::Stream,
            End::Scores => return None,
        };
        let moves = command.destination(args).is_some();
        Some(Taking { filled_at, moves })
    }

    fn is_appended_by(self, command: &Command, args: Args) -> bool {
        command.end == Some(self.filled_at)
            && command.timeout.is_none()
            && command.removal(args).is_none()
    }
}

/// What a proxy has said by `CLIENT WAITER`.
#[derive(Clone, Copy)]
pub struct Proxied {
    /// It is about this session's request that follows so many others.
    pub request: (u64, u64),
    /// By earlier requests, here or at other nodes.
    pub waited: Duration,
    /// One of those is known to have found nothing.
    pub has_blocked: bool,
    /// The proxy wants to be told when this one has.
    pub wants_notice: bool,
}

/// The blocked clients, and which of them should be run again.
#[derive(Default)]
pub struct Waiters {
    pub(crate) claims: Claims,
    pub bells: Bells,
    by_client: BTreeMap<ClientId, Waiter>,
    /// For each key, its clients by their tickets: first come, first served.
    by_key: BTreeMap<Vec<u8>, Line>,
    by_deadline: BTreeSet<(Time, ClientId)>,
    /// A client that has lost its connection repeats its request on another, perhaps before this node sees the close.
    by_name: BTreeSet<(u64, ClientId)>,
    /// Another attempt at their request has ended, so they will find its receipt.
    overtaken: Vec<ClientId>,
    /// The last `CLIENT WAITER` of each connection.
    pub(crate) announced: BTreeMap<ClientId, Proxied>,
    /// The oldest first, each with the count in its waiter's ticket.
    notices: VecDeque<(ClientId, u64, Notice)>,
    offers: Offers,
    by_slot: BTreeMap<(Slot, Option<AssignmentId>), BTreeSet<ClientId>>,
    /// The keys that were written and are being offered to their clients.
    written: VecDeque<Vec<u8>>,
    /// The tickets of waits that have ended, with the keys in whose lines they still are.
    ended: Vec<(Ticket, Vec<Vec<u8>>)>,
    last_ticket: u64,
    next_slot_check: Time,
}

/// A client's place in its lines. The consumers of one group stand together, behind all other clients.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    group: Option<Arc<[u8]>>,
    /// When it began to wait, and a count that breaks ties.
    number: (Time, u64),
}

const LAST_NUMBER: (Time, u64) = (Time::NEVER, u64::MAX);

struct Waiter {
    door: Option<Door>,
    name: Option<u64>,
    ticket: Ticket,
    place: (Slot, Option<AssignmentId>),
    until: Time,
    keys: Vec<Vec<u8>>,
    /// The keys that were offered to it when its request was held. Their lines wait for it.
    reserved: BTreeSet<Vec<u8>>,
}

#[derive(Default)]
struct Line {
    clients: BTreeMap<Ticket, ClientId>,
    /// While the key is among the written ones: where the tickets begin that it has not been offered to.
    next_offer: Option<Bound<Ticket>>,
    /// The silent proxies to whose other waiters it need not be offered this time.
    passed: Vec<Door>,
    /// What [`stream::news_of`] said of the key's last write.
    news: Option<u64>,
    /// If it has been the same for all its clients.
    taking: Option<Taking>,
}

/// Runs a command that may block, with an id if it came in `ONCE`.
pub fn run<'a>(
    request: &mut Request<'a>,
    command: &'static Command,
    args: Args<'a>,
    slot: Option<Slot>,
    id: Option<RequestId>,
) -> Outcome {
    request.tally.may_block = true;
    let (now, client) = (request.clock.now, request.session.origin.client);
    let waiters = &mut request.shared.waiters;
    let this = (request.session.id, request.session.requests);
    let proxied = (waiters.announced.get(&client).copied()).filter(|it| it.request == this);
    let door = (proxied.filter(|_| command.writes)).map(|_| door_of(request.standing.stamp.writer));
    if let Some(door) = door.filter(|_| request.session.front.wait.is_none()) {
        (waiters.offers.hear(door, now).iter()).for_each(|key| waiters.offer(key));
    }
    let (set_aside, finds_nothing) = match command.writes {
        true => set_aside(request, command, args, slot)?,
        false => Default::default(),
    };
    let wait = request.session.front.wait.as_deref();
    let attempt = Attempt {
        may_block: wait.is_none_or(|wait| now < wait.until),
        ends_with_error: wait.is_some_and(|wait| wait.ends_with_error),
        set_aside,
        is_resumed: wait.is_some() || proxied.is_some_and(|it| it.has_blocked),
        last_ids: wait.map_or(&[], |wait| {
            request.arena.alloc_slice_copy(&wait.blocked.last_ids)
        }),
    };
    let outcome = jobs::perform(request, slot, id, Task::Command(command, args, attempt));
    if matches!(outcome, Ok(()) | Err(Stop::Blocked(_) | Stop::Error(_))) {
        request.shared.waiters.release(client);
    }
    let name = id.map(|it| hash((slot.map(u16::from), it.client, it.seq)));
    if let (Ok(()), Some(name)) = (&outcome, name) {
        request.shared.waiters.note_receipt(name, client);
    }
    if let Err(Stop::Blocked(blocked)) = &outcome {
        // That is the finding of a job which began before the time was up, and nothing will wake it again.
        if !attempt.may_block {
            return Err(Stop::Unfinished);
        }
        Mark::ClientBlocked.hit();
        let group = (command.keys == Keys::Streams).then(|| stream_option(args, "group"));
        let group = group.flatten().map(|at| args[at]);
        match (group, request.session.front.wait.is_some()) {
            (None, _) => {}
            (_, true) if finds_nothing => {}
            (_, true) => request.shared.waiters.pass_after(client, None),
            (_, false) => enrol(request, args, slot),
        }
        let slot = slot.unwrap_or_default();
        let timeout = blocked.timeout.filter(|&timeout| timeout < TIMEOUT_MAX);
        let ids_as_of = match blocked.last_ids.is_empty() {
            true => Seq(0),
            false => request.host.log().last_seq(),
        };
        let wait = request.session.front.wait.get_or_insert_with(|| {
            Box::new(Wait {
                slot,
                assignment: None,
                until: timeout.map_or(Time::NEVER, |timeout| now + timeout),
                ends_with_error: false,
                blocked: blocked.clone(),
                group: group.map(Arc::from),
                since: proxied.map_or(now, |it| earlier(now, it.waited)),
                door,
                name,
                taking: Taking::of(command, args),
                notice: None,
                ids_as_of,
                footprint: (blocked.keys.iter())
                    .map(|key| KEY_OVERHEAD_BYTES + 3 * key.len())
                    .chain(group.map(<[u8]>::len))
                    .sum(),
            })
        });
        wait.assignment = request.host.log().assignment(slot);
        wait.notice = proxied.filter(|it| it.wants_notice).map(|_| Notice {
            due: now + NOTICE_AFTER,
            confirmed_by: request.host.next_ticket(),
            shown: request.host.log().last_seq(),
        });
    }
    outcome
}

/// The positions of the keys whose elements have been offered to others, and whether the command could take only from
/// those. If it could take any, a proxy's waiter gets an offer.
fn set_aside<'a>(
    request: &mut Request<'a>,
    command: &'static Command,
    args: Args<'a>,
    slot: Option<Slot>,
) -> Outcome<(&'a [usize], bool)> {
    let (now, client) = (request.clock.now, request.session.origin.client);
    let (wait, offers) = (
        request.session.front.wait.as_deref(),
        &request.shared.waiters.offers,
    );
    let door = (wait.and_then(|it| it.door)).filter(|_| !Mutant::PopWithoutLook.is_on());
    // It must not time out on what may be set aside for a client that has gone.
    let must_see_all = wait.is_some_and(|it| it.until <= now && now <= it.since + GRACE);
    let sees_all = offers.is_empty()
        || must_see_all
        || offers.has(client) && command.keys_in(args).nth(1).is_none();
    if door.is_none() && sees_all || request.session.front.job.is_some() {
        return Ok((&[], false));
    }
    // This ends as if it had failed, so that nothing is written, or waits to be confirmed.
    let mut stocks = Vec::new();
    match request.on_slot_uncounted::<()>(slot, |call| {
        stocks = stocks_of(call, command, args)?;
        Err(Stop::Unfinished)
    }) {
        // The command itself gives the error.
        Ok(()) | Err(Stop::Unfinished | Stop::Error(_)) => {}
        Err(stop) => return Err(stop),
    }
    let waiters = &mut request.shared.waiters;
    let is_spare = |stock, door| {
        let offers = &waiters.offers;
        sees_all || offers.is_for(client, stock) || offers.leave_enough(stock, door, now)
    };
    // A key that will have something left is not passed over, so the command waits for that key's offers. A pop still
    // takes from a key before it, whereas a read of streams answers for all of them at once.
    let short = (stocks.iter())
        .find(|it| !is_spare(it, door) && it.count > waiters.offers.set_aside(it, door, now));
    let end = short.map_or(usize::MAX, |it| it.group.map_or(it.position, |_| 0));
    let may_take = |stock| is_spare(stock, door) && stock.position < end;
    let others = stocks.iter().filter(|it| !may_take(it));
    let others = &*(request.arena).alloc_slice_copy(&Vec::from_iter(others.map(|it| it.position)));
    match (stocks.iter().find(|it| may_take(it)), door) {
        (Some(stock), Some(door)) => {
            let since = waiters.offers.make(client, door, stock, now);
            let wait = request
                .session
                .front
                .wait
                .as_deref()
                .expect("it has a door");
            for key in &wait.blocked.keys {
                let owed = stocks.iter().find(|it| it.key == key).map(|it| it.owed);
                (waiters.claims).add(
                    client,
                    key,
                    since,
                    (owed.unwrap_or(Owed::Element), popped_type(command)),
                );
            }
            let reading = request.shared.written.clocks.reading(now);
            Err(Stop::Refused(late(reading).into()))
        }
        (Some(_), None) => Ok((others, false)),
        (None, _) if stocks.is_empty() => Ok((&[], false)),
        (None, _) => {
            let is_for_others = stocks.iter().any(|it| is_spare(it, None));
            // Those behind it in the line of a key that has enough need not wait with it.
            let written = waiters.written.front().map(Vec::as_slice);
            if !(stocks.iter()).any(|it| Some(it.key) == written && is_spare(it, door)) {
                waiters.pass_after(client, door.filter(|_| is_for_others));
            }
            Ok((others, true))
        }
    }
}

/// None for a command on streams.
fn popped_type(command: &Command) -> Option<Type> {
    match command.end {
        _ if command.keys == Keys::Streams => None,
        Some(End::Scores) => Some(Type::SortedSet),
        _ => Some(Type::List),
    }
}

/// Those of its keys that have something for a command that pops.
fn stocks_of<'a>(
    call: &mut Call<'a, '_>,
    command: &Command,
    args: Args<'a>,
) -> Outcome<Vec<Stock<'a>>> {
    call.args = args;
    let Some(of) = popped_type(command) else {
        return deliveries::undelivered(call);
    };
    let moves = command.destination(args).is_some();
    let after_keys = (command.keys.positions_in(args).last()).and_then(|it| args.get(it + 1..));
    let wanted = match after_keys {
        Some([_, word, count]) if word.eq_ignore_ascii_case(b"count") => parse_integer(count),
        _ => None,
    };
    let (mut stocks, keys) = (Vec::new(), command.keys_in(args).enumerate());
    for (position, key) in keys.take(if moves { 1 } else { usize::MAX }) {
        let count = match Collection::open(&mut call.keys, key, of) {
            Err(Stop::Error(_)) => 0,
            collection => collection?.len(),
        };
        stocks.extend((count > 0).then_some(Stock {
            key,
            position,
            group: None,
            count,
            wanted: wanted.map_or(1, |it| it.max(1) as u64),
            owed: Owed::Element,
        }));
    }
    Ok(stocks)
}

/// Creates the consumer of an `XREADGROUP` that begins to wait. If that cannot be done now, the command
/// does it when its wait ends.
fn enrol<'a>(request: &mut Request<'a>, args: Args<'a>, slot: Option<Slot>) {
    // No reply waits for this write, so it must not pass for a confirmation of the lease.
    let freshness = std::mem::take(&mut request.session.freshness);
    drop(request.on_slot_uncounted(slot, |call| {
        call.args = args;
        deliveries::enrol_waiting(call)
    }));
    request.session.freshness = freshness;
}

/// Makes the next run of the connection's blocked request its last.
pub fn interrupt(session: &mut Session, with_error: bool) {
    if let Some(wait) = &mut session.front.wait {
        (wait.until, wait.ends_with_error) = (Time(0), with_error);
    }
}

impl Waiters {
    pub fn clients(&self) -> usize {
        self.by_client.len()
    }

    pub fn has(&self, client: ClientId) -> bool {
        self.by_client.contains_key(&client)
    }

    pub fn keys(&self) -> usize {
        self.by_key.len()
    }

    /// A client that is blocked already keeps its place in line.
    pub fn add(&mut self, client: ClientId, wait: &Wait) {
        let place = (wait.slot, wait.assignment);
        let known = self.by_client.get(&client);
        if known.is_some_and(|waiter| waiter.place == place) {
            return;
        }
        self.remove(client);
        self.last_ticket += 1;
        let waiter = Waiter {
            door: wait.door,
            name: wait.name,
            ticket: Ticket {
                group: wait.group.clone(),
                number: (wait.since, self.last_ticket),
            },
            place,
            until: wait.until,
            keys: wait.blocked.keys.clone(),
            reserved: BTreeSet::new(),
        };
        for key in &waiter.keys {
            let line = self.by_key.entry(key.clone()).or_default();
            line.taking =
                (wait.taking).filter(|_| line.clients.is_empty() || line.taking == wait.taking);
            line.clients.insert(waiter.ticket.clone(), client);
        }
        (self.notices).extend(wait.notice.map(|it| (client, self.last_ticket, it)));
        self.by_deadline.insert((waiter.until, client));
        self.by_name.extend(waiter.name.map(|it| (it, client)));
        self.by_slot.entry(place).or_default().insert(client);
        self.by_client.insert(client, waiter);
    }

    /// Its keys are left to [`Self::forget_ended`].
    pub fn remove(&mut self, client: ClientId) {
        self.offer_reserved(client);
        let Some(waiter) = self.by_client.remove(&client) else {
            return;
        };
        self.ended.push((waiter.ticket, waiter.keys));
        self.by_deadline.remove(&(waiter.until, client));
        if let Some(name) = waiter.name {
            self.by_name.remove(&(name, client));
        }
        if let Some(clients) = self.by_slot.get_mut(&waiter.place) {
            clients.remove(&client);
            if clients.is_empty() {
                self.by_slot.remove(&waiter.place);
            }
        }
    }

    /// The request of this name has ended on the connection `by`.
    fn note_receipt(&mut self, name: u64, by: ClientId) {
        while let Some(&(_, client)) =
            (self.by_name.range((name, ClientId(0))..).next()).filter(|it| it.0 == name)
        {
            self.by_name.remove(&(name, client));
            self.overtaken.extend((client != by).then_some(client));
        }
    }

    /// Whether the client comes for what it has been offered.
    #[inline]
    pub fn has_offered_to(&self, client: ClientId) -> bool {
        self.offers.has(client)
    }

    /// Ends the connection's claims, and passes on what it has been offered.
    pub fn release(&mut self, client: ClientId) {
        self.claims.end_all(client);
        if let Some(key) = self.offers.end(client) {
            self.offer(&key);
        }
    }

    pub fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Takes ended waits out of their lines, as far as `work_left` allows.
    pub fn forget_ended(&mut self, work_left: &mut usize) {
        while let Some((ticket, keys)) = self.ended.last_mut().filter(|_| *work_left > 0) {
            let Some(key) = keys.pop() else {
                self.ended.pop();
                continue;
            };
            *work_left = work_left.saturating_sub(LOOKUP_WORK + key.len());
            if let Some(line) = self.by_key.get_mut(&key) {
                line.clients.remove(ticket);
                if line.clients.is_empty() {
                    self.by_key.remove(&key);
                }
            }
        }
    }

    /// Looks among a record's writes for keys that clients wait for.
    pub fn note(&mut self, writes: &[Write]) {
        for write in writes
            .iter()
            .filter(|it| it.kind.is_key() || it.kind == Kind::Tombstone)
        {
            if write.kind == Kind::Tombstone && !self.claims.is_empty() {
                self.claims.note_emptied(write.key);
            }
            self.bells.note(write);
            let Some(line) = self.by_key.get_mut(write.key) else {
                continue;
            };
            let news = stream::news_of(write.kind, write.value);
            if std::mem::replace(&mut line.news, news) != news || news.is_none() {
                self.offer(write.key);
            }
        }
    }

    /// Whether it could make a difference if the waiters were served between these commands, and not after them.
    pub fn must_come_between<'a>(
        &self,
        mut commands: impl Iterator<Item = (&'static Command, Args<'a>)> + Clone,
        now: Time,
    ) -> bool {
        let removes_claimed = |(command, args): (&'static Command, Args<'a>)| {
            (command.removal(args).is_some() || command.effect.discards() || command.is_script())
                && command.keys_in(args).any(|key| self.claims.has(key, now))
        };
        if !self.claims.is_empty() && commands.clone().any(removes_claimed) {
            return true;
        }
        let awaited = |(command, args): (&'static Command, Args<'a>)| {
            (command.keys_in(args)).filter_map(|key| self.by_key.get_key_value(key))
        };
        if self.by_key.is_empty() {
            return false;
        }
        let Some((key, line)) = commands.find_map(|it| awaited(it).next()) else {
            return false;
        };
        commands.any(
            |(command, args)| match (line.taking, awaited((command, args)).next()) {
                (None, _) => true,
                (Some(taking), None) => taking.moves,
                (Some(taking), Some((other, _))) => {
                    other != key || !taking.is_appended_by(command, args)
                }
            },
        )
    }

    /// Those that anybody waits for.
    pub fn awaited(&self) -> impl Iterator<Item = &[u8]> {
        (self.by_key.keys().map(Vec::as_slice)).chain(self.bells.keys())
    }

    /// Offers a key to its line, from the first client on.
    fn offer(&mut self, key: &[u8]) {
        let Some(line) = self.by_key.get_mut(key) else {
            return;
        };
        line.passed.clear();
        if line.next_offer.replace(Bound::Unbounded).is_none() {
            self.written.push_back(key.to_vec());
        }
    }

    /// A client has found nothing for itself. If that was in its turn for a written key, nor would the other waiters
    /// of this silent proxy, or else the rest of its group.
    fn pass_after(&mut self, client: ClientId, silent: Option<Door>) {
        if let Some(line) = (self.written.front()).and_then(|key| self.by_key.get_mut(key))
            && let Some(Bound::Excluded(last)) = &mut line.next_offer
            && line.clients.get(last) == Some(&client)
        {
            match silent {
                Some(door) if last.group.is_none() => line.passed.push(door),
                Some(_) => {}
                None => last.number = LAST_NUMBER,
            }
        }
    }

    /// The client that was last given an offer is held, so those behind it get none for now.
    pub fn reserve_offer(&mut self, client: ClientId) {
        if let Some(waiter) = self.by_client.get_mut(&client)
            && let Some(key) = self.written.pop_front()
        {
            if let Some(line) = self.by_key.get_mut(&key) {
                line.next_offer = None;
            }
            waiter.reserved.insert(key);
        }
    }

    /// The client is no longer held, so the lines that waited for it go on.
    pub fn offer_reserved(&mut self, client: ClientId) {
        if let Some(waiter) = self.by_client.get_mut(&client) {
            for key in std::mem::take(&mut waiter.reserved) {
                self.offer(&key);
            }
        }
    }

    pub fn has_offers(&self) -> bool {
        !self.written.is_empty()
    }

    /// The next client for which a written key may have something. A key is offered to one client
    /// after another for as long as it exists, so a single push wakes a single worker. The consumers
    /// of groups are also told that it is gone.
    pub fn next_offer(&mut self, log: &Log) -> Option<ClientId> {
        let still_waits = |ticket: &Ticket, client, passed: &[Door]| {
            self.by_client.get(&client).is_some_and(|it| {
                it.ticket == *ticket && it.door.is_none_or(|door| !passed.contains(&door))
            })
        };
        let exists = |key: &[u8]| {
            let entry = log.get(Slot::of(key), key);
            entry.is_some_and(|entry| entry.kind != Kind::Tombstone)
        };
        let among_groups = |from| match from {
            Bound::Excluded(Ticket { group: Some(_), .. }) => from,
            _ => Bound::Excluded(Ticket {
                group: None,
                number: LAST_NUMBER,
            }),
        };
        loop {
            let key = self.written.front()?;
            if let Some(line) = self.by_key.get_mut(key)
                && let Some(from) = line.next_offer.take()
                && let from = if exists(key) {
                    from
                } else {
                    among_groups(from)
                }
                && let Some((ticket, &client)) = (line.clients.range((from, Bound::Unbounded)))
                    .find(|it| still_waits(it.0, *it.1, &line.passed))
            {
                line.next_offer = Some(Bound::Excluded(ticket.clone()));
                return Some(client);
            }
            self.written.pop_front();
        }
    }

    /// The clients whose time is up, whose slot has left, or whose request has ended on another connection.
    pub fn take_due(&mut self, now: Time, host: &mut dyn Host) -> Vec<ClientId> {
        let mut due = std::mem::take(&mut self.overtaken);
        due.retain(|&it| self.has(it));
        while let Some(key) = self.offers.next_freed(now) {
            self.offer(&key);
        }
        while let Some(&(until, client)) = self.by_deadline.first()
            && until <= now
        {
            self.by_deadline.pop_first();
            due.push(client);
        }
        if self.next_slot_check <= now && !self.by_slot.is_empty() {
            self.next_slot_check = now + SLOT_CHECK_PERIOD;
            for (&(slot, assignment), clients) in &self.by_slot {
                // A slot that has been away may have been written there. One that merely has to
                // wait for its lease will soon be either served or elsewhere.
                let is_elsewhere = matches!(
                    host.access(slot),
                    Access::Moved(_) | Access::Unavailable(_) | Access::TryAgain(_)
                );
                if is_elsewhere || host.log().assignment(slot) != assignment {
                    due.extend(clients);
                }
            }
        }
        due
    }

    /// The next connection that is to be told that its request has blocked.
    pub fn next_notice(&mut self, now: Time, host: &mut dyn Host) -> Option<ClientId> {
        loop {
            let &(client, count, notice) = self.notices.front()?;
            let waits = (self.by_client.get(&client)).is_some_and(|it| it.ticket.number.1 == count);
            if waits && (now < notice.due || !host.log().is_saved(notice.shown)) {
                return None;
            }
            if waits && host.confirmed_at() < notice.confirmed_by {
                host.ask_confirmation(notice.confirmed_by);
                return None;
            }
            self.notices.pop_front();
            if waits {
                return Some(client);
            }
        }
    }

    /// When [`Self::take_due`] and [`Self::next_notice`] should be called at the latest.
    pub fn next_due(&self, now: Time) -> Time {
        let deadline = self.by_deadline.first().map(|&(until, _)| until);
        let notice = self.notices.front().map(|it| it.2.due);
        let slot_check = (!self.by_slot.is_empty()).then_some(self.next_slot_check);
        deadline
            .into_iter()
            .chain(slot_check)
            .chain(self.overtaken.first().map(|_| Time(0)))
            .chain(notice.filter(|&due| due > now))
            .fold(self.offers.next_due(), Time::min)
    }
}
