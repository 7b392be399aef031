//! Scripts that are proved to use only their declared keys (rule: confined-scripts-keep-to-their-keys).

use crate::giving_up::await_clients;
use crate::rig::{Layout, Request, Rig, await_that, sleep};
use crate::yielding::send_and_close;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

const APPEND: &str = "EVAL \"return redis.call('APPEND', KEYS[1], ARGV[1])\" 1";

pub fn rig(script: impl Fn(&Request) -> Option<String> + Send + Sync + 'static) -> Rig {
    let layout = Layout {
        masters: 1,
        is_real: true,
        confines_scripts: true,
        ..Layout::default()
    };
    Rig::start(layout, |_| {}, script)
}

/// What has `slow` in it is refused until the flag is set.
fn with_outage() -> (Rig, Arc<AtomicBool>) {
    let is_over = Arc::new(AtomicBool::new(false));
    let seen = is_over.clone();
    let refuse = move |it: &Request| {
        (it.command.contains("slow") && !seen.load(SeqCst)).then(|| "-TRYAGAIN later".into())
    };
    (rig(refuse), is_over)
}

#[test]
fn only_its_own_slot_waits_behind_a_confined_script() {
    let built = "EVAL \"return redis.call('APPEND', KEYS[1] .. '', ARGV[1])\" 1";
    let across = "EVAL \"return redis.call('APPEND', KEYS[2], ARGV[1])\" 2 c";
    for (script, is_confined) in [(APPEND, true), (across, true), (built, false)] {
        let (rig, is_over) = with_outage();
        let mut client = rig.connect();
        client.ask(&format!("{script} a slow;{APPEND} b 1;APPEND a !;GET a"), 0);
        sleep(Duration::from_millis(100));
        assert_eq!(rig.connect().ask("EXISTS b", 1) == ":1", is_confined);
        is_over.store(true, SeqCst);
        assert_eq!(client.read(4), ":4 :1 :5 $5 slow!");
    }
}

#[test]
fn scripts_and_writes_that_are_read_together_share_a_request_and_run_once() {
    let rig = rig(|it| {
        (it.command.ends_with("EXEC") && it.repeats == 0).then(|| (it.run(), it.hang_up()).1)?
    });
    let pipeline = format!("{APPEND} a 1;APPEND a 2;{APPEND} a 3;GET a");
    assert_eq!(rig.connect().ask(&pipeline, 4), ":1 :2 :3 $3 123");
    assert_eq!(rig.seen("APPEND").len(), 2);
}

#[test]
fn a_long_script_goes_as_text_only_to_a_node_that_lacks_it() {
    for (command, call, replies) in [
        ("EVALSHA", "'INCR', KEYS[1]", ":1 :2 :3 :4 :5 :6"),
        ("EVALSHA", "'INCR', KEYS[1] .. ''", ":1 :2 :3 :4 :5 :6"),
        ("EVALSHA_RO", "'EXISTS', KEYS[1]", ":0 :0 :0 :0 :0 :0"),
    ] {
        let rig = rig(|_| None);
        let text = format!("return redis.call({call}) --{}", "-".repeat(1000));
        let mut client = rig.connect();
        let name = client.ask(&format!("SCRIPT LOAD \"{text}\""), 1);
        assert_eq!(rig.nodes.port.ask("SCRIPT FLUSH"), "+OK");
        let pipeline = vec![format!("{command} {} 1 a", &name[4..]); 3].join(";");
        let got = [(); 2].map(|()| client.ask(&pipeline, 3));
        assert_eq!(got.join(" "), replies);
        let seen = rig.seen("EVAL");
        let texts = seen.iter().map(|it| it.command.matches(&text).count());
        assert_eq!(texts.sum::<usize>(), 1, "{call}");
    }
}

#[test]
fn a_later_write_waits_for_a_departed_clients_confined_script() {
    let (rig, is_over) = with_outage();
    send_and_close(rig.connect(), &format!("{APPEND} a slow"));
    rig.await_request("slow", 0);
    let mut client = rig.connect();
    client.ask("APPEND a !", 0);
    sleep(Duration::from_millis(300));
    is_over.store(true, SeqCst);
    assert_eq!(client.ask("GET a", 2), ":5 $5 slow!");
}

/// Its node would otherwise let it keep its keys for ever.
#[test]
fn the_node_is_told_when_a_long_one_is_given_up() {
    let rig = rig(|it| match (it.command.contains("endless"), it.repeats) {
        (true, 0) => Some(format!("-{}", scatterback_protocol::ALONE)),
        (true, _) => {
            use scatterback_proxy::kernel::Socket;
            await_that("it is not told", || it.socket.handle().has_hung_up());
            Some("-LATE 1 it was in another's way".into())
        }
        _ => None,
    });
    let mut client = rig.connect();
    client.ask(&format!("{APPEND} a endless"), 0);
    rig.await_request("endless", 1);
    sleep(Duration::from_millis(200));
    drop(client);
    assert_eq!(rig.connect().ask("APPEND a 1", 1), ":1");
    assert!(await_clients(&rig, 0, 2));
}
