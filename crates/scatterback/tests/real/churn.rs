//! Random writes of every kind.

use crate::harness::eventually;
use crate::snapshots::{Data, assert_same};
use scatterback_client::{Client, Command as Request, Options};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

/// `@` is a player's tag, `#` a small number and `%` a large one. A repeated or lost push would show for good.
const WRITES: &str = "INCR @coins; SET @name n%; SET @brief % PX 1#0; APPEND @notes #; SETRANGE @notes # %; SETBIT @bits % 1; \
    RPUSH @log %; RPUSH @queue # % #; LPUSH @queue #; LPOP @queue; LREM @queue 1 #; LINSERT @queue BEFORE # %; LSET @queue 0 %; \
    HINCRBY @bag i# 1; HSET @bag i% %; HDEL @bag i#; HPEXPIRE @bag 1#0 FIELDS 1 i#; HEXPIRE @bag 9000 FIELDS 1 i#; \
    SADD @friends % #; SPOP @friends; SUNIONSTORE @all @friends @all; PFADD @seen %; \
    ZINCRBY @scores # m#; ZADD zset:20000 % m%; ZPOPMIN zset:20000; HINCRBY hash:20000 f% 1; RPOPLPUSH list:20000 list:20000; \
    XADD @events MAXLEN 50 * n %; XGROUP CREATE @events g 0 MKSTREAM; XREADGROUP GROUP g c# COUNT 1 STREAMS @events >; \
    RENAME @name @former; COPY @bag @spare REPLACE; DEL @spare; EXPIRE @former 9000; PERSIST @former";
/// After this, nothing that the writes have left expires for hours.
const BRIEF_LIFE: Duration = Duration::from_millis(500);
pub const SESSION_LIFE: Duration = Duration::from_secs(3);
const PLAYERS: u32 = 40;

pub struct Churn {
    writes: Arc<AtomicU64>,
    is_over: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Churn {
    /// It works with Valkey too. Writes may fail, since only the source's own state counts.
    pub fn start(addrs: Vec<SocketAddr>) -> Churn {
        let (writes, is_over) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let shared = (writes.clone(), is_over.clone());
        let thread = Some(std::thread::spawn(move || {
            churn(&addrs, &shared.0, &shared.1)
        }));
        Churn {
            writes,
            is_over,
            thread,
        }
    }

    pub fn await_writes(&self, count: u64) {
        let goal = self.writes.load(Relaxed) + count;
        eventually("more is written", || {
            (self.writes.load(Relaxed) >= goal)
                .then_some(())
                .ok_or(goal)
        });
    }
}

impl Drop for Churn {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn churn(addrs: &[SocketAddr], writes: &AtomicU64, is_over: &AtomicBool) {
    let options = Options {
        timeout: Duration::from_secs(60),
        exactly_once: false,
        ..Options::default()
    };
    let client = Client::connect(addrs, options).await.unwrap();
    let call = async |line: &str, player: u32| {
        let line = line.replace('@', &format!("{{player:{player}}}"));
        let words = Vec::from_iter(line.split_whitespace());
        let key = words.iter().find(|it| it.contains(':')).unwrap();
        let command = words[2..]
            .iter()
            .fold(Request::write(words[0], words[1]), Request::arg);
        client.call(command.routed_by(key)).await.is_ok()
    };
    let lines = Vec::from_iter(WRITES.split(';'));
    let writer = async |seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        while !is_over.load(Relaxed) {
            let line =
                String::from_iter(random.choice(&lines).unwrap().chars().map(|it| match it {
                    '#' => random.u8(..10).to_string(),
                    '%' => random.u32(..100_000).to_string(),
                    _ => it.into(),
                }));
            writes.fetch_add(call(&line, random.u32(..PLAYERS)).await.into(), Relaxed);
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    // A copy that let a session expire would lack its first field.
    let session = async |player| {
        call("HSET @session began 1", player).await;
        while !is_over.load(Relaxed) {
            call("HINCRBY @session visits 1", player).await;
            call(
                &format!("EXPIRE @session {}", SESSION_LIFE.as_secs()),
                player,
            )
            .await;
            tokio::time::sleep(SESSION_LIFE / 10).await;
        }
        while !call("EXPIRE @session 9000", player).await {}
    };
    use futures_util::future::{join, join_all};
    join(
        join_all((0..4).map(writer)),
        join_all((0..PLAYERS).map(session)),
    )
    .await;
    tokio::time::sleep(BRIEF_LIFE).await;
}

/// No command sets when a consumer was last seen or active, so only those times may differ.
#[track_caller]
pub fn assert_alike(found: &Data, expected: &Data) {
    let [found, expected] = [found.clone(), expected.clone()].map(|mut data| {
        for (_, _, words) in data.values_mut() {
            let mut is_time = false;
            words.retain(|it| {
                !std::mem::replace(&mut is_time, it == "seen-time" || it == "active-time")
            });
        }
        data
    });
    assert_same(&found, &expected);
}
