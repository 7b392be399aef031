//! Commands that take several steps between slots. A real client port holds the keys, so these tests
//! look at where the element ends up.

use super::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

const MOVE: &str = "LMOVE jobs taken LEFT RIGHT";
const BLOCKING_MOVE: &str = "BLMOVE jobs taken LEFT RIGHT 60";
/// The writes of a move, each by a text that only it has.
const STEPS: [&str; 5] = [EXPECT, TAKE, PUSH, DISCARD, FORGET];
const EXPECT: &str = "ONCE HSET";
const TAKE: &str = "pcall('LMOVE'";
const PUSH: &str = "local length";
const DISCARD: &str = "call('DEL'";
const FORGET: &str = "ONCE HDEL";
const PUT_BACK: &str = "local place";
const FORGOTTEN: &str = "-FORGOTTEN this request may have run before";

/// What `jobs` and `taken` hold.
const MOVED: &str = "*1 $4 next, *1 $3 job";
const UNMOVED: &str = "*2 $3 job $4 next, *0";

impl Rig {
    fn with_jobs(self) -> Rig {
        self.node.port.ask("RPUSH jobs job next");
        self
    }

    /// Waits until no move has left anything, and returns what the two lists then hold.
    fn settled(&self) -> String {
        let (began, port) = (Instant::now(), &self.node.port);
        while port.ask("KEYS *-moving-*") != "*0" {
            assert!(
                began.elapsed() < LONG_TIMEOUT / 2,
                "the element is left in transit"
            );
            sleep(Duration::from_millis(20));
        }
        let lists = ["jobs", "taken"].map(|it| port.ask(&format!("LRANGE {it} 0 -1")));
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

/// Runs the cases side by side, since each waits for some timeouts.
fn for_each<T: Send>(cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(|| test(case));
        }
    });
}

/// The proxy dies when it has sent a command's write with this number, which runs only afterwards,
/// or never. Another proxy is started.
fn die_during(command: &str, write: usize, is_run: bool) -> Rig {
    let mut rig = die_alone_during(command, write, is_run);
    (rig.proxy, rig.proxy_life) = start_proxy(rig.node.addr, TIMEOUT, None);
    rig
}

fn die_alone_during(command: &str, write: usize, is_run: bool) -> Rig {
    let (gate, writes) = (Gate::default(), AtomicUsize::new(0));
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        if !request.starts_with("ONCE") || writes.fetch_add(1, SeqCst) != write {
            return RUN.into();
        }
        at_node.pass();
        if is_run { RUN } else { HANG_UP }.into()
    });
    let mut rig = rig.with_jobs();
    let mut worker = rig.connect();
    worker.ask(command, 0);
    gate.await_arrival();
    rig.proxy_life = oneshot::channel().0;
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    let runs = rig.node.port.writes();
    gate.open();
    eventually(|| !is_run || rig.node.port.writes() > runs);
    rig
}

#[test]
fn an_element_ends_in_one_list_wherever_its_proxy_dies_during_the_move() {
    let cases = (0..STEPS.len()).flat_map(|write| [(write, false), (write, true)]);
    for_each(cases, |(write, is_run)| {
        let command = [MOVE, BLOCKING_MOVE][(write + usize::from(is_run)) % 2];
        let is_pushed = write + usize::from(is_run) > 2;
        let expected = if is_pushed { MOVED } else { UNMOVED };
        let found = die_during(command, write, is_run).settled();
        assert_eq!(found, expected, "write {write}, run: {is_run}");
    });
}

/// Deleting the source's ledger stands for an accepted loss that takes it, and spares the transit list.
#[test]
fn an_element_goes_back_although_a_loss_takes_its_note() {
    let mut rig = die_alone_during(MOVE, 2, false);
    let ledger = scatterback_client::Slot::of(b"jobs").some_key() + "-moving-";
    assert_eq!(rig.node.port.ask(&format!("DEL {ledger}")), ":1");
    (rig.proxy, rig.proxy_life) = start_proxy(rig.node.addr, TIMEOUT, None);
    let writes = rig.node.port.writes();
    // The settling makes two writes, of which the second would put the element back.
    eventually(|| rig.node.port.writes() >= writes + 2);
    let left = rig.node.port.ask("KEYS *-moving-*");
    assert_eq!(left, "*0", "the element is left in transit");
    assert_eq!(rig.settled(), UNMOVED);
}

/// The first renaming's copy arrives when a second one has ended. With `RENAMENX`, the second one's
/// value has also been taken away by then.
#[test]
fn a_late_copy_of_a_renamed_key_undoes_no_later_renaming() {
    for (name, then, left) in [("RENAME", "GET", "$3 new"), ("RENAMENX", "GETDEL", "$-1")] {
        let gate = Gate::default();
        let at_node = gate.clone();
        let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
            if request.contains("RESTORE") && count(earlier, "RESTORE") == 0 {
                at_node.pass();
            }
            RUN.into()
        });
        let (mut first, rename) = (rig.connect(), format!("{name} staging live"));
        first.ask("SET staging old", 1);
        first.ask(&rename, 0);
        gate.await_arrival();
        let (other, _life) = start_proxy(rig.node.addr, LONG_TIMEOUT, None);
        let mut second = Connection(TcpStream::connect(other).unwrap());
        let replies = second.ask(&format!("SET staging new;{rename};{then} live"), 3);
        assert!(replies.ends_with("$3 new"), "{replies}");
        gate.open();
        let reply = first.ask("", 1);
        assert_eq!(second.ask("GET live", 1), left, "{name}");
        assert_eq!(reply, "-ERR no such key");
    }
}

#[test]
fn a_value_is_under_one_name_at_least_wherever_its_proxy_dies_during_a_renaming() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into()).with_jobs();
    // The proxy makes no steps of these.
    for command in [
        "SMOVE jobs taken a",
        "COPY jobs taken",
        "SUNIONSTORE taken jobs",
        "ZRANGESTORE taken jobs 0 -1",
        "SORT jobs STORE taken",
        "LMPOP 2 jobs taken LEFT",
    ] {
        assert!(rig.connect().ask(command, 1).starts_with("-CROSSSLOT"));
    }
    for (write, expected) in [(0, ":1 :0"), (1, ":1 :1")] {
        let rig = die_during("RENAME jobs taken", write, false);
        assert_eq!(rig.connect().ask("EXISTS jobs;EXISTS taken", 2), expected);
    }
}

#[test]
fn a_slow_move_that_another_proxy_has_settled_moves_one_element() {
    // Its own proxy gives up the silent link meanwhile, and every further attempt is held too.
    for_each([TAKE, PUSH, DISCARD, FORGET], |step| {
        let gate = Gate::default();
        let at_node = gate.clone();
        let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
            if request.contains(step) && count(earlier, "local state") == 0 {
                at_node.pass();
            } else if request.contains(step) && [TAKE, PUSH].contains(&step) {
                eventually(|| at_node.is_open());
            }
            RUN.into()
        });
        let rig = rig.with_jobs();
        let mut worker = rig.connect();
        worker.ask(MOVE, 0);
        gate.await_arrival();
        let _other = start_proxy(rig.node.addr, TIMEOUT, None);
        let is_pushed = [DISCARD, FORGET].contains(&step);
        assert_eq!(rig.settled(), if is_pushed { MOVED } else { UNMOVED });
        gate.open();
        assert_eq!(worker.ask("", 1), "$3 job", "{step}");
        assert_eq!(rig.settled(), MOVED, "{step}");
    });
}

#[test]
fn an_abandoned_move_is_settled_under_a_clients_login_if_the_proxys_cannot_write() {
    let rig = Rig::with_users(|request, earlier| match request {
        "CLIENT ROLE" => "+read-write".into(),
        _ if request.starts_with("AUTH") => "+OK".into(),
        _ if request.contains(PUSH) => "-TRYAGAIN".into(),
        // The proxy's own login is tried first, since it has not been used for a request before.
        _ if request.contains("local state") && count(earlier, "local state") == 0 => {
            "-NOPERM".into()
        }
        _ => RUN.into(),
    });
    let mut rig = rig.with_jobs();
    let mut worker = rig.connect();
    worker.ask(&format!("AUTH game old;{MOVE}"), 1);
    eventually(|| count(&rig.seen(), PUSH) > 0);
    (rig.proxy, rig.proxy_life) = start_proxy(rig.node.addr, LONG_TIMEOUT, Some(own_login()));
    assert_eq!(rig.connect().ask("AUTH other secret", 1), "+OK");
    assert_eq!(rig.settled(), UNMOVED);
}

#[test]
fn a_move_is_finished_although_its_client_is_gone() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        let is_lost = request.contains(TAKE) && !at_node.is_open();
        if is_lost { RUN_AND_HANG_UP } else { RUN }.into()
    });
    let rig = rig.with_jobs();
    let mut worker = rig.connect();
    let id = worker.ask("CLIENT ID", 1);
    worker.ask(MOVE, 0);
    eventually(|| count(&rig.seen(), TAKE) > 1);
    let kill = format!("CLIENT KILL ID {}", &id[1..]);
    assert_eq!(rig.connect().ask(&kill, 1), ":1");
    assert_eq!(worker.0.read(&mut [0]).unwrap_or(0), 0);
    gate.open();
    assert_eq!(rig.settled(), MOVED);
}

#[test]
fn a_move_that_is_in_doubt_at_its_timeout_is_settled_later() {
    let cases = [
        (MOVE, TAKE, RUN_AND_HANG_UP, UNMOVED),
        (
            "BLMOVE jobs taken LEFT RIGHT 0.001",
            TAKE,
            RUN_AND_HANG_UP,
            UNMOVED,
        ),
        (MOVE, PUSH, RUN_AND_HANG_UP, MOVED),
        (MOVE, PUSH, HANG_UP, UNMOVED),
    ];
    for_each(cases, |(command, step, failure, expected)| {
        let gate = Gate::default();
        let at_node = gate.clone();
        let rig = Rig::new(TIMEOUT, move |request, earlier| {
            match count(earlier, step) {
                0 if request.contains(step) => failure,
                1.. if !at_node.is_open() => HANG_UP,
                _ => RUN,
            }
            .into()
        });
        let rig = rig.with_jobs();
        assert!(rig.connect().ask(command, 1).starts_with("-INDOUBT"));
        gate.open();
        assert_eq!(rig.settled(), expected, "{step}");
    });
}

#[test]
fn a_move_is_settled_under_its_users_new_password() {
    let rig = Rig::with_users(|request, earlier| {
        let has_changed = count(earlier, PUSH) > 0;
        match request {
            "CLIENT ROLE" => "+read-write",
            "AUTH game old" if has_changed => "-WRONGPASS",
            _ if request.starts_with("AUTH") => "+OK",
            _ if request.contains(PUSH) => RUN_AND_HANG_UP,
            // Only the proxy's own login, which cannot write, gets this far until then.
            _ if has_changed && count(earlier, "AUTH game new") == 0 => "-NOPERM",
            _ => RUN,
        }
        .into()
    });
    let rig = rig.with_jobs();
    let reply = rig.connect().ask(&format!("AUTH game old;{MOVE}"), 2);
    assert!(reply.starts_with("+OK -INDOUBT"), "{reply}");
    assert_eq!(rig.connect().ask("AUTH game new", 1), "+OK");
    assert_eq!(rig.settled(), MOVED);
}

/// The client is told the truth, and is not left in doubt.
fn assert_definite(rig: &Rig, command: &str, expected: &str, case: &str) {
    let reply = rig.connect().ask(command, 1);
    let start = if expected == MOVED {
        "$3 job"
    } else {
        "-UNAVAILABLE"
    };
    assert!(reply.starts_with(start), "{case} ended in {reply}");
    assert_eq!(rig.settled(), expected, "{case}");
}

/// The command, a step whose reply never comes, whether that step has run, and the outcome.
const LOST_STEPS: [(&str, &str, bool, &str); 9] = [
    (MOVE, EXPECT, true, UNMOVED),
    (MOVE, TAKE, true, MOVED),
    (BLOCKING_MOVE, TAKE, true, MOVED),
    (MOVE, TAKE, false, UNMOVED),
    (MOVE, PUSH, true, MOVED),
    (MOVE, PUSH, false, UNMOVED),
    (MOVE, DISCARD, true, MOVED),
    (MOVE, DISCARD, false, MOVED),
    (MOVE, FORGET, false, MOVED),
];

#[test]
fn a_move_under_which_three_masters_die_strands_no_element() {
    for_each(LOST_STEPS, |(command, step, is_run, expected)| {
        let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
            match count(earlier, step) {
                0..3 if request.contains(step) && is_run => RUN_AND_DIE,
                0..3 if request.contains(step) => DIE,
                _ => RUN,
            }
            .into()
        });
        let rig = rig.with_jobs();
        assert_definite(&rig, command, expected, step);
        assert!(![TAKE, PUSH].contains(&step) || count(&rig.seen(), step) == 3);
    });
}

#[test]
fn a_move_whose_receipt_is_forgotten_goes_on_from_what_the_keys_hold() {
    for_each(LOST_STEPS, |(command, step, is_run, expected)| {
        let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
            match count(earlier, step) {
                0 if request.contains(step) && is_run => RUN_AND_HANG_UP,
                0 if request.contains(step) => HANG_UP,
                1 if request.contains(step) => FORGOTTEN,
                _ => RUN,
            }
            .into()
        });
        assert_definite(&rig.with_jobs(), command, expected, step);
    });
}

#[test]
fn the_look_at_the_transit_list_keeps_a_lost_attempt_from_running_later() {
    let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
        match count(earlier, TAKE) {
            0 if request.contains(TAKE) => HANG_UP,
            _ if request.contains(TAKE) => FORGOTTEN,
            _ => RUN,
        }
        .into()
    });
    let rig = rig.with_jobs();
    assert_definite(&rig, MOVE, UNMOVED, TAKE);
    let names = rig.node.names.lock().unwrap();
    let (take, look) = (&names[1], &names[3]);
    let [seq, acked] = [&take[1], &look[2]].map(|it| it.parse::<u64>().unwrap());
    assert!(take[0] == look[0] && seq <= acked, "{names:?}");
}

#[test]
fn an_element_is_put_back_if_the_error_of_its_push_is_lost() {
    let rig = Rig::new(LONG_TIMEOUT, |request, earlier| {
        match count(earlier, PUSH) {
            0 if request.contains(PUSH) => RUN_AND_HANG_UP,
            _ => RUN,
        }
        .into()
    });
    let rig = rig.with_jobs();
    rig.node.port.ask("SET taken text");
    assert!(rig.connect().ask(MOVE, 1).starts_with("-WRONGTYPE"));
    rig.node.port.ask("DEL taken");
    assert_eq!(rig.settled(), UNMOVED);
}

#[test]
fn a_move_is_settled_once_its_user_may_write_again() {
    for_each(STEPS, |step| {
        let refusals = AtomicUsize::new(0);
        let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
            let is_reached = request.contains(step) || count(earlier, step) > 0;
            let is_refused = is_reached && refusals.fetch_add(1, SeqCst) < 3;
            if is_refused { "-NOPERM" } else { RUN }.into()
        });
        let rig = rig.with_jobs();
        let is_moved = rig.connect().ask(MOVE, 1) == "$3 job";
        assert_eq!(is_moved, [DISCARD, FORGET].contains(&step));
        assert_eq!(rig.settled(), if is_moved { MOVED } else { UNMOVED });
    });
}

#[test]
fn an_element_that_its_destination_refuses_is_put_back() {
    for (refusal, expected) in [("-TRYAGAIN", "-UNAVAILABLE"), ("-OOM full", "-OOM")] {
        let rig = Rig::new(TIMEOUT, move |request, _| {
            if request.contains(PUSH) { refusal } else { RUN }.into()
        });
        let rig = rig.with_jobs();
        let reply = rig.connect().ask(MOVE, 1);
        assert!(reply.starts_with(expected), "{reply}");
        assert_eq!(rig.node.port.ask("LINDEX jobs 0"), "$3 job");
        assert_eq!(rig.settled(), UNMOVED);
    }
}

#[test]
fn an_element_waits_in_transit_while_its_source_is_of_another_type() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        if request.contains(PUSH) {
            at_node.pass();
        }
        RUN.into()
    });
    let (rig, ask) = (rig.with_jobs(), |rig: &Rig, it| rig.node.port.ask(it));
    let mut worker = rig.connect();
    worker.ask(MOVE, 0);
    gate.await_arrival();
    ask(&rig, "SET jobs text");
    ask(&rig, "SET taken text");
    gate.open();
    assert!(worker.ask("", 1).starts_with("-INDOUBT"));
    eventually(|| count(&rig.seen(), PUT_BACK) > 1);
    ask(&rig, "DEL taken");
    ask(&rig, "DEL jobs");
    assert_eq!(rig.settled(), "*1 $3 job, *0");
}

#[test]
fn blocked_moves_of_one_list_wait_at_its_node_one_at_a_time() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    let mut workers = [(); 4].map(|()| rig.connect());
    for (count, worker) in workers.iter_mut().enumerate() {
        worker.ask(BLOCKING_MOVE, 0);
        eventually(|| rig.count("LLEN") > count);
    }
    let timed_out = rig.connect().ask("BRPOPLPUSH jobs taken 0.05", 1);
    assert_eq!(timed_out, "*-1");
    assert!(rig.count("BLMOVE") <= 1);
    rig.node.port.ask("RPUSH jobs a a a a");
    assert!(workers.iter_mut().all(|it| it.ask("", 1) == "$1 a"));
    assert_eq!(rig.settled(), "*0, *4 $1 a $1 a $1 a $1 a");
}

#[test]
fn a_malformed_move_gets_the_error_that_a_node_would_give() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into()).with_jobs();
    rig.node.port.ask("SET text 1");
    for (command, same_slot) in [
        ("LMOVE jobs taken UP LEFT", "LMOVE jobs jobs UP LEFT"),
        ("BRPOPLPUSH jobs taken -1", "BRPOPLPUSH jobs jobs -1"),
        ("BRPOPLPUSH jobs taken x", "BRPOPLPUSH jobs jobs x"),
        ("BRPOPLPUSH text taken 1", "BRPOPLPUSH text text 1"),
        ("RPOPLPUSH none text", "RPOPLPUSH none none"),
    ] {
        assert_eq!(rig.connect().ask(command, 1), rig.node.port.ask(same_slot));
    }
    assert_eq!(rig.settled(), UNMOVED);
}

#[test]
fn a_list_that_an_element_has_emptied_has_an_expiry_again_when_that_is_put_back() {
    let rig = Rig::new(LONG_TIMEOUT, |_, _| RUN.into());
    let port = &rig.node.port;
    port.ask("RPUSH jobs job;SET taken text");
    assert!(rig.connect().ask(MOVE, 1).starts_with("-WRONGTYPE"));
    assert_eq!(port.ask("TTL jobs"), ":-1");
    port.ask("EXPIRE jobs 9000");
    assert!(rig.connect().ask(MOVE, 1).starts_with("-WRONGTYPE"));
    let left: i64 = port.ask("TTL jobs")[1..].parse().unwrap();
    assert!((8000..=9000).contains(&left), "{left}");
}

#[test]
fn an_element_that_is_put_back_leaves_a_newer_lists_expiry_alone() {
    let gate = Gate::default();
    let at_node = gate.clone();
    let rig = Rig::new(LONG_TIMEOUT, move |request, _| {
        if request.contains(PUSH) {
            at_node.pass();
        }
        RUN.into()
    });
    let (port, mut worker) = (&rig.node.port, rig.connect());
    port.ask("RPUSH jobs job;EXPIRE jobs 9000;SET taken text");
    worker.ask(MOVE, 0);
    gate.await_arrival();
    port.ask("RPUSH jobs next");
    gate.open();
    assert!(worker.ask("", 1).starts_with("-WRONGTYPE"));
    port.ask("DEL taken");
    assert_eq!([rig.settled(), port.ask("TTL jobs")], [UNMOVED, ":-1"]);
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
    eventually(|| rig.count("LLEN") > 0);
    sleep(Duration::from_millis(300));
    worker.0.shutdown(std::net::Shutdown::Write).unwrap();
    // The proxy has then seen the close.
    for _ in 0..3 {
        other.ask("PING", 1);
    }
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
fn nor_one_whose_move_is_held_up_at_a_later_step_or_does_not_block() {
    let cases = [MOVE, BLOCKING_MOVE].map(|it| ["LLEN", EXPECT, TAKE].map(|step| (it, step)));
    for_each(cases.concat(), |(command, stalled)| {
        assert_no_later_job_is_taken(command, stalled)
    });
}
