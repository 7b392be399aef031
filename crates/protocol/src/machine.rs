//! The contract between a state machine and its driver, real or simulated.

use crate::disk::{DiskDone, DiskJob};
use crate::door::{Read, Sighting};
use crate::halves::{BackupOrder, BackupStatus};
use crate::message::Message;
use crate::pages::{PageOrder, Pages};
use crate::pulse::{PulseOrder, Standing};
use crate::segment::NoteChange;
use crate::store::{StoreReply, StoreRequest};
use crate::{Addr, Clock, ClusterId, Time};

/// A node or a coordinator.
///
/// The driver works in turns: it hands over what has arrived, *then* reads the clock and calls
/// [`poll`](Machine::poll), then carries out the [`Outbox`]. That order is what makes leases safe:
/// a request is judged by a time that lies between its sending and its answer, however long the
/// process was paused and wherever.
pub trait Machine {
    /// `now` was read after the input arrived.
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox);

    /// Does a bounded amount of work, and returns when to be polled again if nothing arrives.
    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time;

    /// False if nothing that it was handed since the last poll needs one. The driver may then go on waiting.
    fn wants_turn(&self) -> bool {
        true
    }

    /// The driver sends this with each message.
    fn cluster(&self) -> ClusterId;

    /// Whether it is the backup of this incarnation, and still serves this log (rule: witnesses-vouch).
    fn vouches(&self, _log: crate::LogId, _incarnation: crate::LogId) -> bool {
        false
    }
}

#[derive(Debug)]
pub enum Input {
    Message {
        from: Addr,
        cluster: ClusterId,
        message: Message,
    },
    /// The peer closed or reset an urgent connection, or refused a new one. A hint, never a proof.
    /// Timeouts and connections closed for being idle are not reported.
    Disconnected {
        peer: Addr,
        refused: bool,
    },
    Disk(DiskDone),
    Store(StoreReply),
    Pages(Pages),
    Pulse(Standing),
    /// These two pass between the [halves](crate::halves) of a node that is divided.
    BackupOrder(BackupOrder),
    BackupStatus(Box<BackupStatus>),
    /// The operator wants the process to end. The machine sets [`Outbox::exit`] when it is ready.
    Stop,
}

#[derive(Debug, Default)]
pub struct Outbox {
    /// Any of these may be lost, and a machine may write to itself. Those for one peer and
    /// [lane](Message::lane) should stay in order; only speed depends on it.
    pub messages: Vec<(Addr, Message)>,
    /// These must be made before any of the messages leaves. A driver may keep no notes at all,
    /// but must never keep one that is out of date.
    pub notes: Vec<NoteChange>,
    /// Each is answered by one [`Input::Disk`].
    pub disk: Vec<DiskJob>,
    /// Each is answered by one [`Input::Store`], and no second is made before that.
    pub store: Vec<StoreRequest>,
    /// Each is answered by one [`Input::Pages`], or never: only speed depends on it.
    pub pages: Vec<PageOrder>,
    /// A driver may have no [pulse](crate::pulse): only speed depends on it.
    pub pulse: Option<Box<PulseOrder>>,
    /// For the other [half](crate::halves) of a node that is divided. The orders go ahead of the
    /// messages.
    pub backup_orders: Vec<BackupOrder>,
    pub backup_status: Option<BackupStatus>,
    /// End the process: cleanly, or with this line for the operator.
    pub exit: Option<Result<(), String>>,
}

impl Outbox {
    pub fn send(&mut self, to: Addr, message: impl Into<Message>) {
        self.messages.push((to, message.into()));
    }
}

/// A client's connection. The driver picks small numbers, and may reuse one after closing it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub usize);

/// A node's client port, as streams of bytes. Commands run when the node is polled.
pub trait ClientPort {
    fn open(&mut self, client: ClientId);

    /// Says where a connection comes from.
    fn set_address(&mut self, client: ClientId, addr: Addr);

    /// Says that a connection which has just been opened was made after this time.
    fn date_connection(&mut self, client: ClientId, after: Time);

    /// The same connection has TLS. See [`Visitor::note_tls`](crate::door::Visitor::note_tls).
    fn note_tls(&mut self, client: ClientId);

    /// Whether it has yet to log in. Until then, the driver may close it to make room.
    fn awaits_login(&self, client: ClientId) -> bool;

    /// For input that has come with the last [poll](Self::note_poll).
    fn receive(&mut self, client: ClientId, bytes: &[u8]);

    fn receive_dated(&mut self, client: ClientId, bytes: &[u8], read: Read);

    /// All hang-ups of open connections until then have been told, and no socket that the port wants read had been
    /// left unread for long (rule: no-late-writes).
    fn note_poll(&mut self, at: Time);

    /// Whether the driver is to [observe](Self::observe) the socket before it next sends on it.
    fn wants_look(&self, client: ClientId) -> bool;

    /// Whether a refusal is among the replies that have yet to be sent.
    fn is_refusing(&self, _client: ClientId) -> bool {
        false
    }

    /// At most so many bytes have waited to be read for a while, and the client may not have seen the refusals when it
    /// sent them (rule: refusals-are-not-overtaken).
    fn note_unread(&mut self, _client: ClientId, _bytes: usize) {}

    /// What the driver has just seen of the socket. It must tell of each hang-up unasked, before the node is
    /// polled with any input that came after it, although some of that client's own may be unread. If it
    /// cannot, it must [say so](Self::set_hang_ups_told_until).
    /// No hang-up had come by `told_until`, unless it has been told before.
    fn observe(&mut self, client: ClientId, now: Time, sighting: Sighting, told_until: Time);

    /// Gives the hang-up that is told next a time between the client's last data and its close. Without
    /// that, hang-ups count in the order in which they are told.
    fn date_hang_up(&mut self, client: ClientId, at: Time);

    /// Hang-ups from after this time may not have been told, as when connections wait to be accepted. It is
    /// [`Time::NEVER`] at first, and whenever nothing waits.
    fn set_hang_ups_told_until(&mut self, until: Time);

    /// Some of those from after this time have been noticed, and the next turns will tell them. Later writes wait
    /// for that however long it takes, since such a client may be blocked for the element that one of them pushes.
    fn set_hang_ups_noticed_after(&mut self, after: Time);

    /// For a client whose connection is broken: whether the rest of its input is to run all the same.
    fn runs_after_reset(&self, client: ClientId) -> bool;

    /// The client sends nothing more. It may have gone, or may still read its replies.
    fn end_input(&mut self, client: ClientId);

    /// Forgets the connection, and its commands that have not run.
    fn close(&mut self, client: ClientId);

    /// While this is false, the driver leaves the client's bytes in the socket.
    fn wants_input(&self, client: ClientId) -> bool;

    /// A client that has new output, wants input again or a look, or is finished.
    fn next_ready(&mut self) -> Option<ClientId>;

    fn output(&self, client: ClientId) -> &[u8];

    /// Drops the first `sent` bytes of the output. The node must be polled again if it was waiting
    /// for room, which the result says.
    fn advance(&mut self, client: ClientId, sent: usize) -> bool;

    /// The driver is to send what output it can, and close the connection.
    fn is_finished(&self, client: ClientId) -> bool;

    /// None if it can have no [side ports](crate::side).
    fn lender(&mut self) -> Option<&mut dyn crate::side::Lender> {
        None
    }
}
