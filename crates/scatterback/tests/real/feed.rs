//! The feed of changes, as a stock client reads it at the nodes and through a proxy.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, TIMEOUT, eventually};
use crate::proxy::rig::Proxy;
use crate::traffic::connect;
use redis::cluster::ClusterClient;
use redis::{Cmd, ConnectionLike, FromRedisValue, RedisResult, cmd};
use scatterback::local::Settings;
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

const COUNTERS: usize = 40;
/// Their changes fit the feed, however long a reader is held up.
const WRITES_MAX: usize = 20_000;

type Client = Box<dyn ConnectionLike>;
type Change = (u16, String, u64, Option<Vec<Vec<String>>>, u64);

struct Reader {
    connect: Box<dyn Fn() -> RedisResult<Client>>,
    /// It connects anew after any failure, since this client never leaves a node that refuses connections.
    client: Option<Client>,
    cursors: VecDeque<String>,
    counts: BTreeMap<String, u64>,
}

#[test]
fn readers_get_each_increment_once_and_in_order_through_a_crash_and_a_restart() {
    let mut fixture = Fixture::start(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let at_proxy = || eventually("the proxy listens", || connect(proxy.addr, TIMEOUT));
    let (mut writer, mut asker) = (at_proxy(), at_proxy());
    eventually("the feed is on", || {
        cmd("FEED").arg(&["ON", "MEMORY", "25"]).exec(&mut asker)
    });
    let seeds = fixture.cluster.client_addrs().into_iter();
    let nodes = ClusterClient::builder(seeds.map(|it| format!("redis://{it}"))).retries(2);
    let (nodes, door) = (
        nodes.response_timeout(TIMEOUT / 10).build().unwrap(),
        proxy.addr,
    );
    let mut readers = [
        Reader::begin(move || Ok(Box::new(connect(door, TIMEOUT / 10)?))),
        Reader::begin(move || Ok(Box::new(nodes.get_connection()?))),
    ];
    let keys = Vec::from_iter((0..COUNTERS).map(|it| format!("counter:{it}")));
    let (running, is_running) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        // A transaction of two counters is a trade. One that fails may have counted, and then shows in the end.
        let pairs = keys.iter().cycle().zip(keys.iter().cycle().step_by(7));
        scope.spawn(move || {
            for (first, second) in pairs.take(WRITES_MAX / 3) {
                drop(cmd("INCR").arg(first).exec(&mut writer));
                let mut both = redis::pipe();
                drop(
                    both.atomic()
                        .incr(first, 1)
                        .incr(second, 1)
                        .exec(&mut writer),
                );
                if is_running.try_recv() == Err(TryRecvError::Disconnected) {
                    return;
                }
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        let mut read_some = || readers.iter_mut().for_each(Reader::read_each_cursor);
        read_some();
        fixture.cluster.kill(&["node-1"]).unwrap();
        read_some();
        fixture.restart(&["node-1"]);
        fixture.wait_until_ready();
        read_some();
        fixture.cluster.roll("node-2", PROGRAM.as_ref()).unwrap();
        read_some();
        drop(running);
    });
    eventually("the readers have all increments", || {
        readers.iter_mut().for_each(Reader::read_each_cursor);
        let counts: RedisResult<Vec<Option<u64>>> = cmd("MGET").arg(&keys).query(&mut asker);
        let counts = keys
            .iter()
            .cloned()
            .zip(counts.map_err(|it| it.to_string())?);
        let counts = BTreeMap::from_iter(counts.filter_map(|(key, count)| Some((key, count?))));
        match readers.iter().find(|it| it.counts != counts) {
            None if !counts.is_empty() => Ok(()),
            late => Err(format!("{:?} of {counts:?}", late.map(|it| &it.counts))),
        }
    });
}

impl Reader {
    /// Returns once every slot is followed.
    fn begin(connect: impl Fn() -> RedisResult<Client> + 'static) -> Reader {
        let mut reader = Reader {
            connect: Box::new(connect),
            client: None,
            cursors: VecDeque::new(),
            counts: BTreeMap::new(),
        };
        reader.cursors = [reader.ask(cmd("FEED").arg("CURSOR"))].into();
        while reader.cursors.iter().any(|it| it.ends_with('$')) {
            reader.read_each_cursor();
        }
        reader
    }

    fn ask<T: FromRedisValue>(&mut self, command: &Cmd) -> T {
        eventually("the reader is answered", || {
            let mut client = self.client.take().map_or_else(&self.connect, Ok)?;
            command
                .query(&mut *client)
                .inspect(|_| self.client = Some(client))
        })
    }

    fn read_each_cursor(&mut self) {
        for cursor in std::mem::take(&mut self.cursors) {
            let (next, _, changes): (Vec<String>, u64, Vec<Change>) =
                self.ask(cmd("FEEDREAD").arg(&[&cursor, "BLOCK", "5"]));
            self.cursors.extend(next);
            for (slot, position, _, commands, _) in changes {
                for command in commands.unwrap_or_else(|| panic!("slot {slot} is behind")) {
                    let count = self.counts.entry(command[1].clone()).or_default();
                    *count += 1;
                    let expected = ["SET", &command[1], &count.to_string()];
                    assert_eq!(command, expected, "at {position}");
                }
            }
        }
    }
}
