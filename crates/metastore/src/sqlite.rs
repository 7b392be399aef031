//! The store for a cluster on one machine: a SQLite file that its coordinators share.

use rusqlite::{Connection, TransactionBehavior};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use std::error::Error;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Whoever is paused in the middle of a write locks all others out, so coordinators use this only
/// through a [`ChildStore`](crate::ChildStore).
pub struct Sqlite {
    path: PathBuf,
    connection: Option<Connection>,
}

impl Sqlite {
    pub fn new(path: PathBuf) -> Sqlite {
        Sqlite {
            path,
            connection: None,
        }
    }

    fn try_answer(&mut self, request: StoreRequest) -> Result<StoreReply, Box<dyn Error>> {
        let mut connection = self
            .connection
            .take()
            .map_or_else(|| open(&self.path), Ok)?;
        let reply = match request {
            StoreRequest::Load => load(&connection)?,
            StoreRequest::Append {
                expected,
                record,
                snapshot,
            } => append(&mut connection, expected.try_into()?, &record, snapshot)?,
        };
        self.connection = Some(connection);
        Ok(reply)
    }
}

impl Store for Sqlite {
    fn answer(&mut self, request: StoreRequest) -> StoreReply {
        let result = self.try_answer(request);
        result
            .unwrap_or_else(|error| StoreReply::Failed(format!("{}: {error}", self.path.display())))
    }
}

fn open(path: &Path) -> Result<Connection, Box<dyn Error>> {
    if !path.exists() {
        // SQLite would make it readable by all. Its other files copy this one's mode.
        File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(path)?;
    }
    let connection = Connection::open(path)?;
    connection.busy_timeout(LOCK_TIMEOUT)?;
    connection.execute_batch(
        "PRAGMA journal_mode = WAL;
         PRAGMA synchronous = FULL;
         CREATE TABLE IF NOT EXISTS records (counter INTEGER PRIMARY KEY, record BLOB NOT NULL) STRICT;
         CREATE TABLE IF NOT EXISTS checksums (counter INTEGER PRIMARY KEY, checksum INTEGER NOT NULL) STRICT;",
    )?;
    Ok(connection)
}

/// Each record is filed under the counter that it brought about, so the last one gives the counter.
///
/// SQLite does not notice damage within a row, so each record has a checksum. Those are in a table
/// of their own, which a store from before release 0.1.0 lacks.
fn load(connection: &Connection) -> Result<StoreReply, Box<dyn Error>> {
    // This is read first, since another coordinator may append meanwhile.
    let last_summed = "SELECT ifnull(max(counter), 0) FROM checksums";
    let last_summed: i64 = connection.query_row(last_summed, [], |row| row.get(0))?;
    let mut statement = connection.prepare(
        "SELECT counter, record, checksum FROM records LEFT JOIN checksums USING (counter) ORDER BY counter",
    )?;
    let mut rows = statement.query([])?;
    let (mut counter, mut records) = (0, Vec::new());
    while let Some(row) = rows.next()? {
        let previous = std::mem::replace(&mut counter, row.get::<_, i64>(0)?.cast_unsigned());
        if !records.is_empty() && counter.wrapping_sub(previous) != 1 {
            return Err(format!("the record after number {previous} is missing").into());
        }
        let (record, sum): (Vec<u8>, Option<u32>) = (row.get(1)?, row.get(2)?);
        if sum.is_some_and(|sum| sum != checksum(&record)) {
            return Err(format!("record number {counter} is damaged").into());
        }
        records.push(record.into());
    }
    if counter < last_summed.cast_unsigned() {
        return Err(format!("the record after number {counter} is missing").into());
    }
    Ok(StoreReply::Loaded { counter, records })
}

fn append(
    connection: &mut Connection,
    expected: i64,
    record: &[u8],
    snapshot: bool,
) -> rusqlite::Result<StoreReply> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let insert = "INSERT INTO records SELECT ?1 + 1, ?2 WHERE ?1 = (SELECT ifnull(max(counter), 0) FROM records)";
    if transaction.execute(insert, (expected, record))? == 0 {
        return Ok(StoreReply::Conflict);
    }
    transaction.execute(
        "INSERT OR REPLACE INTO checksums VALUES (?1 + 1, ?2)",
        (expected, checksum(record)),
    )?;
    if snapshot {
        transaction.execute("DELETE FROM checksums WHERE counter <= ?1", [expected])?;
        transaction.execute("DELETE FROM records WHERE counter <= ?1", [expected])?;
    }
    transaction.commit()?;
    Ok(StoreReply::Appended)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store_with(records: &[&'static [u8]]) -> (tempfile::TempDir, Sqlite) {
        let dir = tempfile::tempdir().unwrap();
        let mut store = Sqlite::new(dir.path().join("store.db"));
        for (expected, &record) in (0..).zip(records) {
            let append = StoreRequest::Append {
                expected,
                record: record.into(),
                snapshot: false,
            };
            assert_eq!(store.answer(append), StoreReply::Appended);
        }
        (dir, store)
    }

    #[test]
    fn a_record_with_a_flipped_bit_is_not_loaded() {
        let records: [&[u8]; 3] = [b"the first", b"the second", b"the third"];
        for record in records {
            let (_dir, Sqlite { path, connection }) = store_with(&records);
            drop(connection);
            let mut file = std::fs::read(&path).unwrap();
            let at = file.windows(record.len()).position(|it| it == record);
            file[at.unwrap()] ^= 1;
            std::fs::write(&path, file).unwrap();
            let reply = Sqlite::new(path).answer(StoreRequest::Load);
            let is_refused = matches!(&reply, StoreReply::Failed(why) if why.contains("damaged"));
            assert!(is_refused, "{reply:?}");
        }
    }

    #[test]
    fn a_flipped_bit_that_hides_the_last_records_is_noticed() {
        // The low byte of the number of rows, in the second page of the file.
        const ROW_COUNT_AT: usize = 4096 + 4;
        for bit in [1, 2] {
            let (_dir, Sqlite { path, connection }) = store_with(&[b"a", b"b", b"c"]);
            drop(connection);
            let mut file = std::fs::read(&path).unwrap();
            file[ROW_COUNT_AT] ^= bit;
            std::fs::write(&path, file).unwrap();
            let reply = Sqlite::new(path).answer(StoreRequest::Load);
            let is_refused = matches!(&reply, StoreReply::Failed(why) if why.contains("missing"));
            assert!(is_refused, "{reply:?}");
        }
    }

    #[test]
    fn the_records_of_a_release_without_checksums_are_loaded() {
        let (_dir, mut store) = store_with(&[b"ours"]);
        let insert = "INSERT INTO records SELECT 2, x'07'";
        open(&store.path).unwrap().execute(insert, []).unwrap();
        let records = vec![b"ours"[..].into(), vec![7].into()];
        let counter = 2;
        let loaded = StoreReply::Loaded { counter, records };
        assert_eq!(store.answer(StoreRequest::Load), loaded);
    }
}
