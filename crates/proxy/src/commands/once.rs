//! A client's own `ONCE`. Its name and numbers go to the node unchanged, so the client may send the write
//! again through any proxy, and a later write of that name bars it for good.

use super::plan::blocks;
use crate::replies::mistake;
use crate::request::Attempts;
use scatterback_client::Error;
use scatterback_commands::Command as Entry;
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::words::Args;

const NOT_WRAPPABLE: &str =
    "ERR through the proxy, ONCE wraps only EXEC, or a command with keys that does not block";

/// The client's name, `seq`, `acked` and `sent-ms`.
pub struct Once([Vec<u8>; 4]);

impl Once {
    /// Also returns the wrapped command. The node checks the rest.
    pub fn parse<'a>(args: Args<'a>) -> Result<(Once, Args<'a>), Error> {
        let words = [1, 2, 3, 4].map(|at| args[at].to_vec());
        // The proxy's stamp follows these digits.
        match words[3].iter().all(u8::is_ascii_digit) {
            true => Ok((Once(words), &args[ONCE_PREFIX_ARGS..])),
            false => Err(mistake("ERR seq, acked and sent-ms must be whole numbers")),
        }
    }

    /// For any wrapped command but `EXEC`.
    pub fn check(entry: &Entry, args: Args) -> Result<(), Error> {
        let has_key = entry.keys_in(args).next().is_some();
        match has_key && entry.fits_transaction() && !blocks(entry, args) {
            true => Ok(()),
            false => Err(mistake(NOT_WRAPPABLE)),
        }
    }

    pub fn name(&self, attempts: &mut Attempts) {
        (attempts.retries.ticket.iter_mut()).for_each(|it| it.give(self.0.clone()));
    }
}
