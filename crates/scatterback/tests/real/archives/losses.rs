//! An archive is needed most after a loss, whose slots then refuse scans and every key that may be missing.

use super::{archive, await_time, now, rewind};
use crate::harness::eventually;
use crate::snapshots::{empty_cluster, run, say, succeed, tool};
use redis::cmd;
use scatterback::local::Role;

#[test]
fn an_archive_brings_back_what_an_accepted_loss_has_taken_and_goes_on() {
    let (mut source, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let (folder, addrs) = (folder.path(), source.cluster.client_addrs());
    let mut archiver = archive(&source, folder, &[]);
    archiver.await_lag();
    say(&mut source.stock_client(), "MSET {a}lost old {a}healed old");
    let time = now();
    await_time(folder, &time, "{a}*");

    let names = source.names(Role::Node);
    source.cluster.kill(&names).unwrap();
    for node in source.cluster.nodes() {
        std::fs::remove_dir_all(&node.data_dir).unwrap();
    }
    source.restart(&names);
    let mut accepted = std::collections::BTreeSet::new();
    eventually("every loss is accepted", || {
        for it in source.cluster.status().unwrap().incomplete {
            let accept = format!("accept-loss {} --yes --master-is-off", it.log);
            accepted.extend((source.home.run(&accept, "").0 == 0).then_some(it.log));
        }
        let (code, screen) = source.home.run("status", "");
        (code == 0 && !accepted.is_empty())
            .then_some(())
            .ok_or(screen)
    });
    archiver.await_failure("--copy-again");
    archive(&source, folder, &[]).await_failure("--copy-again");
    archive(&source, folder, &["--copy-again"]).await_lag();

    say(&mut source.stock_client(), "SET {a}healed new");
    let get = |key| match cmd("GET")
        .arg(key)
        .query::<Option<String>>(&mut source.stock_client())
    {
        Ok(value) => value.unwrap_or("nil".into()),
        Err(error) => error.code().unwrap_or_default().to_owned(),
    };
    let values = || ["{a}lost", "{a}healed", "{a}never"].map(get);
    let restore = |more: &[&str]| {
        let mut command = rewind(&source, folder, &time, &["--match", "{a}*"]);
        run(command.args(more))
    };
    let (code, said) = restore(&[]);
    assert!(code == 1 && said.contains("--torn"), "{said}");
    assert_eq!(values(), ["TORN", "new", "TORN"]);
    let (code, said) = restore(&["--torn"]);
    assert_eq!(code, 0, "{said}");
    assert_eq!(values(), ["old", "new", "TORN"]);
    succeed(&mut tool("torn", &addrs, &["--delete", "--yes"]));
    assert_eq!(values(), ["old", "new", "nil"]);
    assert_eq!(restore(&[]).0, 0);
    assert_eq!(values(), ["old", "old", "nil"]);
}
