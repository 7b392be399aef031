//! `AUTH`, and the check that every request passes (rule: nodes-check-permissions).

use super::client::card::address;
use super::once::PREFIX_ARGS;
use super::transactions;
use crate::arguments::{Args, excerpt};
use crate::outcome::{Outcome, SYNTAX, Stop, error, refused};
use crate::request::Request;
use crate::table::{Command, Keys};
use crate::users::{DEFAULT_USER, Denial, Reason};
use scatterback_protocol::Addr;

/// Until it has authenticated, a connection is closed for a larger request, or for more requests
/// than this. So an unauthenticated client can make a node hold next to nothing.
pub const UNAUTHENTICATED_BYTES_MAX: usize = 4 << 10;
pub const UNAUTHENTICATED_REQUESTS_MAX: u8 = 16;
const CLIENT_INFO_BYTES_MAX: usize = 2 << 10;

pub const NOT_AUTHENTICATED: Stop = refused("NOAUTH Authentication required.");
pub const NO_PASSWORD: &str =
    "ERR AUTH called without any password configured for the default user";
/// Client libraries connect again after this error, and give up after `-WRONGPASS`.
pub const USERS_UNKNOWN: Stop = refused("LOADING this node does not know the cluster's users yet");

pub fn auth(request: &mut Request) -> Outcome {
    let users = &request.shared.users;
    match request.args[1..] {
        [_] if users.is_complete() && users.first_login().is_authenticated() => {
            return Err(error(NO_PASSWORD));
        }
        [password] => log_in(request, DEFAULT_USER.as_bytes(), password)?,
        [name, password] => log_in(request, name, password)?,
        _ => return Err(SYNTAX),
    }
    request.reply.ok();
    Ok(())
}

/// A failure leaves the connection as it was.
pub fn log_in(request: &mut Request, name: &[u8], password: &[u8]) -> Outcome {
    let users = &request.shared.users;
    request.tally.work += 256 * users.all().len();
    if let Some(login) = users.log_in(name, password) {
        request.session.login = login;
        return Ok(());
    } else if !users.is_complete() && !users.is_fixed(&excerpt(name)) {
        return Err(USERS_UNKNOWN);
    }
    let (reason, object) = (Reason::Auth, "AUTH".into());
    let what = (Denial { reason, object }, "toplevel", excerpt(name).into());
    let client = describe(request);
    (request.shared.denials).add(what, client, request.clock.wall_ms);
    Err(error(
        "WRONGPASS invalid username-password pair or user is disabled.",
    ))
}

/// Runs the request of a user who may not do everything. It is checked when it begins, and whenever it is woken
/// after it has blocked. In between it may have had an effect (rule: appended-is-never-refused).
pub fn run_if_permitted(request: &mut Request, command: &'static Command) -> Outcome {
    let session = &mut *request.session;
    if !session.login.is_authenticated() && !command.is_for_unauthenticated {
        return Err(NOT_AUTHENTICATED);
    }
    if session.began.is_none() {
        let has_changed = session.login.begin_request();
        if session.login.is_revoked() {
            session.quitting = true;
            return Err(NOT_AUTHENTICATED);
        }
        if let Some(transaction) = session
            .transaction
            .as_ref()
            .filter(|_| has_changed)
            .cloned()
        {
            let mut queued = transaction.commands(request.arena);
            // A denial spoils the transaction, which its `EXEC` then reports.
            let _ = queued.try_for_each(|(command, args)| permit(request, command, args));
        }
        permit(request, command, request.args).inspect_err(|_| {
            // What a proxy has wrapped is counted as itself.
            let wrapped = request
                .args
                .get(PREFIX_ARGS)
                .filter(|_| command.keys == Keys::Wrapped);
            request.tally.command = wrapped.and_then(|it| Command::named(it)).or(Some(command));
        })?;
    }
    request.shared.stats.denial = None;
    let outcome = request.run_permitted(command);
    if let Some(denial) = request.shared.stats.denial.take() {
        note(request, denial, "lua", None);
    }
    outcome
}

pub fn permit(request: &mut Request, command: &Command, args: Args) -> Outcome {
    let user = request.session.login.user_of_request();
    let verdict = match request.session.no_hold {
        true => user.check_carried(command, args),
        false => user.check(command, args),
    };
    let Err(denial) = verdict else { return Ok(()) };
    let error = denial.error(user);
    let context = request
        .session
        .transaction
        .as_ref()
        .map_or("toplevel", |_| "multi");
    note(request, denial, context, None);
    transactions::spoil(request.session);
    Err(Stop::Refused(error.into()))
}

/// `CLIENT ROLE`, by which a proxy learns what its client may do. It is the name of a role if that says it all.
/// Otherwise it is when the user was made, the revision of the definitions, and the rules.
pub fn role(request: &mut Request) -> Outcome {
    let (user, reply) = (request.session.login.user(), &mut *request.reply);
    match (user.role(), request.shared.users_revision) {
        (Some(role), _) => reply.bulk(role.name()),
        (None, None) if user.born.is_some() => return Err(USERS_UNKNOWN),
        (None, revision) => {
            reply.array(3);
            reply.integer(user.born.map_or(-1, |it| it as i64));
            reply.integer(revision.unwrap_or_default());
            reply.bulk(user.rules(false));
        }
    }
    Ok(())
}

/// `CLIENT DENIED reason context object client-info`, by which a proxy has its own refusals logged.
pub fn denied(request: &mut Request, [reason, context, object, client]: [&[u8]; 4]) -> Outcome {
    let reasons = [
        Reason::Command,
        Reason::Database,
        Reason::Key,
        Reason::Channel,
    ];
    let reason = (reasons
        .into_iter()
        .find(|it| it.name().as_bytes() == reason))
    .ok_or(SYNTAX)?;
    let context = if context == b"multi" {
        "multi"
    } else {
        "toplevel"
    };
    let client = String::from_utf8_lossy(&client[..client.len().min(CLIENT_INFO_BYTES_MAX)]);
    let object = excerpt(object).into();
    note(
        request,
        Denial { reason, object },
        context,
        Some(client.into()),
    );
    request.reply.ok();
    Ok(())
}

fn note(request: &mut Request, denial: Denial, context: &'static str, client: Option<String>) {
    let what = (denial, context, request.session.login.user().name.clone());
    let client = client.unwrap_or_else(|| describe(request));
    (request.shared.denials).add(what, client, request.clock.wall_ms);
}

fn describe(Request { session, tally, .. }: &Request) -> String {
    let name = tally.command.map(Command::name);
    let name = name.as_ref().map_or("", |it| it.as_str());
    client_info(
        session.id,
        session.origin.addr,
        &session.name,
        name.as_bytes(),
    )
}

/// What `ACL LOG` shows of the connection that has sent a `command`.
pub fn client_info(id: u64, addr: Option<Addr>, name: &[u8], command: &[u8]) -> String {
    let (name, command) = (excerpt(name), excerpt(command).to_lowercase());
    format!("id={id} addr={} name={name} cmd={command}", address(addr))
}
