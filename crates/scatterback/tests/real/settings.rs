//! Flags, variables and the TOML file, and the settings with which a server refuses to start.

use crate::harness::{PROGRAM, Ports};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// A folder with a file that is enough for any server, on loopback.
struct Machine {
    dir: TempDir,
    ports: Ports,
}

#[test]
fn a_flag_beats_a_variable_which_beats_a_table_which_beats_the_top_of_the_file() {
    let machine = Machine::new();
    let top = "machine = 'top'";
    let cases: [(_, &[_], _, _); 4] = [
        ("", &[], "node", "top"),
        ("machine = 'table'", &[], "node", "table"),
        (
            "machine = 'table'",
            &[("SCATTERBACK_MACHINE", "variable")],
            "node",
            "variable",
        ),
        (
            "machine = 'table'",
            &[("SCATTERBACK_MACHINE", "variable")],
            "node --machine flag",
            "flag",
        ),
    ];
    for (table, variables, line, winner) in cases {
        machine.configure(top, table);
        let said = machine.start(line, variables);
        assert!(said.contains(&format!("machine=\"{winner}\"")), "{said}");
    }
}

#[test]
fn no_spin_and_what_it_stands_for_override_each_other_in_a_file() {
    let machine = Machine::new();
    for (table, line, has_thread) in [
        ("no-spin = true", "node --spin on", false),
        ("no-spin = true", "node --replication-thread on", true),
        ("replication-thread = 'on'", "node --spin off", true),
        ("replication-thread = 'on'", "node --no-spin", false),
    ] {
        machine.configure("", table);
        let said = machine.start(line, &[]);
        let expected = format!("has_replication_thread={has_thread}");
        assert!(said.contains(&expected), "{line}: {said}");
    }
}

#[test]
fn mistakes_in_the_file_are_named() {
    let machine = Machine::new();
    for (top, table, complaint) in [
        ("memroy = '1GiB'", "", "unknown key memroy: is it memory?"),
        ("", "initial-nodes = 3", "[node]: unknown key initial-nodes"),
        ("[nodes]", "", "unknown table [nodes]"),
        ("yes = true", "", "unknown key yes"),
        (
            "",
            "allow-flush = 'yes'",
            "allow-flush must be true or false",
        ),
        ("", "memory = 'plenty'", "'plenty' for '--memory"),
        ("", "disk-rate = 100", "without a unit, 100 means bytes"),
        ("", "disk-rate = '50kB'", "must be from 100kB"),
        ("", "memory = '64gb'", "the unit gb is ambiguous"),
        ("", "data-dir = '~/data'", "the ~ in ~/data would be taken"),
    ] {
        machine.configure(top, table);
        let said = machine.start("node", &[]);
        assert!(
            said.starts_with("error: ") && said.contains(complaint),
            "{said}"
        );
    }
}

#[test]
fn no_server_listens_beyond_loopback_without_authentication_unless_told_to() {
    let machine = Machine::new();
    machine.run("certs tls --nodes 127.0.0.1 --coordinators 127.0.0.1 --stores 127.0.0.1");
    machine.run("add-user game --role read-write --users-file users.toml --password-file password");
    let (port, other) = (machine.ports.first + 5, machine.ports.first + 6);
    let open =
        |kind| format!("--{kind}-addr 0.0.0.0:{port} --advertise-{kind}-addr 127.0.0.1:{port}");
    let (node_tls, users) = ("--tls-dir tls/node-127.0.0.1", "--users-file users.toml");
    for (line, no_help, guard) in [
        (format!("node {}", open("peer")), users, node_tls),
        (format!("node {}", open("client")), node_tls, users),
        (
            format!("coordinator {}", open("peer")),
            "",
            "--tls-dir tls/coordinator-127.0.0.1",
        ),
        (
            format!("store-member --member a=127.0.0.1:{other},0.0.0.0:{port}"),
            "",
            "--tls-dir tls/store-127.0.0.1",
        ),
    ] {
        let said = machine.start(&format!("{line} {no_help}"), &[]);
        assert!(
            said.starts_with("error: listening on 0.0.0.0"),
            "{line}: {said}"
        );
        for enough in [guard, "--allow-unauthenticated"] {
            let said = machine.start(&format!("{line} {enough}"), &[]);
            assert!(said.contains("INFO"), "{line} {enough}: {said}");
        }
    }
}

#[test]
fn bad_credentials_stop_a_server_at_once_and_are_not_quoted() {
    let machine = Machine::new();
    let path = |name: &str| machine.dir.path().join(name);
    let write = |name: &str, text: &str, mode| {
        std::fs::write(path(name), text).unwrap();
        std::fs::set_permissions(path(name), PermissionsExt::from_mode(mode)).unwrap();
    };
    write("long", "hunter2-and-then-some\n", 0o600);
    write("short", "hunter2\n", 0o600);
    write("open", "hunter2-and-then-some\n", 0o644);
    for (fields, expected) in [
        ("password-file = 'long'", "node started"),
        ("password-file = 'short'", "needs 16 characters"),
        ("password-file = 'open'", "open to all users"),
        ("password = 'hunter2'", "unknown key password"),
        ("password = hunter2", "line 3"),
        ("password-sha256 = 'hunter2'", "64 hex digits"),
        ("", "give one of"),
    ] {
        write(
            "users.toml",
            &format!("[game]\nrole = 'admin'\n{fields}"),
            0o600,
        );
        let said = machine.start("node --users-file users.toml", &[]);
        assert!(
            said.contains(expected) && !said.contains("hunter2"),
            "{said}"
        );
    }

    machine.run("certs ours --nodes 127.0.0.1");
    machine.run("certs theirs");
    std::fs::copy(
        path("theirs/authority/peer-ca.pem"),
        path("ours/node-127.0.0.1/peer-ca.pem"),
    )
    .unwrap();
    assert!(
        machine
            .start("node --tls-dir ours/node-127.0.0.1", &[])
            .contains("UnknownIssuer")
    );
}

#[test]
fn later_certificates_come_from_the_same_authority() {
    let machine = Machine::new();
    let read = |name: &str| std::fs::read(machine.dir.path().join("tls").join(name)).unwrap();
    machine.run("certs tls --nodes 127.0.0.1");
    let first = [
        read("node-127.0.0.1/peer-ca.pem"),
        read("node-127.0.0.1/peer.key"),
    ];
    machine.run("certs tls --nodes 127.0.0.1,127.0.0.2");
    assert_eq!(
        first,
        [
            read("node-127.0.0.2/peer-ca.pem"),
            read("node-127.0.0.1/peer.key")
        ]
    );
    // It checks its certificate against that authority.
    assert!(
        machine
            .start("node --tls-dir tls/node-127.0.0.2", &[])
            .contains("node started")
    );
}

#[test]
fn a_password_file_is_read_as_an_editor_saves_it() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("password");
    let read = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        scatterback::users::read_password(&path).map_err(|it| it.to_string())
    };
    for bytes in [&b"secret"[..], b"secret \n", b"\xef\xbb\xbfsecret\r\n\r\n"] {
        assert_eq!(read(bytes).unwrap(), b"secret");
    }
    assert!(read(b"\xff\xfes\0e\0").unwrap_err().contains("UTF-16"));
    assert!(read(b" secret").unwrap_err().contains("a space"));
    assert!(
        read(b"secret\n# for game\n")
            .unwrap_err()
            .contains("several lines")
    );
}

#[test]
fn a_certificate_is_warned_of_in_its_last_month() {
    for (days, is_warned_of) in [(29, true), (31, false)] {
        let machine = Machine::new();
        machine.run(&format!("certs tls --stores 127.0.0.1 --days {days}"));
        let member = "--member a=127.0.0.1:1,127.0.0.1:2 --tls-dir tls/store-127.0.0.1";
        let said = machine.start(&format!("store-member {member}"), &[]);
        assert_eq!(
            said.contains("a certificate expires"),
            is_warned_of,
            "{said}"
        );
    }
}

#[test]
fn a_command_finishes_although_nobody_reads_its_output() {
    let (machine, (_, closed)) = (Machine::new(), std::io::pipe().unwrap());
    let mut command = machine.command("certs tls --operators a,b");
    assert!(command.stdout(closed).status().unwrap().success());
    assert!(machine.dir.path().join("tls/operator-b").exists());
}

#[test]
fn a_command_whose_output_cannot_be_written_finishes_and_says_so() {
    let (machine, full) = (Machine::new(), std::fs::File::create("/dev/full").unwrap());
    let mut command = machine.command("certs tls --operators a,b");
    let output = command.stdout(full.try_clone().unwrap()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.starts_with("error: the command has run"), "{said}");
    assert_eq!(output.status.code(), Some(1));
    assert!(machine.dir.path().join("tls/operator-b").exists());
    assert_eq!(command.stderr(full).status().unwrap().code(), Some(1));
}

impl Machine {
    fn new() -> Machine {
        let machine = Machine {
            dir: TempDir::new().unwrap(),
            ports: Ports::claim(),
        };
        machine.configure("", "");
        machine
    }

    fn configure(&self, top: &str, node_table: &str) {
        let [peer, client, coordinator] =
            [0, 1, 2].map(|index| format!("'127.0.0.1:{}'", self.ports.first + index));
        let text = format!(
            "name = 'a'\ndata-dir = 'data'\npeer-addr = {peer}\ncoordinators = [{coordinator}]\n{top}\n\
             [coordinator]\nstore-file = 'store.db'\ninitial-nodes = 4\n\
             [node]\nclient-addr = {client}\n{node_table}"
        );
        std::fs::write(self.dir.path().join("settings.toml"), text).unwrap();
    }

    fn run(&self, line: &str) {
        assert!(
            self.command(line).output().unwrap().status.success(),
            "{line}"
        );
    }

    /// Returns the first line that the server says besides its version, and then kills it. It never
    /// finds an etcd to become.
    fn start(&self, line: &str, variables: &[(&str, &str)]) -> String {
        let mut command = self.command(line);
        command.env_clear().envs(variables.iter().copied());
        command
            .env("SCATTERBACK_CONFIG", "settings.toml")
            .env("PATH", self.dir.path());
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let version = concat!("Scatterback ", env!("CARGO_PKG_VERSION"));
        let said = lines.map(Result::unwrap).find(|it| !it.contains(version));
        child.kill().and_then(|()| child.wait()).unwrap();
        said.unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(line.split_whitespace())
            .current_dir(self.dir.path());
        command
    }
}
