//! Clusters that are made by `scatterback generate`, and whose users and certificates change while
//! they run.

use crate::harness::{PROGRAM, Ports, eventually};
use crate::proxy::rig::Line;
use crate::secure::{Duplex, Identity, connect, scatterback};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use scatterback_protocol::admin::AdminRequest;
use scatterback_protocol::message::{Lane, ToCoordinator};
use scatterback_protocol::{Addr, ClusterId};
use scatterback_runtime::admin::Call;
use scatterback_runtime::tls::{MEMBER_DOMAIN, Realm};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;
use tempfile::TempDir;

const EXAMPLE: &str = include_str!("../../../../deploy/cluster.toml");

/// Each host is a loopback address, and a folder that stands for its root.
struct Site {
    /// By host and unit.
    processes: BTreeMap<(String, String), Child>,
    home: TempDir,
    ports: Ports,
    /// The hosts of the coordinators and of the nodes, and the operators.
    cast: [&'static str; 3],
}

#[test]
fn the_example_gives_each_of_400_nodes_its_files() {
    let home = TempDir::new().unwrap();
    let said = generate(home.path(), EXAMPLE).unwrap();
    assert!(
        said.contains("455 hosts") && said.contains("400 nodes"),
        "{said}"
    );
    let read = |path: &str| fs::read_to_string(home.path().join("generated").join(path)).unwrap();
    let of_last = |path: &str| read(&format!("hosts/kv400.example.com/etc/{path}"));
    let settings: toml::Table = of_last("scatterback/scatterback.toml").parse().unwrap();
    let node = |key: &str| settings["node"][key].as_str().unwrap();
    assert_eq!(
        ["rack", "client-addr", "memory", "disk-rate"].map(node),
        ["a20", "10.0.20.20:7000", "64GiB", "400MB"]
    );
    let unit = of_last("systemd/system/scatterback-node.service");
    assert!(unit.contains("\nReadWritePaths=/mnt/nvme/scatterback\n"));
    let (general, _) = unit.split_once("[Service]").unwrap();
    assert!(general.contains("\nRequiresMountsFor=/mnt/nvme/scatterback\n"));
    assert_eq!(read("lists/rack-a07").lines().count(), 20);

    // No host gets a key that it does not need.
    let has = |host: &str, path: &str| {
        let etc = format!("generated/hosts/{host}.example.com/etc/scatterback");
        home.path().join(etc).join(path).exists()
    };
    assert!(has("ctl4", "store/store.key") && !has("ctl4", "coordinator"));
    assert!(!has("kv001", "store") && !has("app01", "node") && !has("app01", "users.toml"));

    let name = fs::read_to_string(home.path().join("cluster-name")).unwrap();
    let has_name = |path| read(path).contains(&format!("cluster-name = \"{}\"", name.trim()));
    let secrets = || {
        assert!(has_name(
            "hosts/ctl1.example.com/etc/scatterback/scatterback.toml"
        ));
        assert!(has_name(
            "hosts/app01.example.com/etc/scatterback/proxy.toml"
        ));
        ["scatterback/node/peer.key", "scatterback/users.toml"].map(of_last)
    };
    let before = secrets();
    generate(home.path(), EXAMPLE).unwrap();
    assert_eq!(secrets(), before);

    let name_file = home.path().join("cluster-name");
    fs::remove_file(&name_file).unwrap();
    let complaint = generate(home.path(), EXAMPLE).unwrap_err();
    assert!(complaint.contains("cluster-name is missing") && !name_file.exists());
    fs::write(&name_file, "\n").unwrap();
    assert!(
        generate(home.path(), EXAMPLE)
            .unwrap_err()
            .contains("cluster-name")
    );
    fs::write(&name_file, &name).unwrap();
    assert_eq!(secrets(), before);

    for (right, wrong, complaint) in [
        ("memory =", "memroy =", "is it memory?"),
        ("64GiB", "lots", "--memory"),
        ("\"64GiB\"", "64", "without a unit"),
        ("64GiB", "1MiB", "must hold 8 segments"),
        ("absorb-rack =", "cluster-name =", "need one cluster-name"),
        ("/mnt/nvme", "~", "the ~ in ~/scatterback"),
        ("node.disk-rate", "proxy.timeout", "runs none"),
        ("node.disk-rate", "raise-level-after", "runs none"),
        ("[settings]", "[settings]\ndata-dir = '/a'", "two roles"),
        ("settings.node", "settings.nodes", "unknown table nodes"),
        ("metrics = true", "metric = true", "unknown field `metric`"),
        ("kv[021-040]", "kv[022-040]", "kv021.example.com is in none"),
        (
            "kv[021-040]",
            "kv[020-040]",
            "kv020.example.com is in [racks] twice",
        ),
        (
            "ctl5.example",
            "ctl6.example",
            "ctl6.example.com, which runs nothing",
        ),
        ("[1-5].200", "[1-5].20", "are both at 10.0.1.20"),
        ("0.[1-50]", "0.[1-49]", "is 50 hosts, but has 49 addresses"),
        ("\"read-write\"", "\"write\"", "a role is"),
    ] {
        let error = generate(home.path(), &EXAMPLE.replace(right, wrong)).unwrap_err();
        assert!(error.contains(complaint), "{wrong}: {error}");
        assert_eq!(secrets(), before);
    }
}

#[test]
fn the_last_block_wins_whether_or_not_it_names_the_role() {
    let home = TempDir::new().unwrap();
    let start =
        "nodes = ['127.0.0.[1-2]']\ncoordinators = ['127.0.0.1']\nstore-members = ['127.0.0.1']";
    let exception = "[[exceptions]]\nhosts = ['127.0.0.2']";
    for keys in 0..8 {
        let key = |block: u8| ["memory", "node.memory"][keys >> block & 1];
        let [first, second, third] = [0, 1, 2].map(|it| format!("{} = '{}GiB'", key(it), it + 1));
        let text =
            format!("{start}\n[settings]\n{first}\n{exception}\n{second}\n{exception}\n{third}");
        generate(home.path(), &text).unwrap();
        for (host, memory) in [(1, "1GiB"), (2, "3GiB")] {
            let path = format!("generated/hosts/127.0.0.{host}/etc/scatterback/scatterback.toml");
            let file: toml::Table = fs::read_to_string(home.path().join(path))
                .unwrap()
                .parse()
                .unwrap();
            let taken = file["node"].get("memory").or(file.get("memory"));
            assert_eq!(taken.unwrap().as_str(), Some(memory), "{text}");
        }
    }
}

#[test]
fn a_host_is_a_machine_of_its_own_only_if_the_description_says_so() {
    let home = TempDir::new().unwrap();
    let start = "nodes = ['kv[1-3]']\ncoordinators = ['kv1']\nstore-members = ['kv[1-3]']";
    let machines = |more: &str| {
        generate(
            home.path(),
            &format!("{start}\n{more}\n[addresses]\n'kv[1-4]' = '10.0.0.[1-4]'"),
        )?;
        let machine = |host: &str| {
            let path = format!("generated/hosts/{host}/etc/scatterback/scatterback.toml");
            let file: toml::Table = fs::read_to_string(home.path().join(path))
                .unwrap()
                .parse()
                .unwrap();
            file["node"]
                .get("machine")
                .map_or("none", |it| it.as_str().unwrap())
                .to_owned()
        };
        Ok::<_, String>(["kv1", "kv2", "kv3"].map(machine).join(" "))
    };
    for (more, expected) in [
        ("", "none none none"),
        ("separate-machines = true", "kv1 kv2 kv3"),
        ("racks = {a = ['kv1'], b = ['kv[2-3]']}", "kv1 kv2 kv3"),
        ("machines.metal = ['kv2']", "kv1 metal kv3"),
        (
            "machines = {a = ['kv1'], b = ['kv1']}",
            "in [machines] twice",
        ),
        ("machines.a = ['kv[1-2]']", "most store-members"),
        (
            "machines.a = ['kv[1-2]']\nracks = {a = ['kv1'], b = ['kv[2-3]']}",
            "several [racks]",
        ),
    ] {
        let said = machines(more).unwrap_or_else(|refusal| refusal);
        assert!(said.contains(expected), "{more}: {said}");
    }
}

#[test]
fn a_generated_cluster_runs_and_takes_new_users_and_authorities_without_a_restart() {
    let mut site = Site::new();
    site.push("", "game = 'read-write'\nleaver = 'read-only'");
    site.start_all();
    let status = site.await_whole();
    let racks = &status["summary"]["racks"];
    assert_eq!(racks["all"].as_array().unwrap().len(), 4);
    assert_eq!(racks["can_lose_by_copies"], true);
    assert_eq!(racks["warnings"], json!([]));
    let mut game = site.through_proxy("game");
    let writes: Vec<_> = (0..100).map(|key| format!("SET k{key} {key}")).collect();
    assert!(!game.ask(&writes.join(";")).contains('-'));

    // A user comes and another goes. The proxies' own password changes too.
    let (mut stayer, mut leaver) = (site.directly("game"), site.directly("leaver"));
    fs::remove_file(site.path("passwords/proxy")).unwrap();
    let users = "game = 'read-write'\nnewcomer = 'read-only'";
    site.push("", users);
    leaver.await_close();
    site.await_reloads("node", "the users", 1);
    site.await_reloads("coordinator", "the users", 1);
    site.await_reloads("proxy", "the access to the cluster", 1);
    assert_eq!(
        ["newcomer", "leaver"].map(|user| site.open_page(user)),
        ["200", "401"]
    );
    assert_eq!(stayer.ask("PING"), "+PONG");
    assert_eq!(site.through_proxy("newcomer").ask("GET k1"), "1");
    let login = format!("AUTH leaver {}", site.password("leaver"));
    assert!(stayer.ask(&login).starts_with("-WRONGPASS"));

    // A file that is of no use changes nothing.
    fs::write(site.path("kv1/etc/scatterback/users.toml"), "[half").unwrap();
    site.await_line("kv1", "node", "cannot reload the users", 1);
    site.directly("newcomer");

    // The authorities are replaced in three rounds, as docs/security.md says.
    let stolen = site.path("tls/operator-me");
    let mut thief = site.call_coordinator(&stolen);
    assert!(is_answered(&mut thief));
    let rounds = [
        "also-trust = 'tls-2'",
        "certificates = 'tls-2'\nalso-trust = 'tls'",
        "certificates = 'tls-2'",
    ];
    for (round, certificates) in (1..).zip(rounds) {
        site.push(certificates, users);
        site.await_reloads("node", "the certificate for clients", round);
        site.await_reloads("coordinator", "the certificates for peers", round);
        site.await_reloads("proxy", "the access to the cluster", 1 + round);
        // etcd reads its authorities only when it starts.
        for host in site.hosts_of("store").into_iter().filter(|_| round != 2) {
            site.kill(&host, "store");
            site.start(&host, "store");
            site.await_whole();
        }
        assert_eq!(game.ask("GET k2"), "2");
        assert!(round == 3 || is_answered(&mut thief));
    }
    eventually("the old key's connection is closed", || {
        Some(()).filter(|()| !is_answered(&mut thief)).ok_or(())
    });
    assert!(!is_answered(&mut site.call_coordinator(&stolen)));
    site.directly("game");
    assert_eq!(site.open_page("game"), "200");

    // All that a recovery needs works with the new certificates: the watchers, the coordinators'
    // calls to the store, new connections between nodes, and the proxy's to them.
    for host in ["kv4", "kv8"] {
        site.kill(host, "node");
    }
    let mut newcomer = site.through_proxy("newcomer");
    for key in 0..100 {
        assert_eq!(newcomer.ask(&format!("GET k{key}")), key.to_string());
    }
    assert!(!game.ask(&writes.join(";")).contains('-'));
    eventually("both deaths are proven", || {
        let logs = site.hosts_of("coordinator").into_iter();
        let logs: String = logs.map(|host| site.log(&host, "coordinator")).collect();
        Some(())
            .filter(|()| logs.matches("its watcher has proven").count() >= 2)
            .ok_or(logs)
    });
    site.await_reloads("proxy", "the access to the cluster", 4);
    for (process, child) in &mut site.processes {
        assert!(child.try_wait().unwrap().is_none(), "{process:?} has ended");
    }
}

#[test]
fn the_certificates_of_whatever_leaves_the_description_stop_working() {
    let (mut site, users) = (Site::new(), "game = 'read-write'");
    site.cast = ["'kv[1-3]'", "'kv[1-8]'", "'me', 'leaver'"];
    site.push("", users);
    site.start_all();
    site.await_whole();
    // They are renewed before they leave, which must not hide the earlier ones.
    let held = [
        "node-kv3@127.81.0.3",
        "coordinator-kv3@127.81.0.3",
        "operator-leaver",
    ]
    .map(|holder| {
        fs::rename(site.path("tls").join(holder), site.path(holder)).unwrap();
        site.path(holder)
    });
    let admitted = |site: &Site| {
        let (node, coordinator) = (site.addr(1, 1), site.addr(1, 2));
        let store = [site.addr(1, 3), site.addr(1, 4)];
        [
            site.admits(node, &held[0], Realm::Peer),
            site.admits(coordinator, &held[0], Realm::Peer),
            site.admits(coordinator, &held[2], Realm::Peer),
            site.admits(store[0], &held[1], Realm::Store),
            site.admits(store[1], &held[1], Realm::Store),
        ]
    };
    site.push("", users);
    assert_eq!(admitted(&site), [true; 5]);
    let mut lingerer = site.call_coordinator(&held[2]);
    assert!(is_answered(&mut lingerer));

    site.kill("kv3", "node");
    site.kill("kv3", "coordinator");
    site.cast = ["'kv[1-2]'", "'kv[1-2,4-8]'", "'me'"];
    site.push("", users);
    eventually("they are refused", || {
        Some(admitted(&site))
            .filter(|it| *it == [false; 5])
            .ok_or(admitted(&site))
    });
    eventually("the open connection is closed", || {
        Some(()).filter(|()| !is_answered(&mut lingerer)).ok_or(())
    });
    assert_eq!(site.through_proxy("game").ask("SET k v"), "+OK");

    // The host returns with new certificates, and the old ones stay revoked.
    site.cast[1] = "'kv[1-8]'";
    site.push("", users);
    assert!(site.admits(
        site.addr(1, 2),
        &site.path("kv3/etc/scatterback/node"),
        Realm::Peer
    ));
    assert_eq!(admitted(&site), [false; 5]);
}

#[test]
fn generated_proxies_follow_plain_clients() {
    let (home, example) = (
        TempDir::new().unwrap(),
        include_str!("../../../../deploy/cluster.toml"),
    );
    for (table, is_plain) in [
        ("[settings]", false),
        ("[settings]", true),
        ("[settings.node]", true),
    ] {
        let setting = format!("\n{table}\nplain-clients = {is_plain}");
        generate(
            home.path(),
            &example.replace(&format!("\n{table}"), &setting),
        )
        .unwrap();
        let mut hosts = fs::read_dir(home.path().join("generated/hosts")).unwrap();
        let read = |host: PathBuf| fs::read_to_string(host.join("etc/scatterback/proxy.toml"));
        let settings = hosts.find_map(|it| read(it.unwrap().path()).ok());
        assert_eq!(settings.unwrap().contains("ca-file"), !is_plain);
    }
}

fn is_answered(call: &mut Call) -> bool {
    let question = ToCoordinator::Admin(AdminRequest::FeatureLevels);
    call.send(ClusterId::UNKNOWN, question.into()).is_ok() && call.receive().is_ok()
}

fn generate(home: &Path, description: &str) -> Result<String, String> {
    let file = home.join("cluster.toml");
    fs::write(&file, description).unwrap();
    scatterback(&["generate", file.to_str().unwrap()])
}

impl Site {
    fn new() -> Site {
        Site {
            processes: BTreeMap::new(),
            home: TempDir::new().unwrap(),
            ports: Ports::claim(),
            cast: ["'kv[1-2]'", "'kv[1-8]'", "'me'"],
        }
    }

    fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        self.home.path().join(path)
    }

    fn addr(&self, host: u8, port: u16) -> Addr {
        ([127, 81, 0, host], self.ports.first + port).into()
    }

    /// Generates the files, and puts them on the hosts.
    fn push(&self, certificates: &str, users: &str) {
        let [
            proxy,
            client,
            peer,
            coordinator,
            store_client,
            store_peer,
            page,
        ] = [0, 1, 2, 3, 4, 5, 6].map(|offset| self.ports.first - 1 + offset);
        let [coordinators, nodes, operators] = self.cast;
        let description = format!(
            "nodes = [{nodes}]
            coordinators = [{coordinators}]
            store-members = ['kv[1-3]']
            proxies = ['app']
            operators = [{operators}]
            {certificates}
            [users]
            {users}
            [racks]
            a = ['kv[1,5]']
            b = ['kv[2,6]']
            c = ['kv[3,7]']
            d = ['kv[4,8]']
            [addresses]
            'kv[1-8]' = '127.81.0.[1-8]'
            app = '127.81.0.9'
            [ports]
            client = {client}
            peer = {peer}
            coordinator = {coordinator}
            page = {page}
            store-client = {store_client}
            store-peer = {store_peer}
            [settings]
            failure-timeout = '1s'
            store-member.election-timeout = '500ms'
            proxy.listen = '127.0.0.1:{proxy}'"
        );
        generate(self.home.path(), &description).unwrap();
        for host in self.list("all") {
            let root = self.path(&host);
            install(&self.path("generated/hosts").join(host), &root, &root);
        }
    }

    fn list(&self, name: &str) -> Vec<String> {
        let text = fs::read_to_string(self.path("generated/lists").join(name)).unwrap();
        text.lines().map(String::from).collect()
    }

    fn hosts_of(&self, unit: &str) -> Vec<String> {
        let processes = self.processes.keys().filter(|(_, other)| other == unit);
        processes.map(|(host, _)| host.clone()).collect()
    }

    fn start_all(&mut self) {
        for host in self.list("all") {
            for unit in fs::read_dir(self.path(&host).join("etc/systemd/system")).unwrap() {
                let name = unit.unwrap().file_name().into_string().unwrap();
                let name = name.replace("scatterback-", "").replace(".service", "");
                self.start(&host, &name);
            }
        }
    }

    /// Runs what the unit says.
    fn start(&mut self, host: &str, unit: &str) {
        let text = self.path(format!(
            "{host}/etc/systemd/system/scatterback-{unit}.service"
        ));
        let text = fs::read_to_string(text).unwrap();
        let line = text.lines().find(|line| line.starts_with("ExecStart="));
        let log = self.path(format!("{host}/{unit}.log"));
        let log = fs::File::options().create(true).append(true).open(log);
        let mut command = Command::new(PROGRAM);
        command
            .args(line.unwrap().split(' ').skip(1))
            .stderr(log.unwrap());
        self.processes
            .insert((host.into(), unit.into()), command.spawn().unwrap());
    }

    fn kill(&mut self, host: &str, unit: &str) {
        let mut child = self.processes.remove(&(host.into(), unit.into())).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    fn log(&self, host: &str, unit: &str) -> String {
        fs::read_to_string(self.path(format!("{host}/{unit}.log"))).unwrap()
    }

    fn await_line(&self, host: &str, unit: &str, text: &str, times: usize) {
        eventually(&format!("{unit} on {host} says '{text}'"), || {
            let log = self.log(host, unit);
            Some(())
                .filter(|()| log.matches(text).count() >= times)
                .ok_or(log)
        });
    }

    fn await_reloads(&self, unit: &str, what: &str, times: usize) {
        for host in self.hosts_of(unit) {
            self.await_line(&host, unit, &format!("reloaded {what}"), times);
        }
    }

    /// Waits until every slot is served, and all the control plane is up.
    fn await_whole(&self) -> Value {
        let settings = self.path("generated/operators/me/scatterback.toml");
        // A coordinator asks the store's members how they are once a second.
        std::thread::sleep(Duration::from_secs(2));
        eventually("the cluster is whole", || {
            let text = scatterback(&["status", "--json", "--config", settings.to_str().unwrap()])?;
            let status: Value = serde_json::from_str(&text).unwrap();
            let members = status["store"]["members"].as_array().unwrap().iter();
            let members = members.filter(|it| it["state"] == "Leader" || it["state"] == "Follower");
            let is_whole = members.count() == 3 && status["racks"]["coordinators"][1].is_string();
            Some(status).filter(|_| is_whole).ok_or(text)
        })
    }

    /// The caller trusts the coordinator's authority, whatever that is now.
    fn call_coordinator(&self, certificates: &Path) -> Call {
        let identity = Identity::Certificate(certificates.into(), Realm::Peer);
        let authority = Realm::Peer.authority(&self.path("generated/operators/me"));
        let name = format!("any.{MEMBER_DOMAIN}");
        let stream = connect(self.addr(1, 2), &identity, &authority, &name).unwrap();
        Call::over(stream, Lane::Urgent, self.addr(9, 2))
    }

    /// Whether the port goes on after a handshake with these certificates. In TLS 1.3 a refusal comes only then.
    fn admits(&self, addr: Addr, certificates: &Path, realm: Realm) -> bool {
        let identity = Identity::Certificate(certificates.into(), realm);
        let name = match realm {
            Realm::Peer => format!("any.{MEMBER_DOMAIN}"),
            _ => addr.ip().to_string(),
        };
        let Ok(mut stream) = connect(addr, &identity, &realm.authority(certificates), &name) else {
            return false;
        };
        let ended =
            write!(stream, "GET /version HTTP/1.0\r\n\r\n").and_then(|()| stream.read(&mut [0]));
        match realm {
            Realm::Peer => !ended.is_err_and(|it| it.to_string().contains("Revoked")),
            _ => ended.is_ok_and(|count| count > 0),
        }
    }

    fn password(&self, user: &str) -> String {
        let password = fs::read_to_string(self.path("passwords").join(user));
        password.unwrap().trim().into()
    }

    fn through_proxy(&self, user: &str) -> Line {
        let addr = ("127.0.0.1", self.ports.first - 1);
        let stream = eventually("the proxy listens", || TcpStream::connect(addr));
        stream
            .set_read_timeout(Some(Duration::from_secs(60)))
            .unwrap();
        let mut line = Line::new(stream);
        eventually("the user is let in", || {
            let answer = line.ask(&format!("AUTH {user} {}", self.password(user)));
            Some(()).filter(|()| answer == "+OK").ok_or(answer)
        });
        line
    }

    /// Returns the code of the first coordinator's answer.
    fn open_page(&self, user: &str) -> String {
        let authority = Realm::Client.authority(&self.path("generated"));
        let mut stream = connect(self.addr(1, 5), &Identity::Anonymous, &authority, "kv1").unwrap();
        let login = STANDARD.encode(format!("{user}:{}", self.password(user)));
        write!(
            stream,
            "GET / HTTP/1.1\r\nHost: kv1\r\nAuthorization: Basic {login}\r\n\r\n"
        )
        .unwrap();
        let mut start = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut start).unwrap();
        String::from_utf8_lossy(&start[9..]).into()
    }

    /// Calls the first node by its name, and trusts only the authority that now signs.
    fn directly(&self, user: &str) -> Line<Box<dyn Duplex>> {
        let authority = Realm::Client.authority(&self.path("generated"));
        let stream = connect(self.addr(1, 0), &Identity::Anonymous, &authority, "kv1");
        let mut line = Line::new(stream.unwrap());
        assert_eq!(
            line.ask(&format!("AUTH {user} {}", self.password(user))),
            "+OK"
        );
        line
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for child in self.processes.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Copies the files as they are, except that the paths in them are moved below `root`.
fn install(from: &Path, to: &Path, root: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        let mut text = match fs::read_to_string(&from) {
            _ if from.extension().is_some_and(|it| it == "crl") => {
                fs::rename(from, to).unwrap();
                continue;
            }
            Err(error) if error.kind() == ErrorKind::IsADirectory => {
                install(&from, &to, root);
                continue;
            }
            text => text.unwrap(),
        };
        for path in ["/etc/scatterback", "/var/lib/scatterback"] {
            text = text.replace(path, &format!("{}{path}", root.display()));
        }
        fs::write(&from, text).unwrap();
        fs::rename(from, to).unwrap();
    }
}
