//! What `CLIENT LIST` shows of a connection, and what its filters look at. Nodes and proxies share it.

use crate::arguments::Keyword;
use crate::pubsub::Scope;
use crate::session::Session;
use crate::table::Command;
use scatterback_protocol::{Addr, Time};
use std::fmt;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub struct Card<'a> {
    pub id: u64,
    pub addr: Option<Addr>,
    pub own_addr: Option<Addr>,
    pub socket: usize,
    pub name: &'a [u8],
    pub user: &'a [u8],
    /// The name and the version.
    pub library: [&'a [u8]; 2],
    pub age: Duration,
    pub idle: Duration,
    pub command: Option<&'static Command>,
    pub resp3: bool,
    pub is_waiting: bool,
    pub is_monitor: bool,
    pub tracking: Option<crate::tracking::Badge>,
    /// To channels, patterns and sharded channels.
    pub subscriptions: [usize; 3],
    /// The commands of its open transaction.
    pub queued: Option<usize>,
    pub watched: usize,
    /// The memory of its input, of its output, and of all of it.
    pub bytes: [usize; 3],
    /// All that it has sent, and been sent.
    pub traffic: [usize; 2],
    pub commands: u64,
}

impl<'a> Card<'a> {
    /// The port adds what only it knows.
    pub fn of(session: &'a Session, now: Time) -> Card<'a> {
        let library = session.library.as_deref();
        Card {
            id: session.id,
            addr: session.origin.addr,
            socket: session.origin.client.0,
            name: &session.name,
            user: super::user(session),
            library: library.map_or_else(Default::default, |[name, version]| [&**name, &**version]),
            age: now - session.origin.opened_at,
            idle: now - session.last_request.0,
            command: session.last_request.1,
            subscriptions: Scope::ALL.map(|scope| session.subscribed.len(scope)),
            queued: session.transaction.as_ref().map(|it| it.len()),
            commands: session.requests,
            watched: session.watched.keys().len(),
            ..Card::default()
        }
    }

    pub fn is_subscriber(&self) -> bool {
        self.subscriptions != [0; 3]
    }
}

/// It has Redis's fields in their order, since some clients parse it by position. Those that mean nothing
/// here are 0.
impl fmt::Display for Card<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Card {
            id,
            socket,
            commands,
            watched,
            ..
        } = self;
        let [addr, laddr] = [self.addr, self.own_addr].map(address);
        let [name, user] = [self.name, self.user].map(String::from_utf8_lossy);
        let [library, version] = self.library.map(String::from_utf8_lossy);
        let [age, idle] = [self.age, self.idle].map(|it| it.as_secs());
        let flags = [
            self.is_monitor.then_some('O'),
            self.is_subscriber().then_some('P'),
            self.queued.map(|_| 'x'),
            self.is_waiting.then_some('b'),
            self.tracking.map(|_| 't'),
            self.tracking
                .filter(|it| it.is_redirect_broken)
                .map(|_| 'R'),
            self.tracking.filter(|it| it.is_bcast).map(|_| 'B'),
        ];
        let flags = String::from_iter(flags.into_iter().flatten());
        let flags = if flags.is_empty() { "N" } else { &flags };
        let ([sub, psub, ssub], [qbuf, omem, total]) = (self.subscriptions, self.bytes);
        let ([sent, got], resp) = (self.traffic, 2 + u8::from(self.resp3));
        let redir = self.tracking.map_or(-1, |it| it.redirection);
        let multi = self.queued.map_or(-1, |it| it as i64);
        let command = self.command.map(Command::name);
        let cmd = command.as_ref().map_or("NULL", Keyword::as_str);
        writeln!(
            f,
            "id={id} addr={addr} laddr={laddr} fd={socket} name={name} age={age} idle={idle} flags={flags} \
             db=0 sub={sub} psub={psub} ssub={ssub} multi={multi} watch={watched} qbuf={qbuf} qbuf-free=0 \
             argv-mem=0 multi-mem=0 rbs=0 rbp=0 obl=0 oll=0 omem={omem} tot-mem={total} events=r cmd={cmd} \
             user={user} redir={redir} resp={resp} lib-name={library} lib-ver={version} \
             tot-net-in={sent} tot-net-out={got} tot-cmds={commands}"
        )
    }
}

pub fn address(addr: Option<Addr>) -> String {
    addr.map_or("?:0".to_owned(), |addr| addr.to_string())
}
