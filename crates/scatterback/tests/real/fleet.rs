//! The script `fleet`, with stand-ins for the programs that it calls, and for time.

use std::fs;
use std::process::Command;

/// It ends the script after a minute.
const SLEEP: &str = "now=$(($(cat now) + $1)); echo $now >now; [ $now -lt 60 ]";
const SSH: &str = "cp now stopped";
/// A coordinator that was stopped never returns, but is listed for a heartbeat of 9 s.
const STATUS: &str = r#"
third=,null
[ -e stopped ] && [ $(($(cat now) - $(cat stopped))) -gt 9 ] && third=
echo '{"failure_timeout": TIMEOUT, "slots_moving": 0, "recoveries": [], "nodes": [],
    "store": {"members": [{"state": "Leader", "alarm": ALARM}]}, "racks": {"coordinators": [null,null'$third']}}'"#;

#[test]
fn a_roll_stands_still_behind_a_coordinator_whose_death_is_slow_to_show() {
    assert_eq!(restarts("roll-control", "null"), 1);
}

#[test]
fn a_roll_stands_still_while_the_store_refuses_writes() {
    assert_eq!(restarts("roll-hosts a", "null"), 1);
    assert_eq!(restarts("roll-hosts a", "\"NoSpace\""), 0);
}

fn restarts(command: &str, alarm: &str) -> usize {
    let dir = tempfile::tempdir().unwrap();
    let timeout = serde_json::to_string(&std::time::Duration::from_secs(4)).unwrap();
    fs::create_dir(dir.path().join("lists")).unwrap();
    for (name, text) in [
        ("fleet", include_str!("../../../../deploy/fleet")),
        ("lists/coordinators", "a\nb\nc\n"),
        ("now", "0"),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    let status = STATUS.replace("TIMEOUT", &timeout).replace("ALARM", alarm);
    let script = format!(
        "sleep() {{ {SLEEP}; }}; ssh() {{ {SSH}; }}; scatterback() {{ {status}; }}
        export -f sleep ssh scatterback; bash fleet {command}"
    );
    let mut bash = Command::new("bash");
    let output = bash
        .args(["-c", &script])
        .current_dir(&dir)
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    text.matches("Restarting").count()
}
