//! Requests that take effect later than they have read the time.

use crate::jobs::{self, eval, finish_jobs};
use crate::rig::{Rig, START_MS};
use scatterback_commands::Writes;
use scatterback_probes::Mutant;

const HOUR_MS: u64 = 3_600_000;

fn learn_the_time(rig: &mut Rig) {
    rig.wait_ms(1);
    rig.clock.wall_ms = START_MS;
    rig.host.knows_time_since = Some(rig.clock.now);
    for _ in 0..100 {
        rig.save();
        rig.wait_ms(1);
    }
}

#[test]
fn a_trade_expires_nothing_by_a_time_that_is_in_doubt() {
    let rig = &mut Rig::new();
    rig.ask("SET a 1 EX 1800;SET b 2 EX 1800");
    (rig.host.knows_time_since, rig.clock.wall_ms) = (None, START_MS + HOUR_MS);
    rig.send(1, "ACROSS 0 CALL MGET a b");
    assert!(rig.read(1).contains("does not know the time"));
    learn_the_time(rig);
    assert_eq!(rig.ask("GET a;GET b"), "$1 1 $1 2");
}

/// The node's clocks have stood still, and it learns of that while the trade's promises are being saved.
#[test]
fn a_trade_runs_again_if_its_time_has_been_doubted_since() {
    let mut rig = Rig::new();
    rig.clock.wall_ms -= HOUR_MS;
    rig.send(1, "ACROSS 0 CALL MSETEX 2 a 1 b 2 EX 1800");
    learn_the_time(&mut rig);
    assert_eq!(rig.read(1), ":1");
    assert_eq!(rig.ask("TTL a;TTL b"), ":1800 :1800");
}

#[test]
fn a_job_revives_nothing_that_has_expired_while_writes_were_refused() {
    jobs::catching(&[Mutant::JobIgnoresWatermark], || {
        for (write, renewal, read) in [
            ("SET {t} 1 PX 5", "'EXPIRE', '{t}', 600", "GET {t}"),
            (
                "HSET {t} a 1;HSETEX {t} PX 5 FIELDS 1 b 2",
                "'HEXPIRE', '{t}', 600, 'FIELDS', 1, 'b'",
                "HGET {t} b",
            ),
        ] {
            for script in ["redis.call(RENEWAL) SPIN", "SPIN redis.call(RENEWAL)"] {
                let rig = &mut jobs::rig();
                rig.ask(write);
                eval(rig, 1, &script.replace("RENEWAL", renewal));
                rig.host.writes = Writes::Refused("too few machines");
                rig.wait_ms(6);
                rig.host.map.as_mut().unwrap().expiry_watermark_ms = rig.clock.wall_ms;
                assert_eq!([rig.ask(read), rig.read(1)], ["$-1", ""]);
                rig.host.writes = Writes::Open;
                finish_jobs(rig);
                assert_eq!([rig.ask(read), rig.read(1)], ["$-1"; 2], "{script}");
            }
        }
    });
}
