//! `ONCE`, which makes a command safe to send again. How that works is in `receipts`.

use super::transactions;
use crate::arguments::parse_integer;
use crate::blocking::{self, Attempt};
use crate::jobs::{self, Task};
use crate::outcome::{Outcome, Stop, refused};
use crate::receipts::RequestId;
use crate::request::Request;
use crate::written::admission;
use scatterback_protocol::stamp::Stamp;
use scatterback_spec::Command;

/// How many arguments come before the wrapped command.
pub const PREFIX_ARGS: usize = scatterback_resp::shape::ONCE_PREFIX_ARGS;
pub const CLIENT_BYTES_MAX: usize = 64;
const NOT_NUMBERS: Stop = refused("ERR seq, acked and sent-ms must be whole numbers");
const NOT_WRAPPABLE: Stop = refused("ERR ONCE wraps only EXEC, or a command with keys");
const OUT_OF_TURN: Stop = refused("TRYAGAIN a write that this one follows may have been refused");

pub fn once(request: &mut Request) -> Outcome {
    run(request).inspect_err(|_| {
        let stamp = Some(&request.standing.stamp).filter(|_| request.standing.is_forwarded);
        (request.shared.written).note_refusal(request.session.id, stamp, request.clock.now)
    })
}

fn run(request: &mut Request) -> Outcome {
    let args = &request.args[PREFIX_ARGS..];
    let command = Command::find(args).inspect_err(|_| transactions::spoil(request.session))?;
    let name = command.name();
    let name = name.as_str();
    if name == "exec" {
        let id = parse_id(request)?;
        return transactions::execute(request, Some(id));
    }
    transactions::forbid_in_transaction(request)?;
    if name == "across" {
        let id = parse_id(request)?;
        return crate::trades::run(request, args, Some(id));
    }
    let (id, slot) = (parse_id(request)?, command.slot(args)?);
    // A script may name no key, and a command whose number of keys is malformed reports that
    // itself.
    let may_lack_keys = command.writes || command.keys.are_movable();
    if !command.fits_transaction() || slot.is_none() && !may_lack_keys {
        return Err(NOT_WRAPPABLE);
    }
    let id = Some(id);
    request.tally.command = Some(command);
    if command.may_block(args) {
        return blocking::run(request, command, args, slot, id);
    }
    jobs::perform(
        request,
        slot,
        id,
        Task::Command(command, args, Attempt::default()),
    )
}

/// A stamp that comes with the id takes the place of the node's own.
fn parse_id<'a>(request: &mut Request<'a>) -> Outcome<RequestId<'a>> {
    let number = |digits: &[u8]| {
        let number = parse_integer(digits).and_then(|number| u64::try_from(number).ok());
        number.ok_or(NOT_NUMBERS)
    };
    let (sent_ms, stamp) = Stamp::split(request.args[4]).ok_or(NOT_NUMBERS)?;
    let mut wounds_before = 0;
    if let Some(stamp) = stamp {
        admission::adopt(request, stamp)?;
        if let (count @ 1.., known_since) = request.shared.ledger.wounds
            && stamp.undated.is_none()
        {
            let timed = admission::timed(request);
            wounds_before = count * usize::from(known_since < timed.date.min(timed.sent_by()));
        }
        let (stamp, written) = (&request.standing.stamp, &request.shared.written);
        if written.is_out_of_turn(request.session.id, stamp) {
            return Err(OUT_OF_TURN);
        }
    }
    let (seq, acked) = (number(request.args[2])?, request.args[3]);
    let is_settling = acked.eq_ignore_ascii_case(b"settle");
    let id = RequestId {
        client: request.args[1],
        seq,
        acked: match acked {
            _ if is_settling => 0,
            // Only nodes that keep a script's slot repeatable know this word.
            _ if acked.eq_ignore_ascii_case(b"earlier") => seq.saturating_sub(1),
            _ => number(acked)?,
        },
        is_settling,
        wounds_before,
        sent_ms: number(sent_ms)?,
    };
    if !(1..=CLIENT_BYTES_MAX).contains(&id.client.len()) {
        return Err(refused("ERR a client's id must have 1 to 64 bytes"));
    }
    if id.acked >= id.seq {
        return Err(refused("ERR acked must be below seq"));
    }
    Ok(id)
}
