//! `SLOWLOG`: the latest requests that ran for long, or were held.
//!
//! An ordinary request never reads a clock. Every request counts its work anyway, to keep turns
//! fair, and only one that did much, or took several turns, is timed. Its time is from the last
//! reading of the clock, and so includes the light requests just before it in its turn: under a
//! millisecond.
//!
//! A proxy's clients share its connections, so it says afterwards whose request that was, with `CLIENT BLAME`.

use crate::arguments::help;
use crate::arguments::{Args, Keyword, integer};
use crate::outcome::{Outcome, error};
use crate::request::Request;
use crate::session::Session;
use scatterback_lua::Digest;
use scatterback_probes::Stopwatch;
use scatterback_protocol::{Clock, Time};
use scatterback_spec::wrappers::{WORD_BYTES_MAX, fingerprint, unwrapped};
use scatterback_spec::{Command, Keys, Script, Trait};
use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

/// As much as about 64 small requests.
pub const WORK_TIMED_MIN: usize = 64 << 10;

const WORDS_KEPT_MAX: usize = 31;
/// A proxy names the client as soon as it has the reply.
const BLAMED_WITHIN: Duration = Duration::from_secs(10);
/// A write whose usage has one of these words carries data.
const DATA: [&str; 6] = [
    "value", "element", "member", "message", "payload", "argument",
];
/// The digest of a longer script would hold up the node.
const DIGESTED_BYTES_MAX: usize = 1 << 20;

pub struct Slowlog {
    /// Below zero, nothing is logged.
    pub threshold_us: i64,
    pub entries_max: usize,
    /// Of all entries ever.
    pub count: u64,
    /// The newest first.
    entries: VecDeque<Entry>,
    last_reading: Time,
}

struct Entry {
    id: u64,
    wall_ms: u64,
    took_us: i64,
    words: Vec<Vec<u8>>,
    /// That of a script which has come as text.
    digest: Option<Digest>,
    client_addr: Vec<u8>,
    client_name: Vec<u8>,
    user: Vec<u8>,
    /// It has come from a proxy, which has yet to name the client: its fingerprint, and when it ended.
    unblamed: Option<(i64, Time)>,
}

pub fn slowlog(request: &mut Request) -> Outcome {
    let (entries, reply) = (&mut request.shared.slowlog.entries, &mut *request.reply);
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("get", count @ ([] | [_])) => {
            let count = count.first().map_or(Ok(10), |count| integer(count));
            let count = (count.ok().filter(|&count| count >= -1))
                .ok_or(error("ERR count should be greater than or equal to -1"))?;
            let count = usize::try_from(count)
                .unwrap_or(usize::MAX)
                .min(entries.len());
            reply.array(count);
            for entry in entries.iter().take(count) {
                reply.array(6);
                reply.integer(entry.id);
                reply.integer(request.host.calendar().date_ms(entry.wall_ms) / 1000);
                reply.integer(entry.took_us);
                reply.bulks(&entry.shown_words());
                reply.bulk(&entry.client_addr);
                reply.bulk(&entry.client_name);
            }
        }
        ("len", []) => reply.integer(entries.len()),
        ("reset", []) => {
            entries.clear();
            reply.ok();
        }
        _ => return help(request.args, request.reply),
    }
    Ok(())
}

/// `CLIENT BLAME fingerprint address name command`, on any connection of the same user. The answer is the threshold,
/// below which the proxy need not tell.
pub fn blame(request: &mut Request, words: Args) -> Outcome {
    let (log, now) = (&mut request.shared.slowlog, request.clock.now);
    let (print, user) = (integer(words[0])?, request.session.user());
    let is_its = |it: &&mut Entry| {
        let is_recent = |(own, at)| own == print && now < at + BLAMED_WITHIN;
        it.unblamed.is_some_and(is_recent) && it.user == user
    };
    request.tally.work += 64 * log.entries.len();
    if let Some(entry) = log.entries.iter_mut().find(is_its) {
        [entry.client_addr, entry.client_name] = [words[1], words[2]].map(shortened);
        entry.unblamed = None;
        // The proxy sends the text of a short script, and may choose the form that only reads.
        if let Some(called) = Command::named(words[3]).filter(|it| it.is_script())
            && Command::named(&entry.words[0]).is_some_and(Command::is_script)
        {
            entry.words[0] = words[3].to_ascii_uppercase();
            if let Some(digest) = entry
                .digest
                .take_if(|_| called.script == Some(Script::Digest))
            {
                entry.words[1] = digest.0.to_vec();
            }
        }
    }
    request.reply.integer(log.threshold_us);
    Ok(())
}

impl Entry {
    /// Some libraries cannot read an entry with a seventh field, so what Redis lacks follows the command's words.
    fn shown_words(&self) -> Vec<Vec<u8>> {
        let digest = (self.digest).map(|it| [b"(digest ", &it.0[..], b")"].concat());
        let is_named = !matches!(&self.user[..], b"" | b"default");
        let user = is_named.then(|| [b"(user ", &self.user[..], b")"].concat());
        Vec::from_iter(self.words.iter().cloned().chain(digest).chain(user))
    }
}

impl Default for Slowlog {
    fn default() -> Slowlog {
        Slowlog {
            threshold_us: 10_000,
            entries_max: 128,
            count: 0,
            entries: VecDeque::new(),
            last_reading: Time(0),
        }
    }
}

impl Slowlog {
    /// Sets how many entries are kept.
    pub fn limit(&mut self, count: i64) -> Outcome {
        let count = usize::try_from(count).ok().filter(|&it| it <= 4096);
        self.entries_max = count.ok_or(error("ERR slowlog-max-len must be from 0 to 4096"))?;
        self.entries.truncate(self.entries_max);
        Ok(())
    }

    /// The request has just ended. It `began` in an earlier turn, or else in this one.
    #[cold]
    pub fn consider(&mut self, args: Args, session: &Session, began: Option<Time>, turn: Clock) {
        let now = Stopwatch::now().map_or(turn.now, |reading| Time(0) + reading);
        let last_reading = std::mem::replace(&mut self.last_reading, now);
        let took_us = (now - began.unwrap_or(last_reading.max(turn.now))).as_micros() as i64;
        if !(0..=took_us).contains(&self.threshold_us) {
            return;
        }
        let args = unwrapped(args);
        let Some(command) = args.first().and_then(|it| Command::named(it)) else {
            return;
        };
        let text = args.get(1).filter(|_| command.script == Some(Script::Text));
        let addr = session.origin.addr;
        self.entries.push_front(Entry {
            id: self.count,
            wall_ms: turn.wall_ms,
            took_us,
            words: kept_words(command, &args, matches!(args, Cow::Owned(_))),
            digest: (text.filter(|it| it.len() <= DIGESTED_BYTES_MAX)).map(|it| Digest::of(it)),
            client_addr: addr.map_or("?:0".into(), |it| it.to_string().into()),
            client_name: shortened(session.name()),
            user: session.user().to_vec(),
            unblamed: session.is_ordered.then(|| (fingerprint(&args), turn.now)),
        });
        self.entries.truncate(self.entries_max);
        self.count += 1;
    }
}

/// Any user may read the log, so it keeps no password, and nothing that a command stores or publishes.
fn kept_words(command: &Command, args: Args, is_cut: bool) -> Vec<Vec<u8>> {
    let is_on_keys = command.keys != Keys::None || command.has(Trait::OnAllKeys);
    let is_subcommand = |word: &&[u8]| {
        let mut forms = command.usage.split(' ');
        forms.any(|it| it.as_bytes() == word.to_ascii_uppercase())
    };
    let leading = match () {
        () if command.is_script() => 3,
        () if !is_on_keys => {
            let first = args.get(1).filter(|it| it.len() < 32);
            1 + usize::from(!command.has(Trait::LogsIn) && first.is_some_and(is_subcommand))
        }
        () if command.writes && DATA.iter().any(|it| command.usage.contains(it)) => 1,
        () => args.len(),
    };
    let leading = leading.min(args.len());
    let keys = command.keys.positions_in(args).filter(|&it| it >= leading);
    let kept = (0..leading).chain(keys).take(WORDS_KEPT_MAX);
    let mut words = Vec::from_iter(kept.map(|it| shortened(args[it])));
    match args.len().saturating_sub(words.len()) {
        _ if is_cut => words.push(b"... (many more arguments)".into()),
        0 => {}
        more => words.push(format!("... ({more} more arguments)").into()),
    }
    words
}

fn shortened(word: &[u8]) -> Vec<u8> {
    word[..word.len().min(WORD_BYTES_MAX)].to_vec()
}
