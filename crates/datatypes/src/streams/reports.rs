//! `XPENDING` and `XINFO`, which describe a stream and its groups.

use super::deliveries::is_idle;
use super::groups::{self, Extent, no_such_group};
use super::{parse_bound, reply_with_entries, reply_with_entry, reply_with_id};
use crate::arguments::{Keyword, help, integer, unknown_subcommand};
use crate::call::Call;
use crate::collections::End;
use crate::outcome::{Outcome, SYNTAX, error};
use crate::reply::Reply;
use scatterback_keyspace::stream::{Group, Pending, Stream, StreamId};
use std::collections::BTreeMap;

/// A search for idle entries reads at least so many at a time.
const SEARCH_STEP: u64 = 256;

pub fn xpending(call: &mut Call) -> Outcome {
    let names = [call.args[1], call.args[2]];
    let (idle_ms_min, rest) = match &call.args[3..] {
        [] => return summarize(call, names),
        rest if !(3..=6).contains(&rest.len()) => return Err(SYNTAX),
        [option, ms, rest @ ..] if Keyword::new(option).as_str() == "idle" => (integer(ms)?, rest),
        rest => (0, rest),
    };
    let [low, high, count, consumer @ ..] = rest else {
        return Err(SYNTAX);
    };
    let count = integer(count)?.max(0) as u64;
    let (low, high) = (parse_bound(low, End::Front)?, parse_bound(high, End::Back)?);
    let (stream, group) = groups::open(&mut call.keys, names, "")?;
    let (mut start, mut owner) = (Some(low), None);
    if let Some(name) = consumer.first() {
        owner = (stream.consumer(&mut call.keys, &group, name)?).map(|it| it.number);
        start = owner.and(start);
    }
    let step = count.max(if idle_ms_min > 0 { SEARCH_STEP } else { 0 });
    let (mut found, now_ms) = (Vec::new(), call.keys.now_ms());
    while let Some(low) = start.filter(|_| (found.len() as u64) < count) {
        let mut more = stream.pending(&mut call.keys, &group, owner, low..=high, step)?;
        start = more.get(step as usize - 1).and_then(|it| it.id.next());
        more.retain(|it| is_idle(it.delivered_ms, now_ms, idle_ms_min));
        found.append(&mut more);
    }
    found.truncate(count as usize);
    let idle_ms = |at_ms| now_ms.saturating_sub(at_ms);
    reply_with_pending(call, Some((&stream, &group)), &found, idle_ms)
}

pub fn xinfo(call: &mut Call) -> Outcome {
    let subject = Keyword::new(call.args[1]);
    let subject = subject.as_str();
    if subject == "help" {
        return help(call.args, call.reply);
    }
    let stream = Stream::open(&mut call.keys, call.args[2])?;
    if !stream.items.exists() {
        return Err(error("ERR no such key"));
    }
    let is = |word, name| Keyword::new(word).as_str() == name;
    match (subject, &call.args[3..]) {
        ("consumers", _) => list_consumers(call, &stream),
        ("groups", _) => list_groups(call, &stream),
        (_, []) => describe(call, &stream),
        (_, &[full]) if is(full, "full") => describe_fully(call, &stream, 10),
        (_, &[full, option, count]) if is(full, "full") && is(option, "count") => {
            let count = match integer(count)? {
                ..0 => 10,
                0 => u64::MAX,
                count => count as u64,
            };
            describe_fully(call, &stream, count)
        }
        _ => Err(unknown_subcommand(call.args)),
    }
}

fn summarize<'a>(call: &mut Call<'a, '_>, names: [&'a [u8]; 2]) -> Outcome {
    let (stream, group) = groups::open(&mut call.keys, names, "")?;
    call.reply.array(4);
    (call.reply).integer(stream.count_pending(&mut call.keys, &group, None)?);
    let Some(span) = stream.pending_span(&mut call.keys, &group)? else {
        (0..2).for_each(|_| call.reply.null());
        call.reply.null_array();
        return Ok(());
    };
    span.into_iter()
        .for_each(|id| reply_with_id(call.reply, id));
    let (consumers, mut busy) = (stream.consumers(&mut call.keys, &group)?, Vec::new());
    call.keys.gather(consumers, |keys, consumer| {
        let count = stream.count_pending(keys, &group, Some(consumer.number))?;
        busy.extend((count > 0).then(|| (consumer.name, count.to_string())));
        Ok(())
    })?;
    call.reply.array(busy.len());
    for (name, count) in busy {
        call.reply.bulks(&[name, count.as_bytes()]);
    }
    Ok(())
}

fn list_consumers<'a, 'log>(call: &mut Call<'a, 'log>, stream: &Stream<'a, 'log>) -> Outcome {
    let (key, name) = (call.args[2], call.args[3]);
    let group = stream.group(&mut call.keys, name)?;
    let group = group.ok_or_else(|| no_such_group(key, name))?;
    let consumers = stream.consumers(&mut call.keys, &group)?;
    let (reply, now_ms) = (&mut *call.reply, call.keys.now_ms());
    let since = |at_ms| now_ms.saturating_sub(at_ms) as i64;
    reply.array(consumers.len());
    call.keys.gather(consumers, |keys, consumer| {
        let pending = stream.count_pending(keys, &group, Some(consumer.number))?;
        reply.map(4);
        reply.field("name").bulk(consumer.name);
        reply.field("pending").integer(pending);
        reply.field("idle").integer(since(consumer.seen_ms));
        (reply.field("inactive")).integer(consumer.active_ms.map_or(-1, since));
        Ok(())
    })
}

fn list_groups<'a, 'log>(call: &mut Call<'a, 'log>, stream: &Stream<'a, 'log>) -> Outcome {
    let (extent, groups) = (extent(call, stream)?, stream.groups(&mut call.keys)?);
    let reply = &mut *call.reply;
    reply.array(groups.len());
    call.keys.gather(&groups, |keys, group| {
        reply.map(6);
        reply.field("name").bulk(group.name);
        (reply.field("consumers")).integer(stream.count_consumers(keys, group)?);
        (reply.field("pending")).integer(stream.count_pending(keys, group, None)?);
        reply_with_progress(reply, extent, group);
        Ok(())
    })
}

fn describe<'a, 'log>(call: &mut Call<'a, 'log>, stream: &Stream<'a, 'log>) -> Outcome {
    call.reply.map(10);
    let Extent { len, .. } = reply_with_extent(call, stream)?;
    (call.reply.field("groups")).integer(stream.count_groups(&mut call.keys)?);
    for (name, rank) in [("first-entry", 0), ("last-entry", len.saturating_sub(1))] {
        call.reply.field(name);
        match stream.entries(&mut call.keys, rank..rank + 1)?.first() {
            Some(entry) => reply_with_entry(call.reply, entry),
            None => call.reply.null(),
        }
    }
    Ok(())
}

/// Each list of entries has at most `count`.
fn describe_fully<'a, 'log>(
    call: &mut Call<'a, 'log>,
    stream: &Stream<'a, 'log>,
    count: u64,
) -> Outcome {
    call.reply.map(9);
    let extent = reply_with_extent(call, stream)?;
    let entries = stream.entries(&mut call.keys, 0..count)?;
    call.reply.field("entries");
    reply_with_entries(call, &entries);
    let calendar = call.keys.calendar;
    let date_ms = move |at_ms| calendar.date_ms(at_ms);
    let groups = stream.groups(&mut call.keys)?;
    call.reply.field("groups").array(groups.len());
    for group in &groups {
        let list_pending = |call: &mut Call<'a, 'log>, owner: Option<u64>| {
            let pending = stream.pending(&mut call.keys, group, owner, StreamId::ALL, count)?;
            let all = stream.count_pending(&mut call.keys, group, owner)?;
            call.reply.field("pel-count").integer(all);
            call.reply.field("pending");
            let owners = owner.is_none().then_some((stream, group));
            reply_with_pending(call, owners, &pending, date_ms)
        };
        call.reply.map(7);
        call.reply.field("name").bulk(group.name);
        reply_with_progress(call.reply, extent, group);
        list_pending(call, None)?;
        let consumers = stream.consumers(&mut call.keys, group)?;
        call.reply.field("consumers").array(consumers.len());
        for consumer in consumers {
            let active_ms = consumer.active_ms.map_or(-1, |it| date_ms(it) as i64);
            call.reply.map(5);
            call.reply.field("name").bulk(consumer.name);
            call.reply
                .field("seen-time")
                .integer(date_ms(consumer.seen_ms));
            call.reply.field("active-time").integer(active_ms);
            list_pending(call, Some(consumer.number))?;
        }
    }
    Ok(())
}

fn extent<'a, 'log>(call: &mut Call<'a, 'log>, stream: &Stream<'a, 'log>) -> Outcome<Extent> {
    let first = stream.entries(&mut call.keys, 0..1)?;
    Ok(Extent {
        history: stream.history(),
        len: stream.len(),
        first_id: first.first().map_or(StreamId::MIN, |it| it.id),
    })
}

/// Writes seven fields.
fn reply_with_extent<'a, 'log>(
    call: &mut Call<'a, 'log>,
    stream: &Stream<'a, 'log>,
) -> Outcome<Extent> {
    let (extent, reply) = (extent(call, stream)?, &mut *call.reply);
    let history = extent.history;
    reply.field("length").integer(extent.len);
    // Client libraries insist on these two. Our tree's leaves are the nearest thing.
    for name in ["radix-tree-keys", "radix-tree-nodes"] {
        reply.field(name).integer(stream.leaves());
    }
    reply_with_id(reply.field("last-generated-id"), history.last_id);
    reply_with_id(reply.field("max-deleted-entry-id"), history.max_deleted_id);
    (reply.field("entries-added")).integer(history.entries_added as i64);
    reply_with_id(reply.field("recorded-first-entry-id"), extent.first_id);
    Ok(extent)
}

/// Writes three fields.
fn reply_with_progress(reply: &mut Reply, extent: Extent, group: &Group) {
    reply_with_id(reply.field("last-delivered-id"), group.last_id);
    let entries_read = group.entries_read.map(|it| it as i64);
    for (name, number) in [("entries-read", entries_read), ("lag", extent.lag(group))] {
        match number {
            Some(number) => reply.field(name).integer(number),
            None => reply.field(name).null(),
        }
    }
}

/// Each entry's consumer is named if its stream and its group are given.
fn reply_with_pending<'a, 'log>(
    call: &mut Call<'a, 'log>,
    owners: Option<(&Stream<'a, 'log>, &Group)>,
    all: &[Pending],
    shown_time: impl Fn(u64) -> u64,
) -> Outcome {
    let mut names = BTreeMap::new();
    if let Some((stream, group)) = owners {
        let samples = BTreeMap::from_iter(all.iter().map(|&it| (it.consumer, it)));
        call.keys.gather(samples, |keys, (number, pending)| {
            names.insert(number, stream.owner(keys, group, pending)?);
            Ok(())
        })?;
    }
    call.reply.array(all.len());
    for pending in all {
        let name = names.get(&pending.consumer);
        call.reply.array(3 + usize::from(name.is_some()));
        reply_with_id(call.reply, pending.id);
        name.inspect(|name| call.reply.bulk(name));
        call.reply.integer(shown_time(pending.delivered_ms));
        call.reply.integer(pending.deliveries);
    }
    Ok(())
}
