//! Commands that cannot go inside `ONCE`, and subscriptions.

use crate::rig::{Connection, Instant, Request, Rig, sleep, stay_silent};
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// With the text by which a node knows each, and its reply after a lost attempt.
const UNGUARDED: [(&str, &str, &str); 4] = [
    ("FLUSHALL", "FLUSHALL", "+OK"),
    ("CONFIG SET disk-rate 1MB", "CONFIG SET", "+OK"),
    ("SCRIPT FLUSH", "SCRIPT FLUSH", "+OK"),
    ("PUBLISH news 1", "PUBLISH", "-INDOUBT"),
];

#[test]
fn a_lost_attempt_is_fenced_before_its_command_is_answered() {
    for (command, text, reply) in UNGUARDED {
        let rig = Rig::new(1, move |it| {
            (it.command.contains(text) && it.repeats == 0).then(|| it.hang_up())?
        });
        assert_eq!(rig.connect().ask(command, 1).split(' ').next(), Some(reply));
        let (lost, fences) = (rig.await_request(text, 0), rig.seen("CLIENT FENCE"));
        let [own, later] = [true, false].map(|is_own| {
            let mut fences = fences.iter();
            let fence = fences.find(|it| it.shares_connection_with(&lost) == is_own);
            let words = Vec::from_iter(fence.expect("a fence").command.split(' '));
            (words[2], words[3].parse::<u64>().unwrap())
        });
        assert!(own.0 == later.0 && own.1 < later.1, "{command}");
    }
}

#[test]
fn a_message_in_a_transaction_counts_this_proxys_subscribers_wherever_it_runs() {
    // The subscriptions are at node 0, which counts each as one subscriber.
    let rig = Rig::new(2, |it| {
        let count = if it.node == 0 { 2 } else { 0 };
        (it.command.ends_with("EXEC")).then(|| format!("*2\r\n:7\r\n:{count}"))
    });
    let channel = rig.name_at(0);
    let _subscribers = ["SUBSCRIBE", "SUBSCRIBE", "PSUBSCRIBE"].map(|command| {
        let mut client = rig.connect();
        client.ask(&format!("{command} {channel}"), 1);
        client
    });
    for key in [0, 1].map(|node| rig.name_at(node)) {
        let commands = format!("MULTI;INCR {key};PUBLISH {channel} 1;EXEC");
        let reply = rig.connect().ask(&commands, 4);
        assert!(reply.ends_with("*2 :7 :3"), "{reply}");
    }
}

#[test]
fn a_lost_attempt_that_cannot_be_fenced_stays_in_doubt() {
    let old_node = |_| Some("-ERR unknown subcommand".into());
    let unreachable_node = |is_lost: bool| is_lost.then(|| stay_silent());
    for fence in [old_node as fn(bool) -> Option<String>, unreachable_node] {
        for (command, text, _) in UNGUARDED {
            let is_lost = AtomicBool::new(false);
            let script = move |it: &Request| match &it.command {
                command if command.starts_with("CLIENT FENCE") => fence(is_lost.load(SeqCst)),
                command if command.contains(text) && !is_lost.swap(true, SeqCst) => it.hang_up(),
                _ => None,
            };
            let rig = Rig::with(1, |it| it.timeout = Duration::from_secs(2), script);
            let reply = rig.connect().ask(command, 1);
            assert!(reply.starts_with("-INDOUBT"), "{command}: {reply}");
        }
    }
}

#[test]
fn a_lost_attempt_needs_no_fence_once_its_node_has_left_the_map() {
    let rig = Rig::new(2, |it| {
        (it.node == 0 && it.command.contains("FLUSHALL")).then(|| stay_silent())
    });
    let mut client = rig.connect();
    client.ask("FLUSHALL", 0);
    rig.await_request("FLUSHALL", 1);
    rig.declare_dead(0);
    assert_eq!(client.read(1), "+OK");
}

#[test]
fn a_node_is_told_of_the_map_that_shows_a_death_before_it_gets_the_next_message() {
    for next in [
        "PUBLISH KEY 2",
        "MULTI;SET KEY 1;PUBLISH KEY 2;EXEC",
        "WATCH KEY;MULTI;SET KEY 1;PUBLISH KEY 2;EXEC",
        "EVAL concealed 1 KEY 2",
    ] {
        for is_link_open in [false, true] {
            let rig = Rig::new(2, |it| it.command.contains("lost").then(|| stay_silent()));
            let (mut client, next) = (rig.connect(), next.replace("KEY", &rig.name_at(1)));
            let replies = next.split(';').count();
            if is_link_open {
                client.ask(&next, replies);
            }
            client.ask(&format!("PUBLISH {} lost", rig.name_at(0)), 0);
            rig.await_request("lost", 0);
            rig.declare_dead(0);
            assert!(client.read(1).starts_with("-INDOUBT"));
            client.ask(&next, replies);
            let mut seen = rig.seen("");
            let at = (seen.iter()).rposition(|it| it.command.contains(&(rig.name_at(1) + " 2")));
            let message = seen.split_off(at.unwrap()).remove(0);
            seen.retain(|it| it.shares_connection_with(&message));
            let told = seen.iter().rfind(|it| it.command.contains("ORDERED"));
            assert_eq!(told.unwrap().command, "CLIENT ORDERED ON 1", "{next}");
        }
    }
}

/// Node 0 dies with the request, and node 2 does not hear of that. Returns the request's client.
fn lose_with_a_laggard(rig: &Rig, request: &str, replies_before: usize) -> Connection {
    let (mut client, request) = (rig.connect(), request.replace("KEY", &rig.name_at(0)));
    let mut commands = request.split(';');
    (commands.by_ref().take(replies_before)).for_each(|it| drop(client.ask(it, 1)));
    client.ask(commands.next().unwrap(), 0);
    rig.await_request("lost", 0);
    rig.keep_behind(Some(2));
    rig.declare_dead(0);
    assert_eq!(
        rig.connect().ask(&format!("SET {} 1", rig.name_at(0)), 1),
        "+OK"
    );
    client
}

fn lose_at_first_node(request: &Request) -> Option<String> {
    match request.node {
        0 if request.command.contains("lost") => stay_silent(),
        // The watched transaction's receipt.
        _ => (request.command.starts_with("EXISTS")).then(|| "*2\r\n+OK\r\n:1".into()),
    }
}

/// The client could go on through a proxy that has not heard of the death.
#[test]
fn a_message_that_a_dead_node_may_have_sent_is_answered_once_every_node_knows_of_the_death() {
    for (request, replies_before) in [
        ("PUBLISH KEY lost", 0),
        ("MULTI;SET KEY lost;PUBLISH KEY 1;EXEC", 3),
        ("WATCH KEY;MULTI;SET KEY lost;PUBLISH KEY 1;EXEC", 4),
        ("EVAL publish 1 KEY lost", 0),
    ] {
        for does_laggard_die in [false, true] {
            let rig = Rig::new(3, lose_at_first_node);
            let mut client = lose_with_a_laggard(&rig, request, replies_before);
            let time = Duration::from_millis(300);
            assert!(!client.0.await_input(time), "{request}");
            match does_laggard_die {
                true => rig.declare_dead(2),
                false => rig.keep_behind(None),
            }
            let reply = client.read(1);
            match request.starts_with("PUBLISH") {
                true => assert!(reply.contains("gone out once or never will"), "{reply}"),
                false => assert!(!reply.starts_with('-'), "{request}"),
            }
        }
    }
}

#[test]
fn a_script_that_does_not_name_publish_waits_for_no_other_node_after_a_death() {
    let rig = Rig::new(3, lose_at_first_node);
    let mut client = lose_with_a_laggard(&rig, "EVAL plain 1 KEY lost", 0);
    assert!(client.0.await_input(Duration::from_secs(5)));
    assert!(!client.read(1).starts_with('-'));
}

#[test]
fn one_that_does_gets_its_result_at_the_timeout() {
    let timeout = Duration::from_secs(3);
    let rig = Rig::with(3, |it| it.timeout = timeout, lose_at_first_node);
    let reply = lose_with_a_laggard(&rig, "EVAL publish 1 KEY lost", 0).read(1);
    assert!(!reply.starts_with('-'), "{reply}");
}

/// The script could hide a `PUBLISH`, or reach its timeout. Nodes can tell that a message was overtaken only after 864 ms.
#[test]
fn no_script_is_answered_while_a_dead_nodes_last_message_could_be_overtaken_unseen() {
    for (request, replies_before, timeout_ms) in [
        ("EVAL plain 1 KEY lost", 0, 30_000),
        ("MULTI;EVAL plain 1 KEY lost;EXEC", 2, 30_000),
        ("EVAL publish 1 KEY lost", 0, 700),
    ] {
        let timeout = Duration::from_millis(timeout_ms);
        let rig = Rig::with(3, |it| it.timeout = timeout, lose_at_first_node);
        let began = Instant::now();
        let reply = lose_with_a_laggard(&rig, request, replies_before).read(1);
        let has_waited = began.elapsed() >= Duration::from_millis(864);
        assert!(has_waited, "{request}: {reply}");
    }
}

#[test]
fn a_subscriber_is_closed_if_its_subscription_lapses_at_a_living_node() {
    let rig = Rig::new(1, |_| None);
    let mut subscriber = rig.connect();
    subscriber.ask("SUBSCRIBE news", 1);
    rig.await_request("subscribe news", 0).hang_up();
    assert!(subscriber.is_closed_by_the_proxy());
}

#[test]
fn only_the_subscribers_that_have_missed_a_message_are_closed() {
    let rig = Rig::new(1, |_| None);
    let names = ["SUBSCRIBE news", "PSUBSCRIBE n*", "SUBSCRIBE other"];
    let [mut by_name, mut by_pattern, mut bystander] = names.map(|command| {
        let mut subscriber = rig.connect();
        subscriber.ask(command, 1);
        subscriber
    });
    let feed = rig.await_request("subscribe news", 0);
    feed.write(b">2\r\n+missed\r\n+news\r\n>2\r\n+pmissed\r\n+n*\r\n");
    assert!(by_name.is_closed_by_the_proxy() && by_pattern.is_closed_by_the_proxy());
    feed.write(b">3\r\n+message\r\n+other\r\n+hello\r\n");
    assert_eq!(bystander.read(1), "*3 +message +other +hello");
}

const MEMORY: usize = 4 << 20;

fn message_of(bytes: usize) -> Vec<u8> {
    let text = "x".repeat(bytes);
    format!(">3\r\n+message\r\n+news\r\n${bytes}\r\n{text}\r\n").into()
}

/// None of the crowd reads meanwhile. Returns it, with the most memory that the proxy has held.
fn publish_to_crowd(size: usize, messages: usize, bytes: usize) -> (Rig, Vec<Connection>, usize) {
    let rig = Rig::with(
        1,
        |it| (it.buffer_bytes_max, it.clients_max) = (MEMORY, 1000),
        |_| None,
    );
    let mut crowd = Vec::from_iter((0..size).map(|_| rig.connect()));
    (crowd.iter_mut()).for_each(|it| drop(it.ask("SUBSCRIBE news", 1)));
    let (feed, mut peak) = (rig.await_request("subscribe news", 0), 0);
    let message = message_of(bytes);
    for _ in 0..messages {
        feed.write(&message);
        sleep(Duration::from_millis(20));
        peak = peak.max(rig.stats().buffer_bytes);
    }
    (rig, crowd, peak)
}

#[test]
fn a_large_message_is_in_memory_once_however_many_subscribers_have_yet_to_read_it() {
    for size in [10, 100] {
        let (rig, crowd, peak) = publish_to_crowd(size, 2, 500_000);
        assert!(peak < MEMORY / 2 && rig.stats().evictions == 0, "{peak}");
        for mut subscriber in crowd {
            assert!(subscriber.read(2).len() > 1_000_000);
        }
        sleep(Duration::from_millis(20));
        assert!(rig.stats().buffer_bytes < 500_000);
    }
}

#[test]
fn subscribers_that_do_not_read_are_closed_before_their_messages_pass_the_limit() {
    let (rig, _crowd, peak) = publish_to_crowd(100, 40, 500_000);
    assert!(peak < MEMORY * 3 / 2 && rig.stats().evictions > 0, "{peak}");
}

/// Nothing more is published, so nothing else would evict the others that share the backlog.
#[test]
fn once_one_of_them_is_closed_the_memory_is_free_for_other_clients() {
    let (rig, _crowd, _) = publish_to_crowd(20, 0, 0);
    let feed = rig.await_request("subscribe news", 0);
    while rig.stats().evictions == 0 {
        feed.write(&message_of(100_000));
        sleep(Duration::from_millis(20));
    }
    assert!(rig.stats().buffer_bytes < MEMORY / 2);
}

#[test]
fn each_subscribers_place_in_line_for_a_shared_message_is_counted() {
    let held = |size| publish_to_crowd(size, 1200, 4200).2;
    assert!(held(40) > held(4) + 36 * 100 * 32);
}

#[test]
fn a_subscriber_is_closed_if_its_subscription_cannot_be_renewed() {
    let rig = Rig::new(2, |it| {
        let is_refused = it.node == 1 && it.command.starts_with("subscribe");
        is_refused.then(|| "-ERR there are too many subscriptions".into())
    });
    let mut subscriber = rig.connect();
    subscriber.ask(&format!("SUBSCRIBE {}", rig.name_at(0)), 1);
    rig.declare_dead(0);
    assert!(subscriber.is_closed_by_the_proxy());
}

#[test]
fn a_message_is_passed_on_once_although_two_nodes_deliver_it() {
    let rig = Rig::new(2, |_| None);
    let (mut subscriber, channel) = (rig.connect(), rig.name_at(0));
    let deliver = |feed: &Request, publisher: u8, number: u8| {
        let mut asked = rig.seen("CLIENT ORDERED ON").into_iter();
        let is_stamped = asked.any(|it| it.shares_connection_with(feed));
        let count = 3 + u8::from(is_stamped);
        let mut push = format!(">{count}\r\n+message\r\n+{channel}\r\n+{publisher}.{number}\r\n");
        if is_stamped {
            push += &format!("$20\r\n{publisher:04}{number:016}\r\n");
        }
        feed.write(push.as_bytes());
    };
    subscriber.ask(&format!("SUBSCRIBE {channel}"), 1);
    deliver(&rig.await_request("subscribe name", 0), 7, 2);
    assert_eq!(subscriber.read(1), format!("*3 +message +{channel} +7.2"));
    rig.declare_dead(0);
    assert!(subscriber.is_closed_by_the_proxy());
    let mut subscriber = rig.connect();
    subscriber.ask(&format!("SUBSCRIBE {channel}"), 1);
    let feed = rig.seen("subscribe name").pop().unwrap();
    deliver(&feed, 7, 2);
    deliver(&feed, 8, 1);
    assert_eq!(subscriber.read(1), format!("*3 +message +{channel} +8.1"));
}

/// A message as a node delivers it. That of a sharded channel has no stamp.
fn push(kind: &str, channel: &str, number: u8) -> Vec<u8> {
    format!(">3\r\n+{kind}\r\n+{channel}\r\n+{number}\r\n").into_bytes()
}

/// Its `SUBSCRIBE` names the channel again, between two others whose nodes are slow.
#[test]
fn a_subscriber_that_is_being_closed_does_not_get_its_channel_back() {
    let is_dismissed = Arc::new(AtomicBool::new(false));
    let may_answer = is_dismissed.clone();
    let rig = Rig::new(4, move |it| {
        let is_held = || it.node == 3 || it.node == 2 && !may_answer.load(SeqCst);
        while it.command.contains("subscribe ") && is_held() {
            sleep(Duration::from_millis(10));
        }
        None
    });
    let (mut subscriber, mut newcomer) = (rig.connect(), rig.connect());
    let [channel, slow, stuck] = [0, 2, 3].map(|node| rig.name_at(node));
    let message = push("message", &channel, 1);
    subscriber.ask(&format!("SUBSCRIBE {channel}"), 1);
    let mut witness = rig.connect();
    witness.ask(&format!("SUBSCRIBE {channel}"), 1);
    let feed = rig.await_request("subscribe name", 0);
    feed.write(&message);
    assert!(witness.read(1).ends_with("+1"));
    assert!(subscriber.read(1).ends_with("+1"));
    subscriber.ask(&format!("SUBSCRIBE {slow} {channel} {stuck}"), 0);
    rig.await_request("subscribe name", 2);
    feed.write(format!(">2\r\n+missed\r\n+{channel}\r\n").as_bytes());
    assert!(witness.is_closed_by_the_proxy());
    newcomer.ask(&format!("SUBSCRIBE {channel}"), 1);
    is_dismissed.store(true, SeqCst);
    let mut heard = subscriber.read(1);
    feed.write(&message);
    assert!(newcomer.read(1).ends_with("+1"));
    subscriber.0.read_to_string(&mut heard).unwrap();
    assert!(!heard.contains("message"), "it has heard more: {heard}");
}

#[test]
fn a_subscriber_is_closed_if_its_node_dies() {
    for command in ["SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE"] {
        let rig = Rig::new(2, |_| None);
        let mut subscriber = rig.connect();
        subscriber.ask(&format!("{command} {}", rig.name_at(0)), 1);
        rig.declare_dead(0);
        assert!(subscriber.is_closed_by_the_proxy(), "{command}");
    }
}

#[test]
fn a_sharded_subscriber_is_closed_if_its_slot_moves_but_not_for_an_earlier_subscriptions_end() {
    let notice = |kind| String::from_utf8(push(kind, "news", 0)).unwrap();
    let rig = Rig::new(1, move |it| {
        (it.command == "ssubscribe news")
            .then(|| notice("sunsubscribe") + notice("ssubscribe").trim_end())
    });
    let mut subscriber = rig.connect();
    subscriber.ask("SSUBSCRIBE news", 1);
    assert!(subscriber.ask("PING", 1).contains("pong"));
    (rig.await_request("ssubscribe", 0)).write(notice("sunsubscribe").as_bytes());
    assert!(subscriber.is_closed_by_the_proxy());
}

#[test]
fn nothing_that_waits_for_a_killed_clients_write_goes_ahead_of_it() {
    for next in ["PUBLISH news", "EVAL publish 1", "BLPOP jobs"] {
        let rig = Rig::new(1, |it| {
            it.command
                .contains("stuck")
                .then(|| "-TRYAGAIN later".into())
        });
        let (mut client, mut admin) = (rig.connect(), rig.connect());
        client.ask(&format!("{next} 1;SET a stuck;{next} 2.5"), 1);
        rig.await_request("stuck", 0);
        assert_eq!(admin.ask("CLIENT KILL ID 1", 1), ":1");
        admin.ask(&format!("{next} 30"), 1);
        assert!(rig.seen(&format!("{next} 2.")).is_empty(), "{next}");
    }
}

/// Sends commands, in which the node is slow to run the one with `slow`. Returns whether any with a
/// message arrived meanwhile.
fn is_overtaken(commands: &str, replies: usize) -> bool {
    let (is_done, is_overtaken) = (AtomicBool::new(false), Arc::new(AtomicBool::new(false)));
    let noted = is_overtaken.clone();
    let rig = Rig::new(3, move |it| {
        if it.command.contains("slow") {
            sleep(Duration::from_millis(300));
            is_done.store(true, SeqCst);
        } else if it.command.contains("news") && it.command.ends_with(",PUBSUB WITHHOLD,EXEC") {
            return Some("*2\r\n:1\r\n*1\r\n*3\r\n+PUBLISH\r\n+news\r\n+1".into());
        } else if it.command.contains("news") && !is_done.load(SeqCst) {
            noted.store(true, SeqCst);
        }
        None
    });
    let commands = commands.replace("KEY0", &rig.name_at(0));
    let commands = commands.replace("KEY2", &rig.name_at(2));
    let answers = rig.connect().ask(&commands, replies);
    assert!(
        !answers.contains('-') && !rig.seen("news").is_empty(),
        "{answers}"
    );
    let withholding = rig.seen(",PUBSUB WITHHOLD,EXEC").into_iter();
    let withheld = withholding.filter(|it| it.command.contains("news")).count();
    let published = rig.seen("PUBLISH news 1").len();
    assert!(published >= withheld, "a withheld message is lost");
    is_overtaken.load(SeqCst)
}

#[test]
fn pipelined_transactions_and_scripts_publish_in_order() {
    let transactions =
        "MULTI;SET KEY2 1;PUBLISH news slow;EXEC;MULTI;SET KEY0 1;PUBLISH news 2;EXEC";
    assert!(!is_overtaken(transactions, 8));
    let scripts = "EVAL publish(news) 1 KEY2 slow;EVAL publish(news) 1 KEY0";
    assert!(!is_overtaken(scripts, 2));
}

#[test]
fn a_script_whose_text_hides_its_message_publishes_after_the_earlier_commands() {
    assert!(!is_overtaken(
        "SET KEY2 slow;EVAL concealed(news) 1 KEY0",
        2
    ));
    let transaction = "SET KEY2 slow;MULTI;EVAL concealed(news) 1 KEY0;EXEC";
    assert!(!is_overtaken(transaction, 4));
    let several = "SET KEY2 slow;EVAL concealed(news) 1 KEY0;EVAL concealed(news) 1 other";
    assert!(!is_overtaken(several, 3));
}

#[test]
fn a_script_that_publishes_nothing_does_not_wait_for_the_earlier_commands() {
    let rig = Rig::new(2, |it| it.command.contains("stuck").then(|| stay_silent()));
    let [a, b] = [0, 1].map(|node| rig.name_at(node));
    let mut client = rig.connect();
    client.ask(&format!("SET {a} stuck;EVAL quiet 1 {b};GET {b}"), 0);
    rig.await_request("GET", 0);
}

#[test]
fn a_write_does_not_wait_behind_another_clients_message() {
    for publish in [
        "MULTI;SET a 1;PUBLISH news 1;EXEC",
        "EVAL publish(news) 1 a",
        "EVAL publish(news) 0",
    ] {
        // As if a subscriber's node had failed.
        let rig = Rig::new(1, |it| it.command.contains("news").then(|| stay_silent()));
        let mut publisher = rig.connect();
        publisher.ask(publish, 0);
        let message = rig.await_request("news", 0);
        assert_eq!(rig.connect().ask("SET b 1", 1), "+OK");
        assert!(
            !rig.await_request("SET b", 0)
                .shares_connection_with(&message)
        );
        assert_eq!(rig.stats().counters.retries.get(), 0, "{publish}");
    }
}

#[test]
fn neither_wait_nor_a_message_vouches_for_a_write_that_is_in_doubt() {
    for (commands, replies) in [
        ("SET a lost;WAIT 3 0", 2),
        (
            "CLIENT REPLY OFF;SET a lost;CLIENT REPLY ON;WAITAOF 0 3 0",
            2,
        ),
        ("SET a lost;MULTI;WAIT 3 0", 3),
        ("SET a lost;PUBLISH news saved", 2),
    ] {
        let rig = Rig::new(1, |it| {
            it.command.contains("lost").then(|| "-FORGOTTEN".into())
        });
        let mut client = rig.connect();
        let answers = client.ask(commands, replies);
        assert!(answers.ends_with("is in doubt"), "{commands} got {answers}");
        assert!(rig.seen("WAIT").is_empty() && rig.seen("PUBLISH").is_empty());
        match commands.contains("WAIT") {
            true => assert!(client.is_closed_by_the_proxy()),
            false => assert_eq!(client.ask("PUBLISH news later", 1), "+OK"),
        }
    }
}

/// Published by the proxy afterwards, its messages could follow those of another client's later call.
#[test]
fn a_pipelined_function_publishes_within_its_own_step() {
    let rig = Rig::new(2, |_| None);
    let mut client = rig.connect();
    rig.while_paused(|| drop(client.ask("GET a;FCALL bump 1 b", 0)));
    client.read(2);
    assert_eq!(rig.await_request("bump", 0).command, "FCALL bump 1 b");
    assert!(!is_overtaken("SET KEY2 slow;FCALL news 1 KEY0", 2));
}

/// If its master dies once the script is saved, only the receipt is left of the message. A node puts it there.
#[test]
fn a_pipelined_script_that_hides_its_message_keeps_it_in_its_receipt() {
    let hidden = "EVAL \"return redis.call('PUB' .. 'LISH', 'news', 1)\" 1 b";
    let rig = Rig::real(|_| {}, |_| None);
    let mut client = rig.connect();
    client.ask("GET b", 1);
    rig.while_paused(|| drop(client.ask(&format!("SET a 1;{hidden}"), 0)));
    assert_eq!(client.read(2), "+OK :0");
    let last = rig.seen("EVAL").pop().unwrap();
    assert!(last.once.is_some() && !last.command.contains("WITHHOLD"));
    assert!(rig.seen("PUBLISH news 1").is_empty());
}

#[test]
fn a_pipelined_script_that_hides_its_messages_publishes_within_its_step() {
    let hidden = "EVAL \"return redis.call('PUB' .. 'LISH', 'news', redis.call('INCR', 'b'))\" 1 b";
    for pipeline in [
        format!("SET a slow;{hidden}"),
        format!("WATCH b;SET a slow;MULTI;{hidden};EXEC"),
    ] {
        let is_done = AtomicBool::new(false);
        let rig = Rig::real(
            |_| {},
            move |it| {
                if it.command.contains("slow") {
                    sleep(Duration::from_millis(300));
                    is_done.store(true, SeqCst);
                }
                let may_publish = it.command.contains("news") && !it.command.contains("WITHHOLD");
                (may_publish && !is_done.load(SeqCst)).then(|| "-ERR it has overtaken".into())
            },
        );
        let mut client = rig.connect();
        client.ask("GET b", 1);
        let replies = client.ask(&pipeline, pipeline.split(';').count());
        assert!(replies.ends_with(" :0"), "{replies}");
        assert_eq!(client.ask("GET b", 1), "$1 1");
        assert!(
            rig.seen("PUBLISH news").is_empty(),
            "its messages go out in a later step"
        );
    }
}

#[test]
fn a_transaction_publishes_in_two_shards_within_its_step() {
    let rig = Rig::real(|_| {}, |_| None);
    let mut client = rig.connect();
    client.ask("GET b", 1);
    assert!(
        client
            .ask("MULTI;SPUBLISH a 1;SPUBLISH b 1;EXEC", 4)
            .ends_with("*2 :0 :0")
    );
    assert!(
        rig.seen("WITHHOLD").is_empty(),
        "its messages go out in a later step"
    );
}

/// A node does that while another subscription on the same feed waits for a silent node.
#[test]
fn a_subscriber_is_counted_once_it_is_confirmed_although_its_feed_was_held_up() {
    let hold_up_count = |it: &Request| {
        if it.command.starts_with("CLIENT SHARE") && it.command.ends_with(" 1 1") {
            sleep(Duration::from_millis(800));
        }
        None
    };
    let rig = Rig::real(|_| {}, hold_up_count);
    let mut subscriber = rig.connect();
    subscriber.ask("SUBSCRIBE news", 1);
    let counts = rig.connect().ask("PUBSUB NUMSUB news;PUBLISH news 1", 2);
    assert_eq!(counts, "*2 $4 news :1 :1");
}

/// The node has answered the publisher, and the message is still on the feed, ahead of whatever the node says next.
#[test]
fn a_subscriber_that_leaves_first_gets_a_confirmed_message_that_is_on_its_way() {
    for (command, reply) in [
        ("UNSUBSCRIBE", "unsubscribe"),
        ("RESET", "+RESET"),
        ("QUIT", "+OK"),
    ] {
        let is_on_its_way = Arc::new(AtomicBool::new(false));
        let comes = is_on_its_way.clone();
        let rig = Rig::new(1, move |it| {
            (it.command == "PING" && comes.swap(false, SeqCst))
                .then(|| ">3\r\n+message\r\n+news\r\n+hello\r\n+PONG".into())
        });
        let mut subscriber = rig.connect();
        subscriber.ask("SUBSCRIBE news", 1);
        is_on_its_way.store(true, SeqCst);
        let heard = subscriber.ask(command, 2);
        let rest = heard.strip_prefix("*3 +message +news +hello ");
        assert!(rest.is_some_and(|it| it.contains(reply)), "{heard}");
    }
}
