//! Settles the moves between slots that a proxy of release 0.3 or earlier has left unfinished.
//!
//! Each slot had a *ledger*, a hash with a field for each move from or to it. The element waited in a *transit
//! list* in its own slot, and the destination's ledger said whether it had arrived. If not, it is put back. That
//! is right even if the move's own proxy is still alive, since that pushes only an element that is expected.

use super::plan::attempts_across;
use crate::cluster::Cluster;
use crate::replies::unless_error;
use crate::request::{Kind, Origin, Request};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::slot::{Slot, SlotRange};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);
const MOVING: &str = "-moving-";
const LEDGERS_AT_ONCE: usize = 128;

/// Its keys are the two ledgers and the transit list. The source's note has the end, the source's time to live,
/// and its name. The transit list has a copy of it, since an accepted loss can take the ledger.
const SETTLE: &str = "local place = redis.call('HGET', KEYS[1], ARGV[1]) \
    or redis.call('LINDEX', KEYS[3], 1) \
    if place and redis.call('HGET', KEYS[2], ARGV[1]) ~= 'arrived' then \
    local _, gap, side, life = place:find('^(%S+) (%S+) ') \
    local source = place:sub(gap + 1) local is_gone = redis.call('EXISTS', source) == 0 \
    redis.call('LMOVE', KEYS[3], source, 'LEFT', side) \
    if is_gone and tonumber(life) > 0 then redis.pcall('PEXPIRE', source, life) end end \
    redis.call('UNLINK', KEYS[3]) redis.call('HDEL', KEYS[1], ARGV[1]) \
    return redis.call('HDEL', KEYS[2], ARGV[1])";

/// One move. Its name tells all of this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transit {
    id: u128,
    from: Slot,
    to: Slot,
}

impl Transit {
    fn name(self) -> String {
        format!("{:032x}-{}-{}", self.id, self.from, self.to)
    }

    pub fn named(name: &[u8]) -> Option<Transit> {
        let mut words = str::from_utf8(name).ok()?.split('-');
        let id = u128::from_str_radix(words.next()?, 16).ok()?;
        let mut slot = || Slot::try_from(words.next()?.parse::<u16>().ok()?).ok();
        let (from, to) = (slot()?, slot()?);
        Some(Transit { id, from, to })
    }

    /// The proxy's own user may be read-only. Any that can write will do.
    async fn settle(self, cluster: &Cluster) -> Result<(), Error> {
        let (from, name) = (ledger(self.from), self.name());
        let script = Command::keyless("EVAL").arg(SETTLE).number(3);
        let words = [from.clone(), ledger(self.to), from + &name, name];
        let script = words.iter().fold(script, Command::arg);
        let command = Command::across(self.from, &[], &[script], false);
        let (request, mut settled) = (Request::new(self.from, Kind::Write, &command), Ok(()));
        for caller in cluster.callers() {
            let origin = Origin {
                caller,
                arrived: Instant::now(),
                client: None,
            };
            let mut attempts = attempts_across(&request, cluster, origin);
            settled = attempts
                .run(&request)
                .await
                .and_then(unless_error)
                .map(drop);
            if !matches!(settled, Err(Error::Server(_))) {
                break;
            }
        }
        settled
    }
}

/// Returns once it has read all ledgers, and settled the moves that they list.
pub async fn settle_abandoned(cluster: &Cluster) {
    loop {
        let mut outcome = Ok(());
        for ranges in cluster.map().ranges_by_owner() {
            outcome = outcome.and(settle_within(cluster, ranges).await);
        }
        let Err(error) = outcome else { return };
        tracing::warn!(%error, "the moves that older proxies have left cannot all be settled yet");
        sleep(BETWEEN_ROUNDS.min(cluster.timeout)).await;
    }
}

/// For one node's slots.
async fn settle_within(cluster: &Cluster, ranges: Vec<SlotRange>) -> Result<(), Error> {
    let slots = Vec::from_iter(ranges.into_iter().flat_map(SlotRange::iter));
    let ownerless = || Error::NoEffect("a slot has no owner".into());
    let link = cluster.open_own(cluster.owner(slots[0]).ok_or_else(ownerless)?);
    let mut outcome = Ok(());
    for slots in slots.chunks(LEDGERS_AT_ONCE) {
        let reads = Vec::from_iter(slots.iter().map(|&it| Command::read("HKEYS", ledger(it))));
        for names in frames::replies(&link.ask(&reads).await?) {
            let names = unless_error(names.to_vec())?;
            let names = frames::items(&names).into_iter().flatten();
            for transit in names.filter_map(|it| Transit::named(frames::string(it)?)) {
                outcome = outcome.and(transit.settle(cluster).await);
            }
        }
    }
    outcome
}

fn ledger(slot: Slot) -> String {
    slot.some_key() + MOVING
}

/// What follows the name of its slot's ledger, if a key begins with that.
pub fn ledger_suffix(key: &[u8]) -> Option<&[u8]> {
    let is_likely =
        key.starts_with(b"{") && key.windows(MOVING.len()).any(|it| it == MOVING.as_bytes());
    is_likely.then(|| key.strip_prefix(ledger(Slot::of(key)).as_bytes()))?
}
