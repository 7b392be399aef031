//! What becomes of the client's connections and tasks.

use super::*;

#[tokio::test]
async fn a_command_that_would_change_a_shared_connection_is_never_sent() {
    let all = "SUBSCRIBE a;psubscribe a;SSUBSCRIBE a;UNSUBSCRIBE a b;MULTI;EXEC;DISCARD;WATCH a;RESET;QUIT;AUTH a b;\
        HELLO 3;SELECT 1;ASKING;CLIENT REPLY OFF;CLIENT ROLE READ-ONLY;client maint_notifications on;MONITOR";
    let send_all = async |client: Client| {
        for command in all.split(';').map(|it| command_of(it).routed_by("a")) {
            let both = || vec![Command::read("GET", "a"), command.clone()];
            let results = [
                client.call(command.clone()).await.err(),
                client.try_call(command.clone()).await.err(),
                (client.call_node(client.nodes()[0], command.clone()).await).err(),
                client.transaction(&both()).await.err(),
                (client.watch(&["a"], || async { Ok(both()) }).await).err(),
            ];
            let is_refused = |it| matches!(it, &Some(Error::NoEffect(_)));
            assert!(results.iter().all(is_refused), "{command:?}: {results:?}");
        }
        for question in ["HELLO", "SELECT 0", "CLIENT LIST"] {
            client.call(command_of(question)).await.unwrap();
        }
    };
    let ((), mut seen) = against(Options::default(), &[":1"], send_all).await;
    seen.retain(|words| words[0] != b"WATCH");
    assert_eq!(commands(&seen), ["HELLO", "SELECT"]);
}

/// A nil is a receipt that settles all earlier attempts, so the next request may be given a later time.
#[tokio::test]
async fn a_long_wait_takes_a_new_name_every_minute_and_so_outlives_a_doubt() {
    let refusal = "-FORGOTTEN this request may have run before; a new one needs a sent-ms of at least 99000000000000";
    let script = [HANG_UP, "*-1", refusal, "*0"];
    let pop = async |client: Client| client.call(Command::write("BLPOP", "q").arg("0")).await;
    let (result, seen) = against_map(Options::default(), (Some(9), 1), &script, pop).await;
    assert_eq!(result, Ok(Reply::Array(Vec::new())));
    let numbers = Vec::from_iter(seen.iter().map(|words| &words[2][..]));
    assert_eq!(numbers, [b"1", b"1", b"2", b"2"]);
    let seconds = |words: &Words| str::from_utf8(&words[7]).unwrap().parse::<f64>().unwrap();
    assert!(seen.iter().all(|it| seconds(it) <= 60.0));
}

#[tokio::test]
async fn a_wait_ends_with_its_last_minute() {
    let pop = async |client: Client| client.call(Command::write("BLPOP", "q").arg("60")).await;
    let (result, seen) = against_map(Options::default(), (Some(9), 1), &["*-1", "*0"], pop).await;
    assert_eq!((result, seen.len()), (Ok(Reply::Nil), 1));
}

#[tokio::test]
async fn a_pop_that_is_polled_after_its_deadline_takes_up_its_offer() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addrs = [listener.local_addr().unwrap()];
    let (offers, mut has_offered) = tokio::sync::watch::channel(false);
    let answer_to = move |words: Words| match &words[0][..] {
        b"CLUSTER" if words[words.len() - 1] == b"1" => loop {
            std::thread::park()
        },
        b"CLUSTER" => pushed_map_of(&addrs),
        _ if offers.send_replace(true) => "*0".into(),
        _ => format!("-LATE {STEADY_NS} another client has written"),
    };
    accept(listener, move |it| {
        converse_as("*2\r\n$1\r\nc\r\n:9", it, &answer_to)
    });
    let timeout = Duration::from_secs(2);
    let options = Options {
        timeout,
        ..Options::default()
    };
    let client = Client::connect(&addrs, options).await.unwrap();
    let mut pop = std::pin::pin!(client.call(Command::write("BLPOP", "q").arg("2")));
    tokio::select! {
        biased;
        _ = has_offered.changed() => {}
        result = &mut pop => panic!("it has ended without an offer: {result:?}"),
    }
    // Its wait and its timeout both pass.
    tokio::time::sleep(2 * timeout).await;
    assert_eq!(pop.await, Ok(Reply::Array(Vec::new())));
}

#[test]
fn a_client_that_outlives_its_first_runtime_follows_a_failover() {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addrs = (listeners.each_ref()).map(|listener| listener.local_addr().unwrap());
    let owner = Arc::new(AtomicUsize::new(0));
    for (node, listener) in listeners.into_iter().enumerate() {
        let owner = owner.clone();
        accept(listener, move |stream| {
            converse(stream, |words| match (owner.load(SeqCst), &words[0][..]) {
                (owner, b"CLUSTER") => map_naming(addrs[owner].port()),
                (owner, _) if owner == node => format!(":{node}"),
                _ => HANG_UP.into(),
            })
        });
    }
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let mut runtime = || builder.enable_all().build().unwrap();
    let client = (runtime().block_on(Client::connect(&addrs, Options::default()))).unwrap();
    for node in [1, 0] {
        owner.store(node, SeqCst);
        assert_eq!(runtime().block_on(client.incr_by("n", 1)), Ok(node as i64));
    }
}
