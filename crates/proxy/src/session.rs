//! One client's connection: reads its requests, and decides how each is run.
//!
//! A command on keys goes into the [`Pipeline`], and the next is read at once. A command that waits
//! alone, such as `SCAN`, `WATCH` or `BLPOP`, begins when all earlier ones are answered, and later
//! ones begin after it. A confined script is such a command on keys.
//! Nothing begins behind another until that is answered, since it may use any key.
//! A script or a transaction that may publish also waits for the earlier ones, so
//! that its messages overtake none. If a script does not look as if it did, only its messages wait.

mod eval;

use crate::clients::{Charge, Client};
use crate::commands::blocking::Blocking;
use crate::commands::connection::Identity;
use crate::commands::once::Once;
use crate::commands::plan::{Plan, Slots, Step, needs_several_nodes, permit_across};
use crate::commands::pubsub::{Family, Subscriptions};
use crate::commands::watch::Watch;
use crate::commands::{flush, functions, info, queues, settings, slowlog, whole};
use crate::foresight::changes_of;
use crate::gates::{await_pass, gate_for};
use crate::input::{Input, Position};
use crate::kernel::Stream;
use crate::machine::{Ask, GIVEN_UP, Keys, Routes};
use crate::output::{IDLE_BYTES, Output, Wanted};
use crate::pipeline::{OVERHEAD_BYTES, Pipeline};
use crate::replies::{self, OK, mistake, not_available};
use crate::request::{Kind, Origin, Request};
use crate::{Proxy, any_node};
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use scatterback_client::{Command, Error};
use scatterback_protocol::Time;
use scatterback_resp::parser::{Parsed, Parser, REQUEST_BYTES_MAX};
use scatterback_resp::shape::Split;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::{Command as Entry, Does, Role, Trait, not_in_transaction};
use smallvec::SmallVec;
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Until it has authenticated, a client is allowed what a node would allow it.
const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;
pub const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(10);
/// For TLS's farewell.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a connection that has ended is checked for replies that have not arrived.
const LINGER_POLL: Duration = Duration::from_millis(20);
/// A proxy that stops gives a client so long to read its last replies and close.
const TIME_TO_READ: Duration = Duration::from_secs(1);

pub const DISMISSED: &str = "its client has hung up while it waited, and the proxy is short of room, so no later command is run";

const AFTER_DOUBT: &str =
    "ERR this command was not run, since an earlier one of this connection is in doubt";

/// The reply, or None if the pipeline gives it later.
type Dispatched = Result<Option<Vec<u8>>, Error>;

struct Session {
    proxy: Rc<Proxy>,
    client: Rc<Client>,
    pipeline: Rc<Pipeline>,
    input: Rc<Input>,
    read_bytes: usize,
    /// So many had been sent when a request last timed out.
    bytes_behind_timeout: usize,
    identity: Identity,
    transaction: Option<Transaction>,
    watch: Option<Watch>,
    subscriptions: Subscriptions,
    requests_as_unauthenticated: u8,
    /// The closes that came before the last read have all been noted.
    has_looked: bool,
    /// The present request is all that the last read has brought.
    has_come_alone: bool,
    /// By when it must have authenticated.
    authenticate_by: Instant,
}

struct Transaction {
    /// None once a command could not be queued, so that none may run.
    plan: Option<Plan>,
    charge: Charge,
}

/// Returns when the connection has ended. Commands that have begun are still carried out, unless they
/// turn out to be late.
pub async fn serve(proxy: Rc<Proxy>, pipeline: Rc<Pipeline>, stream: Box<dyn Stream>) {
    let linger_max = proxy.cluster.timeout;
    let (reader, mut writer) = tokio::io::split(stream);
    let (seat, output) = (&pipeline.host, &pipeline.host.output);
    let (client, input) = (output.client().clone(), Input::new(reader, &pipeline));
    let mut session = Session {
        input: input.clone(),
        read_bytes: 0,
        bytes_behind_timeout: 0,
        identity: Identity::new(&proxy.cluster, &client),
        transaction: None,
        watch: None,
        subscriptions: Subscriptions::new(&client, &pipeline),
        requests_as_unauthenticated: 0,
        has_looked: false,
        has_come_alone: false,
        authenticate_by: Instant::now() + UNAUTHENTICATED_TIMEOUT,
        proxy: proxy.clone(),
        client: client.clone(),
        pipeline: pipeline.clone(),
    };
    let converse = async {
        {
            let mut reading = pin!(session.read_requests());
            poll_fn(|context| {
                let poll = reading.as_mut().poll(context);
                pipeline.send_gathered();
                poll
            })
            .await;
        }
        // That ends its subscriptions and its watch.
        drop(session);
        pipeline.pass(u64::MAX);
        // A client may read no reply until it has written all of its pipeline.
        let mut hang_up = Box::pin(input.clone().discard().fuse());
        let all_sent = || output.until(Output::is_all_sent);
        tokio::select! {
            biased;
            () = all_sent() => {}
            () = &mut hang_up => all_sent().await,
        }
        Some(hang_up).filter(|it| !it.is_terminated() && !client.killed.is_set())
    };
    let time = || seat.cluster.time();
    let last_sent = Cell::new(Time(0));
    let after_each = |began| {
        last_sent.set(began);
        pipeline.note_progress(began)
    };
    let hang_up = tokio::select! {
        biased;
        hang_up = converse => hang_up,
        () = output.write_to(&mut writer, time, after_each) => None,
        () = client.killed.wait() => None,
    };
    pipeline.end_input();
    // The first look may find a sign of life. For the second, the connection has ended.
    let look = || (!output.is_all_answered()).then(|| pipeline.look());
    look();
    let tcp = seat.take_socket().filter(|_| seat.is_tcp);
    look();
    let is_stopping = client.ending.is_only_stopping();
    let is_behind = is_stopping && tcp.as_ref().is_some_and(|it| it.unacknowledged_bytes() > 0);
    seat.has_hung_up.set();
    client.kill();
    output.discard();
    proxy.hall.await_exit().await;
    let _ = timeout(CLOSE_TIMEOUT, writer.shutdown()).await;
    // A closed socket answers further requests with a reset, and drops the replies that it has not
    // yet sent. After a reset, a library may also drop those that it has not read, and send their requests again.
    if let (Some(hang_up), Some(socket)) = (hang_up, tcp) {
        let all_arrived = async {
            while socket.unacknowledged_bytes() > 0 {
                sleep(LINGER_POLL).await;
            }
            if is_stopping {
                let arrived = if is_behind { time() } else { last_sent.get() };
                sleep(TIME_TO_READ.saturating_sub(time() - arrived)).await;
            }
        };
        tokio::select! {
            () = hang_up => {}
            _ = timeout(linger_max, all_arrived) => {}
        }
    }
}

impl Session {
    async fn read_requests(&mut self) {
        let (mut buffer, mut parser) = (Vec::new(), Parser::default());
        let mut charge = Charge::new(&self.client, 0);
        let (input, mut request) = (self.input.clone(), 0);
        while let Some(mut arrived) = self.read(&mut buffer).await {
            self.proxy.has_input.notify_one();
            charge.set(buffer.capacity());
            let mut start = 0;
            self.has_looked = false;
            loop {
                let may_write = self.identity.role > Some(Role::ReadOnly);
                if !self.output().has_room() {
                    let at = Position {
                        rest: &buffer[start..],
                        parser: &parser,
                        request,
                        may_write,
                    };
                    (input.beside(at, Box::pin(self.output().until(Output::has_room)))).await;
                    if self.client.is_dismissed.is_set() {
                        self.output().want(Wanted::All);
                        return self.answer(Err(Error::NoEffect(DISMISSED.into())));
                    }
                    arrived = Instant::now();
                }
                self.hear_of_timeout();
                let parsed = parser.parse(&mut buffer[start..]);
                start += parser.take_discarded();
                let request_bytes = match parsed {
                    Ok(Parsed::Incomplete) => buffer.len() - start,
                    _ => parser.extent(),
                };
                let at = Position {
                    rest: &buffer[start..],
                    parser: &parser,
                    request,
                    may_write,
                };
                let held = |client: &Client| client.bytes() - charge.bytes() + request_bytes;
                if self.proxy.clients.must_wait(held(&self.client)) {
                    input.beside(at, Box::pin(self.await_memory(held))).await;
                }
                let is_whole = !matches!(parsed, Ok(Parsed::Incomplete));
                if self.identity.role.is_none() && !self.admit_unauthenticated(&parser, is_whole) {
                    return self.answer(Err(mistake(
                        "NOAUTH too much was sent before authentication",
                    )));
                }
                match parsed {
                    Ok(Parsed::Incomplete) => break,
                    Ok(Parsed::Request) => {
                        let ranges = parser.arguments().iter();
                        let args: SmallVec<[&[u8]; 8]> =
                            ranges.map(|it| &at.rest[it.clone()]).collect();
                        self.has_come_alone = request_bytes == buffer.len();
                        if start + request_bytes < buffer.len() {
                            self.pipeline.gather();
                        }
                        if !args.is_empty() {
                            let dispatched =
                                input.beside(at, self.dispatch(&args, &mut arrived)).await;
                            self.answer(dispatched);
                        }
                    }
                    Ok(Parsed::Oversized) => {
                        if parser.is_watch() {
                            let slot = self.watch.as_ref().map(|watch| watch.slot);
                            self.watch = Some(Watch::lost(slot.unwrap_or_default()));
                        }
                        let error = self.spoil(mistake("ERR the request is too large"));
                        self.answer(Err(error));
                    }
                    Err(malformed) => {
                        return self
                            .answer(Err(mistake(format!("ERR Protocol error: {malformed}"))));
                    }
                }
                (start, request) = (start + parser.finish(), request + 1);
                if self.transaction.is_none() {
                    input.pass(request);
                }
                if self.client.ending.drops_input() {
                    return;
                }
                // The next request may wait long, and a large one would be held twice meanwhile.
                if start < buffer.len() && request_bytes > buffer.capacity() / 2 {
                    (buffer, start) = (buffer[start..].to_vec(), 0);
                    charge.set(buffer.capacity());
                }
            }
            self.pipeline.send_gathered();
            if start > 0 && !self.client.ending.may_read_on() {
                return;
            }
            buffer.drain(..start);
            if buffer.is_empty() {
                buffer.shrink_to(IDLE_BYTES);
                charge.set(0);
            }
        }
    }

    fn output(&self) -> &Output {
        &self.pipeline.host.output
    }

    /// Waits until memory is no longer short, or this client holds little of it.
    async fn await_memory(&self, held: impl Fn(&Client) -> usize) {
        let must_wait = || self.proxy.clients.must_wait(held(&self.client));
        while must_wait() && !self.client.ending.is_set() {
            tokio::select! {
                () = self.proxy.clients.await_relief() => {}
                () = self.output().until(|_| !must_wait()) => {}
                () = self.client.ending.wait() => {}
            }
        }
    }

    /// Returns when all earlier commands are answered. It fails if the client is killed before that.
    async fn await_turn(&self) -> Result<(), Error> {
        self.output().until(Output::is_all_answered).await;
        match self.client.is_dismissed.is_set() || !self.output().is_all_answered() {
            true => Err(Error::NoEffect("its client has hung up".into())),
            false => Ok(()),
        }
    }

    async fn await_departed(&self, origin: Origin) -> Result<(), Error> {
        let wait = self.pipeline.await_departed(origin, (None, Keys::any()));
        self.client.unless_dismissed(pin!(wait)).await
    }

    async fn read(&mut self, buffer: &mut Vec<u8>) -> Option<Instant> {
        let (begun, read_bytes) = (buffer.len(), self.read_bytes);
        (self.output()).note_input_taken(read_bytes - begun, || {
            read_bytes + self.input.backlog_bytes()
        });
        let awaits_exec = &self.client.ending.awaits_exec;
        awaits_exec.set(self.transaction.is_some() || self.watch.is_some());
        let read = self.input.read(buffer, &self.client);
        let arrived = match self.identity.role {
            Some(_) => read.await,
            None => timeout_at(self.authenticate_by, read).await.ok()?,
        };
        awaits_exec.set(false);
        self.read_bytes += buffer.len() - begun;
        let (failures, has_waited) = (&self.pipeline.failures, self.input.has_waited.get());
        (failures.has_new_timeout).update(|it| it && !has_waited);
        (failures.is_input_behind)
            .update(|it| it && !has_waited && read_bytes < self.bytes_behind_timeout);
        if begun == 0 && self.transaction.is_none() && self.input.has_waited.get() {
            self.output().note_fresh_input();
        }
        arrived
    }

    #[inline]
    fn hear_of_timeout(&mut self) {
        if self.pipeline.failures.has_new_timeout.take() {
            self.bytes_behind_timeout = self.read_bytes + self.input.backlog_bytes();
            self.pipeline.failures.is_input_behind.set(true);
        }
    }

    fn admit_unauthenticated(&mut self, parser: &Parser, is_whole: bool) -> bool {
        self.requests_as_unauthenticated += u8::from(is_whole);
        self.requests_as_unauthenticated <= UNAUTHENTICATED_REQUESTS_MAX
            && parser.extent() <= UNAUTHENTICATED_BYTES_MAX
            && !parser.is_oversized()
    }

    fn answer(&self, dispatched: Dispatched) {
        if let Some(result) = dispatched.transpose() {
            self.output()
                .push(&replies::of(result, &self.proxy.cluster));
        }
    }

    /// The time for which a command blocks does not count toward the timeout of those behind it, so
    /// it renews `arrived`.
    async fn dispatch(&mut self, args: Args<'_>, arrived: &mut Instant) -> Dispatched {
        self.proxy.cluster.counters().commands.add(1);
        let entry = self.admit(args).map_err(|error| self.spoil(error))?;
        self.client.note_command(entry, *arrived);
        let (name, mut caller) = (Keyword::new(args[0]), self.identity.caller);
        let (name, is_in_transaction) = (name.as_str(), self.transaction.is_some());
        let slots = Slots::of(entry, args);
        if self.output().is_all_answered()
            && let Some(to) = gate_for(
                &self.proxy.cluster,
                (entry, name, &slots),
                is_in_transaction,
            )
        {
            match self.proxy.cluster.gates.enter(to) {
                Ok(pass) => _ = self.output().pass.replace(Some(pass)),
                Err(pass) => {
                    self.has_looked = false;
                    Box::pin(await_pass(&self.pipeline, pass)).await?
                }
            }
        }
        caller.is_deep = self.output().is_deep();
        let may_write = entry.writes || is_in_transaction || !entry.fits_transaction();
        let hang_ups = &self.proxy.cluster.hang_ups;
        if may_write && !std::mem::replace(&mut self.has_looked, true) {
            hang_ups.look();
        }
        let mut ask = self.pipeline.ask(self.output().next_place(), may_write);
        // Another thread may just have given this client's close a lower number, which the write must go by.
        while may_write && hang_ups.take_mail() {
            ask = self.pipeline.ask(ask.place, may_write);
        }
        let origin = Origin {
            caller,
            arrived: *arrived,
            client: Some(ask),
        };
        let is_plain = !is_in_transaction
            && (caller.resp3 || self.subscriptions.is_empty())
            && entry.fits_transaction()
            && entry.timeout.is_none()
            && !entry.is_script()
            && !entry.publishes();
        if is_plain && let Slots::One(slot) = slots {
            return self.submit(slot, (entry, args), entry.writes, origin);
        }
        // The rest would make every connection's future large, as its rare steps would make this one.
        let dispatched = Box::pin(self.dispatch_other(entry, name, args, origin)).await;
        if entry.timeout.is_some() {
            *arrived = Instant::now();
        }
        dispatched
    }

    #[inline]
    fn submit(
        &self,
        slot: Slot,
        (entry, args): (&Entry, Args),
        writes: bool,
        origin: Origin,
    ) -> Dispatched {
        let keys = Keys::of(entry.keys_in(args).take_while(|_| writes));
        let command = Command::from_words(args);
        self.output().reserve(command.bytes() + OVERHEAD_BYTES);
        self.pipeline.submit(slot, keys, command, origin);
        Ok(None)
    }

    /// The nodes check the role again, for all that reaches them.
    fn admit(&mut self, args: Args) -> Result<&'static Entry, Error> {
        let entry = Entry::find(args).map_err(|text| {
            // A web page can make a browser post to this port. What follows must not be run.
            if matches!(Keyword::new(args[0]).as_str(), "post" | "host:") {
                self.client.ending.set();
            }
            mistake(text)
        })?;
        entry.permit(args, self.identity.role).map_err(mistake)?;
        Ok(entry)
    }

    async fn dispatch_other(
        &mut self,
        entry: &'static Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        if name == "exec" || entry.publishes() || entry.is_script() {
            self.output().put_messages_behind_next();
        }
        if matches!(name, "wait" | "waitaof") {
            self.await_turn().await?;
            // The doubt never ends, so no later `WAIT` on this connection could be answered either.
            if self.output().has_doubt() {
                self.client.ending.set();
                return Err(mistake(AFTER_DOUBT));
            }
        }
        let is_subscriber = !origin.caller.resp3 && !self.subscriptions.is_empty();
        let reply = match (name, &args[1..]) {
            ("quit", _) => {
                let has_left = Box::pin(self.subscriptions.reset(&self.proxy.hub)).await;
                self.client.ending.set();
                if has_left { OK.to_vec() } else { Vec::new() }
            }
            ("reset", _) => Box::pin(self.reset()).await,
            ("ping", [] | [_]) if is_subscriber => replies::build(false, |reply| {
                reply.bulks(&[b"pong", args.get(1).copied().unwrap_or_default()])
            }),
            _ if is_subscriber && !entry.subscribes() => {
                return Err(mistake(format!(
                    "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
                )));
            }
            ("exec", _) => return self.exec(None, origin).await,
            ("once", _) => return Box::pin(self.once(args, origin)).await,
            ("discard", _) => {
                self.transaction
                    .take()
                    .ok_or_else(|| mistake("ERR DISCARD without MULTI"))?;
                self.unwatch()
            }
            _ if entry.is_script() => {
                return self.eval(entry, args, None, origin).await;
            }
            _ if self.transaction.is_some() => self.queue(Step::of(entry, args), name)?,
            ("multi", _) => {
                self.transaction = Some(Transaction {
                    plan: Some(Plan::default()),
                    charge: Charge::new(&self.client, 0),
                });
                OK.to_vec()
            }
            ("unwatch", _) => self.unwatch(),
            ("ping", []) => b"+PONG\r\n".to_vec(),
            ("ping" | "echo", [message]) => replies::build(false, |reply| reply.bulk(message)),
            ("select", [b"0"]) => OK.to_vec(),
            ("client", [reply, mode]) if reply.eq_ignore_ascii_case(b"reply") => {
                let wanted = match Keyword::new(mode).as_str() {
                    "on" => Wanted::All,
                    "off" => Wanted::None,
                    "skip" => Wanted::AfterSkipping(2),
                    _ => return Err(mistake("ERR syntax error")),
                };
                self.output().want(wanted);
                OK.to_vec()
            }
            ("client", _) => Box::pin(self.identity.client(&self.proxy, origin, args)).await?,
            ("cluster", _) => {
                return Err(mistake("ERR This instance has cluster support disabled"));
            }
            _ if entry.has(Trait::Internal) => return Err(not_available(name)),
            _ if name == "watch" || entry.scope == Some(Family::Shard) => {
                return Box::pin(self.run_alone(entry, name, args, origin)).await;
            }
            _ if entry.writes && entry.may_block(args) => {
                self.await_turn().await?;
                let pipeline = self.pipeline.clone();
                let pop = Box::pin(self.run_on_keys(entry, name, args, origin));
                return pipeline.host.unless_gone(pop).await.unwrap_or(Ok(None));
            }
            _ => return self.run_on_keys(entry, name, args, origin).await,
        };
        Ok(Some(reply))
    }

    async fn run_on_keys(
        &mut self,
        entry: &'static Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        let cluster = self.proxy.cluster.clone();
        let is_cut = matches!(entry.split, Some(Split::Values | Split::Sum));
        match Slots::of(entry, args) {
            Slots::None => return Box::pin(self.run_alone(entry, name, args, origin)).await,
            Slots::One(slot) if let Some(blocking) = Blocking::new(entry, slot, args) => {
                self.await_turn().await?;
                let began = Instant::now();
                let end = self.input.await_end(&self.client);
                let end = end.then(|()| self.client.ending.allow_last_try(began));
                return self.end_wait(Box::pin(blocking.run(&cluster, origin, end)).await);
            }
            Slots::Several if entry.may_block(args) => {
                return self.end_wait(Box::pin(self.block_across(entry, args, origin)).await);
            }
            // Cluster libraries cut the others themselves, so those are portable.
            Slots::Several if !is_cut => permit_across(&self.proxy, entry.writes)?,
            Slots::One(_) | Slots::Several => {}
        }
        let plan = Plan::of(Step::of(entry, args), self.writes(entry));
        self.start_plan(plan, origin).await
    }

    fn end_wait(&self, outcome: Dispatched) -> Dispatched {
        let is_pipelined = || !self.has_come_alone || self.input.backlog_bytes() > 0;
        outcome?.map_or_else(
            || self.client.ending.end_wait(is_pipelined()),
            |it| Ok(Some(it)),
        )
    }

    async fn block_across(
        &self,
        entry: &'static Entry,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        let (cluster, client) = (&self.proxy.cluster, &*self.client);
        self.await_turn().await?;
        let mut popped = pin!(async {
            if !queues::is_short_pop(entry, args) {
                permit_across(&self.proxy, entry.writes)?;
            }
            for key in entry.keys_in(args).filter(|_| entry.writes) {
                let change = (Some(Slot::of(key)), Keys::of([key]));
                let wait = pin!(self.pipeline.await_departed(origin, change));
                client.unless_dismissed(wait).await?;
            }
            queues::block_across(entry, args, (cluster, &self.proxy.lines), client, origin).await
        });
        let popped = tokio::select! {
            biased;
            popped = &mut popped => popped,
            () = self.input.await_end(&self.client) => popped.await,
        };
        match popped {
            // An attempt may see the close before the reader does. The wait ends in the same way.
            Err(Error::Server(why)) if why.ends_with(GIVEN_UP) => {
                client.ending.set();
                Ok(None)
            }
            popped => popped,
        }
    }

    async fn run_alone(
        &mut self,
        entry: &Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        self.await_turn().await?;
        let (pipeline, client) = (self.pipeline.clone(), self.client.clone());
        // Its client has sent it without knowing that the write which it announces may be unsaved.
        if entry.publishes() && self.output().has_unseen_doubt() {
            return Err(mistake(AFTER_DOUBT));
        }
        // These have no keys, so no master can tell whether they are late.
        let ask = ask_of(origin);
        let is_setting = entry.does(args.get(1).copied()) == Some(Does::Configures);
        let is_undatable = is_setting || entry.publishes();
        if entry.flushes() {
            self.await_departed(origin).await?;
        } else if is_setting {
            pipeline.clear_undatable(ask, origin.arrived).await?;
        } else if is_undatable && pipeline.has_timed_out(ask) && self.output().is_awaited() {
            pipeline.confirm(ask, origin.arrived).await?;
        }
        tokio::select! {
            biased;
            () = pipeline.await_timeout(ask), if is_undatable => {}
            dispatched = self.run_in_turn(entry, name, args, origin) => return dispatched,
            () = client.is_dismissed.wait() => {}
        }
        if entry.flushes() {
            flush::stop(&self.proxy.cluster, origin);
        }
        Err(Error::Unknown(GIVEN_UP.into()))
    }

    async fn run_in_turn(
        &mut self,
        entry: &Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        let proxy = self.proxy.clone();
        let (cluster, subcommand) = (
            &*proxy.cluster,
            Keyword::new(args.get(1).copied().unwrap_or_default()),
        );
        let family = entry.scope.unwrap_or(Family::Channel);
        let ask = async |kind| {
            let slot = any_node::slot(cluster, origin).await?;
            Request::new(slot, kind, &Command::from_words(args))
                .run(cluster, origin)
                .await
        };
        let question = || any_node::question(cluster, origin, Command::from_words(args));
        let reply = match name {
            "auth" => self.identity.auth(cluster, origin, args).await,
            "hello" => {
                let reply = self.identity.hello(cluster, origin, args).await;
                self.subscriptions.set_resp3(self.identity.caller.resp3);
                reply
            }
            "watch" => self.watch(entry, args, origin).await,
            "subscribe" | "psubscribe" | "ssubscribe" => {
                self.subscriptions
                    .subscribe(&proxy.hub, origin, family, &args[1..])
                    .await?;
                Ok(Vec::new())
            }
            "unsubscribe" | "punsubscribe" | "sunsubscribe" => {
                self.subscriptions
                    .unsubscribe(&proxy.hub, origin.caller, family, &args[1..])
                    .await;
                Ok(Vec::new())
            }
            _ if entry.publishes() => {
                let demand = (Kind::Question, &[Slot::of(args[1])][..], origin);
                let (failures, hub) = (&self.pipeline.failures, &proxy.hub);
                (failures.in_turn(cluster, demand, hub.publish(origin, family, args))).await
            }
            "pubsub" => proxy.hub.pubsub(origin, args).await,
            "script" => cluster.common.scripts.script(cluster, origin, args).await,
            "function" => {
                functions::function(
                    &self.pipeline,
                    &cluster.common.scripts,
                    origin,
                    (entry, args),
                )
                .await
            }
            "info" => Ok(info::info(&proxy, origin, args).await),
            "dbsize" => whole::dbsize(cluster, origin).await,
            "keys" => whole::keys(cluster, &self.client, origin, args).await,
            "scan" => whole::scan(cluster, origin, args).await,
            "randomkey" => whole::random_key(cluster, origin).await,
            _ if entry.flushes() => flush::flush(&self.pipeline, origin, args).await,
            "config" if subcommand.as_str() == "set" => {
                settings::set(&self.pipeline, origin, args).await
            }
            "config" if subcommand.as_str() == "resetstat" => {
                let reply = whole::tell_all(cluster, origin, args).await;
                proxy.common.sums.forget();
                reply
            }
            "slowlog" => slowlog::slowlog(cluster, origin, args).await,
            "command" | "config" => question().await,
            _ if entry.fits_transaction() && self.writes(entry) => ask(Kind::WriteAnywhere).await,
            _ if entry.fits_transaction() => question().await,
            // It might change the state of a link that other clients share.
            _ => Err(not_available(name)),
        };
        reply.map(Some)
    }

    /// A read-only user may run `EVAL` but not `ONCE`. [`Self::eval`] keeps its scripts from writing.
    fn writes(&self, entry: &Entry) -> bool {
        entry.writes && self.identity.role > Some(Role::ReadOnly)
    }

    /// A client's own `ONCE` is sent under the name that the client has chosen.
    async fn once(&mut self, args: Args<'_>, origin: Origin) -> Dispatched {
        let (once, wrapped) = Once::parse(args).map_err(|error| self.spoil(error))?;
        let entry = self.admit(wrapped).map_err(|error| self.spoil(error))?;
        let name = entry.name();
        if name.as_str() == "exec" {
            self.output().put_messages_behind_next();
            return self.exec(Some(once), origin).await;
        } else if self.transaction.is_some() {
            return Err(self.spoil(mistake(not_in_transaction(args))));
        }
        Once::check(entry, wrapped)?;
        if entry.is_script() {
            self.output().put_messages_behind_next();
            return self.eval(entry, wrapped, Some(once), origin).await;
        }
        let plan = Plan::of(Step::of(entry, wrapped), entry.writes);
        self.run_plan(plan, Some(once), origin).await
    }

    async fn watch(
        &mut self,
        entry: &Entry,
        args: Args<'_>,
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let cluster = &self.proxy.cluster;
        let slot = self
            .watch
            .as_ref()
            .map_or(Slot::of(args[1]), |watch| watch.slot);
        let earlier = self.watch.replace(Watch::lost(slot));
        let mut slots = Vec::from_iter(entry.keys_in(args).map(Slot::of));
        slots.sort_unstable();
        let watch = Watch::extend(earlier, cluster, origin, &args[1..]);
        let (failures, demand) = (&self.pipeline.failures, (Kind::Read, &slots[..], origin));
        self.watch = Some(failures.in_turn(&**cluster, demand, watch).await?);
        Ok(OK.to_vec())
    }

    fn unwatch(&mut self) -> Vec<u8> {
        if let Some(watch) = self.watch.take() {
            watch.end(&self.proxy.cluster);
        }
        OK.to_vec()
    }

    fn queue(&mut self, step: Step, name: &str) -> Result<Vec<u8>, Error> {
        let Step { entry, args, .. } = step;
        if !entry.fits_transaction() && name != "unwatch" || needs_several_nodes(name, args) {
            return Err(self.spoil(mistake(not_in_transaction(args))));
        }
        if let ("script", [_, load, text]) = (name, args)
            && load.eq_ignore_ascii_case(b"load")
        {
            self.proxy.cluster.common.scripts.remember(text);
        }
        let writes = self.writes(entry);
        if let Some(Transaction {
            plan: Some(plan),
            charge,
        }) = &mut self.transaction
        {
            let added = match Slots::of(entry, args) {
                Slots::Several => permit_across(&self.proxy, writes),
                Slots::None | Slots::One(_) => Ok(()),
            };
            plan.add(step, writes);
            if writes {
                changes_of(entry, args, &mut |change| self.input.note_queued(change));
            }
            charge.set(plan.bytes());
            let fits = plan.bytes() <= REQUEST_BYTES_MAX;
            let fits = fits
                .then_some(())
                .ok_or_else(|| mistake("ERR the transaction is too large"));
            added.and(fits).map_err(|error| self.spoil(error))?;
        }
        Ok(b"+QUEUED\r\n".to_vec())
    }

    async fn exec(&mut self, once: Option<Once>, origin: Origin) -> Dispatched {
        let transaction = self
            .transaction
            .take()
            .ok_or_else(|| mistake("ERR EXEC without MULTI"))?;
        let watch = self.watch.take();
        let aborted = || mistake("EXECABORT Transaction discarded because of previous errors.");
        let mut plan = transaction.plan.ok_or_else(aborted)?;
        drop(transaction.charge);
        if once.is_none() && watch.as_ref().is_some_and(Watch::is_lost) {
            return Ok(Some(replies::build(origin.caller.resp3, |it| {
                it.null_array()
            })));
        }
        watch
            .into_iter()
            .for_each(|it| plan.guard_by(it, &self.proxy));
        self.run_plan(plan, once, origin).await
    }

    async fn run_plan(&mut self, mut plan: Plan, once: Option<Once>, origin: Origin) -> Dispatched {
        once.map_or(Ok(()), |it| plan.name(it))?;
        if plan.is_across() {
            permit_across(&self.proxy, plan.changes_keys())?;
        }
        self.start_plan(plan, origin).await
    }

    async fn start_plan(&mut self, mut plan: Plan, mut origin: Origin) -> Dispatched {
        let (slots, bytes) = (plan.slots(), plan.bytes());
        origin.caller.may_publish = plan.may_publish();
        let uses_any_key = plan.uses_any_key();
        let scripting = (uses_any_key && !slots.is_empty()).then(|| self.pipeline.begin_script());
        if origin.caller.may_publish
            || plan.has_function
            || slots.is_empty()
            || uses_any_key && plan.is_across()
        {
            self.await_turn().await?;
        }
        let follows_doubt = self.output().has_unseen_doubt();
        if follows_doubt && plan.may_publish_at_once() {
            return Err(plan.fail(&self.pipeline, mistake(AFTER_DOUBT)));
        } else if follows_doubt || !self.output().is_all_answered() {
            plan.run_behind(self.output().next_place());
        }
        let (is_indivisible, writes_anywhere) = (plan.withholds(), plan.changes_keys());
        let run = Box::pin(plan.run(self.proxy.clone(), self.pipeline.clone(), origin));
        if slots.is_empty() {
            if writes_anywhere {
                self.await_departed(origin).await?;
            }
            return self.client.unless_dismissed(run).await.map(Some);
        }
        let run = run.inspect(|_| drop(scripting));
        (self.pipeline).run_job((ask_of(origin), bytes), slots, is_indivisible, run);
        if uses_any_key {
            self.pipeline.await_script().await;
        }
        Ok(None)
    }

    /// Makes sure that the open transaction, if there is one, does not run without a command that
    /// was meant for it.
    fn spoil(&mut self, error: Error) -> Error {
        if let Some(transaction) = &mut self.transaction {
            transaction.plan = None;
            transaction.charge.set(0);
        }
        error
    }

    async fn reset(&mut self) -> Vec<u8> {
        self.output().want(Wanted::All);
        self.output().until(Output::is_all_answered).await;
        self.unwatch();
        self.transaction = None;
        if !self.subscriptions.reset(&self.proxy.hub).await {
            return Vec::new();
        }
        self.identity = Identity::new(&self.proxy.cluster, &self.client);
        self.requests_as_unauthenticated = 0;
        self.authenticate_by = Instant::now() + UNAUTHENTICATED_TIMEOUT;
        b"+RESET\r\n".to_vec()
    }
}

fn ask_of(origin: Origin) -> Ask {
    origin.client.expect("a session's commands have a client")
}
