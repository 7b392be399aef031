//! `FUNCTION`. Libraries belong to the whole cluster, so any node takes this command, and a change is
//! answered once all nodes have it. `FCALL` is with the scripts.

mod edit;
mod library;

pub use edit::Edit;

use crate::arguments::{Args, Keyword, excerpt, help, unknown_subcommand};
use crate::definitions::{self, Change, require_current};
use crate::glob;
use crate::outcome::{NO_MAP, Outcome, Stop, TOO_MUCH, error, error_from};
use crate::reply::Reply;
use crate::request::Request;
use edit::Policy;
use library::WORK_MAX;
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Library};
use scatterback_rdb as rdb;
use scatterback_spec::Role;
use scatterback_spec::subcommand;

const SUBCOMMANDS: &[(&str, i8)] = &[
    ("delete", 3),
    ("dump", 2),
    ("flush", -2),
    ("help", 2),
    ("kill", 2),
    ("list", -2),
    ("load", -3),
    ("restore", -3),
    ("stats", 2),
];

pub fn function(request: &mut Request) -> Outcome {
    definitions::change(request, parse)
}

fn parse(request: &mut Request, args: Args) -> Outcome<Option<Change>> {
    let edit = match subcommand(args, SUBCOMMANDS)? {
        "help" => return help(args, request.reply).map(|()| None),
        name @ ("dump" | "list" | "stats") => {
            return describe(request, name, &args[2..]).map(|()| None);
        }
        _ if request.session.role < Some(Role::ReadWrite) => {
            return Err(error(
                "NOPERM a read-only user has no permissions to run this 'function' command",
            ));
        }
        "kill" if request.shared.jobs.kill_scripts() => {
            request.reply.ok();
            return Ok(None);
        }
        "kill" => return Err(error("NOTBUSY No scripts in execution right now.")),
        name => parse_edit(name, args, &mut request.tally.work)?,
    };
    Ok(Some(Change::Libraries(edit)))
}

/// What a library counts for against the limit, or the error that loading it would get.
pub fn measure(code: &[u8]) -> Result<usize, String> {
    inspect(code).map(|it| it.bytes())
}

/// Its name, or that error.
pub fn name_of(code: &[u8]) -> Result<String, String> {
    inspect(code).map(|it| it.name)
}

fn inspect(code: &[u8]) -> Result<scatterback_protocol::functions::Library, String> {
    match library::read_all(&[code], &mut 0) {
        Ok(mut libraries) => Ok(libraries.remove(0)),
        Err(Stop::Error(why)) => Err(why.into()),
        Err(_) => unreachable!("it uses no keys"),
    }
}

fn parse_edit(name: &str, args: Args, work: &mut usize) -> Outcome<Edit> {
    let is = |word: &[u8], name| Keyword::new(word).as_str() == name;
    match (name, &args[2..]) {
        ("delete", [name]) => Ok(Edit::Delete(name.to_vec())),
        ("flush", [mode]) if !is(mode, "sync") && !is(mode, "async") => {
            Err(error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option"))
        }
        ("flush", [] | [_]) => Ok(Edit::Restore(Vec::new(), Policy::Flush)),
        ("load", [options @ .., code]) => {
            if let Some(unknown) = options.iter().find(|it| !is(it, "replace")) {
                return Err(error_from(format!(
                    "ERR Unknown option given: {}",
                    excerpt(unknown)
                )));
            }
            let policy = if options.is_empty() {
                Policy::Append
            } else {
                Policy::Replace
            };
            Ok(Edit::Load(
                library::read_all(&[code], work)?.remove(0),
                policy,
            ))
        }
        ("restore", [payload, options @ ..]) if options.len() < 2 => {
            let policy = match Keyword::new(options.first().copied().unwrap_or(b"append")).as_str()
            {
                "append" => Policy::Append,
                "replace" => Policy::Replace,
                "flush" => Policy::Flush,
                _ => {
                    return Err(error(
                        "ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.",
                    ));
                }
            };
            *work += payload.len();
            let codes = rdb::functions::restore(payload, &mut (2 * FUNCTIONS_BYTES_MAX));
            let codes = codes.map_err(|why| match why {
                rdb::Error::BadFooter => error("ERR DUMP payload version or checksum are wrong"),
                rdb::Error::TooLarge => library::too_large(),
                _ => error("ERR given type is not a function"),
            })?;
            Ok(Edit::Restore(library::read_all(&codes, work)?, policy))
        }
        _ => Err(unknown_subcommand(args)),
    }
}

fn describe(request: &mut Request, name: &str, options: Args) -> Outcome {
    if name != "stats" {
        require_current(request)?;
    }
    let all = &request.host.map().ok_or(NO_MAP)?.definitions;
    let (libraries, reply) = (&all.libraries, &mut *request.reply);
    request.tally.work += 4 * all.functions_bytes();
    match name {
        "dump" => reply.bulk(rdb::functions::dump(
            libraries.iter().map(|it| &it.code[..]),
        )),
        "list" => request.tally.work += list(reply, libraries, options)?,
        _ => {
            reply.map(2);
            reply.field("running_script").null();
            reply.field("engines").map(1);
            reply.field("LUA").map(2);
            reply.field("libraries_count").integer(libraries.len());
            let count: usize = libraries.iter().map(|it| it.functions.len()).sum();
            reply.field("functions_count").integer(count);
        }
    }
    Ok(())
}

/// Returns the work of matching the pattern.
fn list(reply: &mut Reply, libraries: &[Library], mut options: Args) -> Outcome<usize> {
    let (mut pattern, mut with_code) = (None, false);
    while let Some(option) = options.split_off_first() {
        match Keyword::new(option).as_str() {
            "withcode" if !with_code => with_code = true,
            "libraryname" if pattern.is_none() => {
                pattern = Some(
                    *options
                        .split_off_first()
                        .ok_or(error("ERR library name argument was not given"))?,
                );
            }
            _ => {
                return Err(error_from(format!(
                    "ERR Unknown argument {}",
                    excerpt(option)
                )));
            }
        }
    }
    let pattern = pattern.unwrap_or(b"*").to_ascii_lowercase();
    let (mut budget, mut found) = (glob::Budget::new(WORK_MAX), Vec::new());
    for library in libraries {
        let is_match = budget.matches(&pattern, library.name.to_ascii_lowercase().as_bytes());
        found.extend(is_match.ok_or(TOO_MUCH)?.then_some(library));
    }
    reply.array(found.len());
    for library in found {
        reply.map(3 + usize::from(with_code));
        reply.field("library_name").bulk(&library.name);
        reply.field("engine").bulk("LUA");
        reply.field("functions").array(library.functions.len());
        for function in &library.functions {
            reply.map(3);
            reply.field("name").bulk(&function.name);
            reply
                .field("description")
                .optional(function.description.as_deref());
            reply.field("flags").set(function.flags.len());
            function.flags.iter().for_each(|it| reply.status(it));
        }
        if with_code {
            reply.field("library_code").bulk(&library.code);
        }
    }
    Ok(budget.spent())
}
