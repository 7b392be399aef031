//! `MGET`, `EXISTS` and `TOUCH` across slots, in one round trip and without locks (rule: glances-share-an-instant).
//!
//! Each master is asked for its own keys, and says how new the newest of them is. If none is newer than what that
//! master had saved by an earlier reply, they all had their values at the instant at which the proxy asked. That
//! takes no clock.

use crate::clients::Charge;
use crate::machine::{Host, Node};
use crate::pipeline::Seat;
use crate::replies;
use crate::request::{Kind, Origin, Request};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use scatterback_client::Command;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::cell::RefCell;

/// A node reads so many in about a tenth of a millisecond.
const KEYS_AT_ONCE: usize = 256;
/// Keys that have changed during all of these are locked by a trade.
const ROUNDS_MAX: usize = 3;

/// For each master: its log and the version of its map, and what it had saved by its last reply.
#[derive(Default)]
pub struct Glances(RefCell<HashMap<std::net::SocketAddr, ([i64; 2], u64)>>);

impl Glances {
    /// None if the command has to go as a trade, which also rides out every failure.
    pub async fn run(&self, command: &Command, seat: &Seat, origin: Origin) -> Option<Vec<u8>> {
        let words = Vec::from_iter(command.each_word());
        let (name, keys) = words.split_first()?;
        let mut by_owner = HashMap::<Node, Vec<usize>>::default();
        for (position, key) in keys.iter().enumerate() {
            let owner = seat.cluster.owner(Slot::of(key))?;
            by_owner.entry(owner).or_default().push(position);
        }
        let mut parts = Vec::new();
        for (&node, positions) in &by_owner {
            for positions in positions.chunks(KEYS_AT_ONCE) {
                let glance = Command::from_words(&[b"ACROSS", b"0", b"GLANCE", name]);
                let glance = positions.iter().fold(glance, |all, &it| all.arg(keys[it]));
                parts.push((node, glance, positions));
            }
        }
        for _ in 0..ROUNDS_MAX {
            let before = Vec::from_iter(
                parts
                    .iter()
                    .map(|it| self.0.borrow().get(&it.0.addr).copied()),
            );
            let charge = RefCell::new(Charge::new(seat.output.client(), 0));
            let ask = async |(node, glance, _): &(Node, Command, _)| {
                let link = (seat.cluster).link(*node, origin.caller, seat.kind_of_reads().lane());
                let request = Request::new(Slot::default(), Kind::Read, glance);
                let reply = request.send(&link, None).await;
                reply.inspect(|it| charge.borrow_mut().add(it.len()))
            };
            let answers = try_join_all(parts.iter().map(ask)).await.ok()?;
            let (mut found, mut are_unchanged) = (vec![&[][..]; keys.len()], true);
            for (((node, _, positions), answer), before) in parts.iter().zip(&answers).zip(before) {
                let mut items = frames::items(answer)?;
                for &position in *positions {
                    found[position] = items.next()?;
                }
                let mut number = || frames::integer(items.next()?);
                let (place, newest) = ([number()?, number()?], number()? as u64);
                are_unchanged &= before.is_some_and(|it| it.0 == place && newest <= it.1);
                (self.0.borrow_mut()).insert(node.addr, (place, number()? as u64));
            }
            if are_unchanged || parts.len() == 1 {
                return merge(&found);
            }
        }
        None
    }
}

/// Each key's reply is a count, or an array of one value.
fn merge(found: &[&[u8]]) -> Option<Vec<u8>> {
    if let Some(sum) = found.iter().map(|it| frames::integer(it)).sum() {
        return Some(replies::integer(sum));
    }
    let values = found.iter().map(|it| it.strip_prefix(b"*1\r\n"));
    Some(replies::array(&values.collect::<Option<Vec<_>>>()?))
}
