//! A proxy's subscriber gets every confirmed message once and in order, or is closed (rules: messages-outlive-their-node,
//! feeds-overlap).
//!
//! One node publishes two messages. The proxy has an old feed, and takes a new one at any time. Any batch may be
//! late or lost, which is the same as not being taken yet. The publisher and the old feed's node may each crash.

use stateright::{Model, Property};

pub const TOLD: &str = "in the end, the subscriber has every confirmed message or is closed";
pub const SPARED: &str = "the crash of one of two sound feeds closes nobody";
pub const MOVED: &str = "a subscriber hears one message from each feed";

const MESSAGES: u8 = 2;
const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Messages(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A publisher gives a silent receiver up without telling a witness.
    NoWitness,
    /// A receiver takes a batch although it lacks the one before.
    TakesAnyBatch,
    /// A new feed counts as soon as the publishers know of it.
    NoRollCall,
    /// A witness answers a roll call although the caller is owed a batch.
    RollIgnoresDebts,
    /// A roll call goes on when a node dies that has not answered.
    RollSurvivesDeath,
    /// What a new feed shows before it counts is passed on at once.
    PassesEarly,
    /// It is dropped.
    DropsEarly,
}

/// Sets of messages have a bit for each, and messages count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    published: u8,
    confirmed: u8,
    is_publisher_dead: bool,
    feeds: [Feed; 2],
    join: Join,
    held: u8,
    heard: u8,
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Feed {
    /// The messages that were addressed to its node, that it has taken, and that the proxy has read from it.
    addressed: u8,
    taken: u8,
    read: u8,
    /// What the witness knows to be addressed to it.
    owed: u8,
    /// Its node has crashed, or has closed its subscribers.
    has_lapsed: bool,
    is_given_up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Join {
    #[default]
    Unknown,
    Announced,
    /// The old feed's node is calling the roll.
    Calling(Roll),
    /// It has ended when that node had taken these messages.
    Called(u8),
    Sound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Roll {
    /// What had been published when the publisher was called.
    cut: Option<u8>,
    has_publisher: bool,
    has_witness: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Publish,
    Take(usize, u8),
    Witness(usize),
    Confirm,
    TellOfDebt(usize),
    Read(usize),
    NoticeLapse(usize),
    Join,
    CallPublisher,
    PublisherAnswers,
    WitnessAnswers,
    PublisherDies,
    OldFeedDies,
}

fn bit(message: u8) -> u8 {
    1 << (message - 1)
}

fn up_to(message: u8) -> u8 {
    (1 << message) - 1
}

fn steps_without_faults() -> impl Iterator<Item = Step> {
    use Step::*;
    let of_feed = |it| {
        let takes = (1..=MESSAGES).map(move |message| Take(it, message));
        takes.chain([Witness(it), TellOfDebt(it), Read(it), NoticeLapse(it)])
    };
    let others = [Publish, Confirm, Join, CallPublisher];
    let answers = [PublisherAnswers, WitnessAnswers];
    (of_feed(OLD).chain(of_feed(NEW))).chain(others.into_iter().chain(answers))
}

impl Model for Messages {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend(steps_without_faults().chain([Step::PublisherDies, Step::OldFeedDies]));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, has) = (*before, |flaw| self.0 == Some(flaw));
        let lives = !it.is_publisher_dead;
        match (step, &mut it.join) {
            (Step::Publish, join) if lives && it.published < MESSAGES => {
                it.published += 1;
                it.feeds[OLD].addressed |= bit(it.published);
                if *join != Join::Unknown {
                    it.feeds[NEW].addressed |= bit(it.published);
                }
            }
            (Step::Take(feed, message), _) if lives => {
                let feed = &mut it.feeds[feed];
                let is_next = feed.lacks() & up_to(message - 1) == 0 || has(Flaw::TakesAnyBatch);
                let is_new = feed.addressed & bit(message) != 0 && feed.taken < bit(message);
                (is_new && is_next && !feed.has_lapsed).then(|| feed.taken |= bit(message))?;
            }
            (Step::Witness(feed), _) if lives => it.feeds[feed].owed = it.feeds[feed].addressed,
            (Step::Confirm, _) if lives && it.confirmed < it.published => {
                let message = bit(it.confirmed + 1);
                let is_safe = |feed: &Feed| {
                    feed.lacks() & !feed.owed & message == 0
                        || feed.has_lapsed
                        || has(Flaw::NoWitness)
                };
                it.feeds.iter().all(is_safe).then(|| it.confirmed += 1)?;
            }
            (Step::TellOfDebt(feed), _) if !lives && it.feeds[feed].is_owed() => {
                it.feeds[feed].has_lapsed = true
            }
            (Step::Read(feed), _) if !it.feeds[feed].is_given_up => {
                let unread = it.feeds[feed].taken & !it.feeds[feed].read;
                let message = (1..=MESSAGES).map(bit).find(|it| unread & it != 0)?;
                it.feeds[feed].read |= message;
                if feed == OLD || it.join == Join::Sound || has(Flaw::PassesEarly) {
                    it.pass_on(message);
                } else if !has(Flaw::DropsEarly) {
                    it.held |= message;
                }
            }
            (Step::NoticeLapse(feed), _) if it.feeds[feed].has_lapsed => {
                it.feeds[feed].is_given_up = true;
                let has_new = it.join == Join::Sound && !it.feeds[NEW].is_given_up;
                it.is_closed |= it.feeds[OLD].is_given_up && !has_new;
            }
            (Step::Join, join @ Join::Unknown) => *join = Join::Announced,
            (Step::Join, join @ Join::Announced) if has(Flaw::NoRollCall) => {
                *join = Join::Called(it.feeds[OLD].taken)
            }
            (Step::Join, join @ Join::Announced) => {
                *join = Join::Calling(Roll {
                    has_publisher: !lives,
                    ..Roll::default()
                })
            }
            (Step::Join, Join::Calling(roll))
                if roll.has_publisher && roll.has_witness && !it.feeds[OLD].has_lapsed =>
            {
                it.join = Join::Called(it.feeds[OLD].taken)
            }
            // The end of the roll call comes behind the messages, on the old feed.
            (Step::Join, &mut Join::Called(taken))
                if taken & !it.feeds[OLD].read == 0 && !it.feeds[OLD].is_given_up =>
            {
                it.join = Join::Sound;
                for message in (1..=MESSAGES).map(bit) {
                    it.pass_on(message & before.held);
                }
            }
            (Step::CallPublisher, Join::Calling(roll)) if lives => {
                roll.cut.get_or_insert(it.published);
            }
            (Step::PublisherAnswers, Join::Calling(roll)) if lives => {
                roll.has_publisher |= it.feeds[OLD].lacks() & up_to(roll.cut?) == 0
            }
            (Step::WitnessAnswers, Join::Calling(roll)) => {
                roll.has_witness |= !it.feeds[OLD].is_owed() || has(Flaw::RollIgnoresDebts)
            }
            (Step::PublisherDies, join) => {
                it.is_publisher_dead = true;
                if let Join::Calling(roll) = join
                    && !roll.has_publisher
                {
                    roll.has_publisher = true;
                    roll.has_witness &= has(Flaw::RollSurvivesDeath);
                }
            }
            (Step::OldFeedDies, _) => it.feeds[OLD].has_lapsed = true,
            _ => return None,
        }
        (it != *before).then_some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(TOLD, |model, it| {
                let goes_on = steps_without_faults().any(|at| model.next_state(it, at).is_some());
                goes_on || it.is_closed || up_to(it.confirmed) & !it.heard == 0
            }),
            Property::<Self>::always(SPARED, |_, it| {
                !it.is_closed || it.join != Join::Sound || it.is_publisher_dead
            }),
            Property::<Self>::sometimes(MOVED, |_, it| {
                let feeds = it.feeds.map(|it| it.taken);
                feeds == [bit(1), bit(2)] && it.heard == up_to(2) && it.feeds[OLD].is_given_up
            }),
        ]
    }
}

impl State {
    /// Only what is later than all that it has heard, so nothing comes twice or out of order.
    fn pass_on(&mut self, message: u8) {
        if message > self.heard && !self.is_closed {
            self.heard |= message;
        }
    }
}

impl Feed {
    /// A confirmation stands for all earlier batches too.
    fn lacks(self) -> u8 {
        self.addressed & !up_to((u8::BITS - self.taken.leading_zeros()) as u8)
    }

    fn is_owed(self) -> bool {
        self.owed & self.lacks() != 0
    }
}
