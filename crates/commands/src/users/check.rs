//! Whether a user may run a request. Nodes, scripts, proxies and `ACL DRYRUN` all ask here.

use super::needs::{FULL, Guard, Needs, READ};
use super::{Selector, User};
use crate::arguments::{Args, Keyword, excerpt};
use crate::families::{once, sort};
use crate::table::Command;
use crate::{definitions, glob, trades};
use bumpalo::Bump;
use scatterback_protocol::Slot;

/// A longer name matches only a pattern that is a prefix, since others take time for each of its bytes.
const MATCHED_BYTES_MAX: usize = 64 << 10;

/// Why a request may not run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Denial {
    pub reason: Reason,
    /// The command, or the start of the key or channel.
    pub object: String,
}

/// If several selectors refuse a request, the greatest of their reasons is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Auth,
    Command,
    Database,
    Key,
    Channel,
    /// An option of `SORT` that can read any key.
    SortPattern,
}

impl User {
    /// Whether it may learn this key's value.
    pub fn may_read(&self, key: &[u8]) -> bool {
        self.is_unlimited || self.selectors.iter().any(|it| it.has_key(key, READ))
    }

    /// Whether it may learn every key's value.
    pub fn may_read_all(&self) -> bool {
        self.selectors.iter().any(|it| it.has_all_keys(READ))
    }

    /// Whether it may learn that this key exists.
    pub fn may_list(&self, key: &[u8]) -> bool {
        self.is_unlimited || self.selectors.iter().any(|it| it.has_key(key, 0))
    }

    /// Whether it may have a subscription to this channel or pattern.
    pub fn may_hear(&self, name: &[u8], is_pattern: bool) -> bool {
        (self.selectors.iter()).any(|it| it.has_channel(name, is_pattern))
    }

    /// False for what is no command.
    pub fn may_run(&self, args: Args) -> bool {
        Command::find(args).is_ok_and(|it| self.check(it, args).is_ok())
    }

    /// Checks a request with all that it wraps. Only a script's commands are left to be checked as they run.
    /// A wrapper that is malformed passes, since it runs nothing.
    #[inline]
    pub fn check(&self, command: &Command, args: Args) -> Result<(), Denial> {
        match self.is_unlimited {
            true => Ok(()),
            false => self.check_with(command, args, &|_, _| false),
        }
    }

    /// The same for a connection of a proxy or the Rust client. They carry out a user's commands by means of some
    /// others, which the user may lack. Any client can claim to be one, so those must give no further access to data.
    pub fn check_carried(&self, command: &Command, args: Args) -> Result<(), Denial> {
        let may_run = |args: Args| self.may_run(args);
        let is = |word: &[u8], name| Keyword::new(word).as_str() == name;
        self.check_with(command, args, &|command, args| {
            let may_as = |name: &[u8]| may_run(&[&[name], &args[1..]].concat());
            let may_pop = |name: &[u8]| may_run(&[name, args[1], b"0"]);
            match (command.name().as_str(), &args[1..]) {
                ("asking" | "exec" | "multi" | "ping" | "readwrite" | "unwatch", _) => true,
                ("unsubscribe" | "punsubscribe" | "sunsubscribe", _) => true,
                ("client", [word, _]) => is(word, "setname"),
                ("cluster", [word]) => is(word, "slots"),
                ("exists", &[key]) => {
                    let probes = [Slot::of(key).some_key(), Slot::of(key).some_tag()];
                    probes.iter().any(|it| it.as_bytes() == key)
                }
                ("eval_ro", _) => may_as(b"eval"),
                ("evalsha_ro", _) => may_as(b"evalsha"),
                ("fcall_ro", _) => may_as(b"fcall"),
                ("lpop", [_]) => may_pop(b"blpop"),
                ("rpop", [_]) => may_pop(b"brpop"),
                ("llen", _) => may_pop(b"blpop") || may_pop(b"brpop"),
                ("blmove", &[key, same, b"LEFT", b"LEFT", _]) if key == same => {
                    may_pop(b"blpop")
                        || may_pop(b"brpop")
                        || may_run(&[b"brpoplpush", key, key, b"0"])
                }
                ("xrevrange", &[key, ..]) => may_run(&[b"xread", b"streams", key, b"0"]),
                _ => false,
            }
        })
    }

    fn check_with(
        &self,
        command: &Command,
        args: Args,
        is_excused: &dyn Fn(&Command, Args) -> bool,
    ) -> Result<(), Denial> {
        let check = |command: &Command, args: Args| match self.check_one(command, args) {
            Err(_) if is_excused(command, args) => Ok(()),
            verdict => verdict,
        };
        check(command, args)?;
        let (mut command, mut args) = (command, args);
        if command.usage.starts_with("ONCE ") {
            args = &args[once::PREFIX_ARGS..];
            let Ok(wrapped) = Command::find(args) else {
                return Ok(());
            };
            command = wrapped;
            check(command, args)?;
        }
        if command.usage.starts_with("ACROSS ") {
            for (command, args) in trades::demands_of(args, &Bump::new()) {
                check(command, args)?;
            }
        }
        Ok(())
    }

    fn check_one(&self, command: &Command, args: Args) -> Result<(), Denial> {
        let needs = Needs::of(command);
        let plain = (!needs.subcommands.is_empty()).then(|| definitions::without_revision(args).0);
        let args = plain.as_deref().unwrap_or(args);
        let needs = needs.narrowed(args);
        let mut worst = (Reason::Command, 0);
        match needs.guard {
            Guard::Free => return Ok(()),
            Guard::ForWriters if self.may_write => return Ok(()),
            Guard::ForWriters => {}
            _ => {
                for selector in &self.selectors {
                    match selector.objection(command, needs, args) {
                        Some(objection) => worst = worst.max(objection),
                        None => return Ok(()),
                    }
                }
            }
        }
        let object = match worst {
            (Reason::Key | Reason::Channel, 0) => "*".into(),
            (Reason::Key | Reason::Channel, position) => excerpt(args[position]).into(),
            (Reason::SortPattern, _) => sort::option_with_pattern(args).unwrap_or_default().into(),
            _ => needs.name.clone(),
        };
        let reason = worst.0;
        Err(Denial { reason, object })
    }
}

impl Selector {
    pub(super) fn has_all_keys(&self, access: u8) -> bool {
        self.patterns_with(access).any(|it| it == b"*")
    }

    fn has_key(&self, key: &[u8], access: u8) -> bool {
        self.patterns_with(access).any(|it| matches(it, key))
    }

    fn patterns_with(&self, access: u8) -> impl Iterator<Item = &[u8]> {
        let suffices = move |it: &&(_, u8)| it.1 & access == access && self.has_database();
        self.keys.iter().filter(suffices).map(|it| &it.0[..])
    }

    fn has_database(&self) -> bool {
        self.databases.as_ref().is_none_or(|it| it.contains(&0))
    }

    /// A pattern must be one of the selector's own, letter for letter.
    fn has_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        self.channels.iter().any(|own| match is_pattern {
            true => own == b"*" || own == name,
            false => matches(own, name),
        })
    }

    /// With the position of the argument that it is about.
    fn objection(&self, command: &Command, needs: &Needs, args: Args) -> Option<(Reason, usize)> {
        if !self.allows(needs, args.get(1).copied()) {
            return Some((Reason::Command, 0));
        }
        let about_channels = |count, is_pattern| {
            let lacks = |&at: &usize| !self.has_channel(args[at], is_pattern);
            Some((Reason::Channel, (1..args.len()).take(count).find(lacks)?))
        };
        let access = match needs.guard {
            Guard::Keys(access) => access,
            Guard::KeyUnless(access, from, options) => {
                let is_option = |it: &&[u8]| options.contains(&Keyword::new(it).as_str());
                [if args[from..].iter().any(is_option) {
                    FULL
                } else {
                    access
                }; 2]
            }
            Guard::AllKeys(access) => {
                return (!self.has_all_keys(access)).then_some((Reason::Key, 0));
            }
            Guard::Everything if !self.has_channel(b"*", true) => {
                return Some((Reason::Channel, 0));
            }
            Guard::Everything => return (!self.has_all_keys(READ)).then_some((Reason::Key, 0)),
            Guard::Channels(count) => return about_channels(count, false),
            Guard::Patterns => return about_channels(usize::MAX, true),
            Guard::Free | Guard::ForWriters | Guard::Nothing => return None,
        };
        for (number, position) in command.keys.positions_in(args).enumerate() {
            if !self.has_key(args[position], access[number.min(1)]) {
                let reason = if self.has_database() {
                    Reason::Key
                } else {
                    Reason::Database
                };
                return Some((reason, position));
            }
        }
        let has_pattern =
            command.usage.starts_with("SORT") && sort::option_with_pattern(args).is_some();
        (has_pattern && !self.has_all_keys(READ)).then_some((Reason::SortPattern, 0))
    }
}

fn matches(pattern: &[u8], name: &[u8]) -> bool {
    let is_plain =
        |(own, its): &(&u8, &u8)| own == its && !matches!(own, b'*' | b'?' | b'[' | b'\\');
    let common = pattern.iter().zip(name).take_while(is_plain).count();
    let (pattern, name) = (&pattern[common..], &name[common..]);
    pattern == b"*" || name.len() <= MATCHED_BYTES_MAX && glob::matches(pattern, name)
}

impl Reason {
    /// As `ACL LOG` shows it.
    pub fn name(self) -> &'static str {
        match self {
            Reason::Auth => "auth",
            Reason::Command => "command",
            Reason::Database => "database",
            Reason::Key | Reason::SortPattern => "key",
            Reason::Channel => "channel",
        }
    }
}

impl Denial {
    /// What the client is told.
    pub fn error(&self, user: &User) -> String {
        match self.reason {
            Reason::Key | Reason::Channel => {
                format!("NOPERM No permissions to access a {}", self.reason.name())
            }
            Reason::SortPattern => format!("ERR {}", self.explanation(user)),
            _ => format!("NOPERM {}", self.explanation(user)),
        }
    }

    /// What `ACL DRYRUN` says.
    pub fn explanation(&self, User { name, .. }: &User) -> String {
        let (object, kind) = (&self.object, self.reason.name());
        match self.reason {
            Reason::SortPattern => {
                format!("{object} option of SORT denied due to insufficient ACL permissions.")
            }
            Reason::Database => format!("User {name} has no permissions to access database 0"),
            Reason::Command => {
                format!("User {name} has no permissions to run the '{object}' {kind}")
            }
            _ => format!("User {name} has no permissions to access the '{object}' {kind}"),
        }
    }
}
