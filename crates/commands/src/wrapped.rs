//! A client's own commands, without what a proxy or our client has put around them.

use crate::arguments::{Args, Keyword};
use crate::families::once::PREFIX_ARGS;
use crate::table::Command;
use crate::trades;
use crate::users::needs::Needs;
use bumpalo::Bump;
use std::borrow::Cow;

/// Visits the commands that a request stands for, in order.
pub fn each_command<'a>(
    args: Args<'a>,
    arena: &'a Bump,
    mut visit: impl FnMut(&'static Command, Args<'a>),
) {
    let is = |word: &[u8], name: &str| word.eq_ignore_ascii_case(name.as_bytes());
    let mut visit = |args| Command::find(args).map(|it| visit(it, args)).unwrap_or(());
    let args = match args.split_at_checked(PREFIX_ARGS) {
        Some(([once, ..], rest @ [_, ..])) if is(once, "once") => rest,
        _ => args,
    };
    let Some((name, rest)) = args.split_first() else {
        return;
    };
    match (Keyword::new(name).as_str(), rest) {
        ("across", [_, how, _, ..]) if is(how, "glance") => visit(&rest[2..]),
        ("across", [_, how, _]) if is(how, "watch") => visit(&rest[1..]),
        ("across", [_, _, ..]) => trades::commands_in(args, arena).into_iter().for_each(visit),
        ("inslots", [_, _, log, _, _, ..]) if is(log, "log") => visit(&rest[4..]),
        ("inslots", [_, _, _, ..]) => visit(&rest[2..]),
        ("client" | "cluster", _) if is_plumbing(args) => {}
        _ => visit(args),
    }
}

/// Whether proxies and our client send it by themselves, on any connection.
fn is_plumbing(args: Args) -> bool {
    let word = |position: usize| Keyword::new(args.get(position).copied().unwrap_or_default());
    matches!(
        (word(0).as_str(), word(1).as_str()),
        ("client", "cluster" | "no-hold" | "stamp") | ("cluster", "nextmap")
    )
}

/// A command's words as operators see them: so many at most, each cut to so many bytes, and none that may be a password.
pub fn shown(
    args: Args<'_>,
    words_max: usize,
    bytes_max: usize,
) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let first_secret = match Keyword::new(args[0]).as_str() {
        "auth" | "hello" => 1,
        "acl" | "config" => 2,
        _ => usize::MAX,
    };
    args.iter()
        .take(words_max)
        .enumerate()
        .map(
            move |(position, &word)| match word.len().saturating_sub(bytes_max) {
                _ if position + 1 == words_max && args.len() > words_max => {
                    format!("... ({} more arguments)", args.len() - position)
                        .into_bytes()
                        .into()
                }
                _ if position >= first_secret => b"(redacted)".into(),
                0 => word.into(),
                more => [
                    &word[..bytes_max],
                    format!("... ({more} more bytes)").as_bytes(),
                ]
                .concat()
                .into(),
            },
        )
}

impl Command {
    /// With the subcommand, as in "client|list".
    pub fn full_name(&self, args: Args) -> &'static str {
        &Needs::of(self).narrowed(args).name
    }

    /// Whether its name depends on its arguments.
    #[inline]
    pub fn has_subcommands(&self) -> bool {
        matches!(self.keys, crate::Keys::None | crate::Keys::Second)
            && !Needs::of(self).subcommands.is_empty()
    }

    /// Whether the statistics count the commands inside it in its place.
    #[inline]
    pub fn is_wrapper(&self) -> bool {
        match self.keys {
            crate::Keys::None => {
                self.usage.starts_with("ACROSS") || self.usage.starts_with("INSLOTS")
            }
            keys => matches!(keys, crate::Keys::Wrapped),
        }
    }

    /// Whether a proxy answers it itself, if need be by asking nodes. On a proxy's link, it is then no client's.
    #[inline]
    pub fn is_proxys_own(&self) -> bool {
        matches!(self.keys, crate::Keys::None)
            && matches!(
                self.name().as_str(),
                "auth"
                    | "config"
                    | "info"
                    | "latency"
                    | "script"
                    | "slowlog"
                    | "client"
                    | "cluster"
                    | "discard"
                    | "echo"
                    | "hello"
                    | "monitor"
                    | "ping"
                    | "quit"
                    | "reset"
                    | "select"
                    | "unwatch"
            )
    }
}
