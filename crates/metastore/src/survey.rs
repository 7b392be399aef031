//! Finds out how etcd's members are, for `status`, and follows members to new addresses.
//!
//! A survey runs on a thread of its own, so it never delays a write to the store.

use crate::etcd;
use crate::gateway::{self, Gateway};
use crate::member::{
    rule::{Log, Seen},
    waiting,
};
use crate::tls::StoreTls;
use scatterback_names::Host;
use scatterback_protocol::admin::{StoreAlarm, StoreMember, StoreMemberState};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The members' client addresses, of which there is always at least one. Clones share them.
#[derive(Clone)]
pub struct Addresses {
    members: Arc<Mutex<Vec<Host>>>,
    /// The leader at the last survey, unless that has been taken since.
    leader: Arc<Mutex<Option<Host>>>,
}

pub struct Surveyor {
    addresses: Addresses,
    gateway: Gateway,
    /// The members whose ports have been seen open, and which have neither answered nor refused since.
    mute: Mutex<BTreeSet<Host>>,
}

impl Addresses {
    pub fn new(members: Vec<Host>) -> Addresses {
        Addresses {
            members: Arc::new(Mutex::new(members)),
            leader: Arc::default(),
        }
    }

    pub fn take_leader(&self) -> Option<Host> {
        self.leader.lock().unwrap().take()
    }

    /// All the addresses, in a ring that begins with `first` if that is still among them.
    pub fn starting_with(&self, first: Host) -> Vec<Host> {
        let mut members = self.get();
        let position = members.iter().position(|&member| member == first);
        members.rotate_left(position.unwrap_or(0));
        members
    }

    fn get(&self) -> Vec<Host> {
        self.members.lock().unwrap().clone()
    }

    /// Takes the addresses from etcd's own list. That list lacks a member that is being replaced,
    /// and it is of no use if the members are called by other addresses than they publish.
    fn follow(&self, listed: Vec<Host>) {
        let mut members = self.members.lock().unwrap();
        if listed.len() >= members.len() && listed.iter().any(|it| members.contains(it)) {
            *members = listed;
            members.sort();
        }
    }
}

impl Surveyor {
    pub(crate) fn new(addresses: Addresses, tls: Option<&StoreTls>) -> Surveyor {
        Surveyor {
            addresses,
            gateway: Gateway::new(CALL_TIMEOUT, tls),
            mute: Mutex::default(),
        }
    }

    /// Asks every member how it is. This takes a few seconds if some do not answer.
    pub fn survey(&self) -> Vec<StoreMember> {
        let hosts = self.addresses.get();
        let mut members = gateway::at_once(&hosts, |&host| {
            let status = self
                .gateway
                .post(host, "/v3/maintenance/status", &json!({}));
            let addr = *host.addresses().first().unwrap_or(&([0; 4], 0).into());
            let has_timed_out = status.as_ref().is_err_and(|it| it.contains("timeout"));
            let status = status.ok();
            let (alarm, state) = (status.as_ref().and_then(alarm), self.state(host, status));
            let is_mute = has_timed_out && state == StoreMemberState::Silent;
            StoreMember {
                addr,
                alarm,
                state,
                may_hang: self.is_open_and_mute(host, addr, is_mute),
            }
        });
        // A member that works joins a quorum as soon as there is one.
        let has_quorum = members.iter().any(|it| it.state.is_in_quorum());
        for member in members.iter_mut().filter(|it| it.may_hang) {
            match has_quorum {
                true => member.may_hang = false,
                false => member.state = StoreMemberState::Waiting,
            }
        }
        let states = || hosts.iter().zip(members.iter().map(|it| it.state));
        let leader = states().find(|it| it.1 == StoreMemberState::Leader);
        *self.addresses.leader.lock().unwrap() = leader.map(|it| *it.0);
        let listed = states()
            .filter(|it| it.1.is_in_quorum())
            .find_map(|it| self.call(*it.0, "/v3/cluster/member/list", json!({})));
        if let Some(listed) = listed {
            let addrs = gateway::list(&listed["members"]).iter().map(client_addr);
            self.addresses.follow(addrs.flatten().collect());
        }
        members
    }

    /// Until its first quorum etcd takes no connection from its port's queue. That fills up, and the port then
    /// drops attempts as a machine that is off does.
    fn is_open_and_mute(&self, member: Host, addr: SocketAddr, is_mute: bool) -> bool {
        let was_open = self.mute.lock().unwrap().remove(&member);
        let is_open = is_mute
            && TcpStream::connect_timeout(&addr, CALL_TIMEOUT / 3).map_or_else(
                |error| was_open && error.kind() == ErrorKind::TimedOut,
                |_| true,
            );
        self.mute.lock().unwrap().extend(is_open.then_some(member));
        is_open
    }

    fn state(&self, member: Host, status: Option<Value>) -> StoreMemberState {
        let Some(status) = status else {
            return match waiting::ask(&self.gateway, member, None).and_then(Seen::log) {
                Some(Log::Ends { .. }) => StoreMemberState::Waiting,
                Some(_) => StoreMemberState::WaitingWithoutLog,
                None => StoreMemberState::Silent,
            };
        };
        if !etcd::has_quorum(&self.gateway, member) {
            StoreMemberState::Waiting
        } else if status["leader"] == status["header"]["member_id"] {
            StoreMemberState::Leader
        } else {
            StoreMemberState::Follower
        }
    }

    fn call(&self, member: Host, path: &str, body: Value) -> Option<Value> {
        self.gateway.post(member, path, &body).ok()
    }
}

fn alarm(status: &Value) -> Option<StoreAlarm> {
    let errors = status["errors"].to_string();
    let alarms = [
        ("CORRUPT", StoreAlarm::Corrupt),
        ("NOSPACE", StoreAlarm::NoSpace),
    ];
    let raised = alarms.into_iter().find(|(name, _)| errors.contains(name));
    raised.map(|(_, alarm)| alarm)
}

fn client_addr(listed: &Value) -> Option<Host> {
    let (_, addr) = listed["clientURLs"][0].as_str()?.split_once("://")?;
    addr.parse().ok()
}
