//! Finds the state in which a log ends. Only the keys that its commands name are kept in memory, and their deadlines are
//! held meanwhile, since a later command may renew one that is long past.

use super::Part;
use crate::copying::{Writer, visit_released};
use crate::following::effects::{self, Effect, LibraryChange};
use crate::snapshots::limits::Sizes;
use anyhow::{Context, ensure};
use scatterback_client::{Command, Slot};
use scatterback_commands::families::functions::name_of;
use scatterback_commands::scratch::Scratch;
use scatterback_protocol::SlotRange;
use scatterback_rdb as rdb;
use scatterback_rdb::file::{FileReader, FileWriter, Record};
use scatterback_resp::words::{Args, Keyword};
use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::time::SystemTime;

/// For each key that the cluster cannot hold as the log leaves it, by its database and name: the reason.
pub type LeftOut = BTreeMap<(u64, Vec<u8>), String>;

struct Replay {
    sizes: Sizes,
    scratch: Scratch,
    out: FileWriter<BufWriter<File>>,
    libraries: BTreeMap<Vec<u8>, Vec<u8>>,
    left_out: LeftOut,
    /// The keys that commands name.
    named: HashSet<Vec<u8>>,
    /// Some command may use any key.
    needs_all: bool,
}

pub fn replay(mut parts: Vec<Part>, sizes: Sizes) -> anyhow::Result<(File, LeftOut)> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut replay = Replay {
        sizes,
        scratch: Scratch::new(sizes.value_bytes_max, now_ms),
        out: FileWriter::new(BufWriter::new(tempfile::tempfile()?))?,
        libraries: BTreeMap::new(),
        left_out: LeftOut::new(),
        named: HashSet::new(),
        needs_all: false,
    };
    let has_rdb = parts.iter().any(|it| !it.rdb.is_empty());
    for (later, part) in parts.iter_mut().rev().enumerate() {
        part.trim(later == 0)?;
        if has_rdb {
            part.each_command(|words, _| {
                replay.foresee(words);
                Ok(())
            })?;
        }
    }
    for part in &parts {
        if !part.rdb.is_empty() {
            replay
                .load(part.rdb)
                .with_context(|| part.path.display().to_string())?;
        }
        let mut database = 0;
        part.each_command(|words, _| replay.apply(words, &mut database))?;
    }
    replay.finish()
}

impl Replay {
    fn foresee(&mut self, words: Args) {
        match effects::of(words, 0, self.sizes) {
            Ok(Effect::Clear(_)) => self.needs_all = true,
            Ok(Effect::Writes(writes)) => {
                self.needs_all |= writes.iter().any(|it| it.strays);
                self.named
                    .extend(writes.iter().flat_map(|it| keys_of(&it.command)));
            }
            Ok(_) => {}
            Err(_) => self.named.extend(suspects(words)),
        }
    }

    fn load(&mut self, file: &[u8]) -> anyhow::Result<()> {
        let mut reader = FileReader::new(file)?;
        reader.verify()?;
        while let Some(record) = reader.next_record()? {
            match record {
                Record::Key(record) => match (self.sizes.misfit(&record), &record.value) {
                    (Some(why), _) => drop(
                        self.left_out
                            .insert((record.database, record.key.into()), why),
                    ),
                    (None, Ok(value)) if !self.needs_all && !self.named.contains(&*record.key) => {
                        self.out.add_key(&record.key, record.expires_at_ms, value)?
                    }
                    _ => Writer::commands_for(record)?
                        .iter()
                        .for_each(|it| self.run(it)),
                },
                Record::Functions(code) => {
                    self.change_libraries(LibraryChange::Load(vec![code.into()]))
                }
                Record::ModuleData => drop(
                    self.left_out
                        .insert((u64::MAX, Vec::new()), "it is the data of a module".into()),
                ),
                Record::Empty => {}
            }
        }
        Ok(())
    }

    fn apply(&mut self, words: Args, database: &mut u64) -> anyhow::Result<()> {
        match Keyword::new(words[0]).as_str() {
            "flushall" => self.left_out.clear(),
            "flushdb" => self.left_out.retain(|it, _| it.0 != *database),
            "del" | "unlink" => words[1..]
                .iter()
                .for_each(|it| drop(self.left_out.remove(&(*database, it.to_vec())))),
            name => ensure!(
                name != "swapdb" && (*database == 0 || name != "move" && name != "copy"),
                "it moves keys between databases. Load it into Redis or Valkey, run SAVE, and restore that dump.rdb"
            ),
        }
        match effects::of(words, *database, self.sizes) {
            Ok(Effect::Nothing | Effect::Multi | Effect::Exec) => {}
            Ok(Effect::Select(selected)) => *database = selected,
            Ok(Effect::Clear(ranges)) => self.clear(&ranges),
            Ok(Effect::Libraries(change)) => self.change_libraries(change),
            Ok(Effect::Writes(writes)) => writes.iter().for_each(|it| self.run(&it.command)),
            Err(why) => self.leave_out(*database, suspects(words), &format!("{why:#}")),
        }
        Ok(())
    }

    /// What is made from a key that is left out is left out too.
    fn run(&mut self, command: &Command) {
        let keys = (!self.left_out.is_empty())
            .then(|| keys_of(command))
            .into_iter()
            .flatten();
        let mut earlier = keys.filter_map(|key| self.left_out.get(&(0, key)));
        let words = Vec::from_iter(command.each_word());
        let run = || {
            Some(format!(
                "{}: {}",
                words[0].escape_ascii(),
                self.scratch.run(&words).err()?
            ))
        };
        if let Some(why) = earlier.next().cloned().or_else(run) {
            self.leave_out(0, keys_of(command), &why);
        }
    }

    fn leave_out(&mut self, database: u64, keys: Vec<Vec<u8>>, why: &str) {
        for key in keys {
            self.left_out
                .entry((database, key))
                .or_insert_with(|| why.into());
        }
    }

    fn clear(&mut self, ranges: &[SlotRange]) {
        let is_doomed = |key: &[u8]| ranges.iter().any(|it| it.contains(Slot::of(key)));
        self.left_out.retain(|it, _| it.0 != 0 || !is_doomed(&it.1));
        for key in self.scratch.keys().iter().filter(|it| is_doomed(it)) {
            self.run(&Command::write("DEL", key));
        }
    }

    fn change_libraries(&mut self, change: LibraryChange) {
        if let LibraryChange::LoadOnly(_) = change {
            self.libraries.clear();
        }
        match change {
            LibraryChange::Delete(name) => drop(self.libraries.remove(&name)),
            // One that we cannot compile stays, so that the check of the file names it.
            LibraryChange::Load(codes) | LibraryChange::LoadOnly(codes) => {
                let named = |code: Vec<u8>| (name_of(&code).map_or(code.clone(), Vec::from), code);
                self.libraries.extend(codes.into_iter().map(named))
            }
        }
    }

    fn finish(mut self) -> anyhow::Result<(File, LeftOut)> {
        for key in self.scratch.keys() {
            if self.left_out.contains_key(&(0, key.clone())) {
                continue;
            }
            visit_released(&mut self.scratch, &key, |deadline, value| {
                Ok(self.out.add_key(&key, deadline, &value)?)
            })?;
        }
        self.out.write_all(&rdb::functions::records(
            self.libraries.values().map(Vec::as_slice),
        ))?;
        Ok((self.out.finish()?.0.into_inner()?, self.left_out))
    }
}

fn keys_of(command: &Command) -> Vec<Vec<u8>> {
    suspects(&Vec::from_iter(command.each_word()))
}

/// The keys of a command. One that we lack is taken to have its first argument as a key.
fn suspects(words: Args) -> Vec<Vec<u8>> {
    match scatterback_commands::Command::named(words[0]) {
        Some(known) if known.keys_in(words).next().is_some() => {
            known.keys_in(words).map(Vec::from).collect()
        }
        _ => vec![words.get(1).copied().unwrap_or_default().into()],
    }
}
