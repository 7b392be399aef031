//! Messages and store records as each release wrote them, and how that release read them.
//!
//! A fixture is a line with a kind, the bytes in hexadecimal, and the value's `Debug` text. The
//! samples come from simulated runs, so a new message needs no hand-written one unless it is rare.
//! After renaming a type, a field or a variant, rename it in the fixtures' text too. Never change
//! their bytes.

use minicbor::data::Type;
use minicbor::{Decode, Decoder, Encode};
use scatterback_coordinator::Record;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Consent, Figures};
use scatterback_protocol::admin::{StoreBehind, StoreMember, StoreMemberState, StoreStatus};
use scatterback_protocol::detour::{Cargo, Detour};
use scatterback_protocol::functions::{Function, Functions, FunctionsMessage, Library};
use scatterback_protocol::level::OLDEST_PEER;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToNode, decode, encode};
use scatterback_protocol::pubsub::{Count, Name, Poll, PubSubMessage};
use scatterback_protocol::segment::{Digest, SegmentInfo};
use scatterback_protocol::store::{StoreReply, StoreRequest};
use scatterback_protocol::trade::{self, Claim, TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{AssignmentId, FeatureLevels, LogId, SegmentId, Seq, Slot, SlotRange};
use scatterback_sim::{Setup, run_script, storms};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::Path;
use std::process::Command;
use std::rc::Rc;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const FILE: &str = "messages.txt";
const SEEDS: u64 = 40;
/// Of each variant in each run, so many messages are looked at.
const LOOKS_MAX: u32 = 200;
const SAMPLE_BYTES_MAX: usize = 2000;

/// Messages that those seeds may not send.
fn rare_messages() -> Vec<Message> {
    let (log, assignment) = (LogId(7), AssignmentId(8));
    let segment = SegmentInfo {
        id: SegmentId(1),
        length: 2,
        checksum: 3,
        highest_seq: Seq(4),
    };
    let member = StoreMember {
        may_hang: true,
        addr: ([10, 0, 0, 1], 2379).into(),
        state: StoreMemberState::Follower,
        alarm: None,
    };
    let behind = Some(StoreBehind {
        counter: 5,
        seen: 6,
    });
    let consent = Consent {
        serve_older: true,
        end: true,
        segments: vec![segment.id],
        master_is_off: false,
        later_writes: true,
    };
    let seal = || Box::new(Cargo::Backup(ToBackup::Seal { log, lowest: None }));
    let (prefix, incarnation, matches) = (segment, LogId(9), true);
    let function = Function {
        name: "f".into(),
        description: Some("d".into()),
        flags: vec!["no-writes".into()],
    };
    let functions = Functions {
        revision: 2,
        libraries: vec![Library {
            name: "new".into(),
            code: "code".into(),
            functions: vec![function],
        }],
        last_deleted: Some("old".into()),
        receipts: vec![scatterback_protocol::functions::Receipt {
            id: 7,
            error: Some("ERR".into()),
        }],
    };
    vec![
        ToCoordinator::Functions(functions.into()).into(),
        ToNode::Functions(FunctionsMessage::WhichRevision).into(),
        ToNode::Functions(FunctionsMessage::Revision(2, Some(vec![assignment]))).into(),
        PubSubMessage::Count {
            asker: log,
            number: 2,
            poll: Poll {
                channel: "room:*".into(),
                is_sharded: false,
                has_patterns: true,
                is_list: true,
            },
        }
        .into(),
        PubSubMessage::Counted {
            asker: log,
            number: 2,
            by: incarnation,
            count: Count::default(),
            others: Some(vec![scatterback_protocol::NodeId(3)]),
            names: Some(vec![Name("room:1".into())]),
        }
        .into(),
        ToBackup::CheckPrefix { log, prefix }.into(),
        ToNode::MoveProposed.into(),
        scatterback_protocol::message::ToMaster::LinkTested {
            ticket: scatterback_protocol::takeover::Ticket {
                owner: log,
                number: 3,
            },
            padding: b"padding"[..].into(),
        }
        .into(),
        ToNode::TestLink(b"padding"[..].into()).into(),
        ToCoordinator::LinkTested(b"padding"[..].into()).into(),
        ToNode::AcceptTime(9).into(),
        ToBackup::WantInventory(log).into(),
        ToCoordinator::Admin(AdminRequest::AcceptElapsedTime(9)).into(),
        ToCoordinator::Admin(AdminRequest::AcceptTime(9)).into(),
        Message::Detour(Detour::To(member.addr, seal())),
        Message::Detour(Detour::From(member.addr, seal())),
        ToBackup::KeepDirectory(Box::new(scatterback_protocol::copies::KeepDirectory {
            log,
            segment,
            master: member.addr,
            keeper: member.addr,
            bytes: b"directory"[..].into(),
        }))
        .into(),
        ToCoordinator::PrefixChecked {
            log,
            prefix,
            incarnation,
            matches,
        }
        .into(),
        ToBackup::Verify { log, segment }.into(),
        ToCoordinator::CannotReplay { log, assignment }.into(),
        ToCoordinator::Admin(AdminRequest::Store).into(),
        AdminReply::Store(StoreStatus {
            members: vec![member],
            behind,
            unheard: vec!["n1".into()],
            doubtful: vec!["n2".into()],
            newcomers: vec!["n3".into()],
            changed: vec!["n4".into()],
        })
        .into(),
        ToNode::JoinRefused("why".into()).into(),
        ToNode::LevelRequired(FeatureLevels::OF_THIS_BUILD.highest).into(),
        ToCoordinator::Admin(AdminRequest::AcceptLoss(log, Some(consent))).into(),
        ToCoordinator::Admin(AdminRequest::FeatureLevels).into(),
        AdminReply::FeatureLevels(FeatureLevels::OF_THIS_BUILD).into(),
        AdminReply::Refused("why".into()).into(),
    ]
}

/// Some steps of a request across slots are too rare for the seeds.
fn trade_messages() -> impl Iterator<Item = Message> {
    use TradeStep::*;
    let (log, slot, bytes) = (LogId(7), Slot::at(8), || vec![1, 2].into());
    let (trade, loan) = (
        TradeId {
            wounds: None,
            began_ms: 1,
            log,
            number: 2,
            home: Slot::at(3),
            losses: 4,
        },
        (log, 4),
    );
    let claim = Claim {
        dated: None,
        writer: 1,
        overdue_ns: Some(2),
        age_ns: 3,
        is_repeat: true,
        yields: None,
        only_adds: false,
    };
    let steps = [
        Borrow(trade::Borrow {
            looks_back_ns: Some(4),
            round: 1,
            keys: bytes(),
            may_write: true,
            needs_strings: true,
            new_ids: 3,
            life_ms: 2,
            is_crowd: true,
            lets_read: true,
            claim,
        }),
        Lent {
            round: 1,
            loan,
            entries: bytes(),
            marks: vec![2],
            written_ago_ns: Some(3),
        },
        Prepare(trade::Prepare {
            fields: None,
            riders: Some(vec![trade::Rider {
                number: 1,
                claim,
                named: bytes(),
                marks: vec![2],
                fields: vec![(3, 4)],
                removal: None,
            }]),
            round: 2,
            loan,
            writes: bytes(),
            is_last: true,
            named: bytes(),
            only_removes: true,
            only_expiries: Some(5),
            marks: None,
            removal: Some(trade::Removal::Discard),
            claim,
        }),
        Yes(2),
        Hold(40),
        No(Some("why".into())),
        Ask,
        Commit,
        Abort,
        Done,
        Unknown,
        Busy,
        Wanted,
        Waiting,
        Crowded(trade::Crowd { home: slot, key: 9 }),
        Without(vec![(1, "why".into())]),
    ];
    steps
        .into_iter()
        .map(move |step| ToNode::Trade(vec![TradeMessage { trade, slot, step }]).into())
}

/// Only the releases from [`OLDEST_PEER`] on have to understand this build. But a store may keep a
/// record of any.
#[test]
fn nothing_that_a_release_wrote_is_misread() {
    let script = Command::new(format!("{ROOT}/scripts/release"))
        .arg("list")
        .output()
        .unwrap();
    assert!(script.status.success());
    let releases = String::from_utf8(script.stdout).unwrap();
    let mut is_current = false;
    for (version, hash) in releases.lines().map(|it| it.split_once(' ').unwrap()) {
        let path = format!("{ROOT}/testing/fixtures/{hash}/{FILE}");
        let fixtures = std::fs::read_to_string(&path).expect(&path);
        is_current |= version == OLDEST_PEER;
        for line in fixtures
            .lines()
            .filter(|line| is_current || line.starts_with("record "))
        {
            check(line, is_current).unwrap_or_else(|why| panic!("{why}, in {path}:\n{line}"));
        }
    }
    assert!(is_current, "{OLDEST_PEER} is not a release");
}

/// `scripts/release cut` keeps these.
#[test]
fn this_builds_samples_serve_as_fixtures() {
    let samples = Rc::new(RefCell::new(Samples::default()));
    for seed in 0..SEEDS {
        let (tapped, mut looks) = (samples.clone(), BTreeMap::new());
        let run = run_script(Setup::random(seed), |world| {
            world.observer.tap = Some(Box::new(move |message| {
                let looks = looks.entry(variant_of(&encode(message))).or_insert(0);
                if *looks < LOOKS_MAX {
                    *looks += 1;
                    tapped.borrow_mut().offer_message(message);
                }
            }));
            storms(world);
            if let StoreReply::Loaded { records, .. } = world.store.execute(StoreRequest::Load) {
                records
                    .iter()
                    .for_each(|record| samples.borrow_mut().offer("record", record));
            }
        });
        run.unwrap();
    }
    let mut samples = samples.take();
    rare_messages()
        .iter()
        .for_each(|message| samples.offer_message(message));
    trade_messages().for_each(|message| samples.offer_message(&message));
    samples.offer(
        "map",
        &encode(&vec![MapChange::Losses(1, vec![SlotRange::ALL], Some(2))]),
    );
    for kind in ["message", "map", "digest", "figures", "record"] {
        assert!(
            samples.lines.iter().any(|line| line.starts_with(kind)),
            "no {kind}"
        );
    }
    samples
        .lines
        .iter()
        .for_each(|line| check(line, true).expect(line));

    if let Some(folder) = std::env::var_os("KEEP_FIXTURES_IN") {
        let missing = Vec::from_iter(&all_variants() - &samples.variants);
        assert_eq!(
            missing,
            [],
            "add these (group, variant) numbers to rare_messages"
        );
        samples.lines.sort();
        std::fs::write(
            Path::new(&folder).join(FILE),
            samples.lines.join("\n") + "\n",
        )
        .unwrap();
    }
}

#[test]
fn the_check_allows_only_compatible_changes() {
    macro_rules! verdict {
        ($($fields:tt)*) => {{
            #[derive(Debug, Encode, Decode)]
            struct Ping { $($fields)* }
            let old = b"\x82\x07\x09";
            read::<Ping>(old).and_then(|new| new.compare(old, "Ping { node: 7, counter: 9 }", true))
        }};
    }
    assert_eq!(verdict!(#[n(0)] node: u32, #[n(1)] counter: u64), Ok(()));
    let with_default =
        verdict!(#[n(0)] node: u32, #[cbor(n(2), default)] new: bool, #[n(1)] counter: u64);
    assert_eq!(with_default, Ok(()));
    let without_default = verdict!(#[n(0)] node: u32, #[n(1)] counter: u64, #[n(2)] new: bool);
    let swapped = verdict!(#[n(1)] node: u32, #[n(0)] counter: u64);
    let retyped = verdict!(#[n(0)] node: u32, #[n(1)] counter: bool);
    let removed = verdict!(#[n(0)] node: u32);
    for verdict in [without_default, swapped, retyped, removed] {
        assert!(verdict.is_err());
    }
}

/// What this build makes of some bytes.
struct Reading {
    text: String,
    written_again: Vec<u8>,
}

fn check(line: &str, must_understand_us: bool) -> Result<(), String> {
    let (kind, rest) = line.split_once(' ').ok_or("a line is cut short")?;
    let (bytes, text) = rest.split_once(' ').ok_or("a line is cut short")?;
    let bytes = hex::decode(bytes).map_err(|error| error.to_string())?;
    // A record has a version byte before its CBOR.
    let cbor = &bytes[usize::from(kind == "record")..];
    read_as(kind, &bytes)?.compare(cbor, text, must_understand_us)
}

fn read_as(kind: &str, bytes: &[u8]) -> Result<Reading, String> {
    match kind {
        "message" => read::<Message>(bytes),
        "map" => read::<Vec<MapChange>>(bytes),
        "digest" => read::<Digest>(bytes),
        "figures" => read::<Figures>(bytes),
        "record" => Record::read(bytes).map(|record| Reading::of(&record)),
        _ => Err(format!("{kind} is no kind of fixture")),
    }
}

fn read<T: Debug + Encode<()> + for<'a> Decode<'a, ()>>(bytes: &[u8]) -> Result<Reading, String> {
    let value: T = decode(bytes).map_err(|error| error.to_string())?;
    Ok(Reading::of(&value))
}

impl Reading {
    fn of(value: &(impl Debug + Encode<()>)) -> Reading {
        Reading {
            text: format!("{value:?}"),
            written_again: encode(value).into(),
        }
    }

    /// Every field that the release saw must have the same value here. If the release must
    /// understand this build too, then this build may only add fields at the ends of its bytes.
    fn compare(&self, old_bytes: &[u8], old_text: &str, both_ways: bool) -> Result<(), String> {
        let fields = fields_of(&self.text);
        for (path, value) in fields_of(old_text) {
            let found = fields.get(&path);
            if found != Some(&value) {
                return Err(format!("{path} was {value}, and is now {found:?}"));
            }
        }
        let (new, old) = (
            &mut Decoder::new(&self.written_again),
            &mut Decoder::new(old_bytes),
        );
        match !both_ways || extends(new, old) == Some(true) {
            true => Ok(()),
            false => Err("the release would misread this as it is written now".into()),
        }
    }
}

/// Whether the next CBOR items are the same, except that arrays in `new` may be longer.
fn extends(new: &mut Decoder, old: &mut Decoder) -> Option<bool> {
    if old.datatype().ok()? != Type::Array {
        let (new_start, old_start) = (new.position(), old.position());
        new.skip().and(old.skip()).ok()?;
        return Some(
            new.input()[new_start..new.position()] == old.input()[old_start..old.position()],
        );
    }
    let (new_length, old_length) = (new.array().ok()??, old.array().ok()??);
    for _ in 0..old_length.min(new_length) {
        if !extends(new, old)? {
            return Some(false);
        }
    }
    (old_length..new_length).try_for_each(|_| new.skip()).ok()?;
    Some(new_length >= old_length)
}

/// Takes `Debug` text apart: `A { b: C(7) }` has the one field `/0/A/b/C/0`, whose value is 7.
fn fields_of(text: &str) -> BTreeMap<String, String> {
    let mut fields = BTreeMap::new();
    // For each open bracket, its path and how many of its items have begun.
    let mut open = vec![(String::new(), 0)];
    let (mut item, mut is_quoted, mut is_escaped) = (String::new(), false, false);
    for next in text.chars().chain([',']) {
        if is_quoted || !"([{}]),".contains(next) {
            is_quoted ^= next == '"' && !is_escaped;
            is_escaped = next == '\\' && !is_escaped;
            item.push(next);
            continue;
        }
        let (item, opens) = (std::mem::take(&mut item), "([{".contains(next));
        if opens || !item.trim().is_empty() {
            let (parent, count) = open.last_mut().expect("the brackets match");
            let (path, value) = match item
                .split_once(": ")
                .filter(|(name, _)| !name.contains('"'))
            {
                Some((name, value)) => (format!("{parent}/{}", name.trim()), value.trim()),
                None => (format!("{parent}/{count}"), item.trim()),
            };
            *count += 1;
            match opens {
                true => open.push((format!("{path}/{value}"), 0)),
                false => drop(fields.insert(path, value.into())),
            }
        }
        if ")]}".contains(next) {
            open.pop();
        }
    }
    fields
}

#[derive(Default)]
struct Samples {
    lines: Vec<String>,
    /// Fields, with their values if those are words, and otherwise with whether they stood out.
    seen: BTreeSet<(String, Result<String, bool>)>,
    variants: BTreeSet<(u8, u8)>,
}

impl Samples {
    fn offer_message(&mut self, message: &Message) {
        self.offer("message", &encode(message));
        match message {
            Message::Node(ToNode::Map { changes, .. }) => self.offer("map", changes),
            Message::Backup(ToBackup::Open(open)) => self.offer("digest", &open.digest),
            Message::Coordinator(ToCoordinator::Pong { figures, .. }) if !figures.is_empty() => {
                self.offer("figures", figures)
            }
            _ => {}
        }
    }

    /// Keeps a sample that shows something new. Two fields that have swapped their numbers are
    /// noticed only if their values differ, so a field is wanted once with a value of its own.
    fn offer(&mut self, kind: &str, bytes: &[u8]) {
        if bytes.len() > SAMPLE_BYTES_MAX {
            return;
        }
        let text = read_as(kind, bytes).expect("this build wrote it").text;
        let (fields, mut is_new) = (fields_of(&text), false);
        for (path, value) in &fields {
            let shown = match value.chars().all(char::is_alphabetic) {
                true => Ok(value.clone()),
                false => Err(fields.values().filter(|other| *other == value).count() == 1),
            };
            is_new |= self
                .seen
                .insert((path.replace(char::is_numeric, ""), shown));
        }
        if is_new {
            self.lines
                .push(format!("{kind} {} {text}", hex::encode(bytes)));
            self.variants
                .extend((kind == "message").then(|| variant_of(bytes)));
        }
    }
}

/// A message is `[group, [[variant, fields]]]`.
fn variant_of(message: &[u8]) -> (u8, u8) {
    let variant = Decoder::new(&message[4..]).u8();
    (
        message[1],
        variant.expect("each group of messages is an enum"),
    )
}

/// Asks the decoder about each pair of numbers.
fn all_variants() -> BTreeSet<(u8, u8)> {
    let is_known = |&(group, variant): &(u8, u8)| {
        let message = decode::<Message>(&[0x82, group, 0x81, 0x82, 0x18, variant, 0x80]);
        !message.is_err_and(|error| error.is_unknown_variant())
    };
    let pairs = (0..24).flat_map(|group| (0..=u8::MAX).map(move |variant| (group, variant)));
    pairs.filter(is_known).collect()
}
