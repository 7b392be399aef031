//! Users' rules at one node. The simulator has their way through a cluster.

use crate::rig::{Rig, START_MS, encode};
use scatterback_protocol::definitions::{Definitions, UserRecord};
use scatterback_protocol::machine::{ClientId, ClientPort, Outbox};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::{FeatureLevel, Slot};
use scatterback_spec::rights::Rights;
use scatterback_spec::{Command, Keys};

const NO_KEY: &str = "-NOPERM No permissions to access a key";

/// The next revision has only the user "ann", or with no rules nobody.
fn define(rig: &mut Rig, rules: &str) {
    let words = Vec::from_iter(rules.split(' ').map(str::as_bytes));
    let record = UserRecord {
        last_change: 0,
        rules: Rights::new("ann").with(&words).unwrap().rules(true).into(),
    };
    let map = rig.host.map.as_mut().unwrap();
    map.apply(MapChange::Definitions(Definitions {
        revision: map.definitions.revision + 1,
        users: (!rules.is_empty())
            .then(|| ("ann".into(), record))
            .into_iter()
            .collect(),
        ..Definitions::default()
    }));
    rig.serve();
}

/// Client 0 is "ann", and the others may do everything.
fn with_ann(rules: &str) -> Rig {
    let mut rig = Rig::new();
    (rig.host.map.as_mut().unwrap()).apply(MapChange::FeatureLevel(FeatureLevel::BACKENDS));
    define(&mut rig, &format!("on >pw {rules}"));
    assert_eq!(rig.ask("AUTH ann pw"), "+OK");
    rig
}

fn as_admin(rig: &mut Rig, commands: &str) -> String {
    rig.send(1, commands);
    rig.save();
    rig.read(1)
}

#[test]
fn no_command_on_keys_runs_on_another_teams() {
    let mut rig = with_ann("~own* +@all");
    let mut refused = 0;
    for command in Command::all().filter(|it| !matches!(it.keys, Keys::None | Keys::Wrapped)) {
        let (name, count) = (command.name(), usize::from(command.arity.unsigned_abs()));
        let mut words = vec!["1"; count + usize::from(command.arity < 0)];
        words[0] = name.as_str();
        let args = Vec::from_iter(words.iter().map(|it| it.as_bytes()));
        let is_about_names = ["clusterscan", "sunsubscribe"].contains(&words[0]);
        if Command::find(&args).is_ok()
            && command.keys_in(&args).next().is_some()
            && !is_about_names
        {
            assert!(
                rig.ask(&words.join(" ")).starts_with("-NOPERM"),
                "{words:?}"
            );
            refused += 1;
        }
    }
    assert!(refused > 170, "{refused}");
}

#[test]
fn no_wrapper_gets_past_the_rules() {
    let mut rig = with_ann("~own* &own* +@all");
    let once = format!("ONCE me 1 0 {START_MS}");
    for greeting in ["PING", "CLIENT NO-HOLD ON"] {
        rig.ask(greeting);
        for command in [
            format!("{once} GET other"),
            format!("{once} ACROSS 0 CALL MGET own other"),
            "ACROSS 0 EXEC 2 GET own 2 GET other".into(),
            "ACROSS 0 WATCHED other 0 EXEC 2 GET own".into(),
            "ACROSS 0 PACKED \"$4\\r\\nCALL\\r\\n$3\\r\\nGET\\r\\n$5\\r\\nother\\r\\n\"".into(),
            "ACROSS 0 GLANCE MGET own other".into(),
            "ACROSS 0 WATCH other".into(),
            "INSLOTS 0 16383 FLUSHALL".into(),
            "CAPTURE own 0 RAW".into(),
            "CLIENT FORESEE GET other".into(),
            "CLIENT BELL ON other".into(),
            "CLIENT CLAIM ON other".into(),
            "SLOWLOG GET".into(),
            "COPY other own".into(),
            "SORT own STORE other".into(),
            "LLEN other".into(),
            "BLMOVE other other LEFT LEFT 0".into(),
            "XREVRANGE other + -".into(),
        ] {
            assert_eq!(rig.ask(&command), NO_KEY, "{command}");
        }
        assert!(
            rig.ask("SORT own GET other*")
                .starts_with("-ERR GET option of SORT denied")
        );
        assert!(
            rig.ask("CLIENT SHARE NEW channel other 1 1 1")
                .starts_with("-NOPERM")
        );
    }
    define(&mut rig, "on >pw +@all -config|set -acl|setuser");
    for command in [
        "CONFIG ATREVISION 2 ID 1 SET acllog-max-len 1",
        "ACL ATREVISION 2 SETUSER ann ~*",
    ] {
        assert!(rig.ask(command).starts_with("-NOPERM"), "{command}");
    }
}

#[test]
fn reading_and_writing_are_granted_apart_and_by_selectors() {
    let mut rig = with_ann("%R~{k}in %W~{k}out +@all (~{k}own +get)");
    as_admin(&mut rig, "SET {k}in 1");
    assert_eq!(
        rig.ask("GET {k}in;COPY {k}in {k}out;EXISTS {k}out;GET {k}own"),
        "$1 1 :1 :1 $-1"
    );
    for command in [
        "SET {k}in 2",
        "GET {k}out",
        "SET {k}out 2 GET",
        "INCR {k}out",
        "DEL {k}own",
        "MGET {k}in {k}own",
    ] {
        assert_eq!(rig.ask(command), NO_KEY, "{command}");
    }
}

#[test]
fn a_script_has_its_users_rights_also_as_a_job() {
    let mut rig = with_ann("~{k}own +@all");
    as_admin(&mut rig, "SET {k}other secret");
    for rounds in [1, 3_000_000] {
        let script = format!("for i = 1, {rounds} do end return redis.call('GET', '{{k}}other')");
        let reply = rig.ask_patiently(&format!("EVAL \"{script}\" 1 {{k}}own"));
        assert!(
            reply.starts_with("-ERR ACL failure in script: No permissions to access a key"),
            "{reply}"
        );
    }
    let script = "return {redis.acl_check_cmd('GET', '{k}own'), redis.acl_check_cmd('GET', 'x')}";
    assert_eq!(rig.ask(&format!("EVAL \"{script}\" 0")), "*2 :1 $-1");
    let log = as_admin(&mut rig, "ACL LOG");
    assert!(
        log.contains("count :2 $6 reason $3 key $7 context $3 lua $6 object $8 {k}other"),
        "{log}"
    );
}

#[test]
fn scans_show_only_the_users_keys() {
    let mut rig = with_ann("~{k}own +@all");
    as_admin(&mut rig, "MSET {k}own 1 {k}a 1 {k}b 1 {k}c 1");
    let in_slot = format!("CLUSTER GETKEYSINSLOT {} 9", Slot::of(b"k"));
    for command in ["KEYS *", "SCAN 0 COUNT 100", "RANDOMKEY", &in_slot] {
        let reply = rig.ask_patiently(command);
        assert!(
            reply.ends_with("{k}own") && reply.matches("{k}").count() == 1,
            "{command}: {reply}"
        );
    }
}

#[test]
fn what_is_queued_blocked_or_running_loses_the_right_too() {
    let mut rig = with_ann("~* +@all");
    assert_eq!(rig.ask("MULTI;SET k 1"), "+OK +QUEUED");
    define(&mut rig, "on >pw ~list +@all");
    assert_eq!(rig.ask("EXEC;PING"), format!("{NO_KEY} +PONG"));

    assert_eq!(rig.ask("BLPOP list 0"), "");
    define(&mut rig, "on >pw ~k +@all");
    assert_eq!(as_admin(&mut rig, "LPUSH list 1;LLEN list"), ":1 :1");
    assert_eq!(rig.read(0), NO_KEY);

    let script = "for i = 1, 30000000 do end redis.call('SET', 'k', 1)";
    (rig.clients).receive(ClientId(0), &encode(&["EVAL", script, "1", "k"]));
    rig.turn();
    assert_eq!(rig.clients.stats().jobs, 1);
    define(&mut rig, "on >pw +@all");
    rig.wait_ms(2000);
    assert!(rig.is_closed(0));
    assert_eq!(as_admin(&mut rig, "EXISTS k"), ":0");
}

#[test]
fn a_connection_lasts_as_long_as_its_login_would_be_accepted() {
    for (rules, stays) in [
        ("on >pw >other", true),
        ("on nopass", true),
        ("on >other", false),
        ("off >pw", false),
        ("", false),
    ] {
        let mut rig = with_ann("+@all");
        define(&mut rig, rules);
        assert_eq!(!rig.is_closed(0), stays, "{rules}");
        assert!(!rig.is_closed(1));
    }
}

#[test]
fn a_held_change_is_not_proposed_again_once_its_user_has_lost_the_right() {
    let proposals = |rig: &mut Rig| {
        let (mut out, node) = (Outbox::default(), crate::rig::addr(1));
        let map = rig.host.map.as_ref().unwrap();
        (rig.clients.definitions()).send(rig.clock.now, map, (node, &[node]), &mut out);
        out.messages.len()
    };
    let mut rig = with_ann("+@all");
    assert_eq!(rig.ask("ACL SETUSER eve on nopass +@all"), "");
    assert_eq!(proposals(&mut rig), 1);
    define(&mut rig, "on >pw +get");
    rig.wait_ms(200);
    assert_eq!(proposals(&mut rig), 0);
    assert!(rig.read(0).starts_with("-INDOUBT"));
}

#[test]
fn a_subscription_lasts_as_long_as_its_command_would_be_allowed() {
    for verb in ["subscribe", "psubscribe", "ssubscribe"] {
        let mut rig = with_ann("~* &* +@all");
        rig.ask(&format!("{verb} news"));
        define(&mut rig, &format!("on >pw &news +{verb}"));
        assert!(!rig.is_closed(0), "{verb}");
        define(&mut rig, &format!("on >pw ~* &* +@all -{verb}"));
        assert!(rig.is_closed(0), "{verb}");
    }
}

#[test]
fn a_subscriber_is_told_only_of_its_own_keys() {
    let mut rig = with_ann("~own:* &* +@all");
    rig.ask("PSUBSCRIBE *");
    for key in ["other:1", "own:1"] {
        as_admin(
            &mut rig,
            &format!("PUBLISH __keyspace@0__:{key} set;PUBLISH __keyevent@0__:set {key}"),
        );
    }
    let heard = rig.read(0);
    assert!(
        heard.matches("own:1").count() == 2 && !heard.contains("other"),
        "{heard}"
    );
}

#[test]
fn a_cache_is_told_of_no_other_teams_keys() {
    let mut rig = with_ann("~own* +@all");
    assert!(rig.ask("CLIENT TRACK other").starts_with("-TRYAGAIN"));
    rig.ask("CLIENT TRACKING OFF;HELLO 3;CLIENT TRACKING ON BCAST");
    as_admin(&mut rig, "SET other 1;SET own 1");
    assert_eq!(rig.read(0), ">2 $10 invalidate *1 $3 own");
}
