//! Which keys were written lately, by whom and when. That decides whether a write is late
//! (rule: no-late-writes).
//!
//! A key counts as written if a write command has named it, even one that changed nothing, such as a
//! `DEL` of an absent key. So the log cannot serve for this. A prompt write only adds to a ring, which is
//! indexed when a stamp has expired.
//!
//! On a hot key, every repeat of a late write would be late again. So its keys are then kept for it, and
//! the writes that are sent later wait. Earlier ones need not, since its client was still there after them.
//!
//! A write that yields is late only for another sender's, and not if both can stand: a count is not dropped
//! for another count, nor a field for another field.

use crate::arguments::{Args, Keyword};
use crate::table::Command;
use foldhash::fast::FixedState;
use scatterback_log::Write;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::late::{GRACE, Stamp, proxy_of, sender_of};
use scatterback_protocol::trade::Removal;
use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::time::Duration;

/// So many take 4 MB, and a few milliseconds to index.
const ENTRIES_MAX: usize = 1 << 17;
/// Writers that share a group are taken for each other once their writes are forgotten.
const GROUPS: usize = 1 << 15;
/// This bit of a key's hash says that all of its value was replaced.
const OVERWRITTEN: u64 = 1;
/// This one says that any part of it may have been, so that even an addition could undo the write.
const ALTERED: u64 = 2;
const MARKS: u64 = OVERWRITTEN | ALTERED;
/// Both together say that a trade may have written any of its members.
const IN_MEMBERS: u64 = MARKS;
/// Whatever a sender claims, a reading of the clock still fits a reply.
const LOST_NS_MAX: u64 = 1 << 60;

/// The keys and the members that a job has named, and whether it may undo any write to those keys.
/// Last come the keys from which it has removed elements, in order.
pub struct Named([Vec<u64>; 2], bool, Vec<(u64, Removal)>);

#[derive(Default)]
pub struct Written {
    keys: Ring,
    /// The fields and members that were written by name.
    members: Ring,
    /// The running request does more than add to its keys, and write members by name.
    may_undo_any: bool,
    /// The keys from which it has removed elements, other than by replacing them.
    removed: Vec<(u64, Removal)>,
    /// Who has flushed. Any key may have been written before those times.
    flushes: Writers,
    /// For each key, the late writes for whose repeats it is kept, the oldest first.
    kept: foldhash::HashMap<u64, VecDeque<Keeper>>,
    swept_at: Time,
    /// The running request had been sent by then, and has passed a keeper for that reason.
    sent_by: Option<Time>,
    /// Since then, no request within `ONCE` has failed to run on the connections that share each of these. To
    /// share one costs only a round trip.
    unrefused_since: [Time; 32],
    /// For how long senders and jurors have shown this node's clock to have stood still.
    lost_ns: u64,
    /// When a write last ran that no proxy had stamped.
    last_direct_at: Option<Time>,
}

struct Ring {
    /// What the running request has named.
    named: Vec<u64>,
    entries: VecDeque<Entry>,
    /// How many entries have left it, all of them from before `known_since`.
    dropped: usize,
    known_since: Time,
    /// Who made those, and when they ran.
    forgotten: Writers,
    /// The last of those times for each group of writers, in nanoseconds.
    forgotten_of: Vec<u64>,
    index: foldhash::HashMap<u64, Writers>,
    /// The entries that the index covers, counted from the first that there ever was.
    indexed: Range<usize>,
}

#[derive(Clone, Copy)]
struct Entry {
    key: u64,
    writer: u64,
    ran_at: Time,
    sent_by: Time,
}

/// The last write of a key, and the time of the last by anyone else and by another sender.
#[derive(Default)]
struct Writers {
    last: (u64, Time),
    other: Option<Time>,
    other_sender: Option<Time>,
}

struct Keeper {
    writer: u64,
    during: Range<Time>,
}

/// The arguments of a command that replaces keys, or members of one key, whatever they hold.
#[derive(Clone, Copy)]
pub struct Overwrites {
    pub of_members: bool,
    /// Each key or member has so many arguments, and this one of them is its name.
    stride: usize,
    name: usize,
}

impl Overwrites {
    pub fn of(command: &Command, args: Args) -> Option<Overwrites> {
        let is_expiry = |word| matches!(Keyword::new(word).as_str(), "ex" | "px" | "exat" | "pxat");
        let is_option = |word| {
            matches!(
                Keyword::new(word).as_str(),
                "nx" | "xx" | "gt" | "lt" | "ch" | "incr"
            )
        };
        let (of_members, stride, name) = match command.usage.as_bytes() {
            [b'S', b'E', b'T', b' ', ..] => (args.len() == 3
                || args.len() == 5 && is_expiry(args[3]))
            .then(|| (false, args.len() - 1, 0))?,
            _ => match (command.name().as_str(), args.len() % 2) {
                ("setex" | "psetex", _) => (false, 3, 0),
                ("mset", 1) => (false, 2, 0),
                ("del" | "unlink", _) => (false, 1, 0),
                ("hset" | "hmset", 0) => (true, 2, 0),
                ("zadd", 0) if !is_option(args[2]) => (true, 2, 1),
                ("hdel" | "sadd" | "srem" | "zrem", _) => (true, 1, 0),
                _ => return None,
            },
        };
        Some(Overwrites {
            of_members,
            stride,
            name,
        })
    }
}

pub(crate) fn hash(name: impl Hash) -> u64 {
    FixedState::default().hash_one(name) & !MARKS
}

fn group_of(writer: u64) -> usize {
    FixedState::default().hash_one(writer) as usize % GROUPS
}

impl Written {
    /// The clock by which senders stamp their writes. It makes up for the pauses that are known.
    pub fn reading(&self, now: Time) -> Time {
        Time(now.0 + self.lost_ns)
    }

    /// Puts a sender's stamp on this node's own clock. One that was sent in the future shows a pause, in
    /// which the stamps before it have expired.
    #[inline]
    pub fn adopt(&mut self, mut stamp: Stamp, now: Time) -> Stamp {
        let ahead_ns = stamp.sent.0.saturating_sub(now.0);
        if ahead_ns > self.lost_ns {
            // The pause was longer by the write's time on the way. Too long a one costs only round trips.
            self.lost_ns = ahead_ns.min(LOST_NS_MAX) + GRACE.as_nanos() as u64;
        }
        if stamp.until != Time::NEVER {
            stamp.until = Time(stamp.until.0.saturating_sub(self.lost_ns));
        }
        stamp.follows = (stamp.follows).map(|it| Time(it.0.saturating_sub(self.lost_ns)));
        stamp
    }

    pub fn note_pause(&mut self, length: Duration) {
        self.lost_ns += (length.as_nanos() as u64).min(LOST_NS_MAX.saturating_sub(self.lost_ns));
    }

    /// Whether the running request meets another's write since the jurors last answered, while direct clients
    /// write. Those have no stamps, so only the next answers can show whether a pause came before them.
    #[inline]
    pub fn may_follow_hidden_pause(&mut self, stamp: Stamp, confirmed_at: Time) -> bool {
        self.last_direct_at >= Some(confirmed_at)
            && self.conflicts(Stamp {
                until: confirmed_at,
                ..stamp
            })
    }

    pub fn note_refusal(&mut self, session: u64, now: Time) {
        self.unrefused_since[session as usize % self.unrefused_since.len()] = Time(now.0 + 1);
    }

    /// Whether a write that this one follows on its connection may have been refused.
    #[inline]
    pub fn is_out_of_turn(&self, session: u64, stamp: Stamp) -> bool {
        let since = self.unrefused_since[session as usize % self.unrefused_since.len()];
        stamp.follows.is_some_and(|it| it < since)
    }

    #[inline]
    pub fn begin_request(&mut self) {
        self.keys.named.clear();
        self.members.named.clear();
        self.removed.clear();
        (self.sent_by, self.may_undo_any) = (None, false);
    }

    #[inline]
    pub fn name(&mut self, key: &[u8], is_overwritten: bool) {
        self.keys.named.push(hash(key) | u64::from(is_overwritten));
        self.may_undo_any = true;
    }

    /// For a key of a trade, with what [`Named::mark_of`] has said at its home.
    pub fn name_as(&mut self, key: &[u8], mark: u8) {
        self.keys.named.push(hash(key) | u64::from(mark) & MARKS);
    }

    /// For a write command that has run.
    #[inline]
    pub fn name_all(&mut self, command: &Command, args: Args, overwrites: Option<Overwrites>) {
        let Some(it) = overwrites else {
            return self.name_changed(command, args);
        };
        let keys = command.keys_in(args).map(hash);
        if it.of_members {
            let (key, members) = (hash(args[1]), args[2 + it.name..].iter().step_by(it.stride));
            (self.members.named).extend(members.map(|member| hash((key, member)) | OVERWRITTEN));
            self.keys.named.extend(keys);
        } else {
            self.keys.named.extend(keys.map(|key| key | OVERWRITTEN));
            self.may_undo_any = true;
        }
    }

    /// The same for any command but a plain overwrite.
    fn name_changed(&mut self, command: &Command, args: Args) {
        let is_condition =
            |word: &&[u8]| matches!(Keyword::new(word).as_str(), "nx" | "xx" | "ifeq");
        let mut flag = 0;
        match command.name().as_str() {
            "incr" | "incrby" | "incrbyfloat" | "decr" | "decrby" | "append" | "lpush"
            | "rpush" | "lpushx" | "rpushx" | "xadd" | "pfadd" => {}
            "hincrby" | "hincrbyfloat" => self.members.named.push(hash((hash(args[1]), args[2]))),
            "zincrby" => self.members.named.push(hash((hash(args[1]), args[3]))),
            "set" if args[3..].iter().any(is_condition) => {
                (self.may_undo_any, flag) = (true, ALTERED)
            }
            "set" | "getset" | "getdel" => (self.may_undo_any, flag) = (true, OVERWRITTEN),
            // No addition undoes the work of a queue's consumer, or a new lifetime.
            "lpop" | "rpop" | "blpop" | "brpop" | "lmpop" | "blmpop" | "lmove" | "blmove"
            | "rpoplpush" | "brpoplpush" | "xreadgroup" | "xack" | "xclaim" | "xautoclaim"
            | "xdel" | "persist" => self.may_undo_any = true,
            "expire" | "pexpire" if matches!(args[2], [b'1'..=b'9', ..]) => {
                self.may_undo_any = true
            }
            // A script's commands speak for themselves.
            _ if command.is_script() => {}
            _ => (self.may_undo_any, flag) = (true, ALTERED),
        }
        (self.keys.named).extend(command.keys_in(args).map(|key| hash(key) | flag));
    }

    /// For a job or a trade, which takes effect later. A script may name one a million times.
    pub fn take_named(&mut self) -> Named {
        let named = [&mut self.keys, &mut self.members].map(|ring| {
            let mut named = std::mem::take(&mut ring.named);
            named.sort_unstable();
            named.dedup();
            named
        });
        let mut removed = std::mem::take(&mut self.removed);
        removed.sort_unstable();
        removed.dedup();
        Named(named, self.may_undo_any, removed)
    }

    pub fn note_removal(&mut self, key: &[u8], removal: Removal) {
        self.removed.push((hash(key), removal));
    }

    /// The keys whose elements the running request may remove, and how.
    pub fn removals(&self) -> impl Iterator<Item = (u64, Removal)> {
        let replaced = self.keys.named.iter().filter(|&it| it & OVERWRITTEN != 0);
        (replaced.map(|it| (it & !MARKS, Removal::Discard))).chain(self.removed.iter().copied())
    }

    /// The running request names all that its job has.
    pub fn adopt_named(&mut self, Named([keys, members], may_undo_any, removed): &Named) {
        self.removed.extend_from_slice(removed);
        self.may_undo_any |= may_undo_any;
        self.keys.named.extend_from_slice(keys);
        // More would only pass through the ring.
        (self.members.named).extend(members.iter().take(ENTRIES_MAX));
    }

    /// The running request has waited for its keys since then. It makes no later request late.
    pub fn note_sent_by(&mut self, time: Time) {
        self.sent_by = Some(time);
    }

    /// Whether the running request is a write.
    #[inline]
    pub fn has_named(&self) -> bool {
        !self.keys.named.is_empty()
    }

    /// The running request has taken effect.
    #[inline]
    pub fn end_request(&mut self, writer: u64, now: Time) {
        for ring in [&mut self.keys, &mut self.members] {
            ring.add_named(writer, now, self.sent_by.unwrap_or(now));
        }
        if proxy_of(writer) == 0 && self.has_named() {
            self.last_direct_at = Some(now);
        }
        if !self.kept.is_empty() {
            self.release(writer, now);
        }
    }

    pub fn note_flush(&mut self, writer: u64, now: Time) {
        self.flushes.add(proxy_of(writer), Time(now.0 + 1));
    }

    pub(crate) fn has_forgotten(&self, time: Time) -> bool {
        time < self.flushes.last.1.max(self.keys.known_since)
    }

    /// When one of these keys may last have been written, unless that was before `since`. The slot's earlier owner
    /// may have written any.
    pub fn last_write<'k>(
        &self,
        keys: impl Iterator<Item = &'k [u8]>,
        since: Time,
        inherited_until: Time,
    ) -> Option<Time> {
        let keys = foldhash::HashSet::from_iter(keys.map(hash));
        let mut recent = (self.keys.entries.iter().rev())
            .take_while(|it| it.ran_at >= since && !keys.is_empty());
        let known = recent.find(|it| keys.contains(&(it.key & !MARKS)));
        let at = known
            .map_or(self.keys.known_since, |it| it.ran_at)
            .max(inherited_until);
        (at >= since && !keys.is_empty()).then_some(at)
    }

    /// Whether it has forgotten writes of rivals since the stamp, and none of this writer's own.
    pub fn has_forgotten_only_others(&self, stamp: Stamp) -> bool {
        self.keys.forgotten.last_rival(stamp) > Some(stamp.until)
            && self.keys.forgotten_of[group_of(stamp.writer)] <= stamp.until.0
    }

    /// Whether anyone is known to have written this key since that time.
    pub fn remembers(&mut self, key: &[u8], since: Time) -> bool {
        self.keys.index_since(since);
        let writers =
            [0, OVERWRITTEN, ALTERED, IN_MEMBERS].map(|it| self.keys.index.get(&(hash(key) | it)));
        writers.into_iter().flatten().any(|it| it.last.1 >= since)
    }

    /// The keys of these writes that the running request has named, unless it only adds to them.
    pub fn replaced_of<'a>(&self, writes: &[Write<'a>]) -> Vec<&'a [u8]> {
        if !self.may_undo_any && self.members.named.iter().all(|it| it & OVERWRITTEN == 0) {
            return Vec::new();
        }
        let named = foldhash::HashSet::from_iter(self.keys.named.iter().map(|it| it & !MARKS));
        Vec::from_iter((writes.iter().map(|it| it.key)).filter(|it| named.contains(&hash(it))))
    }

    /// Whether anyone may have written any key since that time.
    pub fn has_any_since(&self, time: Time) -> bool {
        self.has_forgotten(time) || self.keys.entries.back().is_some_and(|it| it.ran_at >= time)
    }

    /// Whether the running request could undo a write that this node has run since its stamp.
    pub fn conflicts(&mut self, stamp: Stamp) -> bool {
        self.conflicts_if(self.may_undo_any, stamp)
    }

    /// The same, or one that the slot's earlier owner has run by that time.
    pub fn is_late(&mut self, stamp: Stamp, inherited_until: Time) -> bool {
        self.conflicts(stamp) || stamp.is_from_before(inherited_until)
    }

    /// Whether it is late even if it only adds to its keys.
    pub fn is_addition_late(&mut self, stamp: Stamp, inherited_until: Time) -> bool {
        self.conflicts_if(false, stamp) || stamp.is_from_before(inherited_until)
    }

    fn conflicts_if(&mut self, may_undo_any: bool, stamp: Stamp) -> bool {
        if stamp.yields.is_none() {
            return self.has_forgotten(stamp.until) || self.keys.has_rival(|_| true, stamp);
        } else if Mutant::NeverYield.is_on() {
            return false;
        }
        let is_late = |ring: &mut Ring, undoes: &dyn Fn(u64) -> bool| {
            let forgotten = ring.forgotten.last_rival(stamp).unwrap_or_default();
            !ring.named.is_empty()
                && (stamp.is_from_before(forgotten) || ring.has_rival(undoes, stamp))
        };
        // Another node's direct client has made none of the flushes here.
        let writer = Some(proxy_of(stamp.writer)).filter(|&it| it != 0);
        let writer = writer.unwrap_or(stamp.writer);
        self.flushes.last_rival(Stamp { writer, ..stamp }) > Some(stamp.until)
            || is_late(&mut self.keys, &|_| may_undo_any)
            || is_late(&mut self.members, &|member| member & OVERWRITTEN != 0)
            || !self.members.named.is_empty()
                && (self.keys.named.iter())
                    .any(|it| self.keys.has_other_writer(it | IN_MEMBERS, stamp))
    }

    /// The running request is late. If it is a repeat that became so on its way, its keys are kept for the
    /// next. That lasts longer the longer it has waited, so a slow sender gets its turn too.
    pub fn keep_for_repeat(&mut self, stamp: Stamp, now: Time) {
        self.release(stamp.writer, now);
        if stamp.until < stamp.sent || stamp.waited.is_zero() || stamp.yields.is_some() {
            return;
        }
        let end = now + GRACE + (stamp.waited / 8).min(GRACE * 50);
        for key in &self.keys.named {
            let (writer, during) = (stamp.writer, now..end);
            (self.kept.entry(key & !MARKS).or_default()).push_back(Keeper { writer, during });
        }
    }

    /// Whether the running request must wait for another's repeat. It had been `sent_by` that time.
    #[inline]
    pub fn is_kept(&mut self, writer: u64, sent_by: impl Fn() -> Time, now: Time) -> bool {
        !self.kept.is_empty()
            && self.keys.named.iter().any(|key| {
                let keepers = self.kept.get(&(key & !MARKS)).into_iter().flatten();
                let mut others = keepers.filter(|it| it.writer != writer);
                others.find(|it| now < it.during.end).is_some_and(|first| {
                    self.sent_by = Some(sent_by());
                    sent_by() >= first.during.start
                })
            })
    }

    /// Ends this writer's hold on the keys of the running request, and forgets the keys that nobody holds.
    #[cold]
    fn release(&mut self, writer: u64, now: Time) {
        for key in &self.keys.named {
            if let Some(keepers) = self.kept.get_mut(&(key & !MARKS)) {
                keepers.retain(|it| it.writer != writer && now < it.during.end);
            }
        }
        if self.swept_at + GRACE <= now {
            self.swept_at = now;
            (self.kept).retain(|_, keepers| keepers.iter().any(|it| now < it.during.end));
        }
    }

    /// What is left of a command without the keys and members that others are known to have overwritten since
    /// the stamp. It is as if it had run just before them. None if nothing is left.
    pub fn spare<'a>(
        &mut self,
        command: &Command,
        args: Args<'a>,
        stamp: Stamp,
    ) -> Option<Vec<&'a [u8]>> {
        self.keys.index_since(stamp.until);
        self.members.index_since(stamp.until);
        let is_lost = |key: &[u8]| self.keys.has_other_writer(hash(key) | OVERWRITTEN, stamp);
        // A script may write other keys than it names.
        let mut keys = command.keys_in(args).peekable();
        if !command.is_script() && keys.peek().is_some() && keys.all(is_lost) {
            return None;
        }
        let Some(it) = Overwrites::of(command, args) else {
            return Some(args.to_vec());
        };
        let (front, groups) = args.split_at(1 + usize::from(it.of_members));
        let key = hash(args[1]);
        let left = groups
            .chunks(it.stride)
            .filter(|group| match it.of_members {
                true => !(self.members)
                    .has_other_writer(hash((key, group[it.name])) | OVERWRITTEN, stamp),
                false => !is_lost(group[0]),
            });
        let args = Vec::from_iter(front.iter().chain(left.flatten()).copied());
        (args.len() > front.len()).then_some(args)
    }
}

impl Named {
    /// A lender is not told of members, so a count in one might land on a newer value.
    pub fn only_adds(&self) -> bool {
        !self.1 && self.0[1].is_empty()
    }

    /// The worst that it does to this key's elements.
    pub fn removal_from(&self, key: &[u8]) -> Option<Removal> {
        let key = hash(key);
        let is_there = |it: &Removal| self.2.binary_search(&(key, *it)).is_ok();
        match self.0[0].binary_search(&(key | OVERWRITTEN)) {
            Ok(_) => Some(Removal::Discard),
            Err(_) => [Removal::Discard, Removal::Routine]
                .into_iter()
                .find(is_there),
        }
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.mark_of(key).is_some()
    }

    /// What its lender is to remember of a key, if that is named. Any of its members may have been.
    pub fn mark_of(&self, key: &[u8]) -> Option<u8> {
        let is_there = |mark: &u64| self.0[0].binary_search(&(hash(key) | mark)).is_ok();
        match [OVERWRITTEN, ALTERED, 0].into_iter().find(is_there)? {
            0 if !self.0[1].is_empty() => Some(IN_MEMBERS as u8),
            mark => Some(mark as u8),
        }
    }
}

impl Default for Ring {
    fn default() -> Ring {
        Ring {
            named: Vec::new(),
            // Its pages are taken from the system only as they are used.
            entries: VecDeque::with_capacity(ENTRIES_MAX),
            dropped: 0,
            known_since: Time(0),
            forgotten: Writers::new(0, Time(0)),
            forgotten_of: vec![0; GROUPS],
            index: Default::default(),
            indexed: 0..0,
        }
    }
}

impl Ring {
    #[inline]
    fn add_named(&mut self, writer: u64, ran_at: Time, sent_by: Time) {
        for &key in &self.named {
            if self.entries.len() == ENTRIES_MAX
                && let Some(oldest) = self.entries.pop_front()
            {
                self.dropped += 1;
                if !Mutant::ForgetOldWrites.is_on() {
                    self.known_since = Time(oldest.ran_at.0 + 1);
                    self.forgotten.add(oldest.writer, self.known_since);
                    self.forgotten_of[group_of(oldest.writer)] = self.known_since.0;
                }
            }
            self.entries.push_back(Entry {
                key,
                writer,
                ran_at,
                sent_by,
            });
        }
    }

    /// Whether a rival has overwritten something that is named since the stamp, or has made any write to
    /// something whose writes the request `undoes`.
    fn has_rival(&mut self, undoes: impl Fn(u64) -> bool, stamp: Stamp) -> bool {
        self.index_since(stamp.until);
        self.named.iter().any(|&it| {
            let has_written = |mark| self.has_other_writer(it & !MARKS | mark, stamp);
            has_written(OVERWRITTEN)
                || has_written(ALTERED)
                || undoes(it) && (has_written(0) || has_written(IN_MEMBERS))
        })
    }

    fn has_other_writer(&self, key: u64, stamp: Stamp) -> bool {
        (self.index.get(&key)).is_some_and(|it| it.last_rival(stamp) >= Some(stamp.until))
    }

    fn index_since(&mut self, time: Time) {
        let first = self.dropped + self.entries.partition_point(|it| it.ran_at < time);
        let end = self.dropped + self.entries.len();
        if self.indexed.end < first || self.index.len() > 2 * ENTRIES_MAX {
            (self.index, self.indexed) = (Default::default(), first..first);
        }
        for position in (first..self.indexed.start).chain(self.indexed.end..end) {
            let entry = self.entries[position - self.dropped];
            let writers = self.index.entry(entry.key);
            (writers.or_insert(Writers::new(entry.writer, entry.sent_by)))
                .add(entry.writer, entry.sent_by);
        }
        self.indexed = self.indexed.start.min(first)..end;
    }
}

impl Writers {
    fn new(writer: u64, at: Time) -> Writers {
        Writers {
            last: (writer, at),
            other: None,
            other_sender: None,
        }
    }

    /// The time of the last write that counts against this stamp.
    fn last_rival(&self, stamp: Stamp) -> Option<Time> {
        match (self.last, stamp.yields) {
            ((writer, _), None) if writer == stamp.writer => self.other,
            ((writer, _), Some(_)) if sender_of(writer) == sender_of(stamp.writer) => {
                self.other_sender
            }
            ((_, at), _) => Some(at),
        }
    }

    /// Writes may be added in any order.
    fn add(&mut self, writer: u64, at: Time) {
        if writer != self.last.0 {
            self.other = self.other.max(Some(at.min(self.last.1)));
        }
        if sender_of(writer) != sender_of(self.last.0) {
            self.other_sender = self.other_sender.max(Some(at.min(self.last.1)));
        }
        if at > self.last.1 {
            self.last = (writer, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(written: &mut Written, key: usize, writer: u64, at: u64) {
        written.begin_request();
        written.name(&key.to_le_bytes(), false);
        written.end_request(writer, Time(at));
    }

    fn conflicts(written: &mut Written, key: usize, writer: u64, until: u64) -> bool {
        written.begin_request();
        written.name(&key.to_le_bytes(), true);
        written.conflicts(Stamp {
            until: Time(until),
            sent: Time(until),
            writer,
            ..Stamp::default()
        })
    }

    #[test]
    fn the_index_agrees_with_a_search_of_all_writes() {
        let (mut rng, mut written) = (fastrand::Rng::with_seed(1), Written::default());
        let mut all = Vec::new();
        for now in (0..6000u64).map(|step| step / 3) {
            let (key, writer) = (rng.usize(..8), rng.u64(..3) << 32 | rng.u64(..2));
            if rng.u8(..8) == 0 {
                let until = now.saturating_sub(rng.u64(..12));
                let is_other = |&(k, w, at): &_| k == key && w != writer && at >= until;
                let found = conflicts(&mut written, key, writer, until);
                assert_eq!(found, all.iter().any(is_other));
                let yielding = Stamp {
                    until: Time(until),
                    writer,
                    yields: Some(scatterback_protocol::late::Yield::ToKnown),
                    ..Stamp::default()
                };
                let is_foreign = |it| is_other(it) && sender_of(it.1) != sender_of(writer);
                assert_eq!(written.conflicts(yielding), all.iter().any(is_foreign));
            }
            write(&mut written, key, writer, now);
            all.push((key, writer, now));
        }
    }

    #[test]
    fn forgotten_writes_count_against_one_that_yields_only_in_doubt_and_if_they_were_another_senders()
     {
        use scatterback_protocol::late::Yield::{ToKnown, ToPossible};
        let mut written = Written::default();
        (0..=ENTRIES_MAX).for_each(|key| write(&mut written, key, 1 << 32, key as u64));
        for (sender, yields, is_late) in [
            (1, ToPossible, false),
            (2, ToKnown, false),
            (2, ToPossible, true),
        ] {
            written.begin_request();
            written.name(b"other", true);
            let stamp = Stamp {
                writer: sender << 32 | 7,
                yields: Some(yields),
                ..Stamp::default()
            };
            assert_eq!(written.conflicts(stamp), is_late);
            assert_eq!(written.is_late(stamp, Time(1)), yields == ToPossible);
        }
    }

    #[test]
    fn no_write_yields_to_a_flush_of_its_own_proxy_even_after_a_breach() {
        use scatterback_protocol::late::{Yield, after_breaches};
        let (own, other) = (0x1234_5678 << 32, 0x8765_4321 << 32);
        let mut written = Written::default();
        written.note_flush(own, Time(5));
        written.name(b"k", true);
        for breaches in [0, 1, 5000, u32::MAX] {
            for proxy in [own, other] {
                let stamp = Stamp {
                    writer: after_breaches(proxy | 7, breaches),
                    yields: Some(Yield::ToKnown),
                    ..Stamp::default()
                };
                assert_eq!(written.conflicts(stamp), proxy == other);
            }
        }
    }

    #[test]
    fn a_stamp_from_before_the_ring_conflicts_on_every_key() {
        let mut written = Written::default();
        (0..=ENTRIES_MAX).for_each(|key| write(&mut written, key, 1, key as u64));
        assert!(conflicts(&mut written, 0, 2, 0) && !conflicts(&mut written, 0, 2, 1));
    }
}
