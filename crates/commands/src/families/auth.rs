//! `AUTH`, and the check that every request passes.

use super::transactions;
use crate::guesses::{Attempt, Guesser, NOT_CHECKED};
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, error, error_from};
use crate::request::Request;
use crate::session::Stage;
use scatterback_protocol::Slot;
use scatterback_spec::Command;
use scatterback_spec::role_of;

/// Until it has authenticated, a connection is closed for a larger request, or for more requests
/// than this. So an unauthenticated client can make a node hold next to nothing.
pub const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
pub const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;

pub fn auth(request: &mut Request) -> Outcome {
    match request.args[1..] {
        [password] => log_in(request, b"default", password)?,
        [name, password] => log_in(request, name, password)?,
        _ => return Err(SYNTAX),
    }
    request.reply.ok();
    Ok(())
}

/// A failure leaves the connection as it was.
pub fn log_in(request: &mut Request, name: &[u8], password: &[u8]) -> Outcome {
    let users = &request.shared.config.users;
    if users.is_empty() {
        return Err(error(
            "ERR AUTH called without any password configured: this node has no users",
        ));
    }
    let (session, guesses, now) = (
        &request.session,
        &mut request.shared.guesses,
        request.clock.now,
    );
    let guesser = Guesser {
        ip: session.origin.addr.map(|it| it.ip()),
        is_logged_in: session.role.is_some(),
    };
    let role = role_of(users, name, password);
    if guesses.are_many_from(guesser, now) && !matches!(session.front.stage, Stage::LoginIsDue) {
        let is_right = role.is_some();
        request.session.front.stage = Stage::LoggingIn { is_right };
        return Err(Stop::Held(Slot::default(), Cause::Guessing));
    }
    let attempt = session
        .user
        .as_deref()
        .filter(|_| guesser.is_logged_in)
        .map(|by| Attempt {
            from: guesser,
            by,
            name,
            password,
        });
    if attempt.is_some_and(|it| !guesses.allow(it, now)) {
        return Err(error_from(format!("TRYAGAIN {NOT_CHECKED}")));
    }
    match (role, attempt) {
        (None, _) => guesses.note(guesser, name, users, now),
        (Some(_), Some(attempt)) => guesses.note_right(attempt),
        (Some(_), None) => {}
    }
    request.session.role = Some(role.ok_or(error("WRONGPASS invalid username-password pair"))?);
    request.session.user = Some(Box::new(name.into()));
    Ok(())
}

pub fn permit(request: &mut Request, command: &Command) -> Outcome {
    let permitted = command.permit(request.args, request.session.role);
    permitted
        .map_err(Stop::Refused)
        .inspect_err(|_| transactions::spoil(request.session))
}
