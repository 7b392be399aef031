//! The handle that applications hold.

use crate::abandoned::{Abandoned, Tracked};
use crate::crowds::Route;
use crate::keeper::Task;
use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map};
use crate::once::Senders;
use crate::request::{Request, result_of};
use crate::survey::survey_seeds;
use crate::watch::{Verdict, Watch};
use crate::{Command, Error, Login, Reply, Slot, Tls, stream_ends};
use scatterback_names::{Host, first_addresses};
use scatterback_protocol::ALONE;
use scatterback_protocol::trade::{OTHER_SLOT, UNREPEATABLE, home_asked_for};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// Stands for any longer timeout, which could not be added to the time.
const TIMEOUT_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

const ONE_MASTER_ONLY: &str = "a command over all keys would reach only one of several masters: \
    send it to the proxy, or use CLUSTERSCAN, or Client::call_node for one node's keys";

const CHANGES_CONNECTION: &str = "this command would change a connection that other requests share: \
    use Options::login, Client::transaction or Client::watch, or subscribe through the proxy";

/// How a [`Client`] behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a request is tried before it fails. The default, 5 s, outlasts a recovery.
    pub timeout: Duration,
    /// Whether writes are wrapped in `ONCE`, as they are by default. It costs the servers a small
    /// receipt for each slot that this client writes to. Turn it off for Redis and Valkey, which
    /// lack the command; a write whose answer is lost then ends in [`Error::Unknown`].
    pub exactly_once: bool,
    /// Whether `-UNAVAILABLE` is tried again until the timeout. By default it is reported at once,
    /// since it lasts until some machine is brought back.
    pub outwait_unavailable: bool,
    /// For a cluster that has users.
    pub login: Option<Login>,
    /// For a cluster whose client ports speak TLS.
    pub tls: Option<Tls>,
    /// Join only the cluster whose coordinators have this `cluster-name`. The seeds may then include
    /// addresses that are no longer its own.
    pub cluster_name: Option<String>,
}

/// A connection to a whole cluster. Its clones share their sockets, which close when the last is
/// dropped.
#[derive(Clone, Debug)]
pub struct Client {
    map: Arc<Map>,
    senders: Arc<Senders>,
    abandoned: Arc<Abandoned>,
    options: Options,
    _map_reader: Arc<Task>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(5),
            exactly_once: true,
            outwait_unavailable: false,
            login: None,
            tls: None,
            cluster_name: None,
        }
    }
}

impl Client {
    /// Reads the cluster's map from any of these nodes. A refused login or certificate is reported
    /// at once, and so are nodes of more than one cluster. Some may be down, but all must be nodes of the cluster,
    /// unless [`Options::cluster_name`] says which that is.
    pub async fn connect(seeds: &[SocketAddr], options: Options) -> Result<Client, Error> {
        Client::connect_to(&Vec::from_iter(seeds.iter().map(|&it| it.into())), options).await
    }

    /// The same for hosts that may have names, such as `"kv.example.com:7000".parse()?`. The client follows
    /// those to new addresses, and accepts a node's certificate if it has one of them.
    pub async fn connect_to(seeds: &[Host], options: Options) -> Result<Client, Error> {
        if seeds.iter().any(|it| it.name().is_some()) {
            let seeds = seeds.to_vec();
            drop(
                timeout(
                    options.timeout,
                    spawn_blocking(move || first_addresses(&seeds)),
                )
                .await,
            );
        }
        let first = (seeds.iter().find(|it| !it.addresses().is_empty()))
            .ok_or_else(|| Error::NoEffect("no address to connect to".into()))?;
        let options = Options {
            tls: options.tls.map(|it| it.also_named(seeds)),
            timeout: options.timeout.min(TIMEOUT_MAX),
            ..options
        };
        let map_reader = Arc::default();
        let map = Map::new(seeds, options.clone(), &map_reader);
        let survey = survey_seeds(
            &map.dialer.home,
            options.cluster_name.as_deref(),
            options.tls.as_ref(),
            options.login.as_ref(),
        );
        let survey = timeout(options.timeout, survey).await;
        let undecided = |_| {
            let why = map
                .dialer
                .home
                .last_refusal()
                .map(|why| format!(" ({why})"));
            Err(format!(
                "no cluster is serving at {first}{}",
                why.unwrap_or_default()
            ))
        };
        survey.unwrap_or_else(undecided).map_err(Error::NoEffect)?;
        map.keeper.ensure();
        let read = timeout(options.timeout, map.first_read())
            .await
            .unwrap_or_else(|_| {
                let failure = map
                    .dialer
                    .failure
                    .borrow()
                    .as_ref()
                    .map(|why| format!(" ({why})"));
                Err(format!(
                    "no cluster is serving at {first}{}",
                    failure.unwrap_or_default()
                ))
            });
        read.map_err(Error::NoEffect)?;
        if map.dialer.home.is_scatterback() && !map.dialer.home.is_below_level_9() {
            drop(timeout(options.timeout, map.door.await_answer()).await);
        }
        let senders = Arc::new(Senders::new().map_err(|error| Error::NoEffect(error.to_string()))?);
        Ok(Client {
            map,
            senders,
            abandoned: Arc::default(),
            options,
            _map_reader: map_reader,
        })
    }

    /// Runs a command at its key's owner, through redirections and failovers. It is atomic even if its keys
    /// are in several slots, but then it does not block.
    ///
    /// Unless one master has all the slots, `SCAN`, `KEYS`, `DBSIZE`, `RANDOMKEY`, `FLUSHALL` and `FLUSHDB` get
    /// [`Error::NoEffect`]. `Command::read("CLUSTERSCAN", cursor)`, from a cursor of `0`, goes through all keys.
    pub async fn call(&self, mut command: Command) -> Result<Reply, Error> {
        self.admit([&command])?;
        if command.wait().is_some() {
            command = Box::pin(stream_ends::pin(self, command)).await?;
        }
        self.run(&[], command, true).await
    }

    /// Sends a command once, and hands back a redirection or any other refusal as
    /// [`Error::NoEffect`].
    pub async fn try_call(&self, command: Command) -> Result<Reply, Error> {
        self.admit([&command])?;
        self.run(&[], command, false).await
    }

    /// Runs commands on any slots, all or none, and returns the reply to each.
    pub async fn transaction(&self, commands: &[Command]) -> Result<Vec<Reply>, Error> {
        self.admit(commands)?;
        let Some(first) = commands.first() else {
            return Ok(Vec::new());
        };
        let reply = match multi_and_exec(first.slot, commands) {
            Ok((before, exec)) => self.run(&before, exec, true).await,
            Err(_) if self.map.dialer.home.is_scatterback() => {
                Box::pin(self.trade(first.slot, &[], (commands, true), true)).await
            }
            Err(error) => Err(error),
        };
        match reply? {
            Reply::Array(replies) => Ok(replies),
            other => Err(unexpected(other)),
        }
    }

    /// Runs the transaction that `decide` returns, provided that none of `keys` has changed since
    /// `decide` was called. Otherwise it calls `decide` again, until the timeout has passed.
    ///
    /// `decide` reads the keys as usual, and should write nothing. It may see them halfway through
    /// a change, but its decision is then not used. To do nothing, it returns no commands, and
    /// there are then no replies.
    ///
    /// ```no_run
    /// # use scatterback_client::{Client, Command, Error};
    /// # async fn buy(client: &Client) -> Result<bool, Error> {
    /// let replies = client
    ///     .watch(&["{ada}coins"], || async {
    ///         let coins = client.call(Command::read("GET", "{ada}coins")).await?.as_integer();
    ///         let pay = Command::write("DECRBY", "{ada}coins").number(30);
    ///         let take = Command::write("HINCRBY", "{ada}items").arg("sword").number(1);
    ///         Ok(if coins >= Some(30) { vec![pay, take] } else { Vec::new() })
    ///     })
    ///     .await?;
    /// # Ok(!replies.is_empty()) }
    /// ```
    pub async fn watch<F: Future<Output = Result<Vec<Command>, Error>>>(
        &self,
        keys: &[impl AsRef<[u8]>],
        mut decide: impl FnMut() -> F,
    ) -> Result<Vec<Reply>, Error> {
        let (first, more) = keys
            .split_first()
            .ok_or_else(|| Error::NoEffect("no key to watch".into()))?;
        self.map.keeper.ensure();
        let mut watch = Watch::new(&self.map, first.as_ref(), more);
        let (slot, has_trades) = (
            Slot::of(first.as_ref()),
            self.map.dialer.home.is_scatterback(),
        );
        let mut is_spread = has_trades && more.iter().any(|it| Slot::of(it.as_ref()) != slot);
        while !is_spread {
            watch.begin().await?;
            let commands = decide().await?;
            self.admit(&commands)?;
            let (before, exec) = match multi_and_exec(slot, &commands) {
                Err(_) if has_trades => break,
                plain => plain?,
            };
            let mut exec = self.request(&before, exec, true).await?;
            let verdict = watch.commit(&mut exec).await;
            match exec.end(verdict) {
                Ok(Verdict::Committed(replies)) => return Ok(replies),
                Ok(Verdict::TryAgain(why)) => watch.back_off(why).await?,
                Err(error) if has_trades && may_span_slots(&error) => is_spread = true,
                Err(error) => return Err(error),
            }
        }
        loop {
            let (mut watches, mut tokens) = (Vec::new(), Vec::new());
            for key in keys.iter().map(AsRef::as_ref) {
                match watches
                    .push_mut(Watch::across(&self.map, key))
                    .begin()
                    .await?
                {
                    Reply::Bytes(token) => tokens.push([key.to_vec(), token]),
                    other => return Err(unexpected(other)),
                }
            }
            let commands = decide().await?;
            self.admit(&commands)?;
            let reply = self.trade(slot, &tokens, (&commands, true), true).await;
            for watch in &mut watches {
                watch.end().await;
            }
            match reply? {
                Reply::Array(replies) => return Ok(replies),
                _ => watch.back_off("a watched key was changed".into()).await?,
            }
        }
    }

    /// `GET key`
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.call(Command::read("GET", key))
            .await
            .map(Reply::into_bytes)
    }

    /// `SET key value`
    pub async fn set(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.call(Command::write("SET", key).arg(value))
            .await
            .map(drop)
    }

    /// `DEL key`. Says whether the key existed.
    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<bool, Error> {
        Ok(self.call(Command::write("DEL", key)).await? == Reply::Integer(1))
    }

    /// `INCRBY key amount`. Returns the new value.
    pub async fn incr_by(&self, key: impl AsRef<[u8]>, amount: i64) -> Result<i64, Error> {
        let reply = self
            .call(Command::write("INCRBY", key).number(amount))
            .await?;
        reply.as_integer().ok_or_else(|| unexpected(reply))
    }

    /// Sends a command once to one node, wherever its key may belong. It is meant for `INFO` and
    /// the like.
    pub async fn call_node(&self, node: SocketAddr, command: Command) -> Result<Reply, Error> {
        self.admit([&command])?;
        let (map, wait) = (&self.map, command.wait().unwrap_or_default());
        let frames = || {
            let mut frames = Frames::new([&command]);
            frames.wait = wait;
            frames
        };
        let answer = async {
            if !wait.is_zero() {
                return map.send_alone(node, frames()).await;
            }
            match map.send(node, Lane::of(command.writes), frames()).await {
                Outcome::Answered(Reply::Error(why)) if why == ALONE => {
                    map.send_alone(node, frames()).await
                }
                outcome => outcome,
            }
        };
        let outcome = timeout(self.options.timeout + wait, answer).await;
        result_of(
            outcome.unwrap_or_else(|_| Outcome::Lost(format!("{node} did not answer"))),
            command.may_have_effect(),
        )
    }

    /// Says what time it is in the cluster, in milliseconds since 1970. Each write carries the time.
    /// By default it is this machine's, until a node says that that is over five minutes ahead.
    pub fn set_time(&self, now_ms: u64) {
        self.senders.set_time(now_ms);
    }

    /// The nodes that own slots, by the last map that was read.
    pub fn nodes(&self) -> Vec<SocketAddr> {
        self.map.nodes()
    }

    /// Has the map of a Redis or Valkey cluster read again soon. Scatterback sends its own unasked.
    pub fn refresh_map(&self) {
        drop(self.map.worry());
    }

    /// The node that this client takes to own the slot.
    pub fn owner(&self, slot: Slot) -> SocketAddr {
        self.map.owner(slot)
    }

    /// Every command of a caller passes this.
    fn admit<'c>(&self, commands: impl IntoIterator<Item = &'c Command>) -> Result<(), Error> {
        self.map.keeper.ensure();
        match commands.into_iter().any(Command::changes_connection) {
            true => Err(Error::NoEffect(CHANGES_CONNECTION.into())),
            false => Ok(()),
        }
    }

    async fn run(
        &self,
        before: &[Command],
        command: Command,
        retries: bool,
    ) -> Result<Reply, Error> {
        // Otherwise its receipt could be found only by running it again, and all later writes would wait for that.
        if command.writes
            && before
                .iter()
                .chain([&command])
                .any(Command::is_script_without_keys)
            && self.map.dialer.home.is_scatterback()
        {
            return Box::pin(self.run_across(before, &command, retries)).await;
        }
        let mut request = self.request(before, command, retries).await?;
        let may_trade = self.map.dialer.home.is_scatterback() && !request.command.is_across();
        let result = request.run(&self.map).await;
        // Only a node knows all the keys of a command.
        let is_spread = retries && result.as_ref().is_err_and(may_span_slots);
        let lacks_home = matches!(&result, Err(Error::Server(why)) if why == UNREPEATABLE);
        let again = (may_trade && (is_spread || lacks_home)).then(|| request.command.clone());
        let result = request.end(result);
        match again {
            Some(command) => Box::pin(self.run_across(before, &command, retries)).await,
            None => result,
        }
    }

    async fn run_across(
        &self,
        before: &[Command],
        command: &Command,
        retries: bool,
    ) -> Result<Reply, Error> {
        let commands = before.get(1..).unwrap_or(std::slice::from_ref(command));
        let run_at = |home| self.trade(home, &[], (commands, !before.is_empty()), retries);
        match run_at(command.slot).await {
            Err(Error::Server(why)) if let Some(home) = home_asked_for(&why) => run_at(home).await,
            result => result,
        }
    }

    /// Runs commands across slots, at the home of their first key or wherever their crowd meets.
    async fn trade(
        &self,
        own: Slot,
        watched: &[[Vec<u8>; 2]],
        (commands, is_transaction): (&[Command], bool),
        retries: bool,
    ) -> Result<Reply, Error> {
        let home = &self.map.dialer.home;
        let mut route = match retries {
            true => home.route(own, commands),
            false => Route::fixed(own),
        };
        loop {
            let across = Command::across_by(route, watched, commands, is_transaction);
            let mut request = self.request(&[], across, retries).await?;
            let result = request.run(&self.map).await;
            let result = request.end(result);
            match (result.as_ref().err()).and_then(|it| home.crowds.reroute(route, commands, it)) {
                Some(next) => route = next,
                None => return result,
            }
        }
    }

    async fn request<'a>(
        &'a self,
        before: &'a [Command],
        mut command: Command,
        retries: bool,
    ) -> Result<Tracked<'a>, Error> {
        if before
            .iter()
            .chain([&command])
            .any(Command::is_over_all_keys)
        {
            if self.map.nodes().len() > 1 {
                return Err(Error::NoEffect(ONE_MASTER_ONLY.into()));
            }
            // Slots may have left that master since the map was read, or have no owner. In a transaction, it
            // refuses the command anyway.
            if before.is_empty() && self.map.dialer.home.is_scatterback() {
                command = command.in_all_slots();
            }
        }
        let ticket = (command.writes && self.options.exactly_once)
            .then(|| self.senders.ticket(command.slot));
        let mut request = Request::new(before, command, ticket, &self.map);
        request.retries = retries;
        request.attempts.is_alone |= request.command.is_across();
        self.abandoned.admit(request, &self.map).await
    }
}

/// `MULTI` with the commands, and the `EXEC` that follows them.
fn multi_and_exec(slot: Slot, commands: &[Command]) -> Result<(Vec<Command>, Command), Error> {
    // A server would answer `MOVED` for the stray key, and we would follow that to and fro until
    // the timeout.
    if commands.iter().any(|command| command.slot != slot) {
        return Err(Error::NoEffect(
            "CROSSSLOT the keys of a transaction must share a slot".into(),
        ));
    }
    let mut exec = Command::keyless("EXEC");
    (exec.slot, exec.writes) = (slot, commands.iter().any(|command| command.writes));
    exec.is_read = !commands.iter().any(Command::may_have_effect);
    Ok(([&[Command::keyless("MULTI")], commands].concat(), exec))
}

/// A command that spans slots is not queued, and its transaction then fails without saying why.
fn may_span_slots(error: &Error) -> bool {
    matches!(error, Error::Server(why) if why.starts_with("CROSSSLOT") || why.starts_with("EXECABORT") || why == OTHER_SLOT)
}

fn unexpected(reply: Reply) -> Error {
    Error::Server(format!("unexpected reply: {reply:?}"))
}
