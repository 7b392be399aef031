//! A snapshot is a folder of *parts*, one for each range of slots that was taken by one command.
//!
//! A part is `slots-FIRST-LAST.rdb` and its manifest, `slots-FIRST-LAST.json`. The manifest is
//! written last, and a snapshot is whole only if its manifests name every slot exactly once.

use super::leftovers;
use anyhow::{Context, bail, ensure};
use scatterback_protocol::{Slot, SlotRange};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
    /// Parts with the same one show the same state of the cluster. There is none up to release 0.4.0, or if the feature
    /// level allowed no request across slots.
    #[serde(default)]
    pub cut: Option<String>,
    /// So many keys were left out, since an accepted loss may have torn them.
    #[serde(default)]
    pub withheld_keys: u64,
    /// So many slots may lack further keys, of which such a loss has left nothing.
    #[serde(default)]
    pub scarred_slots: u64,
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
            Ok(serde_json::from_slice(&fs::read(path)?)?)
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
                // The snapshot is whole, so other parts have the slots of an interrupted one.
                let is_used = |file: &PathBuf| {
                    let is_aside = has_extension(file, "json") || has_extension(file, "unfinished");
                    is_of_snapshot(file) && is_aside || sources.iter().any(|it| it.path == *file)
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

    /// The slots of a snapshot's part, as its name gives them.
    pub fn slots(&self) -> Option<SlotRange> {
        let name = self.path.file_name()?.to_str()?.strip_prefix(PREFIX)?;
        let (first, last) = name.split('.').next()?.split_once('-')?;
        let slot = |it: &str| Slot::try_from(it.parse::<u16>().ok()?).ok();
        let (first, last) = (slot(first)?, slot(last)?);
        (first <= last).then_some(SlotRange { first, last })
    }

    /// The path itself, a whole snapshot, or a folder's other RDB files.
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
        let is_rdb = |file: &PathBuf| has_extension(file, "rdb") && !file.is_dir();
        Ok(files.into_iter().filter(is_rdb).map(lone).collect())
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

/// Fails if parts of different cuts are among these files, each of which comes with the cut that it names itself.
///
/// The parts of one snapshot may be restored by several commands, so the manifests beside a part count too. Parts that
/// are kept apart are compared by the cluster, and one that names no cut cannot be compared at all.
pub fn check_cuts<'s>(
    files: impl Iterator<Item = (&'s Source, Option<String>)>,
) -> anyhow::Result<()> {
    // Each folder is a snapshot of its own. The files that were named one by one make another.
    let mut snapshots = BTreeMap::<Option<&Path>, BTreeMap<Option<String>, PathBuf>>::new();
    for (source @ Source { path, manifest }, cut) in files {
        ensure!(
            cut.is_some() || source.slots().is_none_or(|it| it == SlotRange::ALL),
            "{} is a part that names no cut, as those up to release 0.4.0 do, so with other parts it can hold half of a \
            request across slots. If no such request ran while they were taken, give --allow-mixed-cuts",
            path.display()
        );
        if let Some(manifest) = manifest {
            let cuts = snapshots.entry(path.parent()).or_default();
            cuts.insert(manifest.cut.clone(), path.clone());
        } else if cut.is_some() {
            let cuts = snapshots.entry(None).or_default();
            cuts.insert(cut, path.clone());
            let folder = path.with_file_name(".");
            for beside in Manifest::all_in(&folder).unwrap_or_default() {
                let part = part_path(&folder, beside.slots()?, "rdb");
                cuts.extend(is_of_snapshot(path).then_some((beside.cut, part)));
            }
        }
    }
    for cuts in snapshots.values() {
        if let [one, other, ..] = Vec::from_iter(cuts.values())[..] {
            bail!(
                "{} and {} are parts of different cuts, so together they can hold half of a request across slots. \
                Take all parts at the same time. If no such request ran between them, give --allow-mixed-cuts",
                one.display(),
                other.display()
            );
        }
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    fn passes(name: &str, cuts: &[Option<&str>]) -> bool {
        let source = |at| Source {
            path: Path::new(&format!("no-such-folder-{at}")).join(name),
            manifest: None,
        };
        let sources = Vec::from_iter((0..cuts.len()).map(source));
        check_cuts(
            sources
                .iter()
                .zip(cuts.iter().map(|it| it.map(String::from))),
        )
        .is_ok()
    }

    #[test]
    fn parts_must_name_one_cut_and_other_files_need_none() {
        assert!(passes("part.rdb", &[Some("first"), Some("first")]));
        assert!(!passes("part.rdb", &[Some("first"), Some("second")]));
        assert!(!passes("slots-00000-04999.rdb", &[None]));
        assert!(passes("slots-00000-16383.rdb", &[None]) && passes("dump.rdb", &[None, None]));
    }
}
