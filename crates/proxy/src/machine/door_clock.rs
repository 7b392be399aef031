//! The cluster's clock, which all threads share since they are one door (rule: no-late-writes).

use super::request::encode_one;
use super::{Link, Node};
use scatterback_client::Command;
use scatterback_protocol::steady::QUESTION;
use scatterback_protocol::{Steady, Time};
use scatterback_resp::frames;
use std::sync::Arc;

pub type DoorClock = scatterback_client::routing::DoorClock<Node>;

pub fn ask_time(
    clock: &Arc<DoorClock>,
    node: Node,
    link: &impl Link,
    now: impl Fn() -> Time + 'static,
) {
    let (clock, asked_at) = (clock.clone(), now());
    let question = Command::from_words(&QUESTION.map(str::as_bytes));
    link.send(question, encode_one, move |_, answer| {
        if let Ok(answer) = answer {
            let reading = frames::integer(answer).map(|it| Steady(it as u64));
            clock.hear(node, asked_at, reading, now)
        }
    });
}
