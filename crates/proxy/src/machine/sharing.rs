//! Lets equal reads share a request, so that a hot key's master works for each proxy and not for each client
//! (rule: reads-share-only-later-requests).
//!
//! While a read is under way on a link, equal ones wait. When it is answered, they go as one request. They cannot
//! take the first one's reply, which may be older than a write that was acknowledged before they arrived.

use super::{Link, Outcome};
use foldhash::fast::FixedState;
use scatterback_client::Command;
use scatterback_probes::Mutant;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Keyword;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::rc::Rc;

const PLACES: usize = 256;

/// The reads of one link. Its clients have the same user and protocol, so equal commands get equal replies.
pub struct Sharing {
    /// The hashes of some reads that are under way, and 0 in the free places. Most reads go
    /// unmarked, since that is cheaper, but a hot one soon gets its place, and then keeps it.
    marks: [Cell<u32>; PLACES],
    /// Decides which do.
    dice: Cell<u32>,
    /// For each place, the hash of the last read that has waited there. Its like is always marked.
    hot: [Cell<u32>; PLACES],
    waiting: RefCell<BTreeMap<(Slot, u32), Party>>,
}

/// Equal reads that wait for the one with their hash.
struct Party {
    command: Command,
    members: Vec<Member>,
}

type Member = Box<dyn FnOnce(Outcome)>;

impl Default for Sharing {
    fn default() -> Sharing {
        Sharing {
            marks: [const { Cell::new(0) }; PLACES],
            dice: Cell::new(0),
            hot: [const { Cell::new(0) }; PLACES],
            waiting: RefCell::default(),
        }
    }
}

impl Sharing {
    fn mark(&self, hash: u32) -> &Cell<u32> {
        &self.marks[hash as usize % PLACES]
    }
}

/// As [`Link::send`]. If the read `follows_own`, its client has an earlier one under way in the slot. Returns
/// whether it needs no request of its own.
#[inline]
pub(super) fn send_read<T: AsRef<Command> + 'static>(
    link: &Rc<impl Link + 'static>,
    (slot, follows_own): (Slot, bool),
    read: T,
    then: impl FnOnce(T, Outcome) + 'static,
) -> bool {
    let (sharing, command) = (link.sharing(), read.as_ref());
    let hash = (FixedState::default().hash_one(command.as_bytes()) as u32).max(1);
    let hot = &sharing.hot[hash as usize % PLACES];
    let is_other = |it: &Party| it.command.as_bytes() != command.as_bytes();
    let may_wait = sharing.mark(hash).get() == hash
        && !is_random(command)
        && !sharing
            .waiting
            .borrow()
            .get(&(slot, hash))
            .is_some_and(is_other);
    if follows_own && !sharing.waiting.borrow().is_empty() {
        // That earlier one may be waiting, and must take effect first.
        let mut waiting = sharing.waiting.borrow_mut();
        let others = waiting.extract_if((slot, 0)..=(slot, u32::MAX), |at, _| {
            at.1 != hash || !may_wait
        });
        others.for_each(|(_, party)| link.send(party, encode, Party::answer));
    }
    if may_wait {
        hot.set(hash);
        let mut waiting = sharing.waiting.borrow_mut();
        let party = waiting.entry((slot, hash)).or_insert_with(|| Party {
            command: command.clone(),
            members: Vec::new(),
        });
        party.members.push(Box::new(|outcome| then(read, outcome)));
        return party.members.len() > 1;
    }
    (sharing.dice).update(|it| it.wrapping_mul(1_664_525).wrapping_add(hash | 1));
    match sharing.mark(hash).get() {
        0 if sharing.dice.get() < u32::MAX / 8 || hot.get() == hash => {
            lead(link, (slot, hash), read, then)
        }
        _ => link.send(read, encode, then),
    }
    false
}

/// Sends a read behind which equal ones wait.
fn lead<T: AsRef<Command> + 'static>(
    link: &Rc<impl Link + 'static>,
    at: (Slot, u32),
    read: T,
    then: impl FnOnce(T, Outcome) + 'static,
) {
    link.sharing().mark(at.1).set(at.1);
    let own = link.clone();
    link.send(read, encode, move |read, outcome| {
        let party = own.sharing().waiting.borrow_mut().remove(&at);
        own.sharing().mark(at.1).set(0);
        match party {
            Some(party) if Mutant::ProxySharesEarlierRead.is_on() => {
                then(read, outcome.clone());
                return party.answer(outcome);
            }
            Some(party) => lead(&own, at, party, Party::answer),
            None => {}
        }
        then(read, outcome)
    });
}

fn encode(read: &impl AsRef<Command>, wire: &mut Vec<u8>) -> usize {
    read.as_ref().encode(wire);
    1
}

/// Each client is owed a draw of its own.
fn is_random(command: &Command) -> bool {
    let name = Keyword::new(command.each_word().next().unwrap_or_default());
    matches!(name.as_str(), "hrandfield" | "srandmember" | "zrandmember")
}

impl Party {
    fn answer(self, outcome: Outcome) {
        self.members.into_iter().for_each(|it| it(outcome.clone()));
    }
}

impl AsRef<Command> for Party {
    fn as_ref(&self) -> &Command {
        &self.command
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::LinkClock;
    use std::collections::VecDeque;

    /// It answers each request with its number.
    #[derive(Default)]
    struct Counting {
        sharing: Sharing,
        clock: Rc<LinkClock>,
        sent: Cell<usize>,
        owed: RefCell<VecDeque<(Vec<u8>, Member)>>,
    }

    impl Link for Counting {
        fn send<T: 'static>(
            &self,
            request: T,
            encode: impl FnOnce(&T, &mut Vec<u8>) -> usize,
            then: impl FnOnce(T, Outcome) + 'static,
        ) {
            let mut reply = self
                .sent
                .replace(self.sent.get() + 1)
                .to_le_bytes()
                .to_vec();
            encode(&request, &mut reply);
            (self.owed.borrow_mut()).push_back((reply, Box::new(|it| then(request, it))));
        }

        fn clock(&self) -> &Rc<LinkClock> {
            &self.clock
        }

        fn sharing(&self) -> &Sharing {
            &self.sharing
        }
    }

    impl Counting {
        fn answer_one(&self) -> bool {
            let owed = self.owed.borrow_mut().pop_front();
            owed.map(|(reply, then)| then(Ok(&reply))).is_some()
        }
    }

    /// So many clients send 10,000 of these commands. Returns how many requests that takes.
    fn count_requests(clients: usize, commands: &[(&str, &str)]) -> usize {
        let (link, mut rng) = (Rc::new(Counting::default()), fastrand::Rng::with_seed(1));
        // For each client, how many reads it has sent and had answered, and the request that answered the last.
        let counts = Rc::new(RefCell::new(vec![(0, 0, 0); clients]));
        for _ in 0..10_000 {
            let (client, (name, key)) =
                (rng.usize(..clients), commands[rng.usize(..commands.len())]);
            let ((sent, answered, _), arrived_at) = (counts.borrow()[client], link.sent.get());
            counts.borrow_mut()[client].0 += 1;
            let (counts, read) = (counts.clone(), Box::new(Command::read(name, key)));
            send_read(
                &link,
                (Slot::default(), answered < sent),
                read,
                move |read, reply| {
                    let (request, words) = reply.unwrap().split_first_chunk().unwrap();
                    let (request, own) = (
                        usize::from_le_bytes(*request),
                        &mut counts.borrow_mut()[client],
                    );
                    assert!(words.ends_with(read.as_bytes()) && request >= arrived_at);
                    assert!(own.1 == sent && own.2 <= request);
                    (own.1, own.2) = (sent + 1, request);
                },
            );
            while rng.usize(..8) < link.owed.borrow().len() && link.answer_one() {}
        }
        while link.answer_one() {}
        assert!(counts.borrow().iter().all(|it| it.0 == it.1));
        link.sent.get()
    }

    #[test]
    fn a_read_shares_only_an_equal_request_that_is_sent_later_and_keeps_its_clients_order() {
        assert!(count_requests(3, &[("GET", "a")]) < 2000);
        assert!(count_requests(1000, &[("GET", "a"), ("GET", "b")]) < 4000);
        assert!(count_requests(3, &[("GET", "a"), ("TTL", "a"), ("GET", "b")]) < 10_000);
        assert_eq!(count_requests(3, &[("SRANDMEMBER", "a")]), 10_000);
    }
}
