//! Ports, patience and the program.

use scatterback::local::try_port;
use std::fmt::Debug;
use std::net::TcpListener;
use std::time::{Duration, Instant};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_scatterback");

/// Far more than anything should take, even on two busy cores.
const PATIENCE: Duration = Duration::from_secs(60);

/// Nineteen ports that no other test has, in this process or another. The twentieth is the claim.
pub struct Ports {
    pub first: u16,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        let addr = |port| ([127, 0, 0, 1], port).into();
        let claim = |first| {
            let ports = Ports { first, _claim: TcpListener::bind(addr(first + 19)).ok()? };
            (first..first + 19).all(|port| try_port(addr(port)).is_ok()).then_some(ports)
        };
        // Some machines give outgoing connections their ports from 16,384 up. Benchmarks begin at 12,000.
        (10_000..12_000).step_by(20).find_map(claim).expect("some ports are free")
    }
}

pub fn valkey_server() -> String {
    let installed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/valkey-server");
    std::env::var("VALKEY_SERVER").unwrap_or(installed.into())
}

#[track_caller]
pub fn eventually<T, E: Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}: {error:?}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}
