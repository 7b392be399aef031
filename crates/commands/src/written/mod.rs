//! Decides whether a write is late: whether it would undo one that came after its client's last sign of life
//! (rule: no-late-writes).
//!
//! | the write | is late if since then |
//! |---|---|
//! | only adds | the key was replaced |
//! | names fields | that, or one of those fields was set or removed, or after its deadline, counted up |
//! | does anything else | the key was replaced, or after its deadline, changed at all |
//!
//! A [ring] knows the latest writes. For a stamp from before those, or from before the slot came here, the
//! key's entry has its [dates](dating). Fields have none, so any change of their key then counts, unless
//! the ring has it.
//!
//! On a hot key, every repeat of a late write would be late again. So its keys are then kept for it, and
//! the writes that are sent later wait. Earlier ones need not, since its client was still there after them.

pub mod admission;
pub mod carriers;
mod clocks;
pub mod dating;
pub mod effect;
pub mod flush;
mod inherited;
mod ring;
pub mod settings;

pub use clocks::Timed;
pub use named::{Class, Named, hash};

use crate::host::Host;
use clocks::Clocks;
use inherited::Inherited;
use named::{ANY_FIELD, Fields, MARKS, Name, REPLACED, TAKEN};
use ring::{Deed, ENTRIES_MAX, Ring};
use scatterback_datatypes::named;
use scatterback_log::DATES_KEPT;
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{GRACE, Stamp, Undated, door_of};
use scatterback_protocol::trade::{Removal, TradeId};
use scatterback_protocol::{FeatureLevel, Slot, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// So many of a request's keys are kept for its repeat.
const KEPT_MAX: usize = 1 << 16;
/// For each entry of a ring that a search meets.
const SEARCH_STEP_WORK: usize = 64;
/// The flushes of so many doors are told apart.
const FLUSHES_MAX: usize = 64;

#[derive(Default)]
pub struct Written {
    /// Of the running request.
    pub named: Named,
    pub clocks: Clocks,
    keys: Ring,
    fields: Ring,
    inherited: Inherited,
    /// The last of each door, the latest last.
    flushes: VecDeque<Deed>,
    flushed_at: Option<Time>,
    leftovers: flush::Leftovers,
    carriers: carriers::Carriers,
    /// As `flushes`, for each setting that has been changed.
    settings: BTreeMap<&'static str, VecDeque<Deed>>,
    /// For each key, the late writes for whose repeats it is kept, the oldest first.
    kept: foldhash::HashMap<u64, VecDeque<Keeper>>,
    swept_at: Time,
    /// The running request had been sent by then, and has passed a keeper for that reason.
    sent_by: Option<Time>,
    /// When a request within `ONCE` last failed to run on the connections that share each of these, by this node's
    /// clock and by the cluster's. To share one costs only a round trip.
    refused_at: [[Option<Time>; 2]; 32],
    /// The last connection among those whose refused stamp lay too far ahead to hold against the others, and that time.
    refused_ahead: [(u64, Time); 32],
    /// When a write last ran that came by no other door.
    last_direct_at: Option<Time>,
}

struct Keeper {
    writer: u64,
    /// The time that its refusal has named, on the clock of its stamps.
    named: Time,
    during: Range<Time>,
}

#[derive(PartialEq, Eq)]
pub enum Verdict {
    InTime,
    Late,
    /// These entries must be fetched first.
    Unsettled(Vec<Vec<u8>>),
}

fn tag_of(trade: TradeId) -> u64 {
    hash(scatterback_protocol::message::encode(&trade)) | 1
}

/// The deed takes the place of its door's last, and counts from no earlier than that.
fn note_by_door(deeds: &mut VecDeque<Deed>, mut deed: Deed) {
    let same = (deeds.iter()).position(|it| door_of(it.writer) == door_of(deed.writer));
    let oldest = (deeds.len() == FLUSHES_MAX).then_some(0);
    if let Some(earlier) = same.or(oldest).and_then(|it| deeds.remove(it)) {
        deed.at = deed.at.max(earlier.at);
        if same.is_some() && earlier.date != Time::NEVER {
            deed.date = deed.date.max(earlier.date);
        }
    }
    deeds.push_back(deed);
}

impl Written {
    #[inline]
    pub fn begin_request(&mut self) {
        self.named.clear();
        self.sent_by = None;
    }

    /// To be called before requests are run.
    #[inline]
    pub fn follow(&mut self, host: &mut dyn Host, level: Option<FeatureLevel>) {
        for ring in [&mut self.keys, &mut self.fields] {
            ring.seed_if_empty(|| host.myself().map_or(0, |it| it.nonce));
        }
        self.clocks.follow(host, level);
    }

    /// What the searches for rivals have cost since the last call.
    #[inline]
    pub fn take_work(&self) -> usize {
        (self.keys.take_steps() + self.fields.take_steps()) * SEARCH_STEP_WORK
    }

    /// The keys whose elements the running request may remove, and how.
    pub fn removals(&self) -> impl Iterator<Item = (u64, Removal)> {
        self.named.removals()
    }

    /// Judges the running request, whose keys are in this slot and have not changed since `now`.
    #[inline]
    pub fn judge(&self, timed: &Timed, (slot, now): (Slot, Time), host: &mut dyn Host) -> Verdict {
        let undated = timed.stamp.undated;
        if timed.since == Time::NEVER
            || undated.is_some() && now < timed.since
            || Mutant::RunLateWrites.is_on()
        {
            return Verdict::InTime;
        }
        // The cluster's clock has gone back since its date, which only a reboot of all machines can cause.
        if undated.is_none()
            && !timed.stamp.is_repeat
            && timed.stamp.sent + GRACE < timed.stamp.date
        {
            return Verdict::Late;
        }
        let is_overdue = timed.deadline <= now && !Mutant::NoDeadline.is_on();
        if !is_overdue && Mutant::OverwriteHasGrace.is_on() {
            return Verdict::InTime;
        }
        let inherited_until = match Mutant::IgnoreEarlierOwner.is_on() {
            true => Time(0),
            false if timed.is_unplaced && host.inherited_until() > Time(0) => Time::NEVER,
            false => (host.inherited_until()).max(Time(timed.is_before_clock.into())),
        };
        // Whether any change of the key makes it late, among those whose fields are known from that time on.
        let is_touchy_from = |name: &Name, known_since: Time| match name.fields {
            _ if undated == Some(Undated::Open) || Mutant::OneDateForAll.is_on() => true,
            Fields::Listed | Fields::Unknown
                if timed.since < known_since
                    && undated.is_none()
                    && !Mutant::ForgottenFieldsRun.is_on() =>
            {
                true
            }
            Fields::Unknown => is_overdue,
            Fields::Listed | Fields::None => is_overdue && name.class >= Class::Changes,
        };
        let is_touchy = |name: &Name| is_touchy_from(name, self.fields.known_since);
        let of_keys = self.keys.rivals(timed, self.named.hashes().len());
        let of_fields = self.fields.rivals(timed, self.named.fields().len());
        let has_rival = |name: &Name| {
            let has = |mark| of_keys(name.hash | mark);
            has(REPLACED)
                || is_touchy(name) && has(0)
                || (is_touchy(name) || name.fields != Fields::None) && has(ANY_FIELD)
        };
        let has_rival_field = |field: u64| {
            of_fields(field | REPLACED)
                || is_overdue && field & REPLACED != 0 && of_fields(field & !MARKS)
        };
        if self.named.counted().any(has_rival)
            || self
                .named
                .fields()
                .any(|it| it & TAKEN == 0 && has_rival_field(it))
            || self.flushed_at >= Some(timed.since) && self.meets_flush(timed)
        {
            return Verdict::Late;
        }
        let known_since = match Mutant::ForgetOldWrites.is_on() {
            true => Time(0),
            false => self.keys.known_since,
        };
        match timed.steady_seen() {
            _ if known_since
                .max(self.fields.known_since)
                .max(inherited_until)
                <= timed.since =>
            {
                Verdict::InTime
            }
            _ if Mutant::RefuseWhatIsForgotten.is_on() => Verdict::Late,
            Some(_) if known_since.max(inherited_until) <= timed.since => Verdict::InTime,
            // What it has forgotten may all be the writer's own.
            Some(_) if inherited_until <= timed.since && !self.keys.may_have_lost_rival(timed) => {
                Verdict::InTime
            }
            Some(seen) => {
                let fields_since = self.fields.known_since.max(inherited_until);
                let rings_since = fields_since.max(known_since);
                dating::judge(
                    &self.named,
                    |name| is_touchy_from(name, fields_since),
                    |name| {
                        (self.inherited.get(name.hash, rings_since)).filter(|_| !is_touchy(name))
                    },
                    |name| {
                        let is_direct = door_of(timed.stamp.writer) == 0;
                        is_direct && inherited_until <= timed.since || self.has_written(name, timed)
                    },
                    (slot, seen, timed),
                    host,
                )
            }
            None if self.may_be_late_without_dates(timed, (slot, inherited_until), host) => {
                Verdict::Late
            }
            None => Verdict::InTime,
        }
    }

    /// Whether the stamp's own client has written this key here since, so that the last direct date may be its own.
    fn has_written(&self, name: &Name, timed: &Timed) -> bool {
        let mut all = [0, REPLACED, ANY_FIELD].into_iter();
        all.any(|mark| {
            let last = self.keys.since(name.hash | mark, timed.since).next();
            last.is_some_and(|it| it.0.writer == timed.stamp.writer)
        })
    }

    #[cold]
    fn meets_flush(&self, timed: &Timed) -> bool {
        // A door that passes a closed client changes only these bits of its number.
        let is_own = |it: &Deed| (door_of(it.writer) ^ door_of(timed.stamp.writer)) <= 0xfff;
        self.named.counted().next().is_some()
            && self.flushes.iter().any(|it| match timed.stamp.undated {
                None => it.follows(timed),
                Some(Undated::Open) => it.at >= timed.since,
                Some(_) => it.at >= timed.since && !is_own(it),
            })
    }

    /// Below feature level 9, and for a proxy of release 0.5.0, what is not known counts against a write. If its
    /// client wants no reply, that holds only where this master has an entry that it could undo.
    #[cold]
    fn may_be_late_without_dates(
        &self,
        timed: &Timed,
        (slot, inherited_until): (Slot, Time),
        host: &mut dyn Host,
    ) -> bool {
        let is_lost = |name: &&Name| {
            self.keys.may_have_lost_rival(timed) && !Mutant::ForgetOldWrites.is_on()
                || name.fields != Fields::None && self.fields.may_have_lost_rival(timed)
        };
        let mut names = self.named.counted();
        match timed.is_hasty {
            true => names.filter(is_lost).any(|it| {
                (it.class > Class::Adds || it.fields != Fields::None)
                    && host.log().seq_of(slot, self.named.key(it)).is_some()
            }),
            false => names.any(|it| timed.since < inherited_until || is_lost(&it)),
        }
    }

    /// Whether it is known that no write with a later date has named this key.
    #[inline]
    fn is_quiet(&self, name: &Name, timed: &Timed, inherited_until: Time) -> bool {
        let is_quiet = |mark| (self.keys.since(name.hash | mark, timed.date).next()).is_none();
        !timed.is_before_clock
            && self.keys.known_since.max(inherited_until) <= timed.date
            && [0, REPLACED, ANY_FIELD].into_iter().all(is_quiet)
    }

    /// The running request has taken effect. If it has waited for its keys, it counts from when it was `sent_by`.
    #[inline]
    pub fn end_request(&mut self, timed: &Timed, sent_by: Option<Time>, now: Time) {
        self.note_deed(timed.deed(now), sent_by, now);
    }

    /// The same for a trade's share, which counts unless it is [retracted](Self::retract).
    pub fn note_vote(&mut self, trade: TradeId, timed: &Timed, sent_by: Time, now: Time) {
        let trade = tag_of(trade);
        self.note_deed(
            Deed {
                trade,
                ..timed.deed(now)
            },
            Some(sent_by),
            now,
        );
    }

    /// The trade has failed after this master's vote, and so makes no other write late.
    pub fn retract(&mut self, trade: TradeId) {
        self.keys.retract(tag_of(trade));
        self.fields.retract(tag_of(trade));
    }

    /// The log has undone its last writes, which must make no other late. Where entries have dates, those now decide.
    pub fn forget_unsaved(&mut self) {
        self.leftovers = Default::default();
        if self.clocks.steady_time(Time(0)).is_some() {
            self.keys.distrust();
            self.fields.distrust();
        }
    }

    #[inline]
    fn note_deed(&mut self, mut deed: Deed, sent_by: Option<Time>, now: Time) {
        deed.at = sent_by
            .or(self.sent_by)
            .map_or(deed.at, |it| it.min(deed.at));
        let named = &self.named;
        self.leftovers.note_request(named, deed.trade != 0, now);
        // More would only pass through the ring.
        let fields = named.fields().rev().take(ENTRIES_MAX + 1);
        fields.for_each(|it| self.fields.add(it & !TAKEN, deed, now));
        for name in named.counted().rev().take(ENTRIES_MAX + 1) {
            let mark = match (name.class, name.fields) {
                (Class::Replaces, _) => REPLACED,
                (_, Fields::Unknown) => ANY_FIELD,
                _ => 0,
            };
            self.keys.add(name.hash | mark, deed, now);
        }
        if door_of(deed.writer) == 0 {
            self.last_direct_at = Some(now);
        }
        if !self.kept.is_empty() {
            self.release(deed.writer, now);
        }
    }

    pub fn note_flush(&mut self, timed: &Timed, now: Time) {
        note_by_door(&mut self.flushes, timed.deed(now));
        self.flushed_at = Some(now);
    }

    /// Whether anyone may have written any key since that time.
    pub fn has_any_since(&self, time: Time) -> bool {
        self.flushed_at.max(self.keys.last_write()) >= Some(time)
    }

    pub fn has_forgotten(&self, time: Time) -> bool {
        time < self.keys.known_since
    }

    /// When one of these keys may last have been written, unless that was before `since`. The slot's earlier owner
    /// may have written any.
    pub fn last_write<'k>(
        &self,
        keys: impl Iterator<Item = &'k [u8]>,
        since: Time,
        inherited_until: Time,
    ) -> Option<Time> {
        let last_of = |key: &[u8]| {
            let names = [0, REPLACED, ANY_FIELD].map(|mark| hash(key) | mark);
            let known = names.map(|it| self.keys.since(it, since).next().map(|it| it.1));
            (known.into_iter().flatten())
                .fold(self.keys.known_since.max(inherited_until), Time::max)
        };
        keys.map(last_of).max().filter(|&at| at >= since)
    }

    /// Whether the running request meets a direct client's write since the jurors last answered. This node has
    /// dated that itself, so only the next answers can show whether a pause came before it.
    #[inline]
    pub fn may_follow_hidden_pause(&self, confirmed_at: Time) -> bool {
        let is_met =
            |name| (self.keys.since(name, confirmed_at)).any(|it| door_of(it.0.writer) == 0);
        self.last_direct_at >= Some(confirmed_at)
            && (self.named.counted()).any(|it| is_met(it.hash) || is_met(it.hash | REPLACED))
    }

    /// `stamp` is that of the refused request, if it has brought one.
    pub fn note_refusal(&mut self, session: u64, stamp: Option<&Stamp>, now: Time) {
        let (place, time) = (
            session as usize % self.refused_at.len(),
            self.clocks.steady_time(now),
        );
        let mut sent = stamp.filter(|it| it.undated.is_none()).map(|it| it.sent);
        if let Some(ahead) = sent.take_if(|it| time.is_some_and(|time| *it > time + DATES_KEPT)) {
            self.refused_ahead[place] = (session, ahead);
        }
        let [own, steady] = &mut self.refused_at[place];
        (*own, *steady) = (Some(now), sent.max(time).max(*steady));
    }

    /// Whether a write that this one follows on its connection may have been refused.
    #[inline]
    pub fn is_out_of_turn(&self, session: u64, stamp: &Stamp) -> bool {
        let place = session as usize % self.refused_at.len();
        let ahead = Some(self.refused_ahead[place]).filter(|it| it.0 == session && it.1 > Time(0));
        let refused_at = match stamp.undated {
            None => self.refused_at[place][1].max(ahead.map(|it| it.1)),
            Some(_) => self.refused_at[place][0],
        };
        stamp.follows.is_some() && stamp.follows <= refused_at
    }

    /// The running request is late. If it is a repeat that became so on its way, its keys are kept for the
    /// next. That lasts longer the longer it has waited, so a slow door gets its turn too.
    pub fn keep_for_repeat(&mut self, stamp: &Stamp, now: Time) {
        self.release(stamp.writer, now);
        if !stamp.is_repeat || Mutant::NoKeeping.is_on() {
            return;
        }
        let end = now + GRACE + ((stamp.sent - stamp.date) / 8).min(GRACE * 50);
        for key in self.named.hashes().take(KEPT_MAX) {
            let (writer, during) = (stamp.writer, now..end);
            let named = self.clocks.reading_for(stamp, now);
            (self.kept.entry(key).or_default()).push_back(Keeper {
                writer,
                named,
                during,
            });
        }
    }

    /// When this master last refused the running request, if that is kept for and answers the refusal. Its client
    /// was there afterwards, which rests on no clock and so needs no margin.
    #[inline]
    pub fn refused_at(&self, stamp: &Stamp) -> Option<Time> {
        let is_answer = stamp.is_repeat && stamp.undated.is_none() && door_of(stamp.writer) != 0;
        let keepers = self
            .kept
            .get(&self.named.hashes().next().filter(|_| is_answer)?)?;
        let own = keepers.iter().find(|it| it.writer == stamp.writer)?;
        (own.named <= stamp.seen).then_some(own.during.start)
    }

    /// Whether the running request must wait for another's repeat. It had been `sent_by` that time.
    #[inline]
    pub fn is_kept(&mut self, writer: u64, sent_by: Time, now: Time) -> bool {
        !self.kept.is_empty()
            && self.named.hashes().any(|key| {
                let keepers = self.kept.get(&key).into_iter().flatten();
                let mut others = keepers.filter(|it| it.writer != writer);
                others.find(|it| now < it.during.end).is_some_and(|first| {
                    self.sent_by = Some(sent_by);
                    sent_by >= first.during.start
                })
            })
    }

    /// Ends this writer's hold on the keys of the running request, and forgets the keys that nobody holds.
    #[cold]
    fn release(&mut self, writer: u64, now: Time) {
        for key in self.named.hashes() {
            if let Some(keepers) = self.kept.get_mut(&key) {
                keepers.retain(|it| it.writer != writer && now < it.during.end);
            }
        }
        if self.swept_at + GRACE <= now {
            self.swept_at = now;
            (self.kept).retain(|_, keepers| keepers.iter().any(|it| now < it.during.end));
        }
    }
}
