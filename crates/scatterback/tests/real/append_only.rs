//! `scatterback restore` of the append-only logs that Valkey writes.

use crate::harness::PROGRAM;
use crate::snapshots::{
    Valkey, assert_same, empty_cluster, read_cluster, run, say, tool, write_every_type,
};
use crate::valkey_cluster::await_answer;
use redis::cmd;
use std::fs;
use std::process::Command;

#[test]
fn a_log_is_restored_as_valkey_would_load_it() {
    let target = empty_cluster(4);
    for has_preamble in ["yes", "no"] {
        let settings =
            "--appendonly yes --appendfsync no --aof-timestamp-enabled yes --aof-use-rdb-preamble";
        let mut source = Valkey::start_with(None, &format!("{settings} {has_preamble}"));
        write_every_type(&mut source.connection);
        let many = Vec::from_iter(0..70_000);
        cmd("SADD")
            .arg(("many", many))
            .exec(&mut source.connection)
            .unwrap();
        // A list of commands cannot give a group's idle times, or its pending entries that have been deleted.
        for name in ["1", "7", "100", "600", "20000", "backlog"]
            .iter()
            .filter(|_| has_preamble == "no")
        {
            say(&mut source.connection, &format!("SET stream:{name} gone"));
        }
        say(&mut source.connection, "BGREWRITEAOF");
        await_answer(
            &mut source,
            "INFO",
            "persistence",
            "aof_rewrite_in_progress:0",
        );
        let renewed =
            "redis.call('SET', 'session', 1, 'PX', 20) redis.call('PEXPIRE', 'session', 9e6)";
        cmd("EVAL")
            .arg((renewed, 0))
            .exec(&mut source.connection)
            .unwrap();
        let lines = "INCR number:7;RENAME zset:20000 board;SPOP set:20000 700;DEL hash:20000;HSET hash:20000 a 1;\
            SORT numbers:100 BY number:* STORE sorted;XGROUP CREATE jobs g $ MKSTREAM;SELECT 2;SET far 1;FLUSHDB;SELECT 0";
        lines
            .split(';')
            .for_each(|it| say(&mut source.connection, it));

        let folder = source.dir.path().join("appendonlydir");
        let last = folder.join("appendonly.aof.2.incr.aof");
        let unfinished = redis::pipe().atomic().del("board").get_packed_pipeline();
        let writes = [
            &fs::read(&last).unwrap(),
            &unfinished[..unfinished.len() - 3],
        ]
        .concat();
        fs::write(&last, &writes).unwrap();
        let mut paths = vec![folder.clone()];
        if let Ok(base) = fs::read(folder.join("appendonly.aof.2.base.rdb")) {
            fs::write(
                paths.push_mut(source.dir.path().join("old.aof")),
                [base, writes].concat(),
            )
            .unwrap();
        }
        for path in paths {
            let (code, said) =
                run(tool("restore", &target.cluster.client_addrs(), &["--replace"]).arg(path));
            assert!(code == 0 && said.contains("unfinished write"), "{said}");
            assert_same(&read_cluster(&target), &source.read());
        }
    }
}

#[test]
fn a_damaged_log_or_a_key_that_needs_another_command_is_named_without_a_cluster() {
    const MANIFEST: &str =
        "\u{feff}# two files\r\nfile \"a b\" seq 1 type i\r\nfile c seq 2 type i startoffset 7";
    let encode = |lines: &str| {
        let commands = lines.split(';').map(|it| {
            redis::Cmd::new()
                .arg(Vec::from_iter(it.split(' ')))
                .get_packed_command()
        });
        String::from_utf8(commands.flatten().collect()).unwrap()
    };
    let set = encode("SET k 1");
    for (first, second, expected) in [
        (
            &*set,
            Some(encode("JSON.SET j $ 1;DEL j;SET l 1")),
            "have 2 keys",
        ),
        (
            &set,
            Some(encode("JSON.SET j $ 1;RENAME j k")),
            "\"k\": JSON.SET",
        ),
        (&set, Some(encode("SELECT 1;SET k 2")), "database 1"),
        (&set, Some(set.replace('\r', "")), "damaged after byte 0"),
        (
            &set,
            Some(format!("{set}\0\0{set}")),
            "damaged after byte 27",
        ),
        (&set[..20], Some(set.clone()), "is not the last file"),
        (&set, None, "cannot read"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let files = [
            ("log.manifest", Some(MANIFEST)),
            ("a b", Some(first)),
            ("c", second.as_deref()),
        ];
        for (name, text) in files.into_iter().filter_map(|it| Some((it.0, it.1?))) {
            fs::write(folder.path().join(name), text).unwrap();
        }
        let (code, said) = run(Command::new(PROGRAM)
            .args(["restore", "--dry-run"])
            .arg(folder.path()));
        assert!(
            said.contains(expected) && (code == 0) == expected.starts_with("have"),
            "{said}"
        );
    }
}
