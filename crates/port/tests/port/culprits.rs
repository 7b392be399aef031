//! Hot and large keys.

use crate::rig::{Rig, START_MS};
use scatterback_protocol::culprits::Culprit;

/// The port asks for no turns for this.
fn pass(rig: &mut Rig, ms: u64) {
    rig.wait_ms(ms);
    rig.serve();
}

fn names(list: &[Culprit]) -> Vec<String> {
    Vec::from_iter(list.iter().map(|it| it.key.to_string()))
}

#[test]
fn keys_are_counted_within_what_a_proxy_puts_around_them_and_cool_down() {
    let rig = &mut Rig::new();
    rig.ask("SET cold 1");
    for number in 1..=2000 {
        let once = format!("ONCE me {number} {} {START_MS}", number - 1);
        rig.ask(&format!(
            "{once} INCR written; ACROSS 0 GLANCE MGET read other:{number}; GET read"
        ));
        rig.ask("OBJECT FREQ cold; MEMORY USAGE cold");
        pass(rig, 5);
    }
    pass(rig, 1000);
    let found = rig.clients.take_culprits().unwrap();
    assert_eq!(names(&found.hot_keys), ["read", "written"]);
    let count: u64 = rig.ask("OBJECT FREQ written")[1..].parse().unwrap();
    assert!((1500..2300).contains(&count), "{count}");
    assert_eq!(rig.ask("OBJECT FREQ cold; OBJECT FREQ absent"), ":1 $-1");
    (0..20).for_each(|_| pass(rig, 1000));
    assert!(rig.clients.take_culprits().unwrap().is_empty());
    pass(rig, 1000);
    assert_eq!(rig.clients.take_culprits(), None);
}

#[test]
fn large_keys_are_found_after_a_recovery_and_forgotten_once_they_are_deleted() {
    let rig = &mut Rig::new();
    let fields = String::from_iter((0..2000).map(|it| format!(" field:{it} value")));
    rig.ask_patiently(&format!("HSET \"<b>\\x1b\\n\"{fields}"));
    rig.ask(&format!("SET long {}; SET short 1", "v".repeat(9000)));
    let mut heir = Rig::new();
    std::mem::swap(&mut heir.host.log, &mut rig.host.log);
    let rig = &mut heir;
    (0..300).for_each(|_| pass(rig, 10));
    let found = rig.clients.take_culprits().unwrap().large_keys;
    assert_eq!(names(&found), ["<b>\\x1b\\n", "long"]);
    assert_eq!(
        rig.ask("MEMORY USAGE long"),
        format!(":{}", found[1].amount)
    );
    rig.ask("DEL long");
    pass(rig, 1000);
    assert_eq!(rig.clients.take_culprits().unwrap().large_keys.len(), 1);
}
