//! Follows one client's commands, to know which keys it may have copies of.

use super::relays::{Reader, Tracking};
use super::teller::Teller;
use crate::clients::Charge;
use crate::machine::{Ask, Keys, Place};
use crate::pipeline::Pipeline;
use crate::replies::{self, mistake};
use bytes::Bytes;
use scatterback_client::Error;
use scatterback_commands::Command as Entry;
use scatterback_commands::tracking::{Badge, Receiver};
use scatterback_resp::frames;
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use std::rc::Rc;
use tokio::task::spawn_local;

pub struct Cache {
    all: Rc<Tracking>,
    pub teller: Rc<Teller>,
    tracker: Option<u64>,
    /// The keys of the commands that have yet to begin, such as those of an open transaction.
    queued: Vec<(Vec<u8>, Use)>,
    /// One of those commands does not wait in its slots' lines.
    runs_alone: bool,
    has_script: bool,
    charge: Charge,
    /// For the plan of the present command.
    pub script_reads: Option<ScriptReads>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Read,
    Write,
    /// A script has named it.
    Unknown,
}

/// Which keys a script has read is known only from its reply.
pub struct ScriptReads {
    all: Rc<Tracking>,
    reader: (u64, Reader),
    /// How many registrations had been confirmed when it began.
    confirmed: u64,
}

impl Cache {
    pub fn new(all: &Rc<Tracking>, pipeline: &Rc<Pipeline>) -> Cache {
        let teller = Teller::new(pipeline);
        (all.tellers.borrow_mut()).insert(pipeline.host.output.client().id, teller.clone());
        Cache {
            all: all.clone(),
            teller,
            tracker: None,
            queued: Vec::new(),
            runs_alone: false,
            has_script: false,
            charge: Charge::new(pipeline.host.output.client(), 0),
            script_reads: None,
        }
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.tracker.is_some()
    }

    /// A subcommand of `CLIENT` that is about tracking.
    pub async fn command(&mut self, args: Args<'_>) -> Result<Vec<u8>, Error> {
        let is_switch = args[1].eq_ignore_ascii_case(b"tracking");
        let turns_on = is_switch && args.get(2).is_some_and(|it| it.eq_ignore_ascii_case(b"on"));
        if turns_on && !self.all.cluster.home.has_trades() {
            return Err(mistake(
                "ERR tracking needs feature level 7: finish the upgrade, and run `scatterback raise-feature-level`",
            ));
        }
        let (all, teller) = (&self.all, &self.teller);
        let count_prefixes = || all.registry.borrow().prefixes.len();
        let (had, was_on) = (count_prefixes(), self.is_on());
        let reply = replies::try_build(teller.resp3.get(), |reply| {
            let has_client = |id| all.tellers.borrow().contains_key(&id);
            let own = (&mut self.tracker, teller.clone());
            all.registry
                .borrow_mut()
                .command(own, args, has_client, reply)
        })?;
        if !was_on {
            teller.reads_end.set(Place(0));
        }
        let is_bcast = self
            .tracker
            .is_some_and(|it| all.registry.borrow().trackers[&it].0.is_bcast());
        // Another client may have just asked for the same prefixes, so it waits even if none is new.
        if is_switch && is_bcast || count_prefixes() != had {
            all.register_prefixes().await;
            // Its copies may come over other connections.
            teller
                .reads_end
                .set(Place(teller.pipeline.host.output.next_place().0 + 1));
        }
        Ok(reply)
    }

    /// What `CLIENT LIST` says of it.
    pub fn badge(&self) -> Option<Badge> {
        self.all.registry.borrow().badge(self.tracker)
    }

    /// Ends its tracking.
    pub fn end(&mut self) {
        let mut registry = self.all.registry.borrow_mut();
        let had = registry.prefixes.len();
        registry.end(&mut self.tracker);
        if registry.prefixes.len() != had {
            let all = self.all.clone();
            spawn_local(async move { all.register_prefixes().await });
        }
    }

    /// Comes before each command of a tracker. No read of that is then sent until its keys are registered.
    pub async fn prepare(
        &mut self,
        (entry, args): (&Entry, Args<'_>),
        ask: Ask,
        is_in_transaction: bool,
    ) {
        let (all, pipeline) = (self.all.clone(), self.teller.pipeline.clone());
        let tracker = self.tracker.expect("tracking is on");
        let (tracks_reads, hears_own_writes) = {
            let registry = &mut all.registry.borrow_mut();
            let (mode, _) = registry
                .trackers
                .get_mut(&tracker)
                .expect("it has not ended");
            mode.begin_request(ask.place.0, args[0], is_in_transaction);
            (
                mode.tracks_reads(),
                !mode.is_noloop && mode.redirect.is_none(),
            )
        };
        if !self.queue(entry, args, is_in_transaction) {
            return;
        }
        self.charge.set(0);
        let before = Place(ask.place.0 + 1);
        let reader = Reader {
            before,
            is_told: false,
        };
        // A transaction may be a flush, whose message is to follow its reply.
        if is_in_transaction || self.has_script || self.queued.iter().any(|it| it.1 == Use::Read) {
            self.teller.reads_end.set(before);
        }
        let mut awaited = Vec::new();
        for (key, how) in std::mem::take(&mut self.queued) {
            match how {
                Use::Write if hears_own_writes => self.call_back_own(tracker, key, before),
                Use::Read | Use::Unknown if tracks_reads => {
                    let registration =
                        all.register(&key, (how == Use::Read).then_some((tracker, reader)));
                    awaited.extend(registration.map(|it| (Slot::of(&key), it)));
                    all.trim();
                }
                _ => {}
            }
        }
        for (slot, registration) in awaited {
            if self.runs_alone {
                registration.has_ended.wait().await;
                continue;
            }
            let holder = pipeline.clone();
            pipeline.submit_job(ask, vec![(slot, Keys::default())], move || {
                spawn_local(async move {
                    registration.has_ended.wait().await;
                    holder.release(slot);
                });
            });
        }
        self.script_reads = (self.has_script && tracks_reads).then(|| ScriptReads {
            reader: (tracker, reader),
            confirmed: all.confirmed.get(),
            all,
        });
    }

    /// Returns whether the queued commands begin now.
    fn queue(&mut self, mut entry: &Entry, mut args: Args, is_in_transaction: bool) -> bool {
        if !is_in_transaction {
            (self.queued, self.runs_alone, self.has_script) = Default::default();
        }
        let bytes = |key: &[u8]| key.len() + 2 * size_of::<(Vec<u8>, Use)>();
        match is_in_transaction {
            true => self.charge.add(entry.keys_in(args).map(bytes).sum()),
            false => self.charge.set(0),
        }
        self.script_reads = None;
        if args[0].eq_ignore_ascii_case(b"once")
            && let Ok(wrapped) = Entry::find(&args[ONCE_PREFIX_ARGS..])
        {
            (entry, args) = (wrapped, &args[ONCE_PREFIX_ARGS..]);
        }
        let how = match entry.writes {
            _ if entry.is_script() => Use::Unknown,
            true => Use::Write,
            false => Use::Read,
        };
        if entry.fits_transaction() {
            self.queued
                .extend(entry.keys_in(args).map(|it| (it.to_vec(), how)));
        }
        self.has_script |= entry.is_script();
        self.runs_alone |= entry.is_script() || entry.timeout.is_some() || entry.strays(args);
        !is_in_transaction || args[0].eq_ignore_ascii_case(b"exec")
    }

    /// The node's notice may come after the reply to this write, by when the client would have used its copy.
    fn call_back_own(&self, tracker: u64, key: Vec<u8>, before: Place) {
        let table = &mut self.all.registry.borrow_mut().table;
        let mut readers = table.get(&key).into_iter().flat_map(|it| &it.readers);
        if readers.any(|it| it.0 == tracker && !it.1.is_told) {
            table.set_reader(
                &key,
                tracker,
                Reader {
                    before,
                    is_told: true,
                },
            );
            let (is_own, is_subscribed) = (true, false);
            let message = replies::build(self.teller.resp3.get(), |reply| {
                Receiver {
                    is_own,
                    is_subscribed,
                }
                .invalidate(Some(&[key.into()]), None, reply)
            });
            (self.teller.pipeline.host.output).interject_at(before, &message);
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.end();
        (self.all.tellers.borrow_mut()).remove(&self.teller.pipeline.host.output.client().id);
    }
}

impl ScriptReads {
    /// Takes the reply to `PUBSUB READS`. A key that was registered too late is called back behind the script's
    /// reply, and is registered for next time.
    pub fn settle(&self, reply: &[u8]) {
        let (all, (tracker, reader)) = (&self.all, self.reader);
        let Some(keys) = frames::items(reply) else {
            return all.tell(&mut all.registry.borrow_mut(), tracker, None, Some(reader));
        };
        for key in keys.filter_map(frames::string) {
            let number = all
                .registry
                .borrow()
                .table
                .get(key)
                .and_then(|it| it.own.number.get());
            let is_covered = number.is_some_and(|it| it < self.confirmed);
            all.register(key, is_covered.then_some(self.reader));
            if !is_covered {
                let keys = [Bytes::copy_from_slice(key)];
                all.tell(
                    &mut all.registry.borrow_mut(),
                    tracker,
                    Some(&keys),
                    Some(reader),
                );
            }
        }
        all.trim();
    }
}
