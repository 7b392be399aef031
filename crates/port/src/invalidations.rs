//! Writes the messages of `CLIENT TRACKING` to their connections.

use crate::connection::Connection;
use scatterback_spec::tracking::{write_broken_redirect, write_invalidation};

/// The connection is the cache's own, or the one to which that redirects.
pub fn tell(connection: &mut Connection, keys: &[Box<[u8]>], is_redirected: bool) {
    let is_listening = is_redirected && !connection.session.subscribed.is_empty();
    if connection.output.is_flooded() {
        connection.abort();
    } else if !connection.session.quitting && (connection.output.reply.resp3 || is_listening) {
        connection.output.reply.begin();
        write_invalidation(keys, &mut connection.output.reply);
    }
}

pub fn tell_of_broken_redirect(connection: &mut Connection, target: u64) {
    if connection.output.reply.resp3 && !connection.session.quitting {
        connection.output.reply.begin();
        write_broken_redirect(target, &mut connection.output.reply);
    }
}
