//! Plain clients behind the proxy. They repeat nothing, so any error but a refusal, any write that
//! is applied twice, and any two commands of a slot that change places, fail the run.
//!
//! Each client has counters of its own, so it can foresee every reply of its pipelines. All of them
//! share a few more, whose history is checked, a few that they change under `WATCH`, and
//! queues, from which each item must be popped exactly once.

use crate::harness::Plain;
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use scatterback_client::Command;
use scatterback_history::{Action, Operation, Outcome, check_key};
use scatterback_resp::frames;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const CLIENTS: u32 = 12;
/// Of each client, two to a slot.
const OWN_KEYS: usize = 12;
const SHARED_KEYS: usize = 16;
const WATCHED_KEYS: usize = 4;
const QUEUES: u32 = 4;
const ADD_SCRIPT: &str = "return redis.call('INCRBY', KEYS[1], ARGV[1])";
const ADD_SCRIPT_NAME: &str = "8cd00688c05c46bde4a2e60658ef20a2e5c0b248";
const PIPELINE_MAX: usize = 24;
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Default, serde::Serialize)]
pub struct Totals {
    pub foreseen_replies: u64,
    pub shared_operations: usize,
    pub watched_commits: i64,
    pub pops: usize,
    pub refusals: u64,
}

struct Player {
    id: u32,
    plain: Plain,
    rng: Rng,
    began: Instant,
    own: [i64; OWN_KEYS],
    shared: [Vec<Operation>; SHARED_KEYS],
    commits: [i64; WATCHED_KEYS],
    pushed: Vec<i64>,
    popped: Vec<i64>,
    foreseen_replies: u64,
    refusals: u64,
}

/// One step of a pipeline, on a client's own counters.
#[derive(Debug)]
enum Step {
    Get(usize),
    Add(usize, i64),
    /// `EVALSHA`
    AddByScript(usize, i64),
    /// `MGET`, across slots.
    GetSome(Vec<usize>),
    /// `MSET`, across slots.
    SetSome(Vec<usize>, i64),
    /// `MULTI`, in one slot or across two.
    AddToBoth(usize, usize, i64),
}

/// Plays until `over`, and then checks what the clients share.
pub fn run(connect: impl Fn() -> Result<Plain>, over: &AtomicBool, mut rng: Rng) -> Result<Totals> {
    let began = Instant::now();
    connect()?.call(Command::keyless("SCRIPT").arg("LOAD").arg(ADD_SCRIPT))?;
    let new = |id| Player::new(id, connect()?, rng.fork(), began);
    let mut players: Vec<_> = (0..CLIENTS).map(new).collect::<Result<_>>()?;
    std::thread::scope(|scope| {
        let threads: Vec<_> = players
            .iter_mut()
            .map(|it| scope.spawn(|| it.play(over)))
            .collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a thread panicked"))
    })?;
    let mut totals = Totals::default();
    for key in 0..SHARED_KEYS {
        players[0].use_shared(key, Action::Get)?;
        let history: Vec<_> = players
            .iter()
            .flat_map(|it| it.shared[key].clone())
            .collect();
        check_key(&history).with_context(|| format!("{}, with times in µs", shared_key(key)))?;
        totals.shared_operations += history.len();
    }
    for key in 0..WATCHED_KEYS {
        let stored = players[0]
            .plain
            .call(Command::read("GET", watched_key(key)))?;
        let commits: i64 = players.iter().map(|it| it.commits[key]).sum();
        let stored = number(&stored)?.unwrap_or(0);
        ensure!(
            stored == commits,
            "{} is {stored} after {commits} commits",
            watched_key(key)
        );
        totals.watched_commits += commits;
    }
    for queue in 0..QUEUES {
        while players[0].pop(queue)? {}
    }
    let sorted = |items: fn(&Player) -> &[i64]| {
        let mut all: Vec<_> = players.iter().flat_map(items).copied().collect();
        all.sort_unstable();
        all
    };
    let (pushed, popped) = (sorted(|it| &it.pushed), sorted(|it| &it.popped));
    ensure!(
        pushed == popped,
        "the {} items popped are not the {} pushed",
        popped.len(),
        pushed.len()
    );
    totals.pops = popped.len();
    totals.foreseen_replies = players.iter().map(|it| it.foreseen_replies).sum();
    totals.refusals = players.iter().map(|it| it.refusals).sum();
    Ok(totals)
}

impl Player {
    fn new(id: u32, plain: Plain, rng: Rng, began: Instant) -> Result<Player> {
        let mut player = Player {
            id,
            plain,
            rng,
            began,
            own: [0; OWN_KEYS],
            shared: Default::default(),
            commits: [0; WATCHED_KEYS],
            pushed: Vec::new(),
            popped: Vec::new(),
            foreseen_replies: 0,
            refusals: 0,
        };
        player.take_steps(&[Step::SetSome((0..OWN_KEYS).collect(), 0)])?;
        Ok(player)
    }

    fn play(&mut self, over: &AtomicBool) -> Result<()> {
        while !over.load(Relaxed) {
            let steps: Vec<_> = (0..self.rng.usize(1..=PIPELINE_MAX))
                .map(|_| Step::draw(&mut self.rng))
                .collect();
            self.take_steps(&steps)?;
            let (key, action) = (
                self.rng.usize(..SHARED_KEYS),
                [Action::Get, Action::Add(1)][self.rng.usize(..2)],
            );
            self.use_shared(key, action)?;
            self.add_under_watch()?;
            // Pops outnumber pushes, so that most of them block.
            match (self.rng.u32(..5), self.rng.u32(..QUEUES)) {
                (0..2, queue) => self.push(queue)?,
                (_, queue) => drop(self.pop(queue)?),
            }
            std::thread::sleep(PAUSE);
        }
        self.take_steps(&[Step::GetSome((0..OWN_KEYS).collect())])
    }

    fn take_steps(&mut self, steps: &[Step]) -> Result<()> {
        let commands: Vec<_> = steps.iter().map(|step| step.commands(self.id)).collect();
        let mut replies = self.plain.pipeline(&commands.concat())?.into_iter();
        for (step, commands) in steps.iter().zip(commands) {
            let reply = replies
                .nth(commands.len() - 1)
                .context("a reply is missing")?;
            if self.is_refusal(&reply) {
                continue;
            }
            let foreseen = step.apply(&mut self.own);
            let found = match frames::items(&reply) {
                Some(items) => items.map(number).collect(),
                None if reply == b"+OK\r\n" => Ok(Vec::new()),
                None => number(&reply).map(|it| vec![it]),
            };
            let found = found.with_context(|| format!("client {}, {step:?}", self.id))?;
            let is_right = found.iter().copied().eq(foreseen.iter().copied().map(Some));
            ensure!(
                is_right,
                "client {}: {step:?} gave {found:?} and not {foreseen:?}, in {steps:?}",
                self.id
            );
            self.foreseen_replies += 1;
        }
        Ok(())
    }

    fn use_shared(&mut self, key: usize, action: Action) -> Result<()> {
        let name = if action == Action::Get { "GET" } else { "INCR" };
        let sent = self.began.elapsed().as_micros() as u64;
        let reply = self.plain.call(Command::read(name, shared_key(key)))?;
        if !self.is_refusal(&reply) {
            self.shared[key].push(Operation {
                client: self.id,
                sent,
                answered: self.began.elapsed().as_micros() as u64,
                action,
                outcome: Outcome::Value(number(&reply)?),
            });
        }
        Ok(())
    }

    /// Reads a counter and writes it back. Without a sound watch, two clients would write the same.
    fn add_under_watch(&mut self) -> Result<()> {
        let which = self.rng.usize(..WATCHED_KEYS);
        let key = watched_key(which);
        let read = self
            .plain
            .pipeline(&[Command::read("WATCH", &key), Command::read("GET", &key)])?;
        if read.iter().any(|reply| self.is_refusal(reply)) {
            return self.plain.call(Command::keyless("UNWATCH")).map(drop);
        }
        let set = Command::write("SET", &key).number(number(&read[1])?.unwrap_or(0) + 1);
        let replies =
            self.plain
                .pipeline(&[Command::keyless("MULTI"), set, Command::keyless("EXEC")])?;
        match &replies[2][..] {
            b"*1\r\n+OK\r\n" => self.commits[which] += 1,
            reply if frames::is_nil(reply) || self.is_refusal(reply) => {}
            reply => bail!("EXEC on {key} gave {}", reply.escape_ascii()),
        }
        Ok(())
    }

    fn push(&mut self, queue: u32) -> Result<()> {
        let item = self.pushed.len() as i64 * i64::from(CLIENTS) + i64::from(self.id);
        let reply = self
            .plain
            .call(Command::write("RPUSH", format!("queue:{queue}")).number(item))?;
        if !self.is_refusal(&reply) {
            number(&reply)?;
            self.pushed.push(item);
        }
        Ok(())
    }

    /// Whether there was an item.
    fn pop(&mut self, queue: u32) -> Result<bool> {
        let reply = self
            .plain
            .call(Command::write("BLPOP", format!("queue:{queue}")).arg("0.03"))?;
        if frames::is_nil(&reply) || self.is_refusal(&reply) {
            return Ok(false);
        }
        let item = frames::items(&reply)
            .and_then(Iterator::last)
            .unwrap_or(&reply);
        self.popped.extend(number(item)?);
        Ok(true)
    }

    /// The two errors that say "no effect". The proxy's own timeout is not among them.
    fn is_refusal(&mut self, reply: &[u8]) -> bool {
        let is_refusal = frames::error(reply).is_some_and(|text| {
            text.starts_with("OOM") || text.starts_with("UNAVAILABLE") && !text.contains("in time")
        });
        self.refusals += u64::from(is_refusal);
        is_refusal
    }
}

impl Step {
    fn draw(rng: &mut Rng) -> Step {
        // Low keys are favoured, so that a pipeline often has several steps on one slot.
        let mut key = || rng.usize(..OWN_KEYS).min(rng.usize(..OWN_KEYS));
        let keys = [key(), key(), key()];
        let amount = rng.i64(1..1000);
        match rng.u32(..20) {
            0..6 => Step::Get(keys[0]),
            6..15 => Step::Add(keys[0], amount),
            15 => Step::AddByScript(keys[0], amount),
            16 => Step::GetSome(keys.into()),
            17 => Step::SetSome(keys.into(), amount),
            _ => Step::AddToBoth(keys[0], keys[1], amount),
        }
    }

    fn commands(&self, client: u32) -> Vec<Command> {
        let name = |key: &usize| format!("{{own:{client}:{}}}{key}", key / 2);
        let add = |key, amount: &i64| Command::write("INCRBY", name(key)).number(*amount);
        match self {
            Step::Get(key) => vec![Command::read("GET", name(key))],
            Step::Add(key, amount) => vec![add(key, amount)],
            Step::AddByScript(key, amount) => {
                let script = Command::keyless("EVALSHA").arg(ADD_SCRIPT_NAME);
                vec![script.number(1).arg(name(key)).number(*amount)]
            }
            Step::GetSome(keys) => vec![
                keys.iter()
                    .map(name)
                    .fold(Command::keyless("MGET"), Command::arg),
            ],
            Step::SetSome(keys, value) => {
                let with = |command: Command, key| command.arg(name(key)).number(*value);
                vec![keys.iter().fold(Command::keyless("MSET"), with)]
            }
            Step::AddToBoth(one, other, amount) => {
                vec![
                    Command::keyless("MULTI"),
                    add(one, amount),
                    add(other, amount),
                    Command::keyless("EXEC"),
                ]
            }
        }
    }

    /// Returns the numbers in its reply.
    fn apply(&self, counters: &mut [i64]) -> Vec<i64> {
        let mut add = |key: usize, amount: i64| {
            counters[key] += amount;
            counters[key]
        };
        match *self {
            Step::Get(key) => vec![add(key, 0)],
            Step::Add(key, amount) | Step::AddByScript(key, amount) => vec![add(key, amount)],
            Step::GetSome(ref keys) => keys.iter().map(|&key| add(key, 0)).collect(),
            Step::SetSome(ref keys, value) => {
                keys.iter().for_each(|&key| counters[key] = value);
                Vec::new()
            }
            Step::AddToBoth(one, other, amount) => vec![add(one, amount), add(other, amount)],
        }
    }
}

fn shared_key(key: usize) -> String {
    format!("shared:{key}")
}

fn watched_key(key: usize) -> String {
    format!("watched:{key}")
}

/// None for nil.
fn number(reply: &[u8]) -> Result<Option<i64>> {
    let digits = || str::from_utf8(frames::string(reply)?).ok()?.parse().ok();
    match frames::integer(reply).or_else(digits) {
        None if !frames::is_nil(reply) => bail!("unexpected {}", reply.escape_ascii()),
        number => Ok(number),
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals {
            foreseen_replies,
            shared_operations,
            watched_commits,
            pops,
            refusals,
        } = self;
        writeln!(
            f,
            "  proxy       {foreseen_replies} pipelined replies as foreseen, {shared_operations} shared operations linearizable, {watched_commits} watched commits and {pops} pops exact, {refusals} refusals, no other error"
        )
    }
}
