//! `CLIENT`.

pub mod card;

pub use super::session::checked_name;

use super::auth;
use super::once::CLIENT_BYTES_MAX;
use super::server::help;
use crate::arguments::{Args, Keyword, excerpt, integer, parse_integer};
use crate::outcome::{NO_MAP, Outcome, SYNTAX, error, error_from, refused};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Session;
use crate::tracking;
use card::{Card, address};
use scatterback_protocol::late::STAMP_VERSION;
use scatterback_protocol::{LogId, Time};
use std::collections::BTreeSet;

/// One `CLIENT LIST` shows, and one `CLIENT KILL` closes, at most so many connections.
pub const SELECTED_MAX: usize = 10_000;
const REPORTED_MAX: usize = 16;

/// A request about other connections. A command sees only its own, so it leaves this in its
/// session, and the port answers.
#[derive(Default)]
pub struct Inquiry {
    pub action: Action,
    ids: Option<BTreeSet<u64>>,
    addr: Option<Vec<u8>>,
    own_addr: Option<Vec<u8>>,
    name: Option<Vec<u8>>,
    user: Option<Vec<u8>>,
    kind: Option<Kind>,
    age_s_min: u64,
    skipped_id: Option<u64>,
    fenced_by: Option<Generation>,
}

/// A connection's place in a series, of which only the latest may have an effect.
#[derive(Clone)]
pub struct Generation {
    name: Vec<u8>,
    generation: i64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Action {
    #[default]
    List,
    Kill,
    /// The old form of `CLIENT KILL`, which answers `OK` in place of a number.
    KillOne,
    /// Closes the connections that came earlier in the asker's series.
    Fence,
    /// Ends a blocked command as if its time were up, or with an error.
    Unblock {
        with_error: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Normal,
    Subscriber,
    /// There are none of these.
    Replication,
}

pub fn client(request: &mut Request) -> Outcome {
    request.shared.tracking.list(request.session);
    let (session, reply) = (&mut *request.session, &mut *request.reply);
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("id", []) => reply.integer(session.id),
        ("clock", version) if version.is_empty() || version == [STAMP_VERSION.as_bytes()] => {
            reply.integer(request.shared.written.reading(request.clock.now).0)
        }
        // Addresses are reused, so proxies and our client ask this first on each connection.
        ("cluster", []) => {
            let cluster = request.shared.pubsub.cluster.ok_or(NO_MAP)?;
            reply.array(2);
            reply.bulk(cluster.to_string());
            reply.integer(request.host.map().map_or(0, |map| map.feature_level.0));
        }
        ("role", []) => return auth::role(request),
        ("denied", &[a, b, c, d]) => return auth::denied(request, [a, b, c, d]),
        ("getname", []) => reply.optional(Some(&session.name[..]).filter(|name| !name.is_empty())),
        ("setname", [name]) => {
            session.name = checked_name(name)?.into();
            reply.ok();
        }
        ("setinfo", [attribute, value]) => {
            set_info(session.library.get_or_insert_default(), attribute, value)?;
            reply.ok();
        }
        ("stamp", &[boot_id, now, until]) => {
            (session.freshness).stamp([boot_id, now, until], request.host, request.clock.now)?;
            reply.ok();
        }
        // It is too long for a keyword.
        (_, &[switch, ..]) if request.args[1].eq_ignore_ascii_case(b"maint_notifications") => {
            let is_on = is_on(switch)?;
            reply.ok();
            crate::failovers::subscribe(request, is_on);
        }
        (name, _) if tracking::is_about_tracking(name) => return tracking::node::command(request),
        ("relay", [verb, names @ ..]) => return tracking::node::relay(request, verb, names),
        ("foresee", args @ [_, ..]) => crate::lookahead::announce(request, args)?,
        ("shared", [switch]) => {
            session.is_shared = is_on(switch)?;
            reply.ok();
        }
        ("parts", [switch]) => {
            session.sends_parts = is_on(switch)?;
            reply.ok();
        }
        ("no-hold", [switch]) => {
            session.awaits_no_key = switch.eq_ignore_ascii_case(b"strict");
            session.no_hold = session.awaits_no_key || is_on(switch)?;
            reply.ok();
        }
        ("ordered", [switch, version @ ..]) if version.len() < 2 => {
            let version = version.first().map_or(Ok(0), |it| integer(it))?;
            session.is_ordered = is_on(switch)?;
            request.shared.tracking.list(session);
            session.map_version_min = version.max(0) as u64;
            reply.ok();
        }
        ("fence", [name, generation, log]) => {
            let (name, generation) = (checked_name(name)?, integer(generation)?);
            // The caller takes the end of this incarnation for the end of this connection.
            if request.host.myself().map(|it| it.log) != Some(LogId(integer(log)? as u64)) {
                return Err(refused("TRYAGAIN this node does not have that log"));
            }
            let fence = Generation { name, generation };
            session.fence = Some(Box::new(fence.clone()));
            session.inquiry = Some(Box::new(Inquiry {
                action: Action::Fence,
                user: Some(user(session).to_vec()),
                fenced_by: Some(fence),
                ..Inquiry::default()
            }));
        }
        ("withdraw", [client, seq]) if client.len() <= CLIENT_BYTES_MAX => {
            request
                .shared
                .ledger
                .withdrawn
                .add(client, integer(seq)? as u64);
            reply.ok();
        }
        ("busiest", words) if let (pairs, []) = words.as_chunks() => {
            for [client, requests] in pairs.iter().take(REPORTED_MAX) {
                let requests = integer(requests)?.try_into().map_err(|_| SYNTAX)?;
                (request.shared.stats.sampler).note_report(session.origin.addr, client, requests);
            }
            reply.ok();
        }
        // No client is closed to make room for data, and reads do not change the order of evictions.
        ("no-evict" | "no-touch", [switch]) => is_on(switch).map(|_| reply.ok())?,
        ("info", []) => {
            let ids = Some([session.id].into());
            session.inquiry = Some(Box::new(Inquiry {
                ids,
                ..Inquiry::default()
            }));
        }
        _ => match Inquiry::parse(request.args, session.id)? {
            Some(inquiry) => session.inquiry = Some(Box::new(inquiry)),
            None => return help(request.args, request.reply),
        },
    }
    Ok(())
}

fn is_on(switch: &[u8]) -> Outcome<bool> {
    match Keyword::new(switch).as_str() {
        "on" => Ok(true),
        "off" => Ok(false),
        _ => Err(SYNTAX),
    }
}

pub fn set_info(library: &mut [Box<[u8]>; 2], attribute: &[u8], value: &[u8]) -> Outcome {
    let shown = excerpt(attribute);
    let place = match Keyword::new(attribute).as_str() {
        "lib-name" => &mut library[0],
        "lib-ver" => &mut library[1],
        _ => return Err(error_from(format!("ERR Unrecognized option '{shown}'"))),
    };
    *place = checked_name(value).map(Box::from).map_err(|_| {
        error_from(format!(
            "ERR {shown} cannot contain spaces, newlines or special characters."
        ))
    })?;
    Ok(())
}

fn inquire(asker: u64, action: Action, mut filters: Args) -> Outcome<Inquiry> {
    let mut inquiry = Inquiry {
        action,
        skipped_id: (action == Action::Kill).then_some(asker),
        ..Inquiry::default()
    };
    while let [filter, value, rest @ ..] = filters {
        let positive = |text: &[u8]| parse_integer(text).filter(|&it| it > 0).map(|it| it as u64);
        let lowered = Keyword::new(value);
        filters = rest;
        match (Keyword::new(filter).as_str(), lowered.as_str()) {
            ("id", _) => {
                let first =
                    positive(value).ok_or(error("ERR client-id should be greater than 0"))?;
                let more: Vec<_> = rest.iter().map_while(|id| positive(id)).collect();
                filters = &rest[more.len()..];
                inquiry.ids = Some(more.into_iter().chain([first]).collect());
            }
            ("addr", _) => inquiry.addr = Some(value.to_vec()),
            ("laddr", _) => inquiry.own_addr = Some(value.to_vec()),
            ("name", _) => inquiry.name = Some(value.to_vec()),
            ("user", _) => inquiry.user = Some(value.to_vec()),
            ("maxage", _) => {
                inquiry.age_s_min =
                    positive(value).ok_or(error("ERR maxage should be greater than 0"))?
            }
            ("type", "normal") => inquiry.kind = Some(Kind::Normal),
            ("type", "pubsub") => inquiry.kind = Some(Kind::Subscriber),
            ("type", "master" | "primary" | "replica" | "slave") => {
                inquiry.kind = Some(Kind::Replication)
            }
            ("type", _) => {
                return Err(error_from(format!(
                    "ERR Unknown client type '{}'",
                    excerpt(value)
                )));
            }
            ("skipme", answer @ ("yes" | "no")) => {
                inquiry.skipped_id = (answer == "yes").then_some(asker)
            }
            _ => return Err(SYNTAX),
        }
    }
    if !filters.is_empty() {
        return Err(SYNTAX);
    }
    Ok(inquiry)
}

impl Inquiry {
    /// None unless it is a `CLIENT LIST`, `KILL` or `UNBLOCK`.
    pub fn parse(args: Args, asker: u64) -> Outcome<Option<Inquiry>> {
        let inquiry = match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("list", filters) => inquire(asker, Action::List, filters)?,
            ("kill", [addr]) => inquire(asker, Action::KillOne, &[b"addr", addr])?,
            ("kill", filters @ [_, ..]) => inquire(asker, Action::Kill, filters)?,
            ("unblock", [id, how @ ..]) if how.len() < 2 => {
                let with_error =
                    match Keyword::new(how.first().copied().unwrap_or(b"timeout")).as_str() {
                        "timeout" => false,
                        "error" => true,
                        _ => {
                            return Err(error(
                                "ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR",
                            ));
                        }
                    };
                Inquiry {
                    action: Action::Unblock { with_error },
                    ids: Some(u64::try_from(integer(id)?).into_iter().collect()),
                    ..Inquiry::default()
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(inquiry))
    }

    /// Whether a connection passes the filters that the client has given.
    pub fn fits(&self, card: &Card) -> bool {
        let is =
            |wanted: &Option<Vec<u8>>, text: &[u8]| wanted.as_ref().is_none_or(|it| it == text);
        let is_at =
            |wanted: &Option<_>, addr| wanted.is_none() || is(wanted, address(addr).as_bytes());
        let kind = if card.is_subscriber() {
            Kind::Subscriber
        } else {
            Kind::Normal
        };
        self.ids.as_ref().is_none_or(|ids| ids.contains(&card.id))
            && is_at(&self.addr, card.addr)
            && is_at(&self.own_addr, card.own_addr)
            && is(&self.name, card.name)
            && is(&self.user, card.user)
            && self.kind.is_none_or(|wanted| wanted == kind)
            && card.age.as_secs() >= self.age_s_min
            && self.skipped_id != Some(card.id)
    }

    pub fn selects(&self, session: &Session, now: Time) -> bool {
        self.fits(&Card::of(session, now))
            && self.fenced_by.as_ref().is_none_or(|later| {
                let fence = session.fence.as_ref();
                fence.is_some_and(|it| it.name == later.name && it.generation < later.generation)
            })
            && (session.wait.is_some() || !matches!(self.action, Action::Unblock { .. }))
    }

    /// `lines` describes the connections, if they were to be listed.
    pub fn answer(&self, selected: usize, lines: &str, reply: &mut Reply) {
        match self.action {
            Action::List => reply.text(lines),
            Action::Kill | Action::Unblock { .. } => reply.integer(selected),
            Action::Fence => reply.ok(),
            Action::KillOne if selected > 0 => reply.ok(),
            Action::KillOne => reply.error("ERR No such client"),
        }
    }
}

fn user(session: &Session) -> &[u8] {
    session.login.user().name.as_bytes()
}
