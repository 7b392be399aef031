//! Wrong passwords.

use crate::rig::Rig;
use scatterback_commands::shared::Config;
use scatterback_commands::{PasswordHash, Role, User};
use scatterback_protocol::machine::{ClientId, ClientPort};

/// Client 0 has logged in. Clients 1 and 2 share another address, which has given ten wrong passwords.
fn after_guesses() -> Rig {
    let user = |name: &str| User {
        name: name.into(),
        role: Role::ReadWrite,
        password: PasswordHash::of(b"secret"),
    };
    let mut rig = Rig::with(Config {
        users: vec![user("default"), user("other")],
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
fn a_user_who_poses_as_a_proxy_has_few_guesses_checked() {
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
fn all_links_of_a_user_share_its_checks_and_a_right_guess_beyond_them_shows_nothing() {
    let mut rig = after_guesses();
    let links = 4..24;
    for link in links.clone() {
        rig.clients.open(ClientId(link));
        rig.clients
            .set_address(ClientId(link), ([10, 0, 1, link as u8 % 2], 9).into());
        rig.send(link, "AUTH secret;CLIENT NO-HOLD ON");
        assert_eq!(rig.read(link), "+OK +OK");
    }
    let (guesses, mut replies) = (
        "AUTH other wrong;".repeat(50) + "AUTH other secret",
        String::new(),
    );
    for _ in 0..10 {
        links.clone().for_each(|link| rig.send(link, &guesses));
        rig.wait_ms(100);
        links.clone().for_each(|link| replies += &rig.read(link));
    }
    assert!((50..=120).contains(&replies.matches("WRONGPASS").count()));
    assert!(replies.matches("TRYAGAIN").count() > 9000 && !replies.contains("+OK"));
    // Another proxy of that user has given no wrong password, and is not held up.
    let rights = ["AUTH other secret;AUTH secret"; 500].join(";");
    assert_eq!(rig.ask(&rights).matches("+OK").count(), 1000);
}

#[test]
fn the_logins_that_a_proxy_checks_on_one_link_wait_together() {
    let mut rig = after_guesses();
    rig.ask("CLIENT NO-HOLD ON;AUTH secret");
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
