//! Players who earn and trade through a service, and the books that are kept on its answers.

use super::service::Service;
use crate::fixture::Fixture;
use crate::harness::eventually;
use redis::Commands;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

pub const MATCHES: usize = 12;
const PLAYERS: [&str; 2] = ["ada", "bob"];
const PRICE: i64 = 7;

/// By match, player, and "coins" or an item.
pub type Holdings = BTreeMap<(usize, &'static str, &'static str), i64>;

pub struct Game {
    service: Service,
    books: Mutex<Holdings>,
}

/// What the players saw.
#[derive(Debug, Default)]
pub struct Tally {
    pub longest_wait: Duration,
    pub requests: usize,
    pub sold: usize,
    pub refused: usize,
}

impl Game {
    /// A match has only two swords, so trades compete for them and some must be refused.
    pub fn new(service: Service) -> Game {
        let game = Game {
            service,
            books: Mutex::default(),
        };
        assert_eq!(game.service.ask("login m0 guest brief 1"), "ok");
        for (number, player) in everyone() {
            assert_eq!(
                game.service
                    .ask(&format!("login m{number} {player} token{number} 600")),
                "ok"
            );
            game.grant(number, player, "sword");
            game.grant(number, player, "potion");
            game.reward(number, player);
        }
        game
    }

    /// Plays every match, on two threads each, while `meanwhile` runs and until all have their
    /// answers.
    pub fn play(&self, meanwhile: impl FnOnce()) -> Tally {
        let (tally, is_over) = (Mutex::new(Tally::default()), AtomicBool::new(false));
        scope(|threads| {
            for (seed, (number, _)) in everyone().enumerate() {
                let (tally, is_over) = (&tally, &is_over);
                threads.spawn(move || {
                    let mut random = fastrand::Rng::with_seed(seed as u64);
                    while !is_over.load(Ordering::Relaxed) {
                        self.take_turn(number, &mut random, tally);
                        sleep(Duration::from_millis(random.u64(..80)));
                    }
                });
            }
            let ended = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
            is_over.store(true, Ordering::Relaxed);
            ended.unwrap();
        });
        tally.into_inner().unwrap()
    }

    /// What the service's answers add up to.
    pub fn books(&self) -> Holdings {
        self.books.lock().unwrap().clone()
    }

    /// What the cluster holds, by another client's word.
    pub fn stored(&self, fixture: &Fixture) -> Holdings {
        let (mut client, mut stored) = (fixture.stock_client(), Holdings::new());
        for (number, player) in everyone() {
            let key = |what| format!("{{m{number}}}:{player}:{what}");
            let coins = eventually("coins are read", || client.get(key("coins")));
            let (potions, swords) = eventually("items are read", || {
                client.hmget(key("items"), &["potion", "sword"])
            });
            let inventory = self.service.ask(&format!("inventory m{number} {player}"));
            assert_eq!(inventory, format!("potion={potions} sword={swords}"));
            for (what, count) in [("coins", coins), ("potion", potions), ("sword", swords)] {
                stored.insert((number, player, what), count);
            }
        }
        stored
    }

    pub fn check_that_the_brief_session_expired(&self) {
        assert_eq!(self.service.ask("session m0 guest"), "none");
    }

    fn take_turn(&self, number: usize, random: &mut fastrand::Rng, tally: &Mutex<Tally>) {
        let side = random.usize(..2);
        let (player, other) = (PLAYERS[side], PLAYERS[1 - side]);
        let (began, mut sold) = (Instant::now(), None);
        match random.u8(..6) {
            0 => {
                assert_eq!(
                    self.service.ask(&format!("session m{number} {player}")),
                    format!("token{number}")
                )
            }
            1 => self.grant(number, player, "potion"),
            2 | 3 => self.reward(number, player),
            _ => sold = Some(self.trade(number, player, other)),
        }
        let mut tally = tally.lock().unwrap();
        tally.longest_wait = tally.longest_wait.max(began.elapsed());
        tally.requests += 1;
        tally.sold += usize::from(sold == Some(true));
        tally.refused += usize::from(sold == Some(false));
    }

    fn reward(&self, number: usize, player: &'static str) {
        self.service.ask(&format!("reward m{number} {player} 5"));
        self.book(number, player, "coins", 5);
    }

    fn grant(&self, number: usize, player: &'static str, item: &'static str) {
        self.service
            .ask(&format!("grant m{number} {player} {item}"));
        self.book(number, player, item, 1);
    }

    fn trade(&self, number: usize, seller: &'static str, buyer: &'static str) -> bool {
        let answer = self
            .service
            .ask(&format!("trade m{number} {seller} {buyer} sword {PRICE}"));
        if answer == "refused" {
            return false;
        }
        assert!(
            ["sold 0", "sold 1"].contains(&answer.as_str()),
            "a sword that was not there: {answer}"
        );
        for (player, sign) in [(seller, -1), (buyer, 1)] {
            self.book(number, player, "sword", sign);
            self.book(number, player, "coins", -sign * PRICE);
        }
        true
    }

    fn book(&self, number: usize, player: &'static str, what: &'static str, change: i64) {
        *self
            .books
            .lock()
            .unwrap()
            .entry((number, player, what))
            .or_default() += change;
    }
}

fn everyone() -> impl Iterator<Item = (usize, &'static str)> {
    (0..MATCHES).flat_map(|number| PLAYERS.map(|player| (number, player)))
}
