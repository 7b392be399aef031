//! A copy must expire nothing by itself: it lags, so it may not have heard of a renewal yet. Each deadline is
//! therefore *held*, by adding 127,000 years, and the source's expiries arrive as deletions. That needs nothing of the
//! nodes, and lasts however long the tool is away.
//!
//! To *release* all deadlines takes a pass over all keys, which is too long for a switch. So it is done in rounds, while
//! the copy still follows. Each releases those beyond a *horizon*, by which the switch must have happened, and visits
//! only what the last one has left, or the source has since given a nearer deadline.

use super::Writer;
use super::batch::position_key;
use super::store::{Script, each_slot, items};
use anyhow::{Context, bail, ensure};
use scatterback_client::{Command, Reply, Slot};
use scatterback_resp::words::{Keyword, parse_integer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Twice this is still exact in Lua. `holding.lua` has it too.
const HOLD_MS: u64 = 4_000_000_000_000_000;
const PARTS_PER_REQUEST: usize = 64;
static RETIME: Script = Script::new(concat!(
    include_str!("holding.lua"),
    include_str!("retime.lua")
));

/// What of a key may have a held deadline.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Key,
    Field(Vec<u8>),
    /// The key and its fields, from this cursor on.
    All(Vec<u8>),
}

/// Each with its key.
type Parts = Vec<(Vec<u8>, Part)>;

/// Parts that are to be visited.
#[derive(Default)]
pub struct Held(BTreeMap<Slot, BTreeSet<(Vec<u8>, Part)>>);

/// What a visit does.
#[derive(Clone)]
pub enum Retiming {
    Hold,
    /// It releases all but these, and but the earlier ones of fields.
    ReleaseExcept(Range<u64>),
}

/// Deadlines keep their order, so `GT` and `LT` decide as at the source.
pub fn hold(at_ms: u64) -> anyhow::Result<u64> {
    ensure!(
        !(HOLD_MS..2 * HOLD_MS).contains(&at_ms),
        "a copy cannot keep a deadline between the years 128,000 and 255,000"
    );
    Ok(at_ms + u64::from(at_ms < HOLD_MS) * HOLD_MS)
}

/// If the command compares the deadlines of some fields with a held one: a script that holds those first.
/// `apply.lua` does the same by itself.
pub fn before(command: &Command) -> Option<Command> {
    const SCRIPT: &str = concat!(
        include_str!("holding.lua"),
        "retime_fields(KEYS[1], ARGV, held)"
    );
    let words = Vec::from_iter(command.each_word());
    let [b"HPEXPIREAT", key, _, b"GT" | b"LT", _, _, fields @ ..] = &words[..] else {
        return None;
    };
    let script = Command::write("EVAL", SCRIPT)
        .routed_by(key)
        .number(1)
        .arg(key);
    Some(fields.iter().fold(script, Command::arg))
}

impl Part {
    fn all() -> Part {
        Part::All(b"0".into())
    }

    fn text(&self) -> Vec<u8> {
        match self {
            Part::Key => b"k".into(),
            Part::Field(name) => [b"f", &name[..]].concat(),
            Part::All(cursor) => [b"a", &cursor[..]].concat(),
        }
    }

    fn parse(text: &[u8]) -> Option<Part> {
        Some(match text.split_first()? {
            (b'k', []) => Part::Key,
            (b'f', name) => Part::Field(name.into()),
            (b'a', cursor) => Part::All(cursor.into()),
            _ => return None,
        })
    }
}

impl Held {
    /// Releases the command's deadline if that lies beyond the horizon. Otherwise it adds whatever the command may
    /// give a held one.
    pub fn note(&mut self, command: &mut Command, horizon_ms: u64) {
        let mut words = Vec::from_iter(command.each_word());
        let mut add = |key: &[u8], part| {
            (self.0.entry(Slot::of(key)).or_default()).insert((key.into(), part));
        };
        let name = Keyword::new(words[0]);
        let after = |word: &[u8], start: usize| {
            let mut options = words.iter().enumerate().skip(start);
            Some(
                options
                    .find(|it| *it.1 == word || *it.1 == b"FIELDS")
                    .filter(|it| *it.1 == word)?
                    .0
                    + 1,
            )
        };
        let time_at = match (name.as_str(), &words[1..]) {
            ("restore", [key, ..]) | ("rename" | "renamenx" | "copy", [_, key, ..]) => {
                return add(key, Part::all());
            }
            ("pexpireat" | "hpexpireat", _) => Some(2),
            ("set", _) => after(b"PXAT", 3),
            ("getex" | "hsetex" | "hgetex", _) => after(b"PXAT", 2),
            _ => None,
        };
        let time = |at: usize| u64::try_from(parse_integer(words.get(at)?)?).ok();
        let held_ms = time_at
            .and_then(time)
            .filter(|it| (HOLD_MS..2 * HOLD_MS).contains(it));
        let Some((time_at, at_ms)) = time_at.zip(held_ms.map(|it| it - HOLD_MS)) else {
            return;
        };
        // `GT` and `LT` compare held deadlines.
        if at_ms >= horizon_ms && before(command).is_none() {
            let time = at_ms.to_string();
            words[time_at] = time.as_bytes();
            let start = Command::write(name.as_str(), words[1]);
            *command = words[2..].iter().fold(start, Command::arg);
        } else if let Some(count_at) =
            after(b"FIELDS", 2).filter(|_| name.as_str().starts_with('h'))
        {
            let width = 1 + usize::from(name.as_str() == "hsetex");
            let fields = words.iter().skip(count_at + 1).step_by(width);
            fields.for_each(|it| add(words[1], Part::Field(it.to_vec())));
        } else {
            add(words[1], Part::Key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, more: Held) {
        for (slot, mut parts) in more.0 {
            self.0.entry(slot).or_default().append(&mut parts);
        }
    }

    /// Visits these parts, and returns those that stay held.
    pub async fn retime(self, writer: &Writer, how: &Retiming) -> anyhow::Result<Held> {
        let visit = |slot| visit(writer, slot, self.0[&slot].iter().cloned().collect(), how);
        Held::of(each_slot(self.0.keys().copied().collect(), visit).await)
    }

    fn of(slots: anyhow::Result<Vec<(Slot, Parts)>>) -> anyhow::Result<Held> {
        let slots = slots
            .context("cannot change the deadlines of the copy")?
            .into_iter();
        let slots = slots.filter(|it| !it.1.is_empty());
        Ok(Held(
            slots.map(|it| (it.0, it.1.into_iter().collect())).collect(),
        ))
    }
}

/// Visits all keys, and returns what stays held.
pub async fn retime_all(writer: &Writer, how: &Retiming) -> anyhow::Result<Held> {
    let listing = writer.store().listing().await?;
    let visit = async |slot| {
        let keys = listing.keys(slot).await?.into_iter();
        visit(
            writer,
            slot,
            keys.map(|it| (it, Part::all())).collect(),
            how,
        )
        .await
    };
    Held::of(each_slot(writer.slots().iter().collect(), visit).await)
}

/// It may be repeated. A release leaves alone any deadline that an application has set meanwhile.
async fn visit(
    writer: &Writer,
    slot: Slot,
    mut parts: Parts,
    how: &Retiming,
) -> anyhow::Result<(Slot, Parts)> {
    let (verb, kept) = match how.clone() {
        Retiming::Hold => ("hold", 0..0),
        Retiming::ReleaseExcept(kept) => ("release", kept),
    };
    let mut held = Vec::new();
    while !parts.is_empty() {
        let some = parts.split_off(parts.len().saturating_sub(PARTS_PER_REQUEST));
        let script = |start: Command| {
            let start = start.routed_by(&some[0].0).number(1 + some.len() as i64);
            let start = start.arg(position_key(slot));
            let script = some.iter().map(|it| &it.0).fold(start, Command::arg);
            let script = script.arg(writer.stamp_start()).arg(verb);
            let script = script.number(kept.start as i64).number(kept.end as i64);
            some.iter().map(|it| it.1.text()).fold(script, Command::arg)
        };
        let left = match writer.store().run(&RETIME, script).await? {
            Reply::Nil => bail!("another process has taken over the copy in slot {slot}"),
            reply => items(reply),
        };
        for [index, part] in left.as_chunks().0 {
            let key = (index.as_integer()).and_then(|it| some.get(usize::try_from(it - 2).ok()?));
            let part = part.clone().into_bytes().and_then(|it| Part::parse(&it));
            match key
                .zip(part)
                .context("a script's reply has an unknown form")?
            {
                ((key, _), part @ Part::All(_)) => parts.push((key.clone(), part)),
                ((key, _), part) => held.push((key.clone(), part)),
            }
        }
    }
    Ok((slot, held))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_that_would_come_back_as_another_is_refused() {
        assert_eq!(hold(7).unwrap(), HOLD_MS + 7);
        assert_eq!(hold(i64::MAX as u64).unwrap(), i64::MAX as u64);
        assert!(hold(HOLD_MS).is_err() && hold(2 * HOLD_MS - 1).is_err());
    }

    #[test]
    fn a_new_deadline_is_released_at_once_or_noted_for_the_next_round() {
        for (line, expected) in [
            ("SET a PXAT", ""),
            ("SET a v NX PXAT +7", "a:k"),
            ("SET a v NX PXAT +8", "set a v NX PXAT 8"),
            ("PEXPIREAT a +7", "a:k"),
            ("GETEX a PXAT +7", "a:k"),
            ("rename a b", "b:a0"),
            ("COPY a b REPLACE", "b:a0"),
            ("RESTORE a +7 x ABSTTL", "a:a0"),
            ("hsetex a FIELDS 1 PXAT +9", ""),
            ("hsetex a PXAT +7 FIELDS 2 x 1 y 2", "a:fx a:fy"),
            ("HPEXPIREAT a +9 FIELDS 1 x", "hpexpireat a 9 FIELDS 1 x"),
            ("HPEXPIREAT a +9 GT FIELDS 2 x y", "a:fx a:fy"),
        ] {
            let line = line.replace('+', "400000000000000");
            let words = Vec::from_iter(line.split(' ').map(str::as_bytes));
            let (mut held, mut command) = (Held::default(), Command::from_words(&words));
            held.note(&mut command, 8);
            let parts = held.0.values().flatten();
            let mut found =
                Vec::from_iter(parts.map(|(key, part)| [&key[..], &part.text()].join(&b':')));
            if !command.each_word().eq(words) {
                found.extend(command.each_word().map(Vec::from));
            }
            assert_eq!(found.join(&b' '), expected.as_bytes(), "{line}");
        }
    }
}
