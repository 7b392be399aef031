//! `scatterback restore --replace` into a cluster whose libraries have changed since the snapshot.

use crate::snapshots::{empty_cluster, restore, succeed, tool};
use redis::{ConnectionLike, cmd};

#[test]
fn a_function_that_has_moved_to_another_library_is_restored_with_its_own() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    load(node, "a", &["f", "h"], 1, 0);
    load(node, "b", &["g"], 1, 0);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    load(node, "a", &["h"], 2, 0);
    load(node, "b", &["f", "g"], 2, 0);
    succeed(restore(&cluster, &["--replace"]).arg(folder.path()));
    for function in ["f", "g", "h"] {
        assert_eq!(release_of(node, function), 1);
    }
}

#[test]
fn a_restore_fails_if_the_libraries_that_it_is_to_replace_have_no_room() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    load(node, "a", &["a"], 1, 150_000);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    load(node, "a", &["a"], 1, 0);
    load(node, "b", &["b"], 1, 150_000);
    let restored = restore(&cluster, &["--replace"])
        .arg(folder.path())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&restored.stderr).contains("cannot hold the libraries"));
    assert!(!restored.status.success());
    succeed(restore(&cluster, &["--replace", "--skip-unsupported"]).arg(folder.path()));
}

#[test]
fn the_libraries_that_fit_are_replaced_if_another_is_skipped() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    load(node, "a", &["f", "moved"], 1, 0);
    load(node, "b", &["g"], 1, 0);
    load(node, "large", &["h"], 1, 150_000);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    load(node, "a", &["f"], 2, 0);
    load(node, "b", &["g", "moved"], 2, 0);
    load(node, "large", &["h"], 2, 0);
    load(node, "new", &["i"], 2, 150_000);
    let mut command = restore(&cluster, &["--replace", "--skip-unsupported"]);
    let restored = command.arg(folder.path()).output().unwrap();
    assert!(restored.status.success(), "{restored:?}");
    let releases = ["f", "moved", "g", "h", "i"].map(|it| release_of(node, it));
    assert_eq!(releases, [1, 1, 1, 2, 2]);
    let said = String::from_utf8_lossy(&restored.stdout);
    assert!(
        said.contains("\n2 libraries of functions were loaded")
            && said.contains("\n1 records were skipped"),
        "{said}"
    );
}

/// Each of the library's functions returns `release`.
fn load(
    node: &mut dyn ConnectionLike,
    name: &str,
    functions: &[&str],
    release: u64,
    padding: usize,
) {
    let register =
        |it| format!("redis.register_function('{it}', function() return {release} end)\n");
    let body = String::from_iter(functions.iter().map(register));
    let code = format!("#!lua name={name}\n{body}--{}", "x".repeat(padding));
    let loaded = cmd("FUNCTION").arg(&["LOAD", "REPLACE", &code]).exec(node);
    loaded.unwrap();
}

fn release_of(node: &mut dyn ConnectionLike, function: &str) -> u64 {
    cmd("FCALL").arg(function).arg(0).query(node).unwrap()
}
