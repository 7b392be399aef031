//! A snapshot is a folder of *parts*, one for each range of slots that was taken by one command.
//!
//! A part is `slots-FIRST-LAST.rdb` and its manifest, `slots-FIRST-LAST.json`. The manifest is
//! written last, and a snapshot is whole only if its manifests name every slot exactly once.

use super::{append_only, leftovers};
use anyhow::{Context, bail, ensure};
use scatterback_protocol::{Slot, SlotRange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

const PREFIX: &str = "slots-";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub first_slot: u16,
    pub last_slot: u16,
    pub keys: u64,
    pub bytes: u64,
    /// The checksum with which the RDB file ends, in hexadecimal.
    pub crc64: String,
    /// Each slot shows an instant between these two times.
    pub began: String,
    pub ended: String,
    /// Parts with the same one hold no half of a request across slots. There is none if a part is the only one, or if
    /// the feature level allowed no such requests.
    #[serde(default)]
    pub cut: Option<String>,
    /// Some key was written together with a slot of another part.
    #[serde(default)]
    pub has_traded_beyond: bool,
}

/// An RDB file, with its manifest if it is a part of a snapshot.
pub struct Source {
    pub path: PathBuf,
    pub manifest: Option<Manifest>,
}

/// Where a part's file with this extension is.
pub fn part_path(folder: &Path, slots: SlotRange, extension: &str) -> PathBuf {
    let (first, last) = (slots.first.index(), slots.last.index());
    folder.join(format!("{PREFIX}{first:05}-{last:05}.{extension}"))
}

pub fn format_checksum(crc64: u64) -> String {
    format!("{crc64:016x}")
}

impl Manifest {
    pub fn slots(&self) -> anyhow::Result<SlotRange> {
        let (first, last) = (self.first_slot.try_into(), self.last_slot.try_into());
        match (first, last) {
            (Ok(first), Ok(last)) if first <= last => Ok(SlotRange { first, last }),
            _ => bail!("a manifest names slots that do not exist"),
        }
    }

    /// Makes the part count. Its RDB file must have been synced.
    pub fn write(&self, folder: &Path) -> anyhow::Result<()> {
        let unfinished = part_path(folder, self.slots()?, "unfinished");
        let mut file = File::create(&unfinished)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.sync_all()?;
        fs::rename(unfinished, part_path(folder, self.slots()?, "json"))?;
        Ok(File::open(folder)?.sync_all()?)
    }

    /// The manifests in a folder, in the order of their slots.
    pub fn all_in(folder: &Path) -> anyhow::Result<Vec<Manifest>> {
        let read = |path: &PathBuf| -> anyhow::Result<Manifest> {
            Ok(serde_json::from_slice(
                &scatterback_runtime::tls::read_text(path)?,
            )?)
        };
        let paths = files_in(folder)?;
        paths
            .iter()
            .filter(|path| is_of_snapshot(path) && has_extension(path, "json"))
            .map(|path| read(path).with_context(|| format!("{} is damaged", path.display())))
            .collect()
    }
}

impl Source {
    /// The files that these paths stand for. Each comes once, and nothing in a folder that may hold
    /// keys is passed over in silence.
    pub fn all_at(paths: &[PathBuf]) -> anyhow::Result<Vec<Source>> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for path in paths {
            let sources = Source::at(path)?;
            for source in &sources {
                leftovers::check_for_later_writes(&source.path)?;
            }
            if path.is_dir() {
                let mut used = Vec::from_iter(sources.iter().map(|it| it.path.clone()));
                for source in sources
                    .iter()
                    .filter(|it| append_only::is_manifest(&it.path))
                {
                    let log = append_only::Manifest::read(&source.path)?;
                    used.extend([log.files, log.history].concat());
                }
                // The snapshot is whole, so other parts have the slots of an interrupted one.
                let is_used = |file: &PathBuf| {
                    let is_aside = has_extension(file, "json") || has_extension(file, "unfinished");
                    is_of_snapshot(file) && is_aside || used.contains(file)
                };
                for file in files_in(path)?.iter().filter(|file| !is_used(file)) {
                    leftovers::check(file, paths)?;
                }
            }
            ensure!(
                !sources.is_empty(),
                "{} has no snapshot and no RDB file",
                path.display()
            );
            for source in sources {
                if seen.insert(fs::canonicalize(&source.path).unwrap_or(source.path.clone())) {
                    all.push(source);
                }
            }
        }
        Ok(all)
    }

    /// Refuses parts that may hold half of a trade. That includes parts which are named singly, since other machines
    /// may be loading the rest of their folder.
    pub fn check_cuts<'s>(sources: impl Iterator<Item = &'s Source>) -> anyhow::Result<()> {
        let parts = sources.filter(|it| is_of_snapshot(&it.path));
        for folder in BTreeSet::from_iter(parts.map(|it| it.path.with_file_name("."))) {
            // A file that is named singly may be all that is left of a damaged snapshot.
            let all = Manifest::all_in(&folder).unwrap_or_default();
            if all.iter().all(|it| it.cut == all[0].cut) {
                continue;
            }
            let why = format!(
                "the parts in {} were not taken together, so they may hold half of a request across slots",
                folder.components().as_path().display()
            );
            ensure!(
                !all.iter().any(|it| it.has_traded_beyond),
                "{why}. If no such request ran between them, or you accept that, give --allow-separate-parts"
            );
            // A key that was deleted or overwritten since its trade shows no sign of it.
            tracing::warn!("{why}, although no key shows a sign of one");
        }
        Ok(())
    }

    /// The path itself, a whole snapshot, or else a folder's append-only logs or RDB files.
    fn at(path: &Path) -> anyhow::Result<Vec<Source>> {
        let lone = |path| Source {
            path,
            manifest: None,
        };
        if !path.is_dir() {
            return Ok(vec![lone(path.into())]);
        }
        let files = files_in(path)?;
        if files.iter().any(|file| is_of_snapshot(file)) {
            return Source::of_snapshot(path)
                .with_context(|| format!("{} is not a whole snapshot", path.display()));
        }
        let all_with = |extension| {
            files
                .iter()
                .filter(move |it| has_extension(it, extension) && !it.is_dir())
        };
        let kinds =
            ["manifest", "rdb", "aof"].map(|it| Vec::from_iter(all_with(it).cloned().map(lone)));
        Ok(kinds
            .into_iter()
            .find(|it| !it.is_empty())
            .unwrap_or_default())
    }

    fn of_snapshot(folder: &Path) -> anyhow::Result<Vec<Source>> {
        let (mut sources, mut next) = (Vec::new(), 0);
        let missing = |first: usize, end: usize| {
            let slots = SlotRange {
                first: Slot::at(first),
                last: Slot::at(end - 1),
            };
            format!("no manifest names slots {slots}, so they were never finished")
        };
        for manifest in Manifest::all_in(folder)? {
            let slots = manifest.slots()?;
            ensure!(
                slots.first.index() >= next,
                "two parts have slot {}",
                slots.first
            );
            ensure!(
                slots.first.index() == next,
                missing(next, slots.first.index())
            );
            next = slots.last.index() + 1;
            sources.push(Source {
                path: part_path(folder, slots, "rdb"),
                manifest: Some(manifest),
            });
        }
        ensure!(
            next == SlotRange::ALL.count(),
            missing(next, SlotRange::ALL.count())
        );
        Ok(sources)
    }
}

fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries =
        fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let mut paths = entries
        .map(|it| Ok(it?.path()))
        .collect::<anyhow::Result<Vec<_>>>()?;
    paths.retain(|path| !is_of_file_manager(path));
    paths.sort();
    Ok(paths)
}

/// macOS and Windows leave these in the folders that they show or copy.
fn is_of_file_manager(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with("._") || matches!(&*name, ".DS_Store" | "Thumbs.db" | "desktop.ini")
}

fn is_of_snapshot(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    (name.strip_prefix(PREFIX)).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension()
        .is_some_and(|it| it.eq_ignore_ascii_case(extension))
}
