//! Takes a large stream with consumer groups apart, into what single requests can write.
//!
//! No command sets all of a group's state, so the groups go first, in the `RESTORE` of a stream that has
//! had no entries yet. Pending entries that are too many for that request are claimed afterwards. Only an
//! entry that exists can be claimed, so each that has been deleted gets a *stand-in* until then.

use super::{BATCH_ELEMENTS_MAX, format_id};
use scatterback_client::Command;
use scatterback_rdb::{self as rdb, Pending, Stream, StreamEntry, StreamId, Value};
use std::collections::BTreeSet;

/// So many keep a job busy for about a tenth of a second.
const PENDING_AT_ONCE_MAX: usize = 50_000;

/// They are written in this order.
pub struct Parts<'v> {
    /// For `RESTORE`.
    pub groups: Vec<u8>,
    /// The stream without its groups, and with the stand-ins.
    pub entries: Value<'v>,
    /// These claim the other pending entries, and delete the stand-ins.
    pub commands: Vec<Command>,
}

/// Whether its groups are too large for a short request.
pub fn are_large(stream: &Stream) -> bool {
    let consumers = stream.groups.iter().flat_map(|it| &it.consumers);
    consumers.map(|it| 1 + it.pending.len()).sum::<usize>() > BATCH_ELEMENTS_MAX
}

/// Only a node of ours can claim entries for a consumer without making that look active.
pub fn take_apart<'v>(key: &[u8], mut stream: Stream<'v>, is_for_us: bool) -> Parts<'v> {
    let mut groups = std::mem::take(&mut stream.groups);
    let first_id = stream.entries.first().map(|it| it.id);
    let exists = |id: &StreamId| stream.entries.binary_search_by_key(id, |it| it.id).is_ok();
    let was_trimmed = |id: &StreamId| first_id.is_none_or(|first| *id < first);
    // Adding and deleting a stand-in must leave the stream's history as it is.
    let can_be_claimed = |Pending { id, .. }: &Pending| {
        ((0, 1)..=stream.last_id).contains(id)
            && (exists(id) || was_trimmed(id) || *id <= stream.max_deleted_id)
    };
    let (mut seen, mut commands, mut stand_ins) = (0, Vec::new(), BTreeSet::new());
    for group in &mut groups {
        for consumer in &mut group.consumers {
            let later = Vec::from_iter(consumer.pending.extract_if(.., |it| {
                seen += 1;
                seen > PENDING_AT_ONCE_MAX && can_be_claimed(it)
            }));
            stand_ins.extend(later.iter().map(|it| it.id).filter(|id| !exists(id)));
            let claim = Command::write("XCLAIM", key)
                .arg(&group.name)
                .arg(&consumer.name);
            let claims = claims(claim.number(0), &later);
            commands.extend(claims.map(|it| if is_for_us { it.arg("UNSEEN") } else { it }));
        }
    }
    if stand_ins.iter().any(was_trimmed) {
        commands.push(match first_id {
            Some(id) => Command::write("XTRIM", key).arg("MINID").arg(format_id(id)),
            None => Command::write("XTRIM", key).arg("MAXLEN").number(0),
        });
    }
    let deleted = stand_ins.iter().filter(|id| !was_trimmed(id));
    commands.extend(deleted.map(|&id| Command::write("XDEL", key).arg(format_id(id))));
    let fields = || vec![Default::default()];
    (stream.entries).extend(stand_ins.into_iter().map(|id| StreamEntry {
        id,
        fields: fields(),
    }));
    stream.entries.sort_by_key(|it| it.id);
    Parts {
        groups: rdb::dump(&Value::Stream(Stream {
            groups,
            ..Stream::default()
        })),
        entries: Value::Stream(stream),
        commands,
    }
}

/// Entries that were delivered together are claimed together. `start` ends before the ids.
fn claims(start: Command, pending: &[Pending]) -> impl Iterator<Item = Command> {
    let runs =
        pending.chunk_by(|a, b| (a.delivered_ms, a.deliveries) == (b.delivered_ms, b.deliveries));
    runs.flat_map(|run| run.chunks(BATCH_ELEMENTS_MAX))
        .map(move |run| {
            let ids = run.iter().map(|it| format_id(it.id));
            (ids.fold(start.clone(), Command::arg)
                .arg("FORCE")
                .arg("JUSTID"))
            .arg("TIME")
            .number(run[0].delivered_ms as i64)
            .arg("RETRYCOUNT")
            .number(run[0].deliveries as i64)
        })
}
