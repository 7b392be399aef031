//! Shows that this master still owned its slots after a request was sent (rule: wait-out-the-lease).
//!
//! Its own clock cannot show that, since it may have stood still during a pause. So all input gets a
//! *ticket* when it arrives, and is *confirmed* once the backups have answered a message with that
//! ticket or a later one. A request that appends needs nothing more, because its reply waits for the
//! backups anyway. Nor do the requests that had arrived behind it, whose replies wait for that one.
//! But a write that sets a lifetime is confirmed before it is appended, since a pause would have set its
//! deadline back (rule: clocks-are-outvoted).

use crate::host::Host;
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_spec::Command;
use std::collections::VecDeque;

/// A request that does this much work takes about as long as a confirmation.
const COSTLY_WORK: usize = 128 << 10;
/// Further arrivals share the ticket of the last.
const LATER_MAX: usize = 32;

#[derive(Default)]
pub struct Freshness {
    /// The input that has the front request, and whether that had arrived before the last append.
    front: Batch,
    is_front_behind_write: bool,
    later: Option<Box<Later>>,
    /// Since then, a command that could have written has done much work and only read.
    had_costly_read: bool,
    /// So many requests, from the front one on, are confirmed by their sender (rule: witnesses-vouch).
    witnessed: u32,
    /// Its input has got a new ticket for an expiry, and the connection has since waited for nothing else.
    is_renewed: bool,
}

/// The same for each arrival since. On a connection that many callers share, each read thus waits only for the first
/// question after its own arrival.
#[derive(Default)]
struct Later(VecDeque<(Batch, bool)>);

#[derive(Clone, Copy, Default)]
struct Batch {
    /// Where in the whole stream it ends.
    end: usize,
    ticket: Time,
}

impl Freshness {
    /// The front request is about to run. It ends at `front_end`, and all input so far at `end`.
    #[inline]
    pub fn note_input(&mut self, (front_end, end): (usize, usize), host: &dyn Host) {
        while self.front.end < front_end
            && let Some(next) = self.later.as_mut().and_then(|it| it.0.pop_front())
        {
            (self.front, self.is_front_behind_write) = next;
        }
        if end <= self.newest().0.end {
            return;
        }
        let ticket = host.next_ticket();
        let new = (Batch { end, ticket }, false);
        // A request whose ticket rose with each arrival behind it might never be confirmed.
        if self.front.end < front_end {
            (self.front, self.is_front_behind_write) = new;
        } else {
            let Later(later) = &mut **self.later.get_or_insert_default();
            later.truncate(LATER_MAX - 1);
            later.push_back(new);
        }
    }

    /// Whether the front request may be answered without appending. If not, it soon may.
    #[inline]
    pub fn confirm(&mut self, host: &mut dyn Host) -> bool {
        self.newest().1 || self.confirm_beforehand(host) || self.is_front_behind_write
    }

    /// The sender of so many requests behind the front one has them confirmed.
    pub fn leave_to_witnesses(&mut self, count: u16) {
        self.witnessed = 1 + u32::from(count);
    }

    /// Whether the front request is among those.
    #[inline]
    pub fn is_witnessed(&self) -> bool {
        self.witnessed > 0
    }

    /// The front request has its reply.
    #[inline]
    pub fn end_request(&mut self) {
        if !Mutant::ConsentLasts.is_on() {
            self.witnessed = self.witnessed.saturating_sub(1);
        }
    }

    /// The same without relying on an answer to an append, which has yet to come.
    #[inline]
    pub fn confirm_beforehand(&mut self, host: &mut dyn Host) -> bool {
        let newest = self.newest().0.ticket;
        if newest == Time(0) {
            return true;
        }
        let confirmed_at = host.confirmed_at();
        if newest <= confirmed_at {
            self.give_all(Time(0));
        } else {
            // A deep pipeline's next batch is confirmed while this one runs.
            host.ask_confirmation(newest);
        }
        self.front.ticket <= confirmed_at
    }

    /// The front request has found a deadline passed that is later than the last confirmation. It waits for the next.
    ///
    /// Only the jurors' answers show that this node's clock has not leapt (rule: clocks-are-outvoted).
    #[cold]
    pub fn renew(&mut self, host: &mut dyn Host) {
        if !self.is_renewed || self.confirm_beforehand(host) {
            let ticket = host.next_ticket();
            self.give_all(ticket);
            self.is_renewed = true;
            host.ask_confirmation(ticket);
        }
    }

    /// Whether the front request is to judge expiry by the confirmed time. In a busy hash, another deadline passes
    /// during each round trip, so a pipeline waits only once.
    #[inline]
    pub fn has_waited_for_expiry(&mut self, host: &mut dyn Host) -> bool {
        self.is_renewed && self.confirm_beforehand(host)
    }

    /// The connection's turn has ended, and not for lack of a confirmation.
    #[inline]
    pub fn end_turn(&mut self) {
        self.is_renewed = false;
    }

    /// Whether to confirm a request before it runs. Any other is run to see whether it writes, and
    /// if it does not, once more after its confirmation.
    #[inline]
    pub fn expects_read(&self, command: &'static Command) -> bool {
        !command.writes && command.fits_transaction() || self.had_costly_read
    }

    /// The front request has done this work, and appends nothing.
    #[inline]
    pub fn note_read(&mut self, command: Option<&'static Command>, work: usize) {
        if work >= COSTLY_WORK && command.is_some_and(|it| !self.expects_read(it)) {
            self.had_costly_read = true;
        }
    }

    /// The front request has appended, and the backups will be sent that after now.
    #[inline]
    pub fn note_write(&mut self) {
        (self.is_front_behind_write, self.had_costly_read) = (true, false);
        if let Some(later) = &mut self.later {
            let unmarked = later.0.iter_mut().rev().take_while(|it| !it.1);
            unmarked.for_each(|it| it.1 = true);
        }
    }

    #[inline]
    fn newest(&self) -> (Batch, bool) {
        let last = self.later.as_ref().and_then(|it| it.0.back().copied());
        last.unwrap_or((self.front, self.is_front_behind_write))
    }

    /// All input so far becomes one batch with this ticket.
    #[inline]
    fn give_all(&mut self, ticket: Time) {
        (self.front, self.is_front_behind_write) = self.newest();
        (self.front.ticket, self.later) = (ticket, None);
    }
}
