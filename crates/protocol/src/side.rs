//! What passes between a node's serving thread and its *side ports*, which run on further threads.
//!
//! The serving thread *lends* a calm connection to a side port. That reads and writes the socket, answers plain reads
//! from the log between the node's turns, and passes all other input on. For anything unusual, such as a hang-up, a
//! refusal or a full socket, the serving thread takes the connection back. So these rules have one implementation:
//!
//! - The serving thread still watches every socket for its close, and looks for those after it has taken the side
//!   ports' input and before it runs that (rule: no-late-writes).
//! - A side port answers only while the serving thread has nothing left to do for the connection, and only as the
//!   [`Notice`] allows (rule: side-ports-only-read).

use crate::copies::BackupId;
use crate::door::Read;
use crate::machine::ClientId;
use crate::message::Message;
use crate::steady::Calendar;
use crate::time::drift;
use crate::{
    Addr, COPIES, Clock, ClusterId, FeatureLevel, LogId, Seq, Slot, SlotRange, SlotSet, Time,
};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// What the node's last turn allows. It is lent together with the log.
#[derive(Default)]
pub struct Notice {
    /// Without one, side ports answer nothing.
    pub permit: Option<Permit>,
    pub open: SlotSet,
    /// The slots that are served while they are replayed, in order, with the numbers above which entries are final.
    pub restoring: Vec<(SlotRange, Seq)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Permit {
    pub cluster: ClusterId,
    pub log: LogId,
    /// That of the turn's commands.
    pub clock: Clock,
    pub until: Time,
    pub calendar: Calendar,
    pub level: FeatureLevel,
    pub map_version: u64,
    /// The backups of a head that counts, in the order of their incarnations.
    pub witnesses: [BackupId; COPIES],
    /// The least and the most that each one's clock showed in that turn.
    pub clocks: [(u64, u64); COPIES],
    /// How long their datagrams may take. None if they are not to be asked so.
    pub patience: Option<Duration>,
    /// Whether senders may ask them instead (rule: witnesses-vouch).
    pub may_consent: bool,
}

/// Bytes from or for many connections, in order.
#[derive(Debug)]
pub struct Parcel<T> {
    /// Whatever is added here belongs to the next item that is [ended](Self::end_item).
    pub bytes: Vec<u8>,
    items: VecDeque<(ClientId, Range<usize>, T)>,
}

/// One read from a lent socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relayed {
    pub read: Read,
    /// The kernel's date, if the serving thread has yet to put that on its clock.
    pub arrival: u64,
}

/// How a connection stands once it has been sent all replies so far.
#[derive(Clone, Copy, Debug)]
pub struct Handout {
    /// Where the input ends that the serving thread has had.
    pub input_end: usize,
    /// Set if all of that is answered, and a read would do nothing but read.
    pub terms: Option<Terms>,
}

#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub resp3: bool,
    /// With any other map, its next reply may have to tell it of a failover.
    pub map_version: Option<u64>,
}

/// What a side port has answered, for the node's figures.
#[derive(Debug, Default)]
pub struct Answered {
    pub runs: Vec<Run>,
    pub slots: Vec<(Slot, u32)>,
    /// Some connections, each with the number of its last command.
    pub active: Vec<(ClientId, usize)>,
    pub hits: u64,
    pub misses: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub witnessed: u64,
}

/// Requests with the same command, which took about as long.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub command: usize,
    pub requests: u32,
    pub work: usize,
    pub took: Duration,
}

/// What a side port wants done.
#[derive(Debug, Default)]
pub struct SideOutbox {
    pub replies: Parcel<()>,
    /// For the serving thread, as are the figures.
    pub input: Parcel<Relayed>,
    pub answered: Option<Answered>,
    /// These are datagrams, and their answers are for this side port alone.
    pub questions: Vec<(Addr, ClusterId, Message)>,
}

/// A side port, as its driver sees it.
pub trait SidePort: Send {
    /// To be called when a connection is lent, and with each of the serving thread's replies to it.
    fn follow(&mut self, client: ClientId, handout: Handout);

    /// While this is false, the driver leaves the client's bytes in the socket. A reply may change it.
    fn wants_input(&self, client: ClientId) -> bool;

    fn receive(&mut self, client: ClientId, bytes: &[u8], relayed: Relayed, out: &mut SideOutbox);

    /// Passes on all of its input that is not answered, and answers none of it until the next handout.
    fn release(&mut self, client: ClientId, out: &mut SideOutbox);

    /// Asks the witnesses about what it has received. That is best done before anything else.
    fn ask(&mut self, now: Time, out: &mut SideOutbox);

    fn hear(&mut self, now: Time, cluster: ClusterId, message: Message);

    /// Answers some reads, and returns when to be asked and polled again. It waits for the log until it `gives_up`,
    /// and reads the clock after that.
    fn poll(
        &mut self,
        clock: &dyn Fn() -> Time,
        gives_up: &dyn Fn() -> bool,
        out: &mut SideOutbox,
    ) -> Time;

    /// So many side ports are at work, and share the witnesses' time.
    fn set_company(&mut self, count: usize);
}

/// The part of a [client port](crate::machine::ClientPort) that lends connections.
pub trait Lender {
    fn new_side_port(&mut self) -> Box<dyn SidePort>;

    /// Whether a connection can be lent, or stay so. The driver asks after each input, and before each handout.
    fn is_calm(&self, client: ClientId) -> bool;

    /// Makes it faster to receive this input.
    fn prefetch(&self, input: &VecDeque<Parcel<Relayed>>);

    /// It must have no output.
    fn lend(&mut self, client: ClientId) -> Handout;

    /// Moves its output into the parcel. The node must be polled again if it was waiting for room, which the result says.
    fn hand_out(&mut self, client: ClientId, parcel: &mut Parcel<Handout>) -> bool;

    /// These replies go ahead of its output.
    fn take_back(&mut self, client: ClientId, unsent: &[u8]);

    fn count(&mut self, answered: Answered);
}

impl Notice {
    /// None unless the slot is served. Otherwise as in `restoring`.
    #[inline]
    pub fn final_above(&self, slot: Slot) -> Option<Option<Seq>> {
        if self.open.contains(slot) {
            return Some(None);
        }
        let place = self.restoring.partition_point(|it| it.0.last < slot);
        let found = self.restoring.get(place).filter(|it| it.0.contains(slot));
        found.map(|it| Some(it.1))
    }
}

impl Permit {
    /// No turn would judge expiry by a later time until now.
    pub fn wall_ms(&self, now: Time) -> u64 {
        let passed = now - self.clock.now;
        (self.clock.wall_ms).saturating_add((passed + drift(passed)).as_millis() as u64 + 1)
    }

    /// What a witness's clock can have shown between two times, unless it or this node's has stood still or leapt.
    pub fn expected(&self, witness: usize, (from, to): (Time, Time)) -> (u64, u64) {
        let ((least, most), at) = (self.clocks[witness], self.clock.now);
        let slack = drift((to - at).max(at - from)).as_nanos() as u64;
        (
            least.saturating_add(from.0).saturating_sub(at.0 + slack),
            most.saturating_add(to.0 + slack).saturating_sub(at.0),
        )
    }
}

impl<T> Default for Parcel<T> {
    fn default() -> Self {
        let (bytes, items) = Default::default();
        Parcel { bytes, items }
    }
}

impl<T> Parcel<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> + Clone {
        self.items.iter().map(|it| it.0)
    }

    #[inline]
    pub fn push(&mut self, client: ClientId, bytes: &[u8], note: T) {
        let start = self.begin_item();
        self.bytes.extend_from_slice(bytes);
        self.end_item(client, start, note);
    }

    /// Returns where in the bytes it starts.
    #[inline]
    pub fn begin_item(&mut self) -> usize {
        if self.is_empty() {
            self.bytes.clear();
        }
        self.bytes.len()
    }

    #[inline]
    pub fn end_item(&mut self, client: ClientId, start: usize, note: T) {
        (self.items).push_back((client, start..self.bytes.len(), note));
    }

    #[inline]
    pub fn pop(&mut self) -> Option<(ClientId, &[u8], T)> {
        let (client, range, note) = self.items.pop_front()?;
        Some((client, &self.bytes[range], note))
    }

    /// Takes out all that is one connection's.
    pub fn extract(&mut self, client: ClientId, mut take: impl FnMut(&[u8], &T)) {
        self.items.retain(|(whose, range, note)| {
            if *whose == client {
                take(&self.bytes[range.clone()], note);
            }
            *whose != client
        });
    }

    /// Leaves an empty one with room for more than as much.
    pub fn take(&mut self) -> Parcel<T> {
        let next = Parcel {
            bytes: Vec::with_capacity((2 * self.bytes.len()).min(64 << 10)),
            items: VecDeque::with_capacity(2 * self.items.len()),
        };
        std::mem::replace(self, next)
    }
}
