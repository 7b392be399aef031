//! `EVAL`, `FCALL` and their kin. A script's commands share the request's view, so they become one record.
//!
//! Whatever stops the whole request stops the script at once, where `pcall` cannot catch it: a key
//! that is not back yet, a limit, or a refusal. The view is then dropped, so the script has had no
//! effect, and a held one is run again from its start.

use crate::arguments::help;
use crate::arguments::{Args, Keyword, integer};
use crate::outcome::{Cause, Outcome, Stop, TOO_MUCH, error, refused};
use crate::request::Call;
use crate::script_cache::{Compiled, Origin, ScriptCache};
use crate::view::STEP_WORK;
use scatterback_datatypes::check_name;
use scatterback_lua::{Answer, Invocation, Script, Server};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::trade::{OTHER_SLOT, UNREPEATABLE};
use scatterback_spec::Command;
use scatterback_spec::Role;
use scatterback_spec::{Effect, Trait};

const NO_SCRIPT: &str = "NOSCRIPT No matching script.";
const NOT_CONFINED: &str = "ERR the script has had no effect, since it was wrongly taken to use only KEYS: please report this";

/// The codes by which a node or a proxy tells clients whether a request has had an effect, or makes
/// them send it again. A script has run when it returns, so it may not use them.
const RESERVED_CODES: [&str; 18] = [
    "ASK",
    "CLUSTERDOWN",
    "CONVOY",
    "CROSSSLOT",
    "EXECABORT",
    "FORGOTTEN",
    "INDOUBT",
    "LATE",
    "LOADING",
    "MASTERDOWN",
    "MOVED",
    "NOAUTH",
    "NOSCRIPT",
    "OOM",
    "READONLY",
    "TORN",
    "TRYAGAIN",
    "UNAVAILABLE",
];

/// The same for how the errors begin by which `ONCE` says that a request has not run.
const RESERVED_TEXTS: [&[u8]; 4] = [
    b"ERR sent-ms",
    b"ERR seq, acked and sent-ms",
    b"ERR this request was given up",
    b"ERR within ONCE",
];

/// Runs a script's commands.
struct Gateway<'c, 'a, 'log> {
    call: &'c mut Call<'a, 'log>,
    /// In order, the keys of a script that may use no others (rule: confined-scripts-keep-to-their-keys).
    declared: Option<Vec<&'c [u8]>>,
    may_write: bool,
    /// How much of the request's reply was written before the script began. Each command's reply is
    /// written after that, and taken back when the script has read it.
    replied: usize,
    /// How much of the work that the script has counted is charged to the view.
    charged: usize,
    /// The script has had a reply that may be different in another attempt.
    may_vary: bool,
    /// Why the script was ended.
    stop: Option<Stop>,
}

pub fn eval(call: &mut Call) -> Outcome {
    run_text(call, true)
}

pub fn eval_ro(call: &mut Call) -> Outcome {
    run_text(call, false)
}

pub fn evalsha(call: &mut Call) -> Outcome {
    run_cached(call, true)
}

pub fn evalsha_ro(call: &mut Call) -> Outcome {
    run_cached(call, false)
}

pub fn fcall(call: &mut Call) -> Outcome {
    run_function(call, true)
}

pub fn fcall_ro(call: &mut Call) -> Outcome {
    run_function(call, false)
}

pub fn script(call: &mut Call) -> Outcome {
    let cache = &mut call.scripts;
    match (
        Keyword::new(call.data.args[1]).as_str(),
        &call.data.args[2..],
    ) {
        ("load", [source]) => call.data.reply.bulk(
            ScriptCache::add(cache, source, Origin::Loaded, &mut call.data.keys)?
                .0
                .0,
        ),
        ("exists", digests @ [_, ..]) => {
            call.data.keys.charge(digests.len() * STEP_WORK)?;
            call.data.reply.array(digests.len());
            for digest in digests {
                call.data
                    .reply
                    .flag(cache.with(|it| it.get(digest))?.is_some());
            }
        }
        ("show", [digest]) => call.data.reply.bulk(
            &cache
                .with(|it| it.get(digest))?
                .ok_or(error(NO_SCRIPT))?
                .source,
        ),
        ("flush" | "kill", _) if call.role < Role::ReadWrite => {
            return Err(error(
                "NOPERM a read-only user has no permissions to run this 'script' command",
            ));
        }
        ("flush", mode) => {
            let is_mode = |it: &[u8]| matches!(Keyword::new(it).as_str(), "sync" | "async");
            if mode.len() > 1 || !mode.iter().all(|it| is_mode(it)) {
                return Err(error("ERR SCRIPT FLUSH only support SYNC|ASYNC option"));
            }
            cache.with(ScriptCache::flush)?;
            call.reply.ok();
        }
        ("kill", []) => {
            let long = call.jobs.as_mut();
            if !long.is_some_and(|(jobs, trades)| jobs.kill_scripts() | trades.kill_scripts()) {
                return Err(error("NOTBUSY No scripts in execution right now."));
            }
            call.reply.ok();
        }
        _ => return help(call.args, call.reply),
    }
    Ok(())
}

fn run_text(call: &mut Call, may_write: bool) -> Outcome {
    let lists = split_arguments(call.args)?;
    let (_, compiled) = ScriptCache::add(
        &mut call.scripts,
        call.data.args[1],
        Origin::Evaluated,
        &mut call.data.keys,
    )?;
    run_compiled(call, &compiled, lists, may_write)
}

fn run_compiled(call: &mut Call, it: &Compiled, lists: (Args, Args), may_write: bool) -> Outcome {
    // Only a proxy lets anything rest on that.
    let is_confined = call.is_ordered && it.is_confined();
    let may_write = may_write && !it.is_read_only;
    run(call, (&it.script, None), lists, (may_write, is_confined))
}

fn run_cached(call: &mut Call, may_write: bool) -> Outcome {
    // As in Valkey, a digest of the wrong length is the first error.
    if call.args[1].len() == 40 {
        split_arguments(call.args)?;
    }
    match call.scripts.with(|it| it.get(call.data.args[1]))? {
        Some(it) => run_compiled(call, &it, split_arguments(call.args)?, may_write),
        // This answer must not be kept as the request's, which is to be sent again with the text.
        None if call.first_sent_ms.is_some() => Err(refused(NO_SCRIPT)),
        None => Err(error(NO_SCRIPT)),
    }
}

fn run_function(call: &mut Call, may_write: bool) -> Outcome {
    // Its first key would decide where the receipt lies, and the next attempt may meet other code.
    if call.slot.is_none() && call.first_sent_ms.is_some() && !call.is_settling {
        // Every proxy and Rust client answers the first of these with a trade.
        return Err(refused(match call.is_no_hold {
            true => OTHER_SLOT,
            false => UNREPEATABLE,
        }));
    }
    let name = call.args[1];
    let (library, writes) = ScriptCache::function(&mut call.scripts, name, &mut call.data.keys)?;
    integer(call.args[2]).map_err(|_| error("ERR Bad number of keys provided"))?;
    let lists = split_arguments(call.args)?;
    if writes && !may_write {
        return Err(error(
            "ERR Can not execute a script with write flag using *_ro command.",
        ));
    }
    run(call, (&library, Some(name)), lists, (writes, false))
}

/// Into `KEYS` and `ARGV`.
fn split_arguments(args: Args<'_>) -> Outcome<(Args<'_>, Args<'_>)> {
    let count = usize::try_from(integer(args[2])?);
    let count = count.map_err(|_| error("ERR Number of keys can't be negative"))?;
    args[3..].split_at_checked(count).ok_or(error(
        "ERR Number of keys can't be greater than number of args",
    ))
}

/// If a `function` is named, the script is its library.
fn run(
    call: &mut Call,
    (script, function): (&Script, Option<&[u8]>),
    (keys, args): (Args, Args),
    (may_write, is_confined): (bool, bool),
) -> Outcome {
    let invocation = Invocation {
        function,
        keys,
        args,
        resp3: call.reply.resp3,
        seed: call.script_seed.unwrap_or(call.keys.fresh_number()),
        work_max: call.keys.work_left(),
        bytes_max: call.keys.bytes_max,
        deadline: call.keys.deadline,
    };
    call.script_seed = call.script_seed.map(|seed| seed.wrapping_add(1));
    let (mut sandbox, mut reply) = (call.sandbox.take().unwrap_or_default(), Vec::new());
    call.is_scripted = true;
    let mut gateway = Gateway {
        declared: is_confined.then(|| {
            let mut sorted = keys.to_vec();
            sorted.sort_unstable();
            sorted
        }),
        replied: call.reply.written().len(),
        may_write,
        call,
        charged: 0,
        may_vary: false,
        stop: None,
    };
    let (outcome, work) = sandbox.run(script, invocation, &mut gateway, &mut reply);
    let Gateway {
        replied,
        charged,
        stop,
        ..
    } = { gateway };
    (*call.sandbox, call.is_scripted) = (Some(sandbox), false);
    call.reply.rewind(replied);
    call.reply.resp3 = invocation.resp3;
    let paid = call.keys.charge(work.saturating_sub(charged));
    disown_reserved_code(&mut reply);
    let needs_trade =
        matches!(&stop, Some(Stop::Refused(why)) if why == UNREPEATABLE || why == OTHER_SLOT);
    match outcome {
        Ok(()) => paid.map(|()| call.reply.encoded(&reply)),
        // No attempt has got past this point, so the receipt lies where the rest of the request leads.
        Err(_) if call.is_settling && call.slot.is_none() && needs_trade => {
            paid.map(|()| call.reply.null())
        }
        Err(_) => Err(stop.unwrap_or(TOO_MUCH)),
    }
}

fn disown_reserved_code(reply: &mut Vec<u8>) {
    let Some(text) = reply.strip_prefix(b"-") else {
        return;
    };
    let code = text.split(u8::is_ascii_whitespace).next();
    if RESERVED_CODES.iter().any(|it| Some(it.as_bytes()) == code)
        || RESERVED_TEXTS.iter().any(|it| text.starts_with(it))
        || text.starts_with(scatterback_protocol::trade::FOREIGN_CHANNEL.as_bytes())
        || text.trim_ascii_end() == OTHER_SLOT.as_bytes()
    {
        reply.splice(1..1, *b"ERR ");
    }
}

impl Gateway<'_, '_, '_> {
    /// For each command within `ONCE` until the request has a slot. The first key decides where the
    /// receipt lies, or else the first channel, so all attempts must agree on those.
    fn keep_slot_repeatable(&mut self, command: &Command, has_key: bool) -> Outcome {
        let is_first_message = command.publishes() && self.call.publications.is_empty();
        if self.may_vary && (has_key || is_first_message) {
            return Err(refused(UNREPEATABLE));
        }
        self.may_vary |= !command.has(Trait::Constant);
        Ok(())
    }

    /// Where the proxy or the Rust client may be the sender, it can then send the request again as a trade.
    fn other_slot(&self) -> Stop {
        match self.call.first_sent_ms.is_some() || self.call.is_no_hold || !self.may_write {
            true => refused(OTHER_SLOT),
            false => error(OTHER_SLOT),
        }
    }

    /// An error is a reply for the script. Any other stop ends it.
    fn dispatch(&mut self, args: Args) -> Outcome {
        let command = Command::find(args).map_err(|_| match Command::exists(args) {
            true => error("ERR Wrong number of args calling command from script"),
            false => error("ERR Unknown command called from script"),
        })?;
        if !command.fits_transaction() || command.flags.contains(&"noscript") {
            return Err(error("ERR This Valkey command is not allowed from script"));
        }
        if command.writes && !self.may_write {
            return Err(error(
                "ERR Write commands are not allowed from read-only scripts.",
            ));
        }
        if command.role_needed(args) > Some(self.call.role) {
            return Err(error(
                "NOPERM the user has no permissions to run this command from a script",
            ));
        }
        if let Some(declared) = &self.declared
            && (command.publishes()
                || (command.keys_in(args)).any(|key| declared.binary_search(&key).is_err()))
        {
            return Err(refused(NOT_CONFINED));
        }
        let needed = match self.call.keys.is_across() {
            true => {
                (command.keys_in(args)).try_for_each(|it| check_name(&self.call.keys, it))?;
                // The keys that are only replaced are borrowed together at the end.
                if command.effect != Effect::Replaces || !command.is_blind(args) {
                    self.call.keys.borrow(command.keys_in(args))?;
                }
                self.call.slot
            }
            false if command.strays(args) => return Err(self.other_slot()),
            false => command.slot(args).map_err(|_| self.other_slot())?,
        };
        let is_once = self.call.names_no_key && self.call.first_sent_ms.is_some();
        let seeks_slot = is_once && self.call.slot.is_none();
        if seeks_slot {
            self.keep_slot_repeatable(command, needed.is_some())?;
        }
        match (self.call.slot, needed) {
            (None, Some(needed)) => return Err(Stop::Held(needed, Cause::NoSlot)),
            (Some(slot), Some(needed)) if needed != slot => {
                // It may have gone another way now that its message has a true count.
                let has_strayed = is_once && !self.call.publications.is_empty();
                return Err(if has_strayed {
                    refused(UNREPEATABLE)
                } else {
                    self.other_slot()
                });
            }
            _ => {}
        }
        let args = self.call.keys.keep_all(args)?;
        let published = self.call.publications.len();
        self.call.run(command, args)?;
        // This run only finds the slot, which must not depend on the number of subscribers.
        if seeks_slot && self.call.publications.len() > published {
            self.call.reply.rewind(self.replied);
            self.call.reply.integer(0);
        }
        self.call
            .stats
            .count(command, 0, &self.call.data.reply.written()[self.replied..]);
        Ok(())
    }
}

impl Server for Gateway<'_, '_, '_> {
    fn call(
        &mut self,
        command: &[&[u8]],
        resp3: bool,
        is_used: bool,
        work: usize,
    ) -> Option<Answer<'_>> {
        self.call.keys.charge(work - self.charged).ok()?;
        if let Err(stop) = self.call.keys.check_deadline() {
            self.stop = Some(stop);
            return None;
        }
        let work_left = self.call.keys.work_left();
        self.call.reply.rewind(self.replied);
        self.call.reply.resp3 = resp3;
        self.call.is_reply_used = is_used;
        let outcome = self.dispatch(command);
        let spent = work_left - self.call.keys.work_left();
        self.charged = work + spent;
        match outcome {
            _ if self.call.reply.overflowed() => return None,
            Ok(()) => {}
            Err(Stop::Error(text)) => self.call.reply.error(&text),
            Err(Stop::Held(..)) if Mutant::ScriptCatchesHold.is_on() => self.call.reply.null(),
            Err(stop) => {
                if matches!(stop, Stop::Held(_, Cause::NotReady)) {
                    Mark::ScriptHeld.hit();
                }
                self.stop = Some(stop);
                return None;
            }
        }
        Some(Answer {
            reply: &self.call.reply.written()[self.replied..],
            work: spent,
        })
    }

    fn permits(&self, args: &[&[u8]]) -> Option<bool> {
        let command = Command::find(args).ok()?;
        Some(command.role_needed(args) <= Some(self.call.role))
    }
}
