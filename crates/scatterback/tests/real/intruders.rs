//! Each thing that only a member may do is tried with every wrong credential, and then with the
//! right one.
//!
//! The intruders trust the cluster's authority, so it is the server that refuses, and not they.

use crate::harness::{Ports, eventually};
use crate::secure::{Duplex, Identity, Secured, connect, scatterback};
use scatterback::local::{Cluster, Credentials, Process, Role, Settings, StoreKind};
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::map::{Member, Profile};
use scatterback_protocol::message::{Fetch, Lane, Message, Purpose, ToBackup, ToCoordinator};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, ClusterId, FeatureLevels, SegmentId};
use scatterback_runtime::admin::Call;
use scatterback_runtime::tls::{MEMBER_DOMAIN, Realm};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

const SECRET: &str = "the launch codes ";

/// The intruders know all there is to know, but for a member's key.
struct Scene {
    secured: Secured,
    id: ClusterId,
    coordinator: Addr,
    /// The master of the key "secret".
    victim: Member,
    backups: Vec<Addr>,
    /// For the address that each call claims.
    ports: Ports,
}

#[test]
fn only_a_member_can_join() {
    let mut scene = Scene::new();
    let peer_addr = Addr::from(([127, 0, 0, 1], scene.ports.first));
    let profile = Profile {
        feature_levels: FeatureLevels::OF_THIS_BUILD,
        name: "newcomer".into(),
        peer_addr,
        ..scene.victim.profile.clone()
    };
    let join = Message::from(ToCoordinator::Join {
        disk_since: None,
        doubt: None,
        profile: profile.into(),
        nonce: 1,
        replaces: None,
        counter: 0,
        watch: Default::default(),
    });
    scene.assert_all_refused(&[scene.coordinator], &join);
    assert_eq!(scene.member("newcomer"), None);

    let _call = scene
        .send(&scene.member_identity(), scene.coordinator, &join)
        .unwrap();
    eventually("it has joined", || scene.member("newcomer").ok_or(()));
}

#[test]
fn only_a_member_can_read_a_replica() {
    let scene = Scene::new();
    let fetch = |id| {
        let segment = SegmentInfo {
            id: SegmentId(id),
            length: 500,
            ..SegmentInfo::default()
        };
        let fetch = Fetch {
            log: scene.victim.log,
            segment,
            offset: 0,
            length: 500,
            purpose: Purpose::Repair,
        };
        Message::from(ToBackup::Fetch(fetch))
    };
    let leaks = |backup, fetch: &Message| {
        scene.assert_all_refused(&[backup], fetch);
        let mut call = scene.send(&scene.member_identity(), backup, fetch).unwrap();
        matches!(call.receive().unwrap().1, Message::Backup(ToBackup::Fetched { bytes: Some(bytes), .. })
            if String::from_utf8_lossy(&bytes).contains(SECRET))
    };
    assert!((0..32).any(|id| {
        scene
            .backups
            .iter()
            .any(|&backup| leaks(backup, &fetch(id)))
    }));
}

#[test]
fn only_a_member_can_seal_a_log() {
    let mut scene = Scene::new();
    let seal = Message::from(ToBackup::Seal {
        lowest: None,
        log: scene.victim.log,
    });
    scene.assert_all_refused(&scene.backups, &seal);
    scene.assert_victim_lives();

    for &backup in &scene.backups {
        let mut call = scene.send(&scene.member_identity(), backup, &seal).unwrap();
        let answer = call.receive().unwrap().1;
        assert!(
            matches!(answer, Message::Coordinator(ToCoordinator::Inventory(it)) if it.sealed.is_some())
        );
    }
}

/// A mere suspicion is checked with the suspect. To join under its name ends its log without a
/// question.
#[test]
fn only_a_member_can_declare_a_death() {
    let mut scene = Scene::new();
    let Member {
        profile,
        log,
        nonce,
        ..
    } = scene.victim.clone();
    let name = profile.name.clone();
    let usurp = Message::from(ToCoordinator::Join {
        disk_since: None,
        doubt: None,
        profile: profile.into(),
        nonce: !nonce,
        replaces: Some(log),
        counter: 0,
        watch: Default::default(),
    });
    scene.assert_all_refused(&[scene.coordinator], &ToCoordinator::Suspect { log }.into());
    scene.assert_all_refused(&[scene.coordinator], &usurp);
    scene.assert_victim_lives();

    let _call = scene
        .send(&scene.member_identity(), scene.coordinator, &usurp)
        .unwrap();
    eventually("its log is dead", || {
        scene
            .member(&name)
            .filter(|member| member.log != log)
            .ok_or(())
    });
}

#[test]
fn only_an_operator_or_a_member_gets_an_answer_to_an_order() {
    let scene = Scene::new();
    let order = Message::from(ToCoordinator::Admin(AdminRequest::AcceptLoss(
        scene.victim.log,
        None,
    )));
    for (who, identity) in outsiders(&scene.secured, Realm::Peer) {
        assert_hung_up(
            who,
            scene
                .send(&identity, scene.coordinator, &order)
                .and_then(|mut call| call.receive()),
        );
    }
    let answer = scene
        .send(&scene.operator_identity(), scene.coordinator, &order)
        .unwrap()
        .receive()
        .unwrap();
    assert!(matches!(
        answer.1,
        Message::Operator(AdminReply::Refused(_))
    ));
}

#[test]
fn an_operator_is_hung_up_on_for_more_than_one_short_request_at_a_time() {
    let scene = Scene::new();
    let operator = scene.operator_identity();
    let long = AdminRequest::ConfirmDisks(vec![scene.victim.log; 100_000]);
    let long = Message::from(ToCoordinator::Admin(long));
    for to in [scene.coordinator, scene.victim.profile.peer_addr] {
        let call = scene.send(&operator, to, &long);
        assert_hung_up("a long list", call.and_then(|mut call| call.receive()));
    }
    let status = Message::from(ToCoordinator::Admin(AdminRequest::Status));
    // A node answers no operator, so the first request is still open when the second comes.
    let node = scene.victim.profile.peer_addr;
    let mut call = scene.send(&operator, node, &status).unwrap();
    let again = call.send(scene.id, status.clone());
    assert_hung_up("a second request", again.and_then(|()| call.receive()));

    // Together these are longer than one request may be.
    let mut call = scene.send(&operator, scene.coordinator, &status).unwrap();
    call.receive().unwrap();
    let list = AdminRequest::ConfirmDisks(vec![scene.victim.log; 40_000]);
    for _ in 0..3 {
        let list = ToCoordinator::Admin(list.clone());
        call.send(scene.id, list.into()).unwrap();
        call.receive().unwrap();
    }
}

#[test]
fn only_members_and_coordinators_reach_etcd() {
    let mut secured = Secured::new(Settings {
        store: StoreKind::Etcd,
        ..Secured::settings()
    });
    let credentials = Credentials(secured.cluster.dir());
    let coordinator_dir = credentials.tls_dir(first(&secured.cluster, Role::Coordinator));
    let member = first(&secured.cluster, Role::Store).clone();
    let listens = member
        .argv
        .iter()
        .find_map(|word| word.strip_prefix("store-0=")?.split_once(','));
    let client_addr: Addr = listens.unwrap().1.parse().unwrap();
    let authority = Realm::Store.authority(&coordinator_dir);
    let mut intruders = outsiders(&secured, Realm::Store);
    intruders.push((
        "a node",
        Identity::Certificate(node_dir(&secured), Realm::Peer),
    ));
    intruders.push((
        "an operator",
        Identity::Certificate(credentials.operator_dir(), Realm::Peer),
    ));

    let read = "POST /v3/kv/range HTTP/1.0\r\ncontent-length: 14\r\n\r\n{\"key\":\"AA==\"}";
    let check = |addr: Addr, request: &str| {
        let ask = |identity: &Identity| {
            connect(addr, identity, &authority, &addr.ip().to_string())
                .and_then(|it| http_status(it, request))
        };
        let coordinator = Identity::Certificate(coordinator_dir.clone(), Realm::Store);
        eventually("etcd answers", || {
            ask(&coordinator)
                .ok()
                .filter(|status| status == "200")
                .ok_or(addr)
        });
        for (who, identity) in &intruders {
            assert_ne!(
                ask(identity).ok().as_deref(),
                Some("200"),
                "{who} got into {addr}"
            );
        }
    };
    check(client_addr, read);
    check(member.peer_addr, "GET /members HTTP/1.0\r\n\r\n");

    // A member that restarts joins anew through the others, which takes TLS too.
    secured.cluster.kill(&[&member.name]).unwrap();
    secured.cluster.restart(&member.name).unwrap();
    check(client_addr, read);

    // And without a quorum, it waits and shows the state of its log.
    secured
        .cluster
        .kill(&["store-0", "store-1", "store-2"])
        .unwrap();
    secured.cluster.restart(&member.name).unwrap();
    check(client_addr, "GET /scatterback/waiting HTTP/1.0\r\n\r\n");
}

impl Scene {
    fn new() -> Scene {
        let mut secured = Secured::new(Secured::settings());
        let owner = secured.set("secret", &SECRET.repeat(100));
        let members = secured
            .cluster
            .status()
            .unwrap()
            .nodes
            .into_iter()
            .map(|node| node.member);
        let (victim, others): (Vec<_>, Vec<_>) =
            members.partition(|it| it.profile.client_addr == owner);
        let mut scene = Scene {
            coordinator: first(&secured.cluster, Role::Coordinator).peer_addr,
            secured,
            id: ClusterId::UNKNOWN,
            victim: victim[0].clone(),
            backups: others
                .iter()
                .map(|member| member.profile.peer_addr)
                .collect(),
            ports: Ports::claim(),
        };
        let ask = ToCoordinator::Admin(AdminRequest::Status).into();
        scene.id = scene
            .send(&scene.operator_identity(), scene.coordinator, &ask)
            .unwrap()
            .receive()
            .unwrap()
            .0;
        scene
    }

    fn assert_all_refused(&self, targets: &[Addr], message: &Message) {
        let mut intruders = outsiders(&self.secured, Realm::Peer);
        intruders.push(("an operator", self.operator_identity()));
        for ((who, identity), &to) in intruders
            .iter()
            .flat_map(|it| targets.iter().map(move |to| (it, to)))
        {
            let call = self.send(identity, to, message);
            assert_hung_up(who, call.and_then(|mut call| call.receive()));
        }
    }

    /// A sealed or dead log saves no write.
    fn assert_victim_lives(&mut self) {
        assert_eq!(
            self.secured.set("secret", "still here"),
            self.victim.profile.client_addr
        );
        let victim = self.victim.clone();
        assert_eq!(self.member(&victim.profile.name), Some(victim));
    }

    fn send(&self, identity: &Identity, to: Addr, message: &Message) -> io::Result<Call> {
        let authority = Realm::Peer.authority(&node_dir(&self.secured));
        let stream = connect(to, identity, &authority, &format!("any.{MEMBER_DOMAIN}"))?;
        // An answer comes by a connection of its own lane.
        let is_fetch = matches!(message, Message::Backup(ToBackup::Fetch(_)));
        let lane = if is_fetch { Lane::Bulk } else { Lane::Urgent };
        let mut call = Call::over(stream, lane, ([127, 0, 0, 1], self.ports.first).into());
        call.send(self.id, message.clone())?;
        Ok(call)
    }

    fn member(&mut self, name: &str) -> Option<Member> {
        let nodes = self.secured.cluster.status().unwrap().nodes;
        nodes
            .into_iter()
            .map(|node| node.member)
            .find(|member| member.profile.name == name)
    }

    fn member_identity(&self) -> Identity {
        Identity::Certificate(node_dir(&self.secured), Realm::Peer)
    }

    fn operator_identity(&self) -> Identity {
        Identity::Certificate(
            Credentials(self.secured.cluster.dir()).operator_dir(),
            Realm::Peer,
        )
    }
}

/// Those who have no business on any port of this realm.
fn outsiders(secured: &Secured, realm: Realm) -> Vec<(&'static str, Identity)> {
    let other = secured.cluster.dir().join("other-cluster");
    scatterback(&[
        "certs",
        other.to_str().unwrap(),
        "--coordinators",
        "127.0.0.1",
    ])
    .unwrap();
    vec![
        ("a stranger without TLS", Identity::Plain),
        (
            "a stranger or an application, with no certificate",
            Identity::Anonymous,
        ),
        (
            "a member of another cluster",
            Identity::Certificate(other.join("coordinator-127.0.0.1"), realm),
        ),
        (
            "the holder of a client port's key",
            Identity::Certificate(node_dir(secured), Realm::Client),
        ),
    ]
}

/// Silence would not show that the message was never acted on.
#[track_caller]
fn assert_hung_up(who: &str, answer: io::Result<(ClusterId, Message)>) {
    let error = answer.expect_err(who);
    let is_inconclusive = [
        ErrorKind::WouldBlock,
        ErrorKind::TimedOut,
        ErrorKind::ConnectionRefused,
    ];
    assert!(
        !is_inconclusive.contains(&error.kind()),
        "{who} was not turned away: {error}"
    );
    assert!(
        !error.to_string().contains("invalid peer certificate"),
        "{who} gave up by itself: {error}"
    );
}

fn http_status(mut stream: Box<dyn Duplex>, request: &str) -> io::Result<String> {
    stream.write_all(request.as_bytes())?;
    let mut start = [0; "HTTP/1.0 200".len()];
    stream.read_exact(&mut start)?;
    Ok(String::from_utf8_lossy(&start[9..]).into())
}

fn node_dir(secured: &Secured) -> PathBuf {
    Credentials(secured.cluster.dir()).tls_dir(&secured.cluster.nodes()[0])
}

fn first(cluster: &Cluster, role: Role) -> &Process {
    cluster
        .processes()
        .iter()
        .find(|process| process.role == role)
        .unwrap()
}
