//! Commands about the connection.

use super::{auth, transactions};
use crate::arguments::{Keyword, excerpt, integer, parse_integer};
use crate::outcome::{Outcome, SYNTAX, error, error_from, wrong_arity};
use crate::pubsub::Scope;
use crate::request::Request;
use crate::session::Session;
use crate::view::LOOKUP_WORK;
use scatterback_datatypes::Call;
use scatterback_protocol::COPIES;
use scatterback_spec::REDIS_VERSION;

const NAME_BYTES_MAX: usize = 256;

pub fn ping(call: &mut Call) -> Outcome {
    match call.args {
        [_] => call.reply.status("PONG"),
        [_, message] => call.reply.bulk(message),
        _ => return Err(wrong_arity("ping")),
    }
    Ok(())
}

pub fn echo(call: &mut Call) -> Outcome {
    call.reply.bulk(call.args[1]);
    Ok(())
}

/// For commands that clients send as a matter of course, and that change nothing here.
pub fn accept(call: &mut Call) -> Outcome {
    call.reply.ok();
    Ok(())
}

pub fn select(call: &mut Call) -> Outcome {
    if integer(call.args[1])? != 0 {
        return Err(error("ERR DB index is out of range"));
    }
    accept(call)
}

/// Every reply waits for the connection's writes to be saved, so this one has only to say on how
/// many backups.
pub fn wait(call: &mut Call) -> Outcome {
    check_waiting(&call.args[1..])?;
    call.reply.integer(copies(call));
    Ok(())
}

/// A master does not write its own log to its own disk.
pub fn waitaof(call: &mut Call) -> Outcome {
    check_waiting(&call.args[1..])?;
    call.reply.array(2);
    call.reply.integer(0);
    call.reply.integer(copies(call));
    Ok(())
}

/// A script reads the answer at once, when no backup has its writes yet.
fn copies(call: &Call) -> usize {
    if call.is_scripted { 0 } else { COPIES }
}

/// Checks some counts, and the timeout that follows them.
fn check_waiting(args: &[&[u8]]) -> Outcome {
    let (timeout, counts) = args.split_last().ok_or(SYNTAX)?;
    counts
        .iter()
        .try_for_each(|count| integer(count).map(drop))?;
    match parse_integer(timeout) {
        Some(0..) => Ok(()),
        Some(_) => Err(error("ERR timeout is negative")),
        None => Err(error("ERR timeout is not an integer or out of range")),
    }
}

pub fn quit(request: &mut Request) -> Outcome {
    request.session.quitting = true;
    request.reply.ok();
    Ok(())
}

pub fn reset(request: &mut Request) -> Outcome {
    transactions::end(request.session, request.shared);
    let (session, shared) = (&mut *request.session, &mut *request.shared);
    let names = Scope::ALL.map(|scope| session.subscribed.len(scope));
    request.tally.work += names.iter().sum::<usize>() * LOOKUP_WORK;
    shared
        .pubsub
        .unsubscribe_all(&mut session.subscribed, session.origin.client);
    *session = Session {
        has_hung_up: session.has_hung_up,
        ..Session::new(session.id, session.origin, &shared.config)
    };
    request.reply.resp3 = false;
    request.reply.status("RESET");
    Ok(())
}

pub fn hello(request: &mut Request) -> Outcome {
    request.session.has_greeted_in_lower_case =
        request.args[0] == b"hello" && request.args.get(2).is_none_or(|it| it != b"AUTH");
    let resp3 = match request.args.get(1).map(|version| parse_integer(version)) {
        None => request.reply.resp3,
        Some(Some(version @ (2 | 3))) => version == 3,
        Some(Some(_)) => return Err(error("NOPROTO unsupported protocol version")),
        Some(None) => {
            return Err(error(
                "ERR Protocol version is not an integer or out of range",
            ));
        }
    };
    let mut options = request.args.get(2..).unwrap_or_default();
    let mut new_name = None;
    while let [option, rest @ ..] = options {
        match (Keyword::new(option).as_str(), rest) {
            ("setname", [name, rest @ ..]) => {
                (new_name, options) = (Some(checked_name(name)?), rest)
            }
            ("auth", [user, password, rest @ ..]) => {
                auth::log_in(request, user, password)?;
                options = rest;
            }
            _ => {
                return Err(error_from(format!(
                    "ERR Syntax error in HELLO option '{}'",
                    excerpt(option)
                )));
            }
        }
    }
    request.session.role.ok_or(auth::NOT_AUTHENTICATED)?;
    if let Some(name) = new_name {
        request.session.name = Some(Box::new(name.into()));
    }
    let reply = &mut *request.reply;
    reply.resp3 = resp3;
    reply.map(7);
    reply.field("server").bulk("scatterback");
    reply.field("version").bulk(REDIS_VERSION);
    reply.field("proto").integer(2 + u8::from(resp3));
    reply.field("id").integer(request.session.id);
    reply.field("mode").bulk("cluster");
    reply.field("role").bulk("master");
    reply.field("modules").array(0);
    Ok(())
}

pub fn checked_name(name: &[u8]) -> Outcome<Vec<u8>> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(error(
            "ERR Client names cannot contain spaces, newlines or special characters.",
        ));
    }
    if name.len() > NAME_BYTES_MAX {
        Err(error("ERR the name is too long"))
    } else {
        Ok(name.to_vec())
    }
}
