//! A row of the [table](crate::table), and what follows from its columns.

use crate::effect::{Does, Doings, Effect, End, Item, Removes, Script, Trait};
use crate::messages::Scope;
use crate::sorting::Sorting;
use crate::table::FAMILIES;
use crate::users::Role;
use crate::words::NOT_AUTHENTICATED;
use scatterback_protocol::trade::Removal;
use scatterback_resp::errors::{CROSS_SLOT, Mistake, excerpt, wrong_arity};
use scatterback_resp::shape::{Keys, Split, Timeout};
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::fmt::Write;
use std::sync::LazyLock;

/// One row of the table: what a command looks like, what it does, and who may send it.
#[derive(Clone, Copy)]
pub struct Command {
    /// Begins with the name.
    pub usage: &'static str,
    name: Keyword,
    /// The title of its part of the table.
    pub family: &'static str,
    /// Its position among all commands.
    pub number: usize,
    /// What `COMMAND` shows, in place of "write" or "readonly". Scripts may not run a command that
    /// has "noscript".
    pub flags: &'static [&'static str],
    /// The number of arguments, the name among them. If negative, there may be more than that many.
    pub arity: i8,
    /// Which of its arguments are keys, and so decide its slot.
    pub keys: Keys,
    /// Whether it may change data.
    pub writes: bool,
    /// What it does to its keys (rule: no-late-writes).
    pub effect: Effect,
    /// Where its timeout is, if it may block.
    pub timeout: Option<Timeout>,
    /// How the proxy runs it when its keys are in several slots.
    pub split: Option<Split>,
    pub end: Option<End>,
    pub item: Option<Item>,
    pub script: Option<Script>,
    /// If it publishes, subscribes or unsubscribes.
    pub scope: Option<Scope>,
    pub reach: Reach,
    removes: Option<Removes>,
    doings: Doings,
    /// If it changes its connection: the first arguments with which it does not. An empty one stands for none.
    switches_unless: Option<&'static [&'static str]>,
    traits: u16,
    needs: Needs,
    /// Each with its arity. Those of a command that fits a transaction must be checked before it is queued.
    subcommands: &'static [(&'static str, i8)],
}

/// Who may run a command.
#[derive(Clone, Copy)]
enum Needs {
    Nothing,
    /// Any user if it only reads, and otherwise one who may write.
    User,
    /// Any user. What a script writes is checked command by command.
    AnyUser,
    /// An admin, except for these subcommands, which any user may run.
    Admin(&'static [&'static str]),
}

/// What a command may touch. Only the first two kinds can be part of a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// The keys of one slot, or none.
    Data,
    /// Those, and the node's scripts or subscribers.
    Node,
    /// The node or the connection as a whole.
    Server,
    /// The same, and it runs at once even after `MULTI`.
    Control,
}

static COMMANDS: LazyLock<Vec<Command>> = LazyLock::new(|| {
    let with_families = FAMILIES.iter().flat_map(|(family, commands)| {
        commands.iter().map(|command| {
            let name = command.usage.split(' ').next().unwrap_or_default();
            let name = Keyword::new(name.as_bytes());
            Command {
                family,
                name,
                ..*command
            }
        })
    });
    let with_numbers = with_families.enumerate();
    with_numbers
        .map(|(number, command)| Command { number, ..command })
        .collect()
});

/// A hash table with linear probing, which is about a quarter full.
static BY_NAME: LazyLock<[Option<(u128, &Command)>; PLACES]> = LazyLock::new(|| {
    let mut table = [None; PLACES];
    for command in Command::all() {
        let name = command.name().as_number();
        let free = places_of(name).find(|&it| table[it].is_none());
        table[free.expect("there are more places than commands")] = Some((name, command));
    }
    table
});
const PLACES: usize = 1024;

fn places_of(name: u128) -> impl Iterator<Item = usize> {
    let hash = ((name >> 64) as u64 ^ name as u64)
        .swap_bytes()
        .wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..PLACES).map(move |step| ((hash >> 54) as usize + step) % PLACES)
}

/// The list of commands in `docs/commands.md`.
pub fn reference() -> String {
    let mut text = String::new();
    for (title, commands) in FAMILIES {
        let usages: Vec<_> = commands.iter().map(|command| command.usage).collect();
        writeln!(text, "### {title}\n\n```\n{}\n```\n", usages.join("\n"))
            .expect("a string takes any text");
    }
    text
}

impl Command {
    /// Every command, in the order of [`Self::number`].
    pub fn all() -> impl Iterator<Item = &'static Command> {
        COMMANDS.iter()
    }

    /// Looks a command up, whatever the case of its name.
    pub fn named(name: &[u8]) -> Option<&'static Command> {
        let (commands, name) = (&*BY_NAME, Keyword::new(name).as_number());
        let mut taken = places_of(name).map_while(|it| commands[it]);
        taken.find(|it| it.0 == name).map(|it| it.1)
    }

    /// The command that these arguments call, if they are as many as it needs.
    pub fn find(args: Args) -> Result<&'static Command, Mistake> {
        let Some(command) = Command::named(args[0]) else {
            let quoted: String = args[1..]
                .iter()
                .take(8)
                .map(|arg| format!("'{}' ", excerpt(arg)))
                .collect();
            let name = excerpt(args[0]);
            return Err(Mistake::from(format!(
                "ERR unknown command '{name}', with args beginning with: {quoted}"
            )));
        };
        if !fits_arity(args.len(), command.arity) {
            return Err(wrong_arity(command.name().as_str()));
        }
        if !command.subcommands.is_empty() {
            subcommand(args, command.subcommands)?;
        }
        Ok(command)
    }

    /// Whether these arguments name a command, and one of its subcommands if it has such.
    pub fn exists(args: Args) -> bool {
        Command::named(args[0]).is_some_and(|command| {
            let mut known = command.subcommands.iter();
            let given = args.get(1).filter(|_| known.len() > 0);
            given.is_none_or(|given| known.any(|it| given.eq_ignore_ascii_case(it.0.as_bytes())))
        })
    }

    /// The first word of its usage, in lower case.
    pub fn name(&self) -> Keyword {
        self.name
    }

    /// The keys among these arguments, of which the first is the command's name.
    pub fn keys_in<'a>(&self, args: Args<'a>) -> impl Iterator<Item = &'a [u8]> {
        self.keys.of(args)
    }

    /// The key into which it copies or moves what its other keys have, if it is such a command.
    #[inline]
    pub fn destination<'a>(&self, args: Args<'a>) -> Option<&'a [u8]> {
        match (self.has(Trait::IntoFirst), self.has(Trait::IntoLast)) {
            (true, _) => self.keys_in(args).next(),
            (_, true) => self.keys_in(args).last(),
            _ => None,
        }
    }

    #[inline]
    pub fn has(&self, wanted: Trait) -> bool {
        self.traits & mask_of(&[wanted]) != 0
    }

    /// Whether it is [`Trait::Plain`] with so many arguments. Any option of `SET` may be a lifetime.
    pub fn is_plain(&self, count: usize) -> bool {
        self.has(Trait::Plain) && (self.effect != Effect::Replaces || count == 3)
    }

    /// Whether it is [`Trait::Blind`] with these arguments. `SET` may have no option but a lifetime.
    pub fn is_blind(&self, args: Args) -> bool {
        let is_expiry = |it| matches!(Keyword::new(it).as_str(), "ex" | "px" | "exat" | "pxat");
        match (self.effect, self.keys) {
            (Effect::Replaces, Keys::First) if self.arity < 0 && args.len() > 3 => {
                self.has(Trait::Blind) && args.len() == 5 && is_expiry(args[3])
            }
            _ => self.has(Trait::Blind) || self.effect == Effect::Sets,
        }
    }

    /// How it can take elements out of its keys, but for a destination. See [`Effect::discards`] too.
    #[inline]
    pub fn removal(&self, args: Args) -> Option<Removal> {
        let trims = |word: &&[u8]| matches!(Keyword::new(word).as_str(), "maxlen" | "minid");
        match self.removes? {
            Removes::IfTrimming if !args[2..].iter().take_while(|it| **it != b"*").any(trims) => {
                None
            }
            Removes::UnlessPositive if matches!(args[2], [b'1'..=b'9', ..]) => None,
            Removes::Consumes | Removes::IfTrimming => Some(Removal::Routine),
            Removes::Discards | Removes::UnlessPositive => Some(Removal::Discard),
        }
    }

    /// What it does with this first argument. None if only its keys or its caller can tell.
    pub fn does(&self, first: Option<&[u8]>) -> Option<Does> {
        let first = || Keyword::new(first.unwrap_or_default());
        let is_among = |all: &[&str]| all.is_empty() || all.contains(&first().as_str());
        self.doings.iter().find(|it| is_among(it.1)).map(|it| it.0)
    }

    pub fn publishes(&self) -> bool {
        self.writes && self.scope.is_some()
    }

    /// Whether it begins or ends subscriptions.
    pub fn subscribes(&self) -> bool {
        !self.writes && self.scope.is_some()
    }

    /// Whether, with this first argument, later requests on its connection may run or be answered differently.
    pub fn changes_connection<'a>(&self, first: impl FnOnce() -> Option<&'a [u8]>) -> bool {
        let is_switch = |unless: &[&str]| {
            let first = first().unwrap_or_default();
            !(unless.iter()).any(|it| first.eq_ignore_ascii_case(it.as_bytes()))
        };
        self.subscribes() || self.switches_unless.is_some_and(is_switch)
    }

    pub fn flushes(&self) -> bool {
        self.writes && self.has(Trait::OnAllKeys)
    }

    /// Whether it can be part of a transaction, and so be wrapped in `ONCE` if it has keys.
    pub fn fits_transaction(&self) -> bool {
        matches!(self.reach, Reach::Data | Reach::Node)
    }

    /// Whether it runs a script or a function.
    pub fn is_script(&self) -> bool {
        self.script.is_some()
    }

    /// Whether these arguments ask it to wait for a key.
    pub fn may_block(&self, args: Args) -> bool {
        self.timeout
            .is_some_and(|it| it.position_in(args).is_some())
    }

    /// The one slot of its keys, if it has any.
    #[inline]
    pub fn slot(&self, args: Args) -> Result<Option<Slot>, Mistake> {
        common_slot(self.keys_in(args).map(Slot::of))
    }

    /// Whether it is a `SORT` that may read keys in slots which it does not name.
    #[inline]
    pub fn strays(&self, args: Args) -> bool {
        self.has(Trait::Sorts) && Sorting::parse(args, true, true).is_ok_and(|it| it.strays)
    }

    /// The refusal, unless a connection with this role may run it.
    #[inline]
    pub fn permit(&self, args: Args, role: Option<Role>) -> Result<(), Mistake> {
        match role {
            _ if self.role_needed(args) <= role => Ok(()),
            None => Err(NOT_AUTHENTICATED.into()),
            Some(role) => {
                let (role, name) = (role.name(), self.name());
                let name = name.as_str();
                Err(
                    format!("NOPERM a {role} user has no permissions to run this '{name}' command")
                        .into(),
                )
            }
        }
    }

    /// None if a connection need not authenticate first.
    pub fn role_needed(&self, args: Args) -> Option<Role> {
        let is_among = |names: &[&str]| {
            args.get(1)
                .is_some_and(|it| names.contains(&Keyword::new(it).as_str()))
        };
        match self.needs {
            Needs::Nothing => None,
            Needs::AnyUser => Some(Role::ReadOnly),
            Needs::Admin(except) if !is_among(except) => Some(Role::Admin),
            _ => Some(if self.writes {
                Role::ReadWrite
            } else {
                Role::ReadOnly
            }),
        }
    }
}

/// Makes a method for each, with which a row sets optional columns.
macro_rules! setters {
    ($($name:ident($($arg:ident: $type:ty)?) { $($column:tt)* })*) => {
        impl Command {
            $(pub(crate) const fn $name(self, $($arg: $type)?) -> Command {
                Command { $($column)*, ..self }
            })*
        }
    };
}

setters! {
    reaching(reach: Reach) { reach }
    for_unauthenticated() { needs: Needs::Nothing }
    for_any_user() { needs: Needs::AnyUser }
    for_admins(except: &'static [&'static str]) { needs: Needs::Admin(except) }
    flagged(flags: &'static [&'static str]) { flags }
    with(subcommands: &'static [(&'static str, i8)]) { subcommands }
    blocking(timeout: Timeout) { timeout: Some(timeout) }
    split(split: Split) { split: Some(split) }
    at(end: End) { end: Some(end) }
    seeking(item: Item) { item: Some(item) }
    running(script: Script) { script: Some(script) }
    of(scope: Scope) { scope: Some(scope), flags: &["pubsub"] }
    removing(removes: Removes) { removes: Some(removes) }
    doing(doings: Doings) { doings }
    switching(unless: &'static [&'static str]) { switches_unless: Some(unless) }
    is(traits: &[Trait]) { traits: mask_of(traits) }
}

const fn mask_of(traits: &[Trait]) -> u16 {
    match traits {
        [] => 0,
        [first, rest @ ..] => 1 << *first as u16 | mask_of(rest),
    }
}

pub fn common_slot(mut slots: impl Iterator<Item = Slot>) -> Result<Option<Slot>, Mistake> {
    let first = slots.next();
    if slots.all(|slot| Some(slot) == first) {
        Ok(first)
    } else {
        Err(CROSS_SLOT.into())
    }
}

/// Which of these subcommands is called. Each comes with its arity, which counts as a command's does.
pub fn subcommand(args: Args, known: &[(&'static str, i8)]) -> Result<&'static str, Mistake> {
    let (command, given) = (Keyword::new(args[0]), Keyword::new(args[1]));
    let Some(&(name, arity)) = known.iter().find(|it| it.0 == given.as_str()) else {
        let (command, given) = (command.as_str().to_uppercase(), excerpt(args[1]));
        return Err(Mistake::from(format!(
            "ERR unknown subcommand '{given}'. Try {command} HELP."
        )));
    };
    match fits_arity(args.len(), arity) {
        true => Ok(name),
        false => Err(wrong_arity(&format!("{}|{name}", command.as_str()))),
    }
}

/// A negative arity allows more arguments than that many.
fn fits_arity(count: usize, arity: i8) -> bool {
    let needed = usize::from(arity.unsigned_abs());
    count == needed || arity < 0 && count > needed
}

/// A command that changes no data, that any user may send, and that has none of the optional properties.
pub(crate) const fn read(arity: i8, keys: Keys, usage: &'static str) -> Command {
    Command {
        usage,
        name: Keyword::EMPTY,
        family: "",
        number: 0,
        flags: &[],
        arity,
        keys,
        writes: false,
        effect: Effect::Nothing,
        timeout: None,
        split: None,
        end: None,
        item: None,
        script: None,
        scope: None,
        reach: Reach::Data,
        removes: None,
        doings: &[],
        switches_unless: None,
        traits: 0,
        needs: Needs::User,
        subcommands: &[],
    }
}

pub(crate) const fn write(arity: i8, keys: Keys, effect: Effect, usage: &'static str) -> Command {
    Command {
        writes: true,
        effect,
        ..read(arity, keys, usage)
    }
}
