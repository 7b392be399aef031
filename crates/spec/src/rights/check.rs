//! Whether a user may run a request. Nodes, scripts, proxies and `ACL DRYRUN` all ask here.

use super::needs::{Guard, Needs, READ, WRITE};
use super::{Rights, Selector};
use crate::messages::Scope;
use crate::{Command, Sorting, Trait};
use scatterback_resp::errors::excerpt;
use scatterback_resp::glob;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};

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

impl Rights {
    /// Whether it may learn that this key exists.
    pub fn may_list(&self, key: &[u8]) -> bool {
        self.selectors.iter().any(|it| it.has_key(key, 0))
    }

    pub fn may_change(&self, key: &[u8]) -> bool {
        self.selectors.iter().any(|it| it.has_key(key, WRITE))
    }

    /// Whether it may have a subscription to this channel or pattern.
    pub fn may_hear(&self, scope: Scope, name: &[u8]) -> bool {
        let verb = format!("{}subscribe", scope.prefix());
        let args = [verb.as_bytes(), name];
        Command::find(&args).is_ok_and(|it| self.check(it, &args).is_ok())
    }

    /// Whether a subscriber may get this message. A keyspace event shows a key, in its channel or as its payload.
    pub fn may_be_told(&self, channel: &[u8], payload: &[u8]) -> bool {
        if let Some(rest) = channel.strip_prefix(b"__keyspace@") {
            (rest.splitn(2, |&it| it == b':').nth(1)).is_none_or(|key| self.may_list(key))
        } else {
            !channel.starts_with(b"__keyevent@") || self.may_list(payload)
        }
    }

    /// What one key costs to check, in bytes compared.
    pub fn work_for_key(&self) -> usize {
        self.selectors
            .iter()
            .map(|it| 16 * (1 + it.keys.len()))
            .sum()
    }

    /// Checks one command, without what that wraps or runs.
    pub fn check(&self, command: &Command, args: Args) -> Result<(), Denial> {
        let (needs, first) = Needs::of_call(command, args);
        let mut worst = (Reason::Command, 0);
        if needs.guard == Guard::Free {
            return Ok(());
        }
        for selector in &self.selectors {
            match selector
                .allows(needs, first)
                .then(|| selector.objection(command, needs, args))
            {
                Some(Some(objection)) => worst = worst.max(objection),
                Some(None) => return Ok(()),
                None => {}
            }
        }
        let object = match worst {
            (Reason::Key | Reason::Channel, 0) => "*".into(),
            (Reason::Key | Reason::Channel, position) => excerpt(args[position]).into(),
            (Reason::SortPattern, _) => option_with_pattern(args).unwrap_or_default().into(),
            _ => needs.name.clone(),
        };
        let reason = worst.0;
        Err(Denial { reason, object })
    }

    /// Proxies and the Rust client carry out a user's commands by means of some others, which the user may lack. Any
    /// client can claim to be one, so those must give no further access to data.
    pub fn excuses(&self, command: &Command, args: Args) -> bool {
        let may_run = |args: Args| Command::find(args).is_ok_and(|it| self.check(it, args).is_ok());
        let may_as = |name: &[u8]| may_run(&[&[name], &args[1..]].concat());
        let may_ask = |word: &[u8]| may_run(&[args[0], word]);
        let may_pop = || {
            [b"blpop", b"brpop"]
                .iter()
                .any(|name| may_run(&[*name, args[1], b"0"]))
        };
        match (Needs::of_call(command, args).0.name.as_str(), &args[1..]) {
            ("asking" | "echo" | "exec" | "multi" | "ping" | "readwrite" | "unwatch", _) => true,
            ("unsubscribe" | "punsubscribe" | "sunsubscribe", _) => true,
            ("exists", &[key]) => Slot::of(key).some_key().as_bytes() == key,
            ("eval_ro", _) => may_as(b"eval"),
            ("evalsha_ro", _) => may_as(b"evalsha"),
            ("script|show", &[_, digest]) => {
                [&b"evalsha"[..], b"evalsha_ro"]
                    .iter()
                    .any(|name| may_run(&[name, digest, b"0"]))
                    || may_run(&[b"script", b"exists", digest])
            }
            ("pubsub|patterns", _) => may_ask(b"numpat"),
            ("pubsub|shares", _) => may_ask(b"numsub"),
            ("pubsub|shardshares", _) => may_ask(b"shardnumsub"),
            ("llen", _) => may_pop(),
            ("blmove", &[key, same, b"LEFT", b"LEFT", _]) if key == same => {
                may_pop() || may_run(&[b"brpoplpush", key, key, b"0"])
            }
            ("xrevrange", &[key, ..]) => may_run(&[b"xread", b"streams", key, b"0"]),
            _ => false,
        }
    }
}

/// The option by which a `SORT` reads keys that it does not name.
fn option_with_pattern(args: Args) -> Option<&'static str> {
    let sorting = Sorting::parse(args, true, true).ok()?;
    let gets = sorting.gets.iter().any(|it| *it != b"#");
    sorting.by.map(|_| "BY").or(gets.then_some("GET"))
}

impl Selector {
    fn has_all_keys(&self, access: u8) -> bool {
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
        let about_channels = |count, is_pattern| {
            let lacks = |&at: &usize| !self.has_channel(args[at], is_pattern);
            Some((Reason::Channel, (1..args.len()).take(count).find(lacks)?))
        };
        let access = match needs.guard {
            Guard::Keys(access) => access,
            Guard::KeyUnless(access, from, options) => {
                let is_option = |it: &&[u8]| options.contains(&Keyword::new(it).as_str());
                [if args[from..].iter().any(is_option) {
                    READ | WRITE
                } else {
                    access
                }; 2]
            }
            Guard::AllKeys(access) => {
                return (!self.has_all_keys(access)).then_some((Reason::Key, 0));
            }
            Guard::Channels(count) => return about_channels(count, false),
            Guard::Patterns => return about_channels(usize::MAX, true),
            Guard::Free | Guard::Nothing => return None,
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
        let has_pattern = command.has(Trait::Sorts) && option_with_pattern(args).is_some();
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
    pub fn error(&self, user: &str) -> String {
        match self.reason {
            Reason::Key | Reason::Channel => {
                format!("NOPERM No permissions to access a {}", self.reason.name())
            }
            Reason::SortPattern => format!("ERR {}", self.explanation(user)),
            _ => format!("NOPERM {}", self.explanation(user)),
        }
    }

    /// What `ACL DRYRUN` says.
    pub fn explanation(&self, name: &str) -> String {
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
