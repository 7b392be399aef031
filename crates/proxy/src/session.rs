//! One client's connection: reads its requests, and decides how each is run.
//!
//! A command on keys goes into the [`Pipeline`], and the next is read at once. A command that waits
//! alone, such as `SCAN`, `WATCH` or `BLPOP`, begins when all earlier ones are answered, and later
//! ones begin after it. A script or a transaction that may publish also waits for the earlier ones, so
//! that its messages overtake none. If a script does not look as if it did, only its messages wait.

mod waits;

use crate::clients::{Charge, Client};
use crate::commands::blocking::Blocking;
use crate::commands::connection::{Identity, NOT_AUTHENTICATED};
use crate::commands::plan::{self, CROSS_SLOT, Plan, Slots};
use crate::commands::pubsub::{Family, Subscriptions, may_publish};
use crate::commands::rename::Rename;
use crate::commands::watch::Watch;
use crate::commands::{info, queues, whole};
use crate::hang_up::{
    HANG_UP_POLL, PATIENCE_MIN, give_up_if_held_up, give_up_once_gone, has_reset_after_long_wait,
    judge_before_replying, judge_hang_up, look_for_hang_up, note_hang_up, only_ends_input,
    suspect_late_hang_up,
};
use crate::input::Input;
use crate::left_behind::{Scope, Scopes};
use crate::look_ahead::Position;
use crate::output::{Output, Wanted};
use crate::pipeline::{Pipeline, SILENCE_MIN};
use crate::replies::{self, OK, mistake};
use crate::request::{Kind, Origin, Request};
use crate::{Proxy, any_node, arrival};
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use scatterback_client::routing::Stream;
use scatterback_client::{Command, Error};
use scatterback_commands::{Command as Entry, Role, not_in_transaction};
use scatterback_resp::parser::{Parsed, Parser, REQUEST_BYTES_MAX};
use scatterback_resp::shape::Split;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use scatterback_runtime::{has_gone, has_hung_up, unacknowledged_bytes};
use smallvec::{SmallVec, smallvec};
use std::os::fd::RawFd;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Until it has authenticated, a client is allowed what a node would allow it.
const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;
pub const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(10);
/// For TLS's farewell.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a connection that has ended is checked for replies that have not arrived.
const LINGER_POLL: Duration = Duration::from_millis(20);
/// After so long without a reply, a close that is behind unread requests is looked for. That is done
/// after [`SILENCE_MIN`] only if the socket is backed up, since the pause can stop a client that half-closes.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// How long a reset may take to come back.
const RESET_WAIT: Duration = Duration::from_millis(100);

const NOT_READING: &str = "its client has hung up, and held up others by leaving its replies unread, so no later command is run";

/// The reply, or None if the pipeline gives it later.
type Dispatched = Result<Option<Vec<u8>>, Error>;

struct Session {
    proxy: Rc<Proxy>,
    client: Rc<Client>,
    pipeline: Rc<Pipeline>,
    input: Rc<Input>,
    socket: RawFd,
    tcp: Option<RawFd>,
    identity: Identity,
    transaction: Option<Transaction>,
    watch: Option<Watch>,
    subscriptions: Subscriptions,
    requests_as_unauthenticated: u8,
    /// After a pause of the proxy, for the first write of the last read.
    pulses_to_wait: u8,
    /// By when it must have authenticated.
    authenticate_by: Instant,
}

struct Transaction {
    /// None once a command could not be queued, so that none may run.
    plan: Option<Plan>,
    charge: Charge,
}

/// Returns when the connection has ended. Commands that have begun are still carried out, unless
/// the client has given up. `socket` is beneath the stream, and so is `tcp` unless it is a Unix socket.
pub async fn serve(
    proxy: Rc<Proxy>,
    pipeline: Rc<Pipeline>,
    stream: impl Stream + 'static,
    socket: RawFd,
    tcp: Option<RawFd>,
) {
    let linger_max = proxy.cluster.timeout;
    let (reader, mut writer) = tokio::io::split(stream);
    let (cluster, client) = (proxy.cluster.clone(), pipeline.output.client().clone());
    let input = Input::new(reader, &pipeline);
    let mut session = Session {
        input: input.clone(),
        socket,
        tcp,
        identity: Identity::new(&proxy.cluster, &client),
        transaction: None,
        watch: None,
        subscriptions: Subscriptions::new(&client, &pipeline),
        requests_as_unauthenticated: 0,
        pulses_to_wait: 0,
        authenticate_by: Instant::now() + UNAUTHENTICATED_TIMEOUT,
        proxy,
        client: client.clone(),
        pipeline: pipeline.clone(),
    };
    let converse = async {
        session.read_requests().await;
        if pipeline.is_stopped_for_not_reading.get() {
            pipeline.output.want(Wanted::All);
            session.answer(Err(Error::NoEffect(NOT_READING.into())));
        }
        // That ends its subscriptions and its watch.
        drop(session);
        input.abandon();
        // A client may read no reply until it has written all of its pipeline.
        let mut hang_up = Box::pin(input.clone().discard().fuse());
        let all_sent = || pipeline.output.until(Output::is_all_sent);
        tokio::select! {
            biased;
            () = all_sent() => {}
            () = &mut hang_up => all_sent().await,
        }
        Some(hang_up).filter(|it| !it.is_terminated() && !client.killed.is_set())
    };
    let hang_up = tokio::select! {
        biased;
        hang_up = converse => hang_up,
        _ = pipeline.output.write_to(&mut writer, || judge_before_replying(&pipeline, tcp)) => None,
        () = client.killed.wait() => None,
        never = give_up_once_gone(&pipeline, socket, tcp.is_some()) => never,
        never = input.ignore_unless_writer() => never,
    };
    input.abandon();
    pipeline.leave_behind();
    cluster.closes.forget(client.id);
    if *client.may_have_left.borrow() || client.is_suspected.is_set() {
        pipeline.give_up();
    }
    pipeline.is_client_gone.set();
    client.kill();
    pipeline.output.discard();
    if !pipeline.output.is_all_answered() {
        spawn_local(give_up_if_held_up(pipeline));
    }
    let _ = timeout(CLOSE_TIMEOUT, writer.shutdown()).await;
    // A closed socket answers further requests with a reset, and drops the replies that it has not
    // yet sent.
    if let (Some(hang_up), Some(socket)) = (hang_up, tcp) {
        let all_arrived = async {
            while unacknowledged_bytes(socket) > 0 {
                sleep(LINGER_POLL).await;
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
        let (mut idle_since, mut number, input) = (Instant::now(), 0, self.input.clone());
        let mut last_read = idle_since;
        while self.read(&mut buffer).await {
            self.proxy.has_input.notify_one();
            let cluster = &self.proxy.cluster;
            cluster.pauses.look(&cluster.closes);
            self.pulses_to_wait = cluster.pauses.pulses_to_wait(self.client.id);
            charge.set(buffer.capacity());
            let (mut arrived, mut start) = (Instant::now(), 0);
            last_read = arrived;
            // A read that has waited vouches for when its first request was sent, but not for the rest.
            let mut requests_before_look = Some(u8::from(input.has_waited.get()));
            loop {
                let may_write = self.identity.role > Some(Role::ReadOnly);
                if !self.pipeline.output.has_room() {
                    let room = Box::pin(self.await_output(Output::has_room));
                    input
                        .beside(
                            Position::new(&buffer[start..], &parser, number, may_write),
                            room,
                        )
                        .await;
                    if self.client.has_given_up.is_set() {
                        return;
                    }
                    arrived = Instant::now();
                }
                let parsed = parser.parse(&mut buffer[start..]);
                start += parser.take_discarded();
                let request_bytes = match parsed {
                    Ok(Parsed::Incomplete) => buffer.len() - start,
                    _ => parser.extent(),
                };
                let held = |client: &Client| client.bytes() - charge.bytes() + request_bytes;
                if self.proxy.clients.must_wait(held(&self.client)) {
                    let memory = Box::pin(self.await_memory(held));
                    input
                        .beside(
                            Position::new(&buffer[start..], &parser, number, may_write),
                            memory,
                        )
                        .await;
                }
                let is_whole = !matches!(parsed, Ok(Parsed::Incomplete));
                if self.identity.role.is_none() && !self.admit_unauthenticated(&parser, is_whole) {
                    return self.answer(Err(mistake(
                        "NOAUTH too much was sent before authentication",
                    )));
                }
                if is_whole {
                    if requests_before_look == Some(0) {
                        self.pipeline.is_ahead_of_poll.set(true);
                    }
                    requests_before_look = requests_before_look.and_then(|it| it.checked_sub(1));
                }
                match parsed {
                    Ok(Parsed::Incomplete) => break,
                    Ok(Parsed::Request) => {
                        let (ranges, request) = (parser.arguments().iter(), &buffer[start..]);
                        let args: SmallVec<[&[u8]; 8]> =
                            ranges.map(|it| &request[it.clone()]).collect();
                        if !args.is_empty() {
                            let at = Position::new(request, &parser, number, may_write);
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
                (start, number) = (start + parser.finish(), number + 1);
                if self.transaction.is_none() {
                    input.pass(number);
                }
                if self.client.ending.is_set() {
                    return;
                }
            }
            buffer.drain(..start);
            if buffer.is_empty() {
                buffer.shrink_to(crate::link::SPARE_BYTES / 4);
                charge.set(0);
            }
            idle_since = Instant::now();
        }
        // If the last read had to wait, the close has only just come.
        if idle_since.elapsed() >= PATIENCE_MIN / 2 {
            self.pipeline.seen_open_at.set(Some(Instant::now()));
        }
        if !self.client.ending.is_set() {
            if has_reset_after_long_wait(
                &self.pipeline,
                self.socket,
                last_read,
                input.was_reset.get(),
            ) {
                note_hang_up(&self.pipeline, self.socket, true);
            }
            self.note_hang_up(self.pipeline.output.whole_silence());
        }
    }

    fn note_hang_up(&self, waited: Duration) {
        let (sockets, was_reset) = ((self.socket, self.tcp), self.input.was_reset.get());
        judge_hang_up(&self.pipeline, sockets, waited, was_reset);
    }

    /// Nothing is read meanwhile, so only the kernel can tell of a close. One that is still on the
    /// client's machine shows only by the reset that the next reply brings.
    async fn await_output(&self, holds: fn(&Output) -> bool) {
        let (output, mut answered_before_doubt) = (&self.pipeline.output, None);
        let mut poll = PATIENCE_MIN;
        loop {
            let waited = output.whole_silence();
            let is_judged = self.pipeline.has_client_left.is_set();
            let is_over = tokio::select! {
                biased;
                waited = timeout(poll, output.until(holds)) => waited.is_ok(),
                // It must be judged before the next reply, after which more would be taken.
                () = self.pipeline.has_closed.wait(), if !is_judged => {
                    self.note_hang_up(output.whole_silence());
                    false
                }
            };
            poll = HANG_UP_POLL;
            if answered_before_doubt.is_some_and(|it| is_over || it < output.answered()) {
                sleep(RESET_WAIT).await;
                if has_gone(self.socket) {
                    self.pipeline.give_up();
                } else if has_hung_up(self.socket) {
                    self.note_hang_up(output.whole_silence());
                }
                // This pause must not count as the next silence.
                output.restart_silence(output.oldest());
                self.client.may_have_left.send_replace(false);
                answered_before_doubt = None;
            }
            if is_over {
                return;
            }
            if look_for_hang_up(&self.pipeline, self.socket) {
                self.note_hang_up(waited);
            } else if self.tcp.is_some() && !output.has_room() {
                self.pipeline.list_begun_writes();
                let silence = output.whole_silence();
                let is_likely = || output.is_awaited() && arrival::is_backed_up(self.socket);
                if answered_before_doubt.is_none()
                    && (silence >= SILENCE_MAX || silence >= SILENCE_MIN && is_likely())
                {
                    self.client.may_have_left.send_replace(true);
                    answered_before_doubt = Some(output.answered());
                }
            }
        }
    }

    async fn read(&mut self, buffer: &mut Vec<u8>) -> bool {
        let read = self.input.read(buffer, &self.client);
        match self.identity.role {
            Some(_) => read.await,
            None => timeout_at(self.authenticate_by, read)
                .await
                .unwrap_or(false),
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
            self.pipeline
                .output
                .push(&replies::of(result, &self.proxy.cluster));
        }
    }

    /// The time for which a command blocks does not count toward the timeout of those behind it, so
    /// it renews `arrived`.
    async fn dispatch(&mut self, args: Args<'_>, arrived: &mut Instant) -> Dispatched {
        self.proxy.cluster.counters.commands.add(1);
        let entry = self.admit(args).map_err(|error| self.spoil(error))?;
        let (name, mut caller) = (Keyword::new(args[0]), self.identity.caller);
        if self.pulses_to_wait > 0
            && (name.as_str() == "exec" || !self.scopes(entry, args).is_empty())
            && !self.pipeline.has_closed.is_set()
        {
            Box::pin(self.await_head_start()).await?;
        }
        caller.is_deep = self.pipeline.output.is_deep();
        let (name, origin) = (
            name.as_str(),
            Origin {
                caller,
                arrived: *arrived,
                client: Some(self.client.id),
            },
        );
        let is_plain = self.transaction.is_none()
            && (caller.resp3 || self.subscriptions.is_empty())
            && entry.fits_transaction()
            && entry.timeout.is_none()
            && !name.starts_with("eval")
            && name != "spublish";
        if is_plain && let Slots::One(slot) = Slots::of(entry, args) {
            let written = entry.keys_in(args).take_while(|_| entry.writes);
            let scopes = written.map(|key| Scope::key(slot, key)).collect();
            self.pipeline
                .submit(slot, scopes, Command::from_words(args), origin);
            return Ok(None);
        }
        // The rest is rare, and would make every request's future large.
        let dispatched = Box::pin(self.dispatch_other(entry, name, args, origin)).await;
        if entry.timeout.is_some() {
            *arrived = Instant::now();
        }
        dispatched
    }

    /// The nodes check the role again, for all that reaches them.
    fn admit(&mut self, args: Args) -> Result<&'static Entry, Error> {
        let entry = Entry::find_or_explain(args).map_err(|text| {
            // A web page can make a browser post to this port. What follows must not be run.
            if matches!(Keyword::new(args[0]).as_str(), "post" | "host:") {
                self.client.ending.set();
            }
            mistake(text)
        })?;
        match (self.identity.role, entry.role_needed(args)) {
            (None, Some(_)) => Err(mistake(NOT_AUTHENTICATED)),
            (Some(role), Some(needed)) if role < needed => {
                let (role, name) = (role.name(), entry.name());
                Err(mistake(format!(
                    "NOPERM a {role} user has no permissions to run this '{}' command",
                    name.as_str()
                )))
            }
            _ => Ok(entry),
        }
    }

    async fn dispatch_other(
        &mut self,
        entry: &'static Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        if matches!(name, "exec" | "publish" | "spublish") || name.starts_with("eval") {
            self.pipeline.output.put_messages_behind_next();
        }
        let is_subscriber = !origin.caller.resp3 && !self.subscriptions.is_empty();
        let reply = match (name, &args[1..]) {
            ("quit", _) => {
                self.client.ending.set();
                OK.to_vec()
            }
            ("reset", _) => self.reset().await,
            ("ping", [] | [_]) if is_subscriber => replies::build(false, |reply| {
                reply.bulks(&[b"pong", args.get(1).copied().unwrap_or_default()])
            }),
            _ if is_subscriber && !name.ends_with("subscribe") => {
                return Err(mistake(format!(
                    "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
                )));
            }
            ("exec", _) => return self.exec(origin).await,
            ("discard", _) => {
                self.transaction
                    .take()
                    .ok_or_else(|| mistake("ERR DISCARD without MULTI"))?;
                self.unwatch()
            }
            ("eval" | "eval_ro" | "evalsha" | "evalsha_ro", _) => {
                return self.eval(entry, name, args, origin).await;
            }
            _ if self.transaction.is_some() => self.queue(entry, name, args)?,
            ("multi", _) => {
                self.transaction = Some(Transaction {
                    plan: Some(Plan::new(true, self.proxy.config.splits_writes)),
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
                self.pipeline.output.want(wanted);
                OK.to_vec()
            }
            ("client", _) => self.identity.client(&self.proxy, origin, args).await?,
            ("cluster", _) => {
                return Err(mistake("ERR This instance has cluster support disabled"));
            }
            ("once" | "inslots" | "capture", _) => return Err(not_available(name)),
            ("watch" | "spublish" | "ssubscribe" | "sunsubscribe", _) => {
                return self.run_alone(entry, name, args, origin).await;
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
        mut origin: Origin,
    ) -> Dispatched {
        let (cluster, splits_writes) =
            (self.proxy.cluster.clone(), self.proxy.config.splits_writes);
        origin.caller.may_publish = may_publish(args);
        let scopes = self.scopes(entry, args);
        match Slots::of(entry, args) {
            Slots::None => return self.run_alone(entry, name, args, origin).await,
            Slots::One(slot) => {
                if let Some(blocking) = Blocking::new(entry, slot, args) {
                    // No older write can undo a pop, but one can replace what was moved.
                    let moves = entry.split == Some(Split::Move);
                    self.await_turn_to_write(if moves { &scopes } else { &[] }, origin)
                        .await?;
                    return blocking
                        .run(&cluster, origin, self.input.await_end(&self.client))
                        .await;
                }
                if origin.caller.may_publish {
                    self.await_turn().await?;
                } else if name == "eval" && self.writes(entry) && !self.is_all_answered() {
                    let plan = Plan::around_script(entry, args)?;
                    return self.run_plan(plan, None, origin).await;
                }
                let command = Command::from_words(args);
                let (bytes, kind) = (command.bytes(), Kind::of(self.writes(entry)));
                let run = async move {
                    Request::new(slot, kind, &command)
                        .run(&cluster, origin)
                        .await
                };
                self.pipeline
                    .submit_job(vec![(slot, scopes)], (bytes, origin.arrived), false, run);
            }
            Slots::Several if entry.split == Some(Split::Rename) => {
                splits_writes.then_some(()).ok_or_else(plan::needs_flag)?;
                let (from, to) = (args[1].to_vec(), args[2].to_vec());
                let slots = [0, 1].map(|at| (Slot::of(args[at + 1]), smallvec![scopes[at]]));
                let bytes = from.len() + to.len();
                let rename = Rename {
                    from,
                    to,
                    replaces: name == "rename",
                };
                self.pipeline.submit_job(
                    slots.into(),
                    (bytes, origin.arrived),
                    false,
                    rename.run(cluster, origin),
                );
            }
            Slots::Several
                if entry.split == Some(Split::PopFirst)
                    && entry.keys_in(args).count() <= queues::LISTS_MAX =>
            {
                self.await_turn().await?;
                let mut popped = pin!(queues::pop_first(
                    entry,
                    args,
                    &cluster,
                    &self.client,
                    origin
                ));
                return tokio::select! {
                    biased;
                    popped = &mut popped => popped,
                    () = self.input.await_end(&self.client) => popped.await,
                };
            }
            Slots::Several if entry.split == Some(Split::Move) => {
                splits_writes.then_some(()).ok_or_else(plan::needs_flag)?;
                self.await_turn_to_write(&scopes, origin).await?;
                let shared = (cluster, &self.proxy.lines);
                let client = (self.client.clone(), self.pipeline.hold_detached(scopes));
                let mut moved = pin!(queues::move_element(entry, args, shared, client, origin)?);
                return tokio::select! {
                    biased;
                    moved = &mut moved => moved,
                    () = self.input.await_end(&self.client), if entry.timeout.is_some() => moved.await,
                    never = suspect_late_hang_up(&self.pipeline, self.socket), if entry.timeout.is_none() => never,
                };
            }
            Slots::Several => {
                let mut plan = Plan::new(false, splits_writes);
                plan.add(entry, args, entry.writes)?;
                return self.run_plan(plan, None, origin).await;
            }
        }
        Ok(None)
    }

    async fn run_alone(
        &mut self,
        entry: &Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        self.await_turn_to_write(&self.scopes(entry, args), origin)
            .await?;
        let (pipeline, socket, began) = (self.pipeline.clone(), self.socket, Instant::now());
        tokio::select! {
            biased;
            dispatched = self.run_in_turn(entry, name, args, origin) => {
                // The next command must not begin if the client has given up since the last look.
                if pipeline.seen_open_at.get() > Some(began) && has_hung_up(socket) {
                    note_hang_up(&pipeline, socket, !only_ends_input(&pipeline, socket, began));
                    if self.client.is_suspected.is_set() && (self.tcp.is_some() || has_gone(socket)) {
                        pipeline.give_up();
                    }
                }
                return dispatched;
            }
            () = pipeline.output.client().has_given_up.wait() => {}
            never = suspect_late_hang_up(&pipeline, socket) => never,
        }
        pipeline.withdraw_abandoned();
        if name.starts_with("flush") {
            whole::stop_flush(&self.proxy.cluster, origin);
        }
        Err(Error::Unknown("its client has hung up".into()))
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
        let family = match name {
            "psubscribe" | "punsubscribe" => Family::Pattern,
            "ssubscribe" | "sunsubscribe" | "spublish" => Family::Shard,
            _ => Family::Channel,
        };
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
                    .unsubscribe(origin.caller, family, &args[1..]);
                Ok(Vec::new())
            }
            "publish" | "spublish" => proxy.hub.publish(origin, family, args).await,
            "pubsub" => proxy.hub.pubsub(origin, args).await,
            "script" => proxy.scripts.script(cluster, origin, args).await,
            "info" => Ok(info::info(&proxy, origin, args).await),
            "dbsize" => whole::dbsize(cluster, origin).await,
            "keys" => whole::keys(cluster, &self.client, origin, args).await,
            "scan" => whole::scan(cluster, origin, args).await,
            "randomkey" => whole::random_key(cluster, origin).await,
            "flushall" | "flushdb" => whole::flush(cluster, origin, args).await,
            "config" if subcommand.as_str() == "set" => {
                whole::tell_all(cluster, origin, args).await
            }
            "config" if subcommand.as_str() == "resetstat" => {
                let reply = whole::tell_all(cluster, origin, args).await;
                proxy.sums.forget();
                reply
            }
            "command" | "config" | "slowlog" => question().await,
            _ if entry.fits_transaction() && self.writes(entry) => ask(Kind::WriteAnywhere).await,
            _ if entry.fits_transaction() && name.starts_with("eval") => ask(Kind::Question).await,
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

    fn scopes(&self, entry: &Entry, args: Args) -> Scopes {
        match self.writes(entry) {
            true => Scope::all_of(entry, args),
            false => Scopes::new(),
        }
    }

    fn is_all_answered(&self) -> bool {
        self.pipeline.output.is_all_answered()
    }

    /// A script whose text is known goes as `EVAL`, so that no node need have seen it.
    async fn eval(
        &mut self,
        entry: &'static Entry,
        name: &str,
        args: Args<'_>,
        origin: Origin,
    ) -> Dispatched {
        let proxy = self.proxy.clone();
        let text;
        let mut words = args.to_vec();
        let mut is_by_name = name.starts_with("evalsha");
        if is_by_name {
            let slot = entry.keys_in(args).next().map(Slot::of);
            let found = proxy
                .scripts
                .find(&proxy.cluster, origin, args[1], slot)
                .await;
            text = found.map_err(|error| self.spoil(error))?;
            match &text {
                Some(text) => (is_by_name, words[1]) = (false, text),
                None if self.transaction.is_some() => {}
                None => return Err(mistake("NOSCRIPT No matching script. Please use EVAL.")),
            }
        } else {
            proxy.scripts.remember(args[1]);
        }
        // What goes without `ONCE` must not write, even if the user has since been allowed to.
        words[0] = match (is_by_name, self.writes(entry)) {
            (false, true) => b"EVAL",
            (false, false) => b"EVAL_RO",
            (true, true) => b"EVALSHA",
            (true, false) => b"EVALSHA_RO",
        };
        let name = if entry.writes { "eval" } else { "eval_ro" };
        match self.transaction {
            Some(_) => self.queue(entry, name, &words).map(Some),
            None => self.run_on_keys(entry, name, &words, origin).await,
        }
    }

    async fn watch(
        &mut self,
        entry: &Entry,
        args: Args<'_>,
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (cluster, command) = (&self.proxy.cluster, Command::from_words(args));
        let slot = self
            .watch
            .as_ref()
            .map_or(Slot::of(args[1]), |watch| watch.slot);
        let earlier = self.watch.replace(Watch::lost(slot));
        if entry.keys_in(args).any(|key| Slot::of(key) != slot) {
            return Err(mistake(CROSS_SLOT));
        }
        self.watch = Some(match earlier {
            Some(watch) => watch.extend(command).await,
            None => Watch::begin(cluster, origin, slot, command).await?,
        });
        Ok(OK.to_vec())
    }

    fn unwatch(&mut self) -> Vec<u8> {
        if let Some(watch) = self.watch.take() {
            watch.end(&self.proxy.cluster);
        }
        OK.to_vec()
    }

    fn queue(&mut self, entry: &Entry, name: &str, args: Args) -> Result<Vec<u8>, Error> {
        if !entry.fits_transaction() && name != "unwatch" || needs_several_nodes(name, args) {
            return Err(self.spoil(mistake(not_in_transaction(args))));
        }
        if let ("script", [_, load, text]) = (name, args)
            && load.eq_ignore_ascii_case(b"load")
        {
            self.proxy.scripts.remember(text);
        }
        let writes = self.writes(entry);
        if let Some(Transaction {
            plan: Some(plan),
            charge,
        }) = &mut self.transaction
        {
            let known = plan.scopes().len();
            let added = plan.add(entry, args, writes);
            self.input.note_queued(&plan.scopes()[known..]);
            charge.set(plan.bytes());
            let fits = plan.bytes() <= REQUEST_BYTES_MAX;
            let fits = fits
                .then_some(())
                .ok_or_else(|| mistake("ERR the transaction is too large"));
            added.and(fits).map_err(|error| self.spoil(error))?;
        }
        Ok(b"+QUEUED\r\n".to_vec())
    }

    async fn exec(&mut self, origin: Origin) -> Dispatched {
        let transaction = self
            .transaction
            .take()
            .ok_or_else(|| mistake("ERR EXEC without MULTI"))?;
        let watch = self.watch.take();
        let aborted = || mistake("EXECABORT Transaction discarded because of previous errors.");
        let mut plan = transaction.plan.ok_or_else(aborted)?;
        if watch.as_ref().is_some_and(Watch::is_lost) {
            return Ok(Some(replies::build(origin.caller.resp3, |reply| {
                reply.null_array()
            })));
        }
        plan.seal(watch.as_ref().map(|watch| watch.slot))?;
        self.run_plan(plan, watch, origin).await
    }

    async fn run_plan(
        &mut self,
        mut plan: Plan,
        watch: Option<Watch>,
        mut origin: Origin,
    ) -> Dispatched {
        let (slots, bytes) = (plan.slots(), plan.bytes());
        origin.caller.may_publish = plan.may_publish();
        if origin.caller.may_publish {
            self.await_turn().await?;
        } else if !slots.is_empty() && !self.is_all_answered() {
            plan.run_behind(&self.pipeline);
        }
        let (is_indivisible, scopes) = (plan.is_indivisible(), Scopes::from(plan.scopes()));
        let run = plan.run(
            self.proxy.cluster.clone(),
            self.proxy.hub.clone(),
            self.pipeline.clone(),
            origin,
            watch,
        );
        if slots.is_empty() {
            self.await_turn_to_write(&scopes, origin).await?;
            return run.await.map(Some);
        }
        self.pipeline
            .submit_job(slots, (bytes, origin.arrived), is_indivisible, run);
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
        self.await_output(Output::is_all_answered).await;
        self.unwatch();
        self.pipeline.output.want(Wanted::All);
        self.transaction = None;
        self.subscriptions = Subscriptions::new(&self.client, &self.pipeline);
        self.identity = Identity::new(&self.proxy.cluster, &self.client);
        self.requests_as_unauthenticated = 0;
        self.authenticate_by = Instant::now() + UNAUTHENTICATED_TIMEOUT;
        b"+RESET\r\n".to_vec()
    }
}

/// A transaction would take such a command to one node, which knows only its own scripts and
/// subscribers.
fn needs_several_nodes(name: &str, args: Args) -> bool {
    match name {
        "pubsub" => true,
        "script" => matches!(Keyword::new(args[1]).as_str(), "exists" | "show" | "flush"),
        _ => false,
    }
}

fn not_available(name: &str) -> Error {
    mistake(format!("ERR '{name}' is not available through the proxy"))
}
