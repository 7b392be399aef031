//! Going through a master's snapshot before anything is changed for it.

use super::Follower;
use super::replica::{Master, Snapshot};
use crate::copying::{hold, is_own_key};
use crate::snapshots::{functions, quoted};
use memmap2::Mmap;
use scatterback_client::Slot;
use scatterback_rdb::Value;
use scatterback_rdb::file::{FileReader, KeyRecord, Record};
use std::collections::BTreeMap;

const MISFITS_SHOWN_MAX: u64 = 50;
const TURN_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Survey {
    pub keys: u64,
    /// What the cluster cannot hold. The first of those have been named.
    pub misfits: u64,
    pub libraries: Vec<Vec<u8>>,
    pub slot_keys: BTreeMap<Slot, u64>,
    /// The memory that the keys need.
    pub slot_bytes: BTreeMap<Slot, u64>,
    /// The one that the stream has selected when it goes on.
    pub database: u64,
}

/// `slots` are sorted.
pub async fn survey(
    follower: &Follower,
    master: &Master,
    snapshot: &Snapshot,
    slots: &[Slot],
) -> anyhow::Result<Survey> {
    let (mut survey, mut library_bytes) = (Survey::default(), 0);
    let note = async |record: Record<'_>| {
        let misfit = match record {
            Record::Key(record) => {
                survey.keys += 1;
                *survey.slot_keys.entry(Slot::of(&record.key)).or_default() += 1;
                *survey.slot_bytes.entry(Slot::of(&record.key)).or_default() +=
                    follower.sizes.stored_bytes(&record);
                let reserved = is_own_key(&record.key).then(|| "its name is reserved".into());
                let why = follower
                    .sizes
                    .misfit(&record)
                    .or(reserved)
                    .or_else(|| unheld(&record));
                why.map(|why| format!("{}: {why}", quoted(&record.key)))
            }
            Record::Functions(code) => {
                functions::check(survey.libraries.push_mut(code.into()), &mut library_bytes).err()
            }
            // Redis 8 comes with modules, which save this even if they are not used.
            Record::ModuleData => {
                tracing::warn!(
                    "{} has a module whose own data, such as indexes, is not copied",
                    master.addr
                );
                None
            }
            Record::Empty => None,
        };
        survey.misfits += u64::from(misfit.is_some());
        if let Some(why) = misfit.filter(|_| survey.misfits <= MISFITS_SHOWN_MAX) {
            follower.meter.say(format!("cannot hold {why}"));
        }
        Ok(())
    };
    survey.database = each_record(master, snapshot, slots, "checking", note).await?;
    Ok(survey)
}

/// Why one of its deadlines cannot be held.
fn unheld(record: &KeyRecord) -> Option<String> {
    let fields = match &record.value {
        Ok(Value::ExpiringHash(fields)) => &fields[..],
        _ => &[],
    };
    let mut deadlines = fields
        .iter()
        .flat_map(|it| it.2)
        .chain(record.expires_at_ms);
    deadlines.find_map(|it| Some(hold(it).err()?.to_string()))
}

/// Leaves out the keys of other slots. Returns the [`Survey::database`].
pub async fn each_record(
    master: &Master,
    snapshot: &Snapshot,
    slots: &[Slot],
    verb: &str,
    mut visit: impl AsyncFnMut(Record<'_>) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    // SAFETY: the file has no name, and nothing more is written to it.
    #[expect(unsafe_code, reason = "a snapshot can be larger than the memory")]
    let file = unsafe { Mmap::map(&snapshot.file) }?;
    let (mut reader, mut shown, mut yielded) = (FileReader::new(&file)?, None, 0);
    reader.verify()?;
    reader.allows_imports = true;
    while let Some(record) = reader.next_record()? {
        let percent = reader.offset() * 100 / file.len();
        if shown.replace(percent) != Some(percent) {
            *master.activity() = Some(format!("{verb} its snapshot, {percent}%"));
        }
        match &record {
            Record::Key(it) if slots.binary_search(&Slot::of(&it.key)).is_err() => {}
            _ => visit(record).await?,
        }
        if reader.offset() > yielded + TURN_BYTES {
            yielded = reader.offset();
            tokio::task::yield_now().await;
        }
    }
    Ok(reader.stream_database)
}
