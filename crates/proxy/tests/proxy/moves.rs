//! Moves between slots. A real client port holds the keys, so these tests
//! look at where the element ends up.

use crate::doubts::*;
use crate::rig::{Instant, for_each, sleep};
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

const MOVE: &str = "LMOVE jobs taken LEFT RIGHT";
const BLOCKING_MOVE: &str = "BLMOVE jobs taken LEFT RIGHT 60";
const TRADE: &str = "ONCE ACROSS";

/// What `jobs` and `taken` hold.
const MOVED: &str = "*1 $4 next, *1 $3 job";
const UNMOVED: &str = "*2 $3 job $4 next, *0";

impl Rig {
    fn with_jobs(self) -> Rig {
        self.ask("RPUSH jobs job next");
        self
    }

    /// What the two lists hold.
    fn settled(&self) -> String {
        let lists = ["jobs", "taken"].map(|it| self.ask(&format!("LRANGE {it} 0 -1")));
        lists.join(", ")
    }
}

fn count(requests: &[String], text: &str) -> usize {
    requests.iter().filter(|it| it.contains(text)).count()
}

/// Holds up the node's thread that calls [`Gate::pass`], until the test opens it.
#[derive(Clone, Default)]
struct Gate(Arc<[AtomicBool; 2]>);

impl Gate {
    fn pass(&self) {
        self.0[0].store(true, SeqCst);
        eventually(|| self.is_open());
    }

    fn await_arrival(&self) {
        eventually(|| self.0[0].load(SeqCst));
    }

    fn open(&self) {
        self.0[1].store(true, SeqCst);
    }

    fn is_open(&self) -> bool {
        self.0[1].load(SeqCst)
    }
}

fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < LONG_TIMEOUT, "it never happened");
        sleep(Duration::from_millis(5));
    }
}

/// The proxy dies when it has sent a command's write, which runs only afterwards, or never.
fn die_during(command: &str, is_run: bool) -> Rig {
    let (gate, writes) = (Gate::default(), AtomicUsize::new(0));
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        if !request.starts_with("ONCE") || writes.fetch_add(1, SeqCst) > 0 {
            return RUN.into();
        }
        at_node.pass();
        if is_run { RUN } else { HANG_UP }.into()
    });
    let mut rig = rig.with_jobs();
    let mut worker = rig.connect();
    worker.ask(command, 0);
    gate.await_arrival();
    rig.rig = rig.rig.other_proxy();
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    let runs = rig.rig.nodes.port.writes();
    gate.open();
    eventually(|| !is_run || rig.rig.nodes.port.writes() > runs);
    rig
}

#[test]
fn a_move_is_finished_although_its_client_is_gone() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        let is_lost = request.contains(TRADE) && !at_node.is_open();
        if is_lost { RUN_AND_HANG_UP } else { RUN }.into()
    });
    let rig = rig.with_jobs();
    let mut worker = rig.connect();
    let id = worker.ask("CLIENT ID", 1);
    worker.ask(MOVE, 0);
    eventually(|| count(&rig.seen(), TRADE) > 1);
    let kill = format!("CLIENT KILL ID {}", &id[1..]);
    assert_eq!(rig.connect().ask(&kill, 1), ":1");
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    gate.open();
    assert_eq!(rig.settled(), MOVED);
}

#[test]
fn a_move_that_is_refused_has_no_effect() {
    for (refusal, expected) in [("-TRYAGAIN", "-UNAVAILABLE"), ("-OOM full", "-OOM")] {
        let rig = Rig::new(TIMEOUT, move |request, _| {
            if request.contains(TRADE) {
                refusal
            } else {
                RUN
            }
            .into()
        });
        let rig = rig.with_jobs();
        let reply = rig.connect().ask(MOVE, 1);
        assert!(reply.starts_with(expected), "{reply}");
        assert_eq!(rig.ask("LINDEX jobs 0"), "$3 job");
        assert_eq!(rig.settled(), UNMOVED);
    }
}

#[test]
fn blocked_moves_of_one_list_wait_at_its_node_one_at_a_time() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    let mut workers = [(); 4].map(|()| rig.connect());
    for (count, worker) in workers.iter_mut().enumerate() {
        worker.ask(BLOCKING_MOVE, 0);
        eventually(|| rig.count(TRADE) > count);
    }
    let timed_out = rig.connect().ask("BRPOPLPUSH jobs taken 0.05", 1);
    assert_eq!(timed_out, "*-1");
    assert!(rig.count("BLMOVE") <= 1);
    rig.ask("RPUSH jobs a a a a");
    assert!(workers.iter_mut().all(|it| it.ask("", 1) == "$1 a"));
    assert_eq!(rig.settled(), "*0, *4 $1 a $1 a $1 a $1 a");
}

#[test]
fn a_malformed_move_gets_the_error_that_a_node_would_give() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into()).with_jobs();
    rig.ask("SET text 1");
    for (command, same_slot) in [
        ("LMOVE jobs taken UP LEFT", "LMOVE jobs jobs UP LEFT"),
        ("BRPOPLPUSH jobs taken -1", "BRPOPLPUSH jobs jobs -1"),
        ("BRPOPLPUSH jobs taken x", "BRPOPLPUSH jobs jobs x"),
        ("BRPOPLPUSH text taken 1", "BRPOPLPUSH text text 1"),
        ("RPOPLPUSH none text", "RPOPLPUSH none none"),
    ] {
        assert_eq!(rig.connect().ask(command, 1), rig.ask(same_slot));
    }
    assert_eq!(rig.settled(), UNMOVED);
}

#[test]
fn a_worker_that_has_hung_up_during_an_outage_takes_no_later_job() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |_, _| {
        if at_node.is_open() { RUN } else { "-TRYAGAIN" }.into()
    });
    let (mut worker, mut other) = (rig.connect(), rig.connect());
    worker.ask(BLOCKING_MOVE, 0);
    eventually(|| rig.count(TRADE) > 0);
    sleep(Duration::from_millis(300));
    worker.0.shutdown(std::net::Shutdown::Write);
    // The proxy has then seen the close.
    for _ in 0..3 {
        other.ask("PING", 1);
    }
    // An attempt from before that may still be on its way.
    sleep(Duration::from_millis(1));
    let rig = rig.with_jobs();
    gate.open();
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    assert_eq!(rig.settled(), UNMOVED);
}

/// The worker closes while the node refuses each request with `stalled` in it, and has no job. A job is
/// pushed, and then that ends.
fn assert_no_later_job_is_taken(command: &str, stalled: &'static str) {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| match request {
        _ if at_node.is_open() => RUN.into(),
        _ if request.contains(stalled) => "-TRYAGAIN".into(),
        // Another worker then takes that job.
        "LLEN jobs" => ":1".into(),
        _ => RUN.into(),
    });
    let mut worker = rig.connect();
    worker.ask(command, 0);
    eventually(|| count(&rig.seen(), stalled) > 0);
    sleep(Duration::from_millis(300));
    drop(worker);
    sleep(Duration::from_secs(1));
    let rig = rig.with_jobs();
    gate.open();
    eventually(|| rig.connect().ask("CLIENT LIST", 1).matches("id=").count() == 1);
    assert_eq!(rig.settled(), UNMOVED, "{command}, at {stalled}");
}

#[test]
fn nor_does_one_that_pops_from_several_lists() {
    for_each(["LLEN", "LPOP"], |stalled| {
        assert_no_later_job_is_taken("BLPOP jobs taken 60", stalled)
    });
}

#[test]
fn nor_one_whose_move_is_held_up_whether_it_blocks_or_not() {
    for_each([MOVE, BLOCKING_MOVE], |it| {
        assert_no_later_job_is_taken(it, TRADE)
    });
}

#[test]
fn a_move_or_a_renaming_is_whole_or_undone_if_its_proxy_dies() {
    let renamed = "*0, *2 $3 job $4 next";
    let cases = [
        (MOVE, MOVED),
        (BLOCKING_MOVE, MOVED),
        ("RENAME jobs taken", renamed),
    ];
    for_each(cases, |(command, done)| {
        let found = [false, true].map(|is_run| die_during(command, is_run).settled());
        assert_eq!(found, [UNMOVED, done], "{command}");
    });
}

#[test]
fn a_move_under_which_masters_die_moves_one_element() {
    for_each([DIE, RUN_AND_DIE], |fate| {
        let script = move |_: &str, earlier: &[String]| {
            if count(earlier, TRADE) < 2 { fate } else { RUN }.into()
        };
        let rig = Rig::new(LONG_TIMEOUT, script).with_jobs();
        assert_eq!(rig.connect().ask(MOVE, 1), "$3 job");
        assert_eq!(rig.settled(), MOVED);
    });
}

#[test]
fn a_renaming_whose_reply_is_lost_undoes_no_write_to_the_new_key() {
    for_each([("RENAMENX", ":1"), ("RENAME", "+OK")], |(name, reply)| {
        let gate = Gate::default();
        let repeat = gate.clone();
        let rig = Rig::new(LONG_TIMEOUT, move |_, earlier| {
            if count(earlier, TRADE) == 0 {
                return RUN_AND_HANG_UP.into();
            }
            repeat.pass();
            RUN.into()
        });
        rig.ask("SET guest 100");
        let mut renamer = rig.connect();
        renamer.ask(&format!("{name} guest player"), 0);
        gate.await_arrival();
        assert_eq!(rig.ask("INCRBY player 50"), ":150");
        rig.ask("SET guest 7");
        gate.open();
        assert_eq!(
            renamer.ask("GET player;GET guest", 3),
            format!("{reply} $3 150 $1 7")
        );
    });
}

#[test]
fn a_move_that_stays_in_doubt_says_so_and_is_whole_or_undone() {
    let cases = [
        ([DIE; 2], LONG_TIMEOUT, UNMOVED),
        ([RUN_AND_DIE; 2], LONG_TIMEOUT, MOVED),
        (
            [RUN_AND_HANG_UP, "-FORGOTTEN it may have run before"],
            LONG_TIMEOUT,
            MOVED,
        ),
        (
            [HANG_UP, "-FORGOTTEN it may have run before"],
            LONG_TIMEOUT,
            UNMOVED,
        ),
        ([RUN_AND_HANG_UP; 2], TIMEOUT, MOVED),
        ([HANG_UP; 2], TIMEOUT, UNMOVED),
    ];
    for_each(cases, |(fates, timeout, expected)| {
        let script = move |_: &str, earlier: &[String]| fates[earlier.len().min(1)].into();
        let rig = Rig::new(timeout, script).with_jobs();
        let reply = rig.connect().ask(MOVE, 1);
        assert!(reply.starts_with("-INDOUBT"), "{fates:?}: {reply}");
        assert_eq!(rig.settled(), expected, "{fates:?}");
    });
}

/// Another client's `change` runs just before the proxy's request with this number, or else after the command.
/// Returns the command's reply.
fn reply_around(number: usize, [setup, change, command]: [&'static str; 3]) -> String {
    let (gate, requests) = (Gate::default(), AtomicUsize::new(0));
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        if (request.contains("high") || request.contains("low"))
            && requests.fetch_add(1, SeqCst) >= number
        {
            at_node.pass();
        }
        RUN.into()
    });
    rig.ask(setup);
    let mut client = rig.connect();
    client.ask(command, 0);
    eventually(|| gate.0[0].load(SeqCst) || client.has_reply());
    rig.ask(change);
    gate.open();
    client.read(1)
}

#[test]
fn a_pop_passes_over_no_list_that_is_filled_meanwhile() {
    for_each(0..4, |number| {
        let reply = reply_around(
            number,
            [
                "RPUSH low old",
                "RPUSH high urgent;LPUSH low new",
                "BLPOP high low 60",
            ],
        );
        assert!(
            reply.ends_with("urgent") || reply.ends_with("old"),
            "{reply}"
        );
    });
}

/// The first worker's request is held up while three more come. One of those leaves during their shared request.
#[test]
fn pops_share_a_request_and_it_takes_no_job_for_a_worker_that_has_left() {
    let gates = [(); 2].map(|()| Gate::default());
    let [first, shared] = gates.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        let pops = request.matches("BLPOP").count();
        (pops > 0).then(|| gates[0].pass());
        if pops > 1 && !gates[1].is_open() {
            "-TRYAGAIN"
        } else {
            RUN
        }
        .into()
    });
    rig.ask("RPUSH low 0 1 2 3");
    let mut workers = Vec::from_iter((1..=4).map(|number| {
        let mut worker = rig.connect();
        worker.ask("BLPOP high low 60", 0);
        eventually(|| count(&rig.seen(), "LLEN") == number);
        sleep(Duration::from_millis(300));
        worker
    }));
    let await_pops = |count| {
        eventually(|| {
            rig.seen()
                .last()
                .is_some_and(|it| it.matches("BLPOP").count() == count)
        })
    };
    first.open();
    await_pops(3);
    workers.remove(1);
    await_pops(2);
    shared.open();
    for (job, worker) in workers.iter_mut().enumerate() {
        assert_eq!(worker.ask("PING", 2), format!("*2 $3 low $1 {job} +PONG"));
    }
    assert_eq!(rig.ask("LLEN low"), ":1");
}

#[test]
fn killing_the_worker_that_sent_a_shared_request_costs_no_other_its_job() {
    let gates = [(); 2].map(|()| Gate::default());
    let [first, shared] = gates.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
        let is_shared = |it: &str| it.matches("BLPOP").count() > 1;
        if earlier.iter().any(|it| is_shared(it)) {
            gates[1].pass();
        } else if is_shared(request) {
            return RUN_AND_HANG_UP.into();
        } else if request.contains("BLPOP") {
            gates[0].pass();
        }
        RUN.into()
    });
    rig.ask("RPUSH low 0 1 2 3");
    let mut workers = Vec::from_iter((1..=3).map(|number| {
        let mut worker = rig.connect();
        assert_eq!(
            worker.ask("CLIENT ID;BLPOP high low 60", 1),
            format!(":{number}")
        );
        eventually(|| count(&rig.seen(), "LLEN") == number);
        sleep(Duration::from_millis(300));
        worker
    }));
    first.open();
    shared.await_arrival();
    assert_eq!(rig.connect().ask("CLIENT KILL ID 2", 1), ":1");
    shared.open();
    assert_eq!(workers[2].ask("PING", 2), "*2 $3 low $1 2 +PONG");
    assert_eq!(rig.ask("LLEN low"), ":1");
}

#[test]
fn a_read_of_several_streams_begins_in_all_of_them_at_one_instant() {
    let change = "XADD high 2-0 n first;XADD low 2-0 n second";
    let reply = reply_around(
        1,
        [
            "XADD low 1-0 n old",
            change,
            "XREAD BLOCK 60000 STREAMS high low $ $",
        ],
    );
    assert!(
        reply.contains("first") && reply.contains("second"),
        "{reply}"
    );
}

#[test]
fn a_pop_whose_element_a_rival_has_taken_tries_its_other_lists_however_late_it_is() {
    let script = |request: &str, earlier: &[String]| match request {
        "LLEN high" if count(earlier, "LLEN high") == 0 => {
            sleep(Duration::from_millis(20));
            ":1".into()
        }
        _ => RUN.into(),
    };
    let rig = Rig::new(LONG_TIMEOUT, script);
    rig.ask("RPUSH low job");
    assert_eq!(
        rig.connect().ask("BLPOP high low 0.001", 1),
        "*2 $3 low $3 job"
    );
}

#[test]
fn a_pop_across_slots_takes_every_timeout_that_a_node_takes() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    for timeout in ["0x1", "-0.0001", "1e0", "9007199254740991"] {
        rig.ask("RPUSH low job");
        let reply = rig.connect().ask(&format!("BLPOP high low {timeout}"), 1);
        assert_eq!(reply, "*2 $3 low $3 job", "{timeout}");
    }
}

#[test]
fn a_pop_that_loses_its_race_after_its_client_has_left_ends_in_order() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| match request {
        _ if request.starts_with("LLEN") => ":1".into(),
        _ if request.contains("LPOP") => {
            at_node.pass();
            HANG_UP.into()
        }
        // The pop's saved reply.
        _ => "$-1".into(),
    });
    let mut worker = rig.connect();
    worker.ask("BLPOP high low 0", 0);
    gate.await_arrival();
    worker.0.shutdown(std::net::Shutdown::Write);
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    gate.open();
    // The rig fails if the proxy panics.
    sleep(TIMEOUT);
}
