//! Whole clusters of nothing but clocks, on links with delays.

use super::*;
use crate::fixtures::{map_of, member};
use fastrand::Rng;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::Message;
use scatterback_protocol::steady::Follower;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const US: u64 = 1000;
const MS: u64 = 1000 * US;
const SECOND: u64 = 1000 * MS;

/// The delay of a message, in nanoseconds.
#[derive(Clone, Copy, Debug)]
struct Links {
    least: u64,
    /// A random part of this is added.
    jitter: u64,
    /// And this, on the way from a lower number to a higher one.
    uphill: u64,
    /// And this, to each answer.
    answers: u64,
    /// One in so many is up to a second late.
    late_one_in: u32,
}

const LAN: Links = Links {
    least: 50 * US,
    jitter: 50 * US,
    uphill: 0,
    answers: 0,
    late_one_in: 100,
};

struct Cluster {
    links: Links,
    map: ClusterMap,
    members: Vec<Member>,
    nodes: Vec<SteadyTime>,
    /// Each crystal's error in millionths, and for how long it has stood still.
    crystals: Vec<(i64, u64)>,
    due: Vec<u64>,
    /// The time, the receiver, and a message's place in `messages`.
    events: BinaryHeap<Reverse<(u64, usize, Option<usize>)>>,
    messages: Vec<(usize, ToNode)>,
    now: u64,
    rng: Rng,
}

impl Cluster {
    /// The last node founds the time, which is the true one.
    fn new(count: usize, links: Links, seed: u64) -> Cluster {
        let (members, mut rng) = (
            Vec::from_iter((0..count as u16).map(member)),
            Rng::with_seed(seed),
        );
        let mut cluster = Cluster {
            links,
            map: map_of(members.iter().cloned().map(MapChange::Member)),
            nodes: Vec::from_iter(
                (0..count).map(|_| SteadyTime::new(Timing::default(), ClockId(0))),
            ),
            crystals: (0..count).map(|_| (rng.i64(-50..=50), 0)).collect(),
            members,
            due: vec![0; count],
            events: BinaryHeap::new(),
            messages: Vec::new(),
            now: SECOND,
            rng,
        };
        cluster.map.era = Some(Era {
            number: 1,
            founder: cluster.members[count - 1].log,
            offset: Steady(cluster.now).offset_from(cluster.own(count - 1)),
        });
        for node in 0..count {
            let (now, me) = (cluster.own(node), cluster.members[node].log);
            cluster.nodes[node].follow_map(now, me, &cluster.map, &mut Outbox::default());
            cluster.wake(node, cluster.now + node as u64 * US);
        }
        cluster
    }

    fn own(&self, node: usize) -> Time {
        let ((ppm, lost), origin) = (self.crystals[node], (node as u64 + 1) << 40);
        Time((origin + self.now - lost).saturating_add_signed(self.now as i64 * ppm / 1_000_000))
    }

    /// How far the node is ahead of the true time.
    fn lead(&self, node: usize) -> i64 {
        let time = self.nodes[node]
            .clock()
            .expect("it has a time")
            .at(self.own(node));
        time.offset_from(Time(self.now))
    }

    fn spread(&self) -> u64 {
        let leads = || (0..self.nodes.len()).map(|it| self.lead(it));
        leads().max().unwrap().abs_diff(leads().min().unwrap())
    }

    fn delay(&mut self, from: usize, to: usize, is_answer: bool) -> u64 {
        let (links, rng) = (self.links, &mut self.rng);
        let late = u64::from(rng.u32(..links.late_one_in) == 0) * rng.u64(..SECOND);
        let bias = links.uphill * u64::from(from < to) + links.answers * u64::from(is_answer);
        links.least + rng.u64(..=links.jitter) + bias + late
    }

    fn wake(&mut self, node: usize, at: u64) {
        self.due[node] = at;
        self.events.push(Reverse((at, node, None)));
    }

    fn run(&mut self, duration: u64) {
        let (end, out) = (self.now + duration, &mut Outbox::default());
        while let Some(&Reverse((at, node, message))) =
            self.events.peek().filter(|it| it.0.0 <= end)
        {
            self.events.pop();
            self.now = at;
            let (now, me) = (self.own(node), &self.members[node]);
            match message.map(|it| &self.messages[it]) {
                None if self.due[node] != at => continue,
                None => {}
                Some(&(from, ToNode::AskSteadyTime(question))) => {
                    let asker = self.members[from].profile.peer_addr;
                    self.nodes[node].asked((asker, question), me.log, now, out)
                }
                Some(&(_, ToNode::SteadyTime(answer))) => self.nodes[node].heard(answer, now),
                Some(other) => panic!("{other:?}"),
            }
            let wall_ms = now.0 / MS;
            self.nodes[node].advance(Clock { now, wall_ms });
            let due = self.nodes[node].poll(now, me, &self.map, out);
            self.wake(node, at + (due - now).as_nanos() as u64 + US);
            for (to, message) in out.messages.drain(..) {
                let (to, Message::Node(message)) = (usize::from(to.port()), message) else {
                    panic!("it is not for a node");
                };
                let delay = self.delay(node, to, matches!(message, ToNode::SteadyTime(_)));
                (self.events).push(Reverse((at + delay, to, Some(self.messages.len()))));
                self.messages.push((node, message));
            }
        }
        self.now = end;
    }

    /// The widest spread of the nodes in a minute, and that of ten doors which follow them.
    fn errors(&mut self) -> [u64; 2] {
        self.run(5 * SECOND);
        let all = Vec::from_iter(0..self.nodes.len());
        let mut doors = Vec::from_iter((0..10).map(Follower::new));
        let mut worst = [0; 2];
        for round in 0..240 {
            self.run(250 * MS);
            let (now, mut leads) = (Time(self.now), Vec::new());
            for (place, door) in doors.iter_mut().enumerate() {
                leads.extend(door.clock().map(SteadyClock::offset));
                // The doors lie among the nodes.
                let place = place * all.len() / 10;
                for node in door.poll(now, &all) {
                    let (there, back) = (
                        self.delay(place, node, false),
                        self.delay(node, place, true),
                    );
                    let reading = Steady((now.0 + there).saturating_add_signed(self.lead(node)));
                    if there + back < 250 * MS {
                        door.heard(&node, now, reading, Time(now.0 + there + back));
                    }
                }
            }
            let doors = leads
                .iter()
                .max()
                .zip(leads.iter().min())
                .filter(|_| round > 4);
            let doors = doors.map_or(0, |(most, least)| most.abs_diff(*least));
            worst = [worst[0].max(self.spread()), worst[1].max(doors)];
        }
        worst
    }

    fn are_all_sure(&self) -> bool {
        (0..self.nodes.len()).all(|it| self.nodes[it].certainty(self.own(it)) == Certainty::Sure)
    }
}

/// A write takes two round trips to confirm, from its door to its master and on to the backups.
#[test]
fn no_two_clocks_differ_by_as_much_as_a_write_takes_on_those_links() {
    let with = |least, jitter, uphill, answers| Links {
        least,
        jitter,
        uphill,
        answers,
        ..LAN
    };
    for links in [
        LAN,
        with(500 * US, 100 * US, 0, 0),
        with(500 * US, 2 * MS, 0, 0),
        with(100 * US, 50 * US, 2 * MS, 0),
        with(100 * US, 50 * US, 0, 2 * MS),
        with(5 * MS, MS, 0, 0),
    ] {
        for count in [5, 100] {
            let errors = Cluster::new(count, links, 1).errors();
            let write = 2 * (2 * links.least + links.jitter + links.uphill + links.answers);
            println!(
                "{links:?}, {count} nodes: {:?} µs, of {}",
                errors.map(|it| it / US),
                write / US
            );
            assert!(errors.iter().all(|&it| it < write));
        }
    }
}

#[test]
fn delays_that_differ_each_way_do_not_run_the_time_away() {
    let links = Links {
        answers: 20 * MS,
        ..LAN
    };
    let mut cluster = Cluster::new(12, links, 1);
    cluster.run(5 * SECOND);
    let before = cluster.lead(0);
    cluster.run(100 * SECOND);
    assert!(cluster.lead(0).abs_diff(before) <= 100 * SECOND / 3000);
}

#[test]
fn a_thousand_nodes_learn_the_time_at_once_and_then_ask_only_their_panels() {
    let mut cluster = Cluster::new(1000, LAN, 1);
    cluster.run(700 * MS);
    assert!(cluster.are_all_sure() && cluster.spread() < 2 * MS);
    assert!(cluster.messages.len() < 1000 * 60);
    cluster.run(SECOND);
    let before = cluster.messages.len();
    cluster.run(4 * SECOND);
    assert!(cluster.messages.len() - before <= 1000 * 5 * 23);
}

#[test]
fn a_third_of_the_nodes_that_stand_still_set_no_other_back() {
    let mut cluster = Cluster::new(300, LAN, 1);
    cluster.run(2 * SECOND);
    (0..100).for_each(|it| cluster.crystals[it].1 = 10 * SECOND);
    cluster.map.members.values_mut().for_each(|it| {
        it.profile.rack = Some(format!("{}", it.profile.peer_addr.port() / 100));
    });
    cluster.map.version += 1;
    cluster.run(3 * SECOND);
    assert!(cluster.are_all_sure() && (0..300).all(|it| cluster.lead(it).unsigned_abs() < 2 * MS));
}

#[test]
fn two_halves_that_differ_come_together() {
    for (count, seed) in [4, 10, 12, 16, 24]
        .into_iter()
        .flat_map(|it| (0..40).map(move |seed| (it, seed)))
    {
        let mut cluster = Cluster::new(count, LAN, seed);
        cluster.run(2 * SECOND);
        let mut all = Vec::from_iter(0..count);
        cluster.rng.shuffle(&mut all);
        (all[..count / 2].iter()).for_each(|&it| cluster.crystals[it].1 = 10 * MS);
        cluster.run(15 * SECOND);
        assert!(cluster.spread() < MS, "{count} nodes, seed {seed}");
    }
}

#[test]
fn rounds_become_rare_only_on_loopback() {
    let links = Links {
        late_one_in: u32::MAX,
        ..LAN
    };
    for (net, expected) in [(127, 1..2), (10, 25..30)] {
        let mut cluster = Cluster::new(12, links, 1);
        for (place, member) in cluster.members.iter_mut().enumerate() {
            member
                .profile
                .peer_addr
                .set_ip([net, 0, 0, place as u8].into());
            member.profile.stamp = Some(Default::default());
            cluster.map.apply(MapChange::Member(member.clone()));
        }
        cluster.crystals.fill((0, 0));
        cluster.run(40 * SECOND);
        let before = cluster.messages.len();
        cluster.run(64 * SECOND);
        let rate = (cluster.messages.len() - before) / 64 / 12;
        assert!(expected.contains(&rate), "{rate} a second at {net}");
        assert!(cluster.spread() < 300 * US);
    }
}
