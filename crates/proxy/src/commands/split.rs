//! `MGET`, `DEL` and their kin below feature level 7, where no master can run them whole. Each is cut into one
//! part for each slot, and so is atomic only within a slot. A node that has reached that level refuses a part.

use crate::clients::{Charge, Client};
use crate::cluster::Cluster;
use crate::machine::Keys;
use crate::replies::{self, unexpected, unless_error};
use crate::request::{Kind, Origin, Request};
use futures_util::{StreamExt, stream};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_commands::SEND_WHOLE;
use scatterback_protocol::FeatureLevel;
use scatterback_resp::frames;
use scatterback_resp::shape::Split;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use std::collections::BTreeMap;
use std::rc::Rc;

const PARTS_AT_ONCE: usize = 256;

pub struct Parts {
    entry: &'static Entry,
    /// Each with the positions of its keys among all.
    parts: Vec<(Slot, Command, Vec<usize>)>,
}

impl Parts {
    /// Also returns what they may change in each slot.
    pub fn of(entry: &'static Entry, args: Args) -> (Parts, Vec<(Slot, Keys)>) {
        let (mut by_slot, keys) = (BTreeMap::<_, Vec<_>>::new(), &args[1..]);
        for (position, key) in keys.iter().enumerate() {
            by_slot.entry(Slot::of(key)).or_default().push(position);
        }
        let part = |(slot, positions): (Slot, Vec<usize>)| {
            let own = || positions.iter().map(|&it| keys[it]);
            let command = own().fold(Command::from_words(&args[..1]), Command::arg);
            let changed = Keys::of(own().filter(|_| entry.writes));
            ((slot, command, positions), (slot, changed))
        };
        let (parts, slots) = by_slot.into_iter().map(part).unzip();
        (Parts { entry, parts }, slots)
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().map(|it| it.1.bytes()).sum()
    }

    /// Returns None if it has had no effect, and must go whole.
    pub async fn run(
        self,
        cluster: Rc<Cluster>,
        client: Rc<Client>,
        mut origin: Origin,
    ) -> Result<Option<Vec<u8>>, Error> {
        origin.caller.is_part = true;
        let (mut open, mut done) = (Vec::from_iter(&self.parts), Vec::new());
        let (kind, mut charge) = (Kind::of(self.entry.writes), Charge::new(&client, 0));
        // A refusal means "no effect", which is true of the whole only while no part has had one. After that,
        // refused parts are tried until the deadline.
        for must_persist in [false, true] {
            let runs = stream::iter(std::mem::take(&mut open)).map(|part| {
                let request = Request::new(part.0, kind, &part.1);
                let mut attempts = request.attempts(&cluster, origin);
                attempts.retries.in_doubt = must_persist;
                async move { (part, attempts.run(&request).await.and_then(unless_error)) }
            });
            let (mut runs, mut refusal) = (runs.buffer_unordered(PARTS_AT_ONCE), None);
            let mut doubt = None;
            while let Some((part, result)) = runs.next().await {
                match result {
                    Ok(_) if client.killed.is_set() && !kind.writes() => {
                        return Ok(Some(Vec::new()));
                    }
                    Ok(reply) => charge.add(done.push_mut((&part.2, reply)).1.len()),
                    Err(error @ Error::Unknown(_)) => doubt = Some(error),
                    Err(error) => {
                        if matches!(&error, Error::Server(why) if why == SEND_WHOLE) {
                            cluster.home.note_level(FeatureLevel::RELEASE_0_4.0.into());
                        }
                        open.push(part);
                        refusal = Some(error);
                    }
                }
            }
            match doubt.map_or(Ok(refusal), Err)? {
                None => return self.merge(&done).map(Some).ok_or_else(unexpected),
                Some(_) if kind.writes() && !done.is_empty() => {}
                Some(Error::Server(why)) if why == SEND_WHOLE => return Ok(None),
                Some(error) => return Err(error),
            }
        }
        Err(Error::Unknown("one of its slots has refused it".into()))
    }

    fn merge(&self, done: &[(&Vec<usize>, Vec<u8>)]) -> Option<Vec<u8>> {
        if self.entry.split == Some(Split::Sum) {
            let counts = done.iter().map(|it| frames::integer(&it.1));
            return counts.sum::<Option<_>>().map(replies::integer);
        }
        let mut values = Vec::new();
        for (positions, reply) in done {
            values.extend(positions.iter().zip(frames::items(reply)?));
        }
        values.sort_unstable_by_key(|it| it.0);
        Some(replies::array(&Vec::from_iter(
            values.iter().map(|it| it.1),
        )))
    }
}
