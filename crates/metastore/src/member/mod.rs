//! Starts an etcd member so that an old, damaged or empty disk cannot outvote a commit
//! (rule: store-never-goes-back).
//!
//! Raft trusts every member to remember what it confirmed, and a member cannot tell whether its own
//! disk has gone back in time. So it never simply starts again:
//!
//! - If the others have a quorum, they remove it, and it joins as a new member with nothing.
//! - If not, the members compare their logs, and [`rule`] says which of them start. The rest then
//!   join as new members, in the order of their names.

mod extras;
pub mod rule;
mod saved;
mod starts;
mod version;
pub(crate) mod waiting;
mod wal;

use crate::etcd;
use crate::gateway::{self, Gateway};
use crate::tls::StoreTls;
use rule::{Decision, Delay, Log, Seen};
use scatterback_names::Host;
use scatterback_protocol::store::WAIT_BEFORE_VOTING;
use scatterback_runtime::tls::Realm;
use scatterback_runtime::{DataDir, Error};
use serde_json::{Value, json};
use starts::Starts;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use waiting::Announcer;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_PAUSE: Duration = Duration::from_millis(50);
/// How long the others may take to hear of a new member, and that member to start.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// A member that has been heard and is silent again may be starting etcd. It gets so many times
/// `wait_for_members` for that.
const WAITS_PER_START: u32 = 4;
/// etcd keeps all that it has in this part of the data folder.
const LOG_FOLDER: &str = "member";
/// An operator creates this file in the data folder to let a member without a log vote, once.
const ACCEPT_LOSS_FILE: &str = "accept-loss";

#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    pub peer_addr: Host,
    pub client_addr: Host,
}

pub struct Launcher {
    pub myself: Member,
    /// Where it listens for members and for clients.
    pub listen: [SocketAddr; 2],
    pub others: Vec<Member>,
    /// The peer address of a member whose place this one takes.
    pub replaces: Option<Host>,
    pub data_dir: PathBuf,
    pub election_timeout: Duration,
    /// How long silent members are waited for, when there is no quorum.
    pub wait_for_members: Duration,
    pub tls: Option<StoreTls>,
    /// Passed on to etcd, after ours.
    pub extra_flags: Vec<String>,
}

/// The log that a member found on its disk.
#[derive(Clone, Copy)]
struct Claim {
    on_disk: Log,
    /// Until then it is withheld. If the others form no quorum meanwhile, it is tried again.
    withheld_until: Instant,
}

impl Launcher {
    /// Becomes etcd, and so returns only on failure.
    pub fn run(&self) -> Result<std::convert::Infallible, Error> {
        tracing::info!(name = self.myself.name, "store member started");
        let variables = std::env::vars_os().filter(|(_, value)| !value.is_empty());
        let variables = variables.filter_map(|(name, _)| name.into_string().ok());
        extras::check(&self.extra_flags, variables).map_err(Error::Machine)?;
        let version = version::check(&self.extra_flags)?;
        let _lock = DataDir::lock(&self.data_dir)?;
        let log =
            wal::read(&self.data_dir.join(LOG_FOLDER)).map_err(|error| self.folder_error(error))?;
        tracing::info!(etcd = version, ?log, "this member's log");
        let [_, addr] = self.listen;
        let gateway = Gateway::new(CALL_TIMEOUT, self.tls.as_ref());
        let others_run = || (self.look_around(&gateway, None).iter()).any(|it| it.1.runs_etcd());
        let starts = Starts::read(&self.data_dir, log, self.start_timeout(), others_run);
        let mut claim = Claim {
            on_disk: log,
            withheld_until: Instant::now(),
        };
        if matches!(log, Log::Ends { .. }) && starts.keep_failing() {
            let time = self.start_timeout();
            tracing::warn!(
                "etcd cannot start on this disk; letting the others go first for {time:?}"
            );
            claim.withheld_until += time;
        }
        self.give_way_after_failed_join(&gateway);
        let others = self.others.iter().map(|other| other.peer_addr);
        let state = Seen::Waiting(self.log_now(claim));
        let announcer = TcpListener::bind(addr)
            .and_then(|listener| Announcer::start(listener, self.tls.clone(), state, others))
            .map_err(|error| Error::Listen(addr, error))?;
        let (mut etcd, expects_quorum) = self.await_turn(claim, &version, &gateway, &announcer)?;
        if self.log_now(claim) == Log::Empty {
            starts.forget();
        } else if expects_quorum {
            // Without a quorum even a sound etcd gets nowhere, which tells nothing of its disk.
            starts.note_one();
        }
        let accept_loss = self.data_dir.join(ACCEPT_LOSS_FILE);
        unless_absent(std::fs::remove_file(accept_loss)).map_err(|it| self.folder_error(it))?;
        Err(etcd.args(&self.extra_flags).exec().into())
    }

    /// A member that was added but has never served may fail at each start, and would take the next turn
    /// each time. So it stays silent until those that wait have passed it over.
    fn give_way_after_failed_join(&self, gateway: &Gateway) {
        let has_failed = |members: &Value| {
            let us = self.find(members, self.myself.peer_addr);
            us.is_some_and(|us| !has_served(us)) && gateway::list(members).iter().any(has_served)
        };
        let another_waits =
            || (self.look_around(gateway, None).iter()).any(|it| it.1.log().is_some());
        let until = Instant::now() + LISTING_TIMEOUT * 2;
        while Instant::now() < until
            && self.member_lists(gateway).iter().any(has_failed)
            && another_waits()
        {
            std::thread::sleep(ROUND_PAUSE);
        }
    }

    /// Returns how to start etcd, and whether enough other members are there to make a quorum.
    fn await_turn(
        &self,
        claim: Claim,
        version: &str,
        gateway: &Gateway,
        announcer: &Announcer,
    ) -> Result<(Command, bool), Error> {
        // Since when the rule has let this member start, without a break.
        let mut chosen_since = None;
        let (mut last_decision, mut seen) = (None, Vec::new());
        let may_vote_at = Instant::now() + WAIT_BEFORE_VOTING;
        loop {
            // The attempt to join may take long, so the decision rests on a fresh look.
            if let Some(via) = self.find_quorum(gateway, &seen)
                && let Ok(versions) = gateway.get(via, "/version")
            {
                // This comes before the member gives up its place and its log.
                version::may_join(version, &versions["etcdcluster"]).map_err(Error::Machine)?;
                announcer.announce(Seen::Starting(self.log_now(claim)));
                if let Some(command) = self.join_anew(gateway, via)? {
                    return Ok((command, true));
                }
            }
            let log = self.log_now(claim);
            // A member says that it is starting before its last look at the others. Of two that
            // decide at once, at least one therefore counts the other.
            let is_due = |decision, seen: &[_]| {
                chosen_since.is_some_and(|since| self.is_due(decision, since, seen, announcer))
                    && (decision == Decision::Found || Instant::now() >= may_vote_at)
            };
            let is_last_look = last_decision.is_some_and(|decision| is_due(decision, &seen));
            announcer.announce(if is_last_look {
                Seen::Starting(log)
            } else {
                Seen::Waiting(log)
            });
            seen = self.look_around(gateway, Some(log));
            let decision = self.decide(log, &seen, gateway, announcer);
            if last_decision.replace(decision) != Some(decision) {
                tracing::info!(?seen, ?decision, "this member has not joined a quorum yet");
            } else if is_last_look
                && is_due(decision, &seen)
                && let Some(command) = self.carry_out(decision, gateway, &seen)?
            {
                return Ok((command, rule::may_make_quorum(&seen)));
            }
            announcer.announce(Seen::Waiting(log));
            chosen_since = match decision {
                Decision::Wait(_) => None,
                _ => chosen_since.or(Some(Instant::now())),
            };
            std::thread::sleep(ROUND_PAUSE);
        }
    }

    /// Decides by what has just been `seen`, and by the logs that the others have shown before.
    fn decide(
        &self,
        log: Log,
        seen: &[(&str, Seen)],
        gateway: &Gateway,
        announcer: &Announcer,
    ) -> Decision {
        for (other, &(_, seen)) in self.others.iter().zip(seen) {
            if seen != Seen::Silent {
                announcer.hear(other.peer_addr, seen.log());
            }
        }
        let mut shown = self.shown(announcer);
        if rule::may_pass_over_a_commit(log, seen, &shown) {
            // A log that ends within what a running member has committed holds no other commit.
            let committed = self.highest_commit(gateway, seen);
            for log in &mut shown {
                log.take_if(|it| it.end().is_some_and(|(_, index)| index <= committed));
            }
        }
        if rule::may_pass_over_a_commit(log, seen, &shown) {
            return Decision::Wait(
                "two members that have shown better logs have yet to start etcd",
            );
        }
        rule::decide(&self.myself.name, log, seen)
    }

    /// The log that each of the others has last shown.
    fn shown(&self, announcer: &Announcer) -> Vec<Option<Log>> {
        let heard = |other: &Member| announcer.last_heard(other.peer_addr).log;
        self.others.iter().map(heard).collect()
    }

    /// The highest index that a running member knows to be committed. etcd tells that only once it
    /// has been part of a quorum, and never tells where its log ends.
    fn highest_commit(&self, gateway: &Gateway, seen: &[(&str, Seen)]) -> u64 {
        let running = self.others.iter().zip(seen);
        let running = running.filter_map(|(other, (_, seen))| seen.runs_etcd().then_some(other));
        let indexes = gateway::at_once(running, |other| {
            let status = gateway.post(other.client_addr, "/v3/maintenance/status", &json!({}));
            status.map_or(0, |it| gateway::number(&it["raftIndex"]))
        });
        indexes.into_iter().max().unwrap_or(0)
    }

    /// An attempt to join may have set aside the log that was on the disk at first.
    fn log_now(&self, claim: Claim) -> Log {
        let has = |name| self.data_dir.join(name).exists();
        let log = if !has(LOG_FOLDER) {
            Log::Empty
        } else if let Log::Ends { term, index } = claim.on_disk
            && Instant::now() < claim.withheld_until
        {
            Log::Withheld { term, index }
        } else {
            claim.on_disk
        };
        if has(ACCEPT_LOSS_FILE) {
            log.max(Log::LossAccepted)
        } else {
            log
        }
    }

    /// Whether a decision to start, which has stood `since` then, may be carried out.
    fn is_due(
        &self,
        decision: Decision,
        since: Instant,
        seen: &[(&str, Seen)],
        announcer: &Announcer,
    ) -> bool {
        let step_down = self.election_timeout * 3;
        // A member asks all others just before it becomes etcd, so none that waits can miss it.
        let may_be_starting = |(other, (_, seen)): (&Member, &(&str, Seen))| {
            let heard = announcer.last_heard(other.peer_addr).at;
            *seen == Seen::Silent && heard.is_some_and(|at| at.elapsed() < self.start_timeout())
        };
        match rule::delay(decision, seen) {
            Delay::None => true,
            Delay::StepDown => since.elapsed() >= step_down,
            Delay::ForSilent => {
                since.elapsed() >= self.wait_for_members.max(step_down)
                    && !self.others.iter().zip(seen).any(may_be_starting)
            }
        }
    }

    fn start_timeout(&self) -> Duration {
        self.wait_for_members * WAITS_PER_START
    }

    fn carry_out(
        &self,
        decision: Decision,
        gateway: &Gateway,
        seen: &[(&str, Seen)],
    ) -> Result<Option<Command>, Error> {
        let everyone = || self.everyone().map(|it| self.url(it.peer_addr)).collect();
        if seen.iter().all(|(_, seen)| !seen.runs_etcd()) {
            // The other members must get to see this log too. If theirs are as good, they then
            // start as well, and need not give them up to join anew.
            std::thread::sleep(ROUND_PAUSE * 4);
        }
        match decision {
            Decision::Wait(_) => Ok(None),
            Decision::Found => {
                self.set_log_aside()?;
                saved::keep_for_good(&self.data_dir).map_err(|it| self.folder_error(it))?;
                Ok(Some(self.etcd(everyone(), "new")))
            }
            Decision::Resume | Decision::ResumeWithoutSilent => {
                Ok(Some(self.etcd(everyone(), "existing")))
            }
            Decision::ElectSurvivor => {
                let mut lists = self.member_lists(gateway).into_iter();
                let Some(members) = lists.find(|it| self.find(it, self.myself.peer_addr).is_some())
                else {
                    return Ok(None);
                };
                tracing::warn!("voting without a log; what no running member holds is lost");
                self.set_log_aside()?;
                Ok(Some(self.etcd(peer_urls(&members), "existing")))
            }
        }
    }

    /// Members join one at a time, in the order of their names. A new etcd exits if the list of
    /// members changes while it starts.
    fn is_next_to_join(&self, seen: &[(&str, Seen)]) -> bool {
        seen.iter().all(|&(name, seen)| match seen {
            Seen::Waiting(_) => *name > *self.myself.name,
            Seen::Starting(_) => false,
            Seen::Founding | Seen::Running | Seen::Silent => true,
        })
    }

    /// The client address of a member that is part of a quorum, if it is this one's turn to join.
    fn find_quorum(&self, gateway: &Gateway, seen: &[(&str, Seen)]) -> Option<Host> {
        if !self.is_next_to_join(seen) {
            return None;
        }
        let running = self.others.iter().zip(seen);
        let running = running.filter_map(|(other, (_, seen))| seen.runs_etcd().then_some(other));
        let answers = gateway::at_once(running, |other| {
            etcd::has_quorum(gateway, other.client_addr).then_some(other.client_addr)
        });
        answers.into_iter().flatten().next()
    }

    /// The members, once no other is about to join. One that was added a moment ago is silent while
    /// it becomes etcd. If it stays so, it has crashed, and is passed over.
    fn await_settled_members(&self, gateway: &Gateway, via: Host) -> Option<Value> {
        let began = Instant::now();
        loop {
            let seen = self.look_around(gateway, None);
            // The read that shows a quorum also brings that member's list up to date.
            if !self.is_next_to_join(&seen) || !etcd::has_quorum(gateway, via) {
                return None;
            }
            let listed = gateway.post(via, "/v3/cluster/member/list", &json!({}));
            let members = listed.ok()?["members"].take();
            let is_joining = |(other, (_, seen)): (&Member, &(&str, Seen))| {
                let is_new = self
                    .find(&members, other.peer_addr)
                    .is_some_and(|it| !has_served(it));
                is_new && matches!(seen, Seen::Silent | Seen::Founding)
            };
            if !self.others.iter().zip(&seen).any(is_joining) || began.elapsed() > LISTING_TIMEOUT {
                return Some(members);
            }
            std::thread::sleep(ROUND_PAUSE);
        }
    }

    /// Has the quorum that `via` is part of remove this member, and add it under a new identity.
    fn join_anew(&self, gateway: &Gateway, via: Host) -> Result<Option<Command>, Error> {
        let Some(members) = self.await_settled_members(gateway, via) else {
            return Ok(None);
        };
        let call = |path, body: Value| {
            let reply = gateway.post(via, path, &body);
            reply.inspect_err(|problem| tracing::info!(path, problem))
        };
        let add = |addr| {
            call(
                "/v3/cluster/member/add",
                json!({ "peerURLs": [self.url(addr)] }),
            )
        };
        if let Some(old) = self.predecessor(gateway, &members)? {
            // Two removals would leave three members, and two of those could commit alone.
            let is_refilled = self.unlisted(&members).is_none_or(|it| add(it).is_ok());
            let remove = json!({ "ID": old["ID"] });
            if !is_refilled || call("/v3/cluster/member/remove", remove).is_err() {
                return Ok(None);
            }
        }
        // The removal is a commit made without this member, so the others have all that it has.
        self.set_log_aside()?;
        // Even without an answer it may have happened, and have cost the others their quorum.
        drop(add(self.myself.peer_addr));
        Ok(self.await_listing(gateway).map(|members| {
            tracing::info!("joining as a new member");
            self.etcd(peer_urls(&members), "existing")
        }))
    }

    /// The listed member that must be removed to make room for this one. There is none if an
    /// earlier attempt has removed it.
    fn predecessor<'a>(
        &self,
        gateway: &Gateway,
        members: &'a Value,
    ) -> Result<Option<&'a Value>, Error> {
        if let Some(myself) = self.find(members, self.myself.peer_addr) {
            return Ok(Some(myself));
        }
        if let Some(addr) = self.replaces
            && let Some(replaced) = self.find(members, addr)
        {
            // The quorum that was just seen may depend on it.
            if gateway.get(addr, "/members").is_ok() {
                let why = format!("the member at {addr} is running; stop it before replacing it");
                return Err(Error::Machine(why));
            }
            return Ok(Some(replaced));
        }
        let is_known = |url: &String| self.everyone().any(|it| self.is_url_of(it.peer_addr, url));
        match peer_urls(members).into_iter().find(|url| !is_known(url)) {
            Some(unknown) => Err(Error::Machine(format!(
                "this member is not in the store, and {unknown} is. If that one has replaced this \
                 one, leave this one off. If this one is to replace it, give --replaces. Otherwise \
                 bring --member up to date"
            ))),
            None => Ok(None),
        }
    }

    /// The peer address of another member that has been removed and not added again, as happens if
    /// it crashes while it joins. Settings that are out of date cannot tell which member that is.
    fn unlisted(&self, members: &Value) -> Option<Host> {
        let addrs = self.others.iter().map(|other| other.peer_addr);
        let missing: Vec<_> = addrs
            .filter(|&it| self.find(members, it).is_none())
            .collect();
        let vacancies = (self.others.len() + 1).saturating_sub(gateway::list(members).len());
        missing
            .first()
            .copied()
            .filter(|_| missing.len() == vacancies)
    }

    /// The members, if this one is now among them. A new etcd asks any other for that list, and
    /// exits if the answer is not the one it was given. So all must agree on it first: a member
    /// that is catching up lists past members as well, and may have yet to hear of this one.
    fn await_listing(&self, gateway: &Gateway) -> Option<Value> {
        let has_us_as_new = |members: &Value| {
            self.find(members, self.myself.peer_addr)
                .is_some_and(|us| !has_served(us))
        };
        let ids = |members: &Value| -> BTreeSet<_> {
            let members = gateway::list(members).iter();
            members.map(|listed| listed["id"].as_u64()).collect()
        };
        let began = Instant::now();
        loop {
            let lists = self.member_lists(gateway);
            let all_agree = lists
                .iter()
                .all(|it| has_us_as_new(it) && ids(it) == ids(&lists[0]));
            if all_agree || began.elapsed() > LISTING_TIMEOUT {
                let knowing = lists.into_iter().filter(has_us_as_new);
                return knowing.min_by_key(|members| gateway::list(members).len());
            }
            std::thread::sleep(ROUND_PAUSE);
        }
    }

    /// Who the members are, according to each other member that is running.
    fn member_lists(&self, gateway: &Gateway) -> Vec<Value> {
        let ask = |other: &Member| gateway.get(other.peer_addr, "/members").ok();
        let lists = gateway::at_once(&self.others, ask);
        lists.into_iter().flatten().collect()
    }

    /// Those that are waiting are shown this member's `log`, if it is given.
    fn look_around(&self, gateway: &Gateway, log: Option<Log>) -> Vec<(&str, Seen)> {
        gateway::at_once(&self.others, |other| {
            (other.name.as_str(), self.look(gateway, other, log))
        })
    }

    /// Without a quorum, an etcd that has just started answers only on its peer port.
    fn look(&self, gateway: &Gateway, other: &Member, log: Option<Log>) -> Seen {
        let Ok(members) = gateway.get(other.peer_addr, "/members") else {
            let asker = log.map(|log| (self.myself.peer_addr, log));
            return waiting::ask(gateway, other.client_addr, asker).unwrap_or(Seen::Silent);
        };
        // An etcd that has yet to replay its log lists nobody, and must not pass for a founder.
        let members = gateway::list(&members);
        if members.len() == self.others.len() + 1 && !members.iter().any(has_served) {
            Seen::Founding
        } else {
            Seen::Running
        }
    }

    fn set_log_aside(&self) -> Result<(), Error> {
        saved::set_aside(&self.data_dir).map_err(|error| self.folder_error(error))
    }

    fn everyone(&self) -> impl Iterator<Item = &Member> {
        self.others.iter().chain([&self.myself])
    }

    /// etcd reads `peers` and `state` only if it has no log.
    fn etcd(&self, peers: Vec<String>, state: &str) -> Command {
        let (peer_url, client_url) = (
            self.url(self.myself.peer_addr),
            self.url(self.myself.client_addr),
        );
        let [peer_listen, client_listen] = self.listen.map(|it| self.url(it.into()));
        let named = |url: &String| {
            let known = self.everyone().find(|it| self.is_url_of(it.peer_addr, url));
            format!("{}={url}", known.map_or(url, |member| &member.name))
        };
        let members: Vec<_> = peers.iter().map(named).collect();
        let election_ms = self.election_timeout.as_millis();
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(&self.data_dir).args([
            format!("--name={}", self.myself.name),
            format!("--listen-peer-urls={peer_listen}"),
            format!("--initial-advertise-peer-urls={peer_url}"),
            format!("--listen-client-urls={client_listen}"),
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
            // etcd reads it again for each new connection.
            let revoked = Realm::Store.revocations(dir);
            if revoked.exists() {
                command.arg("--client-crl-file").arg(&revoked);
                command.arg("--peer-crl-file").arg(&revoked);
            }
        }
        command
    }

    fn find<'a>(&self, members: &'a Value, peer_addr: Host) -> Option<&'a Value> {
        let is_it = |url: &str| self.is_url_of(peer_addr, url);
        (gateway::list(members).iter()).find(|it| it["peerURLs"][0].as_str().is_some_and(is_it))
    }

    /// A member that has joined by its address is listed so until it joins anew.
    fn is_url_of(&self, host: Host, url: &str) -> bool {
        let addresses = host.addresses().into_iter().map(Host::from);
        addresses.chain([host]).any(|it| self.url(it) == url)
    }

    fn url(&self, addr: Host) -> String {
        gateway::url(addr, self.tls.is_some())
    }

    fn folder_error(&self, error: io::Error) -> Error {
        Error::Folder(self.data_dir.clone(), error)
    }
}

/// A member publishes its client address once it is part of a quorum.
fn has_served(listed: &Value) -> bool {
    !gateway::list(&listed["clientURLs"]).is_empty()
}

fn peer_urls(members: &Value) -> Vec<String> {
    let url = |listed: &Value| Some(listed["peerURLs"][0].as_str()?.to_owned());
    gateway::list(members).iter().filter_map(url).collect()
}

fn unless_absent(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
