//! Shows how long each hostile script runs before it is halted, slowest last. The prices in the
//! interpreter are right if none takes much longer than the plain loop.

#[path = "../tests/sandbox/rig.rs"]
mod rig;

use scatterback_lua::Sandbox;
use std::time::Instant;

#[allow(clippy::disallowed_methods, reason = "this is a benchmark")]
fn main() {
    let mut sandbox = Sandbox::default();
    let mut time = |script: &str| {
        let start = Instant::now();
        let _ = rig::run(&mut sandbox, script.as_bytes(), rig::WORK_MAX);
        start.elapsed()
    };
    let best_of_three = |script| ((0..3).map(|_| time(script)).min(), script);
    let mut times: Vec<_> = rig::hostile_scripts().map(best_of_three).collect();
    times.sort();
    for (time, script) in times {
        let ms = time.unwrap_or_default().as_secs_f64() * 1000.0;
        println!("{ms:6.1} ms  {}", script.lines().last().unwrap_or_default());
    }
}
