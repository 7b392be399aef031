//! The thread that runs a process's pulse. It stands still with the whole process, and with no
//! other thread.

use super::Id;
use super::agenda::Event;
use super::clock::MonotonicClock;
use super::context::Context;
use super::network::{Network, Packet, id_of, peer_addr};
use super::thread::Thread;
use scatterback_protocol::message::Message;
use scatterback_protocol::pulse::{Pulse, Standing};

pub(super) struct PulseThread {
    id: Id,
    pub pulse: Pulse,
    pub thread: Thread,
}

impl PulseThread {
    pub fn start(cx: &mut Context, id: Id) -> PulseThread {
        let mut thread = Thread::new(id, Event::Beat, cx.now);
        // Processes that start together do not beat together.
        let phase = cx.setup.timing.pulse() / 16 * (id as u32 * 7 % 16);
        thread.wake(cx, cx.now + phase);
        let pulse = Pulse::new(cx.setup.timing);
        PulseThread { id, pulse, thread }
    }

    /// Does nothing unless a beat is due.
    pub fn beat(
        &mut self,
        cx: &mut Context,
        monotonic: MonotonicClock,
        network: &mut Network,
    ) -> Option<Standing> {
        if !self.thread.begin_turn(cx) {
            return None;
        }
        let mut out = Vec::new();
        for packet in network.take_pulses(self.id, cx.now) {
            if let Message::Pulse(message) = packet.message {
                (self.pulse).hear(peer_addr(packet.from), packet.cluster, message, &mut out);
            }
        }
        let standing = self.pulse.beat(monotonic.reading(cx.now), &mut out);
        for (to, message) in out {
            let packet = Packet {
                from: self.id,
                to: id_of(to),
                cluster: self.pulse.cluster(),
                message: message.into(),
            };
            network.transmit(cx, Box::new(packet));
        }
        self.thread.forget_wishes();
        self.thread.wake(cx, monotonic.when(self.pulse.due()));
        standing
    }
}
