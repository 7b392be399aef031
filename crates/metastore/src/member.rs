//! Starts an etcd member so that an old, damaged or empty disk cannot outvote a commit (rule 11).
//!
//! Raft trusts every member to remember what it confirmed, and a member cannot tell whether its own
//! disk has gone back in time. So it never simply starts again:
//!
//! - If the others have a quorum, they remove it, and it joins as a new member with nothing.
//! - If not, it waits until every member is running or waiting, and they compare logs. Just enough
//!   start to make a quorum, the most advanced first. That quorum includes the best log there is,
//!   so Raft elects it. The rest then join as new members, in the order of their names.
//! - If two have no log and the third is running, one starts empty and elects it, but only once the
//!   coordinators have [shown](crate::testimony) that it missed nothing.

use crate::etcd::counter_at;
use crate::gateway::{self, Gateway, to_base64};
use crate::testimony::{Testimonies, Testimony};
use crate::tls::StoreTls;
use crate::wal::{LogEnd, Wal};
use scatterback_protocol::Addr;
use scatterback_runtime::tls::Realm;
use scatterback_runtime::{DataDir, Error};
use serde_json::{Value, json};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_PAUSE: Duration = Duration::from_millis(50);
/// How long a new member waits for the others to hear of it.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const WAITING_PATH: &str = "/scatterback/waiting";
/// What a coordinator is told before etcd runs.
pub(crate) const STILL_WAITING: &str = "it is waiting for the other members";

#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    pub peer_addr: Addr,
    pub client_addr: Addr,
}

pub struct Launcher {
    pub myself: Member,
    pub others: Vec<Member>,
    /// Every coordinator's peer address, or none.
    pub coordinators: Vec<Addr>,
    pub data_dir: PathBuf,
    pub election_timeout: Duration,
    pub tls: Option<StoreTls>,
    /// Passed on to etcd, after ours.
    pub extra_flags: Vec<String>,
}

/// What another member is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seen {
    Waiting(LogEnd),
    /// `has_served` if its cluster has ever had a quorum.
    Running {
        has_served: bool,
    },
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Decision {
    /// Under its old identity, or as a founder.
    Start,
    /// No other member has a log, so no quorum can form around this one.
    StartAlone,
    /// Of three members, only one has a log, and it is running.
    ElectSurvivor,
    Wait(&'static str),
}

impl Launcher {
    /// Becomes etcd, and so returns only on failure.
    pub fn run(&self) -> Result<std::convert::Infallible, Error> {
        let _lock = DataDir::lock(&self.data_dir)?;
        let wal = Wal::read(&self.data_dir)
            .map_err(|error| Error::Folder(self.data_dir.clone(), error))?;
        let end = wal.end;
        tracing::info!(?end, "this member's log");
        let addr = self.myself.client_addr;
        let listener = TcpListener::bind(addr).map_err(|error| Error::Listen(addr, error))?;
        // The thread and its socket end with the exec.
        let (tls, testimonies) = (self.tls.clone(), Testimonies::new(&self.coordinators));
        let heard = testimonies.clone();
        let answer = move |caller| drop(answer(caller, tls.as_ref(), end, &heard));
        std::thread::spawn(move || listener.incoming().flatten().for_each(answer));
        let error = self
            .await_turn(&wal, &testimonies)?
            .args(&self.extra_flags)
            .exec();
        Err(io::Error::new(
            error.kind(),
            format!("cannot run etcd, which must be on PATH: {error}"),
        )
        .into())
    }

    fn await_turn(&self, wal: &Wal, testimonies: &Testimonies) -> Result<Command, Error> {
        let gateway = Gateway::new(CALL_TIMEOUT, self.tls.as_ref());
        let (mut last, mut since) = (Decision::Wait(""), Instant::now());
        loop {
            let seen: Vec<_> = self
                .others
                .iter()
                .map(|other| (other.name.as_str(), look(&gateway, other)))
                .collect();
            let running = self
                .others
                .iter()
                .zip(&seen)
                .filter(|(_, (_, seen))| matches!(seen, Seen::Running { .. }));
            let running: Vec<_> = running.map(|(member, _)| member).collect();
            // One at a time: two that are added together each ask the other who the members are.
            let is_next = !seen
                .iter()
                .any(|&(name, seen)| matches!(seen, Seen::Waiting(_)) && *name < *self.myself.name);
            for member in running.iter().filter(|_| is_next) {
                if let Some(command) = self.join_anew(&gateway, member)? {
                    return Ok(command);
                }
            }
            let mut decision = decide(&self.myself.name, wal.end, &seen);
            if decision == Decision::ElectSurvivor {
                match self.elect(&gateway, running[0], testimonies) {
                    Ok(command) => return self.wipe().map(|()| command),
                    Err(why) => decision = Decision::Wait(why),
                }
            }
            if decision != last {
                tracing::info!(?seen, ?decision, "the other members have no quorum");
                (last, since) = (decision, Instant::now());
            }
            // A leader without a quorum must first step down, and so forget what it thinks we hold.
            let is_settled = running.is_empty() || since.elapsed() > self.election_timeout * 3;
            match decision {
                Decision::Start if is_settled => {
                    if wal.end.is_empty() {
                        self.wipe()?;
                    }
                    return Ok(self.etcd(self.everyone(), "new"));
                }
                Decision::StartAlone => {
                    tracing::warn!(
                        "no other member has a log, so commits that this one missed are lost"
                    );
                    wal.commit_all()?;
                    let mut command = self.etcd([&self.myself].into_iter(), "new");
                    command.arg("--force-new-cluster");
                    return Ok(command);
                }
                _ => std::thread::sleep(ROUND_PAUSE),
            }
        }
    }

    /// Starts empty under the identity that the survivor knows, whose log then wins. Or says why
    /// not yet.
    fn elect(
        &self,
        gateway: &Gateway,
        survivor: &Member,
        testimonies: &Testimonies,
    ) -> Result<Command, &'static str> {
        let silent = |_| "the only member with a log does not answer; if that lasts, restart it";
        let members = gateway
            .get(survivor.peer_addr, "/members")
            .map_err(silent)?;
        let listed = || {
            self.everyone()
                .filter(|member| self.find(&members, member).is_some())
        };
        let first = listed()
            .map(|member| &member.name)
            .filter(|name| **name != survivor.name)
            .min();
        if first != Some(&self.myself.name) {
            return Err("the other member without a log goes first");
        }
        let seen = testimonies.highest_counter().ok_or(
            "the only member with a log may have missed commits, and not every coordinator has said how far it \
             saw; restarting that member takes the risk",
        )?;
        if counter_at(gateway, survivor.client_addr).map_err(silent)? < seen {
            return Err(
                "the only member with a log is behind a coordinator; bring back another's disk",
            );
        }
        let status = gateway
            .post(survivor.client_addr, "/v3/maintenance/status", &json!({}))
            .map_err(silent)?;
        if gateway::number(&status["leader"]) != 0 {
            return Err("a leader without a quorum must first step down");
        }
        tracing::info!(
            seen,
            "the only member with a log has all that any coordinator saw; electing it"
        );
        Ok(self.etcd(listed(), "existing"))
    }

    /// None unless `via` is part of a quorum.
    fn join_anew(&self, gateway: &Gateway, via: &Member) -> Result<Option<Command>, Error> {
        let call = |path, body: Value| {
            let reply = gateway.post(via.client_addr, path, &body);
            reply
                .inspect_err(|problem| tracing::debug!(path, problem))
                .ok()
        };
        // The read needs a quorum, and brings the list that follows up to date.
        let read = call("/v3/kv/range", json!({ "key": to_base64("scatterback") }));
        let Some(listed) = read.and_then(|_| call("/v3/cluster/member/list", json!({}))) else {
            return Ok(None);
        };
        if let Some(old) = self.find(&listed["members"], &self.myself)
            && call("/v3/cluster/member/remove", json!({ "ID": old["ID"] })).is_none()
        {
            return Ok(None);
        }
        // The removal is a commit made without us, so the others have all that we have.
        self.wipe()?;
        // Even without an answer it may have happened, and have cost the others their quorum.
        call(
            "/v3/cluster/member/add",
            json!({ "peerURLs": [self.url(self.myself.peer_addr)] }),
        );
        Ok(self.await_listing(gateway).map(|members| {
            tracing::info!("joining as a new member");
            self.etcd(
                self.everyone()
                    .filter(|member| self.find(&members, member).is_some()),
                "existing",
            )
        }))
    }

    /// The members, if this one is now among them. A new etcd asks any other for that list, and
    /// exits if that one has yet to hear of the addition.
    fn await_listing(&self, gateway: &Gateway) -> Option<Value> {
        let has_us_as_new = |members: &Value| {
            self.find(members, &self.myself)
                .is_some_and(|us| !has_served(us))
        };
        let began = Instant::now();
        loop {
            let lists = self
                .others
                .iter()
                .filter_map(|other| gateway.get(other.peer_addr, "/members").ok());
            let (mut knowing, behind): (Vec<_>, Vec<_>) = lists.partition(has_us_as_new);
            if behind.is_empty() || began.elapsed() > LISTING_TIMEOUT {
                return knowing.pop();
            }
            std::thread::sleep(ROUND_PAUSE);
        }
    }

    fn wipe(&self) -> Result<(), Error> {
        match std::fs::remove_dir_all(self.data_dir.join("member")) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(Error::Folder(self.data_dir.clone(), error))
            }
            _ => Ok(()),
        }
    }

    fn everyone(&self) -> impl Iterator<Item = &Member> {
        self.others.iter().chain([&self.myself])
    }

    fn etcd<'a>(&self, members: impl Iterator<Item = &'a Member>, state: &str) -> Command {
        let members: Vec<_> = members
            .map(|member| format!("{}={}", member.name, self.url(member.peer_addr)))
            .collect();
        let (peer_url, client_url) = (
            self.url(self.myself.peer_addr),
            self.url(self.myself.client_addr),
        );
        let election_ms = self.election_timeout.as_millis();
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(&self.data_dir).args([
            format!("--name={}", self.myself.name),
            format!("--listen-peer-urls={peer_url}"),
            format!("--initial-advertise-peer-urls={peer_url}"),
            format!("--listen-client-urls={client_url}"),
            format!("--advertise-client-urls={client_url}"),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--election-timeout={election_ms}"),
            format!("--heartbeat-interval={}", election_ms / 10),
        ]);
        // The strict check would refuse a new member for five seconds after any other has
        // connected.
        command.args([
            "--strict-reconfig-check=false",
            "--pre-vote",
            "--snapshot-count=2000",
            "--logger=zap",
        ]);
        if let Some(StoreTls { dir, .. }) = &self.tls {
            for side in ["--", "--peer-"] {
                command.arg(format!("{side}client-cert-auth"));
                command
                    .arg(format!("{side}trusted-ca-file"))
                    .arg(Realm::Store.authority(dir));
                command
                    .arg(format!("{side}cert-file"))
                    .arg(Realm::Store.certificate(dir));
                command
                    .arg(format!("{side}key-file"))
                    .arg(Realm::Store.key(dir));
            }
        }
        command
    }

    fn find<'a>(&self, members: &'a Value, member: &Member) -> Option<&'a Value> {
        let url = self.url(member.peer_addr);
        gateway::list(members)
            .iter()
            .find(|listed| listed["peerURLs"][0] == url)
    }

    fn url(&self, addr: Addr) -> String {
        gateway::url(addr, self.tls.is_some())
    }
}

fn decide(name: &str, end: LogEnd, others: &[(&str, Seen)]) -> Decision {
    let count = |matches: &dyn Fn(&str, Seen) -> bool| {
        others
            .iter()
            .filter(|(name, seen)| matches(name, *seen))
            .count()
    };
    let blank = count(&|_, seen| seen == Seen::Waiting(LogEnd::default()));
    let founding = count(&|_, seen| seen == Seen::Running { has_served: false });
    let serving = count(&|_, seen| seen == Seen::Running { has_served: true });
    let behind = count(
        &|other, seen| matches!(seen, Seen::Waiting(theirs) if (theirs, name) < (end, other)),
    );
    let (ahead, quorum) = (others.len() - behind, others.len().div_ceil(2) + 1);
    if count(&|_, seen| seen == Seen::Nothing) > 0 {
        Decision::Wait("a member that does not answer may have the only copy of a commit")
    } else if end.is_empty() && (others.len(), blank, serving) == (2, 1, 1) {
        Decision::ElectSurvivor
    } else if ahead >= quorum {
        Decision::Wait("members with better logs go first")
    } else if end.is_empty() && blank + founding < others.len() {
        Decision::Wait(
            "this member has no log; if just one has, and is running, restart that one too",
        )
    } else if end.intact && blank == others.len() && blank > 0 {
        Decision::StartAlone
    } else {
        Decision::Start
    }
}

/// Without a quorum, etcd answers only on its peer port.
fn look(gateway: &Gateway, member: &Member) -> Seen {
    if let Ok(members) = gateway.get(member.peer_addr, "/members") {
        return Seen::Running {
            has_served: gateway::list(&members).iter().any(has_served),
        };
    }
    let end = gateway
        .get(member.client_addr, WAITING_PATH)
        .ok()
        .and_then(|end| serde_json::from_value(end).ok());
    end.map_or(Seen::Nothing, Seen::Waiting)
}

/// A member publishes its client address once it is part of a quorum.
fn has_served(listed: &Value) -> bool {
    !gateway::list(&listed["clientURLs"]).is_empty()
}

fn answer(
    caller: TcpStream,
    tls: Option<&StoreTls>,
    end: LogEnd,
    testimonies: &Testimonies,
) -> io::Result<()> {
    caller.set_read_timeout(Some(CALL_TIMEOUT / 4))?;
    caller.set_nodelay(true)?;
    match tls {
        Some(tls) => tell(
            rustls::StreamOwned::new(tls.acceptor.accept()?, caller),
            end,
            testimonies,
        ),
        None => tell(caller, end, testimonies),
    }
}

/// Tells another waiting member about our log, takes testimony, and otherwise sends coordinators
/// away.
fn tell(mut caller: impl Read + Write, end: LogEnd, testimonies: &Testimonies) -> io::Result<()> {
    let lines = BufReader::new((&mut caller).take(8192))
        .lines()
        .map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    // Testimony counts only from a whole line, which goes on after the path.
    let path = head
        .first()
        .and_then(|line| Some(line.split_once(' ')?.1.split_once(' ')?.0));
    path.and_then(Testimony::from_path)
        .into_iter()
        .for_each(|testimony| testimonies.hear(testimony));
    let (status, body) = match path {
        Some(WAITING_PATH) => ("200 OK", json!(end)),
        _ => ("503 Service Unavailable", json!({ "error": STILL_WAITING })),
    };
    let body = body.to_string();
    let reply = format!(
        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    caller.write_all(reply.as_bytes())?;
    caller.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For every mix of logs, with any one member still running or none: the members that start, in
    /// any order, make a quorum that includes the best log, and no more than that.
    #[test]
    fn a_quorum_starts_and_includes_the_best_log() {
        let names = ["a", "b", "c"];
        for case in 0..3 * 3 * 3 * 4 * 2 {
            let ends = [1, 3, 9].map(|place| LogEnd {
                intact: true,
                term: 1,
                index: 1 + case / place % 3,
            });
            let mut running = [0, 1, 2].map(|member| member == case / 27 % 4);
            let order = if case / 108 == 0 {
                [0, 1, 2]
            } else {
                [2, 1, 0]
            };
            for me in order.repeat(3) {
                let seen = |it: usize| match running[it] {
                    true => (names[it], Seen::Running { has_served: true }),
                    false => (names[it], Seen::Waiting(ends[it])),
                };
                let others = [seen((me + 1) % 3), seen((me + 2) % 3)];
                running[me] |= decide(names[me], ends[me], &others) == Decision::Start;
            }
            let started: Vec<_> = (0..3)
                .filter(|&member| running[member])
                .map(|member| ends[member])
                .collect();
            assert_eq!(
                (started.len(), started.iter().max()),
                (2, ends.iter().max()),
                "case {case}"
            );
        }
    }
}
