//! Keeps a crowd of direct clients with timeouts from stopping a node (rule: overload-drops-the-given-up).
//!
//! In a line that is longer than their timeout, each request would run only after its client had gone. So such a request
//! is dropped, and while that happens the newest go first. Patient clients keep their order. See `journal/overload.md`.

use crate::connection::Connection;
use crate::scheduler::Scheduler;
use scatterback_commands::session::Stage;
use scatterback_keyspace::outcome::Cause;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::door::SHOWS_A_WAIT;
use std::time::Duration;

/// Fewer requests than this cannot keep others waiting for long.
const CROWD: usize = 64;
/// For so long after a client has given up, the newest go first.
const HURRY: Duration = Duration::from_secs(1);

/// The client has just been seen to have hung up. Returns whether its connection is to end with its input unrun.
pub fn sheds(connection: &Connection, scheduler: &mut Scheduler, now: Time) -> bool {
    let Connection {
        session,
        door,
        input,
        output,
        ..
    } = connection;
    let (client, front) = (session.origin.client, &session.front);
    let has_given_up = door.visitor.has_given_up() && !door.visitor.still_reads()
        || Mutant::WaitLastsUntilNoticed.is_on()
            && door.visitor.last_dates().date + SHOWS_A_WAIT <= now;
    let has_begun = front.job.is_some()
        || front.trade.is_some()
        || front.wait.is_some()
        || !matches!(front.stage, Stage::Fresh);
    // A loader's earlier commands have replies, and a proxy decides for its own clients.
    let is_lone =
        output.is_empty() && !input.is_empty() && !input.exceeds_window() && !session.is_ordered;
    // Whatever else holds a request up is a fault, or another client, and passes.
    let awaits_turn = match scheduler.cause_of(client) {
        Some(cause) => matches!(cause, Cause::Backlog | Cause::Cleaner),
        None => scheduler.line.contains(client),
    };
    let is_crowded = scheduler.line.len() + scheduler.held_count() >= CROWD;
    let sheds = has_given_up && !has_begun && is_lone && awaits_turn && is_crowded;
    if sheds {
        scheduler.hurry_until = now + HURRY;
    }
    sheds
}
