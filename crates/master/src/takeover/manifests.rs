//! Learning what a dead source consists of: from its manifest, or as a standing heir from its end alone.

use super::Takeovers;
use super::assignment::{Source, SourceState, Takeover};
use super::dead_log::DeadLog;
use super::ward::Ward;
use crate::Turn;
use bytes::Bytes;
use scatterback_log::Log;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::losses::LOST_END;
use scatterback_protocol::manifest_reader::ManifestReader;
use scatterback_protocol::segment::Size;
use scatterback_protocol::takeover::{Manifest, Ticket};
use scatterback_protocol::time::drift;
use scatterback_protocol::{LogId, Seq, Slot, SlotRange, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// For a smaller share, a thread that prepares memory would only take a core from others.
const LARGE_SHARE_BYTES: u64 = 96 << 20;
/// So many segments of a manifest are decoded in one turn.
const SEGMENTS_PER_TURN: u64 = 512;

/// How much of a dead log's data is to come here, and the slots that this was worked out for, if the coordinator says.
pub type Sizes = (Vec<(Slot, Size)>, Option<Vec<SlotRange>>);

/// A manifest that is being decoded, with what came beside it.
pub struct Arrival {
    reader: ManifestReader,
    /// The dead master answers for nothing after this.
    fence_at: Time,
    sizes: Sizes,
}

/// What the coordinator has said of a dead log.
struct News<'a> {
    source: LogId,
    manifest: &'a Manifest,
    checksum: u32,
    sizes: &'a [(Slot, Size)],
    covered: Option<&'a [SlotRange]>,
}

impl News<'_> {
    /// Without their sizes, clients could take the room that these slots need.
    fn covers(&self, slots: SlotRange) -> bool {
        self.covered.is_none_or(|all| {
            all.iter()
                .any(|it| it.contains(slots.first) && it.contains(slots.last))
        })
    }
}

impl Takeovers {
    /// `fence` is how long after `told_at` the dead master may answer, and `sizes` how much of its
    /// data is to come here.
    pub fn take_manifest(
        &mut self,
        (source, encoded): (LogId, Bytes),
        (told_at, fence): (Time, Duration),
        sizes: Sizes,
        log: &mut Log,
        turn: &Turn,
    ) {
        // The coordinator repeats it until this master reports that it has it.
        let earlier = self.arrivals.remove(&source).map(|it| it.reader);
        let earlier = earlier.filter(|it| *it.encoded() == encoded);
        let Ok(reader) = earlier.map_or_else(|| ManifestReader::new(encoded), Ok) else {
            return;
        };
        let fence_at = match Mutant::NoWaitForLease.is_on() {
            true => turn.now,
            false => told_at + fence.saturating_add(drift(fence)),
        };
        self.read_some(
            (
                source,
                Arrival {
                    reader,
                    fence_at,
                    sizes,
                },
            ),
            log,
            turn,
        );
    }

    /// Does one turn of decoding a manifest, and acts on it if that was the last.
    pub(super) fn read_some(
        &mut self,
        (source, mut arrival): (LogId, Arrival),
        log: &mut Log,
        turn: &Turn,
    ) {
        match arrival.reader.read(SEGMENTS_PER_TURN) {
            Ok(Some(manifest)) => self.act_on((source, manifest), &arrival, log, turn),
            Ok(None) => drop(self.arrivals.insert(source, arrival)),
            Err(_) => {}
        }
    }

    fn act_on(
        &mut self,
        (source, manifest): (LogId, Manifest),
        arrival: &Arrival,
        log: &mut Log,
        turn: &Turn,
    ) {
        scatterback_log::dates::inherit_watermark(log, manifest.date_watermark);
        let fence_at = arrival.fence_at;
        let news = News {
            source,
            manifest: &manifest,
            checksum: checksum(arrival.reader.encoded()),
            sizes: &arrival.sizes.0,
            covered: arrival.sizes.1.as_deref(),
        };
        let warm = self.warm_takeovers(&news);
        let (is_whole, is_warm) = (manifest.rest.is_none(), !warm.is_empty());
        tracing::debug!(%source, is_whole, is_warm, "a manifest has come");
        if manifest.rest.is_none() {
            self.take_whole(&news, &warm, log, turn);
        } else if !warm.is_empty()
            && self
                .wards
                .get(source)
                .is_some_and(|it| it.confirms(&manifest))
        {
            Mark::StartedFromEnd.hit();
            self.begin_warm(&news, &warm, log, turn);
        }
        for it in self
            .assignments
            .values_mut()
            .flat_map(Takeover::sources_mut)
        {
            if it.log == source && !is_unread(it) {
                it.fence_at(fence_at);
            }
        }
        (self.dead_logs.values_mut().filter(|it| it.log() == source))
            .for_each(|it| it.fence_at(fence_at));
        self.note_fences(log);
        self.lookups.forget_unavailable();
        self.progress += 1;
    }

    /// The first slots of the takeovers that wait for this log, and for which its ward has directories.
    fn warm_takeovers(&self, news: &News) -> BTreeSet<Slot> {
        let source = news.source;
        let is_warm = |it: &&Takeover| {
            let covers = |ward: &Ward| ward.covers(it.slots()) || Mutant::WarmForAnySlot.is_on();
            it.sources()
                .iter()
                .any(|it| it.log == source && is_unread(it))
                && self.wards.get(source).is_some_and(covers)
                && news.covers(it.slots())
        };
        self.assignments
            .values()
            .filter(is_warm)
            .map(|it| it.slots().first)
            .collect()
    }

    fn take_whole(&mut self, news: &News, warm: &BTreeSet<Slot>, log: &mut Log, turn: &Turn) {
        let (source, manifest) = (news.source, news.manifest);
        for takeover in self.assignments.values_mut() {
            if manifest.has_gap {
                takeover.note_gap(source);
            }
            if manifest.scarred.contains(&LOST_END) {
                takeover.note_lost_end(source);
            }
        }
        let mut has_new_segments = false;
        for dead_log in self.dead_logs.values_mut().filter(|it| it.log() == source) {
            has_new_segments |= dead_log.take_up_new_segments(manifest, turn.now, self.timing);
            dead_log.follow_manifest(manifest, news.checksum, turn.map);
        }
        if has_new_segments {
            self.forget_lookups(log);
        }
        if !warm.is_empty() {
            self.begin_warm(news, warm, log, turn);
        }
        self.begin(news, None, |it| news.covers(it), log, turn);
    }

    fn begin_warm(&mut self, news: &News, warm: &BTreeSet<Slot>, log: &mut Log, turn: &Turn) {
        let ward = self.wards.take(news.source).expect("it covers them");
        self.begin(news, Some(ward), |it| warm.contains(&it.first), log, turn);
    }

    /// Has the chosen takeovers read the log together, unless they do so already.
    fn begin(
        &mut self,
        news: &News,
        ward: Option<Ward>,
        is_chosen: impl Fn(SlotRange) -> bool,
        log: &mut Log,
        turn: &Turn,
    ) {
        let (source, manifest) = (news.source, news.manifest);
        self.last_ticket += 1;
        let (owner, number) = (self.owner, self.last_ticket);
        let ticket = Ticket { owner, number };
        let (mut slots, mut was_live) = (Vec::new(), false);
        // Slots that return to a woken master are in its memory already, up to some number.
        let (mut absent, mut in_memory) = (Vec::new(), Seq(u64::MAX));
        let highest_seq =
            Some(manifest.highest_seq()).filter(|_| !Mutant::ReuseSequenceNumbers.is_on());
        for takeover in self
            .assignments
            .values_mut()
            .filter(|it| is_chosen(it.slots()))
        {
            takeover.lose_shortcut(source);
            let range = takeover.slots();
            let is_kept = takeover.is_return() && takeover.sources()[0].log == source;
            for it in
                (takeover.sources_mut().iter_mut()).filter(|it| it.log == source && is_unread(it))
            {
                was_live |= it.migration().is_some();
                it.state = SourceState::Dead(ticket);
                it.outrank(highest_seq.unwrap_or_default(), log);
                slots.push((range, it.epoch));
                absent.extend((!is_kept).then_some(range));
                in_memory = in_memory.min(if is_kept { self.kept.of(range) } else { Seq(0) });
            }
        }
        if was_live {
            // The disks have older entries than the master had, which a settled key must not show.
            self.forget_lookups(log);
        }
        if !slots.is_empty() {
            let total_bytes = self.expect(&absent, news.sizes, log);
            self.expect_head(manifest);
            let mut dead_log = DeadLog::new(
                (source, ticket),
                slots,
                (manifest, ward),
                turn.now,
                self.timing,
            );
            dead_log.total_bytes = total_bytes;
            dead_log.skip_up_to(in_memory);
            dead_log.follow_manifest(manifest, news.checksum, turn.map);
            self.dead_logs.insert(ticket, dead_log);
            self.has_news_of_death = true;
        }
    }

    /// Notes what a dead log is going to bring, and returns that.
    fn expect(&mut self, slots: &[SlotRange], sizes: &[(Slot, Size)], log: &mut Log) -> u64 {
        let mut bytes: u64 = 0;
        for &(slot, size) in sizes {
            let range = slots.partition_point(|range| range.last < slot);
            if slots.get(range).is_some_and(|it| it.contains(slot)) {
                log.expect_entries(slot, size.entries);
                bytes = bytes.saturating_add(Log::live_bytes_of(size));
            }
        }
        let present = self.expected_bytes.max(log.replayed_bytes());
        self.expected_bytes = present.saturating_add(bytes);
        self.has_large_share |= bytes >= LARGE_SHARE_BYTES;
        bytes
    }

    /// The sizes are from when the head was opened, and any of its entries may be for these slots.
    fn expect_head(&mut self, manifest: &Manifest) {
        let head = manifest.segments.iter().max_by_key(|it| it.info.id);
        if let Some(head) = head.filter(|_| !Mutant::NoRoomKeptForHead.is_on()) {
            self.head_bytes += u64::from(head.info.length);
        }
    }
}

/// Its log's end is not known here yet.
pub fn is_unread(source: &Source) -> bool {
    matches!(source.state, SourceState::Unknown | SourceState::Live(_))
}
