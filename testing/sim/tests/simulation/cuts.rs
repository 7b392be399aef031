//! Trades under storms, with snapshots. Ordinary seeds tell this story too, in clusters of every shape.

use crate::stage::{SECOND, play_with, threads};
use crate::trades::setup;
use scatterback_sim::{Setup, run_script, storm_of_trades, traced};
use scatterback_sim::{World, amid_trades};

#[test]
fn one_order_explains_all_trades_and_no_snapshot_holds_half_of_one() {
    play_with(setup, masters_leave_amid_trades_and_snapshots);
}

pub fn masters_leave_amid_trades_and_snapshots(world: &mut World) {
    amid_trades(world, |world| {
        for node in world.nodes() {
            world.run_for(SECOND / 2);
            match world.rng.bool() {
                true => world.kill(node),
                false => world.stop(node),
            }
            world.run_for(SECOND);
            world.start(node);
        }
    })
}

// SWEEP
#[test]
fn sweep() {
    let run = |seed| {
        if std::env::var("PROXY").is_ok() {
            run_script(
                Setup::for_proxied_trades(seed),
                scatterback_sim::storm_of_trades_through_proxies,
            )
        } else {
            run_script(Setup::for_trades(seed), storm_of_trades)
        }
    };
    if let Ok(seed) = std::env::var("TRACE_SEED") {
        let result = traced(tracing::Level::DEBUG, || run(seed.parse().unwrap()));
        return println!("{}", result.unwrap_err());
    }
    let (first, count): (u64, u64) = (
        std::env::var("FIRST").unwrap().parse().unwrap(),
        std::env::var("COUNT").unwrap().parse().unwrap(),
    );
    std::thread::scope(|scope| {
        for thread in 0..threads() {
            scope.spawn(move || {
                for seed in (first..first + count).skip(thread).step_by(threads()) {
                    match run(seed) {
                        Err(it) => println!(
                            "FAIL {seed} {:.300}",
                            it.to_string().lines().next().unwrap()
                        ),
                        Ok(it) => println!("ok {seed} {} {}", it.events, it.losses_accepted),
                    }
                }
            });
        }
    });
}
