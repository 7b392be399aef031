//! `MULTI`, `EXEC` and `WATCH`. A transaction's commands share one view, so they become one record.

use super::once::PREFIX_ARGS;
use crate::arguments::{Args, Keyword};
use crate::jobs::{self, Task};
use crate::lookahead::{self, DRY_RUN_WORK};
use crate::outcome::{Outcome, Stop, error, error_from, refused};
use crate::parser::REQUEST_BYTES_MAX;
use crate::receipts::{self, RequestId};
use crate::request::{Call, Request};
use crate::session::Session;
use crate::shared::Shared;
use bumpalo::Bump;
use scatterback_probes::Mark;
use scatterback_protocol::Slot;
use scatterback_protocol::stamp::{LATE, WATCH_KEPT};
use scatterback_spec::{Command, common_slot};
use scatterback_spec::{END_OF_BATCH, END_OF_SHORT_BATCH, not_in_transaction};
use std::ops::Range;
use std::sync::Arc;

/// What queueing a command or an argument costs beyond its bytes.
const OVERHEAD_BYTES: usize = 48;
/// A proxy sends the writes of a batch one by one after any such error.
const HIDES_FROM_WAITERS: Stop =
    refused("ERR a blocked client must be served between these writes");

#[derive(Clone, Default)]
pub struct Transaction {
    queued: Vec<Queued>,
    /// The arguments of all commands, one after another. Millions of allocations would take too long
    /// to free when many connections close together.
    text: Vec<u8>,
    arguments: Vec<Range<usize>>,
    bytes: usize,
    /// A command could not be queued, so none may run.
    spoiled: bool,
}

#[derive(Clone)]
struct Queued {
    command: &'static Command,
    slot: Option<Slot>,
    /// Which of the transaction's arguments are its own.
    args: Range<usize>,
}

pub fn multi(request: &mut Request) -> Outcome {
    forbid_in_transaction(request)?;
    request.session.transaction = Some(Arc::default());
    request.reply.ok();
    Ok(())
}

pub fn discard(request: &mut Request) -> Outcome {
    request
        .session
        .transaction
        .as_ref()
        .ok_or(error("ERR DISCARD without MULTI"))?;
    end(request.session, request.shared);
    request.reply.ok();
    Ok(())
}

pub fn exec(request: &mut Request) -> Outcome {
    execute(request, None)
}

pub fn watch(request: &mut Request) -> Outcome {
    forbid_in_transaction(request)?;
    let keys = &request.args[1..];
    let slot = common_slot(keys.iter().map(|key| Slot::of(key)))
        .inspect_err(|_| request.session.watched.note_invalid())?;
    if request.session.watched.footprint() > REQUEST_BYTES_MAX {
        return Err(Stop::Refused("ERR too many keys are watched".into()));
    }
    // Keys that have expired are deleted here, before the watch begins.
    let exist: Vec<bool> = request.on_slot(slot, |call| {
        keys.iter()
            .map(|key| Ok(call.keys.get(key)?.is_some()))
            .collect()
    })?;
    let assignment = slot.and_then(|slot| request.host.log().assignment(slot));
    for (key, exists) in keys.iter().zip(exist) {
        request
            .session
            .watched
            .add(&mut request.shared.watches, key, assignment, exists);
    }
    request.reply.ok();
    Ok(())
}

/// By the time that it runs, the watches are checked and gone, so a command that does nothing stands in.
pub(crate) fn queued_unwatch() -> Outcome<&'static Command> {
    Ok(Command::find(&[b"readwrite"])?)
}

pub fn unwatch(request: &mut Request) -> Outcome {
    if request.session.transaction.is_some() {
        return push(request, queued_unwatch()?, None);
    }
    request.session.watched.clear(&mut request.shared.watches);
    request.reply.ok();
    Ok(())
}

/// A slot that is elsewhere is refused at once, as in Redis. One that is merely not ready waits at
/// `EXEC`.
pub fn queue(request: &mut Request, command: &'static Command) -> Outcome {
    if !command.fits_transaction() {
        return forbid_in_transaction(request);
    }
    let queued = command
        .slot(request.args)
        .map_err(Stop::from)
        .and_then(|slot| match slot.map(|slot| request.admit(slot)) {
            Some(Err(refusal @ Stop::Refused(_))) => Err(refusal),
            _ => push(request, command, slot),
        });
    queued.inspect_err(|_| spoil(request.session))
}

/// `EXEC`, with an id if it came in `ONCE`. A transaction that is held stays queued, to be run
/// again.
pub fn execute(request: &mut Request, id: Option<RequestId>) -> Outcome {
    let transaction = request
        .session
        .transaction
        .take()
        .ok_or(error("ERR EXEC without MULTI"))?;
    let outcome = transaction.run(request, id);
    if request.tally.began_fetch {
        transaction.dry_run(request);
    }
    match outcome {
        Err(Stop::Held(..) | Stop::Unfinished) => request.session.transaction = Some(transaction),
        // Its door will repeat it or close the connection (rule: no-late-writes).
        Err(Stop::Refused(why))
            if why.starts_with(LATE)
                && request.session.watched.slots().next().is_some()
                && request.standing.is_forwarded
                && request.standing.stamp.undated.is_none() =>
        {
            return Err(Stop::Refused(format!("{why}{WATCH_KEPT}").into()));
        }
        _ => end(request.session, request.shared),
    }
    outcome
}

/// Makes sure that the open transaction, if there is one, does not run without a command meant for
/// it.
pub fn spoil(session: &mut Session) {
    if let Some(transaction) = &mut session.transaction {
        *transaction = Arc::new(Transaction {
            spoiled: true,
            ..Transaction::default()
        });
    }
}

/// A request had no effect, perhaps after being held for too long.
pub fn note_refusal(args: Args, why: &str, session: &mut Session, shared: &mut Shared) {
    if is_exec(args) && !why.ends_with(WATCH_KEPT) {
        end(session, shared);
    } else if is_watch(args) && !session.is_go_redis() {
        // That library waits for the reply.
        session.watched.note_refused(&args[1..]);
    }
}

/// The error that a refused request gets instead, if any. go-redis reports success for a transaction that never
/// ran if its last `WATCH` got `-MOVED`. It would after `-READONLY` too (journal/refused-watches.md).
///
/// It waits for the reply. A `WATCH` that `is_followed` is another library's, which would repeat it behind the next
/// command if only that were redirected.
pub fn reword_refusal(
    args: Args,
    session: &Session,
    is_followed: bool,
    error: &str,
) -> Option<String> {
    let (slot, owner) = error.strip_prefix("MOVED ")?.split_once(' ')?;
    (is_watch(args) && !is_followed && session.may_be_go_redis(args[0])).then(|| {
        format!("TRYAGAIN slot {slot} is at {owner}: read the map again, as ReloadState does")
    })
}

fn is_watch(args: Args) -> bool {
    (args.first()).is_some_and(|it| it.eq_ignore_ascii_case(b"watch"))
}

/// Whether it is `EXEC`, alone or within `ONCE`.
pub fn is_exec(args: Args) -> bool {
    let name = |position: usize| Keyword::new(args.get(position).copied().unwrap_or_default());
    matches!(
        (name(0).as_str(), name(PREFIX_ARGS).as_str()),
        ("exec", _) | ("once", "exec")
    )
}

pub fn end(session: &mut Session, shared: &mut Shared) {
    session.transaction = None;
    session.watched.clear(&mut shared.watches);
}

pub fn forbid_in_transaction(request: &mut Request) -> Outcome {
    if request.session.transaction.is_none() {
        return Ok(());
    }
    spoil(request.session);
    Err(error_from(not_in_transaction(request.args)))
}

impl Transaction {
    pub(crate) fn len(&self) -> usize {
        self.queued.len()
    }

    /// Goes through its commands.
    pub fn for_each(&self, mut visit: impl FnMut(Args)) {
        let word = |it: &Range<usize>| &self.text[it.clone()];
        for queued in &self.queued {
            visit(&Vec::from_iter(
                self.arguments[queued.args.clone()].iter().map(word),
            ));
        }
    }

    pub fn footprint(&self) -> usize {
        self.bytes
    }

    fn args<'a>(&self, queued: &Queued, arena: &'a Bump) -> Args<'a> {
        let copy = |it: &Range<usize>| &*arena.alloc_slice_copy(&self.text[it.clone()]);
        arena.alloc_slice_fill_iter(self.arguments[queued.args.clone()].iter().map(copy))
    }

    fn is_batch(&self) -> bool {
        self.ends_with(END_OF_BATCH) || self.must_be_short()
    }

    pub(crate) fn must_be_short(&self) -> bool {
        self.ends_with(END_OF_SHORT_BATCH)
    }

    fn ends_with(&self, command: [&[u8]; 2]) -> bool {
        self.queued.last().is_some_and(|last| {
            let args = self.arguments[last.args.clone()].iter();
            args.map(|it| &self.text[it.clone()]).eq(command)
        })
    }

    /// Whether it only batches writes that all name the same key, and no other.
    pub(crate) fn is_batch_of_one_key(&self) -> bool {
        let arena = Bump::new();
        let mut keys =
            (self.queued.iter()).flat_map(|it| it.command.keys_in(self.args(it, &arena)));
        self.is_batch()
            && !self.has_script()
            && keys.next().is_some_and(|first| keys.all(|it| it == first))
    }

    fn dry_run(&self, request: &mut Request) {
        let (arena, work_max) = (request.arena, request.tally.work + DRY_RUN_WORK);
        for queued in &self.queued {
            if request.tally.work < work_max && !request.shared.timer.deadline().has_passed() {
                lookahead::dry_run(request, self.args(queued, arena));
            }
        }
    }

    fn run(self: &Arc<Self>, request: &mut Request, id: Option<RequestId>) -> Outcome {
        if self.spoiled {
            return Err(error(
                "EXECABORT Transaction discarded because of previous errors.",
            ));
        }
        let (watched, arena) = (&request.session.watched, request.arena);
        if let [writes @ .., _] = &self.queued[..]
            && self.is_batch()
            && request.session.front.job.is_none()
            && (request.shared.waiters).must_come_between(
                writes.iter().map(|it| (it.command, self.args(it, arena))),
                request.clock.now,
            )
        {
            return Err(HIDES_FROM_WAITERS);
        }
        let slot = common_slot(
            self.queued
                .iter()
                .filter_map(|queued| queued.slot)
                .chain(watched.slots()),
        )?;
        let assignment = slot.and_then(|slot| request.host.log().assignment(slot));
        // If it was sent before its client can have seen the refusal, it counts on that `WATCH` in any slot.
        let guarded = slot.filter(|_| request.standing.refusals.is_none());
        let untouched = watched.is_untouched(&request.shared.watches, assignment)
            && !watched.lacks_guard(guarded);
        let (keys, existed): (Vec<_>, Vec<_>) = watched
            .keys()
            .map(|(key, existed)| (&*arena.alloc_slice_copy(key), existed))
            .unzip();
        let keys = &*arena.alloc_slice_copy(&keys);
        request.tally.work += self.bytes;
        if untouched {
            return jobs::perform(request, slot, id, Task::Transaction(self, keys, &existed));
        }
        request.on_slot(slot, |call| {
            receipts::run_once(call, id, |call| {
                // That makes the failure wait until the write that caused it is saved.
                are_as_before(call, keys, &existed).map(|_| fail(call))
            })
        })
    }

    pub(crate) fn commands(&self) -> impl Iterator<Item = &'static Command> {
        self.queued.iter().map(|it| it.command)
    }

    pub(crate) fn has_script(&self) -> bool {
        self.commands().any(|it| it.is_script())
    }

    /// Runs the commands, unless a watched key has come or gone.
    pub(crate) fn run_on<'a>(
        &self,
        call: &mut Call<'a, '_>,
        watched: Args<'a>,
        existed: &[bool],
    ) -> Outcome {
        if !are_as_before(call, watched, existed)? {
            fail(call);
            return Ok(());
        }
        call.reply.array(self.queued.len());
        if self.is_batch() {
            call.keys.begin_batch();
        }
        self.queued.iter().try_for_each(|queued| {
            call.keys.check_deadline()?;
            call.keys.begin_command();
            call.run(queued.command, self.args(queued, call.keys.arena()))
        })
    }
}

fn are_as_before<'a>(
    call: &mut Call<'a, '_>,
    watched: Args<'a>,
    existed: &[bool],
) -> Outcome<bool> {
    let mut are_same = true;
    for (key, &existed) in watched.iter().zip(existed) {
        are_same &= call.keys.get(key)?.is_some() == existed;
    }
    Ok(are_same && call.keys.expired_fields() == 0)
}

fn fail(call: &mut Call) {
    Mark::WatchFailed.hit();
    call.reply.null_array();
}

fn push(request: &mut Request, command: &'static Command, slot: Option<Slot>) -> Outcome {
    let transaction = Arc::make_mut(request.session.transaction.get_or_insert_default());
    if !transaction.spoiled {
        transaction.bytes += request
            .args
            .iter()
            .map(|arg| arg.len() + OVERHEAD_BYTES)
            .sum::<usize>();
        if transaction.bytes > REQUEST_BYTES_MAX {
            spoil(request.session);
            return Err(error("ERR the transaction is too large"));
        }
        let first = transaction.arguments.len();
        for arg in request.args {
            let start = transaction.text.len();
            transaction.text.extend_from_slice(arg);
            transaction.arguments.push(start..transaction.text.len());
        }
        let args = first..transaction.arguments.len();
        transaction.queued.push(Queued {
            command,
            slot,
            args,
        });
    }
    request.reply.status("QUEUED");
    Ok(())
}
