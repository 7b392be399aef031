//! For the commands whose effects the keyspace cannot put into words for the feed by itself.

use crate::call::Call;
use crate::outcome::Outcome;
use crate::view::View;
use scatterback_keyspace::changes;
use scatterback_keyspace::collection::Collection;
use scatterback_keyspace::contents::{self, Contents};
use scatterback_log::feed::CHANGE_BYTES_MAX;

/// Runs `body`, which does all that the command does to its one key. The feed gets the command itself, so that must
/// have the same effect anywhere.
pub fn as_sent<'a, 'log>(
    call: &mut Call<'a, 'log>,
    name: &str,
    body: impl FnOnce(&mut View<'a, 'log>) -> Outcome,
) -> Outcome {
    let (args, keys) = (call.args, &mut call.keys);
    changes::tell(keys, args[1], |it| it.say(name, &args[2..])).by(keys, body)
}

/// Runs `body`, which replaces a key's value. The feed gets all of the new one.
pub fn as_whole<'a, 'log>(
    keys: &mut View<'a, 'log>,
    key: &'a [u8],
    body: impl FnOnce(&mut View<'a, 'log>) -> Outcome,
) -> Outcome {
    changes::untold(keys, body)?;
    if changes::are_wanted(keys)
        && let Some(value) = keys.get(key)?
    {
        let (collection, calendar) = (Collection::of_value(keys, key, value)?, keys.calendar);
        if collection.is_some_and(|it| it.stored_bytes() > 2 * CHANGE_BYTES_MAX as u64) {
            changes::teller(keys, key).give_up();
        } else if let Some(contents) = contents::read(keys, key)? {
            let dump = |it: Contents| scatterback_rdb::dump(&crate::dump::to_rdb(it, calendar));
            changes::teller(keys, key).whole(contents, value.expires_at_ms, dump);
        }
    }
    Ok(())
}
