//! A transaction, a script, or a command whose keys are in several slots. Each goes whole to one master, its
//! *home*, which runs and decides it. So the proxy only wraps it, and sends it until it has its reply.

use super::once::{Once, Receipt};
use super::pubsub::Family;
use super::scripts::Known;
use super::watch::Watch;
use crate::cluster::Cluster;
use crate::feeds::has_shares;
use crate::machine::{Keys, Place, lacks_script};
use crate::output::Output;
use crate::pipeline::Pipeline;
use crate::replies::{self, mistake, unexpected};
use crate::request::{Attempts, Body, Kind, Origin, Request};
use crate::{Proxy, any_node};
use scatterback_client::routing::Route;
use scatterback_client::{Command, Error};
use scatterback_protocol::trade::{OTHER_SLOT, UNREPEATABLE, home_asked_for};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::{Command as Entry, HAS_MESSAGES, SETTLED_UNRUN};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

const CROSS_SLOT: &str = "CROSSSLOT Keys in request don't hash to the same slot: give them the same hash tag, as in {user1}coins and {user1}items, or start the proxy without --split-writes=off";

pub const MESSAGES_DROPPED: &str = "it has run, but its messages were not sent, since an earlier command of this connection is in doubt";

#[derive(Default)]
pub struct Plan {
    commands: Vec<Command>,
    /// The client has sent just one command, and gets that one's reply.
    is_single: bool,
    /// That is a long script, which goes in this form until a node lacks it.
    pub by_digest: Option<Command>,
    /// That only reads each of its keys by itself.
    may_glance: bool,
    /// That of the first key. Without one, a script's first key decides where its receipt lies.
    home: Option<Slot>,
    /// What it may change in each slot that it names.
    slots: BTreeMap<Slot, Keys>,
    has_effect: bool,
    runs_script: bool,
    /// It has a script that may write and is not confined, and so may publish.
    has_script: bool,
    /// That is a function, whose text the proxy cannot look through for messages.
    pub has_function: bool,
    /// It has a script that is not confined, so only running that shows which keys it uses (rule: scripts-hold-all-keys).
    uses_any_key: bool,
    /// It has a `SORT` that may use keys of other slots.
    strays: bool,
    /// It goes across slots even if it names only one.
    is_trade: bool,
    seems_to_publish: bool,
    /// Every `PUBLISH` and `SPUBLISH`: its position, and its channel.
    channels: Vec<(usize, Family, Vec<u8>)>,
    /// Its place in a pipeline whose earlier commands its scripts' messages must wait for.
    behind: Option<Place>,
    /// Any node can publish on any sharded channel, and receipts keep messages. That is so from feature level 9 on.
    has_bus: bool,
    watch: Option<Watch>,
    once: Option<Once>,
    bytes: usize,
}

/// One of a client's commands, and its script if that is known.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub entry: &'a Entry,
    pub args: Args<'a>,
    pub script: Option<&'a Known>,
    /// The proxy goes by that script's proof.
    pub is_confined: bool,
}

impl<'a> Step<'a> {
    pub fn of(entry: &'a Entry, args: Args<'a>) -> Step<'a> {
        Step {
            entry,
            args,
            script: None,
            is_confined: false,
        }
    }

    /// Of a script that is not confined this can only be guessed, from its text and arguments.
    fn may_publish(self) -> bool {
        let is_command = |word: &&[u8]| Entry::named(word).is_some_and(Entry::publishes);
        match self.script {
            Some(_) if self.is_confined || !self.args[0].eq_ignore_ascii_case(b"eval") => false,
            Some(it) => it.mentions_publishing || self.args[2..].iter().any(is_command),
            None => self.entry.publishes(),
        }
    }
}

/// Where a command's keys are.
pub enum Slots {
    None,
    One(Slot),
    Several,
}

impl Slots {
    #[inline]
    pub fn of(entry: &Entry, args: Args) -> Slots {
        let mut slots = entry.keys_in(args).map(Slot::of);
        match slots.next() {
            None => Slots::None,
            Some(first) if slots.all(|slot| slot == first) && !entry.strays(args) => {
                Slots::One(first)
            }
            Some(_) => Slots::Several,
        }
    }
}

/// Fails unless a request may span slots.
pub fn permit_across(proxy: &Proxy, changes_keys: bool) -> Result<(), Error> {
    match changes_keys && !proxy.common.config.splits_writes {
        true => Err(mistake(CROSS_SLOT)),
        false => Ok(()),
    }
}

/// Those of a request that has been wrapped by [`Command::across`]. It waits for other masters, and so has a
/// link to itself.
pub fn attempts_across<'c>(
    request: &Request,
    cluster: &'c Cluster,
    origin: Origin,
) -> Attempts<'c> {
    let mut attempts = request.attempts(cluster, origin);
    (attempts.retries.is_alone, attempts.is_across) = (true, true);
    attempts
}

impl Plan {
    pub fn of(step: Step, has_effect: bool) -> Plan {
        let mut plan = Plan {
            is_single: true,
            may_glance: step.entry.split.is_some() && !step.entry.writes,
            ..Plan::default()
        };
        plan.add(step, has_effect);
        plan
    }

    /// Adds one of the client's commands. `has_effect` if repeating it could do harm.
    pub fn add(&mut self, step: Step, has_effect: bool) {
        let Step { entry, args, .. } = step;
        let uses_any_key = entry.is_script() && !step.is_confined;
        for key in entry.keys_in(args) {
            let slot = Slot::of(key);
            self.home.get_or_insert(slot);
            let keys = self.slots.entry(slot).or_default();
            if has_effect && entry.writes && uses_any_key {
                keys.extend(Keys::any());
            }
            if has_effect && !entry.publishes() {
                keys.extend(Keys::of([key]));
            }
        }
        let command = Command::from_words(args);
        if let Some(family) = entry.scope.filter(|_| entry.writes) {
            if family == Family::Shard {
                // Below feature level 9, only the owner of its slot can deliver it.
                self.home = Some(Slot::of(args[1]));
            }
            (self.channels).push((self.commands.len(), family, args[1].to_vec()));
        }
        self.has_effect |= has_effect;
        self.strays |= entry.strays(args);
        self.runs_script |= entry.is_script();
        self.has_script |= uses_any_key && command.is_script();
        self.has_function |= args[0].eq_ignore_ascii_case(b"fcall");
        self.uses_any_key |= uses_any_key;
        self.seems_to_publish |= step.may_publish();
        self.bytes += command.bytes() + 2 * size_of::<Command>();
        self.commands.push(command);
    }

    pub fn guard_by(&mut self, watch: Watch, proxy: &Proxy) {
        // An attempt within one slot would use up the watch, and a script may need a second.
        self.is_trade |= self.uses_any_key
            && !watch.tokens.is_empty()
            && permit_across(proxy, self.has_effect).is_ok();
        self.home.get_or_insert(watch.slot);
        for slot in watch.slots() {
            self.slots.entry(slot).or_default();
        }
        self.watch = Some(watch);
    }

    /// It goes under its client's own `ONCE`.
    pub fn name(&mut self, once: Once) -> Result<(), Error> {
        self.once = Some(once);
        let keyless = || mistake("ERR within ONCE, a transaction must name a key");
        self.home.map(drop).ok_or_else(keyless)
    }

    /// It begins before the earlier commands have ended. If a script publishes after all, it is refused, and
    /// runs again after those. Below feature level 9, or behind a write in doubt, only its messages wait.
    pub fn run_behind(&mut self, place: Place) {
        self.behind = self.has_script.then_some(place);
    }

    pub fn count(&self) -> usize {
        self.commands.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The slots that it names, each with what it may change there. Empty if it is to run alone.
    pub fn slots(&self) -> Vec<(Slot, Keys)> {
        let known = self.slots.iter().filter(|_| !self.strays);
        known.map(|(&slot, keys)| (slot, keys.clone())).collect()
    }

    pub fn is_across(&self) -> bool {
        self.strays || self.is_trade || self.slots.len() > 1
    }

    pub fn uses_any_key(&self) -> bool {
        self.uses_any_key
    }

    /// Whether its home hands its messages back. Once it has run, it must then not be stopped.
    pub fn withholds(&self) -> bool {
        let mut sharded = self.channels.iter().filter(|it| it.1 == Family::Shard);
        self.behind.is_some()
            || !self.has_bus && sharded.any(|it| Some(Slot::of(&it.2)) != self.home)
    }

    pub fn changes_keys(&self) -> bool {
        self.has_script && self.has_effect || self.slots.values().any(|it| !it.is_empty())
    }

    /// Within a client's own `ONCE`, anything that could have messages counts.
    pub fn may_publish(&self) -> bool {
        self.seems_to_publish || self.once.is_some() && (!self.is_single || self.has_script)
    }

    /// Whether it may have messages that the proxy cannot hold back. A lone script's receipt has no room for them.
    pub fn may_publish_at_once(&self) -> bool {
        (self.seems_to_publish || self.is_single && self.may_publish())
            && !self.once.as_ref().is_some_and(Once::is_settling)
    }

    pub async fn run(
        mut self,
        proxy: Rc<Proxy>,
        pipeline: Rc<Pipeline>,
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (cluster, failures) = (&*proxy.cluster, &pipeline.failures);
        self.has_bus = has_shares(&cluster.map());
        let slots = Vec::from_iter(self.slots.keys().copied());
        let kind = Kind::of(self.has_effect || self.once.is_some());
        let request = Box::pin(async {
            match self.once.clone().zip(self.home) {
                Some((once, home)) => {
                    Box::pin(self.run_named(&once, home, (&proxy, &pipeline), origin)).await
                }
                None => self.run_unnamed(&proxy, &pipeline, origin).await,
            }
        });
        (failures
            .in_turn(cluster, (kind, &slots, origin), request)
            .await)
            .map_err(|error| self.fail(&pipeline, error))
    }

    /// A client that has hung up may send it again (rule: refusals-are-not-overtaken).
    pub fn fail(&self, pipeline: &Pipeline, error: Error) -> Error {
        if self.once.is_some() && pipeline.has_hung_up() {
            // It may have failed before it could show which other slots it uses.
            let others = (self.uses_any_key || self.strays).then_some(None);
            (pipeline.failures).note_unseen(self.slots.keys().copied().map(Some).chain(others));
        }
        error
    }

    async fn run_unnamed(
        &mut self,
        proxy: &Proxy,
        pipeline: &Rc<Pipeline>,
        mut origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (cluster, output) = (&*proxy.cluster, &pipeline.host.output);
        let first_channel = self.channels.first().map(|it| Slot::of(&it.2));
        let slot = match self.home.or(first_channel) {
            Some(slot) => slot,
            None => Box::pin(any_node::slot(cluster, origin)).await?,
        };
        let withhold = || Command::keyless("PUBSUB").arg("WITHHOLD");
        let reply = async {
            if let Some(place) = self.behind.filter(|_| self.has_bus) {
                // An attempt would use up the watch.
                if self.watch.is_none() {
                    self.commands.push(withhold().arg("NONE"));
                    let reply = self.send(proxy, pipeline, slot, origin).await?;
                    if reply.as_deref().and_then(frames::error).as_deref() != Some(HAS_MESSAGES) {
                        return Ok(reply);
                    }
                    self.commands.pop();
                    origin.caller.may_publish = true;
                }
                output.await_earlier(place).await;
                self.behind.take_if(|_| !output.has_unseen_doubt());
            }
            self.commands.extend(self.withholds().then(withhold));
            self.send(proxy, pipeline, slot, origin).await
        };
        let reply = output.client().unless_dismissed(pin!(reply)).await?;
        let withholds = self.withholds();
        let reply = replies::unless_error(reply.unwrap_or_else(|| nil(origin)))?;
        if !withholds && (self.channels.is_empty() || self.is_single) || frames::is_nil(&reply) {
            return Ok(reply);
        }
        let items = frames::items(&reply).ok_or_else(unexpected)?;
        let mut items = Vec::from_iter(items.map(<[u8]>::to_vec));
        if let Some(messages) = items.pop_if(|_| withholds) {
            (self.slots.keys()).for_each(|&slot| pipeline.note_written(slot));
            for message in frames::items(&messages).into_iter().flatten() {
                self.await_turn_to_publish(output).await?;
                Box::pin(publish(message, None, cluster, origin)).await?;
            }
        }
        // A script without keys may have taken it to any node.
        let node = (cluster.owner(slot)).filter(|_| self.home.is_some() || !self.has_script);
        let mut work = 0;
        for &(position, family, ref channel) in &self.channels {
            let item = items.get_mut(position).ok_or_else(unexpected)?;
            let count = std::mem::take(item);
            *item = (proxy.hub).complete_count(count, family, channel, node, &mut work);
        }
        match self.is_single {
            true => items.pop().ok_or_else(unexpected),
            false => Ok(replies::array(&items)),
        }
    }

    /// A message may announce the earlier writes, so it does not go out while one of them is in doubt.
    async fn await_turn_to_publish(&self, output: &Output) -> Result<(), Error> {
        let Some(place) = self.behind else {
            return Ok(());
        };
        output.await_earlier(place).await;
        match output.has_unseen_doubt() {
            true => Err(Error::Unknown(MESSAGES_DROPPED.into())),
            false => Ok(()),
        }
    }

    /// Under the client's own `ONCE`. The reply may be that of an attempt with other commands, so the counts of
    /// its messages stay as they are (rule: receipts-answer-retries).
    async fn run_named(
        &mut self,
        once: &Once,
        home: Slot,
        (proxy, pipeline): (&Proxy, &Rc<Pipeline>),
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (is_watched, client) = (self.watch.is_some(), pipeline.host.output.client());
        let saved = self.obtain_receipt(once, home, (proxy, pipeline), origin);
        let saved = client.unless_dismissed(pin!(saved)).await;
        (self.watch.take().into_iter()).for_each(|it| it.end(&proxy.cluster));
        let mut saved = saved?.filter(|it| it != SETTLED_UNRUN);
        let items = saved.iter().filter(|_| !self.is_single);
        let items = Vec::from_iter(items.filter_map(|it| frames::items(it)).flatten());
        if let [items @ .., messages, mark] = &items[..]
            && frames::string(mark) == Some(once.digest().as_bytes())
        {
            (self.slots.keys()).for_each(|&slot| pipeline.note_written(slot));
            for (number, message) in frames::items(messages).into_iter().flatten().enumerate() {
                self.await_turn_to_publish(&pipeline.host.output).await?;
                let step = once.step(&number.to_string());
                publish(message, Some(step), &proxy.cluster, origin).await?;
            }
            saved = Some(replies::array(items));
        }
        Ok(match saved {
            _ if once.is_settling() => replies::array(saved.as_slice()),
            Some(reply) => reply,
            None if is_watched => nil(origin),
            None => SETTLED_UNRUN.to_vec(),
        })
    }

    /// The node's reply. None if no attempt has run or ever will.
    async fn obtain_receipt(
        &mut self,
        once: &Once,
        mut home: Slot,
        (proxy, pipeline): (&Proxy, &Pipeline),
        origin: Origin,
    ) -> Result<Option<Vec<u8>>, Error> {
        let cluster = &*proxy.cluster;
        // Any other request must be repeated as it was, and has only one slot or one command to go by.
        if !self.is_single && (self.is_across() || self.watch.is_some() || !self.has_effect) {
            match (once.locate((home, self.slots.keys().copied()), cluster, origin)).await? {
                Receipt::At(slot) => home = slot,
                Receipt::Final(saved) => return Ok(saved),
            }
            self.is_trade |= self.home.replace(home) != Some(home);
        }
        if self.withholds() {
            // The second tells a retry with other commands that the saved reply has messages.
            self.commands
                .push(Command::keyless("PUBSUB").arg("WITHHOLD"));
            self.commands
                .push(Command::keyless("ECHO").arg(once.digest()));
        }
        let may_run = !once.is_settling() && !self.watch.as_ref().is_some_and(Watch::is_lost);
        if may_run && let Some(reply) = self.send(proxy, pipeline, home, origin).await? {
            return Ok(Some(reply));
        }
        once.settle(home, cluster, origin).await
    }

    /// A long script goes by its digest first.
    async fn until_answered(
        &self,
        attempts: &mut Attempts<'_>,
        request: &Request<'_>,
    ) -> Result<Vec<u8>, Error> {
        if let Some(first) = &self.by_digest {
            let rest = self.commands[1..].iter().cloned();
            let commands = Vec::from_iter([first.clone()].into_iter().chain(rest));
            let body = match request.body {
                Body::Command(_) => Body::Command(first),
                Body::Transaction(_) => Body::Transaction(&commands),
            };
            let reply = (attempts.until_answered(&Request { body, ..*request })).await?;
            if !lacks_script(&reply) {
                return Ok(reply);
            }
        }
        attempts.until_answered(request).await
    }

    /// None if its watch is lost, and this attempt has had no effect.
    async fn send(
        &mut self,
        proxy: &Proxy,
        pipeline: &Pipeline,
        slot: Slot,
        origin: Origin,
    ) -> Result<Option<Vec<u8>>, Error> {
        let (cluster, mut watch) = (&*proxy.cluster, self.watch.take());
        let is_transaction = !self.is_single || self.commands.len() > 1;
        let kind = Kind::of(self.has_effect || self.once.is_some());
        let needs_trade = |reply: &[u8]| match frames::error(reply).as_deref() {
            Some(OTHER_SLOT) => permit_across(proxy, self.has_effect).is_ok(),
            Some(UNREPEATABLE) => true,
            _ => false,
        };
        let mut in_doubt = false;
        if !self.is_across() {
            let request = Request {
                slot,
                kind: match self.home {
                    None if self.has_effect => Kind::WriteAnywhere,
                    None if self.is_single => Kind::Question,
                    _ => kind,
                },
                body: match is_transaction {
                    true => Body::Transaction(&self.commands),
                    false => Body::Command(&self.commands[0]),
                },
            };
            let mut attempts = request.attempts(cluster, origin);
            attempts.has_script = self.runs_script;
            self.once.iter().for_each(|it| it.name(&mut attempts));
            if let Some(watch) = watch.take() {
                return Box::pin(watch.commit(attempts, &request)).await;
            }
            let reply = match self.until_answered(&mut attempts, &request).await? {
                // Settling would use up the client's name. The trade has the same name and home instead.
                reply if self.once.is_some() && needs_trade(&reply) => {
                    in_doubt = attempts.retries.in_doubt;
                    reply
                }
                reply => attempts.confirm(&request, reply).await?,
            };
            if !needs_trade(&reply) {
                return Ok(Some(reply));
            }
        }
        // Within one slot, the node has kept its scripts to that slot. From here on nothing does.
        let is_unlisted = self.uses_any_key && !self.slots().is_empty();
        if let Some(ask) = origin.client.filter(|_| is_unlisted) {
            pipeline.host.output.await_earlier(ask.place).await;
            if self.has_effect {
                match pipeline.await_departed(origin, (None, Keys::any())).await {
                    Err(Error::NoEffect(why)) if in_doubt => return Err(Error::Unknown(why)),
                    waited => waited?,
                }
            }
        }
        if self.may_glance
            && !kind.writes()
            && let Some(reply) = (proxy.glances)
                .run(&self.commands[0], &pipeline.host, origin)
                .await
        {
            return Ok(Some(reply));
        }
        // The home checks the watch by its tokens, so even a watched transaction can be sent again.
        let tokens = match &watch {
            Some(watch) if watch.tokens.is_empty() => return Ok(None),
            Some(watch) => &watch.tokens[..],
            None => &[],
        };
        let turn = pipeline.host.trades.acquire().await;
        if !in_doubt {
            let slots = Vec::from_iter(self.slots.keys().copied());
            pipeline.failures.admit(cluster, (kind, &slots, origin))?;
        }
        let mut route = match self.once {
            Some(_) => Route::fixed(slot),
            None => cluster.home.route(slot, &self.commands),
        };
        let reply = loop {
            let command = Command::across_by(route, tokens, &self.commands, is_transaction);
            let request = Request::new(route.home, kind, &command);
            let mut attempts = attempts_across(&request, cluster, origin);
            (attempts.is_unlisted, attempts.retries.in_doubt) = (is_unlisted, in_doubt);
            attempts.has_script = self.runs_script;
            self.once.iter().for_each(|it| it.name(&mut attempts));
            let reply = attempts.run(&request).await;
            let refusal = match &reply {
                Ok(reply) => frames::error(reply).map(|it| Error::Server(it.into())),
                Err(error) => Some(error.clone()),
            };
            match refusal.and_then(|it| cluster.home.crowds.reroute(route, &self.commands, &it)) {
                Some(next) => pipeline.note_failure(std::mem::replace(&mut route, next).home),
                None => break reply,
            }
        };
        watch.into_iter().for_each(|it| it.end(cluster));
        let reply = reply?;
        match frames::error(&reply).and_then(|it| home_asked_for(&it)) {
            Some(home) if self.home.is_none() => {
                (self.home, self.is_trade) = (Some(home), true);
                drop(turn);
                Box::pin(self.send(proxy, pipeline, home, origin)).await
            }
            _ => Ok(Some(reply)),
        }
    }
}

fn nil(origin: Origin) -> Vec<u8> {
    replies::build(origin.caller.resp3, |reply| reply.null_array())
}

/// For a message that a node has handed back. Its writes have been made, so it goes out whatever the client does.
async fn publish(
    message: &[u8],
    once: Option<Once>,
    cluster: &Cluster,
    mut origin: Origin,
) -> Result<(), Error> {
    let words = frames::items(message).into_iter().flatten();
    let words = Vec::from_iter(words.filter_map(frames::string));
    let request = Request {
        slot: Slot::of(words.get(1).ok_or_else(unexpected)?),
        kind: Kind::Write,
        body: Body::Transaction(&[Command::from_words(&words)]),
    };
    (origin.caller.may_publish, origin.client) = (true, None);
    let mut attempts = request.attempts(cluster, origin);
    once.inspect(|it| it.name(&mut attempts));
    // A refusal would say that the request has had no effect.
    attempts.retries.in_doubt = true;
    let published = attempts.run(&request).await.and_then(replies::unless_error);
    let unsent = |error| Error::Unknown(format!("one of its messages may be unsent: {error}"));
    published.map(drop).map_err(unsent)
}

/// A transaction would take such a command to one node, which knows only its own scripts and
/// subscribers.
pub fn needs_several_nodes(name: &str, args: Args) -> bool {
    match name {
        "pubsub" => true,
        "script" => matches!(Keyword::new(args[1]).as_str(), "exists" | "show" | "flush"),
        _ => false,
    }
}
