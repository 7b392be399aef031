//! The language of `ACL SETUSER`, in which users are also stored and sent to proxies.

use super::Rights;
use super::needs::{self, FULL, Needs, READ, WRITE, is_among};
use crate::{Command, PasswordHash, Role};
use scatterback_resp::errors::excerpt;
use scatterback_resp::words::{Args, Keyword};
use std::collections::BTreeSet;
use subtle::{Choice, ConstantTimeEq};

/// Each request is compared with all of a user's rules, on the serving thread.
const RULES_MAX: usize = 1000;

/// Rules that were written for Valkey may name these, although we may lack them.
const ONLY_IN_VALKEY: &str = "bgrewriteaof bgsave commandlog debug failover lastsave latency lolwut migrate module \
    monitor move pfdebug pfselftest psync replconf replicaof role save shutdown slaveof swapdb sync \
    client|capa client|import-source client|no-evict client|no-touch client|pause client|reply \
    client|unpause cluster|addslots cluster|addslotsrange cluster|bumpepoch \
    cluster|delslots cluster|delslotsrange cluster|failover cluster|flushslots cluster|forget cluster|links \
    cluster|meet cluster|myshardid cluster|replicas cluster|replicate cluster|reset cluster|saveconfig \
    cluster|setslot cluster|slaves cluster|slot-stats command|getkeysandflags config|rewrite memory|doctor \
    memory|malloc-stats memory|purge memory|stats object|freq object|idletime script|debug";

const SYNTAX: &str = "Syntax error";
const UNKNOWN: &str = "Unknown command or category name in ACL";

/// A set of permissions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selector {
    /// What holds for a command that no rule is about.
    allows_others: bool,
    /// The last one that is about a command decides.
    commands: Vec<Rule>,
    /// Each pattern with the access that it gives.
    pub(super) keys: Vec<(Vec<u8>, u8)>,
    pub(super) channels: Vec<Vec<u8>>,
    /// None for all. Only database 0 exists.
    pub(super) databases: Option<BTreeSet<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Rule {
    allows: bool,
    /// What follows the sign, in lower case.
    name: String,
    target: Target,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Target {
    Category(u32),
    /// With its subcommand or first argument, if the rule is only about that.
    Command(u128, Option<String>),
}

impl Rights {
    /// It is off, and may do nothing.
    pub fn new(name: &str) -> Rights {
        Rights {
            name: name.into(),
            is_on: false,
            takes_any_password: false,
            passwords: Vec::new(),
            selectors: vec![Selector::default()],
        }
    }

    /// What a role allows, as rules. Without a password, it takes any.
    pub fn of_role(name: &str, role: Role, password: Option<&PasswordHash>) -> Rights {
        const NO_ADMIN: &str = "-@admin +config|get +slowlog|get +slowlog|len -flushall -flushdb";
        let limits = match role {
            Role::Admin => ["", ""],
            Role::ReadWrite => [NO_ADMIN, ""],
            Role::ReadOnly => [NO_ADMIN, "-@write -publish -spublish"],
        };
        let words = ["on ~* &* +@all"]
            .into_iter()
            .chain(limits)
            .flat_map(|it| it.split(' '));
        let rights = Rights::new(name).with(&Vec::from_iter(words.map(str::as_bytes)));
        Rights {
            takes_any_password: password.is_none(),
            passwords: Vec::from_iter(password.cloned()),
            ..rights.expect("those are rules")
        }
    }

    /// Its time does not show how close a guess was.
    pub fn accepts(&self, offered: &PasswordHash) -> bool {
        let any = Choice::from(u8::from(self.takes_any_password));
        let is_right =
            (self.passwords.iter()).fold(any, |so_far, it| so_far | it.0.ct_eq(&offered.0));
        self.is_on && bool::from(is_right)
    }

    /// The user after these rules, or the error for the first that is wrong.
    pub fn with(mut self, mut words: Args) -> Result<Rights, String> {
        while let Some(first) = words.split_off_first() {
            let mut word = first.to_vec();
            while word.starts_with(b"(") && !word.ends_with(b")") {
                let next = words.split_off_first().ok_or_else(|| {
                    let first = excerpt(first);
                    format!("ERR Unmatched parenthesis in acl selector starting at '{first}'.")
                })?;
                word.push(b' ');
                word.extend_from_slice(next);
            }
            self.apply(&word).map_err(|why| {
                // The store keeps this error, so it must not quote a password.
                let word = excerpt(if word.starts_with(b"<") {
                    b"<..."
                } else {
                    &word
                });
                format!("ERR Error in ACL SETUSER modifier '{word}': {why}")
            })?;
            let rules: usize = self.selectors.iter().map(Selector::len).sum();
            if rules + self.passwords.len() > RULES_MAX {
                return Err(format!("ERR a user may have {RULES_MAX} rules"));
            }
        }
        Ok(self)
    }

    /// The rules that make this user from a new one, with a line for each.
    pub fn rules(&self, with_passwords: bool) -> Vec<u8> {
        let passwords = self.passwords.iter().filter(|_| with_passwords);
        let mut words = Vec::from_iter(self.flags().into_iter().map(Vec::from));
        words.extend(passwords.map(|it| format!("#{}", hex::encode(it.0)).into()));
        words.extend(self.selectors[0].words());
        let in_parentheses = |it: &Selector| [b"(", &it.words().join(&b' ')[..], b")"].concat();
        words.extend(self.selectors[1..].iter().map(in_parentheses));
        words.join(&b'\n')
    }

    /// The reverse of [`Self::rules`]. A user whose rules this build cannot read may do nothing.
    pub fn of_rules(name: &str, rules: &[u8]) -> Rights {
        let words = Vec::from_iter(rules.split(|&byte| byte == b'\n'));
        (Rights::new(name).with(&words)).unwrap_or_else(|_| Rights::new(name))
    }

    pub fn flags(&self) -> Vec<&'static str> {
        let mut flags = vec![if self.is_on { "on" } else { "off" }];
        flags.extend(self.takes_any_password.then_some("nopass"));
        // `RESTORE` checks every payload, whatever the user's rules say.
        flags.push("sanitize-payload");
        flags
    }

    fn apply(&mut self, word: &[u8]) -> Result<(), &'static str> {
        match (&word.to_ascii_lowercase()[..], word) {
            (b"" | b"sanitize-payload" | b"skip-sanitize-payload", _) => {}
            (switch @ (b"on" | b"off"), _) => self.is_on = switch == b"on",
            (which @ (b"nopass" | b"resetpass"), _) => {
                (self.takes_any_password, self.passwords) = (which == b"nopass", Vec::new())
            }
            (b"reset", _) => *self = Rights::new(&self.name),
            (b"clearselectors", _) => self.selectors.truncate(1),
            (_, [sign @ (b'>' | b'<' | b'#' | b'!'), text @ ..]) => {
                let hash = match sign {
                    b'>' | b'<' => PasswordHash::of(text),
                    _ => parse_hash(text)?,
                };
                match (sign, self.passwords.contains(&hash)) {
                    (b'<' | b'!', true) => self.passwords.retain(|it| *it != hash),
                    (b'<' | b'!', false) => {
                        return Err(
                            "The password you are trying to remove from the user does not exist",
                        );
                    }
                    (_, true) => {}
                    (_, false) => self.passwords.push(hash),
                }
                self.takes_any_password = false;
            }
            (_, [b'(', inside @ .., b')']) => {
                let mut selector = Selector::default();
                let mut words = (inside.split(u8::is_ascii_whitespace)).filter(|it| !it.is_empty());
                words.try_for_each(|word| selector.apply(word))?;
                if !self.selectors[1..].contains(&selector) {
                    self.selectors.push(selector);
                }
            }
            _ => self.selectors[0].apply(word)?,
        }
        Ok(())
    }
}

fn parse_hash(digits: &[u8]) -> Result<PasswordHash, &'static str> {
    let hash = hex::FromHex::from_hex(digits).ok().map(PasswordHash);
    hash.filter(|_| !digits.iter().any(u8::is_ascii_uppercase)).ok_or(
        "The password hash must be exactly 64 characters and contain only lowercase hexadecimal characters",
    )
}

impl Selector {
    /// `first` is the command's first argument.
    pub(super) fn allows(&self, needs: &Needs, first: Option<&[u8]>) -> bool {
        let is_first =
            |word: &String| first.is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()));
        let is_about = |rule: &&Rule| match &rule.target {
            Target::Category(bit) => needs.categories & bit != 0,
            Target::Command(name, word) => *name == needs.command && word.iter().all(is_first),
        };
        (self.commands.iter().rfind(is_about)).map_or(self.allows_others, |it| it.allows)
    }

    /// What `ACL GETUSER` shows.
    pub fn fields(&self) -> [(&'static str, Vec<Vec<u8>>); 4] {
        let sign = |allows| if allows { '+' } else { '-' };
        let mut commands = vec![format!("{}@all", sign(self.allows_others)).into()];
        let rules = self.commands.iter();
        commands.extend(rules.map(|it| format!("{}{}", sign(it.allows), it.name).into()));
        let key = |(pattern, access): &(Vec<u8>, u8)| {
            let prefix = ["", "%R~", "%W~", "~"][usize::from(*access)];
            [prefix.as_bytes(), pattern].concat()
        };
        let channels = self.channels.iter().map(|it| [b"&", &it[..]].concat());
        let databases = match &self.databases {
            None => vec!["alldbs".into()],
            Some(none) if none.is_empty() => Vec::new(),
            Some(some) => {
                let numbers = Vec::from_iter(some.iter().map(u32::to_string));
                vec![format!("db={}", numbers.join(",")).into()]
            }
        };
        [
            ("commands", commands),
            ("keys", self.keys.iter().map(key).collect()),
            ("channels", channels.collect()),
            ("databases", databases),
        ]
    }

    fn words(&self) -> Vec<Vec<u8>> {
        let [commands, keys, mut channels, mut databases] = self.fields().map(|it| it.1);
        if self.channels != [b"*"] {
            channels.insert(0, "resetchannels".into());
        }
        if databases.is_empty() {
            databases.push("resetdbs".into());
        }
        [keys, channels, databases, commands].concat()
    }

    fn len(&self) -> usize {
        1 + self.commands.len() + self.keys.len() + self.channels.len()
    }

    fn apply(&mut self, word: &[u8]) -> Result<(), &'static str> {
        if self.len() > RULES_MAX {
            return Err("There are too many rules");
        }
        match (&word.to_ascii_lowercase()[..], word) {
            _ if word.iter().any(|it| it.is_ascii_whitespace() || *it == 0) => return Err(SYNTAX),
            (b"allkeys" | b"~*", _) => self.keys = vec![("*".into(), FULL)],
            (b"resetkeys", _) => self.keys.clear(),
            (b"allchannels" | b"&*", _) => self.channels = vec!["*".into()],
            (b"resetchannels", _) => self.channels.clear(),
            (b"alldbs", _) => self.databases = None,
            (b"resetdbs", _) => self.databases = Some(BTreeSet::new()),
            ([b'd', b'b', b'=', numbers @ ..], _) => {
                let numbers = str::from_utf8(numbers).or(Err(SYNTAX))?.split(',');
                let numbers: Result<_, _> = numbers.map(str::parse::<u32>).collect();
                self.databases = Some(numbers.or(Err(SYNTAX))?);
            }
            (all @ (b"allcommands" | b"+@all" | b"nocommands" | b"-@all"), _) => {
                (self.allows_others, self.commands) = (matches!(all[0], b'a' | b'+'), Vec::new())
            }
            ([sign @ (b'+' | b'-'), name @ ..], _) => {
                let (allows, name) = (*sign == b'+', str::from_utf8(name).or(Err(UNKNOWN))?);
                let (target, name) = (Target::parse(name, allows)?, name.to_owned());
                let is_replaced =
                    |it: &Rule| it.name == name || it.name.split('|').next() == Some(&name);
                self.commands.retain(|it| !is_replaced(it));
                self.commands.push(Rule {
                    allows,
                    name,
                    target,
                });
            }
            (_, [b'~', pattern @ ..]) => self.add_keys(pattern, FULL)?,
            (_, [b'%', rest @ ..]) => {
                let mut parts = rest.splitn(2, |&byte| byte == b'~');
                let access = match &parts.next().unwrap_or_default().to_ascii_lowercase()[..] {
                    b"r" => READ,
                    b"w" => WRITE,
                    b"rw" | b"wr" => FULL,
                    _ => return Err(SYNTAX),
                };
                self.add_keys(parts.next().unwrap_or_default(), access)?
            }
            (_, [b'&', ..]) if self.channels == [b"*"] => {
                return Err(
                    "Adding a pattern after the * pattern would change nothing: put 'resetchannels' before it",
                );
            }
            (_, [b'&', pattern @ ..]) if self.channels.iter().any(|it| it == pattern) => {}
            (_, [b'&', pattern @ ..]) => self.channels.push(pattern.into()),
            _ => return Err(SYNTAX),
        }
        Ok(())
    }

    fn add_keys(&mut self, pattern: &[u8], access: u8) -> Result<(), &'static str> {
        let all = ("*".into(), FULL);
        if self.keys.contains(&all) && pattern != b"*" {
            return Err(
                "Adding a pattern after the * pattern would change nothing: put 'resetkeys' before it",
            );
        }
        match self.keys.iter_mut().find(|it| it.0 == pattern) {
            Some(known) => known.1 |= access,
            None => self.keys.push((pattern.into(), access)),
        }
        if self.keys.contains(&all) {
            self.keys = vec![all];
        }
        Ok(())
    }
}

impl Target {
    fn parse(text: &str, allows: bool) -> Result<Target, &'static str> {
        if let Some(name) = text.strip_prefix('@') {
            return (needs::category(name.as_bytes()).map(Target::Category)).ok_or(UNKNOWN);
        }
        let (name, word) = text
            .split_once('|')
            .map_or((text, None), |it| (it.0, Some(it.1)));
        let command = Command::named(name.as_bytes());
        let parent = command
            .map(Needs::of)
            .filter(|it| !it.subcommands.is_empty());
        let is_known = match (word, parent) {
            (Some(word), Some(_)) if word.contains('|') => {
                return Err("Allowing first-arg of a subcommand is not supported");
            }
            (Some(_), Some(parent)) => {
                parent.leaves().any(|it| it.name == text) || is_among(text, ONLY_IN_VALKEY)
            }
            // Patterns are the way to limit a command's keys.
            (Some(_), None) if command.is_some_and(|it| it.writes && !it.is_script()) => false,
            (Some(word), None) if word.is_empty() || word.contains('|') => false,
            (Some(_), None) if command.is_some() => allows,
            _ => command.is_some() || is_among(name, ONLY_IN_VALKEY),
        };
        let name = Keyword::new(name.as_bytes()).as_number();
        (is_known.then(|| Target::Command(name, word.map(String::from)))).ok_or(UNKNOWN)
    }
}
