//! `scatterback archive` and `scatterback restore --at`.

use crate::churn::{Churn, Running, assert_alike};
use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use crate::snapshots::{
    Data, OnDrop, empty_cluster, read_cluster, run, run_market, say, succeed, sum, tool,
    write_every_type,
};
use redis::Commands;
use scatterback::local::Settings;
use scatterback_protocol::Slot;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

#[test]
fn an_archive_rewinds_one_player_or_all_and_holds_no_half_of_a_trade_through_kills() {
    let (mut source, folder) = (
        Fixture::start(Settings::default()),
        tempfile::tempdir().unwrap(),
    );
    let (addrs, folder) = (source.cluster.client_addrs(), folder.path());
    write_every_type(&mut source.stock_client());
    let start =
        |slots| Running::start(tool("archive", &addrs, &["--slots", slots, "--to"]).arg(folder));
    let (trades, is_over, mut times) = (AtomicU64::new(0), AtomicBool::new(false), Vec::new());
    let mut archivers = std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        scope.spawn(|| run_market(&addrs, &trades, &is_over));
        let churn = Churn::start(addrs.clone());
        let mut note_time = || {
            churn.await_writes(500);
            times.push((trades.load(Relaxed), now(), trades.load(Relaxed)));
        };
        let [mut low, mut high] = ["0-7999", "8000-16383"].map(start);
        low.await_lag();
        high.await_lag();
        note_time();
        drop(low);
        note_time();
        source.cluster.kill(&["node-1"]).unwrap();
        note_time();
        let low = start("0-7999");
        source.restart(&["node-1"]);
        note_time();
        [low, high]
    });
    let (before, time) = (read_cluster(&source), now());
    Churn::start(addrs.clone()).await_writes(1000);
    say(
        &mut source.stock_client(),
        "MSET {player:7}stolen 1 {player:7}coins 0",
    );
    await_time(folder, &time, "{player:7}*");

    let is_his = |key: &Vec<u8>| key.starts_with(b"{player:7}");
    let (mut expected, mut his) = (read_cluster(&source), before.clone());
    his.retain(|key, _| is_his(key));
    succeed(&mut rewind(
        &source,
        folder,
        &time,
        &["--match", "{player:7}*", "--prefix", "old:"],
    ));
    expected.extend(
        his.iter()
            .map(|(key, it)| ([b"old:", &key[..]].concat(), it.clone())),
    );
    assert_alike(&read_cluster(&source), &expected);
    succeed(&mut rewind(
        &source,
        folder,
        &time,
        &["--match", "{player:7}*"],
    ));
    let expected = Data::from_iter(expected.into_iter().filter(|it| !is_his(&it.0)).chain(his));
    assert_alike(&read_cluster(&source), &expected);

    archivers.iter_mut().for_each(Running::await_lag);
    // These are in the two archivers' slots.
    ["a", "b"]
        .iter()
        .for_each(|it| await_time(folder, &time, it));
    let (code, said) = run(&mut rewind(&source, folder, &time, &[]));
    assert!(code == 1 && said.contains("--replace"), "{said}");
    succeed(&mut rewind(&source, folder, &time, &["--replace"]));
    assert_alike(&read_cluster(&source), &before);

    let target = empty_cluster(4);
    for (least, time, most) in times {
        succeed(&mut rewind(
            &target,
            folder,
            &time,
            &["--match", "[pvt][uar][rua]*:*"],
        ));
        let restored = read_cluster(&target);
        let [paid, got, count] = ["purse:", "vault:", "trades:"].map(|it| sum(&restored, it));
        assert_eq!((-paid, got), (count, count));
        // Each of the four traders may have had one under way.
        assert!(
            (least..=most + 4).contains(&(count as u64)),
            "{least} {count} {most}"
        );
    }
}

#[test]
fn a_time_that_an_archive_lacks_or_has_in_a_damaged_file_is_refused() {
    let (source, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let (folder, client) = (folder.path(), &mut source.stock_client());
    let too_early = now();
    let mut write = || {
        say(client, "RPUSH {a} x");
        now()
    };
    let mut times = Vec::new();
    for more in [&[][..], &[], &[], &["--copy-again"]] {
        if !more.is_empty() {
            say(&mut source.connect("node-0").unwrap(), "FEED OFF");
            times.push(write());
            archive(&source, folder, &[]).await_failure("--copy-again");
        }
        let mut archiver = archive(&source, folder, more);
        archiver.await_lag();
        archive(&source, folder, &[]).await_failure("another archiver");
        await_time(folder, times.push_mut(write()), "{a}");
    }
    let restore = |time: &str| run(&mut rewind(&source, folder, time, &["--match", "{a}"]));
    let length = || source.stock_client().llen::<_, usize>("{a}").unwrap();
    let restores = |at: usize| assert_eq!((restore(&times[at]).0, length()), (0, at + 1));
    let refuses = |time: &str, complaint| {
        let (before, (code, said)) = (length(), restore(time));
        assert!(
            code == 1 && said.contains(complaint) && length() == before,
            "{said}"
        );
    };
    [0, 1, 2, 4].into_iter().for_each(restores);
    refuses(&too_early, "The first second after it");
    refuses(&times[3], "The last second before it");
    refuses(&now(), "the archive lacks");

    let file = &files(folder)[1];
    let sound = fs::read(file).unwrap();
    let mut flipped = sound.clone();
    flipped[memchr::memmem::find(&sound, b"RPUSH").unwrap()] = b'L';
    for damaged in [&sound[..sound.len() - 1], &sound[..30], &[], &flipped] {
        fs::write(file, damaged).unwrap();
        refuses(&times[2], file.to_str().unwrap());
        restores(0);
    }
    fs::remove_file(file).unwrap();
    refuses(&times[2], "is missing");
}

#[test]
fn an_archiver_mends_a_file_that_was_cut_short_and_deletes_only_what_is_too_old() {
    let (source, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let (folder, client) = (folder.path(), &mut source.stock_client());
    let mut archiver = archive(&source, folder, &[]);
    archiver.await_lag();
    say(client, "RPUSH {a} x");
    let time = now();
    await_time(folder, &time, "{a}");
    drop(archiver);
    let first = &files(folder)[0];
    let sound = fs::read(first).unwrap();
    fs::write(
        first,
        &sound[..memchr::memmem::find(&sound, b"RPUSH").unwrap()],
    )
    .unwrap();
    let mut restores = |time: &str| {
        say(client, "DEL {a}");
        await_time(folder, time, "{a}");
        succeed(&mut rewind(&source, folder, time, &["--match", "{a}"]));
        assert_eq!(client.llen("{a}"), Ok(1));
    };
    let archiver = archive(&source, folder, &[]);
    restores(&time);
    drop(archiver);

    let archiver = archive(&source, folder, &["--keep", "3s"]);
    std::thread::sleep(Duration::from_secs(3));
    eventually("the first file is gone", || {
        (!first.exists()).then_some(()).ok_or("")
    });
    drop(archiver);
    let oldest = SystemTime::now() - Duration::from_secs(3);
    let _archiver = archive(&source, folder, &[]);
    restores(&humantime::format_rfc3339_millis(oldest).to_string());
}

/// Of the slot of `{a}`.
fn archive(source: &Fixture, folder: &Path, words: &[&str]) -> Running {
    let mut command = tool("archive", &source.cluster.client_addrs(), words);
    Running::start(
        command
            .args(["--slots", &Slot::of(b"a").to_string(), "--to"])
            .arg(folder),
    )
}

fn rewind(target: &Fixture, folder: &Path, time: &str, words: &[&str]) -> Command {
    let mut command = tool("restore", &target.cluster.client_addrs(), words);
    command.args(["--at", time]).arg(folder);
    command
}

fn check(folder: &Path, time: &str, pattern: &str) -> Result<(), String> {
    let words = ["restore", "--dry-run", "--at", time, "--match", pattern];
    let (code, said) = run(Command::new(PROGRAM).args(words).arg(folder));
    (code == 0).then_some(()).ok_or(said)
}

#[track_caller]
fn await_time(folder: &Path, time: &str, pattern: &str) {
    eventually("the archive has that time", || check(folder, time, pattern))
}

/// No write shares its millisecond.
fn now() -> String {
    std::thread::sleep(Duration::from_millis(5));
    let time = SystemTime::now();
    std::thread::sleep(Duration::from_millis(5));
    humantime::format_rfc3339_millis(time).to_string()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let within = |path: PathBuf| fs::read_dir(path).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(
        within(folder.into())
            .flat_map(within)
            .filter(|it| it.extension().is_some()),
    );
    files.sort();
    files
}
