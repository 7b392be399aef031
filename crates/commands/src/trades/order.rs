//! `ACROSS home-slot [ROAMING] [JOINING] [WATCHED key token ...] [RESUMED] CALL command ... | EXEC [count command ...] ...`
//!
//! After `ROAMING`, its sender may be told to use another home. After `JOINING`, it waits for a [convoy](super::convoy).
//! `RESUMED` is for a blocking command that has found nothing before, and so passes over keys of other types.
//! All that follows the slot may also come as `PACKED strings`, one argument in which each word is encoded.

use crate::arguments::{Args, Keyword, integer};
use crate::families::transactions::queued_unwatch;
use crate::jobs::Series;
use crate::outcome::{Outcome, SYNTAX, Stop, refused};
use crate::request::Call;
use bumpalo::Bump;
use scatterback_protocol::Slot;
use scatterback_resp::frames;
use scatterback_spec::Command;
use scatterback_spec::Role;
use std::collections::BTreeSet;

/// What a trade is to do.
pub struct Order<'a> {
    pub home: Slot,
    /// A token is the key's mark, and in its lowest bit whether the key existed.
    pub watched: Vec<(&'a [u8], u64)>,
    pub commands: Vec<(&'static Command, Args<'a>)>,
    is_transaction: bool,
    is_resumed: bool,
    is_roaming: bool,
    is_joining: bool,
}

/// What its home needs to know of an order, which it would take too long to parse there.
#[derive(Clone, Copy, Default)]
pub struct Needs {
    pub may_write: bool,
    /// False if it only replaces keys, or asks whether they exist.
    pub strings: bool,
    pub has_script: bool,
    pub keys: usize,
    pub is_roaming: bool,
    pub is_joining: bool,
}

impl Needs {
    /// Those of a convoy that has both.
    pub fn and(self, other: Needs) -> Needs {
        Needs {
            may_write: self.may_write || other.may_write,
            strings: self.strings || other.strings,
            keys: self.keys + other.keys,
            ..Needs::default()
        }
    }
}

pub fn home_of(args: Args) -> Outcome<Slot> {
    let number = u16::try_from(integer(args[1])?).ok();
    number.and_then(|it| it.try_into().ok()).ok_or(SYNTAX)
}

/// What [`Order::parse`] costs at most.
pub fn parsing_work(args: Args) -> usize {
    match *args {
        // One of many short words is then parsed by a job.
        [_, _, word, packed] if Keyword::new(word).as_str() == "packed" => 8 * packed.len(),
        _ => 64 * args.len(),
    }
}

impl<'a> Order<'a> {
    pub fn parse(args: Args<'a>, role: Option<Role>, arena: &'a Bump) -> Outcome<Order<'a>> {
        let home = home_of(args)?;
        let (mut rest, mut watched, mut all) = (&args[2..], Vec::new(), Vec::new());
        if let [word, packed] = *rest
            && Keyword::new(word).as_str() == "packed"
        {
            let (mut words, mut bytes) = (Vec::new(), 0);
            for frame in frames::replies(packed) {
                words.push(frames::string(frame).ok_or(SYNTAX)?);
                bytes += frame.len();
            }
            (bytes == packed.len()).then_some(()).ok_or(SYNTAX)?;
            rest = arena.alloc_slice_copy(&words);
        }
        let [mut is_resumed, mut is_roaming, mut is_joining] = [false; 3];
        let is_transaction = loop {
            match (
                Keyword::new(rest.split_off_first().ok_or(SYNTAX)?).as_str(),
                rest,
            ) {
                ("watched", [key, token, more @ ..]) => {
                    watched.push((*key, integer(token)? as u64));
                    rest = more;
                }
                ("resumed", _) => is_resumed = true,
                ("roaming", _) => is_roaming = true,
                ("joining", _) => is_joining = true,
                ("call", [_, ..]) => break false,
                ("exec", _) => break true,
                _ => return Err(SYNTAX),
            }
        };
        while is_transaction && let Some(count) = rest.split_off_first() {
            let count = usize::try_from(integer(count)?).ok().filter(|&it| it > 0);
            all.push(count.and_then(|it| rest.split_off(..it)).ok_or(SYNTAX)?);
        }
        all.extend((!is_transaction).then_some(rest));
        let find = |args| match Command::find(args)? {
            it if is_transaction && it.name().as_str() == "unwatch" => {
                Ok((queued_unwatch()?, args))
            }
            it if !it.fits_transaction() => Err(refused("ERR ACROSS takes only commands on keys")),
            it if it.role_needed(args) > role => {
                Err(refused("NOPERM the user may not run this command"))
            }
            it => Ok((it, args)),
        };
        Ok(Order {
            home,
            watched,
            commands: all.into_iter().map(find).collect::<Outcome<_>>()?,
            is_transaction,
            is_resumed,
            is_roaming,
            is_joining,
        })
    }

    /// A script may touch others too.
    pub fn keys(&self) -> impl Iterator<Item = &'a [u8]> {
        let named = self.commands.iter().flat_map(|(it, args)| it.keys_in(args));
        named.chain(self.watched.iter().map(|it| it.0))
    }

    pub fn needs(&self) -> Needs {
        let is_blind = |&(command, args): &(&Command, Args)| command.is_blind(args);
        Needs {
            may_write: self.commands.iter().any(|it| it.0.writes),
            strings: !self.commands.iter().all(is_blind),
            has_script: self.commands.iter().any(|it| it.0.is_script()),
            keys: self.keys().count(),
            is_roaming: self.is_roaming,
            is_joining: self.is_joining,
        }
    }

    /// Writes the whole reply. `mark_of` gives a watched key's mark as it is now.
    pub fn run(&self, call: &mut Call<'a, '_>, mark_of: impl Fn(&[u8]) -> Option<u64>) -> Outcome {
        for &(key, token) in &self.watched {
            let exists = call.keys.get(key)?.is_some();
            if mark_of(key).map(|it| it | u64::from(exists)) != Some(token) {
                call.reply.null_array();
                return Ok(());
            }
        }
        if self.is_transaction {
            call.reply.array(self.commands.len());
        }
        call.attempt.is_resumed = self.is_resumed;
        let mut series = Series::default();
        let outcome = self.run_commands(&mut series, call);
        series.end(call);
        outcome
    }

    fn run_commands(&self, series: &mut Series, call: &mut Call<'a, '_>) -> Outcome {
        // The commands behind one that is held still run, so that the pages that they lack are borrowed together.
        let mut hold = Ok(());
        // One that was held may have left its collections half changed.
        let mut spoiled = BTreeSet::new();
        for &(command, args) in &self.commands {
            let is_spoiled =
                || command.is_script() || command.keys_in(args).any(|it| spoiled.contains(it));
            if hold.is_err() && is_spoiled() {
                continue;
            }
            match series.run_command(call, command, args) {
                Ok(()) => {}
                held @ Err(Stop::Held(..)) if !command.is_script() => {
                    spoiled.extend(command.keys_in(args));
                    hold = held
                }
                Err(stop) if stop.is_too_much() => return Err(stop),
                stop => return hold.and(stop),
            }
        }
        hold
    }
}
