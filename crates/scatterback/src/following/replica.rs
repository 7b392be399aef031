//! A replica's side of Redis's replication protocol.

use super::spool::{NO_ROOM, Spool};
use anyhow::{Context, anyhow, bail};
use bytes::{Buf, BytesMut};
use scatterback_client::routing::{Home, Stream, dial, is_denial};
use scatterback_client::{Command, Host, Options};
use scatterback_resp::frames::{self, Scanner};
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};

const HANDSHAKE_MAX: Duration = Duration::from_secs(5);
/// By default, an idle master pings its replicas every 10 s.
const SILENCE_MAX: Duration = Duration::from_secs(60);
pub const TICK: Duration = Duration::from_millis(100);
const READ_BYTES: usize = 256 << 10;

/// A fault of the source that may pass.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Passing(String);

/// One master, as the thread that receives from it and the one that writes to the target both see it.
pub struct Master {
    pub addr: SocketAddr,
    options: Options,
    pub spool: Spool,
    /// Offsets in its stream.
    pub received: AtomicU64,
    pub saved: AtomicU64,
    pub has_ended: AtomicBool,
    /// It is waiting for its replicas to confirm all, so that it can exit.
    pub is_shutting_down: AtomicBool,
    /// What is being done, unless that is following its stream.
    activity: Mutex<Option<String>>,
}

pub struct Link {
    master: Arc<Master>,
    stream: Box<dyn Stream>,
    input: BytesMut,
    heard: Instant,
    patience: Duration,
    /// The master has taken our version, as Valkey does.
    has_version: bool,
    /// How many [calls](Link::call) have been sent whose replies have not been read.
    unanswered: usize,
}

/// What `INFO replication` says. An offset counts the bytes of the stream so far.
#[derive(Default)]
pub struct History {
    pub id: String,
    pub offset: u64,
    /// The history from which this one has branched off, and where.
    pub parent: Option<(String, u64)>,
    /// The earliest offset from which the stream can be had.
    pub kept_from: u64,
    pub is_master: bool,
    pub is_failing_over: bool,
    /// It is a replica whose stream is not running.
    pub awaits_master: bool,
    /// Those that have a port, as we do not.
    pub replicas: Vec<Host>,
}

/// All of a master's data at one offset.
pub struct Snapshot {
    pub id: String,
    pub offset: u64,
    pub file: File,
}

pub fn passing(why: impl ToString) -> anyhow::Error {
    Passing(why.to_string()).into()
}

#[derive(Debug, thiserror::Error)]
#[error("it offers no replication")]
pub struct NoReplication;

#[derive(Debug, thiserror::Error)]
#[error("nothing listens there")]
pub struct Absent;

impl Master {
    pub fn new(addr: SocketAddr, options: Options) -> Arc<Master> {
        Arc::new(Master {
            addr,
            options,
            spool: Spool::default(),
            received: AtomicU64::new(0),
            saved: AtomicU64::new(0),
            has_ended: AtomicBool::new(false),
            is_shutting_down: AtomicBool::new(false),
            activity: Mutex::new(Some("connecting".into())),
        })
    }

    pub fn activity(&self) -> std::sync::MutexGuard<'_, Option<String>> {
        self.activity
            .lock()
            .expect("nothing panics under this lock")
    }

    pub async fn connect(self: Arc<Master>) -> anyhow::Result<(Link, History)> {
        let mut link = self.dial().await?;
        let history = History::parse(&link.ask(&["INFO", "replication"]).await?);
        Ok((link, history.ok_or(NoReplication)?))
    }

    pub async fn dial(self: Arc<Master>) -> anyhow::Result<Link> {
        let (home, Options { tls, login, .. }) = (Home::new(&[]), &self.options);
        let stream = dial(
            self.addr,
            &home,
            tls.as_ref(),
            login.as_ref(),
            HANDSHAKE_MAX,
        )
        .await;
        Ok(Link {
            stream: stream.map_err(|it| match it.kind() {
                _ if is_denial(&it) => it.into(),
                ErrorKind::ConnectionRefused => passing(it).context(Absent),
                _ => passing(it),
            })?,
            master: self,
            input: BytesMut::new(),
            heard: Instant::now(),
            patience: HANDSHAKE_MAX,
            has_version: false,
            unanswered: 0,
        })
    }
}

impl History {
    pub fn parse(info: &str) -> Option<History> {
        let field = |name| field(info, name);
        let number = |name| field(name)?.parse::<u64>().ok();
        // These two name the first byte after an offset.
        let before = |name| number(name)?.checked_sub(1);
        Some(History {
            id: field("master_replid")?.into(),
            offset: number("master_repl_offset")?,
            parent: field("master_replid2")
                .map(String::from)
                .zip(before("second_repl_offset")),
            kept_from: before("repl_backlog_first_byte_offset").unwrap_or(u64::MAX),
            is_master: field("role") == Some("master"),
            is_failing_over: field("master_failover_state").is_some_and(|it| it != "no-failover"),
            awaits_master: field("master_link_status") == Some("down"),
            replicas: info.lines().filter_map(replica).collect(),
        })
    }
}

/// Of a reply to `INFO`.
pub fn field<'i>(info: &'i str, name: &str) -> Option<&'i str> {
    (info.lines()).find_map(|it| it.strip_prefix(name)?.strip_prefix(':'))
}

fn replica(line: &str) -> Option<Host> {
    let (ip, rest) = line.split_once(":ip=")?.1.split_once(",port=")?;
    let port = rest.split(',').next()?.parse().ok().filter(|&it| it != 0)?;
    Some(match ip.parse() {
        Ok(ip) => SocketAddr::new(ip, port).into(),
        // What is no name cannot be reached, and must still be counted.
        Err(_) => (format!("{ip}:{port}").parse())
            .or(format!("unnamed.invalid:{port}").parse())
            .ok()?,
    })
}

fn refusal(why: &str) -> anyhow::Error {
    let lasting = ["NOPERM", "NOAUTH", "ERR unknown"];
    match lasting.iter().any(|it| why.starts_with(it)) {
        true => anyhow!("{why}"),
        false => passing(why),
    }
}

fn flatten(frame: &[u8], texts: &mut Vec<String>) {
    match frames::items(frame) {
        Some(items) => items.for_each(|it| flatten(it, texts)),
        None => {
            let text = frames::string(frame).unwrap_or(frame[1..].trim_ascii());
            texts.push(String::from_utf8_lossy(text).into());
        }
    }
}

impl Link {
    /// Returns all the strings and numbers of the reply. If a call is given up, the next one still runs after it.
    pub async fn call(&mut self, words: &[&str]) -> anyhow::Result<Vec<String>> {
        let (addr, mut texts) = (self.master.addr, Vec::new());
        let reply = async {
            (self.unanswered, self.heard) = (self.unanswered + 1, Instant::now());
            self.send(words).await?;
            loop {
                let scanned = Scanner::default().scan(&self.input, 1);
                let Some(length) = scanned.map_err(|_| passing("its reply is not RESP"))? else {
                    self.fill().await?;
                    continue;
                };
                let frame = self.input.split_to(length);
                self.unanswered -= 1;
                if self.unanswered == 0 {
                    flatten(&frame, &mut texts);
                    return match frame[0] {
                        b'-' => Err(refusal(&texts[0])),
                        _ => Ok(texts),
                    };
                }
            }
        };
        (reply.await).with_context(|| format!("{} fails at {addr}", words.join(" ")))
    }

    pub async fn text(&mut self, words: &[&str]) -> anyhow::Result<String> {
        Ok(self.call(words).await?.pop().unwrap_or_default())
    }

    /// For a command that is answered with a text, which a snapshot or a stream may follow.
    pub async fn ask(&mut self, words: &[&str]) -> anyhow::Result<String> {
        self.send(words).await?;
        let line = self.line().await.with_context(|| words[0].to_string())?;
        let Some(length) = line.strip_prefix('$').and_then(|it| it.parse().ok()) else {
            return Ok(line);
        };
        while self.input.len() < length + 2 {
            self.fill().await?;
        }
        Ok(String::from_utf8_lossy(&self.input.split_to(length + 2)[..length]).into())
    }

    /// Asks for the stream from an offset of a history. If the master sends a snapshot instead, the stream goes on
    /// from that.
    pub async fn sync(&mut self, from: Option<(&str, u64)>) -> anyhow::Result<Option<Snapshot>> {
        self.ask(&["REPLCONF", "capa", "eof", "capa", "psync2"])
            .await?;
        // Valkey sends its newer types only to a replica that has them, and we name those that we lack.
        match self.ask(&["REPLCONF", "version", "99.0.0"]).await {
            Err(error) if !format!("{error:#}").contains("Unrecognized") => return Err(error),
            answer => (self.patience, self.has_version) = (SILENCE_MAX, answer.is_ok()),
        }
        let (wanted, next) = from.map_or(("?", -1), |(id, offset)| (id, offset as i64 + 1));
        *self.master.activity() = Some("waiting for its data".into());
        let answer = self.ask(&["PSYNC", wanted, &next.to_string()]).await?;
        match answer.split(' ').collect::<Vec<_>>()[..] {
            ["+CONTINUE", id] if id == wanted => Ok(None),
            ["+CONTINUE", _] => Err(passing("its history has just changed")),
            ["+FULLRESYNC", id, offset] => Ok(Some(Snapshot {
                id: id.into(),
                offset: offset.parse()?,
                file: self.download().await?,
            })),
            _ => bail!("it has answered PSYNC with {answer:?}"),
        }
    }

    /// A file from a disk comes after its length. One that is made on the way comes between two copies of a mark.
    async fn download(&mut self) -> anyhow::Result<File> {
        let (header, mut done) = (self.line().await?, 0);
        let mut file = tempfile::tempfile().context(NO_ROOM)?;
        let mark = header.strip_prefix("$EOF:").map(str::as_bytes);
        let length = header
            .strip_prefix('$')
            .and_then(|it| it.parse::<usize>().ok());
        loop {
            let (count, is_last) = match (mark, length) {
                (Some(mark), _) => (
                    self.input.len().saturating_sub(mark.len()),
                    self.input.ends_with(mark),
                ),
                (_, Some(length)) => (
                    self.input.len().min(length - done),
                    self.input.len() >= length - done,
                ),
                _ => bail!("it has begun its snapshot with {header:?}"),
            };
            file.write_all(&self.input.split_to(count))
                .context(NO_ROOM)?;
            done += count;
            if is_last {
                self.input.advance(mark.map_or(0, <[u8]>::len));
                return Ok(file);
            }
            *self.master.activity() = Some(format!(
                "receiving its snapshot, {}",
                bytesize::ByteSize(done as u64)
            ));
            self.fill().await?;
        }
    }

    /// Spools the stream of this history, over one connection after another, for as long as it can be had.
    pub async fn receive(mut self, id: String) -> anyhow::Result<()> {
        let master = self.master.clone();
        loop {
            let Err(error) = self.pump().await;
            tracing::warn!(
                "lost the stream of {}: {}",
                master.addr,
                error.downcast::<Passing>()?
            );
            self = loop {
                sleep(TICK).await;
                let offset = master.received.load(SeqCst);
                let resume = async {
                    let (mut link, history) = master.clone().connect().await?;
                    let goes_on = history.id == id
                        && history.kept_from <= offset
                        && link.sync(Some((&id, offset))).await?.is_none();
                    anyhow::Ok(goes_on.then_some(link))
                };
                match resume.await {
                    Ok(Some(link)) => break link,
                    Ok(None) => return Ok(()),
                    Err(error) => *master.activity() = Some(error.downcast::<Passing>()?.0),
                }
            };
            *master.activity() = None;
        }
    }

    /// It confirms only what the target has saved, since the source's `WAIT` counts it as a replica.
    async fn pump(&mut self) -> anyhow::Result<std::convert::Infallible> {
        // Valkey makes each step of a resharding wait for all replicas from version 8 on, and fails it if one lags.
        // No option that comes with an `ACK` is answered.
        let version: &[_] = if self.has_version {
            &["version", "7.2.0"]
        } else {
            &[]
        };
        loop {
            // `FAILOVER` picks a replica that has confirmed the last byte. `WAIT` adds bytes after those that it is for.
            let withheld = u64::from(!self.master.is_shutting_down.load(SeqCst));
            let saved = (self.master.saved.load(SeqCst).saturating_sub(withheld)).to_string();
            self.send(&[&["REPLCONF"], version, &["ACK", &saved]].concat())
                .await?;
            let until = Instant::now() + TICK;
            while Instant::now() < until {
                if !self.input.is_empty() {
                    self.master.spool.add(&self.input)?;
                    self.master
                        .received
                        .fetch_add(self.input.len() as u64, SeqCst);
                    self.input.clear();
                }
                timeout_at(until, self.fill()).await.unwrap_or(Ok(()))?;
            }
        }
    }

    async fn send(&mut self, words: &[&str]) -> anyhow::Result<()> {
        let mut wire = Vec::new();
        words[1..]
            .iter()
            .fold(Command::keyless(words[0]), Command::arg)
            .encode(&mut wire);
        self.stream.write_all(&wire).await.map_err(passing)?;
        self.stream.flush().await.map_err(passing)
    }

    /// A master sends empty lines while it prepares a snapshot.
    async fn line(&mut self) -> anyhow::Result<String> {
        loop {
            let Some(end) = self.input.iter().position(|&it| it == b'\n') else {
                self.fill().await?;
                continue;
            };
            let line =
                String::from_utf8_lossy(self.input.split_to(end + 1).trim_ascii()).into_owned();
            match line.strip_prefix('-') {
                Some(why) => return Err(refusal(why)),
                None if line.is_empty() => {}
                None => return Ok(line),
            }
        }
    }

    async fn fill(&mut self) -> anyhow::Result<()> {
        self.input.reserve(READ_BYTES);
        let left = self.patience.saturating_sub(self.heard.elapsed());
        match timeout(left, self.stream.read_buf(&mut self.input)).await {
            Err(_) => return Err(passing("it is silent")),
            Ok(Ok(0)) => return Err(passing("it has closed the connection")),
            Ok(read) => read.map_err(passing)?,
        };
        self.heard = Instant::now();
        Ok(())
    }
}
