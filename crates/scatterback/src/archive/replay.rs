//! Applies a slot's changes to its copy, with a node's own commands in this process. So each command has one meaning,
//! and the cluster sees only the result.
//!
//! Nothing may expire meanwhile, since a later change may renew it, and the feed tells of each expiry. So the clock
//! stands at zero. Only the commands on streams, which note their time, get one that is later.

use crate::snapshots::quoted;
use crate::tail::{Change, key_of, name_of};
use anyhow::{Context, anyhow, ensure};
use scatterback_commands::scratch::Scratch;
use scatterback_protocol::Slot;
use scatterback_rdb as rdb;
use scatterback_rdb::file::{FileReader, KeyRecord, Record};
use scatterback_resp::frames;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Replayer(Scratch);

impl Replayer {
    /// Visits each wanted key that the slot has after these changes.
    pub fn replay(
        &mut self,
        (slot, copy, changes): (Slot, &[u8], &[Change]),
        is_wanted: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(KeyRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let commands = || changes.iter().flat_map(|it| &it.commands);
        // A wanted key may get its value from any other.
        let renamed = commands()
            .filter(|it| name_of(it) == b"RENAME")
            .flat_map(|it| &it[1..]);
        let wanted = commands().map(key_of).filter(|it| is_wanted(it));
        let changed = BTreeSet::from_iter(wanted.chain(renamed.map(|it| &it[..])));
        let is_fit = self.0.begin(slot, &Vec::from_iter(changed.iter().copied()));
        ensure!(is_fit, "its keys leave no room for hidden ones");
        let mut file = FileReader::new(copy)?;
        while let Some(record) = file.next_record()? {
            match record {
                Record::Key(record) if changed.contains(&*record.key) => self.load(record)?,
                Record::Key(record) if is_wanted(&record.key) => visit(record)?,
                _ => {}
            }
        }
        for change in changes {
            for words in change
                .commands
                .iter()
                .filter(|it| changed.contains(key_of(it)))
            {
                let now_ms = match name_of(words) {
                    [b'X', ..] => (self.deadline(key_of(words))?)
                        .map_or(change.time_ms, |it| change.time_ms.min(it - 1)),
                    _ => 0,
                };
                self.run(&Vec::from_iter(words.iter().map(|it| &it[..])), now_ms)?;
            }
        }
        for key in changed.into_iter().filter(|it| is_wanted(it)) {
            if let Some(payload) = frames::string(&self.run(&[b"DUMP", key], 0)?) {
                visit(KeyRecord {
                    database: 0,
                    key: key.into(),
                    expires_at_ms: self.deadline(key)?,
                    value: Ok(rdb::restore(payload, &mut { usize::MAX })?),
                })?;
            }
        }
        Ok(())
    }

    fn load(&mut self, record: KeyRecord) -> anyhow::Result<()> {
        let value = (record.value).map_err(|what| anyhow!("{what} are not supported"))?;
        let (deadline, payload) = (
            record.expires_at_ms.unwrap_or(0).to_string(),
            rdb::dump(&value),
        );
        let words: [&[u8]; _] = [
            b"RESTORE",
            &record.key,
            deadline.as_bytes(),
            &payload,
            b"ABSTTL",
        ];
        self.run(&words, 0).map(drop)
    }

    fn deadline(&mut self, key: &[u8]) -> anyhow::Result<Option<u64>> {
        let at_ms = frames::integer(&self.run(&[b"PEXPIRETIME", key], 0)?);
        Ok(at_ms.filter(|&it| it > 0).map(|it| it as u64))
    }

    fn run(&mut self, words: &[&[u8]], now_ms: u64) -> anyhow::Result<Vec<u8>> {
        let start = || Vec::from_iter(words.iter().take(2).map(|it| quoted(it))).join(" ");
        (self
            .0
            .run(words, now_ms)
            .map_err(|why| anyhow!("{}", why.escape_debug())))
        .with_context(|| format!("the command {} cannot be applied", start()))
    }
}
