//! `CLIENT`.

use crate::arguments::help;
use crate::arguments::{Args, Keyword, excerpt, integer, parse_integer};
use crate::blocking::Proxied;
use crate::outcome::{NO_MAP, Outcome, SYNTAX, error, error_from, refused};
use crate::pubsub::Scope;
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Session;
use crate::view::LOOKUP_WORK;
use scatterback_datatypes::blocking::Owed;
use scatterback_keyspace::collection::Type;
use scatterback_protocol::stamp::STAMP_VERSION;
use scatterback_protocol::{Addr, LogId, Time};
use scatterback_spec::Command;
use scatterback_spec::Role;
use scatterback_spec::VOUCHED_MAX;
use scatterback_spec::hello::checked_name;
use std::collections::BTreeSet;

/// For `CLIENT CLUSTER`.
const ADDRESSES_MAX: usize = 16_384;

/// One `CLIENT LIST` shows, and one `CLIENT KILL` closes, at most so many connections.
pub const SELECTED_MAX: usize = 10_000;

/// A request about other connections. A command sees only its own, so it leaves this in its
/// session, and the port answers.
#[derive(Default)]
pub struct Inquiry {
    pub action: Action,
    ids: Option<BTreeSet<u64>>,
    addr: Option<Vec<u8>>,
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

impl Generation {
    /// A writer of the proxy whose series this is. Its name begins with the proxy's id.
    pub fn writer(&self) -> Option<u64> {
        let (id, _) = str::from_utf8(&self.name).ok()?.split_once('-')?;
        Some((u128::from_str_radix(id, 16).ok()? as u64) << 32)
    }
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
    let (session, reply) = (&mut *request.session, &mut *request.reply);
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("id", []) => reply.integer(session.id),
        ("clock", version) if version.is_empty() || version == [STAMP_VERSION.as_bytes()] => {
            reply.integer(request.shared.written.clocks.reading(request.clock.now).0)
        }
        ("clock", [which]) if which.eq_ignore_ascii_case(b"steady") => {
            match request.host.steady_clock() {
                Some(it) if request.host.knows_time() => {
                    let now = request.clock.now;
                    reply.integer(now.0.saturating_add_signed(it.bounds(now).least))
                }
                _ => reply.optional(None),
            }
        }
        // Addresses are reused, so proxies and our client ask this first on each connection.
        ("cluster", []) => {
            let cluster = request.shared.pubsub.cluster.ok_or(NO_MAP)?;
            let map = request.host.map();
            let name = map.and_then(|it| it.cluster_name());
            reply.array(2 + usize::from(name.is_some()));
            reply.bulk(cluster.to_string());
            reply.integer(map.map_or(0, |map| map.feature_level.0));
            name.inspect(|it| reply.bulk(it));
        }
        ("cluster", addrs) if addrs.len() <= ADDRESSES_MAX => {
            let members = request.host.map().ok_or(NO_MAP)?.members.values();
            let known = BTreeSet::from_iter(members.map(|it| it.profile.client_addr));
            reply.array(addrs.len());
            for addr in addrs {
                let addr = str::from_utf8(addr).ok().and_then(|it| it.parse().ok());
                reply.integer(u8::from(known.contains(&addr.ok_or(SYNTAX)?)));
            }
        }
        ("role", []) => reply.optional(session.role.map(|role| role.name().as_bytes())),
        ("role", [role]) if role.eq_ignore_ascii_case(b"read-only") => {
            session.role = session.role.min(Some(Role::ReadOnly));
            reply.ok();
        }
        ("getname", []) => reply.optional(Some(session.name()).filter(|name| !name.is_empty())),
        ("setname", [name]) => {
            session.name = Some(Box::new(checked_name(name).map_err(error)?.into()));
            reply.ok();
        }
        ("setinfo", [attribute, value]) => {
            set_info(session, attribute, value)?;
            reply.ok();
        }
        ("witness", []) => super::witnesses::pass(request)?,
        ("witness", &[count, log, a, b, c]) => {
            super::witnesses::rule(request, count, log, [a, b, c])?
        }
        ("confirm", &[log, at]) => super::witnesses::confirm(request, log, at)?,
        // It is too long for a keyword.
        (_, &[switch, ..]) if request.args[1].eq_ignore_ascii_case(b"maint_notifications") => {
            let is_on = is_on(switch)?;
            reply.ok();
            crate::failovers::subscribe(request, is_on);
        }
        ("foresee", args @ [_, ..]) => crate::lookahead::announce(request, args)?,
        ("shared", [switch]) => {
            session.is_shared = is_on(switch)?;
            reply.ok();
        }
        ("no-hold", [switch]) => {
            session.no_hold = is_on(switch)?;
            reply.ok();
        }
        ("ordered", [switch, version @ ..]) if version.len() < 2 => {
            let version = version.first().map_or(Ok(0), |it| integer(it))?;
            session.is_ordered = is_on(switch)?;
            session.map_version_min = version.max(0) as u64;
            reply.ok();
        }
        ("share", [mode, shares @ ..]) => {
            super::channels::share(request, mode.eq_ignore_ascii_case(b"join"), shares)?
        }
        ("catchup", []) => super::channels::catch_up(request)?,
        ("catchup", [word]) if word.eq_ignore_ascii_case(b"confirmed") => {
            super::channels::catch_up_with_confirmed(request)?
        }
        ("fence", [name, generation, log]) => {
            let (name, generation) = (
                checked_name(name).map_err(error)?.to_vec(),
                integer(generation)?,
            );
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
        // A node of release 0.5.0 goes by the first two, and by `VOUCH`.
        ("waiter", [_, until, waited, options @ ..]) => {
            request.shared.waiters.announced.insert(
                session.origin.client,
                Proxied {
                    request: (session.id, session.requests + 1),
                    waited: nanoseconds(waited)? - Time(0),
                    has_blocked: until.eq_ignore_ascii_case(b"resumed"),
                    wants_notice: options.iter().any(|it| it.eq_ignore_ascii_case(b"notice")),
                },
            );
            reply.ok();
        }
        ("vouch", [_, ..]) => reply.ok(),
        ("claim", [switch, keys @ ..]) if keys.len() <= VOUCHED_MAX => {
            if session.role <= Some(Role::ReadOnly) {
                return Err(refused("NOPERM only a user who may write can claim a key"));
            }
            let of = match Keyword::new(switch).as_str() {
                "list" => Some(Type::List),
                "zset" => Some(Type::SortedSet),
                _ => None,
            };
            let (claims, is_on) = (
                &mut request.shared.waiters.claims,
                of.is_some() || is_on(switch)?,
            );
            for key in keys {
                request.tally.work += LOOKUP_WORK + key.len();
                match is_on {
                    true => claims.add(
                        session.origin.client,
                        key,
                        request.clock.now,
                        (Owed::Any, of),
                    ),
                    false => claims.end(session.origin.client, key),
                }
            }
            reply.ok();
        }
        ("bell", [switch, keys @ ..]) if keys.len() <= VOUCHED_MAX => {
            let (bells, is_on) = (&mut request.shared.waiters.bells, is_on(switch)?);
            for key in keys {
                request.tally.work += LOOKUP_WORK + key.len();
                if !is_on {
                    bells.end(session.origin.client, key);
                } else if !bells.add(session.origin.client, key, request.host.map()) {
                    return Err(refused("ERR this node has no room for more bells"));
                }
            }
            reply.ok();
        }
        // No key is ever evicted.
        ("no-evict" | "no-touch", [switch]) => is_on(switch).map(|_| reply.ok())?,
        ("info", []) => {
            let ids = Some([session.id].into());
            session.inquiry = Some(Box::new(Inquiry {
                ids,
                ..Inquiry::default()
            }));
        }
        ("list", filters) => inquire(session, Action::List, filters)?,
        ("kill", [addr]) => inquire(session, Action::KillOne, &[b"addr", addr])?,
        ("kill", filters @ [_, ..]) => inquire(session, Action::Kill, filters)?,
        ("unblock", [id, how @ ..]) if how.len() < 2 => {
            let with_error = match how
                .first()
                .map(|it| Keyword::new(it))
                .as_ref()
                .map(Keyword::as_str)
            {
                None | Some("timeout") => false,
                Some("error") => true,
                _ => {
                    return Err(error(
                        "ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR",
                    ));
                }
            };
            match integer(id)? {
                ..=0 => reply.integer(0),
                _ => inquire(session, Action::Unblock { with_error }, &[b"id", id])?,
            }
        }
        _ => return help(request.args, request.reply),
    }
    Ok(())
}

fn nanoseconds(text: &[u8]) -> Outcome<Time> {
    integer(text)?.try_into().map(Time).or(Err(SYNTAX))
}

fn is_on(switch: &[u8]) -> Outcome<bool> {
    match Keyword::new(switch).as_str() {
        "on" => Ok(true),
        "off" => Ok(false),
        _ => Err(SYNTAX),
    }
}

fn set_info(session: &mut Session, attribute: &[u8], value: &[u8]) -> Outcome {
    let shown = excerpt(attribute);
    let place = match Keyword::new(attribute).as_str() {
        "lib-name" => &mut session.library.get_or_insert_default()[0],
        "lib-ver" => &mut session.library.get_or_insert_default()[1],
        _ => return Err(error_from(format!("ERR Unrecognized option '{shown}'"))),
    };
    *place = checked_name(value).map(Box::from).map_err(|_| {
        error_from(format!(
            "ERR {shown} cannot contain spaces, newlines or special characters."
        ))
    })?;
    Ok(())
}

fn inquire(session: &mut Session, action: Action, mut filters: Args) -> Outcome {
    if session.role != Some(Role::Admin) {
        return Err(refused(
            "NOPERM only an admin may list or close other connections",
        ));
    }
    let mut inquiry = Inquiry {
        action,
        skipped_id: (action == Action::Kill).then_some(session.id),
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
                inquiry.skipped_id = (answer == "yes").then_some(session.id)
            }
            _ => return Err(SYNTAX),
        }
    }
    if !filters.is_empty() {
        return Err(SYNTAX);
    }
    session.inquiry = Some(Box::new(inquiry));
    Ok(())
}

impl Inquiry {
    pub fn selects(&self, session: &Session, now: Time) -> bool {
        let kind = if session.subscribed.is_empty() {
            Kind::Normal
        } else {
            Kind::Subscriber
        };
        self.ids
            .as_ref()
            .is_none_or(|ids| ids.contains(&session.id))
            && self
                .addr
                .as_ref()
                .is_none_or(|it| it == address(session.origin.addr).as_bytes())
            && self
                .name
                .as_ref()
                .is_none_or(|name| **name == *session.name())
            && self.user.as_ref().is_none_or(|it| it == user(session))
            && self.kind.is_none_or(|wanted| wanted == kind)
            && (now - session.origin.opened_at).as_secs() >= self.age_s_min
            && self.skipped_id != Some(session.id)
            && self.fenced_by.as_ref().is_none_or(|later| {
                let fence = session.fence.as_ref();
                fence.is_some_and(|it| it.name == later.name && it.generation < later.generation)
            })
            && (session.front.wait.is_some() || !matches!(self.action, Action::Unblock { .. }))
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

/// A line of `CLIENT LIST`. It has Redis's fields in their order, since some clients parse it by
/// position. Those that mean nothing here are 0. It is given the memory of the connection's input, of its
/// output, and of all of it.
pub fn describe(
    session: &Session,
    resp3: bool,
    [qbuf, omem, total]: [usize; 3],
    is_waiting: bool,
    own_addr: Option<Addr>,
    now: Time,
) -> String {
    let text = String::from_utf8_lossy;
    let (id, addr, laddr) = (session.id, address(session.origin.addr), address(own_addr));
    let (name, user) = (text(session.name()), text(user(session)));
    let (last_at, last) = session.last_request;
    let [age, idle] = [session.origin.opened_at, last_at].map(|at| (now - at).as_secs());
    let flags = match session.transaction {
        Some(_) => 'x',
        None if !session.subscribed.is_empty() => 'P',
        None if is_waiting => 'b',
        None => 'N',
    };
    let [sub, psub, ssub] = Scope::ALL.map(|scope| session.subscribed.len(scope));
    let multi = session
        .transaction
        .as_ref()
        .map_or(-1, |it| it.len() as i64);
    let last = last.map(Command::name);
    let cmd = last.as_ref().map_or("NULL", Keyword::as_str);
    let (fd, resp) = (session.origin.client.0, 2 + u8::from(resp3));
    let [library, version] = session
        .library
        .clone()
        .unwrap_or_default()
        .map(|it| text(&it).into_owned());
    format!(
        "id={id} addr={addr} laddr={laddr} fd={fd} name={name} age={age} idle={idle} flags={flags} \
         db=0 sub={sub} psub={psub} ssub={ssub} multi={multi} qbuf={qbuf} qbuf-free=0 argv-mem=0 \
         multi-mem=0 rbs=0 rbp=0 obl=0 oll=0 omem={omem} tot-mem={total} events=r cmd={cmd} \
         user={user} redir=-1 resp={resp} lib-name={library} lib-ver={version}\n"
    )
}

fn address(addr: Option<Addr>) -> String {
    addr.map_or("?:0".to_owned(), |addr| addr.to_string())
}

fn user(session: &Session) -> &[u8] {
    if session.user().is_empty() {
        b"default"
    } else {
        session.user()
    }
}
