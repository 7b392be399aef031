//! Turns a slot's entries into the records of an RDB file.
//!
//! Entries come in no useful order. Most are whole keys, and are converted at once. The pages of
//! large collections are kept in memory until the slot has ended.

use super::pile::Pile;
use super::quoted;
use super::take::Flags;
use anyhow::anyhow;
use scatterback_datatypes::dump::to_rdb;
use scatterback_format::entry::{Entry, Kind};
use scatterback_keyspace::captured::CapturedPages;
use scatterback_log::Patch;
use scatterback_protocol::steady::Calendar;
use scatterback_rdb::file::Dialect;
use std::io::{BufWriter, Write};
use tempfile::{SpooledTempFile, spooled_tempfile_in};

/// A slot's records go to a temporary file once they are larger than this.
const IN_MEMORY_BYTES_MAX: usize = 64 << 20;

/// All keys of a slot, as an RDB file has them.
pub struct Converted<W = BufWriter<SpooledTempFile>> {
    /// The RDB version that its records need.
    pub version: u16,
    dialect: Dialect,
    pub records: W,
    pub keys: u64,
    /// How many keys are left out, since an accepted loss may have torn them.
    pub withheld: u64,
    /// It may also lack keys of which nothing is left.
    pub is_scarred: bool,
}

pub fn convert(
    mut patch: Patch,
    copy: Pile,
    changes: Option<Pile>,
    calendar: Calendar,
    flags: &Flags,
) -> anyhow::Result<Converted> {
    changes.map_or(Ok(()), |it| it.read(|all| patch.add_changes(all)))?;
    let records = BufWriter::new(spooled_tempfile_in(IN_MEMORY_BYTES_MAX, &flags.to));
    let mut converted = Converted::new(records, flags.server.dialect());
    copy.read(|copy| converted.add_all(patch.apply(copy), calendar))??;
    Ok(converted)
}

impl<W: Write> Converted<W> {
    pub fn new(records: W, dialect: Dialect) -> Converted<W> {
        Converted {
            records,
            keys: 0,
            version: 0,
            dialect,
            withheld: 0,
            is_scarred: false,
        }
    }

    /// Takes all of a slot, as [`Patch::apply`] gives it.
    pub fn add_all<'e>(
        &mut self,
        entries: impl Iterator<Item = Result<Entry<'e>, &'e [u8]>>,
        calendar: Calendar,
    ) -> anyhow::Result<()> {
        let (mut pages, mut roots) = (CapturedPages::default(), Vec::new());
        for entry in entries {
            let Ok(entry) = entry else {
                self.withheld += 1;
                continue;
            };
            match entry.kind {
                Kind::Page => pages.add(entry),
                Kind::Scar => (pages.is_scarred, self.is_scarred) = (true, true),
                Kind::Root => roots.push(entry),
                _ => self.add(entry, &pages, calendar)?,
            }
        }
        roots
            .into_iter()
            .try_for_each(|it| self.add(it, &pages, calendar))
    }

    fn add(
        &mut self,
        entry: Entry,
        pages: &CapturedPages,
        calendar: Calendar,
    ) -> anyhow::Result<()> {
        let unreadable = |_| anyhow!("the value of {} cannot be decoded", quoted(entry.key));
        let contents = pages.contents(entry);
        if contents.as_ref().is_err_and(|it| it.is_torn()) {
            self.withheld += 1;
        } else if let Some(contents) = contents.map_err(unreadable)? {
            let (mut record, value) = (Vec::new(), to_rdb(contents, calendar));
            let date_ms = (entry.expires_at_ms).map(|it| calendar.date_of(it));
            let version = (self.dialect).write_key(&mut record, entry.key, date_ms, &value);
            self.records.write_all(&record)?;
            self.version = self.version.max(version);
            self.keys += 1;
        }
        Ok(())
    }
}
