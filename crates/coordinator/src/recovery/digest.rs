//! Fetches the digest of a dead log's head, which lists the log's segments and its slots' sizes.

use super::replica_map::ReplicaMap;
use crate::Turn;
use bytes::Bytes;
use scatterback_probes::Mutant;
use scatterback_protocol::message::{ToBackup, decode};
use scatterback_protocol::segment::{Digest, Size};
use scatterback_protocol::will::Synopsis;
use scatterback_protocol::{Addr, LogId, SegmentId, Slot, Time};

pub struct DigestFetcher {
    log: LogId,
    /// The head whose digest was last asked for, and when.
    asked: Option<(SegmentId, Time)>,
    latest: Option<HeadDigest>,
    /// That of the latest digest. Until one has come, that of the last head that the master named.
    synopsis: Option<(SegmentId, Synopsis)>,
}

pub struct HeadDigest {
    pub head: SegmentId,
    /// The digest as it is stored with each copy of the head.
    pub bytes: Bytes,
    pub digest: Digest,
}

impl DigestFetcher {
    pub fn new(log: LogId, synopsis: Option<(SegmentId, Synopsis)>) -> DigestFetcher {
        DigestFetcher {
            log,
            asked: None,
            latest: None,
            synopsis,
        }
    }

    /// The digest that arrived last. Until the end is proven, it may be that of an earlier head.
    pub fn latest(&self) -> Option<&HeadDigest> {
        self.latest.as_ref()
    }

    /// This head's digest, if that is the one at hand.
    pub fn of(&self, head: SegmentId) -> Option<&Digest> {
        let latest = self.latest().filter(|it| it.head == head)?;
        Some(&latest.digest)
    }

    pub fn synopsis_of(&self, head: SegmentId) -> Option<&Synopsis> {
        let (its_head, synopsis) = self.synopsis.as_ref()?;
        (*its_head == head || Mutant::AnySynopsisWillDo.is_on()).then_some(synopsis)
    }

    pub fn has_sizes(&self) -> bool {
        self.synopsis.is_some()
    }

    pub fn size_of(&self, slot: Slot) -> Option<Size> {
        let slots = &self.synopsis.as_ref()?.1.slots;
        let found = slots.binary_search_by_key(&slot, |(slot, _)| *slot).ok()?;
        Some(slots[found].1)
    }

    /// Returns this head's digest, or else asks for it. All its holders are asked at once, because
    /// any of them may be slow.
    pub fn fetch(
        &mut self,
        head: SegmentId,
        replica_map: &ReplicaMap,
        turn: &mut Turn,
    ) -> Option<&HeadDigest> {
        if self.latest().is_some_and(|latest| latest.head == head) {
            // A late answer about another head must not replace this digest.
            self.asked = None;
            return self.latest();
        }
        let is_awaited =
            |(asked, at)| asked == head && turn.now < at + turn.config.timing.renewal();
        if !self.asked.is_some_and(is_awaited) {
            let replicas = replica_map.replicas_of(head);
            let holders = replicas.filter(|(_, replica)| replica.has_digest);
            self.ask(head, holders.map(|(backup, _)| backup.addr), turn);
        }
        None
    }

    pub fn ask(&mut self, head: SegmentId, backups: impl Iterator<Item = Addr>, turn: &mut Turn) {
        for backup in backups {
            self.asked = Some((head, turn.now));
            let (log, segment) = (self.log, head);
            turn.out.send(backup, ToBackup::ReadDigest { log, segment });
        }
    }

    /// Returns whether this is the digest that was asked for, and can be read.
    pub fn arrived(&mut self, head: SegmentId, bytes: Bytes) -> bool {
        if self.asked.is_some_and(|(asked, _)| asked == head)
            && self.of(head).is_none()
            && let Ok(digest) = decode(&bytes)
        {
            let synopsis = Synopsis::of(&digest);
            assert!(
                self.synopsis_of(head).is_none_or(|it| *it == synopsis) || Mutant::is_any_on(),
                "a master's synopsis is that of its digest"
            );
            self.synopsis = Some((head, synopsis));
            self.latest = Some(HeadDigest {
                head,
                bytes,
                digest,
            });
            return true;
        }
        false
    }
}
