//! One of the services in `examples/`, running.

use scatterback::local::Cluster;
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Longer than the services themselves keep trying.
const TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug)]
pub enum Example {
    RedisPy,
    RedisPyWithoutOnce,
    /// The library drops the cluster's connections within the first transaction, as when a node leaves the map.
    RedisPyReconnecting,
    GoRedis,
    Ioredis,
    Lettuce,
}

pub struct Service {
    process: Child,
    requests: Arc<Mutex<Requests>>,
}

struct Requests {
    input: ChildStdin,
    sent: u64,
    waiting: HashMap<u64, Sender<String>>,
}

impl Service {
    pub fn start(example: Example, cluster: &Cluster) -> Service {
        let log = cluster.dir().join("logs/service.log");
        Service::start_at(example, &cluster.client_addrs(), File::create(log).unwrap())
    }

    pub fn start_at(example: Example, nodes: &[SocketAddr], log: File) -> Service {
        let mut command = example.command();
        command.args(nodes.iter().map(ToString::to_string));
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(log);
        let mut process = command
            .spawn()
            .expect("scripts/install builds the examples");
        let (input, output) = (
            process.stdin.take().unwrap(),
            process.stdout.take().unwrap(),
        );
        let requests = Arc::new(Mutex::new(Requests {
            input,
            sent: 0,
            waiting: HashMap::new(),
        }));
        let service = Service {
            process,
            requests: requests.clone(),
        };
        std::thread::spawn(move || {
            for line in BufReader::new(output).lines().map(Result::unwrap) {
                let (tag, answer) = line.split_once(' ').unwrap();
                let asker = requests
                    .lock()
                    .unwrap()
                    .waiting
                    .remove(&tag.parse().unwrap());
                let _ = asker.unwrap().send(answer.into());
            }
            requests.lock().unwrap().waiting.clear();
        });
        service
    }

    /// Any number of threads may ask at once.
    pub fn ask(&self, request: &str) -> String {
        let (asker, answer) = channel();
        {
            let mut requests = self.requests.lock().unwrap();
            requests.sent += 1;
            let tag = requests.sent;
            requests.waiting.insert(tag, asker);
            requests
                .input
                .write_all(format!("{tag} {request}\n").as_bytes())
                .unwrap();
        }
        let answer = answer
            .recv_timeout(TIMEOUT)
            .unwrap_or_else(|why| format!("error {why}"));
        assert!(!answer.starts_with("error"), "{request}: {answer}");
        answer
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Example {
    fn command(self) -> Command {
        const WITHOUT_ONCE: &str = "import service; service.once = list; service.main()";
        const RECONNECTING: &str = "
import redis, service
try_trade, decrby = service.Service.try_trade, redis.Redis.decrby
def disturbed(self, *arguments):
    redis.Redis.decrby = lambda *words: (self.cluster.disconnect_connection_pools(), decrby(*words))
    service.Service.try_trade = try_trade
    try:
        return try_trade(self, *arguments)
    finally:
        redis.Redis.decrby = decrby
service.Service.try_trade = disturbed
service.main()";
        let tool = |name| format!("{ROOT}/target/tools/{name}");
        let classes = format!("{0}:{0}/*", tool("lettuce"));
        let (folder, program, arguments) = match self {
            Example::RedisPy => ("redis-py", tool("python/bin/python"), vec!["service.py"]),
            Example::RedisPyWithoutOnce => (
                "redis-py",
                tool("python/bin/python"),
                vec!["-c", WITHOUT_ONCE],
            ),
            Example::RedisPyReconnecting => (
                "redis-py",
                tool("python/bin/python"),
                vec!["-c", RECONNECTING],
            ),
            Example::GoRedis => ("go-redis", tool("go-redis"), vec![]),
            Example::Ioredis => ("ioredis", tool("node"), vec!["service.js"]),
            // When its file of counters is taken, Java says so among the answers.
            Example::Lettuce => (
                "lettuce",
                "java".into(),
                vec!["-XX:-UsePerfData", "-cp", &classes, "Service"],
            ),
        };
        let mut command = Command::new(program);
        command
            .args(arguments)
            .current_dir(format!("{ROOT}/examples/{folder}"));
        command
    }
}
