//! Commands about the connection.

use super::{auth, channels, transactions};
use crate::arguments::{integer, parse_integer};
use crate::outcome::{Outcome, SYNTAX, error, refused, wrong_arity};
use crate::pubsub::Scope;
use crate::request::Request;
use crate::session::Session;
use crate::view::LOOKUP_WORK;
use scatterback_datatypes::Call;
use scatterback_protocol::COPIES;
use scatterback_spec::NOT_AUTHENTICATED;
use scatterback_spec::hello::{self, Wish};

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
    if channels::may_leave(request)? {
        request.session.quitting = true;
        request.reply.ok();
    }
    Ok(())
}

pub fn reset(request: &mut Request) -> Outcome {
    if !channels::may_leave(request)? {
        return Ok(());
    }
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
    request.session.greets_as_go_redis =
        Some(request.args[0] == b"hello" && request.args.get(2).is_none_or(|it| it != b"AUTH"));
    let (resp3, mut options) = hello::parse(request.args, request.reply.resp3).map_err(error)?;
    let mut new_name = None;
    while let Some(wish) = hello::next_wish(&mut options)? {
        match wish {
            Wish::Name(name) => new_name = Some(name),
            Wish::Login(user, password) => auth::log_in(request, user, password)?,
        }
    }
    request.session.role.ok_or(refused(NOT_AUTHENTICATED))?;
    if let Some(name) = new_name {
        request.session.name = Some(Box::new(name.into()));
    }
    request.reply.resp3 = resp3;
    hello::answer(request.session.id, "cluster", request.reply);
    Ok(())
}
