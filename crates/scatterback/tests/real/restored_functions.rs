//! `scatterback restore --replace` into a cluster whose libraries have changed since the snapshot.

use crate::snapshots::{empty_cluster, restore, succeed, tool};
use redis::{ConnectionLike, cmd};

#[test]
fn a_function_that_has_moved_to_another_library_is_restored_with_its_own() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    let release = |node: &mut dyn ConnectionLike, number: u64, libraries: [(&str, &[&str]); 2]| {
        for (name, functions) in libraries {
            let register =
                |it| format!("\nredis.register_function('{it}', function() return {number} end)");
            let code = format!(
                "#!lua name={name}{}",
                String::from_iter(functions.iter().map(register))
            );
            let load = cmd("FUNCTION").arg(&["LOAD", "REPLACE", &code]).exec(node);
            load.unwrap();
        }
    };
    release(node, 1, [("a", &["f", "h"]), ("b", &["g"])]);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    release(node, 2, [("a", &["h"]), ("b", &["f", "g"])]);
    succeed(restore(&cluster, &["--replace"]).arg(folder.path()));
    for function in ["f", "g", "h"] {
        assert_eq!(cmd("FCALL").arg(function).arg(0).query(node), Ok(1));
    }
}

#[test]
fn a_restore_fails_if_the_libraries_that_it_is_to_replace_have_no_room() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    let mut load = |name: &str, bytes: usize| {
        let register = format!("redis.register_function('{name}', function() end)");
        let code = format!("#!lua name={name}\n{register} --{}", "x".repeat(bytes));
        let load = cmd("FUNCTION").arg(&["LOAD", "REPLACE", &code]).exec(node);
        load.unwrap();
    };
    load("a", 150_000);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    load("a", 0);
    load("b", 150_000);
    let restored = restore(&cluster, &["--replace"])
        .arg(folder.path())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&restored.stderr).contains("cannot hold the libraries"));
    assert!(!restored.status.success());
    succeed(restore(&cluster, &["--replace", "--skip-unsupported"]).arg(folder.path()));
}
