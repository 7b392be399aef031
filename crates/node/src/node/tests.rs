//! Tests of a whole node.

use super::*;
use crate::fixtures::{addr, map_of, member, moved};
use scatterback_protocol::disk::{self, DiskDone, DiskOp, DiskValue, Durability};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Append, ToBackup};
use std::time::Duration;

fn node() -> Node {
    Node::new(Config {
        profile: member(1).profile,
        coordinators: Vec::new(),
        segment_bytes: 1 << 20,
        journal_bytes: 2 << 20,
        small_write_bytes: 1 << 10,
        disk_rate: 0,
        disk_seek: Duration::ZERO,
        durability: Durability::Disk,
        timing: Default::default(),
        scrub_interval: Duration::from_secs(3600),
        spares_max: scatterback_protocol::segment::SPARES_MAX,
        is_crowded: false,
        repair_delay: Duration::ZERO,
        boot_id: 1,
        notes: Default::default(),
        seed: 1,
        watch: Default::default(),
        clients: Default::default(),
    })
}

#[test]
fn an_ordinary_turn_does_not_search_all_members() {
    let mut node = node();
    let (now, wall_ms) = (Time(0), 0);
    for _ in 0..10 {
        node.poll(Clock { now, wall_ms }, &mut Outbox::default());
    }
    assert_eq!(node.link.searches(), 0);
}

/// Takes turns, on an empty disk that does all that it is told, until the node is idle. Returns
/// in how many of them the master and the client port ran, and when the next is due.
fn run(node: &mut Node, now: Time, message: Option<Message>) -> (usize, Time) {
    let (out, before) = (&mut Outbox::default(), node.serving_turns);
    if let Some(message) = message {
        node.handle(
            now,
            Input::Message {
                from: addr(2),
                cluster: ClusterId(1),
                message,
            },
            out,
        );
    }
    loop {
        let due = node.poll(Clock { now, wall_ms: 0 }, out);
        if let Some(job) = out.disk.pop() {
            let results = disk::run(&job.ops, |op| match op {
                DiskOp::List => Ok(DiskValue::Files(Default::default())),
                DiskOp::FreeSpace => Ok(DiskValue::FreeSpace(u64::MAX)),
                DiskOp::Read { .. } => Err(std::io::ErrorKind::NotFound),
                _ => Ok(DiskValue::Done),
            });
            let lane = job.lane;
            node.handle(now, Input::Disk(DiskDone { lane, results }), out);
        } else if due > now {
            return (node.serving_turns - before, due);
        }
    }
}

fn joined_node() -> Node {
    let (mut node, now) = (node(), Time(0));
    run(&mut node, now, None);
    let nonce = node.joining.nonce();
    let members = [Member { nonce, ..member(1) }, member(2), member(3)];
    let mut map = map_of((members.map(MapChange::Member).into_iter()).chain([moved(2, 3)]));
    map.version = 1;
    let message = Update::whole(&map).to_message(InquiryId::NONE);
    run(&mut node, now, Some(message.into()));
    assert!(node.master.is_some());
    node
}

#[test]
fn the_end_of_a_log_is_taken_only_from_a_coordinator_that_has_heard_of_the_last_inquiry() {
    let (node, now, last) = (&mut joined_node(), Time(0), InquiryId(7));
    node.link.answer_inquiry(last);
    for (heard, counter) in [(InquiryId::NONE, 1), (InquiryId(6), 1), (last, 9)] {
        let manifest = ToMaster::Manifest {
            silence: Default::default(),
            last_word: None,
            source: LogId(2),
            manifest: Default::default(),
            fence: Duration::ZERO,
            sizes: Vec::new(),
            covers: None,
            counter: 9,
            is_giving_up: false,
            heard_inquiry: heard,
        };
        run(node, now, Some(manifest.into()));
        assert_eq!(node.backup.status(now).counter, counter);
    }
}

#[test]
fn a_turn_of_the_backup_alone_does_not_run_the_master_and_the_client_port() {
    let (node, now) = (&mut joined_node(), Time(0));
    let append = || {
        Some(Message::Backup(ToBackup::Append(Append {
            log: LogId(2),
            segment: Default::default(),
            ticket: 0,
            records: Default::default(),
            is_partial: false,
            counter: None,
            respite_ms: None,
            is_beat: None,
            earliest: None,
        })))
    };
    assert_eq!(run(node, now, append()).0, 0);
    // Whatever else has come, or is due, is not put off.
    assert_eq!(run(node, now, Some(ToNode::Probe.into())).0, 1);
    node.clients().open(ClientId(0));
    run(node, now, None);
    node.clients().receive(ClientId(0), b"PING\r\n");
    let (turns, due) = run(node, now, append());
    assert_eq!(node.clients().output(ClientId(0)), b"+PONG\r\n");
    assert_eq!(turns, 1);
    assert_eq!(run(node, due, append()).0, 1);
}
