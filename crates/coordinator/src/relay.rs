//! Passes the messages of a move between its two sides, when those cannot reach each other.
//!
//! The new owner sends its pulls here, and the source answers whoever has sent a pull. Each message
//! names the log or the assignment that it is for, so nothing has to be remembered.

use crate::store::State;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToMaster;

/// Drops a message that is not part of a move, or whose recipient is dead.
pub fn pass_on(message: ToMaster, state: &State, out: &mut Outbox) {
    let recipient = match &message {
        ToMaster::Pull(pull) => Some(pull.source),
        ToMaster::Found { ticket, .. } => Some(ticket.owner),
        ToMaster::MigrationChunk(chunk) => {
            let assignment = state.map.assignment_of(chunk.start.slot);
            (assignment.filter(|it| it.id == chunk.assignment)).map(|it| it.log)
        }
        _ => None,
    };
    if let Some(record) = recipient.and_then(|log| state.live_log(log)) {
        out.send(state.map.members[&record.node].profile.peer_addr, message);
    }
}
