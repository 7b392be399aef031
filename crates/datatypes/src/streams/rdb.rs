//! A whole stream, as the RDB format sees it and as the keyspace does.

use scatterback_keyspace::Item;
use scatterback_keyspace::contents::Contents;
use scatterback_keyspace::stream::{
    Consumer, Group, History, Pending, StreamEntry, StreamId, WholeGroup,
};
use scatterback_rdb as rdb;

pub fn convert<'v>(
    entries: Vec<StreamEntry<'v>>,
    history: History,
    groups: Vec<WholeGroup<'v>>,
) -> rdb::Stream<'v> {
    let id = |id: StreamId| (id.ms, id.seq);
    let entry = |it: StreamEntry<'v>| rdb::StreamEntry {
        id: id(it.id),
        fields: Vec::from_iter(it.fields.iter().map(|it| (it.name.into(), it.value.into()))),
    };
    let pending = |it: Pending| rdb::Pending {
        id: id(it.id),
        delivered_ms: it.delivered_ms,
        deliveries: it.deliveries,
    };
    let consumer = |(it, its): (Consumer<'v>, Vec<Pending>)| rdb::Consumer {
        name: it.name.into(),
        seen_ms: it.seen_ms,
        active_ms: it.active_ms,
        pending: its.into_iter().map(pending).collect(),
    };
    let group = |WholeGroup { group, consumers }| rdb::Group {
        name: group.name.into(),
        last_id: id(group.last_id),
        entries_read: group.entries_read,
        consumers: consumers.into_iter().map(consumer).collect(),
    };
    rdb::Stream {
        entries: entries.into_iter().map(entry).collect(),
        last_id: id(history.last_id),
        max_deleted_id: id(history.max_deleted_id),
        entries_added: history.entries_added,
        groups: groups.into_iter().map(group).collect(),
    }
}

pub fn contents<'v>(stream: &'v rdb::Stream) -> Contents<'v> {
    let id = |(ms, seq)| StreamId { ms, seq };
    let entry = |it: &'v rdb::StreamEntry| StreamEntry {
        id: id(it.id),
        fields: Vec::from_iter(it.fields.iter().map(|(name, value)| Item { name, value })),
    };
    let pending = |it: &rdb::Pending| Pending {
        id: id(it.id),
        consumer: 0,
        delivered_ms: it.delivered_ms,
        deliveries: it.deliveries,
    };
    let consumer = |it: &'v rdb::Consumer| {
        let consumer = Consumer {
            name: &it.name,
            number: 0,
            seen_ms: it.seen_ms,
            active_ms: it.active_ms,
        };
        (consumer, it.pending.iter().map(pending).collect())
    };
    let group = |it: &'v rdb::Group| WholeGroup {
        group: Group {
            name: &it.name,
            number: 0,
            last_id: id(it.last_id),
            entries_read: it.entries_read,
        },
        consumers: it.consumers.iter().map(consumer).collect(),
    };
    let history = History {
        last_id: id(stream.last_id),
        max_deleted_id: id(stream.max_deleted_id),
        entries_added: stream.entries_added,
    };
    let (entries, groups) = (
        stream.entries.iter().map(entry),
        stream.groups.iter().map(group),
    );
    Contents::Stream(entries.collect(), history, groups.collect())
}
