//! Functions at one node. The simulator has their way through a cluster.

use crate::expensive::processor_time;
use crate::rig::{Rig, START_MS, encode};
use scatterback_protocol::definitions::{Definitions, Receipt};
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Function, Library};
use scatterback_protocol::map::MapChange;
use std::time::Duration;

fn code_of(body: &str) -> String {
    format!("#!lua name=it\nserver.register_function('f', function(keys) {body} end)")
}

/// The map has a function `f` with this body.
fn with_function(body: &str) -> Rig {
    let function = Function {
        name: "f".into(),
        description: None,
        flags: Vec::new(),
    };
    let library = Library {
        name: "it".into(),
        code: code_of(body).into(),
        functions: vec![function],
    };
    let functions = Definitions {
        revision: 1,
        libraries: vec![library],
        ..Definitions::default()
    };
    let mut rig = Rig::new();
    (rig.host.map.as_mut().unwrap()).apply(MapChange::Definitions(functions));
    rig
}

fn load(rig: &mut Rig, code: &str) -> String {
    rig.send_bytes(0, &encode(&["FUNCTION", "LOAD", code]));
    rig.read(0)
}

#[test]
fn a_long_function_runs_as_a_job_and_once_across_a_recovery() {
    let mut rig = with_function("for i = 1, 2e6 do end return server.call('INCR', keys[1])");
    for _ in 0..2 {
        assert_eq!(
            rig.ask(&format!("ONCE me 1 0 {START_MS} FCALL f 1 {{t}}n")),
            ":1"
        );
        rig.recover();
    }
    assert_eq!(rig.ask("SCRIPT FLUSH; FCALL f 1 {t}n"), "+OK :2");
}

#[test]
fn a_load_that_no_coordinator_answers_is_in_doubt_and_not_refused() {
    let mut rig = Rig::new();
    assert_eq!(load(&mut rig, &code_of("")), "");
    rig.wait_ms(3000);
    assert!(rig.read(0).starts_with("-INDOUBT"));
}

#[test]
fn no_library_holds_up_the_node_that_loads_it() {
    let filled = |start: &str, part: &str, end: &str| {
        format!(
            "{start}{}{end}",
            part.repeat((FUNCTIONS_BYTES_MAX - 100) / part.len())
        )
    };
    for body in [
        "while true do end".into(),
        "local s = 'x' while true do s = s .. s end".into(),
        "for i = 1, 1e9 do server.register_function('f' .. i, function() end) end".into(),
        "server.call('SET', 'a', 1)".into(),
        filled("local a ", "a = 1 ", ""),
        filled("local a if a ", "or a ", "then end"),
        filled("local a = {", "function() end,", "}"),
        " ".repeat(10 << 20),
    ] {
        let (rig, began) = (&mut Rig::new(), processor_time());
        let reply = load(rig, &format!("#!lua name=it\n{body}"));
        assert!(reply.starts_with("-ERR"), "{body:.40} got {reply}");
        assert!(
            processor_time() - began < Duration::from_millis(250),
            "{body:.40}"
        );
    }
}

#[test]
fn no_receipt_lies_where_the_code_of_a_function_has_put_it() {
    let mut rig = with_function("return server.call('INCR', 'n')");
    let refusal = format!("-{}", scatterback_commands::UNREPEATABLE);
    let once = format!("ONCE me 1 0 {START_MS}");
    assert_eq!(rig.ask(&format!("{once} FCALL f 0")), refusal);
    assert!((rig.ask(&format!("MULTI; FCALL f 0; {once} EXEC"))).ends_with(&refusal));
    assert_eq!(rig.ask(&format!("FCALL f 0; {once} FCALL f 1 n")), ":1 :2");
    // The code that an earlier attempt has run may be gone.
    assert_eq!(rig.ask(&format!("{once} FCALL gone 0")), refusal);
}

/// On the other refusal, a proxy or Rust client of release 0.4.0 would go on without `ONCE`.
#[test]
fn our_own_clients_are_told_to_send_a_call_without_keys_across_slots() {
    let mut rig = with_function("return server.call('INCR', 'n')");
    let call = format!("CLIENT NO-HOLD ON; ONCE me 1 0 {START_MS} FCALL f 0; EXISTS n");
    let refusal = scatterback_protocol::trade::OTHER_SLOT;
    assert_eq!(rig.ask(&call), format!("+OK -{refusal} :0"));
}

#[test]
fn an_attempt_whose_receipt_may_have_been_dropped_is_in_doubt() {
    let mut rig = Rig::new();
    for id in 1..=2000 {
        let receipt = Receipt {
            id,
            error: None,
            count: None,
        };
        (rig.host.map.as_mut().unwrap()).apply(MapChange::DefinitionsKept(receipt));
    }
    assert!((rig.ask("FUNCTION ATREVISION 0 ID 1 FLUSH")).starts_with("-INDOUBT"));
    assert_eq!(
        rig.ask("FUNCTION ATREVISION 1500 ID 0 FLUSH"),
        "-REVISION 2000"
    );
}

#[test]
fn a_change_whose_time_runs_out_behind_another_is_in_doubt_and_not_refused() {
    let mut rig = Rig::new();
    rig.send_bytes(0, &encode(&["FUNCTION", "FLUSH"]).repeat(2));
    (0..40).for_each(|_| rig.wait_ms(100));
    let replies = rig.read(0);
    assert_eq!(replies.matches("-INDOUBT").count(), 2, "{replies}");
}
