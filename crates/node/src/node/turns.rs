//! The node as its driver sees it: what it does with each input, and in each turn.

use super::Node;
use crate::leaving::Next;
use crate::{halves, notice};
use scatterback_master::Master;
use scatterback_protocol::clocks::Certainty;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::message::{Message, ToMaster};
use scatterback_protocol::{Clock, ClusterId, LogId, Time};

impl Node {
    /// Whether it is taking over slots.
    pub fn is_restoring(&self) -> bool {
        (self.master.as_ref()).is_some_and(|it| it.slots_restoring() > 0)
    }

    /// When it last read the time, and its two bounds then, in milliseconds. None unless it could serve by them.
    pub fn steady_times(&self) -> Option<(Time, [u64; 2])> {
        let master = self.master.as_ref()?;
        (self.expiry.steady_times()).filter(|it| master.has_lease(it.0))
    }

    /// To jobs and side ports. Whatever next uses the log or the port takes it back.
    fn lend(&mut self) {
        if let Some(master) = &mut self.master {
            master.lendable_log().lend();
        }
        self.clients.lend();
    }
}

impl Machine for Node {
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox) {
        let sent = out.messages.len();
        let input = self.trade_routes.unpack(input, self.cluster(), now);
        let input = self.detours.unpack(input, self.cluster(), now);
        let (juror, is_for_backup) = (juror_of(&input), halves::is_only_for_backup(&input));
        self.has_backup_news |= is_for_backup && !halves::is_mere_question(&input);
        match input {
            Input::Message {
                from,
                cluster,
                message,
            } => self.receive(now, from, cluster, message, out),
            Input::Disconnected { peer, refused } => {
                self.backup.handle(now, input, self.link.map(), out);
                self.disconnected(now, peer, refused);
            }
            Input::Disk(_) => self.backup.handle(now, input, self.link.map(), out),
            Input::BackupStatus(status) => self.backup.note_status(*status),
            Input::Pages(pages) => {
                if let Some(master) = &mut self.master {
                    master.log().page_pool(pages);
                }
            }
            Input::Pulse(standing) => self.loss = standing.loss,
            Input::Store(_) | Input::BackupOrder(_) => {}
            Input::Stop => {
                let slots_kept = self.master.as_ref().map(Master::slots_kept);
                if self.leaving.begin(now, slots_kept) == Next::StopServing {
                    self.stop_serving(now);
                }
            }
        }
        // Of the answers to one question, only the last that is needed costs the master a turn.
        let is_news = |juror| {
            self.expiry.certainty(now) != Certainty::Sure
                || self.master.as_ref().is_none_or(|it| it.is_news(juror))
        };
        if !is_for_backup && juror.is_none_or(is_news) {
            self.serving_due = Time(0);
        }
        // A notice that may be out of date is not shown (rule: side-ports-only-read).
        match &mut self.master {
            Some(master) if self.serving_due == Time(0) => master.lendable_log().recall(),
            Some(master) if juror.is_some() => master.lendable_log().lend(),
            _ => {}
        }
        self.backup.send_orders(out);
        self.detours.repeat(out, sent, now);
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        let sent = out.messages.len();
        let (now, window) = (clock.now, self.config.timing.traffic_window());
        self.has_backup_news = false;
        // A backup needs two turns for each batch of writes, since another thread writes it.
        if now < self.serving_due && !self.clients.has_news() {
            self.lend();
            let backup = self.backup.poll(now, self.link.map(), out);
            self.detours.repeat(out, sent, now);
            return backup.min(self.serving_due);
        }
        self.end_incarnation_if_dead();
        if std::mem::take(&mut self.has_new_coordinators) {
            self.order_pulse(self.backup.cluster(), out);
        }
        let was_walked = self.is_recent(self.clients.last_walked(), now);
        let was_isolated = self.is_isolated();
        let serving = self.serve(clock, out);
        if !was_walked && self.is_recent(self.clients.last_walked(), now)
            || !was_isolated && self.is_isolated()
        {
            self.report_unasked(now, out);
        }
        let backup = self.backup.poll(now, self.link.map(), out);
        self.traffic.poll(now, window, self.clients.latencies());
        let membership = match self.leaving.has_begun() {
            true => self.leave(now, out),
            false => self.stay_joined(now, out),
        };
        let deadlines = [
            serving,
            membership,
            self.indirect_probes.poll(now, out),
            self.poll_gossip(now, out),
            self.poll_offer(now, out),
            self.free_remains(now),
            self.trade_routes.steer(out, sent, self.link.map(), now),
        ];
        self.backup.send_orders(out);
        self.detours.repeat(out, sent, now);
        let due = deadlines.into_iter().fold(Time::NEVER, Time::min);
        // Joining and leaving wait for the backup.
        let is_settled = self.master.is_some() && !self.leaving.has_begun();
        self.serving_due = if is_settled { due } else { Time(0) };
        if let Some(master) = &mut self.master {
            let place = (self.backup.cluster(), self.link.map());
            notice::post(master, self.clients.lending(), place, &self.expiry);
        }
        self.lend();
        due.min(backup)
    }

    fn wants_turn(&self) -> bool {
        self.has_backup_news || self.serving_due == Time(0)
    }

    fn vouches(&self, log: LogId, incarnation: LogId) -> bool {
        self.backup.vouches(log, incarnation)
    }

    fn cluster(&self) -> ClusterId {
        self.backup.cluster()
    }
}

/// The juror whose answer to a question this is.
fn juror_of(input: &Input) -> Option<LogId> {
    match input {
        Input::Message {
            message: Message::Master(ToMaster::Confirmed { question, .. }),
            ..
        } if question.is_datagram => Some(question.incarnation),
        _ => None,
    }
}
