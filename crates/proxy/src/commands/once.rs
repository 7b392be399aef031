//! A client's own `ONCE`. Its name and numbers go to the node unchanged, so the client may send the write
//! again through any proxy, and a later write of that name bars it for good.

use super::plan::{CROSS_SLOT, Slots, keys_changed};
use super::watch::Watch;
use crate::Proxy;
use crate::cluster::Cluster;
use crate::machine::Keys;
use crate::replies::{self, mistake};
use crate::request::{Body, Kind, Origin, Request};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::rc::Rc;

const NOT_WRAPPABLE: &str =
    "ERR through the proxy, ONCE wraps only EXEC, or a command with keys that does not block";

/// The client's name, `seq`, `acked` and `sent-ms`.
pub struct Once([Vec<u8>; 4]);

/// What a `ONCE` wraps.
pub struct OnlyPart {
    pub slot: Slot,
    pub keys: Keys,
    pub commands: Vec<Command>,
    pub is_transaction: bool,
}

impl OnlyPart {
    pub fn bytes(&self) -> usize {
        self.commands.iter().map(Command::bytes).sum()
    }

    /// Its messages are not withheld, so anything that could have some waits for its turn.
    pub fn may_publish(&self) -> bool {
        self.is_transaction || self.commands.iter().any(Command::is_script)
    }
}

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
    pub async fn part_for(
        proxy: &Proxy,
        entry: &'static Entry,
        args: Args<'_>,
        origin: Origin,
    ) -> Result<OnlyPart, Error> {
        let name = Keyword::new(args[0]);
        let blocks = (entry.timeout).is_some_and(|it| it.position_in(args).is_some());
        let slot = match Slots::of(entry, args) {
            Slots::One(slot) if entry.fits_transaction() && !blocks => slot,
            Slots::Several => return Err(mistake(CROSS_SLOT)),
            Slots::One(_) | Slots::None => return Err(mistake(NOT_WRAPPABLE)),
        };
        let text = match name.as_str() {
            "evalsha" => {
                (proxy
                    .scripts
                    .find(&proxy.cluster, origin, args[1], Some(slot)))
                .await?
            }
            _ => None,
        };
        let mut words = args.to_vec();
        if let Some(text) = &text {
            (words[0], words[1]) = (b"EVAL", text);
        }
        Ok(OnlyPart {
            slot,
            keys: keys_changed(entry, args, entry.writes),
            commands: vec![Command::from_words(&words)],
            is_transaction: false,
        })
    }

    pub async fn run(
        self,
        part: OnlyPart,
        cluster: Rc<Cluster>,
        origin: Origin,
        watch: Option<Watch>,
    ) -> Result<Vec<u8>, Error> {
        let request = Request {
            slot: part.slot,
            kind: Kind::Write,
            body: match &part.commands[..] {
                [command] if !part.is_transaction => Body::Command(command),
                commands => Body::Transaction(commands),
            },
        };
        let mut attempts = request.attempts(&cluster, origin);
        if let Some(ticket) = &mut attempts.retries.ticket {
            ticket.give(self.0);
        }
        let Some(watch) = watch else {
            return attempts.run(&request).await;
        };
        let nil = || replies::build(origin.caller.resp3, |reply| reply.null_array());
        Ok(watch.commit(attempts, &request).await?.unwrap_or_else(nil))
    }
}
