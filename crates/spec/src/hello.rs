//! `HELLO` and clients' names, as a node and a proxy both take them.

use crate::words::REDIS_VERSION;
use scatterback_resp::errors::{Mistake, excerpt};
use scatterback_resp::reply::Reply;
use scatterback_resp::words::{Args, Keyword, parse_integer};

const NAME_BYTES_MAX: usize = 256;

/// Of several options of one kind, the last counts.
#[derive(Default)]
pub struct Wishes<'a> {
    pub name: Option<&'a [u8]>,
    /// The user and the password.
    pub login: Option<(&'a [u8], &'a [u8])>,
}

/// Whether the client speaks RESP3 from now on, and its options.
pub fn parse(args: Args<'_>, is_resp3: bool) -> Result<(bool, Args<'_>), &'static str> {
    match args.get(1).map(|version| parse_integer(version)) {
        None => Ok((is_resp3, &[])),
        Some(Some(version @ (2 | 3))) => Ok((version == 3, &args[2..])),
        Some(Some(_)) => Err("NOPROTO unsupported protocol version"),
        Some(None) => Err("ERR Protocol version is not an integer or out of range"),
    }
}

pub fn wishes(mut options: Args<'_>) -> Result<Wishes<'_>, Mistake> {
    let mut wishes = Wishes::default();
    while let Some(option) = options.split_off_first() {
        match (Keyword::new(option).as_str(), options) {
            ("setname", [name, rest @ ..]) => {
                (wishes.name, options) = (Some(checked_name(name)?), rest)
            }
            ("auth", [user, password, rest @ ..]) => {
                (wishes.login, options) = (Some((*user, *password)), rest)
            }
            _ => {
                return Err(
                    format!("ERR Syntax error in HELLO option '{}'", excerpt(option)).into(),
                );
            }
        }
    }
    Ok(wishes)
}

pub fn answer(id: u64, mode: &str, reply: &mut Reply) {
    let version = 2 + u8::from(reply.resp3);
    reply.map(7);
    reply.field("server").bulk("scatterback");
    reply.field("version").bulk(REDIS_VERSION);
    reply.field("proto").integer(version);
    reply.field("id").integer(id);
    reply.field("mode").bulk(mode);
    reply.field("role").bulk("master");
    reply.field("modules").array(0);
}

pub fn checked_name(name: &[u8]) -> Result<&[u8], &'static str> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err("ERR Client names cannot contain spaces, newlines or special characters.");
    }
    (name.len() <= NAME_BYTES_MAX)
        .then_some(name)
        .ok_or("ERR the name is too long")
}
