//! The moves between slots that a snapshot has caught halfway through a proxy of release 0.3 or earlier.
//!
//! Each slot had a *ledger*, a hash with a field for each move from or to it. The element waited in a *transit
//! list* in its own slot, and the destination's ledger said whether it had arrived. Those keys are not restored.
//! Each element that has not arrived is restored as a part of its source.

use scatterback_protocol::Slot;
use scatterback_rdb::file::KeyRecord;
use scatterback_rdb::{Blob, Value};
use std::collections::{BTreeMap, BTreeSet};

const MOVING: &str = "-moving-";

/// It is shown all keys of a snapshot, and then mends the lists as they are loaded.
#[derive(Default)]
pub struct UnfinishedMoves {
    /// By their source.
    places: BTreeMap<Vec<u8>, Vec<Place>>,
    elements: BTreeMap<Transit, Vec<u8>>,
    arrived: BTreeSet<Transit>,
}

/// Where an element was.
struct Place {
    transit: Transit,
    is_left: bool,
    /// What was then left of the source's life.
    life_ms: Option<u64>,
}

impl UnfinishedMoves {
    /// Whether this key is a ledger or a transit list.
    pub fn owns(key: &[u8]) -> bool {
        ledger_suffix(key).is_some_and(|name| name.is_empty() || Transit::named(name).is_some())
    }

    /// Takes note of one of the snapshot's keys.
    pub fn note(&mut self, record: &KeyRecord) {
        match (ledger_suffix(&record.key), &record.value) {
            (Some([]), Ok(Value::Hash(notes))) => {
                for (name, note) in notes {
                    self.read_note(name, note);
                }
            }
            (Some(name), Ok(Value::List(elements))) => {
                let element = elements.first().map(|it| it.to_vec());
                self.elements.extend(Transit::named(name).zip(element));
            }
            _ => {}
        }
    }

    fn read_note(&mut self, name: &[u8], note: &[u8]) -> Option<()> {
        let transit = Transit::named(name)?;
        if note == b"arrived" {
            self.arrived.insert(transit);
        }
        let mut words = note.splitn(3, |&byte| byte == b' ');
        let place = Place {
            transit,
            is_left: words.next()? == b"LEFT",
            life_ms: str::from_utf8(words.next()?)
                .ok()
                .and_then(|ms| ms.parse().ok()),
        };
        let source = words.next()?.to_vec();
        self.places.entry(source).or_default().push(place);
        Some(())
    }

    /// Gives a list back the elements that have left it and not arrived. Those of a list that has been
    /// replaced by a key of another type go the way of its other elements.
    pub fn mend(&mut self, record: &mut KeyRecord) {
        let places = self.places.remove(&*record.key);
        if let (Some(places), Ok(Value::List(list))) = (places, &mut record.value) {
            self.put_back(&places, list);
        }
    }

    /// The sources that were not among the lists to be mended, since the moves had emptied them.
    pub fn into_emptied_lists(mut self, now_ms: u64) -> Vec<KeyRecord<'static>> {
        let mut records = Vec::new();
        for (source, places) in std::mem::take(&mut self.places) {
            let mut list = Vec::new();
            self.put_back(&places, &mut list);
            let lives = places.iter().map(|it| it.life_ms.unwrap_or(u64::MAX));
            let end_ms = lives.max().and_then(|life_ms| now_ms.checked_add(life_ms));
            records.extend((!list.is_empty()).then(|| KeyRecord {
                database: 0,
                key: source.into(),
                expires_at_ms: end_ms.filter(|&it| it <= i64::MAX as u64),
                value: Ok(Value::List(list)),
            }));
        }
        records
    }

    fn put_back(&mut self, places: &[Place], list: &mut Vec<Blob>) {
        for place in places {
            match self.elements.remove(&place.transit) {
                Some(_) if self.arrived.contains(&place.transit) => {}
                Some(element) if place.is_left => list.insert(0, element.into()),
                element => list.extend(element.map(Blob::from)),
            }
        }
    }
}

/// One move. Its name tells all of this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Transit {
    id: u128,
    from: Slot,
    to: Slot,
}

impl Transit {
    fn named(name: &[u8]) -> Option<Transit> {
        let mut words = str::from_utf8(name).ok()?.split('-');
        let id = u128::from_str_radix(words.next()?, 16).ok()?;
        let mut slot = || Slot::try_from(words.next()?.parse::<u16>().ok()?).ok();
        let (from, to) = (slot()?, slot()?);
        Some(Transit { id, from, to })
    }
}

fn ledger(slot: Slot) -> String {
    slot.some_key() + MOVING
}

/// What follows the name of its slot's ledger, if a key begins with that.
fn ledger_suffix(key: &[u8]) -> Option<&[u8]> {
    let is_likely =
        key.starts_with(b"{") && key.windows(MOVING.len()).any(|it| it == MOVING.as_bytes());
    is_likely.then(|| key.strip_prefix(ledger(Slot::of(key)).as_bytes()))?
}
