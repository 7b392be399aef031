//! What a server of a source's cluster says of that cluster, and which slots are on their way out of it.

use super::replica::{Link, field, passing};
use crate::snapshots::take::slot_range;
use scatterback_client::Slot;
use scatterback_protocol::SlotRange;
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use tokio::sync::Notify;

/// A reply to `CLUSTER NODES`.
pub struct Nodes {
    pub myself: Node,
    others: Vec<Node>,
}

pub struct Node {
    id: String,
    addr: Option<SocketAddr>,
    is_connected: bool,
    /// The id of the one that it replicates.
    master: Option<String>,
    slots: Vec<SlotRange>,
    /// Those whose keys it is handing over one by one.
    pub migrating: Vec<Slot>,
}

/// Of the slots of one session.
#[derive(Default)]
pub struct Departures {
    /// Those that the master was handing over when it was last asked, or had no more.
    leaving: RefCell<BTreeSet<Slot>>,
    /// How much of its stream had been received by then.
    known_up_to: Cell<u64>,
    /// Those that take no more changes from this session.
    left_behind: RefCell<BTreeSet<Slot>>,
    pub news: Notify,
}

impl Node {
    fn parse(line: &str) -> Option<(bool, Node)> {
        let [id, addrs, flags, master, _, _, _, link, slots @ ..] =
            &Vec::from_iter(line.split(' '))[..]
        else {
            return None;
        };
        let (ip, port) = addrs.split('@').next()?.rsplit_once(':')?;
        let migrating = |word: &&str| slot_range(word.strip_prefix('[')?.split_once("->-")?.0).ok();
        let node = Node {
            id: id.to_string(),
            addr: (ip.parse().ok().zip(port.parse().ok()))
                .map(|(ip, port)| SocketAddr::new(ip, port)),
            is_connected: *link == "connected",
            master: flags.contains("slave").then(|| master.to_string()),
            slots: slots.iter().filter_map(|it| slot_range(it).ok()).collect(),
            migrating: slots
                .iter()
                .filter_map(migrating)
                .map(|it| it.first)
                .collect(),
        };
        Some((flags.contains("myself"), node))
    }

    pub fn slots_within(&self, followed: SlotRange) -> Vec<Slot> {
        let slots = self.slots.iter().flat_map(|it| it.iter());
        slots.filter(|&it| followed.contains(it)).collect()
    }
}

impl Nodes {
    pub async fn read(link: &mut Link) -> anyhow::Result<Nodes> {
        let nodes = Nodes::parse(&link.text(&["CLUSTER", "NODES"]).await?);
        nodes.ok_or_else(|| passing("it does not name itself in CLUSTER NODES"))
    }

    fn parse(text: &str) -> Option<Nodes> {
        let mut all = Vec::from_iter(text.lines().filter_map(Node::parse));
        let myself = all.swap_remove(all.iter().position(|it| it.0)?).1;
        let others = all.into_iter().map(|it| it.1).collect();
        Some(Nodes { myself, others })
    }

    /// Its replicas. With `idle`, also the masters that have no slots yet, and their replicas. Each comes with
    /// whether it is connected.
    pub fn heirs(&self, idle: bool) -> impl Iterator<Item = (SocketAddr, bool)> {
        let is_heir = move |node: &&Node| {
            let master = node.master.as_ref().unwrap_or(&node.id);
            let is_idle = |it: &Node| it.id == *master && it.slots.is_empty();
            *master == self.myself.id || idle && self.others.iter().any(is_idle)
        };
        let heirs = self.others.iter().filter(is_heir);
        heirs.filter_map(|it| Some((it.addr?, it.is_connected)))
    }
}

/// Whether it gives or takes slots as a whole, which `CLUSTER NODES` does not show.
pub async fn migrates_atomically(link: &mut Link) -> anyhow::Result<bool> {
    // Redis counts its migrations, and Valkey lists them together with those that have ended.
    let info = link.text(&["CLUSTER", "INFO"]).await?;
    if let Some(count) = field(&info, "cluster_slot_migration_active_tasks") {
        return Ok(count != "0");
    }
    let jobs = match link.call(&["CLUSTER", "GETSLOTMIGRATIONS"]).await {
        Err(error) if format!("{error:#}").contains("unknown subcommand") => return Ok(false),
        jobs => jobs?,
    };
    let is_over = |state: &str| ["success", "cancelled", "failed"].contains(&state);
    Ok((jobs.as_chunks().0.iter()).any(|[name, value]| name == "state" && !is_over(value)))
}

impl Departures {
    /// `received` is from before the call.
    pub async fn look(&self, link: &mut Link, slots: &[Slot], received: u64) -> anyhow::Result<()> {
        let own = Nodes::read(link).await?.myself;
        // Its successor goes on with the same slots, so this says nothing of where their keys are.
        if own.master.is_some() {
            return Err(passing("it has become a replica"));
        }
        let stays = |slot: &Slot| {
            let range = own
                .slots
                .get(own.slots.partition_point(|it| it.last < *slot));
            range.is_some_and(|it| it.contains(*slot)) && !own.migrating.contains(slot)
        };
        self.leaving
            .replace(slots.iter().copied().filter(|it| !stays(it)).collect());
        self.known_up_to.set(received);
        self.news.notify_one();
        Ok(())
    }

    pub fn knows_up_to(&self, offset: u64) -> bool {
        offset <= self.known_up_to.get()
    }

    pub fn is_leaving(&self, slot: Slot) -> bool {
        self.leaving.borrow().contains(&slot)
    }

    pub fn leave_behind(&self, slots: &[Slot]) {
        self.left_behind.borrow_mut().extend(slots);
    }

    pub fn has_left_behind(&self, slot: Slot) -> bool {
        self.left_behind.borrow().contains(&slot)
    }

    pub fn has_all(&self) -> bool {
        self.left_behind.borrow().is_empty()
    }

    /// A slot that was left behind stays with this master after all.
    pub fn has_one_back(&self) -> bool {
        !self.left_behind.borrow().is_subset(&self.leaving.borrow())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_master_names_its_slots_and_the_servers_that_could_get_them() {
        let nodes = Nodes::parse(
            "b ::1:2@12 master - 0 0 2 connected 9-16383\n\
            a 10.0.0.1:1@11,name myself,master - 0 0 1 connected 0-6 8 [8->-b] [7-<-b]\n\
            c ::1:3@13 slave a 0 0 1 connected\n\
            d ::1:4@14 slave b 0 0 2 connected\n\
            e ::1:5@15 master - 0 0 3 connected\n\
            f ::1:6@16 slave e 0 0 3 connected\n\
            g :0@0 slave,noaddr a 0 0 1 disconnected\n",
        );
        let nodes = nodes.unwrap();
        let slots = nodes.myself.slots_within(slot_range("6-9").unwrap());
        assert_eq!(slots, [6, 8].map(Slot::at));
        assert_eq!(nodes.myself.migrating, [Slot::at(8)]);
        let ports = |idle| BTreeSet::from_iter(nodes.heirs(idle).map(|it| it.0.port()));
        assert_eq!([ports(false), ports(true)], [[3].into(), [3, 5, 6].into()]);
    }
}
