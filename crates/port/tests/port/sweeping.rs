//! The page sweeper during replays, against a model, while one owner after another fails.

use crate::rig::{Rig, encode};
use fastrand::Rng;
use scatterback_commands::Access;
use scatterback_format::entry::Encoded;
use scatterback_keyspace::check::{Checked, Harm, LossCheck};
use scatterback_log::{Config, Gap, Kind, Log, SlotState, entries};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::{FeatureLevel, Seq, Slot, SlotRange};
use std::collections::BTreeMap;
use std::time::Duration;

const KEYS: [&str; 4] = ["{t}a", "{t}b", "{t}c", "{t}d"];

fn slots() -> SlotRange {
    let slot = Slot::of(b"t");
    SlotRange {
        first: slot,
        last: slot,
    }
}

fn clean(log: &mut Log, wall_ms: u64) {
    log.maintain(wall_ms, true);
    while let Some(revision) = log.take_revision() {
        log.revision_done(revision.id);
    }
}

/// A sorted set has two trees, and a list has one.
#[derive(Clone)]
struct Collection {
    is_list: bool,
    items: Vec<String>,
    expires_at_ms: Option<u64>,
}

struct Owners {
    rig: Rig,
    rng: Rng,
    model: BTreeMap<&'static str, Collection>,
    /// All entries of the present owner's sources, and those that it has yet to replay.
    sources: Vec<Vec<u8>>,
    unreplayed: Vec<Vec<u8>>,
    inherited_up_to: Seq,
    names_used: usize,
    /// How often the sweeper has written while the slot was being replayed.
    sweeps: usize,
}

impl Owners {
    fn after_steps(seed: u64, steps: usize) -> Owners {
        println!("seed {seed}");
        let mut it = Owners {
            rig: Rig::new(),
            rng: Rng::with_seed(seed),
            model: BTreeMap::new(),
            sources: Vec::new(),
            unreplayed: Vec::new(),
            inherited_up_to: Seq(0),
            names_used: 0,
            sweeps: 0,
        };
        if !seed.is_multiple_of(2) {
            it.rig.host.map.as_mut().unwrap().feature_level = FeatureLevel::default();
        }
        it.change_owner();
        (0..steps).for_each(|_| it.step());
        it
    }

    fn is_replaying(&self) -> bool {
        self.rig.host.access != Access::Open
    }

    /// The owner dies or hands the slot on, whether or not it has replayed or swept everything.
    fn change_owner(&mut self) {
        let is_alive = self.rng.bool();
        let is_complete = is_alive && !self.is_replaying();
        if is_alive {
            self.rig.save();
        }
        let mut own = std::mem::take(&mut self.rig.saved);
        let log = &self.rig.host.log;
        if is_alive {
            own.clear();
            log.export(slots().first, 0, usize::MAX, &mut own);
        }
        if is_complete {
            self.sources.clear();
        }
        let own = entries(&own).map(|it| it.unwrap().bytes.to_vec());
        self.sources.extend(own);
        self.unreplayed = self.sources.clone();
        self.rng.shuffle(&mut self.unreplayed);
        // The numbers of unsaved writes are used again.
        let seqs = (self.sources.iter()).map(|it| Encoded::parse(it).unwrap().seq());
        self.inherited_up_to = seqs.fold(self.inherited_up_to, Seq::max);

        let assignment = log.assignment(slots().first).unwrap().next();
        self.rig.clients.abandon_log();
        let log = &mut self.rig.host.log;
        **log = Log::new(Config {
            memory_bytes: 256 << 20,
            segment_bytes: 64 << 10,
            hash_seed: [1, 2],
        });
        log.adopt(slots(), assignment, SlotState::Replaying);
        log.skip_past(self.inherited_up_to);
        if self.rng.u8(..3) == 0 {
            log.set_gaps(vec![(slots(), Gap::Open)]);
        }
        self.rig.host.fetches.clear();
        self.rig.host.access = Access::Restoring {
            final_above: match self.rng.u8(..4) {
                // Then the sweeper has to fetch even what was written here.
                0 => Seq(u64::MAX),
                _ if is_complete => Seq(0),
                _ => self.inherited_up_to,
            },
            progress: 0,
            blocked: None,
        };
    }

    /// Answers the look-ups, and replays so many entries.
    fn replay(&mut self, count: usize) {
        let host = &mut self.rig.host;
        let Access::Restoring { progress, .. } = &mut host.access else {
            return;
        };
        *progress += 1;
        for key in std::mem::take(&mut host.fetches) {
            let all = self.sources.iter().map(|it| Encoded::parse(it).unwrap());
            let newest = (all.filter(|it| it.decode().key == key)).max_by_key(|it| it.seq());
            host.log.settle(slots().first, &key, newest);
        }
        let rest = self.unreplayed.len().saturating_sub(count);
        for entry in self.unreplayed.drain(rest..) {
            let is_taken = (0..1000).any(|_| {
                let is_taken = host.log.replay(&entry, usize::MAX).is_ok();
                if !is_taken {
                    clean(&mut host.log, self.rig.clock.wall_ms);
                }
                is_taken
            });
            assert!(is_taken);
        }
        assert!(!host.log.take_contradiction());
        if rest > 0 {
            return;
        }
        // Below level 4 the check withholds nothing, and with nothing lost it must remove nothing.
        let level = host.map.as_ref().unwrap().feature_level;
        if host.log.gap(slots().first).is_some() && level < FeatureLevel::SAFEGUARDS {
            host.log.set_gaps(vec![(slots(), Gap::Accepted)]);
            let before = host.log.last_seq();
            self.rig.wait_ms(10);
            let log = &mut self.rig.host.log;
            assert_eq!(log.last_seq(), before, "a write before the check");
            let (mut check, mut work) = (LossCheck::new(slots()), usize::MAX);
            let checked = check.advance(log, Seq(0), level, false, &mut work, |_, _| {});
            assert_eq!(checked, Checked::All);
        }
        let host = &mut self.rig.host;
        host.log.set_gaps(Vec::new());
        host.log.set_state(slots(), SlotState::Replayed);
        host.access = Access::Open;
    }

    /// Saves no more than the reply needs, so that a crash can cut a sweep short.
    fn ask(&mut self, args: &[impl AsRef<[u8]>]) -> Vec<u8> {
        self.rig.send_bytes(0, &encode(args));
        for turn in 0.. {
            if !self.rig.clients.output(ClientId(0)).is_empty() {
                break;
            }
            if !self.rig.save_one_record() {
                self.replay(if turn > 30 { usize::MAX } else { 1 });
                self.rig.clock.now = self.rig.clock.now + Duration::from_millis(1);
                clean(&mut self.rig.host.log, self.rig.clock.wall_ms);
                self.rig.serve();
            }
            assert!(turn < 10_000, "no reply");
        }
        let reply = self.rig.clients.output(ClientId(0)).to_vec();
        self.rig.discard_output(0);
        assert_ne!(reply[0], b'-', "{}", reply.escape_ascii());
        reply
    }

    fn add(&mut self, key: &'static str, count: usize) {
        let new = Collection {
            is_list: self.rng.bool(),
            items: Vec::new(),
            expires_at_ms: None,
        };
        let it = self.model.entry(key).or_insert(new);
        let mut args = vec![if it.is_list { "RPUSH" } else { "ZADD" }.into(), key.into()];
        for number in self.names_used..self.names_used + count {
            it.items.push(format!("{number:020}"));
            args.extend((!it.is_list).then(|| number.to_string()));
            args.extend(it.items.last().cloned());
        }
        self.names_used += count;
        self.ask(&args);
    }

    fn compare(&mut self, key: &str) {
        let (is_list, items) = (self.model.get(key))
            .map(|it| (it.is_list, it.items.clone()))
            .unwrap_or_default();
        let reply = self.ask(&[if is_list { "LRANGE" } else { "ZRANGE" }, key, "0", "-1"]);
        assert!(reply == encode(&items), "{key} differs from the model");
        if let Some(item) = self.rng.choice(&items).filter(|_| !is_list) {
            assert_ne!(self.ask(&["ZSCORE", key, item]), b"$-1\r\n");
        }
    }

    fn finish_sweeping(&mut self) {
        for _ in 0..100 {
            clean(&mut self.rig.host.log, self.rig.clock.wall_ms);
            self.rig.save();
            self.rig.wait_ms(10);
        }
    }

    fn step(&mut self) {
        let mut keys = KEYS;
        self.rng.shuffle(&mut keys);
        let [key, other, ..] = keys;
        let Some(mut it) = self.model.get(key).cloned() else {
            return self.add(key, 300);
        };
        match self.rng.u8(..20) {
            0..2 if it.items.len() < 400 => self.add(key, 50),
            0..4 => {
                self.ask(&["RENAME", key, other]);
                self.model.remove(key);
                self.model.insert(other, it);
            }
            4..7 => {
                self.ask(&["COPY", key, other, "REPLACE"]);
                self.model.insert(other, it);
            }
            7 => {
                let reply = self.ask(&["DUMP", key]);
                let start = reply.iter().position(|&it| it == b'\n').unwrap() + 1;
                let dump = &reply[start..reply.len() - 2];
                self.ask(&[b"RESTORE", other.as_bytes(), b"0", dump, b"REPLACE"]);
                it.expires_at_ms = None;
                self.model.insert(other, it);
            }
            8..10 => {
                // Without a read, the old header may not have arrived yet.
                self.ask(&["SET", key, "1"]);
                self.ask(&["DEL", key]);
                self.model.remove(key);
            }
            10 => {
                self.ask(&["PEXPIRE", key, "1000"]);
                it.expires_at_ms = Some(self.rig.clock.wall_ms + 1000);
                self.model.insert(key, it);
            }
            11..14 => {
                let before = self.rig.host.log.last_seq();
                self.rig.wait_ms(*self.rng.choice(&[5, 1500]).unwrap());
                let has_swept = self.rig.host.log.last_seq() > before;
                self.sweeps += usize::from(has_swept && self.is_replaying());
                clean(&mut self.rig.host.log, self.rig.clock.wall_ms);
                let count = self.rng.usize(..=self.sources.len() / 4);
                self.replay(count);
                // No key expires between a step's look at the model and its requests.
                let now_ms = self.rig.clock.wall_ms;
                let is_alive = |it: &Collection| it.expires_at_ms.is_none_or(|at| at > now_ms);
                self.model.retain(|_, it| is_alive(it));
            }
            14 => self.change_owner(),
            15 => self.rig.host.log.forget_settled(),
            _ => self.compare(key),
        }
    }
}

#[test]
fn no_change_of_owner_makes_the_sweeper_free_a_live_page_or_miss_a_dead_one() {
    let mut sweeps = 0;
    for seed in 0..30 {
        let mut it = Owners::after_steps(seed, 200);
        it.replay(usize::MAX);
        KEYS.into_iter().for_each(|key| it.compare(key));
        it.ask(&[&["DEL"], &KEYS[..]].concat());
        it.finish_sweeping();
        assert_eq!(
            [Kind::Anchor, Kind::Page].map(|of| it.rig.count(of)),
            [0, 0]
        );
        sweeps += it.sweeps;
    }
    assert!(sweeps > 100, "{sweeps}");
}

#[test]
fn a_loss_in_the_sources_spares_the_collections_that_were_made_and_swept_beside_it() {
    let mut spared = 0;
    for seed in 0..60 {
        let mut it = Owners::after_steps(seed, 60);
        let (slot, level) = (
            slots().first,
            it.rig.host.map.as_ref().unwrap().feature_level,
        );
        it.change_owner();
        it.rig.host.log.set_gaps(vec![(slots(), Gap::Open)]);
        for key in [KEYS[0], KEYS[1], KEYS[0], KEYS[1]] {
            it.ask(&["SET", key, "1"]);
            it.ask(&["DEL", key]);
            it.model.remove(key);
            it.add(key, 300);
        }
        // The sweeper's last writes may be unsaved, and its work half done.
        it.rig.wait_ms(5);
        let log = &mut it.rig.host.log;
        log.set_gaps(vec![(slots(), Gap::Accepted)]);
        for entry in std::mem::take(&mut it.unreplayed) {
            while it.rng.u8(..20) > 0 && log.replay(&entry, usize::MAX).is_err() {
                clean(log, it.rig.clock.wall_ms);
            }
        }
        let mut check = LossCheck::new(slots());
        loop {
            let (log, inherited) = (&mut it.rig.host.log, it.inherited_up_to);
            let harmed = |_, key: &[u8]| assert!(key > KEYS[1].as_bytes());
            if check.advance(log, inherited, level, true, &mut 50_000, harmed) == Checked::All {
                break;
            }
            clean(log, it.rig.clock.wall_ms);
            it.rig.save();
            it.rig.wait_ms(5);
        }
        it.rig.host.log.set_gaps(Vec::new());
        it.replay(0);
        it.finish_sweeping();
        it.compare(KEYS[0]);
        it.compare(KEYS[1]);
        // What the check has kept of the inherited collections is still whole.
        let (log, mut work) = (&mut it.rig.host.log, usize::MAX);
        let is_root =
            |key: &&&str| (log.get(slot, key.as_bytes())).is_some_and(|it| it.kind == Kind::Root);
        spared += KEYS[2..].iter().filter(is_root).count();
        let mut check = LossCheck::new(slots());
        let harmed = |harm, _: &[u8]| assert_ne!(harm, Harm::Removed);
        check.advance(log, Seq(0), level, true, &mut work, harmed);
    }
    assert!(spared > 0);
}
