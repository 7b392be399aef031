//! The scripts that this node has compiled, by their digests.
//!
//! It is only a cache, as in Redis: it is not saved, and does not follow a slot to another node. A
//! client that gets `-NOSCRIPT` sends the text again. It also has the functions of the map, whose
//! libraries it compiles when they are first called.

use crate::jobs::Reach;
use crate::outcome::{NO_MAP, Outcome, TOO_MUCH, error, error_from};
use crate::view::View;
use scatterback_lua::{CompileError, Digest, Script};
use scatterback_protocol::definitions::Definitions;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

/// For the scripts of each [`Origin`]. Beyond it, the oldest are dropped.
const BYTES_MAX: usize = 16 << 20;
const OVERHEAD_BYTES: usize = 1024;

#[derive(Default)]
pub struct ScriptCache {
    scripts: BTreeMap<Digest, (Arc<Compiled>, Origin)>,
    /// For each origin, its scripts from the oldest on, with their sizes. A script that has changed
    /// its origin is in both.
    queues: [VecDeque<(Digest, usize)>; 2],
    bytes: [usize; 2],
    /// None while this node has no current map.
    functions: Option<Arc<FunctionIndex>>,
}

struct FunctionIndex {
    all: Arc<Definitions>,
    /// For each name in lower case, the position of its library, and whether it may write.
    by_name: BTreeMap<Vec<u8>, (usize, bool)>,
    compiled: Vec<OnceLock<Script>>,
}

/// A client that makes up a new script for every `EVAL` must not push out those that were loaded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Evaluated,
    Loaded,
}

pub struct Compiled {
    pub source: Vec<u8>,
    pub script: Script,
    /// Its first line has the flag `no-writes`.
    pub is_read_only: bool,
    may_write: bool,
    is_confined: OnceLock<bool>,
}

impl Compiled {
    /// Whether a proxy takes it to use only its declared keys.
    pub fn is_confined(&self) -> bool {
        *(self.is_confined).get_or_init(|| scatterback_lua::is_confined(&self.source))
    }
}

impl ScriptCache {
    pub fn get(&self, digest: &[u8]) -> Option<Arc<Compiled>> {
        Some(self.scripts.get(&Digest::parse(digest)?)?.0.clone())
    }

    /// Whether an `EVAL` or `EVALSHA` with this first argument may write, as far as that shows without a run.
    pub fn may_write(&self, argument: &[u8], is_digest: bool) -> bool {
        match is_digest {
            true => self.get(argument).is_none_or(|it| it.may_write),
            false => scatterback_lua::may_run_commands(argument),
        }
    }

    /// Compiles a script unless it is here already, and charges that to the request.
    pub fn add(
        cache: &mut Reach<ScriptCache>,
        source: &[u8],
        origin: Origin,
        keys: &mut View,
    ) -> Outcome<(Digest, Arc<Compiled>)> {
        keys.charge(Digest::work(source.len()))?;
        let digest = Digest::of(source);
        let compiled = match cache.with(|it| it.scripts.get(&digest).cloned())? {
            Some((known, since)) if since >= origin => return Ok((digest, known)),
            Some((known, _)) => known,
            None => Arc::new(compile(source, keys)?),
        };
        cache.with(|it| it.insert(digest, compiled.clone(), origin))?;
        Ok((digest, compiled))
    }

    fn insert(&mut self, digest: Digest, compiled: Arc<Compiled>, origin: Origin) {
        let (queue, total) = (
            &mut self.queues[origin as usize],
            &mut self.bytes[origin as usize],
        );
        let bytes = OVERHEAD_BYTES + compiled.source.len() + 2 * compiled.script.footprint();
        *total += bytes;
        while let Some((oldest, bytes)) = queue.pop_front_if(|_| *total > BYTES_MAX) {
            *total -= bytes;
            if self.scripts.get(&oldest).is_some_and(|it| it.1 == origin) {
                self.scripts.remove(&oldest);
            }
        }
        queue.push_back((digest, bytes));
        self.scripts.insert(digest, (compiled, origin));
    }

    pub fn set_functions(&mut self, functions: Option<Arc<Definitions>>) {
        self.functions = functions.map(|all| {
            let mut by_name = BTreeMap::new();
            for (position, library) in all.libraries.iter().enumerate() {
                for function in &library.functions {
                    let may_write = !function.flags.iter().any(|it| it == "no-writes");
                    by_name.insert(
                        function.name.to_ascii_lowercase().into(),
                        (position, may_write),
                    );
                }
            }
            let compiled = vec![OnceLock::new(); all.libraries.len()];
            Arc::new(FunctionIndex {
                all,
                by_name,
                compiled,
            })
        });
    }

    /// The library that has this function, and whether the function may write.
    pub fn function(
        cache: &mut Reach<ScriptCache>,
        name: &[u8],
        keys: &mut View,
    ) -> Outcome<(Script, bool)> {
        keys.charge(2 * name.len())?;
        let index = cache.with(|it| it.functions.clone())?.ok_or(NO_MAP)?;
        let found = index.by_name.get(&name.to_ascii_lowercase());
        let &(position, may_write) = found.ok_or(error("ERR Function not found"))?;
        if let Some(script) = index.compiled[position].get() {
            return Ok((script.clone(), may_write));
        }
        let code = &index.all.libraries[position].code;
        let (script, work) = Script::compile_library(code, keys.work_left(), keys.deadline);
        keys.charge(work)?;
        // It has been compiled when it was loaded, so only a limit can have stopped that now.
        let script = script.map_err(|_| TOO_MUCH)?;
        Ok((
            index.compiled[position].get_or_init(|| script).clone(),
            may_write,
        ))
    }

    /// Returns the scripts that it had, which may be slow to drop. The functions stay.
    pub fn flush(&mut self) -> ScriptCache {
        let mut old = std::mem::take(self);
        self.functions = old.functions.take();
        old
    }

    pub fn len(&self) -> usize {
        self.scripts.len()
    }

    pub fn footprint(&self) -> usize {
        self.bytes.iter().sum()
    }
}

fn compile(source: &[u8], keys: &mut View) -> Outcome<Compiled> {
    let (is_read_only, body) = match source.strip_prefix(b"#!") {
        None => (false, source),
        Some(rest) => {
            let end = rest.iter().take(1024).position(|&byte| byte == b'\n');
            let (line, body) = rest.split_at(end.ok_or(error("ERR Invalid script shebang"))?);
            (forbids_writes(&String::from_utf8_lossy(line))?, body)
        }
    };
    let (script, work) = Script::compile(body, keys.work_left(), keys.deadline);
    keys.charge(work)?;
    Ok(Compiled {
        source: source.to_vec(),
        is_read_only,
        is_confined: OnceLock::new(),
        may_write: !is_read_only && scatterback_lua::may_run_commands(body),
        script: script.map_err(|error| match error {
            CompileError::Syntax(why) => {
                error_from(format!("ERR Error compiling script (new function): {why}"))
            }
            CompileError::Halt(_) => TOO_MUCH,
        })?,
    })
}

/// Reads a line such as `lua flags=no-writes,allow-oom`. The other flags change nothing here.
fn forbids_writes(shebang: &str) -> Outcome<bool> {
    let (mut words, mut is_read_only) = (shebang.split_whitespace(), false);
    let engine = words.next().unwrap_or_default();
    if !engine.eq_ignore_ascii_case("lua") {
        return Err(error_from(format!(
            "ERR Could not find scripting engine '{engine}'"
        )));
    }
    for option in words {
        let Some(flags) = option.strip_prefix("flags=") else {
            return Err(error_from(format!(
                "ERR Unknown lua shebang option: {option}"
            )));
        };
        for flag in flags.split_terminator(',') {
            match flag {
                "no-writes" => is_read_only = true,
                "allow-oom" | "allow-stale" | "no-cluster" | "allow-cross-slot-keys" => {}
                _ => {
                    return Err(error_from(format!(
                        "ERR Unexpected flag in script shebang: {flag}"
                    )));
                }
            }
        }
    }
    Ok(is_read_only)
}
