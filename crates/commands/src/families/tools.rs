//! What health checks, exporters and desktop clients ask when they connect, about things that only Redis has.

use crate::arguments::{Keyword, help};
use crate::outcome::Outcome;
use scatterback_datatypes::Call;

/// Every node is a master, and its backups are no replicas that a client could use.
pub fn role(call: &mut Call) -> Outcome {
    call.reply.array(3);
    call.reply.bulk("master");
    call.reply.integer(0);
    call.reply.array(0);
    Ok(())
}

/// Every write that has been answered is saved.
pub fn lastsave(call: &mut Call) -> Outcome {
    let date_ms = call.keys.calendar.date_ms(call.keys.rough_ms());
    call.reply.integer(date_ms / 1000);
    Ok(())
}

pub fn module(call: &mut Call) -> Outcome {
    match Keyword::new(call.args[1]).as_str() {
        "list" => call.reply.array(0),
        _ => return help(call.args, call.reply),
    }
    Ok(())
}

/// As Redis answers while its latency monitor and its tracking of latencies are off. The metrics have ours.
pub fn latency(call: &mut Call) -> Outcome {
    match Keyword::new(call.args[1]).as_str() {
        "latest" | "history" => call.reply.array(0),
        "histogram" => call.reply.map(0),
        "reset" => call.reply.integer(0),
        _ => return help(call.args, call.reply),
    }
    Ok(())
}
