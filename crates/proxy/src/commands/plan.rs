//! Transactions, and commands whose keys are in several slots. Both are cut into one part for each
//! slot, and the parts' replies are put together again. Each part is atomic, and runs exactly once.

use super::once::OnlyPart;
use super::pubsub::{Family, Hub, may_publish};
use super::watch::Watch;
use crate::any_node;
use crate::clients::{Charge, Client};
use crate::cluster::Cluster;
use crate::machine::{GIVEN_UP, Keys, Place};
use crate::pipeline::Pipeline;
use crate::replies::{self, OK, mistake, unexpected};
use crate::request::{Body, Kind, Origin, Request};
use foldhash::HashMap;
use futures_util::{FutureExt, StreamExt, stream};
use scatterback_client::{Command, Error};
use scatterback_commands::Command as Entry;
use scatterback_resp::frames;
use scatterback_resp::shape::Split;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::collections::BTreeMap;
use std::rc::Rc;

/// How many parts of one plan are under way at a time.
const PARTS_AT_ONCE: usize = 256;

pub const CROSS_SLOT: &str = "CROSSSLOT Keys in request don't hash to the same slot: give them the same hash tag, as in {user1}coins and {user1}items";
const NEEDS_FLAG: &str = ", or start the proxy with --split-writes if it need not be atomic";

pub struct Plan {
    is_transaction: bool,
    /// Whether the proxy runs with `--split-writes`.
    splits_writes: bool,
    parts: Vec<Part>,
    by_slot: HashMap<Slot, usize>,
    /// One for each of the client's commands.
    merges: Vec<Merge>,
    /// Each `PUBLISH` and `SPUBLISH`, that has no script's part to go with: its position in `merges`,
    /// its channel's slot, and whether it is sharded.
    messages: Vec<(usize, Slot, bool)>,
    /// Every `PUBLISH` and `SPUBLISH`: its position in `merges`, and its channel.
    channels: Vec<(usize, Family, Vec<u8>)>,
    /// Not all scripts can run after all other writes. So the nodes hand their messages back, and
    /// those are published last.
    withholds: bool,
    /// Its place in a pipeline whose earlier commands its messages must wait for too.
    behind: Option<(Rc<Pipeline>, Place)>,
    /// The client has sent just the transaction's one command, and gets that one's reply.
    is_implicit: bool,
    bytes: usize,
    /// Where a transaction without keys goes.
    any_slot: Slot,
}

struct Part {
    /// None while it has only commands without keys.
    slot: Option<Slot>,
    /// How many of its commands and watches tie it to that slot. Without any, a script's first key
    /// decides where its receipt lies.
    ties: usize,
    commands: Vec<Command>,
    /// What they may change.
    keys: Keys,
    /// Each script that may write, and so may publish: its position here, and in the transaction.
    scripts: BTreeMap<usize, usize>,
    has_effect: bool,
    /// Then it runs after the other parts, since a message must not come before its writes.
    may_publish: bool,
    /// Among those that may publish, the position in the transaction of its first message.
    turn: usize,
}

/// A command of a part: the part's position, and its own.
type Piece = (usize, usize);

/// The messages that nodes have handed back, by the position of their script in the transaction.
type Withheld = BTreeMap<usize, Vec<u8>>;

/// How a command's reply is made of its pieces' replies.
enum Merge {
    Whole(Piece),
    /// For each key, the piece that has it, and its position among that piece's keys.
    Values(Vec<Piece>, Vec<(usize, usize)>),
    Sum(Vec<Piece>),
    AllOk(Vec<Piece>),
}

/// Where a command's keys are.
pub enum Slots {
    None,
    One(Slot),
    Several,
}

impl Slots {
    #[inline]
    pub fn of(entry: &Entry, args: Args) -> Slots {
        let mut slots = entry.keys_in(args).map(Slot::of);
        match slots.next() {
            None => Slots::None,
            Some(first) if slots.all(|slot| slot == first) => Slots::One(first),
            Some(_) => Slots::Several,
        }
    }
}

/// For a command whose keys share a slot.
pub fn keys_changed(entry: &Entry, args: Args, writes: bool) -> Keys {
    match Keyword::new(args[0]).as_str() {
        _ if !writes => Keys::default(),
        "eval" | "evalsha" => Keys::any(),
        "spublish" => Keys::default(),
        _ => Keys::of(entry.keys_in(args)),
    }
}

pub fn needs_flag() -> Error {
    mistake(format!("{CROSS_SLOT}{NEEDS_FLAG}"))
}

async fn unless_stopped<T>(
    client: &Client,
    can_stop: bool,
    run: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    match can_stop {
        true => client.unless_dismissed(run).await,
        false => run.await,
    }
}

impl Plan {
    pub fn new(is_transaction: bool, splits_writes: bool) -> Plan {
        Plan {
            is_transaction,
            splits_writes,
            parts: Vec::new(),
            by_slot: HashMap::default(),
            merges: Vec::new(),
            messages: Vec::new(),
            channels: Vec::new(),
            withholds: false,
            behind: None,
            is_implicit: false,
            bytes: 0,
            any_slot: Slot::default(),
        }
    }

    /// A transaction of one script, so that its messages can be withheld.
    pub fn around_script(entry: &Entry, args: Args) -> Result<Plan, Error> {
        let mut plan = Plan::new(true, false);
        plan.is_implicit = true;
        plan.add(entry, args, true).map(|()| plan)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The slots that it touches, each with what it may change there. Empty if none of its commands has
    /// a key.
    pub fn slots(&self) -> Vec<(Slot, Keys)> {
        let mut slots = BTreeMap::<Slot, Keys>::new();
        for (slot, part) in self
            .parts
            .iter()
            .filter_map(|part| Some((part.slot?, part)))
        {
            slots.entry(slot).or_default().extend(part.keys.clone());
        }
        slots.into_iter().collect()
    }

    /// For a transaction under its client's own `ONCE`, whose receipt lies in one slot.
    pub fn into_only_part(mut self) -> Result<OnlyPart, Error> {
        match (self.parts.pop(), self.parts.is_empty()) {
            (
                Some(Part {
                    slot: Some(slot),
                    ties: 1..,
                    commands,
                    keys,
                    ..
                }),
                true,
            ) => Ok(OnlyPart {
                slot,
                keys,
                commands,
                is_transaction: true,
            }),
            (_, true) => Err(mistake("ERR within ONCE, a transaction must name a key")),
            (_, false) => Err(mistake(CROSS_SLOT)),
        }
    }

    /// Whether stopping it could leave a transaction half applied, or a script's messages unsent. A
    /// plan with one part stops by itself, unless that part has run.
    pub fn is_indivisible(&self) -> bool {
        self.is_transaction && (self.parts.len() > 1 || self.withholds)
    }

    pub fn changes_keys(&self) -> bool {
        self.parts.iter().any(|part| !part.keys.is_empty())
    }

    pub fn may_publish(&self) -> bool {
        self.parts.iter().any(|part| part.may_publish)
    }

    /// Adds one of the client's commands. `has_effect` if repeating it could do harm.
    pub fn add(&mut self, entry: &Entry, args: Args, has_effect: bool) -> Result<(), Error> {
        let (slots, publishes) = (Slots::of(entry, args), may_publish(args));
        let is_script = matches!(Keyword::new(args[0]).as_str(), "eval" | "evalsha");
        if is_script {
            let slot = match slots {
                Slots::One(slot) => Some(slot),
                Slots::None | Slots::Several => None,
            };
            self.prepare_for_script(slot, publishes);
        }
        let merge = match (slots, entry.split) {
            (Slots::None, _) => Merge::Whole(self.place(None, entry, args, has_effect)),
            (Slots::One(slot), _) => Merge::Whole(self.place(Some(slot), entry, args, has_effect)),
            (Slots::Several, None | Some(Split::Rename | Split::PopFirst | Split::Move)) => {
                return Err(mistake(CROSS_SLOT));
            }
            (Slots::Several, Some(Split::AllOk)) if !self.splits_writes => return Err(needs_flag()),
            (Slots::Several, Some(split)) => self.split(entry, args, split)?,
        };
        if publishes && !is_script {
            let is_sharded = args[0].eq_ignore_ascii_case(b"spublish");
            (self.messages).push((self.merges.len(), Slot::of(args[1]), is_sharded));
            let family = if is_sharded {
                Family::Shard
            } else {
                Family::Channel
            };
            (self.channels).push((self.merges.len(), family, args[1].to_vec()));
        }
        if let (true, &Merge::Whole((part, position))) = (is_script, &merge) {
            self.parts[part].scripts.insert(position, self.merges.len());
        }
        self.merges.push(merge);
        Ok(())
    }

    /// A script is about to be added. The earlier messages join its part, so that
    /// its own cannot overtake them. Only the sharded ones of other slots cannot, nor need they.
    fn prepare_for_script(&mut self, slot: Option<Slot>, names_publish: bool) {
        let part = self.part_for(slot);
        self.parts[part].may_publish |= names_publish || !self.messages.is_empty();
        self.parts[part].turn = self.parts[part].turn.min(self.merges.len());
        for message @ (merge, _, is_sharded) in std::mem::take(&mut self.messages) {
            match self.merges[merge] {
                Merge::Whole((old, _)) if old == part => {}
                _ if is_sharded => self.messages.push(message),
                _ => self.move_message(merge, part),
            }
        }
    }

    /// Puts a message at the end of another part. A `PING` keeps its old place.
    fn move_message(&mut self, merge: usize, to: usize) {
        if let Merge::Whole((part, position)) = self.merges[merge] {
            let old = &mut self.parts[part].commands[position];
            let message = std::mem::replace(old, Command::keyless("PING"));
            self.merges[merge] = Merge::Whole((to, self.parts[to].commands.len()));
            self.parts[to].commands.push(message);
            self.parts[to].has_effect = true;
        }
    }

    /// Says whether a transaction may run, once all its commands are added.
    pub fn seal(&mut self, watched: Option<Slot>) -> Result<(), Error> {
        if watched.is_some() || self.parts.is_empty() {
            let part = self.part_for(watched);
            self.parts[part].ties += usize::from(watched.is_some());
        }
        if self.parts.len() > 1 && !self.splits_writes {
            return Err(needs_flag());
        }
        match &mut self.parts[..] {
            [only] => only.may_publish |= !self.messages.is_empty(),
            _ => {
                self.move_messages_last();
                self.order_scripts(watched.map(|slot| self.by_slot[&slot]));
            }
        }
        Ok(())
    }

    /// Any script may publish, whatever its text says.
    fn order_scripts(&mut self, watched_part: Option<usize>) {
        let with_scripts = Vec::from_iter(self.parts_with_scripts());
        for &part in &with_scripts {
            self.parts[part].may_publish = true;
        }
        if with_scripts.len() > 1 || watched_part.is_some_and(|it| with_scripts == [it]) {
            self.withhold_messages();
        }
    }

    /// For a plan that is next in this pipeline, and begins before the earlier commands have ended.
    /// If a script publishes after all, its messages wait for those.
    pub fn run_behind(&mut self, pipeline: &Rc<Pipeline>) {
        if self.parts_with_scripts().next().is_some() {
            self.withhold_messages();
            self.behind = Some((pipeline.clone(), pipeline.host.output.next_place()));
        }
    }

    /// After this, a [`Piece`] is a position only in its part's reply, once the withheld messages have
    /// been taken out of that.
    fn withhold_messages(&mut self) {
        self.withholds = true;
        for part in &mut self.parts {
            for (position, command) in std::mem::take(&mut part.commands).into_iter().enumerate() {
                part.commands.push(command);
                if part.scripts.contains_key(&position) {
                    part.commands
                        .push(Command::keyless("PUBSUB").arg("WITHHOLD"));
                }
            }
        }
    }

    fn parts_with_scripts(&self) -> impl Iterator<Item = usize> {
        (0..self.parts.len()).filter(|&part| !self.parts[part].scripts.is_empty())
    }

    /// Gives the messages parts of their own, in their order.
    fn move_messages_last(&mut self) {
        let first_new = self.parts.len();
        for (merge, slot, is_sharded) in std::mem::take(&mut self.messages) {
            if let (true, Merge::Whole((old, _))) = (is_sharded, &self.merges[merge]) {
                self.parts[*old].ties -= 1;
            }
            let part = self.part_for_message(first_new, slot, usize::MAX);
            self.move_message(merge, part);
        }
    }

    /// The last part if it is in this slot, and not before `first_new`. Otherwise a new one.
    fn part_for_message(&mut self, first_new: usize, slot: Slot, turn: usize) -> usize {
        if (self.parts[first_new..].last()).is_none_or(|it| it.slot != Some(slot)) {
            self.parts.push(Part {
                slot: Some(slot),
                ties: 1,
                commands: Vec::new(),
                keys: Keys::default(),
                scripts: BTreeMap::new(),
                has_effect: true,
                may_publish: true,
                turn,
            });
        }
        self.parts.len() - 1
    }

    /// Takes the answers to `PUBSUB WITHHOLD` out of a part's reply.
    fn take_withheld(&self, part: usize, reply: Vec<u8>, withheld: &mut Withheld) -> Vec<u8> {
        let scripts = &self.parts[part].scripts;
        if !self.withholds || scripts.is_empty() {
            return reply;
        }
        let (mut items, mut kept) = (frames::items(&reply).into_iter().flatten(), Vec::new());
        while let Some(item) = items.next() {
            if let Some(&script) = scripts.get(&kept.len()) {
                withheld.extend(items.next().map(|messages| (script, messages.to_vec())));
            }
            kept.push(item);
        }
        replies::array(&kept)
    }

    /// They go after all scripts, and before the messages that follow the last script.
    fn add_withheld(&mut self, withheld: Withheld) {
        let first_new = self.parts.len();
        let messages = withheld.values().filter_map(|it| frames::items(it));
        for message in messages.flatten().filter_map(frames::items) {
            if let words @ [_, channel, _] = &Vec::from_iter(message.filter_map(frames::string))[..]
            {
                let part = self.part_for_message(first_new, Slot::of(channel), usize::MAX - 1);
                self.parts[part].commands.push(Command::from_words(words));
            }
        }
    }

    /// The parts that run next: all that cannot publish, and then the others one by one. None of
    /// those runs after a part has failed.
    fn next_parts(&self, results: &[Option<Result<Vec<u8>, Error>>]) -> Vec<usize> {
        let open = (0..results.len()).filter(|&part| results[part].is_none());
        let silent = open.clone().filter(|&part| !self.parts[part].may_publish);
        let mut next: Vec<_> = silent.collect();
        if next.is_empty() && results.iter().flatten().all(Result::is_ok) {
            next.extend(open.min_by_key(|&part| self.parts[part].turn));
        }
        next
    }

    /// The watched slot's part goes first, and the others run only if it has.
    pub async fn run(
        mut self,
        cluster: Rc<Cluster>,
        hub: Rc<Hub>,
        pipeline: Rc<Pipeline>,
        mut origin: Origin,
        watch: Option<Watch>,
    ) -> Result<Vec<u8>, Error> {
        let client = pipeline.host.output.client();
        if self.parts.iter().any(|part| part.slot.is_none()) {
            self.any_slot = match self.messages.first() {
                Some(&(_, channel_slot, _)) => channel_slot,
                None => any_node::slot(&cluster, origin).await?,
            };
        }
        let (mut withheld, is_split) = (Withheld::new(), self.parts.len() > 1);
        // Once one part has run, so must the others, however late.
        let writes = self.parts.iter().any(|part| part.has_effect);
        if let Some(ask) = origin
            .client
            .filter(|_| is_split && self.is_transaction && writes)
        {
            pipeline.confirm(ask, origin.arrived).await?;
        }
        let mut results: Vec<Option<Result<Vec<u8>, Error>>> = vec![None; self.parts.len()];
        if let Some(watch) = watch {
            let part = self.by_slot[&watch.slot];
            let request = self.request(part);
            let commit = watch.commit(request.attempts(&cluster, origin), &request);
            let Some(reply) = unless_stopped(client, !is_split, commit).await? else {
                return Ok(replies::build(origin.caller.resp3, |reply| {
                    reply.null_array()
                }));
            };
            let reply = replies::unless_error(reply)?;
            self.note_written(part, &pipeline);
            results[part] = Some(Ok(self.take_withheld(part, reply, &mut withheld)));
        }
        // A refusal means "no effect", which is true of the whole only while no part has had one.
        // After that, refused parts are tried until the deadline.
        let mut charge = Charge::new(client, 0);
        let mut must_persist = self.may_have_effect(&results);
        loop {
            let has_run = |part: usize| matches!(results[part], Some(Ok(_)));
            if !withheld.is_empty() && self.parts_with_scripts().all(has_run) {
                self.add_withheld(std::mem::take(&mut withheld));
                if let Some((pipeline, place)) = &self.behind
                    && self.parts.len() > results.len()
                {
                    pipeline.host.output.await_earlier(*place).await;
                    origin.caller.may_publish = true;
                }
                results.resize(self.parts.len(), None);
            }
            let open = self.next_parts(&results);
            if open.is_empty() {
                break;
            }
            let run = |part| {
                let run = self.run_part(part, &cluster, origin, must_persist);
                let run = unless_stopped(client, !is_split && part == 0, run);
                run.map(move |result| (part, result))
            };
            let mut runs = stream::iter(open).map(run).buffer_unordered(PARTS_AT_ONCE);
            while let Some((part, mut result)) = runs.next().await {
                if result.is_ok() {
                    self.note_written(part, &pipeline);
                }
                charge.add(result.as_ref().map_or(0, Vec::len));
                result = result.map(|reply| self.take_withheld(part, reply, &mut withheld));
                if client.killed.is_set() {
                    // Nobody will see the replies, but writes that have begun are completed.
                    if !self.parts.iter().any(|part| part.has_effect) {
                        return Ok(Vec::new());
                    }
                    result = result.map(|_| Vec::new());
                }
                results[part] = Some(result);
            }
            drop(runs);
            if must_persist || !self.may_have_effect(&results) {
                continue;
            }
            must_persist = true;
            for result in &mut results {
                result.take_if(|result| match result {
                    Err(Error::NoEffect(_)) => true,
                    Err(Error::Server(why)) => why.ends_with(GIVEN_UP),
                    Ok(_) | Err(Error::Unknown(_)) => false,
                });
            }
        }
        let is_partial = self.may_have_effect(&results);
        match results.into_iter().flatten().collect::<Result<Vec<_>, _>>() {
            Ok(replies) => self.merge(&replies, &cluster, &hub).ok_or_else(unexpected),
            Err(Error::Server(why)) if is_partial => {
                Err(Error::Unknown(format!("in one slot: {why}")))
            }
            Err(error) => Err(error),
        }
    }

    /// The parts of messages have no keys, and may be in slots that the plan does not hold.
    fn note_written(&self, part: usize, pipeline: &Rc<Pipeline>) {
        let has_keys = |slot: &Slot| self.by_slot.get(slot) == Some(&part);
        if let Some(slot) = self.parts[part].slot.filter(has_keys) {
            pipeline.note_written(slot);
        }
    }

    async fn run_part(
        &self,
        part: usize,
        cluster: &Cluster,
        origin: Origin,
        must_persist: bool,
    ) -> Result<Vec<u8>, Error> {
        let request = self.request(part);
        let mut attempts = request.attempts(cluster, origin);
        attempts.retries.in_doubt = must_persist;
        attempts.must_finish = must_persist && self.is_transaction;
        attempts.run(&request).await.and_then(replies::unless_error)
    }

    fn may_have_effect(&self, results: &[Option<Result<Vec<u8>, Error>>]) -> bool {
        let mut writes = (self.parts.iter().zip(results)).filter(|(part, _)| part.has_effect);
        writes.any(|(_, result)| matches!(result, Some(Ok(_) | Err(Error::Unknown(_)))))
    }

    fn request(&self, part: usize) -> Request<'_> {
        let part = &self.parts[part];
        Request {
            slot: part.slot.unwrap_or(self.any_slot),
            kind: match part.ties {
                0 if part.has_effect => Kind::WriteAnywhere,
                _ => Kind::of(part.has_effect),
            },
            body: match &part.commands[..] {
                [command] if !self.is_transaction => Body::Command(command),
                commands => Body::Transaction(commands),
            },
        }
    }

    fn split(&mut self, entry: &Entry, args: Args, split: Split) -> Result<Merge, Error> {
        let [_, _, width] = entry.keys.positions();
        let groups = args[1..].chunks_exact(width as usize);
        if !groups.remainder().is_empty() {
            let name = entry.name();
            return Err(mistake(format!(
                "ERR wrong number of arguments for '{}' command",
                name.as_str()
            )));
        }
        let (mut pieces, mut by_slot) = (Vec::<(Slot, Vec<&[u8]>)>::new(), HashMap::default());
        let mut keys = Vec::new();
        for group in groups {
            let slot = Slot::of(group[0]);
            let piece = *by_slot.entry(slot).or_insert_with(|| {
                pieces.push((slot, vec![args[0]]));
                pieces.len() - 1
            });
            keys.push((piece, pieces[piece].1.len() - 1));
            pieces[piece].1.extend(group);
        }
        let place = |(slot, words): &(Slot, Vec<&[u8]>)| {
            self.place(Some(*slot), entry, words, entry.writes)
        };
        let pieces = pieces.iter().map(place).collect();
        Ok(match split {
            Split::Values => Merge::Values(pieces, keys),
            Split::Sum => Merge::Sum(pieces),
            Split::AllOk | Split::Rename | Split::PopFirst | Split::Move => Merge::AllOk(pieces),
        })
    }

    fn place(&mut self, slot: Option<Slot>, entry: &Entry, words: Args, has_effect: bool) -> Piece {
        let (position, command) = (self.part_for(slot), Command::from_words(words));
        self.bytes += command.bytes() + size_of::<(Command, Merge)>();
        let part = &mut self.parts[position];
        part.has_effect |= has_effect;
        part.ties += usize::from(slot.is_some());
        part.keys.extend(keys_changed(entry, words, has_effect));
        part.commands.push(command);
        (position, part.commands.len() - 1)
    }

    /// Commands without keys join the first part.
    fn part_for(&mut self, slot: Option<Slot>) -> usize {
        let position = match (slot, self.parts.first()) {
            (None, _) | (_, None | Some(Part { slot: None, .. })) => 0,
            (Some(slot), _) => self.by_slot.get(&slot).copied().unwrap_or(self.parts.len()),
        };
        if position == self.parts.len() {
            self.parts.push(Part {
                slot,
                ties: 0,
                commands: Vec::new(),
                keys: Keys::default(),
                scripts: BTreeMap::new(),
                has_effect: false,
                may_publish: false,
                turn: usize::MAX,
            });
        }
        if let Some(slot) = slot {
            self.parts[position].slot = Some(slot);
            self.by_slot.insert(slot, position);
        }
        position
    }

    fn merge(&self, replies: &[Vec<u8>], cluster: &Cluster, hub: &Hub) -> Option<Vec<u8>> {
        let by_part = replies.iter().map(|reply| match self.is_transaction {
            true => frames::items(reply).map(Iterator::collect),
            false => Some(vec![&reply[..]]),
        });
        let by_part: Vec<Vec<&[u8]>> = by_part.collect::<Option<_>>()?;
        let reply_to = |&(part, command): &Piece| by_part[part].get(command).copied();
        let merged = self.merges.iter().map(|merge| merge.apply(reply_to));
        let mut merged: Vec<_> = merged.collect::<Option<_>>()?;
        let mut work = 0;
        for &(merge, family, ref channel) in &self.channels {
            if let Merge::Whole((part, _)) = self.merges[merge] {
                // A script without keys may have taken its part to any node.
                let is_placed = self.parts[part].ties > 0 || self.parts[part].scripts.is_empty();
                let node = cluster.owner(self.request(part).slot).filter(|_| is_placed);
                let reply = std::mem::take(&mut merged[merge]);
                merged[merge] = hub.complete_count(reply, family, channel, node, &mut work);
            }
        }
        match self.is_transaction && !self.is_implicit {
            true => Some(replies::array(&merged)),
            false => merged.pop(),
        }
    }
}

impl Merge {
    fn apply<'r>(&self, reply_to: impl Fn(&Piece) -> Option<&'r [u8]>) -> Option<Vec<u8>> {
        let pieces = match self {
            Merge::Whole(piece) => return reply_to(piece).map(<[u8]>::to_vec),
            Merge::Values(pieces, _) | Merge::Sum(pieces) | Merge::AllOk(pieces) => pieces,
        };
        let replies: Vec<_> = pieces.iter().map(reply_to).collect::<Option<_>>()?;
        if let Some(error) = replies.iter().find(|reply| frames::error(reply).is_some()) {
            return Some(error.to_vec());
        }
        match self {
            Merge::Values(_, keys) => {
                let values = replies
                    .iter()
                    .map(|reply| frames::items(reply).map(Iterator::collect));
                let values: Vec<Vec<&[u8]>> = values.collect::<Option<_>>()?;
                let in_order = keys.iter().map(|&(piece, key)| values[piece].get(key));
                Some(replies::array(&in_order.collect::<Option<Vec<_>>>()?))
            }
            Merge::Sum(_) => replies
                .into_iter()
                .map(frames::integer)
                .sum::<Option<_>>()
                .map(replies::integer),
            Merge::Whole(_) | Merge::AllOk(_) => Some(OK.to_vec()),
        }
    }
}
