//! Runs a plain read on a side port, which shares the log with others and may change nothing
//! (rule: side-ports-only-read).
//!
//! Whatever [`Request`](crate::request::Request) would do besides writing a reply, this leaves to it.

use crate::arguments::Args;
use crate::blocking::Attempt;
use crate::handlers::Run;
use crate::reply::Reply;
use crate::shared::Config;
use crate::timer::Timer;
use crate::view::{Effects, FRESH_BYTE_WORK, STEP_WORK, View};
use bumpalo::Bump;
use scatterback_datatypes::named::Named;
use scatterback_keyspace::read_ahead::Hint;
use scatterback_log::Log;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::side::Permit;
use scatterback_protocol::{Slot, Time};
use scatterback_spec::{Command, Keys, Role};

/// A request that names keys of one slot, and that any user may run without changing them.
#[derive(Clone, Copy)]
pub struct PlainRead {
    pub command: &'static Command,
    pub slot: Slot,
}

/// What a side port keeps from one read to the next.
pub struct Runner {
    pub hints: Vec<Hint>,
    timer: Timer,
    work_max: usize,
    named: Named,
    runs: u64,
}

/// What all reads see while the side port has the log.
#[derive(Clone, Copy)]
pub struct Sitting<'a> {
    pub log: &'a Log,
    pub permit: &'a Permit,
    pub now: Time,
}

impl PlainRead {
    #[inline]
    pub fn of(args: Args) -> Option<PlainRead> {
        let command = Command::named(args.first()?).filter(|it| !it.writes)?;
        let is_plain = matches!(Run::of(command), Run::Data(_))
            && Command::find(args).is_ok()
            && command.permit(args, Some(Role::ReadOnly)).is_ok()
            && !command.may_block(args);
        let slot = is_plain.then(|| command.slot(args).ok())???;
        Some(PlainRead { command, slot })
    }
}

impl Runner {
    pub fn new(config: &Config) -> Runner {
        Runner {
            hints: Vec::new(),
            timer: Timer::new(config.time_limit),
            work_max: config.jobs.short_work,
            named: Named::default(),
            runs: 0,
        }
    }

    pub fn begin_sitting(&mut self) {
        self.timer.begin_turn();
    }

    /// Writes the reply, or else nothing.
    #[inline]
    pub fn run<'a>(
        &mut self,
        request: (PlainRead, Args<'a>),
        sitting: Sitting,
        (reply, arena): (&mut Reply, &'a Bump),
    ) -> Option<Effects<'a>> {
        let Sitting { log, permit, now } = sitting;
        reply.begin();
        let mut effects = self.attempt(request, false, sitting, (reply, arena));
        if effects
            .as_ref()
            .is_some_and(|it| !log.is_saved(it.newest_seen))
            && !Mutant::SidePortShowsUnsaved.is_on()
        {
            reply.rewind(0);
            effects = (log.may_read_saved(permit.wall_ms(now)))
                .then(|| self.attempt(request, true, sitting, (reply, arena)))?
                .inspect(|_| Mark::ReadFromSaved.hit());
        }
        if effects.is_none() {
            reply.rewind(0);
        }
        effects
    }

    #[inline]
    fn attempt<'a>(
        &mut self,
        (PlainRead { command, slot }, args): (PlainRead, Args<'a>),
        is_of_saved: bool,
        Sitting { log, permit, now }: Sitting,
        (reply, arena): (&mut Reply, &'a Bump),
    ) -> Option<Effects<'a>> {
        let final_above = match log.notice.final_above(slot) {
            Some(Some(_)) if Mutant::SidePortReadsUnsettled.is_on() => None,
            None if Mutant::SidePortServesAnySlot.is_on() => None,
            found => found?,
        };
        let Run::Data(run) = Run::of(command) else {
            return None;
        };
        self.runs += 1;
        let seed = now.0 ^ self.runs.rotate_right(24);
        let mut keys = View::new(log, slot, final_above, permit.wall_ms(now), seed, arena);
        (keys.level, keys.calendar) = (permit.level, permit.calendar);
        (keys.work_max, keys.deadline) = (self.work_max, self.timer.deadline());
        keys.is_of_saved = is_of_saved;
        keys.hints = &self.hints;
        if args.len() > 2 && command.keys != Keys::First {
            keys.prefetch(command.keys_in(args));
        }
        self.named.clear();
        let mut call = scatterback_datatypes::Call {
            args,
            keys,
            reply,
            attempt: Attempt::default(),
            named: &mut self.named,
            first_sent_ms: None,
            is_no_hold: false,
            is_scripted: false,
            is_reply_used: false,
        };
        run(&mut call).ok()?;
        let replied = call.reply.written().len();
        (call.keys.charge(STEP_WORK + replied * FRESH_BYTE_WORK)).ok()?;
        // Only the serving thread shows the time, so that it never goes back. An expiry is a use of it too.
        let is_whole = !call.reply.overflowed() && !call.keys.has_used_time();
        let effects = call.keys.into_effects();
        (is_whole && effects.writes.is_empty() || Mutant::SidePortExpiresKeys.is_on())
            .then_some(effects)
    }
}
