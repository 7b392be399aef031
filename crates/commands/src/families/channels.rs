//! The commands of publish and subscribe. How messages travel is in `pubsub`.

use super::session;
use crate::arguments::help;
use crate::arguments::{Args, Keyword, integer};
use crate::glob::Budget;
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, TOO_MUCH, error_from, refused, wrong_arity};
use crate::pubsub::{Known, Publication, Scope, Share, Tally, TooMany, Total, Wait};
use crate::request::{Call, Request};
use crate::session::Stage;
use crate::view::{LOOKUP_WORK, REQUEST_WORK_MAX, STEP_WORK};
use scatterback_protocol::pubsub::{Count, Name, Poll};
use scatterback_protocol::{FeatureLevel, Slot, Time};
use scatterback_spec::{
    CHANNEL_BYTES_MAX, HAS_MESSAGES, NAME_TOO_LONG, NO_KEYSPACE_EVENTS, asks_for_keyspace_events,
};
use scatterback_spec::{Command, common_slot};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Of one connection's subscriptions, which one request can end: about 50,000.
const SUBSCRIBED_BYTES_MAX: usize = 16 << 20;
const NAMES_PER_REQUEST_MAX: usize = 10_000;

pub(crate) const NO_ROOM: Stop = refused("TRYAGAIN too many messages are waiting to be delivered");
const TOO_MANY: Stop = refused("ERR there are too many subscriptions");
const TOO_MANY_NAMES: Stop = refused(
    "ERR a script can list at most 1 MiB of channels or patterns at once, and 32 MiB in all: ask outside the script",
);
const TOO_MANY_COUNTS: Stop = refused(
    "ERR a script or transaction can count the subscribers of at most 32 MiB of channels, and ask for 1,024 lists: split it",
);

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
    let admitted = request.admit(slot.unwrap_or_default());
    admitted.inspect_err(|_| request.session.front.stage = Stage::Fresh)?;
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

/// Tells of this node's own subscribers, as in Redis Cluster. A proxy's script is told of all.
pub fn pubsub(call: &mut Call) -> Outcome {
    if call.args[1].eq_ignore_ascii_case(b"withhold") && !call.is_scripted {
        match call.args[2..] {
            [] => return withhold(call),
            [word] if word.eq_ignore_ascii_case(b"none") => {
                return match call.publications.is_empty() {
                    true => withhold(call),
                    false => Err(refused(HAS_MESSAGES)),
                };
            }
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
            if let Some(all) = list_all(call, pattern, (scope == Scope::Shard, false))? {
                call.keys.charge(all.len() * STEP_WORK)?;
                call.reply
                    .bulks(&Vec::from_iter(all.iter().map(|it| &it.0)));
                return Ok(());
            }
            // The node waits for this even if it runs in a job.
            let mut budget = Budget::new(call.keys.work_left().min(REQUEST_WORK_MAX));
            call.pubsub.with(|it| {
                let mut names = Vec::new();
                for name in it.subscriptions().names_in_use(scope) {
                    let is_match = budget.matches(pattern, name).ok_or(TOO_MUCH)?;
                    names.extend(is_match.then_some(name));
                }
                call.data.reply.bulks(&names);
                Outcome::Ok(())
            })??;
            call.keys.charge(budget.spent())?;
        }
        ("numsub", names) => {
            call.keys.charge(names.len() * LOOKUP_WORK)?;
            call.reply.array(2 * names.len());
            for name in names {
                call.reply.bulk(name);
                let all = &mut Count::default();
                let own = (call.pubsub).with(|it| it.subscriptions().count(scope, name, all))?;
                call.keys.charge(all.shared.len() * STEP_WORK)?;
                let is_wanted = call.is_scripted && call.is_reply_used;
                let everywhere = count_all(call, is_wanted, name, (scope == Scope::Shard, false))?;
                call.reply.integer(everywhere.unwrap_or(own));
            }
        }
        ("shares", names) => {
            call.reply.array(names.len());
            for name in names {
                let mut all = Count::default();
                (call.pubsub).with(|it| it.subscriptions().count(scope, name, &mut all))?;
                (call.keys).charge(LOOKUP_WORK + all.shared.len() * STEP_WORK)?;
                call.reply.array(1 + 2 * all.shared.len());
                call.reply.integer(all.direct);
                for (id, clients) in all.shared {
                    call.data.reply.integer(id as i64);
                    call.data.reply.integer(clients);
                }
            }
        }
        ("patterns", []) if scope == Scope::Channel => call.pubsub.with(|it| {
            let patterns = it.subscriptions().names_in_use(Scope::Pattern);
            call.data.reply.bulks(&Vec::from_iter(patterns))
        })?,
        ("numpat", []) if scope == Scope::Channel => {
            let own = (call.pubsub).with(|it| it.subscriptions().names(Scope::Pattern).len())?;
            let all = list_all(call, b"", (false, true))?;
            call.reply.integer(all.map_or(own, |it| it.len()))
        }
        _ => return help(call.args, call.data.reply),
    }
    Ok(())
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
        (name, _) if command.subscribes() || matches!(name, "quit" | "reset") => None,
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
        return Err(refused(NAME_TOO_LONG));
    }
    match call.pubsub.with(|it| (it.has_room(), it.is_cut_off))? {
        (false, _) => return Err(NO_ROOM),
        (_, true) => return Err(refused("TRYAGAIN this node is cut off from the cluster")),
        _ => {}
    }
    // The dead node's last message could arrive after this one, at a node that has not heard either.
    if call.is_map_behind {
        return Err(refused("TRYAGAIN this node does not have that map yet"));
    }
    let mut publication = Publication::new(channel, payload, is_sharded);
    call.keys.charge(4 * publication.footprint())?;
    let (mut receivers, mut count, mut after) = (0, Count::default(), None);
    // Costly patterns make it a job, which lets the node go on between these steps.
    loop {
        let (more, work) = (call.pubsub).with(|it| {
            it.subscriptions()
                .count_some(&publication, &mut after, &mut count)
        })?;
        call.keys.charge(work)?;
        receivers += more;
        if after.is_none() {
            break;
        }
    }
    // The owner of a sharded channel has its subscribers itself.
    let is_kept = call.first_sent_ms.is_some() && (!is_sharded || call.keys.is_across());
    let is_wanted = if call.is_scripted {
        call.is_reply_used
    } else {
        is_kept
    };
    if let Some(total) = count_all(call, is_wanted, channel, (is_sharded, true))? {
        receivers = total;
    } else if call.is_ordered && !call.is_scripted && call.keys.level >= FeatureLevel::RELEASE_0_6 {
        // Otherwise the total is put in once the subscribers' nodes have confirmed the message.
        publication.tally = Some(Box::new(Tally {
            position: call.reply.written().len(),
            written: receivers,
            count,
        }));
    }
    call.publications.push(publication);
    call.reply.integer(receivers);
    Ok(())
}

/// The subscribers on all nodes, if that `is_wanted` by a client of a proxy (rule: counts-come-first).
fn count_all(
    call: &mut Call,
    is_wanted: bool,
    channel: &[u8],
    kind: (bool, bool),
) -> Outcome<Option<u64>> {
    match is_wanted && call.keys.level >= FeatureLevel::SHORT_PATHS {
        true => Ok(ask_all(call, channel, kind, false)?.map(|it| it.subscribers)),
        false => Ok(None),
    }
}

/// The same for the names that a script asks for.
fn list_all(
    call: &mut Call,
    pattern: &[u8],
    kind: (bool, bool),
) -> Outcome<Option<Arc<BTreeSet<Name>>>> {
    match call.is_scripted && call.is_reply_used && call.keys.level >= FeatureLevel::HEAVY_LOADS {
        true => (ask_all(call, pattern, kind, true)?.map(|it| it.names.ok_or(TOO_MANY_NAMES)))
            .transpose(),
        false => Ok(None),
    }
}

/// A run that lacks an answer goes on, so that it finds all that it needs, and is then dropped.
fn ask_all(
    call: &mut Call,
    channel: &[u8],
    (is_sharded, has_patterns): (bool, bool),
    is_list: bool,
) -> Outcome<Option<Total>> {
    if !call.is_ordered || channel.len() > CHANNEL_BYTES_MAX {
        return Ok(None);
    }
    call.keys.charge(8 * LOOKUP_WORK + 4 * channel.len())?;
    let poll = Poll {
        channel: bytes::Bytes::copy_from_slice(channel),
        is_sharded,
        has_patterns,
        is_list,
    };
    let total = call.totals.ask(poll).map_err(|TooMany| TOO_MANY_COUNTS)?;
    call.lacks_count |= total.is_none();
    Ok(total)
}

fn add(request: &mut Request, scope: Scope) -> Outcome {
    let names = &request.args[1..];
    if scope != Scope::Shard && asks_for_keyspace_events(names, scope == Scope::Pattern) {
        return Err(refused(NO_KEYSPACE_EVENTS));
    }
    await_known(request, names.iter().map(|&it| (scope, it)), Known::ToAll)?;
    let (pubsub, session) = (&mut request.shared.pubsub, &mut *request.session);
    for name in names {
        let subscriber = (session.origin.client, None);
        pubsub.subscribe(&mut session.subscribed, subscriber, scope, name);
        (session.subscribed).confirm("subscribe", scope, Some(name), request.reply);
    }
    Ok(())
}

/// `CLIENT SHARE NEW|JOIN [scope name id clients is-first ...]`, by which a proxy subscribes for some of its clients,
/// or says how many they now are. `JOIN` is for subscriptions that it already has at another node.
pub fn share(request: &mut Request, is_joining: bool, args: Args) -> Outcome {
    let (shares, []) = args.as_chunks() else {
        return Err(SYNTAX);
    };
    let shares = Outcome::<Vec<_>>::from_iter(shares.iter().map(parse_share))?;
    let mut new = Vec::from_iter(shares.iter().map(|it| (it.0, it.1)));
    new.retain(|it| !request.session.subscribed.contains(it.0, it.1));
    if !new.is_empty() && request.shared.pubsub.is_leaving {
        return Err(refused("TRYAGAIN this node is stopping"));
    }
    // A dead node's messages are dropped by the node that the proxy has had, so none of them is confirmed.
    let needed = [Known::ToAll, Known::ToTheLiving][usize::from(is_joining)];
    let is_known = await_known(request, new.into_iter(), needed)?;
    if is_joining && !is_known {
        return Err(refused("TRYAGAIN a node is silent"));
    }
    request.tally.work += shares.len() * LOOKUP_WORK;
    let (pubsub, session) = (&mut request.shared.pubsub, &mut *request.session);
    for (scope, name, share) in shares {
        let subscriber = (session.origin.client, Some(share));
        if !pubsub.subscribe(&mut session.subscribed, subscriber, scope, name) && !is_known {
            request.reply.push(2);
            (request.reply).bulk([scope.prefix(), "doubted"].concat());
            request.reply.bulk(name);
        }
    }
    request.reply.integer(1);
    Ok(())
}

fn parse_share<'a>(words: &[&'a [u8]; 5]) -> Outcome<(Scope, &'a [u8], Share)> {
    let &[scope, name, id, clients, is_first] = words;
    let share = Share {
        id: integer(id)? as u64,
        clients: integer(clients)?.try_into().map_err(|_| SYNTAX)?,
        is_first: integer(is_first)? != 0,
    };
    let is_named = |it: &Scope| scope.eq_ignore_ascii_case(it.word().as_bytes());
    Ok((
        Scope::ALL.into_iter().find(is_named).ok_or(SYNTAX)?,
        name,
        share,
    ))
}

/// `CLIENT CATCHUP`, whose reply comes after all messages that any node has had for this one (rule: feeds-overlap).
pub fn catch_up(request: &mut Request) -> Outcome {
    let (until, mut ticket) = begin_waiting(request);
    if request.shared.feature_level < Some(FeatureLevel::RELEASE_0_6) {
        Err(refused("TRYAGAIN that needs feature level 9"))
    } else if request.shared.pubsub.has_caught_up(&mut ticket) {
        request.reply.integer(1);
        Ok(())
    } else if request.clock.now < until {
        request.session.front.stage = Stage::Subscribing { until, ticket };
        Err(Stop::Held(Slot::default(), Cause::Announcing))
    } else {
        Err(refused("TRYAGAIN a node is silent"))
    }
}

/// `CLIENT CATCHUP CONFIRMED`, whose reply comes after the messages that were confirmed before it.
pub fn catch_up_with_confirmed(request: &mut Request) -> Outcome {
    if !await_confirmed(request)? {
        return Err(refused("TRYAGAIN messages for this node may be held up"));
    }
    request.reply.integer(1);
    Ok(())
}

/// For a request that ends subscriptions (rule: leaving-comes-last). If this returns false, the connection has been
/// closed instead. A proxy asks for its clients, and has none left when it ends its own.
pub fn may_leave(request: &mut Request) -> Outcome<bool> {
    let has_none = request.session.subscribed.is_empty() || request.session.is_ordered;
    let may_leave = has_none || await_confirmed(request)?;
    request.session.quitting |= !may_leave;
    Ok(may_leave)
}

/// Returns false if it has waited in vain.
fn await_confirmed(request: &mut Request) -> Outcome<bool> {
    let wait = match std::mem::take(&mut request.session.front.stage) {
        _ if request.shared.feature_level < Some(FeatureLevel::RELEASE_0_6) => return Ok(true),
        // It has yet to join again, and until then is sent nothing and calls no roll.
        _ if request.host.myself().is_none() => return Ok(false),
        Stage::Unsubscribing(wait) => wait,
        _ => Wait::Others(request.clock.now),
    };
    match request.shared.pubsub.advance(wait) {
        Wait::Over => Ok(true),
        Wait::InVain => Ok(false),
        wait => {
            request.session.front.stage = Stage::Unsubscribing(wait);
            Err(Stop::Held(Slot::default(), Cause::Announcing))
        }
    }
}

fn begin_waiting(request: &mut Request) -> (Time, u64) {
    match std::mem::take(&mut request.session.front.stage) {
        Stage::Subscribing { until, ticket } => (until, ticket),
        _ => (request.clock.now + request.host.timing().announcing(), 0),
    }
}

/// Waits until the cluster knows of the subscriptions, so that whatever is published after they are
/// confirmed reaches them. Returns false if a node that has to know is still silent after a long time.
fn await_known<'n>(
    request: &mut Request,
    names: impl ExactSizeIterator<Item = (Scope, &'n [u8])> + Clone,
    needed: Known,
) -> Outcome<bool> {
    let (until, ticket) = begin_waiting(request);
    if names.clone().any(|it| it.1.len() > CHANNEL_BYTES_MAX) {
        return Err(refused(NAME_TOO_LONG));
    }
    // A proxy's connections have each name twice.
    let bytes_max = SUBSCRIBED_BYTES_MAX << u8::from(request.session.is_ordered);
    let is_full = names.len() > 0 && request.session.subscribed.footprint() > bytes_max;
    if names.len() > NAMES_PER_REQUEST_MAX || is_full {
        return Err(TOO_MANY);
    }
    request.tally.work += names.len() * LOOKUP_WORK;
    let mut known = Known::ToAll;
    for (scope, name) in names {
        known = known.min(request.shared.pubsub.prepare(scope, name).ok_or(TOO_MANY)?);
    }
    if known < needed && request.clock.now < until {
        request.session.front.stage = Stage::Subscribing { until, ticket };
        return Err(Stop::Held(Slot::default(), Cause::Announcing));
    }
    Ok(known > Known::NotYet)
}

fn remove(request: &mut Request, scope: Scope) -> Outcome {
    if request.args[1..].len() > NAMES_PER_REQUEST_MAX {
        return Err(TOO_MUCH);
    } else if !may_leave(request)? {
        return Ok(());
    }
    let (names, session) = (&request.args[1..], &mut *request.session);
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
