//! Keeps a client's place in the line of departed clients up to date (rule: no-late-writes).

use crate::connection::Connection;
use scatterback_commands::arguments::Args;
use scatterback_commands::families::once::PREFIX_ARGS;
use scatterback_commands::shared::Shared;
use scatterback_commands::{Command, Role};
use scatterback_keyspace::outcome::Cause;
use scatterback_protocol::Slot;
use scatterback_protocol::machine::ClientId;
use scatterback_spec::{Script, Trait};

/// What scouting a window of small requests costs.
const SCOUTING_WORK: usize = 2 << 20;
/// A longer word is taken for a value.
const KEY_BYTES_MAX: usize = 1 << 10;

/// The client has hung up, has had a turn, and may be held for a `cause`. Returns the work of scouting it, if that is
/// to go on in another turn.
pub fn keep_place(
    connection: &mut Connection,
    cause: Option<Cause>,
    shared: &mut Shared,
) -> Option<usize> {
    let Connection {
        session,
        input,
        door,
        ..
    } = connection;
    let client = session.origin.client;
    let is_stuck_elsewhere = match cause {
        // A proxy keeps its clients' order itself, so its long request or its trade holds only the keys that it uses.
        Some(Cause::OwnJob | Cause::Trading | Cause::Riding) if session.is_ordered => true,
        Some(Cause::Trading | Cause::Riding | Cause::Late) => shared.departed.has_lapsed(client),
        _ => false,
    };
    if session.quitting || is_stuck_elsewhere {
        shared.departed.leave(client);
    }
    // A transaction's writes take effect with its end.
    if session.transaction.is_none() {
        shared.departed.note_turn(client, input.offset());
    }
    let from = shared.departed.scouted(client);
    // Reading further than usual must not get a connection closed for lack of memory.
    door.is_scouted =
        from.is_some() && shared.census.buffer_bytes <= shared.config.buffer_bytes_max / 4;
    let from = from?;
    let may_write = session.role.is_some_and(|it| it != Role::ReadOnly);
    if let Some(begun) = session.transaction.as_ref().filter(|_| from == 0) {
        begun.for_each(|args| {
            door.writes_unknown |= !claim(client, args, input.offset() + 1, shared)
        });
    }
    let (to, has_more) = input.scout(from, |args, end| {
        door.writes_unknown |= match args {
            Some(args) if may_write => !claim(client, args, end, shared),
            Some(args) => is_login(args),
            None => true,
        }
    });
    shared.departed.note_scouted(client, to);
    if !has_more && door.has_input_ended {
        shared.departed.end_scouting(client, !door.writes_unknown);
    }
    has_more.then_some(SCOUTING_WORK)
}

/// Claims what a request may write. Returns false if that may be in any slot.
fn claim(client: ClientId, args: Args, end: usize, shared: &mut Shared) -> bool {
    let is_flush = |word: &&[u8]| Command::named(word).is_some_and(Command::flushes);
    let args = without_once(args);
    let command = match args.first() {
        Some(name) if name.eq_ignore_ascii_case(b"inslots") => return !args.iter().any(is_flush),
        // Any of its words may be a key.
        Some(name) if name.eq_ignore_ascii_case(b"across") => {
            let keys = args.iter().filter(|it| it.len() <= KEY_BYTES_MAX);
            keys.for_each(|key| (shared.departed).claim(client, Slot::of(key), Some(key), end));
            None
        }
        Some(_) => Command::find(args).ok().filter(|it| it.writes),
        None => None,
    };
    let Some((command, Ok(slot))) = command.map(|it| (it, it.slot(args))) else {
        return true;
    };
    if let Some(script @ (Script::Text | Script::Digest)) = command.script
        && !shared.scripts.may_write(args[1], script == Script::Digest)
    {
        return true;
    }
    let Some(slot) = slot else { return false };
    let undeclared = command.is_script().then_some(None);
    for key in command.keys_in(args).map(Some).chain(undeclared) {
        (shared.departed).claim(client, key.map_or(slot, Slot::of), key, end);
    }
    true
}

pub fn without_once(args: Args) -> Args {
    match args.len() > PREFIX_ARGS && args[0].eq_ignore_ascii_case(b"once") {
        true => &args[PREFIX_ARGS..],
        false => args,
    }
}

/// Whether the connection may have another user after this request.
fn is_login(args: Args) -> bool {
    let command = args.first().and_then(|it| Command::named(it));
    command.is_some_and(|it| it.has(Trait::LogsIn) || it.usage == "RESET")
}
