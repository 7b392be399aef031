//! Replies that the proxy makes itself.

use crate::cluster::Cluster;
use crate::machine::{GIVEN_UP, Routes};
use scatterback_client::Error;
use scatterback_client::routing::is_lasting;
use scatterback_resp::frames;
use scatterback_resp::reply::Reply;

pub const OK: &[u8] = b"+OK\r\n";

pub fn build(resp3: bool, write: impl FnOnce(&mut Reply)) -> Vec<u8> {
    let mut reply = Reply::default();
    reply.resp3 = resp3;
    write(&mut reply);
    reply.bytes
}

pub fn integer(number: i64) -> Vec<u8> {
    build(false, |reply| reply.integer(number))
}

/// An array of replies that are encoded already.
pub fn array(items: &[impl AsRef<[u8]>]) -> Vec<u8> {
    build(false, |reply| {
        reply.array(items.len());
        items.iter().for_each(|item| reply.encoded(item.as_ref()));
    })
}

/// An error whose text goes to the client as it is.
pub fn mistake(text: impl Into<String>) -> Error {
    Error::Server(text.into())
}

/// For the steps of a command that the proxy carries out itself, and that an error reply ends.
pub fn unless_error(reply: Vec<u8>) -> Result<Vec<u8>, Error> {
    frames::error(&reply).map(mistake).map_or(Ok(reply), Err)
}

pub fn unexpected() -> Error {
    mistake("ERR a node gave the proxy a reply that it does not understand")
}

/// What a client is told. No redirection and no "try again" ever reaches it.
pub fn of(result: Result<Vec<u8>, Error>, cluster: &Cluster) -> Vec<u8> {
    let text = match result {
        Ok(reply) => return reply,
        Err(Error::Server(text)) => {
            (cluster.counters().late).add(text.ends_with(GIVEN_UP).into());
            text
        }
        Err(Error::NoEffect(why)) if is_lasting(&why, false) => why,
        Err(Error::NoEffect(why)) => {
            cluster.counters().timeouts.add(1);
            format!(
                "UNAVAILABLE the cluster did not answer in time, and the command had no effect ({why})"
            )
        }
        Err(Error::Unknown(why)) => {
            cluster.counters().in_doubt.add(1);
            format!("INDOUBT the command may have been applied ({why})")
        }
    };
    build(false, |reply| reply.error(&text))
}

pub fn not_available(name: &str) -> Error {
    mistake(format!("ERR '{name}' is not available through the proxy"))
}
