//! `XGROUP`, and what all commands on consumer groups have in common.

use super::parse_id;
use crate::arguments::{Args, Keyword, excerpt, help, integer, unknown_subcommand};
use crate::call::Call;
use crate::outcome::{Outcome, Stop, error, error_from};
use crate::view::View;
use scatterback_keyspace::changes::{ITEMS_MAX, Teller, are_wanted, tell, text};
use scatterback_keyspace::stream::{Consumer, Group, History, Pending, Stream, StreamId, Update};
use scatterback_keyspace::view::notes;
use scatterback_protocol::events::Classes;

/// One command of a consumer, which creates that if it is new, and notes when it was seen.
pub struct Visit<'log> {
    pub group: Group<'log>,
    pub consumer: Consumer<'log>,
    pub now_ms: u64,
    is_new: bool,
    group_before: Group<'log>,
    update: Update,
    /// For the feed: what the update makes pending, and the ids that it makes no longer so.
    told: Option<(Vec<Pending>, Vec<StreamId>)>,
}

/// What a stream can tell of how many entries came before a given one, without a look at any.
#[derive(Clone, Copy)]
pub struct Extent {
    pub history: History,
    pub len: u64,
    /// 0-0 if there is no entry.
    pub first_id: StreamId,
}

pub fn xgroup(call: &mut Call) -> Outcome {
    let action = Keyword::new(call.args[1]);
    let action = action.as_str();
    if action == "help" {
        return help(call.args, call.reply);
    }
    let (may_create, entries_read) = parse_options(call.args, action == "create")?;
    let (key, name) = (call.args[2], call.args[3]);
    let mut stream = Stream::open(&mut call.keys, key)?;
    if !stream.items.exists() && !may_create {
        return Err(error(
            "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.",
        ));
    }
    match (action, stream.group(&mut call.keys, name)?) {
        ("create", old) | ("setid", old @ Some(_)) => {
            let last_id = match (call.args[4], action) {
                (b"$", _) => stream.history().last_id,
                (b"-", "setid") => StreamId::MIN,
                (b"+", "setid") => StreamId::MAX,
                (id, _) => parse_id(id, 0)?,
            };
            if action == "create" && old.is_some() {
                return Err(error("BUSYGROUP Consumer Group name already exists"));
            }
            let group = Group {
                name,
                number: old.map_or(stream.next_number(), |it| it.number),
                last_id,
                entries_read,
            };
            let mut update = Update::default();
            update.group(&group, old.is_none());
            let told = tell(&mut call.keys, key, |it| {
                tell_position(it, &group, old.is_none())
            });
            told.by(&mut call.keys, |keys| stream.update(keys, &update))?;
            stream.announce(&mut call.keys);
            call.reply.ok();
        }
        ("destroy", group) => {
            let told = tell(&mut call.keys, key, |it| {
                it.say_of_group("DESTROY", &[name])
            });
            told.by(&mut call.keys, |keys| {
                group.map_or(Ok(()), |it| stream.remove_group(keys, &it))
            })?;
            call.reply.flag(group.is_some());
        }
        (_, None) => return Err(no_such_group(key, name)),
        ("createconsumer", Some(group)) => {
            let is_new = enrol(&mut call.keys, &mut stream, group, call.args[4])?;
            call.reply.flag(is_new);
        }
        (_, Some(group)) => {
            let pending = match stream.consumer(&mut call.keys, &group, call.args[4])? {
                Some(consumer) => {
                    let words = [name, consumer.name];
                    let told = tell(&mut call.keys, key, |it| {
                        it.say_of_group("DELCONSUMER", &words)
                    });
                    told.by(&mut call.keys, |keys| {
                        stream.remove_consumer(keys, &group, &consumer)
                    })?
                }
                None => 0,
            };
            call.reply.integer(pending);
        }
    }
    Ok(())
}

/// Tells the feed how far a group has read.
fn tell_position(teller: &mut Teller, group: &Group, is_new: bool) {
    let read = text(
        group
            .entries_read
            .map_or(-1, |it| it.min(i64::MAX as u64) as i64),
    );
    let words = [
        group.name,
        &text(group.last_id),
        b"ENTRIESREAD",
        &read,
        b"MKSTREAM",
    ];
    match is_new {
        true => teller.say_of_group("CREATE", &words),
        false => teller.say_of_group("SETID", &words[..4]),
    }
}

/// Whether `MKSTREAM` is given, and the value of `ENTRIESREAD`.
fn parse_options(args: Args, is_creating: bool) -> Outcome<(bool, Option<u64>)> {
    let (mut may_create, mut entries_read) = (false, None);
    let mut options = args.get(5..).unwrap_or_default();
    while let Some(option) = options.split_off_first() {
        match (Keyword::new(option).as_str(), options) {
            ("mkstream", _) if is_creating => may_create = true,
            ("entriesread", [count, rest @ ..]) => match integer(count)? {
                ..-1 => return Err(error("ERR value for ENTRIESREAD must be positive or -1")),
                count => (entries_read, options) = (count.try_into().ok(), rest),
            },
            _ => return Err(unknown_subcommand(args)),
        }
    }
    Ok((may_create, entries_read))
}

/// Creates a consumer unless it exists, and returns whether it is new.
pub fn enrol<'a, 'log>(
    keys: &mut View<'a, 'log>,
    stream: &mut Stream<'a, 'log>,
    group: Group<'log>,
    name: &'log [u8],
) -> Outcome<bool> {
    match Visit::begin(keys, stream, group, name)? {
        visit if visit.is_new => visit.end(keys, stream).map(|()| true),
        _ => Ok(false),
    }
}

/// A stream and one of its groups, which must both exist. `context` ends the error if they do not.
pub fn open<'a, 'log>(
    keys: &mut View<'a, 'log>,
    [key, name]: [&'a [u8]; 2],
    context: &str,
) -> Outcome<(Stream<'a, 'log>, Group<'log>)> {
    let stream = Stream::open(keys, key)?;
    let Some(group) = stream.group(keys, name)? else {
        let (key, name) = (excerpt(key), excerpt(name));
        return Err(error_from(format!(
            "NOGROUP No such key '{key}' or consumer group '{name}'{context}"
        )));
    };
    Ok((stream, group))
}

pub fn no_such_group(key: &[u8], name: &[u8]) -> Stop {
    let (key, name) = (excerpt(key), excerpt(name));
    error_from(format!(
        "NOGROUP No such consumer group '{name}' for key name '{key}'"
    ))
}

impl<'log> Visit<'log> {
    pub fn begin<'a>(
        keys: &mut View<'a, 'log>,
        stream: &Stream<'a, 'log>,
        group: Group<'log>,
        name: &'log [u8],
    ) -> Outcome<Self> {
        let (old, now_ms) = (stream.consumer(keys, &group, name)?, keys.now_ms());
        let consumer = Consumer {
            name,
            number: old.map_or(stream.next_number(), |it| it.number),
            seen_ms: now_ms,
            active_ms: old.and_then(|it| it.active_ms),
        };
        Ok(Visit {
            group,
            consumer,
            now_ms,
            is_new: old.is_none(),
            group_before: group,
            update: Update::default(),
            told: are_wanted(keys).then(Default::default),
        })
    }

    /// Makes an entry pending for this consumer, in place of `old`. Each id may be given only once.
    pub fn take(&mut self, old: Option<Pending>, id: StreamId, delivered_ms: u64, deliveries: u64) {
        let new = Pending {
            id,
            consumer: self.consumer.number,
            delivered_ms,
            deliveries: deliveries.min(i64::MAX as u64),
        };
        self.update.pending(&self.group, old, Some(new));
        self.told.iter_mut().for_each(|it| it.0.push(new));
    }

    pub fn note_activity(&mut self) {
        self.consumer.active_ms = Some(self.now_ms);
    }

    /// Drops what is pending for an entry that has been deleted.
    pub fn forget(&mut self, old: Option<Pending>) {
        self.update.pending(&self.group, old, None);
        (self.told.iter_mut()).for_each(|it| it.1.extend(old.map(|it| it.id)));
    }

    pub fn end<'a>(mut self, keys: &mut View<'a, 'log>, stream: &mut Stream<'a, 'log>) -> Outcome {
        if self.group != self.group_before {
            self.update.group(&self.group, false);
        }
        self.update
            .consumer(&self.group, &self.consumer, self.is_new);
        if self.is_new {
            let event = (Classes::STREAM, "xgroup-createconsumer");
            notes::name(keys, event, stream.items.key);
        }
        let told = tell(keys, stream.items.key, |it| self.tell(it));
        told.by(keys, |keys| stream.update(keys, &self.update))
    }

    /// No command could say when the consumer was seen.
    fn tell(&self, teller: &mut Teller) {
        let (group, consumer) = (self.group.name, self.consumer.name);
        let Some((taken, forgotten)) = &self.told else {
            return;
        };
        if self.is_new {
            teller.say_of_group("CREATECONSUMER", &[group, consumer]);
        }
        for id in forgotten {
            teller.say("XACK", &[group, &text(id)]);
        }
        let delivery = |it: &Pending| (it.delivered_ms, it.deliveries);
        let runs = taken.chunk_by(|a, b| delivery(a) == delivery(b));
        for alike in runs.flat_map(|it| it.chunks(ITEMS_MAX)) {
            let ids = Vec::from_iter(alike.iter().map(|it| text(it.id)));
            let (time, count) = (
                text(
                    teller
                        .calendar
                        .date_ms(alike[0].delivered_ms)
                        .min(i64::MAX as u64),
                ),
                text(alike[0].deliveries),
            );
            let mut words = vec![group, consumer, b"0"];
            words.extend(ids.iter().map(Vec::as_slice));
            words.extend::<[&[u8]; 6]>([
                b"TIME",
                &time,
                b"RETRYCOUNT",
                &count,
                b"FORCE",
                b"JUSTID",
            ]);
            teller.say("XCLAIM", &words);
        }
        if self.group != self.group_before {
            tell_position(teller, &self.group, false);
        }
    }
}

impl Extent {
    /// Moves a group past the next entry that it has not been given.
    pub fn advance(self, group: &mut Group, id: StreamId) {
        let has_missed_none = group.last_id >= self.first_id && !self.has_gap_from(group.last_id);
        let counted = group.entries_read.filter(|_| has_missed_none);
        group.entries_read = (counted.map(|it| it.saturating_add(1))).or(self.added_through(id));
        group.last_id = id;
    }

    /// How many entries a group has yet to be given. Clients expect nil where Valkey cannot tell.
    pub fn lag(self, group: &Group) -> Option<i64> {
        let added = self.history.entries_added;
        let counted =
            (group.entries_read).filter(|_| added > 0 && !self.has_gap_from(group.last_id));
        let read = counted.or(self.added_through(group.last_id))?;
        Some(added.wrapping_sub(read) as i64)
    }

    /// Whether `XDEL` has removed an entry with this id or a higher one.
    fn has_gap_from(self, id: StreamId) -> bool {
        let deleted = self.history.max_deleted_id;
        self.len > 0 && deleted > StreamId::MIN && deleted >= id
    }

    /// How many entries were ever added with this id or a lower one. That is known only at the ends.
    fn added_through(self, id: StreamId) -> Option<u64> {
        let History {
            last_id,
            max_deleted_id: deleted,
            entries_added: added,
        } = self.history;
        match id {
            _ if added == 0 => Some(0),
            _ if id > last_id => None,
            _ if self.len == 0 => Some(added),
            _ if id > StreamId::MIN && id < deleted => None,
            _ if id == last_id => Some(added),
            _ => (id <= self.first_id && deleted < self.first_id)
                .then(|| added.saturating_sub(self.len) + u64::from(id == self.first_id)),
        }
    }
}
