//! What it takes for a read's sender to ask the master's backups itself, beside the read (rule: witnesses-vouch).
//!
//! | to | request | reply |
//! |---|---|---|
//! | a witness, once | `CLIENT WITNESS` | a [`Pass`] |
//! | the master, ahead of `count` reads | `CLIENT WITNESS count log a b c`, as in [`Names`] | a [`Ruling`] |
//! | each witness, beside those | a [`Slip`] in a datagram, at its client address | the same with its clock, unless it has sealed the log |
//! | the master, if one is late | `CLIENT CONFIRM log at`, as in [`Consent`] | `OK` if those replies hold |
//!
//! A slip is seven numbers of eight bytes, and their SipHash-2-4 of 128 bits. Its answer is no longer, and one that
//! is not signed gets none. From feature level 12 on, a datagram may have several, each of which stands alone.

use crate::{Addr, COPIES, LogId, Time};
use minicbor::{Decode, Encode};
use siphasher::sip128::SipHasher24;
use std::fmt;

const SIGNED_BYTES: usize = 56;
pub const SLIP_BYTES: usize = SIGNED_BYTES + 16;
pub type Signed = [u8; SLIP_BYTES];
/// In one datagram, which then fits the smallest packet of IPv6.
pub const SLIPS_MAX: usize = 16;
/// What both sides ask for as their sockets' buffers. The kernel may grant less.
pub const SOCKET_BYTES: usize = 2 << 20;

/// The first number of a slip, so that neither kind can pass for the other.
const QUESTION: u64 = u64::from_le_bytes(*b"SBwit1?\0");
const ANSWER: u64 = u64::from_le_bytes(*b"SBwit1!\0");

/// Its `Debug` form shows nothing of it.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Key(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// Lets its holder ask one incarnation. No two holders have the same key, so none can answer another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pass {
    #[n(0)]
    pub incarnation: LogId,
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Witness {
    #[n(0)]
    pub incarnation: LogId,
    #[n(1)]
    pub client_addr: Addr,
}

/// A log, and the backups of its head in the order of their incarnations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Names {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub witnesses: [Witness; COPIES],
}

/// Unless the master consents, it confirms the reads itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Ruling {
    #[n(0)]
    Consent(#[n(0)] Consent),
    /// The names are out of date.
    #[n(1)]
    Others(#[n(0)] Names),
    /// It has no witnesses just now, as during a change of head.
    #[n(2)]
    Later,
    /// The sender is to leave it alone for a while, as the feature level is too low.
    #[n(3)]
    Rest,
}

/// The master answers the reads at once, and their sender must not believe them yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Consent {
    /// By the master's own clock.
    #[n(0)]
    pub at: u64,
    /// The least and the most that each witness's clock shows by then, unless the master's has stood still or leapt.
    #[n(1)]
    pub clocks: [(u64, u64); COPIES],
}

/// A question, or its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slip {
    pub pass: u64,
    /// The holder of a pass never uses the same two numbers again.
    pub connection: u64,
    pub round: u64,
    pub log: LogId,
    pub incarnation: LogId,
    /// None in a question.
    pub reading: Option<Time>,
}

impl Key {
    /// This is the secret of a node's process, which needs to remember no pass.
    pub fn pass(self, incarnation: LogId, number: u64) -> Pass {
        Pass {
            incarnation,
            number,
            key: Key(self.hash(&number.to_le_bytes())),
        }
    }

    /// The same secret answers a question, if `vouches` holds for its log and its incarnation.
    pub fn answer(
        self,
        datagram: &[u8],
        now: Time,
        vouches: impl FnOnce(LogId, LogId) -> bool,
    ) -> Option<Signed> {
        let mut slip = Slip::unchecked(datagram).filter(|it| it.reading.is_none())?;
        let key = self.pass(slip.incarnation, slip.pass).key;
        slip.reading = Some(now);
        (key.has_signed(datagram) && vouches(slip.log, slip.incarnation)).then(|| slip.signed(key))
    }

    /// The same for all questions of a datagram. The result is empty if none gets an answer.
    pub fn answer_all(
        self,
        datagram: &[u8],
        clock: impl Fn() -> Time,
        vouches: impl Fn(LogId, LogId) -> bool,
    ) -> Vec<Signed> {
        match datagram.as_chunks::<SLIP_BYTES>() {
            (questions, []) => (questions.iter())
                .filter_map(|it| self.answer(it, clock(), &vouches))
                .collect(),
            _ => Vec::new(),
        }
    }

    pub fn has_signed(self, datagram: &[u8]) -> bool {
        let Some((signed, tag)) = datagram.split_last_chunk() else {
            return false;
        };
        // As one number, so that the time it takes does not show how much of the tag is right.
        u128::from_le_bytes(*tag) == u128::from_le_bytes(self.hash(signed))
    }

    fn hash(self, bytes: &[u8]) -> [u8; 16] {
        SipHasher24::new_with_key(&self.0).hash(bytes).as_bytes()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key")
    }
}

impl Slip {
    pub fn signed(self, key: Key) -> Signed {
        let (kind, reading) = self.reading.map_or((QUESTION, 0), |it| (ANSWER, it.0));
        let (log, incarnation) = (self.log.0, self.incarnation.0);
        let numbers = [
            kind,
            self.pass,
            self.connection,
            self.round,
            log,
            incarnation,
            reading,
        ];
        let mut datagram = [0; SLIP_BYTES];
        let (signed, tag) = datagram.split_at_mut(SIGNED_BYTES);
        signed.copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        tag.copy_from_slice(&key.hash(signed));
        datagram
    }

    /// It is not to be believed until its key [has signed](Key::has_signed) it.
    pub fn unchecked(datagram: &[u8]) -> Option<Slip> {
        let (numbers, _) = <&Signed>::try_from(datagram).ok()?.as_chunks();
        let [kind, pass, connection, round, log, incarnation, reading] =
            numbers.first_chunk()?.map(u64::from_le_bytes);
        matches!(kind, QUESTION | ANSWER).then_some(Slip {
            pass,
            connection,
            round,
            log: LogId(log),
            incarnation: LogId(incarnation),
            reading: (kind == ANSWER).then_some(Time(reading)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_question_that_its_pass_has_signed_is_answered() {
        let (secret, now) = (Key([1; 16]), Time(9));
        let [pass, other] = [4, 5].map(|number| secret.pass(LogId(2), number));
        let slip = Slip {
            pass: pass.number,
            connection: 6,
            round: 7,
            log: LogId(1),
            incarnation: pass.incarnation,
            reading: None,
        };
        let answer = |datagram: &[u8]| secret.answer(datagram, now, |_, _| true);
        let question = slip.signed(pass.key);
        let genuine = answer(&question).unwrap();
        let reading = Some(now);
        assert_eq!(Slip::unchecked(&genuine), Some(Slip { reading, ..slip }));
        assert!(pass.key.has_signed(&genuine) && !other.key.has_signed(&genuine));

        assert_eq!(answer(&genuine), None, "two nodes would never stop");
        assert_eq!(answer(&slip.signed(other.key)), None);
        assert_eq!(answer(&[&question[..], &[0]].concat()), None);
        assert_eq!(secret.answer(&question, now, |_, _| false), None);
        assert_eq!(Key([2; 16]).answer(&question, now, |_, _| true), None);
        let [sealed, forged] = [(3, pass), (1, other)].map(|(log, it)| {
            let log = LogId(log);
            Slip { log, ..slip }.signed(it.key)
        });
        let answer_all = |it: &[u8]| secret.answer_all(it, || now, |log, _| log == slip.log);
        let datagram = [sealed, question, forged, genuine, question].concat();
        assert_eq!(answer_all(&datagram), [genuine; 2]);
        assert!(answer_all(&datagram[..datagram.len() - 1]).is_empty());
        for at in 0..SLIP_BYTES {
            let mut changed = question;
            changed[at] ^= 1;
            assert_eq!((answer(&changed), answer(&question[..at])), (None, None));
        }
    }
}
