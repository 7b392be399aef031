//! Searches the fencing model within bounds too large for the tests.
//!
//! `cargo run --release -p scatterback-model --example explore -- 012,123,023 1 lease 3`
//!
//! The arguments are the backups (0 to 5) of up to three heads, the number of writes, `lease` or
//! `no-lease`, and how many backups may restart. `THREADS` in the environment limits the cores
//! used.

use scatterback_model::fencing::Fencing;
use stateright::{Checker, Model};
use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [heads, writes, lease, restarting] = &arguments[..] else {
        return Err("expected arguments like: 012,123,023 1 lease 3".into());
    };
    let model = Fencing {
        heads: heads
            .split(',')
            .map(parse_backups)
            .collect::<Vec<_>>()
            .leak(),
        writes: writes.parse()?,
        watch_lease: lease == "lease",
        restarting: restarting.parse()?,
        watcher: false,
        confirm_disks: false,
        flaw: None,
    };
    let threads = match std::env::var("THREADS") {
        Ok(threads) => threads.parse()?,
        Err(_) => std::thread::available_parallelism()?.get(),
    };
    let search = model.checker().threads(threads).spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
    Ok(())
}

fn parse_backups(digits: &str) -> &'static [usize] {
    digits
        .chars()
        .filter_map(|digit| digit.to_digit(10))
        .map(|digit| digit as usize)
        .collect::<Vec<_>>()
        .leak()
}
