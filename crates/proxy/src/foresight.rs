//! Finds the writes in the input that a client has left by hanging up, long before their turn comes.

use crate::clients::Charge;
use crate::cluster::Caller;
use crate::commands::connection::role_of;
use crate::machine::Keys;
use crate::pipeline::Pipeline;
use crate::request::Origin;
use crate::undeclared::limit_wait;
use scatterback_client::Error;
use scatterback_commands::{Command as Entry, Role};
use scatterback_resp::parser::{Parsed, Parser};
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::rc::Rc;
use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

/// All writes wait for the search, so each turn of the proxy gives it about a millisecond.
const REQUESTS_A_TURN: u64 = 2048;
const BYTES_A_TURN: usize = 512 << 10;
const BYTES_ALWAYS_ALLOWED: usize = 4 << 10;

/// What a command may change in one slot. Without a slot, that is any key at all.
pub type Change = (Option<Slot>, Keys);

/// A copy of all that a session has yet to take.
pub struct Foresight {
    pub input: Vec<u8>,
    pub parser: Parser,
    /// How many requests have come before.
    pub request: u64,
    /// Those of the transaction that is open.
    pub queued: Vec<Change>,
    pub may_write: bool,
}

pub fn changes_of(entry: &Entry, args: Args, note: &mut dyn FnMut(Change)) {
    let keys = entry.keys_in(args);
    match Keyword::new(args[0]).as_str() {
        "once" => {
            let wrapped = &args[ONCE_PREFIX_ARGS..];
            if let Ok(entry) = Entry::find_or_explain(wrapped)
                && !wrapped[0].eq_ignore_ascii_case(b"once")
            {
                changes_of(entry, wrapped, note);
            }
        }
        "flushall" | "flushdb" => note((None, Keys::any())),
        "eval" | "evalsha" | "fcall" if entry.keys_in(args).next().is_none() => {
            note((None, Keys::any()))
        }
        "eval" | "evalsha" | "fcall" => {
            keys.for_each(|key| note((Some(Slot::of(key)), Keys::any())));
            note((None, Keys::undeclared()))
        }
        "spublish" => {}
        _ if !entry.writes => {}
        _ => keys.for_each(|key| note((Some(Slot::of(key)), Keys::of([key])))),
    }
}

impl Foresight {
    /// If memory runs short, the rest of the input goes on counting as writing everything. Returns the
    /// charge for what it has listed.
    pub async fn list(mut self, pipeline: Rc<Pipeline>) -> Charge {
        let client = pipeline.host.output.client();
        let (mut charge, mut logins, mut start) = (Charge::new(client, 0), BTreeSet::new(), 0);
        for (slot, keys) in &self.queued {
            pipeline.foresee(self.request, *slot, keys);
        }
        let mut turn_began = (self.request, 0);
        while pipeline.has_unseen_rest() {
            let parsed = self.parser.parse(&mut self.input[start..]);
            start += self.parser.take_discarded();
            match parsed {
                Ok(Parsed::Request) => self.note_request(&pipeline, start, &mut logins),
                Ok(Parsed::Oversized) => {}
                Ok(Parsed::Incomplete) | Err(_) => break,
            }
            (start, self.request) = (start + self.parser.finish(), self.request + 1);
            let has_had_its_turn = self.request >= turn_began.0 + REQUESTS_A_TURN
                || pipeline.rest_bytes() > turn_began.1 + BYTES_A_TURN;
            if has_had_its_turn || pipeline.rest_bytes() > charge.bytes() + BYTES_ALWAYS_ALLOWED {
                charge.set(pipeline.rest_bytes());
                if !client.is_memory_ample() && charge.bytes() > BYTES_ALWAYS_ALLOWED {
                    pipeline.host.is_unproven.set(!self.may_write);
                    return charge;
                }
            }
            if has_had_its_turn {
                yield_now().await;
                turn_began = (self.request, pipeline.rest_bytes());
            }
        }
        pipeline.note_rest_seen();
        if pipeline.undeclared().is_some() {
            spawn_local(limit_wait(
                pipeline.host.cluster.clone(),
                Rc::downgrade(&pipeline),
            ));
        }
        if !self.may_write && pipeline.rest_bytes() > 0 && !has_writer(&pipeline, logins).await {
            pipeline.pass(u64::MAX);
        }
        charge
    }

    fn note_request(&self, pipeline: &Pipeline, start: usize, logins: &mut BTreeSet<[Vec<u8>; 2]>) {
        let (ranges, request) = (self.parser.arguments().iter(), &self.input[start..]);
        let args: SmallVec<[&[u8]; 8]> = ranges.map(|it| &request[it.clone()]).collect();
        let Some(name) = args.first().map(|it| Keyword::new(it)) else {
            return;
        };
        let login = match (name.as_str(), &args[1..]) {
            ("auth", [password]) => Some([b"default", *password]),
            ("auth", [user, password]) => Some([*user, *password]),
            ("hello", options) => (options.windows(3))
                .rfind(|it| it[0].eq_ignore_ascii_case(b"auth"))
                .map(|it| [it[1], it[2]]),
            _ => None,
        };
        logins.extend(
            login
                .filter(|_| !self.may_write)
                .map(|it| it.map(<[u8]>::to_vec)),
        );
        if let (true, Ok(entry)) = (
            self.may_write || !logins.is_empty(),
            Entry::find_or_explain(&args),
        ) {
            changes_of(entry, &args, &mut |(slot, keys)| {
                pipeline.foresee(self.request, slot, &keys)
            });
        }
    }
}

/// A client that may not write must not hold up writes by merely claiming that it will log in as one that
/// may. A login that no node has checked counts.
async fn has_writer(pipeline: &Pipeline, logins: BTreeSet<[Vec<u8>; 2]>) -> bool {
    let origin = Origin {
        caller: Caller::default(),
        arrived: Instant::now(),
        client: None,
    };
    for [user, password] in logins {
        match role_of(&pipeline.host.cluster, origin, &user, &password).await {
            _ if pipeline.rest_bytes() == 0 => break,
            Ok(Role::ReadOnly) | Err(Error::Server(_)) => {}
            Ok(_) | Err(_) => return true,
        }
    }
    false
}
