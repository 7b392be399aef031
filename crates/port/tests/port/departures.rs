//! Random clients write and hang up. No write may run after one to the same key that was sent after its
//! connection had hung up, and none may be left out unless there is such a write.

use crate::rig::{Rig, START_MS};
use fastrand::Rng;
use scatterback_protocol::Time;
use scatterback_protocol::door::Read;
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::collections::VecDeque;
use std::time::Duration;

const KEYS: [&str; 4] = ["{a}0", "{a}1", "b", "c"];
const CLIENTS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Stores the request's number, and returns the one before.
    Set(usize),
    Delete(usize),
    Flush,
    /// Takes a whole turn.
    Read,
}

#[derive(Debug)]
struct Request {
    action: Action,
    /// How many connections had hung up when it was sent, and when its own did.
    hang_ups: (usize, Option<usize>),
    /// When it reached the port, or the front of its connection if that was later.
    began: Time,
    /// The turn in which it was answered, and the reply's last line.
    reply: Option<(usize, String)>,
}

#[derive(Default)]
struct Client {
    unanswered: VecDeque<usize>,
    /// What the driver has yet to read, once it has told of the hang-up.
    unread: VecDeque<(Time, usize, String)>,
    hung_up_at: Option<Time>,
    /// Its closed socket has been sent a reply, so a reset is on its way.
    will_reset: bool,
}

struct Trial {
    rig: Rig,
    rng: Rng,
    /// It has no flushes and no slow requests, and the driver runs all input. In the others it drops some.
    is_gentle: bool,
    clients: [Client; CLIENTS],
    requests: Vec<Request>,
    hang_ups: usize,
    turns: usize,
    wake: Time,
}

impl Request {
    fn is_older_than(&self, other: &Request) -> bool {
        self.hang_ups.1.is_some_and(|it| it < other.hang_ups.0)
    }

    /// The turn and the reply, if it has run.
    fn success(&self) -> Option<(usize, &str)> {
        let (turn, reply) = self.reply.as_ref()?;
        (!reply.starts_with('-')).then_some((*turn, reply))
    }
}

impl Trial {
    fn compose(&mut self, action: Action) -> (usize, String) {
        let number = self.requests.len();
        let text = match (action, self.rng.u8(..4)) {
            (Action::Set(key), 0) => format!(
                "EVAL \"return redis.call('getset', '{}', '{number}')\" 0",
                KEYS[key]
            ),
            (Action::Set(key), _) => format!("GETSET {} {number}", KEYS[key]),
            (Action::Delete(key), _) => format!("GETDEL {}", KEYS[key]),
            (Action::Flush, _) => "FLUSHALL".into(),
            (Action::Read, _) => "GET large".into(),
        };
        let text = match text.starts_with("GETSET") && self.rng.u8(..4) == 0 {
            true => format!("ONCE c{number} 1 0 {START_MS} {text}\r\n"),
            false => text + "\r\n",
        };
        self.requests.push(Request {
            action,
            hang_ups: (self.hang_ups, None),
            began: self.rig.clock.now,
            reply: None,
        });
        (number, text)
    }

    fn choose(&mut self) -> Action {
        match self.rng.u8(..40) {
            0 if !self.is_gentle => Action::Flush,
            0..10 => Action::Delete(self.rng.usize(..KEYS.len())),
            _ => Action::Set(self.rng.usize(..KEYS.len())),
        }
    }

    fn deliver(&mut self, client: usize, (number, text): (usize, String)) {
        self.requests[number].began = self.rig.clock.now;
        self.clients[client].unanswered.push_back(number);
        // What is read after the hang-up had come before it.
        let now = self.rig.clock.now;
        let read = Read::at_once(text.len(), self.clients[client].hung_up_at.unwrap_or(now));
        self.rig
            .clients
            .receive_dated(ClientId(client), text.as_bytes(), read);
    }

    fn act(&mut self) {
        // No two clients act in the same microsecond, which is what dates can tell apart.
        self.rig.clock.now = self.rig.clock.now + Duration::from_micros(2);
        let client = self.rng.usize(..CLIENTS);
        if self.clients[client].hung_up_at.is_some() {
            return;
        }
        for _ in 0..[1, 1, 1, 2, 4][self.rng.usize(..5)] {
            let action = self.choose();
            let request = self.compose(action);
            self.deliver(client, request);
            if !self.is_gentle && self.rng.u8(..8) == 0 {
                for _ in 0..self.rng.u8(..30) {
                    let request = self.compose(Action::Read);
                    self.deliver(client, request);
                }
            }
        }
        let is_loader = match self.rng.u8(..10) {
            0..4 => return,
            4..9 => false,
            _ => true,
        };
        let mut at = self.rig.clock.now;
        for _ in 0..4 * usize::from(is_loader) {
            at = at + Duration::from_millis(self.rng.u64(..if self.is_gentle { 50 } else { 500 }));
            let action = self.choose();
            let (number, text) = self.compose(action);
            self.clients[client].unread.push_back((at, number, text));
        }
        let state = &mut self.clients[client];
        state.hung_up_at = Some(self.rig.clock.now);
        let unread = state.unread.iter().map(|it| &it.1);
        for &number in state.unanswered.iter().chain(unread) {
            self.requests[number].hang_ups.1 = Some(self.hang_ups);
        }
        self.hang_ups += 1;
        self.rig.hang_up(client, false);
        if !is_loader {
            self.rig.clients.end_input(ClientId(client));
        }
    }

    /// The port is served only if it has asked for that, so a missed wake-up shows as a long wait.
    fn turn(&mut self) {
        let now = self.rig.clock.now;
        for client in 0..CLIENTS {
            while let Some(it) = self.clients[client].unread.pop_front_if(|it| it.0 <= now) {
                self.deliver(client, (it.1, it.2));
                if self.clients[client].unread.is_empty() {
                    self.rig.clients.end_input(ClientId(client));
                }
            }
        }
        if self.wake <= now || self.rig.clients.has_news() {
            self.rig.clients.note_poll(now);
            self.wake = self.rig.clients.serve(self.rig.clock, &mut self.rig.host);
            while let Some(appended) = self.rig.host.log.take_appended(1) {
                self.rig.host.log.mark_saved(appended.last_seq);
                self.wake = now;
            }
        }
        self.rig.look();
        (0..CLIENTS).for_each(|client| self.collect(client));
        self.turns += 1;
        let is_busy = self.wake <= now;
        let ms = self
            .rng
            .u64(..if is_busy && self.is_gentle { 3 } else { 100 });
        let next = now + Duration::from_millis(ms);
        self.rig.clock.now = if is_busy { next } else { next.min(self.wake) };
    }

    fn collect(&mut self, client: usize) {
        let (now, state) = (self.rig.clock.now, &mut self.clients[client]);
        let mut output = self.rig.clients.output(ClientId(client));
        while let Some(end) = output.iter().position(|&it| it == b'\r') {
            let mut line = String::from_utf8_lossy(&output[..end]).into_owned();
            output = &output[end + 2..];
            if let Some(Ok(length)) = line.strip_prefix('$').map(str::parse::<usize>) {
                line = String::from_utf8_lossy(&output[..length.min(8)]).into_owned();
                output = &output[length + 2..];
            }
            let request = &mut self.requests[state.unanswered.pop_front().unwrap()];
            request.reply = Some((self.turns, line));
            if let Some(&next) = state.unanswered.front() {
                self.requests[next].began = now;
            }
        }
        if let Some(&front) = state.unanswered.front() {
            let limit_ms = match (state.hung_up_at.is_some(), self.is_gentle) {
                (false, true) => 1400,
                _ => 13_000,
            };
            let request = &self.requests[front];
            let is_in_time = now < request.began + Duration::from_millis(limit_ms);
            assert!(is_in_time, "it waits for too long: {request:?}");
        }
        let was_sent_a_reply = !self.rig.clients.output(ClientId(client)).is_empty();
        self.rig.discard_output(client);
        state.will_reset |= !self.is_gentle && state.hung_up_at.is_some() && was_sent_a_reply;
        let is_reset = state.will_reset && self.rng.u8(..4) == 0;
        if self.rig.is_closed(client) || is_reset {
            let is_served = state.unanswered.is_empty() && state.unread.is_empty();
            assert!(is_served || !self.is_gentle, "requests were dropped");
            *state = Client::default();
            self.rig.sockets.remove(&client);
            self.rig.closed.remove(&client);
            self.rig.clients.open(ClientId(client));
        }
    }

    fn check_key(&mut self, key: usize) {
        let last = self.rig.ask(&format!("GET {}", KEYS[key]));
        let requests = &self.requests;
        let is_relevant = |it: &&Request| {
            [Action::Set(key), Action::Delete(key), Action::Flush].contains(&it.action)
        };
        let writes = || requests.iter().filter(is_relevant);
        let replaced = |it: &Request| it.success()?.1.parse::<usize>().ok();
        for write in writes().filter(|it| it.action != Action::Flush) {
            let Some((turn, reply)) = write.success() else {
                let has_rival =
                    writes().any(|it| write.is_older_than(it) && it.success().is_some());
                assert!(has_rival || !self.is_gentle, "refused: {write:?}");
                continue;
            };
            if write.action == Action::Delete(key) && reply == "$-1" {
                continue;
            }
            let chain = std::iter::successors(replaced(write), |&it| replaced(&requests[it]));
            let answered_before = writes().filter(|it| it.success().is_some_and(|it| it.0 < turn));
            for earlier in chain.map(|it| &requests[it]).chain(answered_before) {
                assert!(
                    !write.is_older_than(earlier),
                    "{write:?} ran after {earlier:?}"
                );
            }
        }
        // A value goes only to a write that returns it, to one that got no reply, or to a flush.
        for (number, write) in requests.iter().enumerate() {
            if write.action == Action::Set(key) && write.reply.is_some() {
                let seen = writes().filter(|it| replaced(it) == Some(number)).count()
                    + usize::from(last.ends_with(&format!(" {number}")));
                let may_hide = |it: &Request| {
                    (it.action == Action::Flush || it.reply.is_none()) && !it.is_older_than(write)
                };
                let expected = usize::from(write.success().is_some());
                let is_right = seen == expected || seen == 0 && writes().any(may_hide);
                assert!(is_right, "seen {seen} times: {write:?}");
            }
        }
    }
}

fn run(seed: u64) {
    let mut trial = Trial {
        rig: Rig::new(),
        rng: Rng::with_seed(seed),
        is_gentle: seed.is_multiple_of(2),
        clients: Default::default(),
        requests: Vec::new(),
        hang_ups: 0,
        turns: 0,
        wake: Time(0),
    };
    (0..CLIENTS).for_each(|it| trial.rig.clients.open(ClientId(it)));
    trial.rig.wait_ms(1000);
    trial.rig.ask("SETRANGE large 270000 v");
    let rarity = trial.rng.u8(1..8);
    for _ in 0..80 {
        while trial.rng.u8(..=rarity) == 0 {
            trial.act();
        }
        trial.turn();
    }
    while (trial.clients.iter()).any(|it| it.hung_up_at.is_some() || !it.unanswered.is_empty()) {
        trial.turn();
    }
    (0..KEYS.len()).for_each(|key| trial.check_key(key));
    assert_eq!(trial.rig.ask("SET b last"), "+OK");
}

#[test]
fn no_write_of_a_departed_client_runs_after_a_later_one_and_none_waits_for_ever() {
    for seed in 0..400 {
        let outcome = std::panic::catch_unwind(|| run(seed));
        assert!(outcome.is_ok(), "seed {seed} fails");
    }
}
