//! Judges what lies beside the files that `restore` loads. Whatever may hold keys stops the restore,
//! since nobody can tell whether it is newer, older or another shard. The rest is named.

use super::append_only::begins_with_commands;
use anyhow::{Context, bail, ensure};
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

const ADVICE: &str = "Give each file that you want as an argument, or move this away";

/// `named` are the paths on the command line.
pub fn check(path: &Path, named: &[PathBuf]) -> anyhow::Result<()> {
    let real = fs::canonicalize(path).with_context(|| format!("cannot read {path:?}"))?;
    let is_named = |it: &PathBuf| fs::canonicalize(it).is_ok_and(|it| it == real);
    if named.iter().any(is_named) {
        return Ok(());
    }
    if path.is_dir() {
        let is_empty = fs::read_dir(path).is_ok_and(|mut it| it.next().is_none());
        ensure!(
            is_empty || path.ends_with("lost+found"),
            "{path:?} is a folder within a folder, and may hold more keys. {ADVICE}"
        );
    } else {
        ensure!(path.is_file(), "{path:?} is no plain file. {ADVICE}");
        let mut start = Vec::new();
        let read = File::open(path).and_then(|it| it.take(4096).read_to_end(&mut start));
        read.with_context(|| format!("cannot read {path:?}"))?;
        let begins = |with: &[&str]| with.iter().any(|it| start.starts_with(it.as_bytes()));
        let is_text = !start.iter().any(|&it| it < b'\t');
        if is_append_only(path) || begins_with_commands(&start) {
            bail!(
                "{path:?} is an append-only log, which may have later writes than the files beside it. {ADVICE}"
            );
        } else if begins(&["REDIS0", "VALKEY0"]) {
            bail!("{path:?} is an RDB file, but may be an old or unfinished copy. {ADVICE}");
        }
        ensure!(
            is_text,
            "{path:?} is neither an RDB file nor text, and may be a packed one. {ADVICE}"
        );
    }
    eprintln!("{path:?} is not loaded, since it is no RDB file.");
    Ok(())
}

/// Each file of an append-only log, such as `NAME.NUMBER.base.rdb`, looks whole.
pub fn check_for_later_writes(file: &Path) -> anyhow::Result<()> {
    let real = fs::canonicalize(file).unwrap_or(file.into());
    let is_part = [".base.rdb", ".base.aof", ".incr.aof"]
        .iter()
        .any(|it| name_of(&real).ends_with(it));
    if let Some(folder) = real.parent().filter(|_| is_part) {
        let mut paths = fs::read_dir(folder)?.flatten().map(|it| it.path());
        if let Some(rest) = paths.find(|it| is_append_only(it) && *it != real) {
            bail!(
                "{real:?} and {rest:?} are parts of one append-only log. Give its whole folder, with its manifest"
            );
        }
    }
    Ok(())
}

fn is_append_only(path: &Path) -> bool {
    let name = name_of(path);
    name.ends_with(".aof") || name.ends_with(".base.rdb") || name.ends_with(".aof.manifest")
}

fn name_of(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default();
    name.to_string_lossy().to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::super::manifest::Source;
    use std::fs;

    /// How many files would be loaded from a folder with `a.rdb` and these.
    fn sources(files: &[(&str, &str)], named: &[&str]) -> Result<usize, String> {
        let dir = tempfile::tempdir().unwrap();
        for (name, contents) in [("a.rdb", "REDIS0011")].iter().chain(files) {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        let named = Vec::from_iter(named.iter().map(|it| dir.path().join(it)));
        let sources = Source::all_at(&named);
        sources.map(|it| it.len()).map_err(|it| format!("{it:#}"))
    }

    #[test]
    fn a_folder_is_loaded_whole_or_refused_with_the_name_of_the_file() {
        let harmless = [("B.RDB", "REDIS0011"), ("nodes.conf", "vars 1\n")];
        assert_eq!(sources(&harmless, &[""]), Ok(2));
        for (name, contents) in [
            ("shard2/dump.rdb", "REDIS0011"),
            ("dump.rdb.bak", "REDIS0011"),
            ("dump", "VALKEY080"),
            ("more.txt", "*4\r\n$4\r\nHSET\r\n"),
            ("b.rdb.gz", "\x1f\x0b\x08\0"),
            ("log", "*2\r\n$6\r\nSELECT\r\n"),
            ("appendonly.aof.manifest", "file"),
        ] {
            let why = sources(&[(name, contents)], &[""]).unwrap_err();
            assert!(why.contains(name.split('/').next().unwrap()), "{why}");
        }
        let shard = [("shard2/dump.rdb", "REDIS0011")];
        assert_eq!(sources(&shard, &["", "shard2"]), Ok(2));
    }

    #[test]
    fn what_a_file_manager_or_an_author_leaves_behind_changes_nothing() {
        for file in [
            (".DS_Store", "\0\0\0\x01Bud1"),
            ("._a.rdb", "\0\x05\x16\x07"),
            ("._slots-00000-16383.json", "\0\x05\x16\x07"),
            ("Thumbs.db", "\x01"),
            ("slots-notes.txt", "by shard"),
        ] {
            assert_eq!(sources(&[file], &[""]), Ok(1), "{file:?}");
        }
    }

    /// The part was taken again in another range, as a whole snapshot's manifests prove.
    #[test]
    fn an_interrupted_part_counts_only_if_the_snapshot_lacks_its_slots() {
        let manifest = r#"{"first_slot": 0, "last_slot": 16383, "keys": 0, "bytes": 9,
            "crc64": "", "began": "", "ended": ""}"#;
        let dir = tempfile::tempdir().unwrap();
        let write = |name, contents| fs::write(dir.path().join(name), contents).unwrap();
        let count = || Source::all_at(&[dir.path().into()]).map(|it| it.len()).ok();
        write("slots-00000-00099.unfinished", "REDIS0011");
        assert_eq!(count(), None);
        write("slots-00000-16383.rdb", "REDIS0011");
        write("slots-00000-16383.json", manifest);
        assert_eq!(count(), Some(1));
    }

    #[test]
    fn a_file_that_is_named_beside_its_folder_is_loaded_once() {
        assert_eq!(sources(&[], &["", "a.rdb"]), Ok(1));
    }

    #[test]
    fn the_base_of_an_append_only_log_is_refused_even_by_name() {
        let files = [("x.1.base.rdb", "REDIS0011"), ("x.1.incr.aof", "*2\r\n")];
        let why = sources(&files, &["x.1.base.rdb"]).unwrap_err();
        assert!(why.contains("x.1.incr.aof"), "{why}");
        assert_eq!(sources(&files[..1], &["x.1.base.rdb"]), Ok(1));
    }
}
