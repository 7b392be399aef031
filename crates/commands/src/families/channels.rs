//! The commands of publish and subscribe. How messages travel is in `pubsub`.

use super::server::help;
use super::session;
use crate::arguments::{Args, Keyword};
use crate::glob::Budget;
use crate::outcome::{Cause, Outcome, Stop, TOO_MUCH, error_from, refused, wrong_arity};
use crate::pubsub::{Publication, Scope};
use crate::request::{Call, Request};
use crate::table::{Command, common_slot};
use crate::view::{LOOKUP_WORK, REQUEST_WORK_MAX};
use scatterback_protocol::Slot;
use std::time::Duration;

/// Those of `PUBSUB`.
pub const SUBCOMMANDS: &[(&str, i8)] = &[
    ("channels", -2),
    ("help", 2),
    ("numpat", 2),
    ("numsub", -2),
    ("shardchannels", -2),
    ("shardnumsub", -2),
    ("withhold", -2),
];

/// A subscription is confirmed after this long, even if a node that should know of it is silent.
pub const ANNOUNCING_MAX: Duration = Duration::from_secs(1);
const CHANNEL_BYTES_MAX: usize = 4096;
/// Of one connection's subscriptions, which one request can end: about 50,000.
const SUBSCRIBED_BYTES_MAX: usize = 16 << 20;
const NAMES_PER_REQUEST_MAX: usize = 10_000;

/// The error for a subscription that [`asks_for_keyspace_events`].
pub const NO_KEYSPACE_EVENTS: &str =
    "ERR keyspace notifications are not supported, so this subscription would get no events";
const NAME_TOO_LONG: Stop = refused("ERR a channel or pattern may have 4096 bytes");
const TOO_MANY: Stop = refused("ERR there are too many subscriptions");

pub fn publish(call: &mut Call) -> Outcome {
    publish_message(call, false)
}

pub fn spublish(call: &mut Call) -> Outcome {
    publish_message(call, true)
}

pub fn subscribe(request: &mut Request) -> Outcome {
    add(request, Scope::Channel)
}

pub fn psubscribe(request: &mut Request) -> Outcome {
    add(request, Scope::Pattern)
}

pub fn ssubscribe(request: &mut Request) -> Outcome {
    let slot = common_slot(request.args[1..].iter().map(|name| Slot::of(name)))?;
    request.admit(slot.unwrap_or_default())?;
    add(request, Scope::Shard)
}

pub fn unsubscribe(request: &mut Request) -> Outcome {
    remove(request, Scope::Channel)
}

pub fn punsubscribe(request: &mut Request) -> Outcome {
    remove(request, Scope::Pattern)
}

pub fn sunsubscribe(request: &mut Request) -> Outcome {
    remove(request, Scope::Shard)
}

/// Tells of this node's own subscribers, as in Redis Cluster.
pub fn pubsub(call: &mut Call) -> Outcome {
    if call.args[1].eq_ignore_ascii_case(b"withhold") && !call.is_scripted {
        match call.args[2..] {
            [] => return withhold(call),
            // A proxy of release 0.1.0 asks whether every node can withhold.
            [word] if word.eq_ignore_ascii_case(b"anywhere") => return session::accept(call),
            _ => {}
        }
    }
    let subcommand = Keyword::new(call.args[1]);
    let (scope, question) = match subcommand.as_str().strip_prefix("shard") {
        Some(question) => (Scope::Shard, question),
        None => (Scope::Channel, subcommand.as_str()),
    };
    match (question, &call.args[2..]) {
        ("channels", pattern @ ([] | [_])) => {
            let pattern = pattern.first().copied().unwrap_or(b"*");
            // The node waits for this even if it runs in a job.
            let mut budget = Budget::new(call.keys.work_left().min(REQUEST_WORK_MAX));
            call.pubsub.with(|it| {
                let mut names = Vec::new();
                for name in it.subscriptions().names(scope) {
                    let is_match = budget.matches(pattern, name).ok_or(TOO_MUCH)?;
                    names.extend(is_match.then_some(name));
                }
                call.reply.bulks(&names);
                Ok(())
            })??;
            call.keys.charge(budget.spent())?;
        }
        ("numsub", names) => {
            call.keys.charge(names.len() * LOOKUP_WORK)?;
            call.reply.array(2 * names.len());
            for name in names {
                call.reply.bulk(name);
                let count =
                    (call.pubsub).with(|it| it.subscriptions().subscribers(scope, name).len());
                call.reply.integer(count?);
            }
        }
        ("numpat", []) if scope == Scope::Channel => call.reply.integer(
            call.pubsub
                .with(|it| it.subscriptions().names(Scope::Pattern).len())?,
        ),
        _ => return help(call.args, call.reply),
    }
    Ok(())
}

/// Whether one of these channels or patterns is meant for keyspace events, which its subscriber would
/// await in vain. A pattern that is as good for other channels, such as `*`, is not.
pub fn asks_for_keyspace_events(names: Args, are_patterns: bool) -> bool {
    names.iter().any(|name| {
        let is_wildcard = |byte: &u8| are_patterns && b"*?[".contains(byte);
        let fixed = name.split(is_wildcard).next().unwrap_or_default();
        let is_cut_short = fixed.len() < name.len() && fixed.starts_with(b"__key");
        [b"__keyspace@", b"__keyevent@"]
            .iter()
            .any(|prefix| fixed.starts_with(*prefix) || is_cut_short && prefix.starts_with(fixed))
    })
}

/// Takes back the messages of the transaction so far, and returns the commands that would publish
/// them. A proxy sends those when the transaction's parts in other slots have run too.
fn withhold(call: &mut Call) -> Outcome {
    let withheld = std::mem::take(&mut call.publications);
    call.reply.array(withheld.len());
    for message in withheld {
        let name: &[u8] = if message.is_sharded() {
            b"SPUBLISH"
        } else {
            b"PUBLISH"
        };
        call.reply
            .bulks(&[name, message.channel(), message.payload()]);
    }
    Ok(())
}

/// In RESP2, a subscriber could not tell most replies from messages. Answers or refuses a command
/// of such a client, or returns None if it is to run as usual.
pub fn intercept(request: &mut Request, command: &Command) -> Option<Outcome> {
    match (command.name().as_str(), &request.args[1..]) {
        (name, _) if name.ends_with("subscribe") || matches!(name, "quit" | "reset") => None,
        ("ping", message @ ([] | [_])) => {
            request.reply.bulks(&[&b"pong"[..], &message.concat()]);
            Some(Ok(()))
        }
        ("ping", _) => Some(Err(wrong_arity("ping"))),
        (name, _) => Some(Err(error_from(format!(
            "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
        )))),
    }
}

fn publish_message(call: &mut Call, is_sharded: bool) -> Outcome {
    let (channel, payload) = (call.args[1], call.args[2]);
    if channel.len() > CHANNEL_BYTES_MAX {
        return Err(NAME_TOO_LONG);
    }
    if !call.pubsub.with(|it| it.has_room())? {
        return Err(refused(
            "TRYAGAIN too many messages are waiting to be delivered",
        ));
    }
    // The dead node's last message could arrive after this one, at a node that has not heard either.
    if call.is_map_behind && !is_sharded {
        return Err(refused("TRYAGAIN this node does not have that map yet"));
    }
    let publication = Publication::new(channel, payload, is_sharded);
    call.keys.charge(4 * publication.footprint())?;
    let (mut receivers, mut after) = (0, None);
    // Costly patterns make it a job, which lets the node go on between these steps.
    loop {
        let (more, work) =
            (call.pubsub).with(|it| it.subscriptions().count_some(&publication, &mut after))?;
        call.keys.charge(work)?;
        receivers += more;
        if after.is_none() {
            break;
        }
    }
    call.publications.push(publication);
    call.reply.integer(receivers);
    Ok(())
}

/// Waits until the cluster knows of the subscriptions, so that whatever is published after they are
/// confirmed reaches them.
fn add(request: &mut Request, scope: Scope) -> Outcome {
    let (names, session) = (&request.args[1..], &mut *request.session);
    let (pubsub, now) = (&mut request.shared.pubsub, request.clock.now);
    let since = session.subscribing_since.take().map_or(now, |it| *it);
    if names.iter().any(|name| name.len() > CHANNEL_BYTES_MAX) {
        return Err(NAME_TOO_LONG);
    }
    if scope != Scope::Shard && asks_for_keyspace_events(names, scope == Scope::Pattern) {
        return Err(refused(NO_KEYSPACE_EVENTS));
    }
    if names.len() > NAMES_PER_REQUEST_MAX || session.subscribed.footprint() > SUBSCRIBED_BYTES_MAX
    {
        return Err(TOO_MANY);
    }
    request.tally.work += names.len() * LOOKUP_WORK;
    let mut is_known = true;
    for name in names {
        is_known &= pubsub.prepare(scope, name).ok_or(TOO_MANY)?;
    }
    if !is_known && now < since + ANNOUNCING_MAX {
        session.subscribing_since = Some(since.into());
        return Err(Stop::Held(Slot::of(names[0]), Cause::Announcing));
    }
    for name in names {
        pubsub.subscribe(&mut session.subscribed, session.origin.client, scope, name);
        session
            .subscribed
            .confirm("subscribe", scope, Some(name), request.reply);
    }
    Ok(())
}

fn remove(request: &mut Request, scope: Scope) -> Outcome {
    let (names, session) = (&request.args[1..], &mut *request.session);
    if names.len() > NAMES_PER_REQUEST_MAX {
        return Err(TOO_MUCH);
    }
    if names.is_empty() && session.subscribed.len(scope) == 0 {
        session
            .subscribed
            .confirm("unsubscribe", scope, None, request.reply);
    }
    let mut named = names.iter().map(|name| bytes::Bytes::copy_from_slice(name));
    while let Some(name) = named
        .next()
        .or(session.subscribed.first(scope).filter(|_| names.is_empty()))
    {
        request.tally.work += LOOKUP_WORK;
        let client = session.origin.client;
        request
            .shared
            .pubsub
            .unsubscribe(&mut session.subscribed, client, scope, &name);
        session
            .subscribed
            .confirm("unsubscribe", scope, Some(&name), request.reply);
    }
    Ok(())
}
