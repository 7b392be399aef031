//! Applies a slot's changes to its copy, with a node's own commands in this process. So each command has one meaning,
//! and the cluster sees only the result.

use crate::copying::{Writer, visit_released};
use crate::tail::{Words, held, key_of, keys_of_mut};
use anyhow::anyhow;
use scatterback_client::Command;
use scatterback_commands::scratch::Scratch;
use scatterback_protocol::segment::SEGMENT_BYTES_MAX;
use scatterback_rdb::file::{FileReader, KeyRecord, Record};
use std::collections::BTreeSet;

/// It is empty between slots.
pub struct Replayer(Scratch);

impl Replayer {
    /// `XCLAIM` takes no delivery for later than this time.
    pub fn new(time_ms: u64) -> Replayer {
        Replayer(Scratch::new(SEGMENT_BYTES_MAX / 4, time_ms))
    }

    /// Visits each wanted key that the slot has after these commands.
    pub fn replay(
        &mut self,
        (copy, commands): (&[u8], Vec<Words>),
        is_wanted: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(KeyRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let renamed = commands
            .iter()
            .filter(|it| *it[0] == b"RENAME")
            .flat_map(|it| &it[1..]);
        let wanted = commands.iter().map(key_of).filter(|it| is_wanted(it));
        let changed = BTreeSet::from_iter(wanted.chain(renamed.map(|it| &it[..])).map(Vec::from));
        let changed = Vec::from_iter(changed);
        // A scratch store reserves some keys that a client may have used, so each goes by its number there.
        let alias = |key: &[u8]| {
            Some(
                changed
                    .binary_search_by(|it| it[..].cmp(key))
                    .ok()?
                    .to_be_bytes()
                    .to_vec(),
            )
        };
        let mut file = FileReader::new(copy)?;
        while let Some(record) = file.next_record()? {
            let Record::Key(record) = record else {
                continue;
            };
            if let Some(key) = alias(&record.key).map(Into::into) {
                Writer::commands_for(KeyRecord { key, ..record })?
                    .iter()
                    .try_for_each(|it| self.run(it))?;
            } else if is_wanted(&record.key) {
                visit(record)?;
            }
        }
        for mut words in commands
            .into_iter()
            .filter(|it| alias(key_of(it)).is_some())
        {
            for key in keys_of_mut(&mut words) {
                **key = alias(key).expect("both keys of a RENAME have one");
            }
            self.run(&held(&words))?;
        }
        for (number, key) in changed.iter().enumerate() {
            let alias = number.to_be_bytes();
            if is_wanted(key) {
                visit_released(&mut self.0, &alias, |expires_at_ms, value| {
                    visit(KeyRecord {
                        database: 0,
                        key: key.into(),
                        expires_at_ms,
                        value: Ok(value),
                    })
                })?;
            }
            self.run(&Command::write("DEL", alias))?;
        }
        Ok(())
    }

    fn run(&mut self, command: &Command) -> anyhow::Result<()> {
        let reply = self.0.run(&Vec::from_iter(command.each_word()));
        reply
            .map(drop)
            .map_err(|why| anyhow!("a change cannot be applied: {}", why.escape_debug()))
    }
}
