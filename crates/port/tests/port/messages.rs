//! No subscriber is skipped, and a connection that has been replaced has no further effect.

use crate::rig::{Rig, START_MS, addr, encode, member};
use scatterback_commands::Access;
use scatterback_protocol::Timing;
use scatterback_protocol::machine::{ClientId, ClientPort, Outbox};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{ClusterId, LogId, NodeId, Time};
use scatterback_pubsub::Peers;
use std::time::Duration;

#[test]
fn a_fence_closes_only_the_earlier_connections_of_its_series() {
    let mut rig = Rig::new();
    for (client, fence) in [(1, "a 5"), (2, "b 1"), (3, "a 4")] {
        rig.send(client, &format!("CLIENT FENCE {fence} 1"));
        assert_eq!(rig.read(client), "+OK");
    }
    assert!(!rig.is_closed(1), "a late fence has closed a later one");
    assert_eq!(rig.ask("CLIENT FENCE a 6 1; SET k new"), "+OK +OK");
    assert_eq!([1, 2, 3].map(|it| rig.is_closed(it)), [true, false, true]);
    rig.send(1, "FLUSHALL");
    assert_eq!(rig.ask("EXISTS k"), ":1");
}

#[test]
fn a_fenced_connection_belongs_to_one_incarnation() {
    let mut rig = Rig::new();
    assert!(rig.ask("CLIENT FENCE a 1 2").starts_with("-TRYAGAIN"));
    rig.send(1, "CLIENT FENCE a 2 1");
    rig.recover();
    assert_eq!([0, 1].map(|it| rig.is_closed(it)), [false, true]);
}

/// A proxy that outlives its cluster would otherwise take the next one's messages for old ones.
#[test]
fn stamps_name_other_nodes_in_a_cluster_that_is_made_anew() {
    let [old, new] = [1, 2].map(|cluster| {
        let mut rig = Rig::new();
        rig.cluster = ClusterId(cluster);
        rig.send(1, "CLIENT ORDERED ON; SUBSCRIBE news");
        rig.ask("PUBLISH news hello");
        rig.read(1).split_once("hello $20 ").unwrap().1[..4].to_owned()
    });
    assert_ne!(old, new);
}

#[test]
fn unsubscribing_from_all_confirms_each_name_beyond_the_limit_on_a_reply() {
    let mut rig = Rig::new();
    // The last request may take a connection's subscriptions past their own limit.
    for numbers in (0..38)
        .map(|it| it * 100..it * 100 + 100)
        .chain(Some(3800..4300))
    {
        let mut request = vec!["SSUBSCRIBE".to_owned()];
        request.extend(numbers.map(|number| format!("{{a}}{number:04000}")));
        rig.send_bytes(1, &encode(&request));
        assert!(rig.read(1).starts_with("*3 $10 ssubscribe"));
    }
    rig.send(1, "SUNSUBSCRIBE");
    let replies = rig.read(1);
    assert_eq!(replies.matches("*3 $12 sunsubscribe $4003 ").count(), 4300);
    assert!(replies.ends_with(" :0"));
}

/// The node has the messages when it answers their publisher, and takes many turns to give them to its subscribers.
#[test]
fn a_subscriber_that_leaves_first_gets_the_messages_that_its_node_has() {
    for (subscribe, leave) in [("SUBSCRIBE", "UNSUBSCRIBE"), ("PSUBSCRIBE", "PUNSUBSCRIBE")] {
        let mut rig = Rig::new();
        for client in 4..400 {
            rig.clients.open(ClientId(client));
            rig.send(client, &format!("{subscribe} news"));
        }
        let message = encode(&["PUBLISH", "news", &"x".repeat(10_000)]);
        rig.clients.receive(ClientId(0), &message.repeat(10));
        (0..4).for_each(|_| _ = rig.turn());
        rig.send(399, leave);
        let replies = rig.read(399);
        assert_eq!(replies.matches("message").count(), 10, "{leave}");
        assert!(replies.ends_with("news :0"));
    }
}

#[test]
fn costly_patterns_mute_no_other_pattern() {
    let mut rig = Rig::new();
    rig.send(1, "PSUBSCRIBE match:*");
    let (class, mut accepted) = ("!".repeat(4000), 0);
    for number in 0..200 {
        rig.send(2, &format!("PSUBSCRIBE *[{class}]{number}"));
        accepted += usize::from(!rig.read(2).starts_with('-'));
    }
    assert!((100..200).contains(&accepted));
    rig.discard_output(1);
    let reply = rig.ask("PUBLISH match:eu-west:0123456789:scores hello");
    assert!(reply.starts_with(':') && reply != ":0", "{reply}");
    assert!(rig.read(1).ends_with("hello") && rig.read(2).is_empty());
}

#[test]
fn publish_counts_only_the_patterns_that_match_however_long_that_takes() {
    let mut rig = Rig::new();
    for number in 0..100 {
        rig.send(1, &format!("PSUBSCRIBE *{}{number}*", "a?".repeat(100)));
    }
    rig.send(2, "PSUBSCRIBE * a*");
    assert_eq!(
        rig.ask(&format!("PUBLISH {} hello", "a".repeat(4000))),
        ":2"
    );
}

#[test]
fn the_subscriber_of_a_pattern_that_alone_takes_too_long_is_closed() {
    let mut rig = Rig::new();
    rig.send(1, "PSUBSCRIBE a*");
    rig.send(2, &format!("PSUBSCRIBE *{}b", "a".repeat(2000)));
    rig.ask(&format!("PUBLISH {}b hello", "a".repeat(4000)));
    assert!(rig.read(1).ends_with("hello") && rig.is_closed(2));
}

/// Another node sends a batch with one message.
fn hear_message(rig: &mut Rig, number: u64, channel: &str, bytes: usize) {
    hear_from(rig, 2, None, number, channel, bytes);
}

fn hear_from(
    rig: &mut Rig,
    node: u32,
    awaited_until: Option<Time>,
    number: u64,
    channel: &str,
    bytes: usize,
) {
    let lengths = [channel.len(), bytes].map(|it| (it as u32).to_le_bytes());
    let frame = [lengths.as_flattened(), channel.as_bytes(), &vec![0; bytes]].concat();
    let message = PubSubMessage::Deliver {
        node: NodeId(node),
        publisher: LogId(node.into()),
        number,
        messages: frame.into(),
        numbers: vec![number],
        wants_confirmation: false,
        awaited_until: awaited_until.map(|it| (member(1).log, it.0)),
        dead: Vec::new(),
        after: None,
        is_gap: false,
        vouching: None,
    };
    let mut peers = Peers {
        now: rig.clock.now,
        timing: Timing::default(),
        cluster: rig.cluster,
        map: rig.host.map.as_ref().unwrap(),
        myself: &member(1),
        lease_until: rig.clock.now,
        standing_until: rig.clock.now,
        out: &mut Outbox::default(),
    };
    rig.clients.hear(addr(node), message, &mut peers);
}

/// Clients 1 to 100 each subscribe to the same 1,024 patterns, which all match "abcdefghijk".
fn with_many_subscriptions() -> Rig {
    let mut rig = Rig::new();
    let pattern = |it| format!("{it:010b}*").replace('0', "?").replace('1', "*");
    let mut request = vec!["PSUBSCRIBE".to_owned()];
    request.extend((0..1024).map(pattern));
    for client in 1..=100 {
        rig.clients.open(ClientId(client));
        rig.send_bytes(client, &encode(&request));
        assert!(rig.read(client).ends_with(":1024"));
    }
    rig
}

#[test]
fn a_message_is_addressed_to_no_more_subscriptions_than_one_turn_can_serve() {
    let mut rig = with_many_subscriptions();
    hear_message(&mut rig, 1, "abcdefghijk", 1);
    let turn = allocation_counter::measure(|| _ = rig.clients.serve(rig.clock, &mut rig.host));
    assert!(turn.bytes_total < 4 << 20, "{} bytes", turn.bytes_total);
    rig.serve();
    assert_eq!(rig.read(100).matches("pmessage").count(), 1024);
}

#[test]
fn a_message_that_finds_no_room_costs_no_work_for_each_subscription() {
    let mut rig = with_many_subscriptions();
    (1..=80).for_each(|number| hear_message(&mut rig, number, "a", 1 << 20));
    let dropped = allocation_counter::measure(|| hear_message(&mut rig, 81, "a", 1));
    assert!(dropped.count_total < 20, "{} blocks", dropped.count_total);
    rig.serve();
    assert!((1..=100).all(|client| rig.is_closed(client)));
}

#[test]
fn the_subscribers_of_a_message_that_finds_no_room_are_closed() {
    let mut rig = Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.send(2, "PSUBSCRIBE n*");
    rig.send(3, "SUBSCRIBE other");
    let flood = (0..100).map(|_| ("loud", 1 << 20));
    for (number, (channel, bytes)) in (1..).zip(flood.chain([("news", 1)])) {
        hear_message(&mut rig, number, channel, bytes);
    }
    rig.serve();
    assert_eq!([1, 2, 3].map(|it| rig.is_closed(it)), [true, true, false]);
}

#[test]
fn a_new_map_costs_the_same_however_many_sharded_channels_a_slot_has() {
    let mut rig = Rig::new();
    for number in 0..1000 {
        let name = format!("{number:04000}{{tag}}");
        rig.send_bytes(1, &encode(&["SSUBSCRIBE", &name]));
        rig.discard_output(1);
    }
    let new_map = |rig: &mut Rig| {
        rig.host.map.as_mut().unwrap().version += 1;
        rig.host.accesses.set(0);
        rig.clients.serve(rig.clock, &mut rig.host);
    };
    new_map(&mut rig);
    assert!(rig.host.accesses.get() < 10);

    rig.host.access = Access::Moved(addr(2));
    new_map(&mut rig);
    let ended = |rig: &Rig| rig.clients.output(ClientId(1)).len() / 4000;
    assert!(ended(&rig) < 100, "all were ended in one turn");
    rig.serve();
    assert_eq!(rig.read(1).matches("sunsubscribe").count(), 1000);
}

#[test]
fn a_node_tells_a_proxy_of_the_last_release_that_all_can_withhold_messages() {
    assert_eq!(Rig::new().ask("PUBSUB WITHHOLD ANYWHERE"), "+OK");
}

#[test]
fn only_subscriptions_that_are_meant_for_keyspace_events_are_refused() {
    for (request, is_refused) in [
        ("SUBSCRIBE news __keyevent@0__:expired", true),
        ("SUBSCRIBE __keyspace@0__:key", true),
        ("PSUBSCRIBE __keyspace@*__:user:*", true),
        ("PSUBSCRIBE __key*__:*", true),
        ("PSUBSCRIBE __keyevent*", true),
        ("PSUBSCRIBE *", false),
        ("PSUBSCRIBE __*", false),
        ("PSUBSCRIBE __keyboard*", false),
        ("PSUBSCRIBE __key", false),
        ("SUBSCRIBE __key*", false),
    ] {
        let mut rig = Rig::new();
        let replies = rig.ask(&format!("{request};PING"));
        let is_told = replies.starts_with("-ERR keyspace notifications");
        assert_eq!(is_told, is_refused, "{request}: {replies}");
        assert_eq!(replies.ends_with("+PONG"), is_refused, "{replies}");
    }
}

#[test]
fn a_transaction_can_withhold_its_earlier_messages_but_a_script_cannot() {
    let mut rig = Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.read(1);
    let replies =
        rig.ask("MULTI;PUBLISH news 1;SPUBLISH news 2;PUBSUB WITHHOLD;PUBLISH news 3;EXEC");
    let withheld = "*2 *3 $7 PUBLISH $4 news $1 1 *3 $8 SPUBLISH $4 news $1 2 :1";
    assert!(replies.ends_with(withheld), "{replies}");
    assert_eq!(rig.read(1), "*3 $7 message $4 news $1 3");
    let reply = rig.ask("EVAL \"return redis.call('PUBSUB', 'WITHHOLD')\" 0");
    assert!(reply.starts_with("-ERR"), "{reply}");
}

#[test]
fn messages_that_arrived_in_time_are_not_taken_for_overtaken_after_a_long_queue() {
    let mut rig = with_many_subscriptions();
    rig.clients.open(ClientId(101));
    rig.send(101, "SUBSCRIBE news");
    hear_message(&mut rig, 1, "abcdefghijk", 1);
    let until = Some(rig.clock.now + Duration::from_millis(600));
    (2..=3).for_each(|node| hear_from(&mut rig, node, until, 2, "news", 1));
    rig.clients.serve(rig.clock, &mut rig.host);
    assert!(!rig.read(101).contains("message"));
    rig.clock.now = rig.clock.now + Duration::from_secs(1);
    rig.serve();
    assert_eq!(rig.read(101).matches("message").count(), 2);
}

/// The proxy would have to close all its subscribers at this node, whatever their channels.
#[test]
fn a_proxy_is_told_of_an_overtaken_message_and_keeps_its_connection() {
    let mut rig = Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.send(2, "CLIENT ORDERED ON; SUBSCRIBE news");
    let until = Some(rig.clock.now);
    rig.wait_ms(1000);
    for node in 2..=3 {
        hear_from(&mut rig, node, until, 1, "news", 1);
        rig.serve();
    }
    assert_eq!([1, 2].map(|it| rig.is_closed(it)), [true, false]);
    let heard = rig.read(2);
    assert_eq!(heard.matches("message").count(), 1);
    assert!(heard.ends_with("*2 $6 missed $4 news"), "{heard}");
}

#[test]
fn a_script_across_slots_can_publish_in_the_shard_of_its_second_key() {
    let script = "return redis.call('SPUBLISH', KEYS[2], 'changed')";
    let reply = Rig::new().ask(&format!("ACROSS 15495 CALL EVAL \"{script}\" 2 a b"));
    assert_eq!(reply, ":0");
}

#[test]
fn a_script_that_is_answered_from_its_receipt_sends_its_message_again() {
    let script = "redis.call('PUBLISH', 'news', 'hello') return redis.call('INCR', 'n')";
    let request = format!("ONCE proxy 1 0 {START_MS} EVAL \"{script}\" 1 n");
    let mut rig = Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.send(2, &request);
    // The backups have the record, and their answers do not reach the master.
    let log = &mut rig.host.log;
    let appended = log.take_appended(usize::MAX).unwrap();
    (rig.saved).extend_from_slice(log.bytes(appended.buffer, appended.range).unwrap());
    rig.recover_as(2);
    assert!(rig.is_closed(1));
    rig.send(3, "SUBSCRIBE news");
    rig.wait_ms(300);
    assert_eq!(rig.ask_patiently(&request), ":1");
    rig.wait_ms(300);
    assert!(rig.read(3).ends_with("hello"));
}
