//! Every message, and who has heard it.

use super::SHARDED;
use crate::failure::Promise;
use scatterback_protocol::Time;
use scatterback_pubsub::Scope;
use scatterback_resp::frames;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Record {
    /// Each has its position as its payload.
    messages: Vec<Sent>,
    ears: Vec<Ear>,
    pub onlookers: super::onlookers::Onlookers,
}

struct Sent {
    channel: &'static str,
    /// The confirmed messages of one series must be heard in their order.
    series: (usize, usize),
    sent_at: Time,
    is_confirmed: bool,
}

/// One subscription, from its confirmation until it is closed.
struct Ear {
    name: String,
    topic: (Scope, &'static str),
    since: Time,
    /// Each message with its place among them.
    heard: BTreeMap<usize, usize>,
    is_closed: bool,
}

impl Ear {
    fn wants(&self, channel: &str) -> bool {
        self.topic.1 == channel || self.topic.0 == Scope::Pattern && channel != SHARDED
    }
}

impl Record {
    pub fn send(&mut self, channel: &'static str, series: (usize, usize), now: Time) -> usize {
        self.messages.push(Sent {
            channel,
            series,
            sent_at: now,
            is_confirmed: false,
        });
        self.messages.len() - 1
    }

    pub fn confirm(&mut self, message: usize) {
        tracing::debug!("message {message} is confirmed");
        self.messages[message].is_confirmed = true;
    }

    pub fn subscribe(&mut self, name: String, topic: (Scope, &'static str), now: Time) -> usize {
        tracing::debug!("ear {} is {name}, of {}", self.ears.len(), topic.1);
        self.ears.push(Ear {
            name,
            topic,
            since: now,
            heard: BTreeMap::new(),
            is_closed: false,
        });
        self.ears.len() - 1
    }

    pub fn close(&mut self, ear: usize) {
        tracing::debug!("ear {ear} is closed");
        self.ears[ear].is_closed = true;
    }

    /// `items` are those of a push, of which the last is the payload.
    pub fn hear<'a>(&mut self, ear: usize, items: impl Iterator<Item = &'a [u8]>) {
        let payload = items.last().and_then(frames::string);
        let message = payload.and_then(|it| str::from_utf8(it).ok()?.parse().ok());
        tracing::debug!("ear {ear} hears message {message:?}");
        let (message, ear): (usize, _) = (message.expect("a payload"), &mut self.ears[ear]);
        assert!(ear.wants(self.messages[message].channel));
        if ear.heard.insert(message, ear.heard.len()).is_some() {
            Promise::RightAnswers.fail(format!("{} has heard message {message} twice", ear.name));
        }
    }

    pub fn subscribers_of(&self, channel: &str) -> usize {
        let open = self.ears.iter().filter(|it| !it.is_closed);
        open.filter(|it| it.wants(channel)).count()
    }

    pub fn check(&self) {
        let confirmed = || {
            self.messages
                .iter()
                .enumerate()
                .filter(|it| it.1.is_confirmed)
        };
        assert!(confirmed().count() > 0 && !self.ears.is_empty());
        for (number, ear) in self.ears.iter().enumerate() {
            let mut last_places = BTreeMap::new();
            for (message, sent) in confirmed().filter(|it| ear.wants(it.1.channel)) {
                let wrong = match ear.heard.get(&message) {
                    Some(&at) if last_places.insert(sent.series, at) > Some(at) => {
                        "has heard too early"
                    }
                    None if !ear.is_closed && ear.since < sent.sent_at => {
                        "was not closed, and has missed"
                    }
                    _ => continue,
                };
                Promise::RightAnswers.fail(format!(
                    "ear {number}, {} of {} since {:?}, {wrong} message {message} of series {:?}, sent on {} at {:?}",
                    ear.name, ear.topic.1, ear.since, sent.series, sent.channel, sent.sent_at
                ));
            }
        }
    }
}
