//! Wrong passwords.

use crate::rig::Rig;
use scatterback_commands::shared::Config;
use scatterback_commands::{PasswordHash, Role, User};
use scatterback_protocol::machine::{ClientId, ClientPort};

/// Client 0 has logged in. Clients 1 and 2 share another address, which has given ten wrong passwords.
fn after_guesses() -> Rig {
    let user = User {
        name: "default".into(),
        role: Role::ReadWrite,
        password: PasswordHash::of(b"secret"),
    };
    let mut rig = Rig::with(Config {
        users: vec![user],
        ..Config::default()
    });
    for (client, ip) in [(0, 1), (1, 2), (2, 2)] {
        rig.clients
            .set_address(ClientId(client), ([10, 0, 0, ip], 9).into());
    }
    rig.send(1, &["AUTH wrong"; 10].join(";"));
    assert_eq!(rig.read(1).matches("WRONGPASS").count(), 10);
    assert_eq!(rig.ask("AUTH secret"), "+OK");
    rig
}

#[test]
fn right_and_wrong_passwords_from_a_guessers_address_wait_alike_until_it_stops() {
    let mut rig = after_guesses();
    rig.send(2, "AUTH wrong;HELLO 2 AUTH default wrong;AUTH secret");
    for reply in ["-WRONGPASS", "-WRONGPASS", "+OK"] {
        rig.wait_ms(99);
        assert_eq!(rig.read(2), "");
        rig.wait_ms(1);
        assert!(rig.read(2).starts_with(reply));
    }
    rig.wait_ms(15_000);
    rig.send(2, "RESET;AUTH secret");
    assert!(rig.read(2).ends_with("+OK"));
}

#[test]
fn a_guessers_neighbour_logs_in_well_within_the_manuals_timeout() {
    let mut rig = after_guesses();
    rig.send(2, "AUTH secret");
    rig.wait_ms(250 / 2);
    assert_eq!(rig.read(2), "+OK");
}

#[test]
fn a_guesser_that_hangs_up_learns_nothing_and_holds_up_no_write() {
    let mut rig = after_guesses();
    rig.send(2, "AUTH secret;SET k guesser");
    rig.hang_up(2, true);
    assert_eq!(rig.ask("SET k user"), "+OK");
    assert!(rig.read(2).starts_with("-ERR too many wrong passwords"));
    assert!(rig.is_closed(2));
}

#[test]
#[should_panic(expected = "guesses are checked at once")]
fn known_bug_a_user_who_poses_as_a_proxy_has_many_guesses_checked_at_once() {
    let mut rig = after_guesses();
    rig.send(
        0,
        &("CLIENT NO-HOLD ON".to_owned() + &";AUTH wrong".repeat(100)),
    );
    rig.wait_ms(1000);
    assert!(
        rig.read(0).matches("WRONGPASS").count() < 20,
        "guesses are checked at once"
    );
}

#[test]
fn the_logins_that_a_proxy_checks_on_one_link_wait_together() {
    let mut rig = after_guesses();
    rig.ask("CLIENT NO-HOLD ON");
    rig.send(0, &("AUTH wrong;".repeat(100) + "AUTH secret"));
    assert_eq!(rig.read(0).matches("WRONGPASS").count(), 10);
    rig.wait_ms(100);
    assert!(rig.read(0).ends_with("+OK"));
}

#[test]
fn a_right_login_that_waits_counts_once_and_need_not_make_room() {
    let mut rig = after_guesses();
    rig.send(1, "AUTH wrong");
    rig.send(2, "AUTH secret");
    assert_eq!(
        [1, 2].map(|it| rig.clients.awaits_login(ClientId(it))),
        [true, false]
    );
    (0..40).for_each(|_| rig.send(2, "PING"));
    rig.wait_ms(100);
    assert_eq!(rig.read(2).matches("PONG").count(), 40);
}
