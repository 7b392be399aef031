//! `CLIENT`.

use crate::arguments::help;
use crate::arguments::{Args, Keyword, integer};
use crate::blocking::Proxied;
use crate::outcome::{NO_MAP, Outcome, SYNTAX, error, refused};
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
use scatterback_spec::clients::{Card, Filter, set_info, unblocks_with_error};
use scatterback_spec::hello::checked_name;
use scatterback_spec::rights::{ANY_PASSWORD, STORED};
use scatterback_spec::tracking::{self, NO_TARGET, Options};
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
    filter: Filter,
    fenced_by: Option<Generation>,
    /// The asker is tracked so, if the connection to which it redirects is found.
    pub tracking: Option<Options>,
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
    /// Finds the connection that is to get the asker's invalidations.
    Redirect,
    /// Ends a blocked command as if its time were up, or with an error.
    Unblock {
        with_error: bool,
    },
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
                Some(it) if request.host.knows_time() => reply.integer(it.at(request.clock.now).0),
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
        ("role", []) => match session.login.as_deref().filter(|it| it.is_stored()) {
            Some(login) if login.rights.takes_any_password => reply.bulk(ANY_PASSWORD),
            Some(_) => reply.bulk(STORED),
            None if request.shared.config.users.is_empty() && !session.user().is_empty() => {
                reply.bulk(ANY_PASSWORD)
            }
            None => reply.optional(session.role.map(|role| role.name().as_bytes())),
        },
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
            set_info(session.library.get_or_insert_default(), attribute, value)?;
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
        (name, _) if tracking::is_subcommand(name) => crate::tracking::subcommand(request)?,
        ("track", keys) if keys.len() <= VOUCHED_MAX => crate::tracking::track(request, keys)?,
        ("catchup", []) => super::channels::catch_up(request)?,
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
                filter: Filter::parse(&[b"user", user(session)], session.id, false)?,
                fenced_by: Some(fence),
                tracking: None,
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
        ("blame", words @ [_, _, _, _]) => super::slowlog::blame(request, words)?,
        // A master redirects as it must, whatever its client can do.
        ("capa", [_, ..]) => reply.ok(),
        // No client is closed to make room for data, and reads do not change the order of evictions.
        ("no-evict" | "no-touch", [switch]) => is_on(switch).map(|_| reply.ok())?,
        ("info", []) => {
            let mut filter = Filter::default();
            filter.ids = Some([session.id].into());
            session.inquiry = Some(Box::new(Inquiry {
                filter,
                ..Inquiry::default()
            }));
        }
        ("list", filters) => inquire(session, Action::List, filters)?,
        ("kill", [addr]) => inquire(session, Action::KillOne, &[b"addr", addr])?,
        ("kill", filters @ [_, ..]) => inquire(session, Action::Kill, filters)?,
        ("unblock", [id, how @ ..]) if how.len() < 2 => {
            let with_error = unblocks_with_error(how)?;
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

/// It must be the same user's.
pub(crate) fn inquire_about_target(session: &mut Session, options: Options) -> Outcome {
    let mut filter = Filter::parse(&[b"user", user(session)], session.id, false)?;
    filter.ids = Some(options.redirect.into_iter().collect());
    session.inquiry = Some(Box::new(Inquiry {
        action: Action::Redirect,
        filter,
        fenced_by: None,
        tracking: Some(options),
    }));
    Ok(())
}

fn inquire(session: &mut Session, action: Action, filters: Args) -> Outcome {
    if session.role != Some(Role::Admin) {
        return Err(refused(
            "NOPERM only an admin may list or close other connections",
        ));
    }
    session.inquiry = Some(Box::new(Inquiry {
        action,
        filter: Filter::parse(filters, session.id, action == Action::Kill)?,
        ..Inquiry::default()
    }));
    Ok(())
}

impl Inquiry {
    pub fn selects(&self, session: &Session, now: Time) -> bool {
        self.filter.selects(&card(session, now))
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
            Action::KillOne | Action::Redirect if selected > 0 => reply.ok(),
            Action::Redirect => reply.error(NO_TARGET),
            Action::KillOne => reply.error("ERR No such client"),
        }
    }
}

/// A line of `CLIENT LIST`. It is given the memory of the connection's input, of its output, and of all of it.
pub fn describe(
    session: &Session,
    resp3: bool,
    bytes: [usize; 3],
    is_waiting: bool,
    own_addr: Option<Addr>,
    now: Time,
) -> String {
    let card = Card {
        own_addr: own_addr.as_ref().map(|it| it as _),
        is_waiting,
        resp3,
        bytes,
        ..card(session, now)
    };
    format!("{card}\n")
}

fn card(session: &Session, now: Time) -> Card<'_> {
    let library = session.library.as_deref();
    Card {
        id: session.id,
        addr: session.origin.addr.as_ref().map(|it| it as _),
        fd: session.origin.client.0,
        name: session.name(),
        user: user(session),
        age_s: (now - session.origin.opened_at).as_secs(),
        idle_s: (now - session.last_request.0).as_secs(),
        subscriptions: Scope::ALL.map(|scope| session.subscribed.len(scope)),
        queued: session.transaction.as_ref().map(|it| it.len()),
        command: session.last_request.1.map(Command::name),
        library: library.map_or([&[]; 2], |[name, version]| [name, version]),
        ..Card::default()
    }
}

fn user(session: &Session) -> &[u8] {
    if session.user().is_empty() {
        b"default"
    } else {
        session.user()
    }
}
