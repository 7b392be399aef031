//! Greedy, deaf and countless clients. Others are still served, memory stays bounded, and nobody is
//! declared dead. How fast all that goes is for `scatterback-bench limits` to say.

use crate::fixture::Fixture;
use crate::harness::eventually;
use redis::Cmd;
use scatterback::local::Settings;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

const MASTER: &str = "node-0";
/// The largest that the fixture's segments allow.
const LARGE_BYTES: usize = 16 << 10;
/// Several failure timeouts.
const SIEGE: Duration = Duration::from_secs(4);

#[test]
fn a_client_that_never_reads_is_made_to_wait_and_loses_nothing() {
    let (mut fixture, large) = start();
    let request = Cmd::get(&large).get_packed_command();
    let (deaf, sent) = send_until_stuck(&fixture, &request);
    assert!(
        sent * LARGE_BYTES > 1 << 30,
        "it asked for too little to matter"
    );
    assert!(buffer_bytes(&fixture) < 32 << 20);
    check_service(&mut fixture);

    let reply = format!("${LARGE_BYTES}\r\n{}\r\n", "x".repeat(LARGE_BYTES));
    let mut got = vec![0; reply.len()];
    for _ in 0..5000 {
        (&deaf).read_exact(&mut got).unwrap();
        assert!(got == reply.as_bytes());
    }
}

#[test]
fn a_request_is_refused_once_it_has_had_its_processor_time() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    // It takes about 30 ms.
    let mut script = redis::cmd("EVAL");
    script.arg("for i = 1, 2e6 do end return 1").arg(0);
    assert_eq!(fixture.ask(MASTER, &script), Ok(1));
    let mut argv = fixture.cluster.nodes()[0].argv.clone();
    argv.extend(["--job-time".into(), "1ms".into()]);
    fixture.cluster.terminate(MASTER).unwrap();
    fixture.cluster.restart_with(MASTER, argv).unwrap();
    // The node's clock moves only with the kernel's ticks, and a quick run may fall between two.
    eventually("the script is refused", || {
        match fixture.ask::<i64>(MASTER, &script) {
            Err(error) if error.to_string().contains("ran for too long") => Ok(()),
            other => Err(other),
        }
    });
    fixture.wait_until_ready();
    fixture.check_data();
}

#[test]
fn a_cheap_request_leaves_the_serving_thread_only_if_the_node_has_a_time_limit() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let mut script = redis::cmd("EVAL");
    script.arg("for i = 1, 2e4 do end return 1").arg(0);
    let argv = fixture.cluster.nodes()[0].argv.clone();
    for (limit, is_job) in [("0s", false), ("1us", true)] {
        let flag = ["--request-time-limit".into(), limit.into()];
        fixture.cluster.terminate(MASTER).unwrap();
        (fixture
            .cluster
            .restart_with(MASTER, [&argv[..], &flag].concat()))
        .unwrap();
        fixture.wait_until_ready();
        // The node's clock moves only with the kernel's ticks, which few of these runs meet.
        eventually("the limit decides", || {
            (0..200).for_each(|_| drop(fixture.ask::<i64>(MASTER, &script)));
            let addr = fixture
                .cluster
                .metrics_addrs(scatterback::local::Role::Node)[0];
            let page = crate::monitoring::expect(addr, "/metrics", "_node_jobs_total ")
                .map_err(|it| it.to_string())?;
            (page.contains("_node_jobs_total 0\n") != is_job)
                .then_some(())
                .ok_or(page)
        });
    }
}

#[test]
fn many_clients_that_never_read_are_dropped_before_they_fill_memory() {
    let (mut fixture, large) = start();
    // 2 GiB of replies in all.
    let requests = Cmd::get(&large).get_packed_command().repeat(1024);
    let deaf: Vec<_> = (0..128).map(|_| dial(&fixture)).collect();
    deaf.iter()
        .for_each(|mut stream| stream.write_all(&requests).unwrap());
    let connected = || figure(&fixture, "connected_clients");
    eventually("some are dropped", || {
        Some(connected())
            .filter(|&count| count < 64)
            .ok_or("not yet")
    });
    assert!(buffer_bytes(&fixture) <= 256 << 20);
    assert!(peak_resident_bytes(&fixture) < 512 << 20);
    check_service(&mut fixture);
}

#[test]
fn floods_of_writes_are_slowed_and_each_is_run_once() {
    let (mut fixture, large) = start();
    let traffic = fixture.traffic();
    let flood = |number: usize| {
        let (stream, counter) = (dial(&fixture), format!("{large}:counter:{number}"));
        let mut batch =
            Cmd::set(format!("{counter}:ballast"), "y".repeat(LARGE_BYTES)).get_packed_command();
        batch.extend(Cmd::incr(&counter, 1).get_packed_command().repeat(100));
        std::thread::scope(|scope| {
            let checker = scope.spawn(|| {
                let replies = BufReader::new(&stream).lines().map(Result::unwrap);
                let counts = replies
                    .filter(|reply| reply != "+OK")
                    .take_while(|reply| reply != "+PONG");
                counts
                    .zip(1..)
                    .inspect(|(reply, count)| assert_eq!(*reply, format!(":{count}")))
                    .count()
            });
            let began = Instant::now();
            let batches = (0..).take_while(|_| began.elapsed() < SIEGE);
            let sent = batches
                .map(|_| (&stream).write_all(&batch).unwrap())
                .count();
            (&stream).write_all(b"PING\r\n").unwrap();
            assert_eq!(checker.join().unwrap(), sent * 100);
        });
    };
    std::thread::scope(|scope| {
        let floods: Vec<_> = (0..4)
            .map(|number| scope.spawn(move || flood(number)))
            .collect();
        while !floods.iter().all(|flood| flood.is_finished()) {
            assert!(buffer_bytes(&fixture) < 32 << 20);
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    traffic.check();
    check_service(&mut fixture);
}

#[test]
fn ten_thousand_connections_are_all_answered() {
    let (mut fixture, _) = start();
    // Fewer where the system allows a process too few files.
    let count = 10_000.min(scatterback_runtime::raise_file_limit() / 2 - 64);
    let (key, value) = fixture.key_on(MASTER);
    let streams: Vec<_> = (0..count).map(|_| dial(&fixture)).collect();
    for (number, mut stream) in streams.iter().enumerate() {
        let requests =
            format!("SET {{{key}}}:{number} {number}\r\nGET {key}\r\nINCR {{{key}}}:{number}\r\n");
        stream.write_all(requests.as_bytes()).unwrap();
    }
    for (number, stream) in streams.iter().enumerate() {
        let replies: Vec<_> = BufReader::new(stream)
            .lines()
            .take(4)
            .map(Result::unwrap)
            .collect();
        assert_eq!(
            replies,
            [
                "+OK",
                &format!("${}", value.len()),
                &value,
                &format!(":{}", number + 1)
            ]
        );
    }
    check_service(&mut fixture);
}

#[test]
fn a_read_waits_neither_for_half_a_value_nor_for_an_unsaved_write() {
    const UNSAVED_BYTES: usize = 1_000_000;
    let (fixture, large) = start_with_segments_of(16 << 20);
    let (key, value) = fixture.key_on(MASTER);
    // Its backups are too slow to save this within the test, yet keep granting the lease.
    for node in fixture.cluster.nodes() {
        fixture
            .ask::<()>(
                &node.name,
                redis::cmd("CONFIG").arg(&["SET", "disk-rate", "20kB"]),
            )
            .unwrap();
    }
    let write = Cmd::set(&large, "y".repeat(UNSAVED_BYTES)).get_packed_command();
    let (mut unsaved, mut unfinished) = (dial(&fixture), dial(&fixture));
    let before = figure(&fixture, "used_memory");
    unsaved.write_all(&write).unwrap();
    unfinished.write_all(&write[..write.len() / 2]).unwrap();
    eventually("the write is in the log", || {
        Some(figure(&fixture, "used_memory"))
            .filter(|&used| used >= before + UNSAVED_BYTES)
            .ok_or("not yet")
    });

    assert_eq!(
        fixture.ask::<String>(MASTER, &Cmd::get(key)).unwrap(),
        value
    );
    unsaved.set_nonblocking(true).unwrap();
    assert_eq!(
        unsaved.read(&mut [0]).map_err(|error| error.kind()),
        Err(ErrorKind::WouldBlock)
    );
}

/// Also returns the key of a large value on the master.
fn start() -> (Fixture, String) {
    start_with_segments_of(64 << 10)
}

fn start_with_segments_of(segment_bytes: u64) -> (Fixture, String) {
    let fixture = Fixture::start_as_given(Settings {
        nodes: 4,
        segment_bytes,
        rebalance: false,
        failure_timeout: Duration::from_secs(1),
        ..Settings::default()
    });
    let large = format!("{{{}}}:large", fixture.key_on(MASTER).0);
    fixture
        .ask::<()>(MASTER, &Cmd::set(&large, "x".repeat(LARGE_BYTES)))
        .unwrap();
    (fixture, large)
}

fn dial(fixture: &Fixture) -> TcpStream {
    let stream = TcpStream::connect(fixture.cluster.client_addrs()[0]).unwrap();
    stream
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    stream
}

/// Returns the connection, and how many of these requests it took before the node stopped reading.
fn send_until_stuck(fixture: &Fixture, request: &[u8]) -> (TcpStream, usize) {
    let (mut stream, batch) = (dial(fixture), request.repeat(1000));
    stream
        .set_write_timeout(Some(Duration::from_secs(2)))
        .unwrap();
    let stuck = (0..10_000)
        .find_map(|batches| stream.write_all(&batch).err().map(|error| (batches, error)));
    let (batches, error) = stuck.expect("the node reads without end");
    assert_eq!(error.kind(), ErrorKind::WouldBlock);
    (stream, batches * 1000)
}

fn check_service(fixture: &mut Fixture) {
    let (key, value) = fixture.key_on(MASTER);
    fixture.ask::<()>(MASTER, &Cmd::set(key, value)).unwrap();
    fixture.check_data();
    assert!(
        fixture.cluster.status().unwrap().recoveries.is_empty(),
        "a node was declared dead"
    );
}

fn buffer_bytes(fixture: &Fixture) -> usize {
    figure(fixture, "mem_clients_normal")
}

fn figure(fixture: &Fixture, name: &str) -> usize {
    fixture
        .ask::<redis::InfoDict>(MASTER, &redis::cmd("INFO"))
        .unwrap()
        .get(name)
        .unwrap()
}

fn peak_resident_bytes(fixture: &Fixture) -> usize {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", fixture.cluster.nodes()[0].pid))
            .unwrap();
    let kilobytes = status
        .split_once("VmHWM:")
        .and_then(|(_, rest)| rest.split_whitespace().next());
    kilobytes.unwrap().parse::<usize>().unwrap() << 10
}
