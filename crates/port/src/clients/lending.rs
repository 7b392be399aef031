//! The serving thread's end of the connections that are lent to side ports.

use super::Clients;
use crate::connection::Connection;
use crate::latency::Latencies;
use crate::side::{Address, Side};
use scatterback_commands::families::witnesses::UNHEARD_MAX;
use scatterback_commands::session::Stage;
use scatterback_commands::shared::Shared;
use scatterback_commands::{Command, Host, Lendable};
use scatterback_log::Log;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::side::{Answered, Handout, Lender, Parcel, Relayed, SidePort, Terms};
use scatterback_protocol::{Clock, LogId, Time};
use std::collections::VecDeque;

/// Longer output is not worth a copy.
const HANDOUT_BYTES_MAX: usize = 1 << 20;

/// What the client port knows of its side ports.
#[derive(Default)]
pub struct Lending {
    address: Address,
    /// The log that is at that address.
    log: Option<LogId>,
    /// How many connections they have.
    pub(super) lent: usize,
    uncounted: Vec<Answered>,
    /// That of the last turn's commands, if side ports may answer as those would.
    clock: Option<Clock>,
    may_consent: bool,
}

impl Lending {
    /// The clock for a permit, and whether that is to allow consents. None if no side port is to answer.
    pub fn conditions(&self) -> Option<(Clock, bool)> {
        let clock = self.clock.filter(|_| self.lent > 0)?;
        Some((clock, self.may_consent))
    }

    /// Lets side ports find this log.
    pub fn show(&mut self, id: LogId, log: &Lendable<Log>) {
        if self.log.replace(id) != Some(id) {
            *self.address.lock().expect("no thread panics") = Some(log.reader());
        }
    }

    /// Comes after a turn's commands.
    #[inline]
    pub(super) fn end_turn(
        &mut self,
        clock: Clock,
        shared: &mut Shared,
        latencies: &mut Latencies,
        host: &mut dyn Host,
    ) {
        if self.lent == 0 && self.uncounted.is_empty() {
            return self.clock = None;
        }
        // Only the master's own questions keep its bounds on the jurors' clocks narrow, and find late jurors.
        if !self.uncounted.is_empty() && host.confirmed_at() + UNHEARD_MAX / 4 < clock.now {
            host.ask_confirmation(host.next_ticket());
        }
        for answered in self.uncounted.drain(..) {
            shared.stats.add_answered(&answered);
            shared.witnessed += answered.witnessed;
            for run in &answered.runs {
                shared.census.requests += u64::from(run.requests);
                shared.census.side_requests += u64::from(run.requests);
                latencies.record(run.command, run.took, run.requests);
            }
            (answered.slots.iter()).for_each(|&(slot, count)| host.count_requests(slot, count));
        }
        self.clock = Some(clock).filter(|_| !shared.announcements.are_left());
        self.may_consent = shared.may_consent();
    }
}

impl Lender for Clients {
    fn new_side_port(&mut self) -> Box<dyn SidePort> {
        Box::new(Side::new(self.lending.address.clone(), &self.shared.config))
    }

    fn is_calm(&self, client: ClientId) -> bool {
        (self.connections.get(client)).is_some_and(|it| is_calm(it, self.now))
    }

    fn prefetch(&self, input: &VecDeque<Parcel<Relayed>>) {
        for parcel in input {
            let lines = parcel.bytes.chunks(64).take(32);
            lines.for_each(|it| scatterback_log::prefetch(it.as_ptr()));
        }
        (self.connections).prefetch(input.iter().flat_map(Parcel::clients));
    }

    fn lend(&mut self, client: ClientId) -> Handout {
        let connection = self.connections.get_mut(client).expect("it is calm");
        assert!(connection.output.released().is_empty() && !connection.door.is_lent);
        connection.door.lend(self.polled_at);
        self.lending.lent += 1;
        // The next turn gives a permit.
        self.has_news |= self.lending.lent == 1;
        handout(connection, &self.shared)
    }

    /// The door is not told that replies have left, since it would take that for a sign of life (rule: no-late-writes).
    fn hand_out(&mut self, client: ClientId, parcel: &mut Parcel<Handout>) -> bool {
        let start = parcel.begin_item();
        let has_work = self.update(client, |it| {
            parcel.bytes.extend_from_slice(it.output.released());
            it.output.advance(parcel.bytes.len() - start);
        });
        let connection = self.connections.get(client).expect("it is lent");
        parcel.end_item(client, start, handout(connection, &self.shared));
        self.shared.stats.output_bytes += (parcel.bytes.len() - start) as u64;
        self.has_news |= has_work;
        has_work
    }

    fn take_back(&mut self, client: ClientId, unsent: &[u8]) {
        self.lending.lent -= 1;
        let counted = &mut self.shared.stats.output_bytes;
        *counted = counted.saturating_sub(unsent.len() as u64);
        self.has_news |= self.update(client, |it| it.take_back(unsent));
    }

    fn count(&mut self, answered: Answered) {
        for &(client, command) in &answered.active {
            if let Some(connection) = self.connections.get_mut(client) {
                connection.session.last_request = (self.now, Command::all().nth(command));
            }
        }
        self.lending.uncounted.push(answered);
        self.has_news = true;
    }
}

/// Nothing about it calls for a look at its socket, or depends on just when a reply leaves.
fn is_calm(it: &Connection, now: Time) -> bool {
    it.session.role.is_some()
        && it.wants_input()
        && !it.has_refusals()
        && !it.session.has_hung_up
        && !it.door.is_in_doubt()
        && !it.is_blocked_under_tls()
        && !it.door.visitor.may_hide_close(now)
        && !it.output.is_cut_off()
        && it.output.released().len() <= HANDOUT_BYTES_MAX
}

fn handout(
    Connection {
        input,
        output,
        session,
        ..
    }: &Connection,
    shared: &Shared,
) -> Handout {
    let is_done = input.is_between_requests()
        && output.is_empty()
        && matches!(session.front.stage, Stage::Fresh)
        && session.transaction.is_none()
        && session.subscribed.is_empty()
        && !session.freshness.is_witnessed();
    let resp3 = output.reply.resp3;
    let terms = match session.last_failover.filter(|_| resp3) {
        None => Some(None),
        Some(told) => shared.last_map_without_news(told).map(Some),
    };
    Handout {
        input_end: input.ends().1,
        terms: (terms.filter(|_| is_done)).map(|map_version| Terms { resp3, map_version }),
    }
}
