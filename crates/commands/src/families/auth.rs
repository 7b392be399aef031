//! `AUTH`, and the check that every request passes.

use super::transactions;
use crate::guesses::{Attempt, Guesser, LoginWait, NOT_CHECKED};
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, error, error_from, refused};
use crate::request::Request;
use scatterback_protocol::Slot;
use scatterback_spec::Command;
use scatterback_spec::role_of;

/// Until it has authenticated, a connection is closed for a larger request, or for more requests
/// than this. So an unauthenticated client can make a node hold next to nothing.
pub const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
pub const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;

pub const NOT_AUTHENTICATED: Stop = refused("NOAUTH Authentication required.");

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
    if guesses.are_many_from(guesser, now) && session.login_wait != LoginWait::Over {
        request.session.login_wait = role.map_or(LoginWait::Wrong, |_| LoginWait::Right);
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
    match (request.session.role, command.role_needed(request.args)) {
        (Some(role), Some(needed)) if role < needed => {
            transactions::spoil(request.session);
            let (role, name) = (role.name(), command.name());
            let text = format!(
                "NOPERM a {role} user has no permissions to run this '{}' command",
                name.as_str()
            );
            Err(Stop::Refused(text.into()))
        }
        (None, Some(_)) => Err(NOT_AUTHENTICATED),
        _ => Ok(()),
    }
}
