//! A connection to a source or a target, which outwaits its faults.

use super::batch::Saved;
use super::deadlines::Hold;
use crate::flags;
use crate::snapshots::loader::has_code;
use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Client, Command, Error, Host, Options, Reply, Slot};
use scatterback_protocol::SlotRange;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const FIRST_CONTACT: Duration = Duration::from_secs(10);
/// It outlasts the longest job.
const ATTEMPT_MAX: Duration = Duration::from_secs(120);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(100);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(5);
const KEYS_PER_STEP: i64 = 1000;
const SLOTS_AT_ONCE: usize = 512;
const OWN_INFIX: &str = "scatterback:";

#[derive(Clone)]
pub struct Store {
    /// It does not use `ONCE`, so only what may be repeated is sent through it.
    pub client: Client,
    pub kind: Kind,
    pub host: Host,
    /// That of a copy in it.
    pub hold: Hold,
    warned: Arc<Mutex<Option<Instant>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Scatterback,
    OtherCluster,
    LoneServer,
}

#[derive(Debug, thiserror::Error)]
#[error("the source is itself an unfinished copy. First end its `mirror` or `follow`")]
pub struct Unfinished;

/// A script that is sent so often that its digest stands for it.
pub struct Script {
    text: &'static str,
    digest: OnceLock<Vec<u8>>,
}

impl Script {
    pub const fn new(text: &'static str) -> Script {
        Script {
            text,
            digest: OnceLock::new(),
        }
    }
}

/// Gives the keys of one slot after another.
pub struct Listing<'s> {
    store: &'s Store,
    /// A lone server can list only all its keys.
    listed: Mutex<BTreeMap<Slot, Vec<Vec<u8>>>>,
}

/// A key in which a tool keeps its own state at the target. No listing has it.
pub fn own_key(slot: Slot, name: &str) -> String {
    [&slot.some_tag(), OWN_INFIX, name].concat()
}

pub fn is_own_key(key: &[u8]) -> bool {
    let after_tag = key.splitn(2, |&it| it == b'}').nth(1);
    after_tag.is_some_and(|it| it.starts_with(OWN_INFIX.as_bytes()))
        && key.starts_with(own_key(Slot::of(key), "").as_bytes())
}

impl Store {
    pub async fn connect(hosts: &[Host], options: Options) -> anyhow::Result<Store> {
        flags::some_addresses(hosts)?;
        let hint = match options.tls {
            Some(_) => ", or it wants a certificate from its clients",
            None => ", or it speaks TLS",
        };
        let options = Options {
            timeout: ATTEMPT_MAX,
            exactly_once: false,
            ..options
        };
        let connect = async {
            let client = Client::connect_to(hosts, options).await?;
            let knows = async |name, word| {
                let question = Command::keyless(name).arg(word);
                loop {
                    match client.call(question.clone()).await {
                        Err(Error::Server(why)) => return Err(why),
                        Err(_) => sleep(BETWEEN_ATTEMPTS).await,
                        Ok(_) => return Ok(()),
                    }
                }
            };
            let kind = match knows("CLUSTER", "SLOTS").await {
                Err(_) => Kind::LoneServer,
                Ok(()) if knows("CLIENT", "CLUSTER").await.is_ok() => Kind::Scatterback,
                Ok(()) => Kind::OtherCluster,
            };
            anyhow::Ok((client, kind))
        };
        let host = hosts[0];
        let (client, kind) = (timeout(FIRST_CONTACT, connect).await.ok())
            .with_context(|| format!("nothing is serving at {host}{hint}"))?
            .with_context(|| format!("cannot use {host}"))?;
        let mut store = Store {
            client,
            kind,
            host,
            hold: Hold::USUAL,
            warned: Arc::default(),
        };
        if kind != Kind::Scatterback && store.info("server", "valkey_version").await?.is_none() {
            store.hold = Hold::AT_REDIS;
        }
        Ok(store)
    }

    /// An unfinished copy has false deadlines, and to copy it back would have each side empty the other.
    pub async fn ensure_original(&self, slots: SlotRange) -> anyhow::Result<()> {
        for slot in [slots.first, slots.last] {
            let saved = match Saved::read(self, slot).await {
                // After an accepted loss, even a key that has never existed may be refused.
                Err(why) if has_code(&why, "TORN") => continue,
                saved => saved,
            };
            let saved = saved.with_context(|| format!("cannot read from {}", self.host))?;
            ensure!(saved.is_none(), Unfinished);
        }
        Ok(())
    }

    /// A field of the `INFO` of slot 0's master.
    pub async fn info(&self, section: &str, name: &str) -> anyhow::Result<Option<String>> {
        let text = self.call(Command::keyless("INFO").arg(section)).await;
        let text = text.with_context(|| format!("cannot use {}", self.host))?;
        let text = String::from_utf8_lossy(&text.into_bytes().unwrap_or_default()).into_owned();
        let value = |line: &str| Some(line.strip_prefix(name)?.strip_prefix(':')?.to_owned());
        Ok(text.lines().find_map(value))
    }

    /// Sends a command that may be repeated, until it is answered.
    pub async fn call(&self, command: Command) -> Result<Reply, Error> {
        self.insist(|| self.client.call(command.clone())).await
    }

    /// Only an [`Error::Server`] ends the attempts.
    pub async fn insist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            let why = match attempt().await {
                Err(Error::NoEffect(why) | Error::Unknown(why)) => why,
                Err(Error::Server(why))
                    if why.starts_with("BUSY ") || why.starts_with("INDOUBT ") =>
                {
                    why
                }
                answer => return answer,
            };
            if began.elapsed() > BETWEEN_WARNINGS {
                let mut warned = self.warned.lock().expect("nothing panics under this lock");
                if warned.is_none_or(|it| it.elapsed() > BETWEEN_WARNINGS) {
                    *warned = Some(Instant::now());
                    tracing::warn!("waiting for {}: {why}", self.host);
                }
            }
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }

    /// `complete` adds the keys and arguments.
    pub async fn run(
        &self,
        script: &Script,
        complete: impl Fn(Command) -> Command,
    ) -> Result<Reply, Error> {
        if script.digest.get().is_none() {
            let load = Command::keyless("SCRIPT").arg("LOAD").arg(script.text);
            drop((script.digest).set(self.call(load).await?.into_bytes().unwrap_or_default()));
        }
        match self
            .call(complete(Command::write("EVALSHA", script.digest.wait())))
            .await
        {
            Err(Error::Server(why)) if why.starts_with("NOSCRIPT") => {
                self.call(complete(Command::write("EVAL", script.text)))
                    .await
            }
            answer => answer,
        }
    }

    pub async fn texts_of_hash(&self, key: &str) -> anyhow::Result<Vec<(String, String)>> {
        let all = items(self.call(Command::read("HGETALL", key)).await?).into_iter();
        let mut all =
            (all.filter_map(Reply::into_bytes)).map(|it| String::from_utf8_lossy(&it).into_owned());
        Ok(std::iter::from_fn(|| all.next().zip(all.next())).collect())
    }

    pub async fn time_ms(&self) -> anyhow::Result<u64> {
        self.time_ms_at(b"").await
    }

    /// By the clock of this key's master.
    pub async fn time_ms_at(&self, key: &[u8]) -> anyhow::Result<u64> {
        if let Reply::Array(parts) = self.call(Command::keyless("TIME").routed_by(key)).await?
            && let [seconds, micros] = &parts[..]
            && let Some((seconds, micros)) = seconds.as_integer().zip(micros.as_integer())
        {
            return Ok(seconds as u64 * 1000 + micros as u64 / 1000);
        }
        bail!("{} does not tell its time", self.host)
    }

    /// Each slot may be asked for once.
    pub async fn listing(&self) -> anyhow::Result<Listing<'_>> {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        if self.kind == Kind::LoneServer {
            for key in self.scan(|it| Command::read("SCAN", it)).await? {
                listed.entry(Slot::of(&key)).or_default().push(key);
            }
        }
        Ok(Listing {
            store: self,
            listed: listed.into(),
        })
    }

    /// Fails unless the keys of these slots of ours can be listed.
    pub async fn ensure_listable(&self, slots: Vec<Slot>) -> anyhow::Result<()> {
        let probe = async |slot| {
            // The first step only gives a cursor for the slot.
            let first = items(self.call(slot_scan(slot, b"0")).await?)
                .into_iter()
                .next();
            let cursor = first.and_then(Reply::into_bytes).unwrap_or_default();
            Ok(self
                .call(slot_scan(slot, &cursor).arg("COUNT").number(1))
                .await?)
        };
        each_slot(slots, probe).await.map(drop)
    }

    async fn scan(&self, step: impl Fn(&[u8]) -> Command) -> anyhow::Result<Vec<Vec<u8>>> {
        let (mut cursor, mut keys) = (b"0".to_vec(), Vec::new());
        loop {
            let reply = (self.call(step(&cursor).arg("COUNT").number(KEYS_PER_STEP))).await?;
            let Ok([Reply::Bytes(next), found]) = <[_; 2]>::try_from(items(reply)) else {
                bail!("the reply to a scan has an unknown form")
            };
            keys.extend(items(found).into_iter().filter_map(Reply::into_bytes));
            cursor = next;
            if cursor == b"0" {
                return Ok(keys);
            }
        }
    }
}

impl Listing<'_> {
    /// They are sorted, and each comes once.
    pub async fn keys(&self, slot: Slot) -> anyhow::Result<Vec<Vec<u8>>> {
        let listed = self.unsorted(slot).await;
        let mut keys =
            listed.with_context(|| format!("cannot list the keys of {}", self.store.host))?;
        keys.retain(|it| !is_own_key(it));
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    async fn unsorted(&self, slot: Slot) -> anyhow::Result<Vec<Vec<u8>>> {
        let (store, number, tag) = (self.store, slot.index() as i64, slot.some_tag());
        match store.kind {
            Kind::Scatterback => store.scan(|it| slot_scan(slot, it)).await,
            Kind::OtherCluster => {
                let list = Command::read("CLUSTER", "GETKEYSINSLOT").routed_by(&tag);
                // Alone, the listing would not be redirected to the slot's owner.
                let both = [
                    Command::read("EXISTS", &tag),
                    list.number(number).number(i32::MAX.into()),
                ];
                let keys = store
                    .insist(|| store.client.transaction(&both))
                    .await?
                    .pop();
                Ok(Vec::from_iter(
                    keys.into_iter()
                        .flat_map(items)
                        .filter_map(Reply::into_bytes),
                ))
            }
            Kind::LoneServer => {
                let mut listed = self.listed.lock().expect("nothing panics under this lock");
                Ok(listed.remove(&slot).unwrap_or_default())
            }
        }
    }
}

fn slot_scan(slot: Slot, cursor: &[u8]) -> Command {
    let step = Command::read("CLUSTERSCAN", cursor).routed_by(slot.some_tag());
    step.arg("SLOT").number(slot.index() as i64)
}

/// The results come in any order.
pub async fn each_slot<T, F: Future<Output = anyhow::Result<T>>>(
    slots: Vec<Slot>,
    job: impl Fn(Slot) -> F,
) -> anyhow::Result<Vec<T>> {
    let jobs = stream::iter(slots).map(job).buffer_unordered(SLOTS_AT_ONCE);
    jobs.try_collect().await
}

pub fn items(reply: Reply) -> Vec<Reply> {
    match reply {
        Reply::Array(items) => items,
        _ => Vec::new(),
    }
}
