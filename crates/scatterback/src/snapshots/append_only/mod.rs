//! The append-only logs of Redis and Valkey. A log is replayed here into an RDB file, which is then checked and loaded
//! like any other.
//!
//! A log is one file, or a folder with a *manifest* that lists its files. Each file has commands, or an RDB file,
//! or first that and then commands.

mod replay;

pub use replay::{LeftOut, replay};

use crate::following::effects;
use anyhow::{Context, bail, ensure};
use scatterback_rdb::file::{FileError, FileReader, preamble_length};
use scatterback_resp::frames::Scanner;
use scatterback_resp::parser::Parser;
use scatterback_resp::words::Args;
use std::path::{Path, PathBuf};

/// One file of a log.
pub struct Part<'f> {
    path: &'f Path,
    rdb: &'f [u8],
    commands: &'f [u8],
}

#[derive(Default)]
pub struct Manifest {
    /// In the order of their writes.
    pub files: Vec<PathBuf>,
    /// These have been rewritten, and may not have been deleted yet.
    pub history: Vec<PathBuf>,
}

pub fn is_manifest(path: &Path) -> bool {
    path.extension()
        .is_some_and(|it| it.eq_ignore_ascii_case("manifest"))
}

pub fn begins_with_commands(bytes: &[u8]) -> bool {
    matches!(bytes, [b'*', b'1'..=b'9', b'\r' | b'\n' | b'0'..=b'9', ..])
        || bytes.starts_with(b"#TS:")
}

/// Whether a file is a log of its own, and no plain RDB file.
pub fn is_log(path: &Path, bytes: &[u8]) -> bool {
    match Part::of(path, bytes) {
        Part {
            rdb: [],
            commands: [],
            ..
        } => path.extension().is_some_and(|it| it == "aof"),
        Part {
            rdb: [], commands, ..
        } => begins_with_commands(commands),
        Part { commands, .. } => matches!(commands, [b'*' | b'#', ..]),
    }
}

impl Manifest {
    pub fn read(path: &Path) -> anyhow::Result<Manifest> {
        let (text, mut manifest) = (
            scatterback_runtime::tls::read_text(path)?,
            Manifest::default(),
        );
        for (number, line) in (1..).zip(text.split(|&it| it == b'\n').map(<[u8]>::trim_ascii)) {
            if matches!(line, [] | [b'#', ..]) {
                continue;
            }
            match Manifest::read_line(line) {
                Some((name, b'b')) => manifest.files.insert(0, path.with_file_name(name)),
                Some((name, b'i')) => manifest.files.push(path.with_file_name(name)),
                Some((name, b'h')) => manifest.history.push(path.with_file_name(name)),
                _ => bail!("line {number} of {path:?} is damaged"),
            }
        }
        ensure!(!manifest.files.is_empty(), "{path:?} lists no file");
        Ok(manifest)
    }

    /// A file's name and type. The words are quoted as those of a typed command.
    fn read_line(line: &[u8]) -> Option<(String, u8)> {
        let (mut line, mut parser) = ([line, b"\n"].concat(), Parser::default());
        parser.parse(&mut line).ok()?;
        let words = Vec::from_iter(parser.arguments().iter().map(|it| &line[it.clone()]));
        let value =
            |name: &[u8]| Some(words.as_chunks::<2>().0.iter().find(|it| it[0] == name)?[1]);
        let name = str::from_utf8(value(b"file")?)
            .ok()
            .filter(|it| !it.contains('/'))?;
        Some((name.into(), *value(b"type")?.first()?))
    }
}

impl<'f> Part<'f> {
    pub fn of(path: &'f Path, bytes: &'f [u8]) -> Part<'f> {
        let length = match FileReader::new(bytes).and_then(|it| it.verify()) {
            Ok(_) => bytes.len(),
            Err(FileError::NotRdb) => 0,
            Err(_) => preamble_length(bytes).unwrap_or(bytes.len()),
        };
        let (rdb, commands) = bytes.split_at(length);
        Part {
            path,
            rdb,
            commands,
        }
    }

    /// A crash may leave half of a command or a transaction at the end of the last file. Redis drops that too.
    fn trim(&mut self, is_last: bool) -> anyhow::Result<()> {
        let (mut whole, mut is_in_transaction) = (0, false);
        self.each_command(|words, end| {
            is_in_transaction |= words[0].eq_ignore_ascii_case(b"MULTI");
            is_in_transaction &= !words[0].eq_ignore_ascii_case(b"EXEC");
            whole = if is_in_transaction { whole } else { end };
            Ok(())
        })?;
        let (path, dropped) = (self.path, self.commands.len() - whole);
        if dropped > 0 {
            ensure!(
                is_last,
                "{path:?} is cut short, and is not the last file of its log"
            );
            eprintln!(
                "{path:?} ends with {dropped} bytes of an unfinished write, which are left out."
            );
        }
        self.commands = &self.commands[..whole];
        Ok(())
    }

    /// Gives each whole command, and where it ends.
    fn each_command(
        &self,
        mut visit: impl FnMut(Args, usize) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut done = 0;
        loop {
            let (rest, at) = (&self.commands[done..], self.rdb.len() + done);
            let damaged = || {
                format!(
                    "{:?} is damaged after byte {at}; `valkey-check-aof --fix` would cut it there",
                    self.path
                )
            };
            let length = match rest {
                [] => None,
                [b'#', ..] => rest.iter().position(|&it| it == b'\n').map(|it| it + 1),
                // A text editor or a transfer may have changed the ends of its lines.
                [b'*', count @ ..]
                    if count
                        .iter()
                        .find(|it| !it.is_ascii_digit())
                        .is_none_or(|&it| it == b'\r') =>
                {
                    Scanner::default()
                        .scan(rest, 1)
                        .ok()
                        .with_context(damaged)?
                }
                _ => bail!(damaged()),
            };
            let Some(length) = length else {
                return Ok(());
            };
            done += length;
            if rest[0] == b'*' {
                visit(
                    &effects::words(&rest[..length]).ok().with_context(damaged)?,
                    done,
                )?;
            }
        }
    }
}
