//! Requests that count the subscribers of very many channels.

use crate::messages::{cast, subscribe};
use crate::stage::SECOND;
use scatterback_protocol::message::Message;
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_sim::clients::Reply;
use scatterback_sim::{Setup, World, run_script};
use std::cell::Cell;
use std::rc::Rc;

/// Adds up what `count` gives for each `name`. Returns the reply, and the most questions that have awaited an answer.
fn add_up(count: &str, names: usize, name_bytes: usize) -> (Reply, i64) {
    let (open, peak) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let mut reply = None;
    let run = run_script(Setup::plain(1, 6), |world: &mut World| {
        world.run_for(world.setup.timing.resubscription());
        let [_, subscriber, other] = cast(world);
        subscribe(world, subscriber, &format!("SUBSCRIBE {:0name_bytes$}", 7));
        let proxy = subscribe(world, other, "CLIENT ORDERED ON");
        let (open, peak) = (open.clone(), peak.clone());
        world.observer.tap = Some(Box::new(move |message| {
            match message {
                Message::PubSub(PubSubMessage::Count { .. }) => open.update(|it| it + 1),
                Message::PubSub(PubSubMessage::Counted { .. }) => open.update(|it| it - 1),
                _ => {}
            }
            peak.update(|it| it.max(open.get()));
        }));
        let script = format!(
            "local n = 0 for i = 1, {names} do local name = string.rep('0', {name_bytes} - #tostring(i)) .. i \
             n = n + {count} end return n"
        );
        world.say_words(proxy, &[b"EVAL_RO", script.as_bytes(), b"0"]);
        assert!(world.run_until(SECOND * 10, |it| it.heard(proxy).len() > 1));
        reply = Some(world.heard(proxy)[1].clone());
    });
    run.unwrap();
    (reply.unwrap(), peak.get())
}

const NUMSUB: &str = "redis.call('PUBSUB', 'NUMSUB', name)[2]";
const LIST: &str = "#redis.call('PUBSUB', 'CHANNELS', name)";

#[test]
fn ten_times_the_channels_are_counted_with_no_more_questions_at_a_time() {
    for (count, names, questions_max) in [(NUMSUB, 2000, 512), (LIST, 100, 5)] {
        for names in [names, 10 * names] {
            let (reply, questions) = add_up(count, names, 8);
            assert_eq!(reply, Reply::Integer(1));
            assert!(questions <= questions_max, "{questions} for {names}");
        }
    }
}

#[test]
fn a_request_keeps_all_of_its_counts_however_long_their_names() {
    assert_eq!(add_up(NUMSUB, 1100, 4000).0, Reply::Integer(1));
}

#[test]
fn a_request_for_too_many_counts_is_refused_before_any_node_is_asked() {
    for (count, names, name_bytes) in [(NUMSUB, 9000, 4000), (LIST, 1025, 8)] {
        let (reply, questions) = add_up(count, names, name_bytes);
        assert!(reply.is_error("ERR") && questions == 0, "{reply:?}");
    }
}
