//! The node as the sender of a direct client's writes: until when it vouches for that client
//! (rule: no-late-writes).

use scatterback_protocol::Time;
use scatterback_protocol::late::{GRACE, LOADER_PATIENCE, Presence, Sighting, Socket, Verdict};

#[derive(Default)]
pub struct Sender {
    pub presence: Presence,
    /// The client has had all its replies, and its next wait has yet to be dated.
    is_idle: bool,
    /// All that the client will ever send has been read.
    pub has_input_ended: bool,
    /// No reply can reach the client.
    pub is_reset: bool,
    /// It has hung up, and the rest of its input is wanted to see which slots that writes.
    pub is_scouted: bool,
    /// The front request is held until a look, or more input, has shown whether the client is there.
    pub is_undecided: bool,
    /// There has been a look since the front request last ran, or none could tell more.
    pub has_looked: bool,
    /// By the last read or look, more has arrived than has been read.
    pub is_backed_up: bool,
    /// Replies were due at the last look, none was on its way, and none has gone since.
    pub has_unsent_replies: bool,
    /// There is no memory to look for its close.
    pub must_not_read_on: bool,
    /// The client was there then. Its socket may have been full since, and it has had no reply. What a full
    /// socket has dropped is sent again even after a close, so no later packet is a sign of the client.
    stuck_since: Option<Box<Time>>,
}

impl Sender {
    pub fn new(now: Time) -> Sender {
        let mut sender = Sender {
            presence: Presence::new(now),
            ..Sender::default()
        };
        sender.note_idle();
        sender
    }

    /// Until the next request has run, only the kernel knows when it came.
    #[inline]
    pub fn note_idle(&mut self) {
        self.presence.note_request(Time::NEVER);
        self.is_idle = true;
    }

    /// The time until which the node vouches for a request that it runs now. The driver tells of every
    /// hang-up before a turn, so a socket that cannot hide one needs no look.
    #[inline]
    pub fn vouch(&mut self, now: Time) -> Time {
        if std::mem::take(&mut self.is_idle) {
            self.presence.note_request(now);
        }
        (self.is_undecided, self.has_looked) = (false, !self.presence.is_in_doubt());
        self.presence.note_poll(now);
        self.presence.vouch(now)
    }

    /// The socket may have been full from then on, so that the polls since have shown nothing.
    pub fn note_neglect(&mut self, since: Time) {
        if !self.presence.has_hung_up() {
            let since = self.stuck_since.take().map_or(since, |it| since.min(*it));
            (self.presence, self.stuck_since) = (Presence::new(since), Some(since.into()));
            self.presence.note_full();
        }
    }

    pub fn note_reply(&mut self, now: Time, is_deep: bool) {
        (self.stuck_since, self.has_unsent_replies) = (None, false);
        self.presence.note_reply(now, is_deep);
    }

    /// Whether it has shown itself, as by acknowledging a reply, too lately for a loader to have timed out since.
    pub fn is_streaming(&self, now: Time) -> bool {
        now < self.presence.seen_at() + LOADER_PATIENCE
    }

    pub fn has_given_up(&self, now: Time) -> bool {
        self.presence.after_late(now) == Verdict::GivenUp
    }

    /// A loader's socket is looked at often enough that its stamps seldom expire.
    #[inline]
    pub fn wants_look(&self, is_urgent: bool, now: Time) -> bool {
        self.presence.is_in_doubt()
            && (is_urgent || self.is_undecided || self.presence.vouch(now) < now + GRACE / 2)
    }

    pub fn observe(&mut self, now: Time, sighting: Sighting) {
        self.has_looked = true;
        self.is_reset |= sighting.socket == Socket::Reset;
        self.is_backed_up = sighting.socket == Socket::Full;
        if let (Some(&since), Socket::HungUp | Socket::Reset) =
            (self.stuck_since.as_deref(), sighting.socket)
        {
            self.note_neglect(since);
        }
        self.presence.observe(now, sighting);
        if self.is_backed_up {
            self.stuck_since
                .get_or_insert_with(|| self.presence.seen_at().into());
        }
    }
}
