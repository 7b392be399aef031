//! Ports, timeout and the program.

use scatterback::local::try_port;
use std::fmt::Debug;
use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_scatterback");

/// Far more than anything should take, even on two busy cores.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Nineteen ports that no other test has, in this process or another. The twentieth is the claim,
/// and the one before the first is for a proxy.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        let addr = |port| ([127, 0, 0, 1], port).into();
        let claim = |first| {
            let claim = TcpListener::bind(addr(first + 19)).ok()?;
            (first - 1..first + 19)
                .all(|port| try_port(addr(port)).is_ok())
                .then_some((first, claim))
        };
        // Some machines give outgoing connections their ports from 16,384 up. Benchmarks begin at
        // 12,000, and so do these clusters' ports for peers, so the last block must end before that.
        let blocks = (10_000..12_000 - 19).step_by(21);
        // A client's task may outlive its test for a moment, so a block is not used again at once.
        static CLAIMS: AtomicUsize = AtomicUsize::new(0);
        let (first, _claim) = (blocks.clone().cycle())
            .skip(CLAIMS.fetch_add(1, Ordering::Relaxed))
            .take(blocks.len())
            .find_map(claim)
            .expect("some ports are free");
        Ports { first, _claim }
    }
}

pub fn valkey_server() -> String {
    let installed = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../target/tools/valkey-server"
    );
    std::env::var("VALKEY_SERVER").unwrap_or(installed.into())
}

#[track_caller]
pub fn eventually<T, E: Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(
                began.elapsed() < TIMEOUT,
                "gave up waiting until {what}: {error:?}"
            ),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A server writes its log in the background, so a line comes a little after its cause. Returns
/// the whole log.
#[track_caller]
pub fn await_log(path: &Path, text: &str) -> String {
    eventually(&format!("the log says {text}"), || {
        let log = std::fs::read_to_string(path).unwrap();
        match log.contains(text) && log.ends_with('\n') {
            true => Ok(log),
            false => Err(log),
        }
    })
}
