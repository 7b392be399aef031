//! `scatterback archive` and `scatterback restore --at`.

mod format;
mod losses;

use crate::churn::{Churn, assert_alike};
use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use crate::running::Running;
use crate::snapshots::{
    Data, OnDrop, empty_cluster, read_cluster, run, run_market, say, succeed, sum, tool,
    write_every_type,
};
use redis::Commands;
use scatterback::local::Settings;
use scatterback::times::rfc3339;
use scatterback_protocol::Slot;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

const MANUAL: &str = include_str!("../../../../../docs/archives.md");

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
fn the_manuals_commands_undo_a_bad_deploy_and_later_purchases_stay() {
    let (source, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let (client, folder) = (&mut source.stock_client(), folder.path());
    let blocks = MANUAL
        .split("```sh\n")
        .skip(1)
        .flat_map(|it| it.split("```").next());
    let [keep, undo] = Vec::from_iter(blocks)[..] else {
        panic!("the manual has other blocks")
    };
    let shell = |lines: &str| {
        let lines = lines.replace(
            "10.0.0.1:7000",
            &source.cluster.client_addrs()[0].to_string(),
        );
        let mut command = Command::new("bash");
        command
            .args([
                "-ec",
                &lines.replace("scatterback ", &format!("{PROGRAM} ")),
            ])
            .current_dir(folder);
        command
    };
    let mut write = |lines: &str| lines.split("; ").for_each(|it| say(client, it));
    write(
        "HSET inventory:1 sword 1; HSET inventory:2 shield 1; RPUSH purchases:1 sword; SET price:sword 30",
    );
    let mut archiver = Running::start(&mut shell(&format!("exec {keep}")));
    archiver.await_lag();
    write(
        "HSET inventory:3 bow 1; HSET inventory:4 axe 1; SET price:bow 20 PXAT 5000000000000000; SET price:axe 10",
    );
    let (mut expected, time) = (read_cluster(&source), now());
    write(
        "HSET inventory:1 sword 0; DEL inventory:3; HSET inventory:junk a 1; SET price:sword 0; DEL price:bow",
    );
    write("RPUSH purchases:1 potion; RPUSH purchases:2 hat; SET price:axe 12");
    let is_later = |key: &[u8]| key.starts_with(b"purchases:") || key == b"price:axe";
    expected.extend(
        read_cluster(&source)
            .into_iter()
            .filter(|it| is_later(&it.0)),
    );
    await_time(&folder.join("history"), &time, "*");
    fs::write(
        folder.join("keys.txt"),
        "\u{feff}price:sword\r\nprice:bow\r\nprice:typo\r\n\r\n",
    )
    .unwrap();

    let undo = undo.replace("2027-01-08T07:59:00Z", &time);
    let (damaged, (dry_run, _)) = (read_cluster(&source), undo.split_once("--dry-run").unwrap());
    let (code, said) = run(&mut shell(&format!("{dry_run} --dry-run")));
    let mut lines = Vec::from_iter(said.lines().filter(|it| it.ends_with('"')));
    lines.sort_unstable();
    let changes = [
        r#"create "inventory:3""#,
        r#"delete "inventory:junk""#,
        r#"overwrite "inventory:1""#,
    ];
    assert!(
        code == 0 && lines == changes && said.contains("Another 2 are as they were"),
        "{said}"
    );
    assert_eq!(read_cluster(&source), damaged);
    let (code, said) = run(&mut shell(&undo));
    assert!(
        code == 0 && said.contains(r#"did not exist then, such as "price:typo""#),
        "{said}"
    );
    assert_eq!(read_cluster(&source), expected);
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
    let (oldest, aside) = (&files(folder)[0], folder.join("aside"));
    await_time(oldest.parent().unwrap(), &times[2], "{a}");
    fs::rename(oldest, &aside).unwrap();
    refuses(&times[2], oldest.to_str().unwrap());
    assert!(!restore(&times[2]).1.contains("The last second before"));
    fs::rename(aside, oldest).unwrap();

    let file = &files(folder)[1];
    let sound = fs::read(file).unwrap();
    let mut flipped = sound.clone();
    let push_at = memchr::memmem::find(&sound, b"RPUSH").unwrap();
    flipped[push_at] = b'L';
    let (mut newer, mut foreign) = (sound.clone(), sound.clone());
    (newer[20], foreign[0]) = (2, b'x');
    for damaged in [
        &sound[..push_at],
        &sound[..60],
        &[],
        &flipped,
        &newer,
        &foreign,
    ] {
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
    restores(&rfc3339(oldest, 3));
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

/// No write is so near to it that a node's time could put it on the other side.
fn now() -> String {
    const MARGIN: Duration = Duration::from_millis(200);
    std::thread::sleep(MARGIN);
    let time = SystemTime::now();
    std::thread::sleep(MARGIN);
    rfc3339(time, 3)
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
