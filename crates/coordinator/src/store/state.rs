//! What is in the store: a list of records, each a list of changes to one [`State`].

use bytes::Bytes;
use minicbor::{Decode, Encode};
use scatterback_probes::Mutant;
use scatterback_protocol::exit::ExitHash;
use scatterback_protocol::history::History;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{decode, encode_into};
use scatterback_protocol::segment::{DurableMark, ReadOnly, SegmentInfo};
use scatterback_protocol::steady::TimeRecord;
use scatterback_protocol::{AssignmentId, ClusterId, FeatureLevels, LogId, NodeId, SegmentId, Seq};
use std::collections::BTreeMap;
use std::time::Duration;

const FORMAT_VERSION: u8 = 3;

#[derive(Clone, Debug, Default)]
pub struct State {
    /// How many writes the store has had.
    pub counter: u64,
    pub cluster: ClusterId,
    pub map: ClusterMap,
    /// Every log up to `last_log` that is not here has been retired.
    pub logs: BTreeMap<LogId, LogRecord>,
    pub last_log: LogId,
    pub last_assignment: AssignmentId,
    pub history: Box<History>,
    pub time: TimeRecord,
    /// The nodes that are not up, and that a standby must yet ask about the store, by name.
    pub witnesses: BTreeMap<String, Witness>,
}

/// A dead member of a small cluster, or a node that is about to be admitted
/// (rule: store-never-goes-back).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Witness {
    #[n(0)]
    pub machine: String,
    /// The nonce of its request to join, if it is the latter.
    #[n(1)]
    pub newcomer: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LogRecord {
    #[n(0)]
    pub node: NodeId,
    /// No earlier segment may be taken for the end.
    #[n(1)]
    pub min_open_segment: SegmentId,
    #[n(2)]
    pub read_only: Option<ReadOnly>,
    /// No end may fall short of this.
    #[n(3)]
    pub durable_mark: DurableMark,
    /// Only a dead log has one. It may have been given up, which [`LogRecord::valid_end`] heeds.
    #[n(4)]
    pub end: Option<End>,
    #[n(5)]
    pub process: Process,
    /// Its node has joined again from the same address. That shows that the log's master is gone only
    /// if it has the same disk too.
    #[cbor(n(6), default)]
    pub has_successor: bool,
    /// The highest number in the log, as its first end had it. It stays if an operator gives up that
    /// end, since new owners may have numbered writes just above it.
    #[n(7)]
    pub seq_max: Option<Seq>,
    /// The head of `end`, from when an operator gives that up until another is recorded.
    #[n(8)]
    pub lost_end: Option<SegmentId>,
    /// The incarnation that first used its master's disk, if that is known to be an earlier one.
    #[n(9)]
    pub disk_since: Option<LogId>,
}

/// What is known of the process that writes a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Process {
    #[n(0)]
    Unwatched,
    /// Its watcher will reveal the secret that has this hash.
    #[n(1)]
    Watched(#[n(0)] ExitHash),
    /// The secret has been revealed, so nobody need wait for the log's lease
    /// (rule: wait-out-the-lease).
    #[n(2)]
    Exited,
}

/// Where a dead log ends, for every recovery of it by any coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct End {
    /// None only if an operator has accepted that no head is left.
    #[n(0)]
    pub head: Option<SegmentInfo>,
    /// The length of the master's lease, which it could not renew after this was recorded.
    #[n(1)]
    pub lease: Duration,
    /// Segments whose loss an operator has accepted.
    #[n(2)]
    pub given_up: Vec<SegmentId>,
    /// An operator has accepted that the log may have gone on beyond `head`.
    #[cbor(n(3), default)]
    pub is_guess: bool,
    /// Segments that belong to a guess although its digest does not name them
    /// (rule: guesses-keep-what-is-intact). There are none below feature level 8.
    #[cbor(n(4), default)]
    pub salvaged: Vec<SegmentInfo>,
    /// Those parts that are given up whose keys stay refused (rule: scars-refuse-what-is-lost). There are none
    /// below feature level 9.
    #[cbor(n(5), default)]
    pub scarred: Vec<SegmentId>,
}

impl End {
    /// An end of which nothing is given up.
    pub fn proven(head: Option<SegmentInfo>, lease: Duration) -> End {
        End {
            head,
            lease,
            given_up: Vec::new(),
            is_guess: false,
            salvaged: Vec::new(),
            scarred: Vec::new(),
        }
    }

    /// Whether an operator has given up some part of the log.
    pub fn has_gap(&self) -> bool {
        self.is_guess || !self.given_up.is_empty()
    }

    /// How many parts are given up without a scar, so that older values are served.
    pub fn unscarred_count(&self) -> usize {
        usize::from(self.is_guess) + self.given_up.len() - self.scarred.len()
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Change {
    /// It begins a cluster's first write and each snapshot. Later in a record, it skips ids.
    #[n(0)]
    Found {
        #[n(0)]
        cluster: ClusterId,
        #[n(1)]
        last_log: LogId,
        #[n(2)]
        last_assignment: AssignmentId,
    },
    #[n(1)]
    Map(#[n(0)] MapChange),
    #[n(2)]
    Log(#[n(0)] LogId, #[n(1)] LogRecord),
    #[n(3)]
    DurableMark(#[n(0)] LogId, #[n(1)] DurableMark),
    #[n(4)]
    Retire(#[n(0)] LogId),
    #[n(5)]
    Witness(#[n(0)] String, #[n(1)] Option<Witness>),
    /// It needs feature level 9.
    #[n(71)]
    Time(#[n(0)] TimeRecord),
}

/// One write to the store.
#[derive(Debug, Encode, Decode)]
pub struct Record {
    #[n(0)]
    map_version: u64,
    #[n(1)]
    changes: Vec<Change>,
    /// What is to be merged into the history. A build that drops this loses nothing else.
    #[n(2)]
    pub news: Option<History>,
    /// The changes of [`State::witnesses`], which the format keeps apart from the others.
    #[n(3)]
    witnesses: Option<Vec<Change>>,
}

impl Record {
    /// Whether these bytes may be the first record in a store. Only a cluster's first write and a
    /// snapshot need no record before them. What cannot be read is left to [`Record::read`].
    pub fn may_be_first(bytes: &[u8]) -> bool {
        Record::read(bytes).map_or(true, |record| record.founds())
    }

    fn founds(&self) -> bool {
        matches!(self.changes.first(), Some(Change::Found { .. }))
    }

    pub fn read(bytes: &[u8]) -> Result<Record, String> {
        match bytes.split_first() {
            Some((&FORMAT_VERSION, rest)) => decode(rest).map_err(|error| {
                if error.is_unknown_variant() {
                    let advice = "run a later build";
                    format!("the store has a record of a higher feature level: {advice} ({error})")
                } else {
                    format!("the store is damaged: {error}")
                }
            }),
            Some((version, _)) => Err(format!(
                "the store is in format {version}, and this build reads format {FORMAT_VERSION}"
            )),
            None => Err("the store is damaged: a record is empty".into()),
        }
    }
}

impl LogRecord {
    /// The record of a log that has just begun.
    pub fn new(node: NodeId, process: Process) -> LogRecord {
        LogRecord {
            node,
            min_open_segment: SegmentId(0),
            read_only: None,
            durable_mark: DurableMark::default(),
            end: None,
            process,
            has_successor: false,
            seq_max: None,
            lost_end: None,
            disk_since: None,
        }
    }

    /// The recorded end, unless an operator has given it up.
    pub fn valid_end(&self) -> Option<&End> {
        self.end.as_ref().filter(|_| self.lost_end.is_none())
    }

    /// Whether a log that has no valid end has had one. A record from before release 0.1.0 has only
    /// the highest number to show that.
    pub fn has_lost_an_end(&self) -> bool {
        self.lost_end.is_some() || self.seq_max.is_some()
    }

    /// A log without one has never saved or served anything. It needs no recovery, and cannot be a
    /// source.
    pub fn has_min_open_segment(&self) -> bool {
        self.min_open_segment > SegmentId(0)
    }
}

impl State {
    pub fn load(counter: u64, records: &[Bytes], own: FeatureLevels) -> Result<State, String> {
        let mut state = State {
            counter,
            ..State::default()
        };
        for (index, bytes) in records.iter().enumerate() {
            let record = Record::read(bytes)?;
            if index == 0 && !record.founds() {
                return Err("the store is damaged: its first record is missing".into());
            }
            (record.changes.into_iter())
                .chain(record.witnesses.unwrap_or_default())
                .for_each(|change| state.apply(change));
            state.map.version = record.map_version;
            state.history.merge(record.news.unwrap_or_default());
        }
        if Mutant::EndWithoutHighestNumber.is_on() {
            state.logs.values_mut().for_each(|it| it.lost_end = None);
        }
        // A level that is too low to run at is raised by the takeover.
        if state.map.feature_level > own.highest {
            own.admit(state.map.feature_level)?;
        }
        Ok(state)
    }

    pub fn record(map_version: u64, changes: Vec<Change>, news: History) -> Bytes {
        let mut bytes = vec![FORMAT_VERSION];
        let is_of_witness = |change: &Change| matches!(change, Change::Witness(..));
        let (witnesses, changes): (Vec<_>, _) = changes.into_iter().partition(is_of_witness);
        encode_into(
            &Record {
                map_version,
                changes,
                news: Some(news).filter(|news| !news.is_empty()),
                witnesses: Some(witnesses).filter(|it| !it.is_empty()),
            },
            &mut bytes,
        );
        bytes.into()
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Found {
                cluster,
                last_log,
                last_assignment,
            } => {
                (self.cluster, self.last_log, self.last_assignment) =
                    (cluster, last_log, last_assignment);
            }
            Change::Map(change) => {
                if let MapChange::Assignment(assignment) = &change {
                    self.last_assignment = self.last_assignment.max(assignment.id);
                }
                self.map.apply(change);
            }
            Change::Log(log, record) => {
                self.last_log = self.last_log.max(log);
                self.logs.insert(log, record);
            }
            Change::DurableMark(log, durable_mark) => {
                self.logs
                    .entry(log)
                    .and_modify(|record| record.durable_mark = durable_mark);
            }
            Change::Time(time) => self.time = time,
            Change::Retire(log) => drop(self.logs.remove(&log)),
            Change::Witness(name, Some(witness)) => drop(self.witnesses.insert(name, witness)),
            Change::Witness(name, None) => drop(self.witnesses.remove(&name)),
        }
    }

    /// The changes that turn an empty state into this one.
    pub fn to_changes(&self) -> Vec<Change> {
        let found = Change::Found {
            cluster: self.cluster,
            last_log: self.last_log,
            last_assignment: self.last_assignment,
        };
        let logs = self
            .logs
            .iter()
            .map(|(&log, record)| Change::Log(log, record.clone()));
        let witnesses = (self.witnesses.iter())
            .map(|(name, witness)| Change::Witness(name.clone(), Some(witness.clone())));
        [found]
            .into_iter()
            .chain(self.map.to_changes().into_iter().map(Change::Map))
            .chain(logs)
            .chain(witnesses)
            .chain(self.map.era.map(|_| Change::Time(self.time.clone())))
            .collect()
    }

    /// The record of a log whose master has not been declared dead.
    pub fn live_log(&self, log: LogId) -> Option<&LogRecord> {
        self.logs
            .get(&log)
            .filter(|record| self.map.alive(record.node, log).is_some())
    }

    pub fn dead_logs(&self) -> impl Iterator<Item = (LogId, &LogRecord)> {
        self.logs
            .iter()
            .filter(|(log, record)| self.map.alive(record.node, **log).is_none())
            .map(|(log, record)| (*log, record))
    }

    pub fn is_retired(&self, log: LogId) -> bool {
        log <= self.last_log && !self.logs.contains_key(&log)
    }
}
