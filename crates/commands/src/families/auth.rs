//! `AUTH`, and the check that every request passes.

use super::transactions;
use crate::arguments::excerpt;
use crate::definitions::require_current;
use crate::guesses::{Attempt, Guesser, NOT_CHECKED};
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, error, error_from, refused};
use crate::request::Request;
use crate::session::Stage;
use crate::users::{guard, is_fixed};
use scatterback_protocol::Slot;
use scatterback_spec::Command;
use scatterback_spec::rights::{DEFAULT_USER, Denial, Reason};
use scatterback_spec::{NO_PASSWORD, PasswordHash, Role, WRONG_PASSWORD, role_of};

/// Until it has authenticated, a connection is closed for a larger request, or for more requests
/// than this. So an unauthenticated client can make a node hold next to nothing.
pub const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
pub const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;

pub fn auth(request: &mut Request) -> Outcome {
    match request.args[1..] {
        [_] if request.shared.config.users.is_empty() => return Err(error(NO_PASSWORD)),
        [password] => log_in(request, b"default", password)?,
        [name, password] => log_in(request, name, password)?,
        _ => return Err(SYNTAX),
    }
    request.reply.ok();
    Ok(())
}

/// A failure leaves the connection as it was.
pub fn log_in(request: &mut Request, name: &[u8], password: &[u8]) -> Outcome {
    let (file, users, now) = (
        &request.shared.config.users,
        &request.shared.users,
        request.clock.now,
    );
    let is_stored = !is_fixed(file, name);
    let (role, login) = match role_of(file, name, password) {
        _ if is_stored && !users.are_known() => {
            return Err(refused(
                "LOADING this node has yet to learn the cluster's users",
            ));
        }
        _ if is_stored && file.is_empty() && !users.have_rules() => return Err(error(NO_PASSWORD)),
        Some(role) => (Some(role), users.narrowing(name, role)),
        None if file.is_empty() && name == DEFAULT_USER.as_bytes() => (Some(Role::Admin), None),
        None => {
            let login = users.log_in(file, name, PasswordHash::of(password));
            (login.as_ref().map(|_| Role::Admin), login)
        }
    };
    let session = &mut *request.session;
    let guesser = Guesser {
        ip: session.origin.addr.map(|it| it.ip()),
        is_logged_in: session.role.is_some(),
    };
    if request.shared.guesses.are_many_from(guesser, now)
        && !matches!(session.front.stage, Stage::LoginIsDue)
    {
        let is_right = role.is_some();
        session.front.stage = Stage::LoggingIn { is_right };
        return Err(Stop::Held(Slot::default(), Cause::Guessing));
    }
    // A node that was declared dead may have old passwords (rule: revocations-hold).
    if is_stored && users.have_rules() {
        session.front.stage = Stage::LoginIsDue;
        require_current(request)?;
    }
    let guesses = &mut request.shared.guesses;
    let attempt = (request.session.user.as_deref())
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
        (None, _) => {
            guesses.note(guesser, name, &request.shared.config.users, now);
            // A name that is no user's may be a misplaced password.
            let is_user = !is_stored || request.shared.users.find(name).is_some();
            let name = if is_user {
                excerpt(name).into()
            } else {
                "(unknown)".into()
            };
            let denial = Denial {
                reason: Reason::Auth,
                object: "AUTH".into(),
            };
            guard::log(request, denial, "toplevel", name);
            return Err(error(WRONG_PASSWORD));
        }
        (Some(_), Some(attempt)) => guesses.note_right(attempt),
        (Some(_), None) => {}
    }
    (request.session.role, request.session.login) = (role, login);
    request.session.user = Some(Box::new(name.into()));
    Ok(())
}

pub fn permit(request: &mut Request, command: &Command) -> Outcome {
    let permitted = command.permit(request.args, request.session.role);
    permitted
        .map_err(Stop::Refused)
        .inspect_err(|_| transactions::spoil(request.session))
}
