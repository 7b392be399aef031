//! The handle that applications hold.

use crate::link::{Frames, Outcome};
use crate::map::{Lane, Map};
use crate::once::Senders;
use crate::request::{Request, result_of};
use crate::{Command, Error, Login, Reply, Slot, Tls};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How a [`Client`] behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a request is tried before it fails. The default, 5 s, outlasts a recovery.
    pub timeout: Duration,
    /// Whether writes are wrapped in `ONCE`, as they are by default. It costs the servers a small receipt for
    /// each slot that this client writes to. Turn it off for Redis and Valkey, which lack the command; a write
    /// whose answer is lost then ends in [`Error::Unknown`].
    pub exactly_once: bool,
    /// For a cluster that has users.
    pub login: Option<Login>,
    /// For a cluster whose client ports speak TLS.
    pub tls: Option<Tls>,
}

/// A connection to a whole cluster. Its clones share their sockets, which close when the last is dropped.
#[derive(Clone, Debug)]
pub struct Client {
    map: Arc<Map>,
    senders: Arc<Senders>,
    options: Options,
    _map_reader: Arc<JoinSet<()>>,
}

impl Default for Options {
    fn default() -> Options {
        Options { timeout: Duration::from_secs(5), exactly_once: true, login: None, tls: None }
    }
}

impl Client {
    /// Reads the cluster's map from any of these nodes. A refused login or certificate is reported at once.
    pub async fn connect(seeds: &[SocketAddr], options: Options) -> Result<Client, Error> {
        let first = seeds.first().ok_or_else(|| Error::NoEffect("no address to connect to".into()))?;
        let map = Arc::new(Map::new(seeds, options.clone()));
        let mut map_reader = JoinSet::new();
        map_reader.spawn(map.clone().keep_fresh());
        timeout(options.timeout, map.first_read())
            .await
            .map_err(|_| Error::NoEffect(format!("no cluster is serving at {first}")))?
            .map_err(Error::NoEffect)?;
        let senders = Arc::new(Senders::new().map_err(|error| Error::NoEffect(error.to_string()))?);
        Ok(Client { map, senders, options, _map_reader: Arc::new(map_reader) })
    }

    /// Runs a command at its key's owner, through redirections and failovers.
    pub async fn call(&self, command: Command) -> Result<Reply, Error> {
        self.request(&[], command).run(&self.map).await
    }

    /// Sends a command once, and hands back a redirection or any other refusal as [`Error::NoEffect`].
    pub async fn try_call(&self, command: Command) -> Result<Reply, Error> {
        Request { retries: false, ..self.request(&[], command) }.run(&self.map).await
    }

    /// Runs commands on one slot, all or none, and returns the reply to each.
    pub async fn transaction(&self, commands: &[Command]) -> Result<Vec<Reply>, Error> {
        let Some(first) = commands.first() else { return Ok(Vec::new()) };
        let mut exec = Command::keyless("EXEC");
        (exec.slot, exec.writes) = (first.slot, commands.iter().any(|command| command.writes));
        match self.request(&[&[Command::keyless("MULTI")], commands].concat(), exec).run(&self.map).await? {
            Reply::Array(replies) => Ok(replies),
            other => Err(unexpected(other)),
        }
    }

    /// `GET key`
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.call(Command::read("GET", key)).await.map(Reply::into_bytes)
    }

    /// `SET key value`
    pub async fn set(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.call(Command::write("SET", key).arg(value)).await.map(drop)
    }

    /// `DEL key`. Says whether the key existed.
    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<bool, Error> {
        Ok(self.call(Command::write("DEL", key)).await? == Reply::Integer(1))
    }

    /// `INCRBY key amount`. Returns the new value.
    pub async fn incr_by(&self, key: impl AsRef<[u8]>, amount: i64) -> Result<i64, Error> {
        let reply = self.call(Command::write("INCRBY", key).number(amount)).await?;
        reply.as_integer().ok_or_else(|| unexpected(reply))
    }

    /// Sends a command once to one node, wherever its key may belong. It is meant for `INFO` and the like.
    pub async fn call_node(&self, node: SocketAddr, command: Command) -> Result<Reply, Error> {
        let answer = self.map.send(node, Lane::of(command.writes), Frames::new([&command]));
        let outcome = timeout(self.options.timeout, answer).await;
        result_of(outcome.unwrap_or_else(|_| Outcome::Lost(format!("{node} did not answer"))), command.writes)
    }

    /// The nodes that own slots, by the last map that was read.
    pub fn nodes(&self) -> Vec<SocketAddr> {
        self.map.nodes()
    }

    /// The node that this client takes to own the slot.
    pub fn owner(&self, slot: Slot) -> SocketAddr {
        self.map.owner(slot)
    }

    fn request<'a>(&'a self, before: &'a [Command], command: Command) -> Request<'a> {
        let ticket = (command.writes && self.options.exactly_once).then(|| self.senders.ticket(command.slot));
        Request { before, command, ticket, in_doubt: false, retries: true }
    }
}

fn unexpected(reply: Reply) -> Error {
    Error::Server(format!("unexpected reply: {reply:?}"))
}
