//! Where a slot of the target stands in its master's stream, and whether it can go on from there.

use super::replica::History;
use std::collections::BTreeMap;

/// In place of a position: the slot has what the source had at some time, but no stream goes on from there.
pub const LEFT_BEHIND: &str = "behind";

/// After a position: some of the slot's keys have yet to be read back from the source.
pub const IN_DOUBT: &str = " doubtful";

/// A place between two changes of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    /// It is never inside a transaction.
    pub offset: u64,
    /// How many parts are done of the transaction that begins there, if that is too large for one change.
    pub parts: u64,
    /// The one that the stream has selected.
    pub database: u64,
}

#[derive(Clone, Copy)]
pub struct Position<'t> {
    /// A checksum of the address that the source was given by.
    pub origin: u32,
    /// A random name for some slots that follow one stream together.
    pub session: u32,
    /// The stream's replication id.
    pub history: &'t str,
    /// The slot's last change.
    pub own: Point,
    /// All slots of the session have saved their changes up to here, so idle ones need no writes.
    pub floor: Point,
}

impl Point {
    pub fn is_before(self, other: Point) -> bool {
        (self.offset, self.parts) < (other.offset, other.parts)
    }
}

impl Position<'_> {
    /// Each change has one, so this does without the machinery of `format!`.
    pub fn text(&self) -> String {
        let points = [self.own, self.floor].map(|it| [it.offset, it.parts, it.database]);
        let mut text = String::with_capacity(128) + self.history;
        for number in [self.origin.into(), self.session.into()]
            .iter()
            .chain(points.as_flattened())
        {
            text.push(' ');
            text += itoa::Buffer::new().format(*number);
        }
        text
    }

    pub fn parse(text: &str) -> Option<Position<'_>> {
        let mut words = text.split(' ');
        let history = words.next()?;
        let mut number = || words.next()?.parse::<u64>().ok();
        let (origin, session) = (number()? as u32, number()? as u32);
        let mut point = || {
            Some(Point {
                offset: number()?,
                parts: number()?,
                database: number()?,
            })
        };
        Some(Position {
            origin,
            session,
            history,
            own: point()?,
            floor: point()?,
        })
    }

    /// Up to which offset its stream is also that of this history.
    fn shared_with(&self, history: &History) -> Option<u64> {
        match &history.parent {
            _ if self.history == history.id => Some(history.offset),
            Some((id, offset)) if self.history == id => Some(*offset),
            _ => None,
        }
    }
}

/// For each slot, the point from which this master's stream brings it up to date, if there is one.
pub fn resumable(positions: &[Option<Position>], history: &History) -> Vec<Option<Point>> {
    let mut floors = BTreeMap::<_, Point>::new();
    for it in positions.iter().flatten() {
        let floor = floors.entry((it.history, it.session)).or_default();
        *floor = it.floor.max(*floor);
    }
    let resume = |it: Position| {
        let (end, floor) = (it.shared_with(history)?, floors[&(it.history, it.session)]);
        // After a failover, the slot may have changes that the new master never got.
        let is_ahead = it.own.offset + it.own.parts.min(1) > end;
        let point = it.own.max(Point {
            offset: floor.offset.min(end),
            ..floor
        });
        (!is_ahead && point.offset >= history.kept_from).then_some(point)
    };
    positions.iter().map(|it| it.and_then(resume)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_goes_on_only_from_a_point_that_the_new_master_shares_and_still_has() {
        let history = History {
            id: "new".into(),
            offset: 90,
            parent: Some(("old".into(), 50)),
            kept_from: 20,
            ..History::default()
        };
        let (texts, expected): (Vec<_>, Vec<_>) = [
            ("new 0 1 10 0 0 10 0 0", Some(60)),
            ("new 0 1 70 0 0 60 0 0", Some(70)),
            ("new 0 2 10 0 0 10 0 0", None),
            ("old 0 3 40 0 0 30 0 0", Some(50)),
            ("old 0 3 51 0 0 58 0 0", None),
            ("old 0 3 50 1 0 30 0 0", None),
            ("other 0 4 40 0 0 40 0 0", None),
            ("", None),
        ]
        .into_iter()
        .unzip();
        let positions = Vec::from_iter(texts.into_iter().map(Position::parse));
        let points = resumable(&positions, &history).into_iter();
        assert_eq!(Vec::from_iter(points.map(|it| Some(it?.offset))), expected);
    }
}
