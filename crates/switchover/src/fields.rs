//! The record as the fields of a hash. A stage's field is its range of slots, and each other begins with a word.

use crate::record::runs;
use crate::{Line, Origin, Record, Stage};
use scatterback_resp::slot::{Slot, SlotRange};
use std::collections::BTreeMap;

pub type Fields = BTreeMap<String, String>;

/// It holds the owner's name in decimal, so that a script can check that.
pub fn owner_field(slots: SlotRange) -> String {
    format!("owner {slots}")
}

/// Such as `0-7,9-9`, for sorted slots.
pub fn runs_text(slots: impl IntoIterator<Item = Slot>) -> String {
    list(&runs(slots))
}

fn list(ranges: &[SlotRange]) -> String {
    Vec::from_iter(ranges.iter().map(SlotRange::to_string)).join(",")
}

fn range(text: &str) -> Option<SlotRange> {
    let slot = |text: &str| text.parse::<u16>().ok()?.try_into().ok();
    let (first, last) = text.split_once('-')?;
    let (first, last) = (slot(first)?, slot(last)?);
    (first <= last).then_some(SlotRange { first, last })
}

impl Stage {
    pub fn text(self) -> String {
        match self {
            Stage::Released(until_ms) => format!("released {until_ms}"),
            Stage::Stopped { until_ms, attempt } => format!("stopped {until_ms} {attempt}"),
            Stage::Promoting => "promoting".into(),
            Stage::Done => "done".into(),
        }
    }

    fn parse(text: &str) -> Option<Stage> {
        Some(match Vec::from_iter(text.split(' '))[..] {
            ["stopped", until_ms, attempt] => Stage::Stopped {
                until_ms: until_ms.parse().ok()?,
                attempt: attempt.parse().ok()?,
            },
            // A stop for no attempt can only be undone.
            ["released" | "stopped", until_ms] => Stage::Released(until_ms.parse().ok()?),
            ["promoting"] => Stage::Promoting,
            ["done"] => Stage::Done,
            _ => return None,
        })
    }
}

impl Record {
    pub fn fields(&self) -> Fields {
        let stages = self.stages.iter().map(|it| (it.0.to_string(), it.1.text()));
        let owners = (self.owners.iter()).map(|it| (owner_field(*it.0), it.1.to_string()));
        let tickets =
            (self.tickets.iter()).map(|it| (format!("ticket {}", it.0), it.1.to_string()));
        let lines = self.lines.iter().map(|(slots, it)| {
            let field = format!("line {} {} {}", it.server, it.run, it.client);
            (field, slots.to_string())
        });
        let origins = (self.origins.iter())
            .map(|(it, slots)| (format!("origin {} {}", it.address, it.history), list(slots)));
        let all = stages.chain(owners).chain(tickets).chain(lines);
        all.chain(origins).collect()
    }

    pub fn parse(fields: &Fields) -> Option<Record> {
        let mut record = Record::default();
        for (field, value) in fields {
            match Vec::from_iter(field.split(' '))[..] {
                [slots] => drop(record.stages.insert(range(slots)?, Stage::parse(value)?)),
                ["owner", slots] => drop(record.owners.insert(range(slots)?, value.parse().ok()?)),
                ["ticket", name] => drop(record.tickets.insert(name.parse().ok()?, range(value)?)),
                ["line", server, run, client] => {
                    let line = Line {
                        server: server.parse().ok()?,
                        run: run.into(),
                        client: client.parse().ok()?,
                    };
                    record.lines.insert((range(value)?, line));
                }
                ["origin", address, history] => {
                    let origin = Origin {
                        address: address.parse().ok()?,
                        history: history.into(),
                    };
                    let slots = value.split(',').map(range).collect::<Option<_>>()?;
                    record.origins.insert(origin, slots);
                }
                _ => return None,
            }
        }
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Claim, Denial, Edit};

    fn claim(slots: &str, name: u64) -> Claim {
        let slots = range(slots).unwrap();
        Claim { slots, name }
    }

    fn begin(record: &mut Record, claim: Claim) -> Result<(), Denial> {
        let (before, promotes) = (claim.name, false);
        record.edit(claim, &Edit::Enrol)?;
        record.edit(claim, &Edit::Take { before, promotes })
    }

    #[test]
    fn a_record_is_read_as_it_was_written_and_a_finished_copy_leaves_nothing() {
        let (mut record, owner) = (Record::default(), claim("0-9", 1));
        let [old, new] = ["old", "new"].map(|it| Origin {
            address: 7,
            history: it.into(),
        });
        let line = Line {
            server: "[::1]:6379".parse().unwrap(),
            run: "run".into(),
            client: 5,
        };
        let (until_ms, attempt) = (8, 9);
        begin(&mut record, owner).unwrap();
        record.edit(claim("3-4", 2), &Edit::Enrol).unwrap();
        for edit in [
            Edit::Origin(&old, &Vec::from_iter(owner.slots.iter())),
            Edit::Origin(&new, &[Slot::at(3), Slot::at(9)]),
            Edit::AddLines(&[line]),
            Edit::Stage(Some(Stage::Stopped { until_ms, attempt })),
        ] {
            record.edit(owner, &edit).unwrap();
        }
        assert_eq!(record.fields()["origin 7 old"], "0-2,4-8");
        let origins = [2, 3, 10].map(|it| record.origin_of(Slot::at(it)));
        assert_eq!(origins, [Some(&old), Some(&new), None]);
        assert_eq!(Record::parse(&record.fields()), Some(record.clone()));
        assert!(!record.commit(&[owner.slots], 1) && record.commit(&[owner.slots], attempt));
        record.edit(owner, &Edit::Forget).unwrap();
        assert_eq!(record, Record::default());
    }

    #[test]
    fn a_process_for_other_slots_displaces_all_that_it_overlaps_unless_they_are_switching() {
        let mut record = Record::default();
        let [low, high, middle] = [claim("0-4", 1), claim("5-9", 2), claim("3-4", 3)];
        for it in [low, high, middle] {
            begin(&mut record, it).unwrap();
        }
        let release = Edit::Stage(Some(Stage::Released(1)));
        assert_eq!(record.edit(low, &release), Err(Denial::TakenOver));
        record.edit(high, &release).unwrap();
        let denial = begin(&mut record, claim("0-9", 4));
        assert_eq!(denial, Err(Denial::OtherSlots(high.slots)));
    }
}
