//! A command, and its form on the wire.

use crate::Slot;
use crate::crowds::Route;
use scatterback_resp::shape::Keys;
use scatterback_resp::slot::SlotRange;
use scatterback_resp::words::parse_integer;
use scatterback_spec::{Command as Entry, Does, Trait};
use std::collections::BTreeSet;
use std::time::Duration;

/// A command with its arguments. Its constructor says where it goes, and whether it may be repeated
/// freely.
#[derive(Clone, Debug)]
pub struct Command {
    pub(crate) slot: Slot,
    pub(crate) writes: bool,
    /// Its caller has said that it changes nothing.
    pub(crate) is_read: bool,
    word_count: usize,
    /// Each already a RESP bulk string.
    words: Vec<u8>,
}

impl Command {
    /// A command that changes nothing, and whose first argument is `key`.
    pub fn read(name: &str, key: impl AsRef<[u8]>) -> Command {
        Command {
            slot: Slot::of(key.as_ref()),
            is_read: true,
            ..Command::keyless(name).arg(key)
        }
    }

    /// A command that may change something, and whose first argument is `key`.
    pub fn write(name: &str, key: impl AsRef<[u8]>) -> Command {
        Command {
            writes: true,
            is_read: false,
            ..Command::read(name, key)
        }
    }

    /// A command about a node and not a key, for [`Client::call_node`](crate::Client::call_node).
    ///
    /// If its answer is lost, it ends in [`Error::Unknown`](crate::Error::Unknown), unless it is a
    /// well-known question such as `INFO`. For a script that is to run exactly once, use
    /// [`write`](Self::write) and [`routed_by`](Self::routed_by).
    pub fn keyless(name: &str) -> Command {
        Command {
            slot: Slot::default(),
            writes: false,
            is_read: false,
            word_count: 0,
            words: Vec::with_capacity(64),
        }
        .arg(name)
    }

    /// A command from all its words, the name among them, for [`routing`](crate::routing). A
    /// client treats it as [`keyless`](Self::keyless).
    pub fn from_words(words: &[&[u8]]) -> Command {
        let room = words.iter().map(|word| word.len() + HEADER_BYTES_MAX).sum();
        let empty = Command {
            slot: Slot::default(),
            writes: false,
            is_read: false,
            word_count: 0,
            words: Vec::with_capacity(room),
        };
        words.iter().fold(empty, Command::arg)
    }

    /// One command, or a transaction, with keys in any slots, for the owner of `home` to run. Each `watched` key
    /// comes with the token of its watch. This is for [`routing`](crate::routing).
    pub fn across(
        home: Slot,
        watched: &[[Vec<u8>; 2]],
        commands: &[Command],
        is_transaction: bool,
    ) -> Command {
        Command::across_by(Route::fixed(home), watched, commands, is_transaction)
    }

    /// The same for a request that may travel with others.
    pub fn across_by(
        route: Route,
        watched: &[[Vec<u8>; 2]],
        commands: &[Command],
        is_transaction: bool,
    ) -> Command {
        let home = route.home;
        let mut all = Command::keyless("ACROSS").number(home.index() as i64);
        let front = all.clone();
        for (word, is_said) in [("ROAMING", route.is_roaming), ("JOINING", route.is_joining)] {
            all = if is_said { all.arg(word) } else { all };
        }
        for [key, token] in watched {
            all = all.arg("WATCHED").arg(key).arg(token);
        }
        all = all.arg(if is_transaction { "EXEC" } else { "CALL" });
        for command in commands {
            if is_transaction {
                all = all.number(command.word_count as i64);
            }
            all.words.extend_from_slice(&command.words);
            all.word_count += command.word_count;
        }
        // A transaction may have more words than one request.
        if all.word_count > scatterback_resp::parser::ARGUMENTS_MAX / 2 {
            let rest = &all.words[front.words.len()..];
            all = front.arg("PACKED").arg(rest);
        }
        Command {
            slot: home,
            writes: commands.iter().any(|it| it.writes),
            is_read: !commands.iter().any(Command::may_have_effect),
            ..all
        }
    }

    /// As [`across`](Self::across), for a blocking command that has found nothing before. A node of release 0.5.0
    /// answers that with a syntax error.
    pub fn resumed_across(home: Slot, command: &Command) -> Command {
        let front = Command::keyless("ACROSS").number(home.index() as i64);
        Command {
            slot: home,
            writes: command.writes,
            is_read: !command.may_have_effect(),
            ..(command.each_word()).fold(front.arg("RESUMED").arg("CALL"), Command::arg)
        }
    }

    /// A `WATCH` of one key that answers with a token for [`across`](Self::across).
    pub fn watch_across(key: &[u8]) -> Command {
        let across = Command::keyless("ACROSS").number(Slot::of(key).index() as i64);
        Command {
            is_read: true,
            ..across.arg("WATCH").arg(key).routed_by(key)
        }
    }

    /// Names the key of a command whose first argument is not a key, such as `EVAL` or `LMPOP`.
    /// Without this, the command reaches its key's owner only by a redirection.
    #[must_use]
    pub fn routed_by(self, key: impl AsRef<[u8]>) -> Command {
        Command {
            slot: Slot::of(key.as_ref()),
            ..self
        }
    }

    /// Whether it may have had an effect if its answer is lost. Its bytes may still reach the node
    /// after the connection has been given up.
    pub(crate) fn may_have_effect(&self) -> bool {
        if self.writes {
            return true;
        }
        let mut words = self.each_word();
        let mut name = words.next().unwrap_or_default();
        if name.eq_ignore_ascii_case(b"inslots") {
            name = words.nth(2).unwrap_or_default();
        }
        if name.eq_ignore_ascii_case(b"log") {
            name = words.nth(1).unwrap_or_default();
        }
        let does = Entry::named(name).and_then(|it| it.does(words.next()));
        does.map_or(!self.is_read, |it| it != Does::Asks)
    }

    /// Its row in the table of commands.
    pub fn entry(&self) -> Option<&'static Entry> {
        Entry::named(self.each_word().next()?)
    }

    /// Its only key, if it is a write that is quick and sets no lifetime.
    pub fn key_of_plain(&self) -> Option<&[u8]> {
        let is_plain = self.entry()?.is_plain(self.word_count);
        self.each_word().nth(1).filter(|_| is_plain)
    }

    pub(crate) fn is_across(&self) -> bool {
        self.words.starts_with(b"$6\r\nACROSS\r\n")
    }

    /// Whether later requests on its connection would run or be answered differently.
    pub(crate) fn changes_connection(&self) -> bool {
        let mut words = self.each_word();
        let name = words.next().unwrap_or_default();
        match Entry::named(name) {
            Some(entry) => entry.changes_connection(|| words.next()),
            None => (FEEDS_OF_REDIS.iter()).any(|it| name.eq_ignore_ascii_case(it.as_bytes())),
        }
    }

    /// Whether it is about all keys, which a node takes to mean all of its own.
    pub(crate) fn is_over_all_keys(&self) -> bool {
        self.entry().is_some_and(|it| it.has(Trait::OnAllKeys))
    }

    /// The same command, which a node refuses unless it owns every slot.
    pub(crate) fn in_all_slots(&self) -> Command {
        let last = SlotRange::ALL.last.to_string();
        let scope: [&[u8]; 3] = [b"INSLOTS", b"0", last.as_bytes()];
        self.with_words(&Vec::from_iter(scope.into_iter().chain(self.each_word())))
    }

    /// Whether it is an `EVAL`, an `EVALSHA` or an `FCALL`.
    pub fn is_script(&self) -> bool {
        self.entry().is_some_and(|it| it.writes && it.is_script())
    }

    /// Whether it is a script that declares no keys.
    pub fn is_script_without_keys(&self) -> bool {
        self.is_script() && self.each_word().nth(2) == Some(b"0")
    }

    /// The slot that it writes, unless only a node can know.
    pub(crate) fn written_slot(&self) -> Option<Slot> {
        let key = match self.entry().map_or(Keys::None, |it| it.keys) {
            _ if !(self.writes || self.is_script()) || self.is_across() => None,
            Keys::None | Keys::First | Keys::All | Keys::Pairs => self.each_word().nth(1),
            keys => keys
                .positions_in(&Vec::from_iter(self.each_word()))
                .next()
                .and_then(|at| self.each_word().nth(at)),
        };
        key.map(Slot::of)
    }

    /// For a request across slots, those that it may write, taking each argument for a key. None if they could be any.
    pub(crate) fn possible_slots(&self) -> Option<BTreeSet<Slot>> {
        let mut words = self.each_word().skip(2).filter(|_| self.is_across());
        let is_transaction = loop {
            match words.next()? {
                b"WATCHED" => _ = words.nth(1),
                b"RESUMED" | b"ROAMING" | b"JOINING" => {}
                b"CALL" => break false,
                b"EXEC" => break true,
                _ => return None,
            }
        };
        let (mut words, mut slots) = (words.peekable(), BTreeSet::new());
        while words.peek().is_some() {
            let count = match is_transaction {
                true => usize::try_from(parse_integer(words.next()?)?).ok()?,
                false => usize::MAX,
            };
            let mut command = words.by_ref().take(count);
            if Entry::named(command.next()?).is_some_and(|it| it.writes && it.is_script()) {
                return None;
            }
            slots.extend(command.map(Slot::of));
        }
        Some(slots)
    }

    /// How long it asks to block.
    pub(crate) fn wait(&self) -> Option<Duration> {
        let timeout = self.entry()?.timeout?;
        let words = Vec::from_iter(self.each_word());
        timeout.parse(words[timeout.position_in(&words)?])
    }

    /// The same command with another [wait](Self::wait).
    pub(crate) fn waiting_for(&self, wait: Duration) -> Option<Command> {
        let timeout = self.entry()?.timeout?;
        let (text, mut words) = (timeout.text(wait), Vec::from_iter(self.each_word()));
        let position = timeout.position_in(&words)?;
        words[position] = text.as_bytes();
        Some(self.with_words(&words))
    }

    /// A command that is routed and repeated like this one.
    pub(crate) fn with_words(&self, words: &[&[u8]]) -> Command {
        let Command {
            word_count, words, ..
        } = Command::from_words(words);
        Command {
            word_count,
            words,
            ..*self
        }
    }

    /// Its name and its arguments.
    pub fn each_word(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.words[..];
        std::iter::from_fn(move || {
            let header = rest.iter().position(|&byte| byte == b'\n')? + 1;
            let length: usize = str::from_utf8(&rest[1..header - 2]).ok()?.parse().ok()?;
            let word = &rest[header..header + length];
            rest = &rest[header + length + 2..];
            Some(word)
        })
    }

    /// The length of its words as they are sent.
    pub fn bytes(&self) -> usize {
        self.words.len()
    }

    /// Adds an argument.
    #[must_use]
    pub fn arg(mut self, word: impl AsRef<[u8]>) -> Command {
        put_word(&mut self.words, word.as_ref());
        self.word_count += 1;
        self
    }

    /// Adds a number as an argument.
    #[must_use]
    pub fn number(self, number: i64) -> Command {
        self.arg(itoa::Buffer::new().format(number))
    }

    /// Appends the command as it is sent.
    pub fn encode(&self, wire: &mut Vec<u8>) {
        self.encode_after(&[], wire);
    }

    /// The same, as the last arguments of a command that begins with these words.
    pub(crate) fn encode_after(&self, first: &[&[u8]], wire: &mut Vec<u8>) {
        wire.reserve(self.words.len() + HEADER_BYTES_MAX);
        put_header(wire, b'*', first.len() + self.word_count);
        first.iter().for_each(|word| put_word(wire, word));
        wire.extend_from_slice(&self.words);
    }
}

/// After these, Redis and Valkey send without being asked. Scatterback lacks them.
const FEEDS_OF_REDIS: [&str; 3] = ["monitor", "sync", "psync"];

/// What a word of less than a gigabyte takes besides its bytes.
const HEADER_BYTES_MAX: usize = 14;

fn put_word(wire: &mut Vec<u8>, word: &[u8]) {
    wire.reserve(word.len() + HEADER_BYTES_MAX);
    put_header(wire, b'$', word.len());
    wire.extend_from_slice(word);
    wire.extend_from_slice(b"\r\n");
}

fn put_header(wire: &mut Vec<u8>, kind: u8, count: usize) {
    wire.push(kind);
    wire.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
    wire.extend_from_slice(b"\r\n");
}
