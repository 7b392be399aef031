//! What the client makes of each kind of answer, against scripted nodes.

#[path = "outcomes/connections.rs"]
mod connections;

use futures_util::FutureExt;
use scatterback_client::{Client, Command, Error, Options, Reply, Slot};
use scatterback_protocol::stamp::Stamp;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// In a script: close the connection without an answer.
const HANG_UP: &str = "";
/// What the cluster's clock shows at feature level 9.
const STEADY_NS: u64 = 1 << 60;

type Words = Vec<Vec<u8>>;

#[tokio::test]
async fn a_refused_write_is_sent_again() {
    let (result, seen) = increment(false, &["-TRYAGAIN soon", "-LOADING", ":1"]).await;
    assert_eq!((result, seen.len()), (Ok(1), 3));
}

#[tokio::test]
async fn a_lasting_refusal_is_reported_as_having_no_effect() {
    for refusal in ["-OOM full", "-UNAVAILABLE a segment is missing"] {
        assert_eq!(
            increment(true, &[refusal, ":1"]).await.0,
            Err(Error::NoEffect(refusal[1..].into()))
        );
    }
}

#[tokio::test]
async fn unavailable_keys_are_waited_for_on_request() {
    let (options, script) = (
        Options {
            outwait_unavailable: true,
            ..Options::default()
        },
        ["-UNAVAILABLE for now", ":1"],
    );
    assert_eq!(
        against(options, &script, async |client| client
            .incr_by("coins", 1)
            .await)
        .await
        .0,
        Ok(1)
    );
}

#[tokio::test]
async fn a_plain_write_whose_answer_is_lost_is_never_sent_again() {
    let (result, seen) = increment(false, &[HANG_UP, ":2"]).await;
    assert!(matches!(result, Err(Error::Unknown(_))));
    assert_eq!(seen.len(), 1);
}

#[tokio::test]
async fn a_flush_whose_answer_is_lost_stays_in_doubt() {
    for words in [
        "FLUSHALL",
        "inslots 0 9 flushdb",
        "CONFIG SET a 1",
        "PUBLISH a 1",
    ] {
        let command = command_of(words);
        let send_twice = async |client: Client| {
            let at_node = client.call_node(client.nodes()[0], command.clone()).await;
            [at_node, client.call(command).await]
        };
        let (results, _) =
            against(Options::default(), &[HANG_UP, HANG_UP, "+OK"], send_twice).await;
        assert!(
            results
                .iter()
                .all(|it| matches!(it, Err(Error::Unknown(_)))),
            "{results:?}"
        );
    }
}

#[tokio::test]
async fn a_command_that_is_not_known_to_be_a_read_is_never_run_twice() {
    let mut commands = vec![Command::keyless("EVAL").arg("return 1").number(0)];
    for name in ["evalsha", "FCALL", "LMPOP", "MSET", "DEL", "NEW"] {
        commands.push(Command::keyless(name).arg("1").routed_by("a"));
        commands.push(Command::from_words(&[name.as_bytes(), b"1"]));
    }
    commands.push(Command::read("PUBLISH", "a").arg("1"));
    for command in commands {
        for way in ["call", "try_call", "call_node", "transaction", "watch"] {
            let routed = || vec![command.clone().routed_by("a")];
            let send = async |client: Client| match way {
                "call" => client.call(command.clone()).await.map(drop),
                "try_call" => client.try_call(command.clone()).await.map(drop),
                "call_node" => {
                    (client.call_node(client.nodes()[0], command.clone()).await).map(drop)
                }
                "transaction" => client.transaction(&routed()).await.map(drop),
                _ => (client.watch(&["a"], || async { Ok(routed()) }).await).map(drop),
            };
            let (result, seen) = against(Options::default(), &[HANG_UP, "*0"], send).await;
            let sent = seen.iter().filter(|words| words[0] != b"WATCH").count();
            assert!(
                matches!(result, Err(Error::Unknown(_))) && sent == 1,
                "{way} of {command:?} was sent {sent} times: {result:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_blocked_read_of_streams_is_sent_again_with_the_ends_that_it_began_at() {
    let words = |text: &'static str| Vec::from_iter(text.split(' ').map(str::as_bytes));
    let read = (words("9000 STREAMS {s}1 {s}2 {s}3 $ 5-5 $").into_iter())
        .fold(Command::read("XREAD", "BLOCK"), Command::arg);
    let ends = "*2\r\n*1\r\n*2\r\n$3\r\n7-1\r\n*0\r\n*0";
    let script = ["+QUEUED", "+QUEUED", ends, HANG_UP, "*0"];
    let call = async |client: Client| client.call(read.routed_by("s")).await;
    let (result, seen) = against(Options::default(), &script, call).await;
    let reads = seen.iter().filter(|it| it[0] == b"XREAD");
    let ids = Vec::from_iter(reads.map(|it| it[7..].join(&b' ')));
    assert_eq!(ids, [b"7-1 5-5 0-0"; 2]);
    assert_eq!(result, Ok(Reply::Array(Vec::new())));
}

#[tokio::test]
async fn a_question_whose_answer_is_lost_is_asked_again() {
    for command in [
        Command::read("GET", "a"),
        Command::keyless("TIME"),
        Command::keyless("config").arg("get").arg("a"),
        Command::from_words(&[b"INSLOTS", b"0", b"9", b"SCAN", b"0"]),
    ] {
        let call = async |client: Client| client.call(command).await;
        let (result, _) = against(Options::default(), &[HANG_UP, ":1"], call).await;
        assert_eq!(result, Ok(Reply::Integer(1)));
    }
    let reads = async |client: Client| client.transaction(&[Command::read("GET", "a")]).await;
    let (result, _) = against(Options::default(), &[HANG_UP, "*0"], reads).await;
    assert_eq!(result, Ok(Vec::new()));
}

#[tokio::test]
async fn a_wrapped_write_whose_answer_is_lost_is_sent_again_unchanged() {
    let (result, seen) = increment(true, &[HANG_UP, ":1"]).await;
    assert_eq!((result, &seen[0][0][..]), (Ok(1), &b"ONCE"[..]));
    assert_eq!(seen[0], seen[1]);
}

#[tokio::test]
async fn a_refusal_does_not_settle_an_earlier_sending() {
    for refusal in ["-OOM full", "-TRYAGAIN soon", "-FORGOTTEN"] {
        assert!(matches!(
            increment(true, &[HANG_UP, refusal]).await.0,
            Err(Error::Unknown(_))
        ));
    }
}

#[tokio::test]
async fn only_a_write_that_is_not_in_doubt_is_sent_again_with_a_later_time() {
    let refusal = "-FORGOTTEN this request may have run before; a new one needs a sent-ms of at least 99000000000000";
    let (result, seen) = increment(true, &[refusal, ":1"]).await;
    assert_eq!((result, &seen[1][4][..]), (Ok(1), &b"99000000000000"[..]));
    let (result, seen) = increment(true, &[HANG_UP, refusal, ":1"]).await;
    assert!(matches!(result, Err(Error::Unknown(_))) && seen.len() == 2);
}

/// The next write may be a script whose key lies in another slot, which has no such watermark.
#[tokio::test]
async fn a_later_time_is_given_up_when_it_is_refused() {
    let script = [
        "-FORGOTTEN this request may have run before; a new one needs a sent-ms of at least 99000000000000",
        ":1",
        "-ERR sent-ms is too far ahead of this node's clock",
        ":2",
    ];
    let twice = async |client: Client| {
        client.incr_by("coins", 1).await?;
        client.incr_by("coins", 1).await
    };
    let (result, seen) = against(Options::default(), &script, twice).await;
    assert_eq!(result, Ok(2));
    assert!(seen[2][4] == b"99000000000000" && seen[3][4] != seen[2][4]);
}

#[tokio::test]
async fn after_a_lost_answer_only_a_receipt_settles_a_write() {
    let (error, server) = ("-ERR not now", |text: &str| Err(Error::Server(text.into())));
    for (receipt, expected) in [
        (error, Err(Error::Unknown("ERR not now".into()))),
        ("*1\r\n:1", Ok(1)),
        ("*1\r\n-WRONGTYPE saved", server("WRONGTYPE saved")),
        ("*0", server("ERR not now")),
    ] {
        let (result, seen) = increment(true, &[HANG_UP, error, receipt]).await;
        assert_eq!(result, expected);
        assert_eq!(
            (&seen[2][..3], &*seen[2][3]),
            (&seen[0][..3], &b"SETTLE"[..])
        );
    }
}

#[tokio::test]
async fn writes_that_were_meant_for_different_slots_never_share_a_name() {
    // The script goes by the slot of its text, and a node would redirect it to that of its key.
    let script = Command::write("EVAL", "return 1").number(1).arg("coins");
    let (_, seen) = against(Options::default(), &[":1"], async |client| {
        client.call(script).await.unwrap();
        client.incr_by("coins", 1).await.unwrap();
    })
    .await;
    assert_ne!(seen[0][1..3], seen[1][1..3]);
}

#[tokio::test]
async fn a_request_rides_out_two_deaths_and_is_not_sent_again_after_a_third() {
    for command in [Command::read("GET", "k"), Command::write("INCR", "k")] {
        for fatal_for in [2, 5] {
            let listeners = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
            let addrs = (listeners.each_ref()).map(|listener| listener.local_addr().unwrap());
            // The first node that is left owns the slots.
            let deaths = Arc::new(AtomicUsize::new(0));
            for (node, listener) in listeners.into_iter().enumerate() {
                let deaths = deaths.clone();
                accept(listener, move |stream| {
                    converse(stream, |words| match (deaths.load(SeqCst), &words[0][..]) {
                        (owner, b"CLUSTER") => map_naming(addrs[owner].port()),
                        (owner, _) if owner != node => format!("-MOVED 0 {}", addrs[owner]),
                        _ if node >= fatal_for => ":1".into(),
                        _ => {
                            deaths.fetch_add(1, SeqCst);
                            HANG_UP.into()
                        }
                    })
                });
            }
            let client = Client::connect(&addrs, Options::default()).await.unwrap();
            let result = client.call(command.clone()).await;
            assert_eq!(deaths.load(SeqCst), fatal_for.min(3));
            match fatal_for {
                2 => assert_eq!(result, Ok(Reply::Integer(1))),
                _ => assert!(matches!(result, Err(Error::Unknown(_))), "{result:?}"),
            }
        }
    }
}

#[tokio::test]
async fn a_request_rides_out_more_deaths_if_masters_that_never_had_it_die_too() {
    for (fatal_for, expected) in [(5, Some(Reply::Integer(1))), (7, None)] {
        let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let others = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [ports, other_ports] = [&listeners, &others]
            .map(|all| all.each_ref().map(|it| it.local_addr().unwrap().port()));
        // The first pair that is left owns the slots. Its second node has only the last slot.
        let deaths = Arc::new(AtomicUsize::new(0));
        for (node, listener) in listeners.into_iter().chain(others).enumerate() {
            let deaths = deaths.clone();
            accept(listener, move |stream| {
                converse(stream, |words| match (deaths.load(SeqCst), &words[0][..]) {
                    (owner, b"CLUSTER") => {
                        let range =
                            |slots, port| format!("*3\r\n{slots}\r\n*2\r\n$0\r\n\r\n:{port}");
                        let most = range(":0\r\n:16382", ports[owner]);
                        let last = range(":16383\r\n:16383", other_ports[owner]);
                        format!("*2\r\n{most}\r\n{last}")
                    }
                    // No redirection, so that the client sees each map.
                    (owner, _) if owner != node => "-TRYAGAIN".into(),
                    _ if node >= fatal_for => ":1".into(),
                    _ => {
                        deaths.fetch_add(1, SeqCst);
                        HANG_UP.into()
                    }
                })
            });
        }
        let seeds = [([127, 0, 0, 1], ports[0]).into()];
        let client = Client::connect(&seeds, Options::default()).await.unwrap();
        assert_eq!(
            client.call(Command::write("INCR", "k")).await.ok(),
            expected
        );
        assert_eq!(deaths.load(SeqCst), fatal_for.min(6));
    }
}

#[tokio::test]
async fn a_node_that_returns_after_a_cut_gets_new_connections() {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addrs = listeners
        .each_ref()
        .map(|listener| listener.local_addr().unwrap());
    // In stage 1 the first node is cut off, and the second owns the slots. A connection that was
    // cut stays dumb.
    let stage = Arc::new(AtomicUsize::new(0));
    for (node, listener) in listeners.into_iter().enumerate() {
        let stage = stage.clone();
        accept(listener, move |stream| {
            let opened_in = stage.load(SeqCst);
            converse(stream, |words| match (stage.load(SeqCst), &words[0][..]) {
                (1.., _) if node == 0 && opened_in < 2 => loop {
                    std::thread::park()
                },
                (now, b"CLUSTER") => map_naming(addrs[now % 2].port()),
                (now, _) if now % 2 == node => format!(":{node}"),
                (now, _) => format!("-MOVED 0 {}", addrs[now % 2]),
            })
        });
    }
    let client = Client::connect(&addrs, Options::default()).await.unwrap();
    for (now, owner) in [(0, 0), (1, 1), (2, 0)] {
        stage.store(now, SeqCst);
        assert_eq!(client.incr_by("coins", 1).await, Ok(owner));
    }
}

#[tokio::test]
async fn a_watched_commit_whose_answer_is_lost_is_asked_about_and_never_sent_again() {
    let (result, seen) = trade(true, &[HANG_UP, "*1\r\n:7"]).await;
    assert_eq!(result, Ok(vec![Reply::Integer(7)]));
    assert_eq!(commands(&seen), ["WATCH", "EXEC", "EXISTS"]);
    assert_eq!(seen[1][..5], seen[2][..5], "both have one name");
}

#[tokio::test]
async fn a_watched_commit_that_had_no_effect_is_decided_anew() {
    let (result, seen) = trade(true, &["*-1", "-TRYAGAIN", HANG_UP, ":1", "*1\r\n:7"]).await;
    assert_eq!(result, Ok(vec![Reply::Integer(7)]));
    let expected = [
        "WATCH", "EXEC", "WATCH", "EXEC", "WATCH", "EXEC", "EXISTS", "WATCH", "EXEC",
    ];
    assert_eq!(commands(&seen), expected);
}

#[tokio::test]
async fn a_watched_commit_says_whether_it_may_have_happened() {
    assert!(matches!(
        trade(true, &["*-1"]).await.0,
        Err(Error::NoEffect(_))
    ));
    assert!(matches!(
        trade(true, &["-OOM full", "*0"]).await.0,
        Err(Error::NoEffect(_))
    ));
    assert!(matches!(
        trade(true, &[HANG_UP, "-OOM full"]).await.0,
        Err(Error::Unknown(_))
    ));
    assert!(matches!(
        trade(false, &[HANG_UP, "*0"]).await.0,
        Err(Error::Unknown(_))
    ));
}

#[tokio::test]
async fn a_transaction_across_slots_is_never_sent() {
    let commands = [Command::write("INCR", "a"), Command::write("INCR", "b")];
    let (result, seen) = against(Options::default(), &["*0"], async |client| {
        client.transaction(&commands).await
    })
    .await;
    assert!(matches!(result, Err(Error::NoEffect(_))) && seen.is_empty());
}

#[tokio::test]
async fn a_write_that_ended_in_doubt_is_settled_before_the_next_to_its_slot_is_sent() {
    let script = [HANG_UP, ":1", "-UNAVAILABLE now", "*0", "+OK"];
    let (_, seen) = against(Options::default(), &script, async |client| {
        let old = client.try_call(Command::write("SET", "k").arg("old")).await;
        assert!(matches!(old, Err(Error::Unknown(_))));
        assert_eq!(client.incr_by("other", 1).await, Ok(1));
        let refusal = Err(Error::NoEffect("UNAVAILABLE now".into()));
        for expected in [refusal, Ok(()), Ok(())] {
            assert_eq!(client.clone().set("k", "new").await, expected);
        }
    })
    .await;
    assert_eq!(
        commands(&seen),
        ["SET", "INCRBY", "EXISTS", "EXISTS", "SET", "SET"]
    );
    assert_settles(&seen[3], &seen[0]);
    assert_eq!(Slot::of(&seen[3][6]), Slot::of(b"k"));
}

#[tokio::test]
async fn so_is_one_that_was_dropped_unless_its_own_answer_comes() {
    for (script, expected) in [
        (
            &[HANG_UP, "*0", "+OK"][..],
            &["INCRBY", "EXISTS", "SET"][..],
        ),
        (&[":1", "+OK"], &["INCRBY", "DEL", "SET"]),
    ] {
        let (result, seen) = against(Options::default(), script, async |client| {
            let mut old = Box::pin(client.incr_by("k", 1));
            assert!((&mut old).now_or_never().is_none());
            // It follows on the same connection, so its end shows that the other has been sent.
            drop(client.try_call(Command::write("DEL", "other")).await);
            drop(old);
            client.set("k", "new").await
        })
        .await;
        assert_eq!((result, &commands(&seen)[..]), (Ok(()), expected));
    }
}

#[tokio::test]
async fn a_script_in_doubt_is_settled_before_a_write_to_any_slot_that_it_may_use() {
    for (keys, probe) in [(0, "EVAL"), (1, "EXISTS")] {
        let script = Command::write("EVAL", "text").number(keys).arg("k");
        let answers = [HANG_UP, "-FORGOTTEN", "+OK"];
        let (result, seen) = against(Options::default(), &answers, async |client| {
            client.try_call(script).await.unwrap_err();
            client.set("k", "new").await
        })
        .await;
        assert_eq!(
            (result, commands(&seen)),
            (Ok(()), vec!["EVAL", probe, "SET"])
        );
        assert_settles(&seen[1], &seen[0]);
    }
}

#[tokio::test]
async fn a_write_whose_first_argument_is_no_key_settles_and_is_settled_in_its_keys_slot() {
    let plain = || Command::write("SET", "k").arg("1");
    for words in [
        "MSETEX 1 k v",
        "BITOP NOT k k",
        "XGROUP DESTROY k g",
        "BLMPOP 1 1 k LEFT",
    ] {
        let words = Vec::from_iter(words.split(' '));
        let unrouted =
            || (words[2..].iter()).fold(Command::write(words[0], words[1]), Command::arg);
        for [old, new] in [[plain(), unrouted()], [unrouted(), plain()]] {
            let (_, seen) = against(Options::default(), &[HANG_UP, "*0", ":1"], async |client| {
                client.try_call(old).await.unwrap_err();
                client.call(new).await
            })
            .await;
            assert_settles(&seen[1], &seen[0]);
            assert_eq!(Slot::of(&seen[1][6]), Slot::of(b"k"));
        }
    }
}

#[tokio::test]
async fn a_question_that_was_dropped_and_refused_settles_nothing() {
    let script = [HANG_UP, "-TRYAGAIN", ":1", "*0", "+OK"];
    let (_, seen) = against(Options::default(), &script, async |client| {
        client
            .try_call(Command::write("INCR", "k"))
            .await
            .unwrap_err();
        let mut second = Box::pin(client.set("k", "second"));
        assert!((&mut second).now_or_never().is_none());
        // It follows on the same connection, so its end shows that the question has been refused.
        client.delete("other").await.unwrap();
        drop(second);
        client.set("k", "new").await
    })
    .await;
    assert_eq!(commands(&seen), ["INCR", "EXISTS", "DEL", "EXISTS", "SET"]);
}

#[tokio::test]
async fn a_write_across_slots_that_is_in_doubt_holds_up_only_the_slots_that_it_names() {
    let across = |[a, b]: [&str; 2]| {
        Command::across(
            Slot::of(a.as_bytes()),
            &[],
            &[Command::write("DEL", a).arg(b)],
            false,
        )
    };
    let script = [HANG_UP, ":1", ":1", "*0", "+OK"];
    let (_, seen) = against(Options::default(), &script, async |client| {
        client.try_call(across(["a", "b"])).await.unwrap_err();
        client.delete("c").await.unwrap();
        client.call(across(["c", "d"])).await.unwrap();
        client.set("b", "new").await
    })
    .await;
    assert_eq!(
        commands(&seen),
        ["ACROSS", "DEL", "ACROSS", "EXISTS", "SET"]
    );
    assert_settles(&seen[3], &seen[0]);
    assert_eq!(Slot::of(&seen[3][6]), Slot::of(b"a"));
}

/// The script's home cannot say whether it has run. The later write is for another slot.
#[tokio::test]
async fn an_abandoned_script_without_keys_holds_up_other_writes_only_if_it_has_no_stamp() {
    for level in [8, 9] {
        let answers = [HANG_UP, "-UNAVAILABLE out of reach"];
        let (_, seen) = against_map(
            Options::default(),
            (Some(level), 1),
            &answers,
            async |client| {
                let result = client
                    .try_call(Command::write("EVAL", "script").number(0))
                    .await;
                assert!(matches!(result, Err(Error::Unknown(_))));
                client.set("b", "new").await
            },
        )
        .await;
        assert_eq!(commands(&seen).contains(&"SET"), level == 9);
    }
}

#[tokio::test]
async fn a_late_write_is_repeated_at_once_with_its_date_and_a_newer_sign_of_life() {
    let refusal = format!("-LATE {} another client has written", 2 * STEADY_NS).leak();
    let set = async |client: Client| client.try_call(Command::write("SET", "k").arg("v")).await;
    let (result, seen) =
        against_map(Options::default(), (Some(9), 1), &[refusal, "+OK"], set).await;
    assert!(result.is_ok());
    let [first, second] = [0, 1].map(|it| Stamp::split(&seen[it][4]).unwrap().1.unwrap());
    assert!(first.date.0 >= STEADY_NS && first.seen == first.date && !first.is_repeat);
    assert!(second.date == first.date && second.seen.0 == 2 * STEADY_NS && second.is_repeat);
}

/// At this level, the scripted node tells no time.
#[tokio::test]
async fn no_write_is_sent_without_a_stamp_where_writes_have_dates() {
    let options = Options {
        timeout: Duration::from_secs(2),
        ..Options::default()
    };
    let act = async |it: Client| (it.set("k", "v").await, it.get("k").await);
    let ((set, get), seen) = against_map(options, (Some(11), 1), &["$-1"], act).await;
    assert!(matches!((set, get), (Err(Error::NoEffect(_)), Ok(None))));
    assert_eq!(commands(&seen), ["GET"]);
}

const OVER_ALL_KEYS: [&str; 6] = [
    "SCAN 0",
    "keys *",
    "DBSIZE",
    "RANDOMKEY",
    "FLUSHALL",
    "FlushDB ASYNC",
];

#[tokio::test]
async fn a_command_over_all_keys_is_refused_where_there_are_several_masters() {
    for (words, is_scatterback) in OVER_ALL_KEYS.map(|it| [(it, true), (it, false)]).concat() {
        let command = command_of(words);
        let send = async |client: Client| {
            let queued = [command.clone().routed_by("a")];
            let watched = client.watch(&["a"], || async { Ok(queued.to_vec()) });
            for result in [
                client.call(command.clone()).await.map(drop),
                client.try_call(command.clone()).await.map(drop),
                client.transaction(&queued).await.map(drop),
                watched.await.map(drop),
            ] {
                let is_refused =
                    matches!(&result, Err(Error::NoEffect(why)) if why.contains("CLUSTERSCAN"));
                assert!(is_refused, "{words}: {result:?}");
            }
            client.call_node(client.nodes()[0], command).await
        };
        let (at_node, seen) = against_cluster(is_scatterback, 2, &["*0"], send).await;
        assert_eq!(at_node, Ok(Reply::Array(Vec::new())));
        assert_eq!(
            seen.len(),
            2,
            "only WATCH and the call to one node are sent"
        );
    }
}

/// The client's map may be old, so a node of Scatterback is asked for every slot by number.
#[tokio::test]
async fn a_command_over_all_keys_runs_at_a_master_that_has_every_slot() {
    for words in OVER_ALL_KEYS {
        for (is_scatterback, scope) in [(true, "INSLOTS 0 16383 "), (false, "")] {
            let call = async |client: Client| client.call(command_of(words)).await;
            let (result, seen) = against_cluster(is_scatterback, 1, &[":1"], call).await;
            assert_eq!(result, Ok(Reply::Integer(1)));
            assert_eq!(seen[0].join(&b' '), format!("{scope}{words}").as_bytes());
        }
    }
}

#[tokio::test]
async fn a_write_whose_keys_span_slots_goes_across_although_its_plain_attempt_was_lost() {
    const SPANS: &str = "-CROSSSLOT Keys in request don't hash to the same slot";
    let mset = Command::write("MSET", "a").arg("1").arg("b").arg("2");
    let call = async |client: Client| client.call(mset.clone()).await;
    let (result, seen) = against_cluster(true, 1, &[HANG_UP, SPANS, SPANS, "+OK"], call).await;
    assert_eq!(result, Ok(Reply::Status("OK".into())));
    assert_eq!(commands(&seen), ["MSET", "MSET", "MSET", "ACROSS"]);

    // The refusal is for the queued command, and `EXEC` only says that there was one.
    let abort = "-EXECABORT Transaction discarded because of previous errors.";
    let script = [HANG_UP, SPANS, abort, SPANS, abort, "*1\r\n+OK"];
    let transaction = async |client: Client| client.transaction(&[mset]).await;
    let (result, seen) = against_cluster(true, 1, &script, transaction).await;
    assert_eq!(result, Ok(vec![Reply::Status("OK".into())]));
    assert_eq!(commands(&seen)[3..], ["MSET", "EXEC", "ACROSS"]);
}

#[tokio::test]
async fn a_refusal_across_slots_that_may_concern_one_attempt_settles_nothing() {
    let strays = "-ERR Script attempted to access keys that do not hash to the same slot";
    let script = Command::write("EVAL", "text").number(1).arg("a");
    for (receipt, expected) in [
        ("*1\r\n:7", Ok(Reply::Integer(7))),
        (strays, Err(Error::Unknown(strays[1..].into()))),
    ] {
        let call = async |client: Client| client.call(script.clone()).await;
        let (result, seen) = against_cluster(true, 1, &[HANG_UP, strays, receipt], call).await;
        assert_eq!((result, commands(&seen)), (expected, vec!["EVAL"; 3]));
    }
}

#[tokio::test]
async fn the_deepest_reply_of_a_script_is_understood() {
    let deep: &str = ("*1\r\n".repeat(1002) + ":1").leak();
    let get = async |client: Client| client.call(Command::read("GET", "k")).await;
    assert!(against(Options::default(), &[deep], get).await.0.is_ok());
}

#[tokio::test]
async fn a_connection_whose_data_is_not_taken_closes_by_itself() {
    use scatterback_client::routing::{Home, dial};
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (addr, patience) = (listener.local_addr().unwrap(), Duration::from_secs(40));
    accept(listener, |stream| {
        converse(stream, |_| {
            loop {
                std::thread::park()
            }
        })
    });
    let mut stream = dial(addr, &Home::new(&[]), None, None, patience)
        .await
        .unwrap();
    let pings = b"*1\r\n$4\r\nPING\r\n".repeat(10_000);
    let flood = async {
        while tokio::io::AsyncWriteExt::write_all(&mut stream, &pings)
            .await
            .is_ok()
        {}
    };
    assert!(tokio::time::timeout(patience, flood).await.is_ok());
}

fn command_of(words: &str) -> Command {
    Command::from_words(&Vec::from_iter(words.split(' ').map(str::as_bytes)))
}

fn assert_settles(question: &Words, write: &Words) {
    assert!(question[..3] == write[..3] && question[3] == b"SETTLE" && question[4] == write[4]);
}

async fn increment(
    exactly_once: bool,
    script: &[&'static str],
) -> (Result<i64, Error>, Vec<Words>) {
    against(
        Options {
            exactly_once,
            ..Options::default()
        },
        script,
        async |client| client.incr_by("coins", 1).await,
    )
    .await
}

async fn trade(
    exactly_once: bool,
    script: &[&'static str],
) -> (Result<Vec<Reply>, Error>, Vec<Words>) {
    let decide = || async { Ok(vec![Command::write("DECR", "coins")]) };
    against(
        Options {
            exactly_once,
            ..Options::default()
        },
        script,
        async |client| client.watch(&["coins"], decide).await,
    )
    .await
}

/// The name of each, or of the one that it wraps.
fn commands(seen: &[Words]) -> Vec<&str> {
    seen.iter()
        .map(|words| str::from_utf8(&words[if words[0] == b"ONCE" { 5 } else { 0 }]).unwrap())
        .collect()
}

/// The node gives the script's answers in turn, and the last for ever. Also returns what it
/// answered so, and each `WATCH`.
async fn against<T>(
    options: Options,
    script: &[&'static str],
    act: impl AsyncFnOnce(Client) -> T,
) -> (T, Vec<Words>) {
    let options = Options {
        timeout: Duration::from_secs(2),
        ..options
    };
    against_map(options, (None, 1), script, act).await
}

/// The same, where the node is one of so many masters. None of these requests should time out.
async fn against_cluster<T>(
    is_scatterback: bool,
    masters: usize,
    script: &[&'static str],
    act: impl AsyncFnOnce(Client) -> T,
) -> (T, Vec<Words>) {
    let options = Options {
        timeout: Duration::from_secs(600),
        ..Options::default()
    };
    against_map(options, (is_scatterback.then_some(8), masters), script, act).await
}

/// A node without a feature level is Valkey.
async fn against_map<T>(
    options: Options,
    (level, masters): (Option<u8>, usize),
    script: &[&'static str],
    act: impl AsyncFnOnce(Client) -> T,
) -> (T, Vec<Words>) {
    let bind = |_| TcpListener::bind("127.0.0.1:0").unwrap();
    let listeners = Vec::from_iter((0..masters).map(bind));
    let addrs = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap()));
    let (identity, map) = match level {
        Some(level) => (
            &*format!("*2\r\n$1\r\nc\r\n:{level}").leak(),
            pushed_map_of(&addrs),
        ),
        None => ("+OK", slots_of(&addrs)),
    };
    let seen = Arc::new(Mutex::new(Vec::<Words>::new()));
    let (script, requests) = (script.to_vec(), seen.clone());
    let answer_to = move |words: Words| match &words[0][..] {
        // The client has this map already, and there will be no other.
        b"CLUSTER" if words[words.len() - 1] == b"1" => loop {
            std::thread::park()
        },
        b"CLUSTER" => map.clone(),
        b"UNWATCH" | b"MULTI" | b"DECR" => "+OK".into(),
        name => {
            let mut requests = requests.lock().unwrap();
            let turn = requests.iter().filter(|words| words[0] != b"WATCH").count();
            requests.push(words.clone());
            match name {
                b"WATCH" => "+OK".into(),
                _ => script[turn.min(script.len() - 1)].into(),
            }
        }
    };
    for listener in listeners {
        let answer_to = answer_to.clone();
        accept(listener, move |it| converse_as(identity, it, &answer_to));
    }
    let result = act(Client::connect(&addrs, options).await.unwrap()).await;
    (result, seen.lock().unwrap().clone())
}

/// The answer to `CLUSTER NEXTMAP`, with a digest of 1. The masters have equal shares.
fn pushed_map_of(masters: &[SocketAddr]) -> String {
    let (mut nodes, mut ranges) = (String::new(), String::new());
    for (at, addr) in masters.iter().enumerate() {
        nodes += &format!("\r\n+{addr}\r\n:{at}");
        ranges += &format!("\r\n:{}\r\n:{at}", 16384 / masters.len() * (at + 1) - 1);
    }
    let fields = 2 * masters.len();
    format!("*4\r\n:1\r\n:1\r\n*{fields}{nodes}\r\n*{fields}{ranges}")
}

/// The same for `CLUSTER SLOTS`.
fn slots_of(masters: &[SocketAddr]) -> String {
    let (mut map, share) = (format!("*{}", masters.len()), 16384 / masters.len());
    for (at, addr) in masters.iter().enumerate() {
        let (first, last, port) = (share * at, share * (at + 1) - 1, addr.port());
        map += &format!("\r\n*3\r\n:{first}\r\n:{last}\r\n*2\r\n$0\r\n\r\n:{port}");
    }
    map
}

fn map_naming(port: u16) -> String {
    slots_of(&[([127, 0, 0, 1], port).into()])
}

fn accept(listener: TcpListener, serve: impl Fn(TcpStream) -> Option<()> + Clone + Send + 'static) {
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let serve = serve.clone();
            std::thread::spawn(move || serve(stream));
        }
    });
}

fn converse(stream: TcpStream, answer_to: impl Fn(Words) -> String) -> Option<()> {
    converse_as("+OK", stream, answer_to)
}

/// `identity` is its answer to `CLIENT CLUSTER`.
fn converse_as(
    identity: &str,
    stream: TcpStream,
    answer_to: impl Fn(Words) -> String,
) -> Option<()> {
    let mut reader = BufReader::new(&stream);
    loop {
        let words: Words = (0..read_count(&mut reader)?)
            .map(|_| read_word(&mut reader))
            .collect::<Option<_>>()?;
        let answer = match &words[0][..] {
            b"CLIENT" if words[1] == b"CLUSTER" => identity.into(),
            b"CLIENT" if words[1] == b"CLOCK" && identity.ends_with('9') => format!(":{STEADY_NS}"),
            b"CLIENT" => "+OK".into(),
            _ => answer_to(words),
        };
        if answer == HANG_UP {
            return None;
        }
        (&stream)
            .write_all(format!("{answer}\r\n").as_bytes())
            .ok()?;
    }
}

fn read_count(reader: &mut impl BufRead) -> Option<usize> {
    reader.lines().next()?.ok()?[1..].parse().ok()
}

fn read_word(reader: &mut impl BufRead) -> Option<Vec<u8>> {
    let length = read_count(reader)?;
    let mut word = vec![0; length + 2];
    reader.read_exact(&mut word).ok()?;
    word.truncate(length);
    Some(word)
}
