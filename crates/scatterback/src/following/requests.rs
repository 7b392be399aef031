//! How `--compare` and `--switch` ask the processes that follow. They meet in two keys of the target, so they may be on
//! any machines, and one request reaches the processes of all slots.

use crate::copying::{Meter, Store, own_key, record};
use crate::snapshots::take::slot_range;
use anyhow::{Context, bail, ensure};
use scatterback_client::{Command, Slot};
use scatterback_protocol::SlotRange;
use scatterback_switchover::Claim;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A request is withdrawn if its author is silent for so long.
const REQUEST_LIFE: Duration = Duration::from_secs(5);
/// A process that has a request says so this often.
pub const BEAT: Duration = Duration::from_millis(500);
const SILENT_BEATS_MAX: u32 = 16;
pub const QUICK_LOOK: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Task {
    Compare,
    /// Check that a switch can work, and compare.
    Prepare,
    /// Release the deadlines from this time on.
    Release(u64),
    /// Stop the source's writes, catch up, and release the rest.
    Stop,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Request {
    /// A random name.
    pub author: u64,
    /// It rises with each of that author's requests.
    pub number: u64,
    pub slots: SlotRange,
    pub task: Task,
}

#[derive(Clone, PartialEq)]
pub enum Answer {
    /// The number rises, and the text says what is being done.
    Working(u64, String),
    Done(Counts),
    Failed(String),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Counts {
    pub compared: u64,
    /// Those among them that are too large to be read whole.
    pub outlined: u64,
}

/// The side that asks.
pub struct Asker<'t> {
    target: &'t Store,
    last: Request,
    meter: Meter,
}

fn request_key() -> String {
    own_key(Slot::at(0), "request")
}

fn answers_key() -> String {
    own_key(Slot::at(0), "answers")
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} {} ", self.author, self.number, self.slots)?;
        match self.task {
            Task::Compare => write!(f, "compare"),
            Task::Prepare => write!(f, "prepare"),
            Task::Release(horizon_ms) => write!(f, "release {horizon_ms}"),
            Task::Stop => write!(f, "stop"),
        }
    }
}

impl Request {
    pub async fn read(target: &Store) -> anyhow::Result<Option<Request>> {
        let text = target.call(Command::read("GET", request_key())).await?;
        Ok(text
            .into_bytes()
            .and_then(|it| Request::parse(str::from_utf8(&it).ok()?)))
    }

    fn parse(text: &str) -> Option<Request> {
        let [author, number, slots, task @ ..] = &Vec::from_iter(text.split(' '))[..] else {
            return None;
        };
        Some(Request {
            author: author.parse().ok()?,
            number: number.parse().ok()?,
            slots: slot_range(slots).ok()?,
            task: match task {
                ["compare"] => Task::Compare,
                ["prepare"] => Task::Prepare,
                ["release", horizon_ms] => Task::Release(horizon_ms.parse().ok()?),
                ["stop"] => Task::Stop,
                _ => return None,
            },
        })
    }

    /// For the owner of some slots. It fails once that has been taken over.
    pub async fn answer(self, target: &Store, claim: Claim, answer: Answer) -> anyhow::Result<()> {
        let answer = match answer {
            Answer::Working(beat, note) => format!("working {beat} {note}"),
            Answer::Done(it) => format!("done {} {}", it.compared, it.outlined),
            Answer::Failed(why) => format!("failed {why}"),
        };
        let (slots, answer) = (
            claim.slots.to_string(),
            format!("{} {} {answer}", self.author, self.number),
        );
        let words = ["EX", "600", "FIELDS", "1", &slots, &answer].map(str::as_bytes);
        record::write(target, claim, ("HSETEX", answers_key()), &words).await
    }

    fn parse_answer(self, text: &str) -> Option<Answer> {
        let text = text.strip_prefix(&format!("{} {} ", self.author, self.number))?;
        let (word, rest) = text.split_once(' ')?;
        Some(match (word, rest.split_once(' ')) {
            ("working", Some((beat, note))) => Answer::Working(beat.parse().ok()?, note.into()),
            ("done", Some((compared, outlined))) => Answer::Done(Counts {
                compared: compared.parse().ok()?,
                outlined: outlined.parse().ok()?,
            }),
            _ => Answer::Failed(rest.into()),
        })
    }
}

impl<'t> Asker<'t> {
    /// Lets `work` ask, and then withdraws its last request.
    pub async fn with<T>(
        target: &'t Store,
        slots: SlotRange,
        work: impl AsyncFnOnce(&mut Asker<'t>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let began = Instant::now();
        while Request::read(target).await?.is_some() {
            ensure!(
                began.elapsed() < REQUEST_LIFE + BEAT,
                "another --compare or --switch is running"
            );
            sleep(BEAT / 5).await;
        }
        let (author, meter) = (getrandom::u64()?, Meter::new());
        let last = Request {
            author,
            number: 0,
            slots,
            task: Task::Compare,
        };
        let mut asker = Asker {
            target,
            last,
            meter,
        };
        let result = work(&mut asker).await;
        let withdraw = Command::write("DELIFEQ", request_key()).arg(asker.last.to_string());
        let forget = Command::write("DEL", answers_key());
        // Both would expire anyway.
        for command in [withdraw, forget] {
            drop(tokio::time::timeout(BEAT, target.call(command)).await);
        }
        result
    }

    /// Returns once the processes of all slots have done it.
    pub async fn ask(&mut self, task: Task) -> anyhow::Result<Vec<(SlotRange, Counts)>> {
        (self.last.number, self.last.task) = (self.last.number + 1, task);
        let request = self.last;
        // Time counts in beats, since nobody can answer while the target is away.
        let (mut beats, mut next_beat) = (0, Instant::now());
        let mut heard = BTreeMap::<String, (SlotRange, Answer, u32)>::new();
        loop {
            let is_beat = Instant::now() >= next_beat;
            if is_beat {
                self.publish().await?;
                (beats, next_beat) = (beats + 1, Instant::now() + BEAT);
            }
            sleep(QUICK_LOOK).await;
            for (name, text) in self.target.texts_of_hash(&answers_key()).await? {
                match slot_range(&name).ok().zip(request.parse_answer(&text)) {
                    Some((_, Answer::Failed(why))) => bail!(why),
                    Some((slots, answer)) if heard.get(&name).is_none_or(|it| it.1 != answer) => {
                        if let Answer::Working(_, note) = &answer {
                            self.meter.show(format!("slots {slots}: {note}"));
                        }
                        heard.insert(name, (slots, answer, beats));
                    }
                    _ => {}
                }
            }
            let done = Vec::from_iter(heard.values().filter_map(|it| match it.1 {
                Answer::Done(counts) => Some((it.0, counts)),
                _ => None,
            }));
            if first_gap(request.slots, done.iter().map(|it| it.0)).is_none() {
                return Ok(done);
            }
            let is_alive = |it: &&(_, _, u32)| {
                matches!(it.1, Answer::Done(_)) || it.2 + SILENT_BEATS_MAX > beats
            };
            let gap = first_gap(
                request.slots,
                heard.values().filter(is_alive).map(|it| it.0),
            );
            if let Some(slot) = gap.filter(|_| beats > SILENT_BEATS_MAX) {
                bail!(
                    "no `scatterback follow` is running for slot {slot}, or it has only just begun"
                );
            }
        }
    }

    /// A name for what this asker does once.
    pub fn name(&self) -> u64 {
        self.last.author
    }

    async fn publish(&self) -> anyhow::Result<()> {
        let set = Command::write("SET", request_key())
            .arg(self.last.to_string())
            .arg("GET");
        let set = set.arg("PX").number(REQUEST_LIFE.as_millis() as i64);
        let earlier = self
            .target
            .call(set)
            .await
            .context("cannot ask")?
            .into_bytes();
        ensure!(
            earlier.is_none_or(|it| it.starts_with(format!("{} ", self.last.author).as_bytes())),
            "another --compare or --switch is running"
        );
        Ok(())
    }
}

/// The first of these slots that none of the ranges has.
fn first_gap(slots: SlotRange, ranges: impl Iterator<Item = SlotRange> + Clone) -> Option<Slot> {
    let mut next = slots.first;
    while let Some(range) = ranges.clone().find(|it| it.contains(next)) {
        if range.last >= slots.last {
            return None;
        }
        next = Slot::at(range.last.index() + 1);
    }
    Some(next)
}
