//! The load that `chaos`, `operations`, `witness` and `drill` share: what clients do while the faults
//! go on, and the checks of their whole history at the end.

mod bank;
pub mod proxied;
mod registers;

use crate::harness::{Crew, Failure, Keys, Pace, Waiting, block_on};
use anyhow::{Context, Result, bail};
use bank::Bank;
use fastrand::Rng;
use futures_util::future::try_join_all;
use registers::{Register, Registers, Sender};
use scatterback_client::{Client, Error, Options};
use std::cell::RefCell;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const STALE_CLIENTS: usize = 32;

pub struct Workload<'a> {
    pub crew: &'a Crew,
    /// Put before the names of the history's keys, which must all be absent.
    pub prefix: &'a str,
    /// Keys that are loaded already, so that there is data to move. They have a ledger, and no
    /// history.
    pub ballast: &'a Keys,
    pub began: Instant,
    pub per_second: u32,
    pub rng: Rng,
}

#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Totals {
    pub writes_saved: u64,
    pub writes_unknown: u64,
    pub reads: u64,
    pub increments: u64,
    pub increments_delayed: u64,
    pub transfers: u64,
    pub audits: u64,
}

/// What all requests share. They run on one thread.
pub struct Shared {
    pub prefix: String,
    /// Retries every write until it knows the outcome.
    pub patient: Client,
    /// Sends a write once, and soon gives up on it, like a stock client with its retries off.
    pub hasty: Client,
    /// Hasty too. A read at a cut-off master may hang on an unsaved write to its key, and on one
    /// connection it would keep all later reads from tempting that master. So each of these serves
    /// a few slots.
    pub stale: Vec<Client>,
    pub totals: RefCell<Totals>,
}

impl Workload<'_> {
    /// Sends requests until `over`, then reads everything and checks it all.
    pub fn run(self, over: &AtomicBool) -> Result<Totals> {
        block_on(async {
            let connect = |timeout, exactly_once| {
                Client::connect(
                    &self.crew.seeds,
                    Options {
                        timeout,
                        exactly_once,
                        ..self.crew.options.clone()
                    },
                )
            };
            let haste = Duration::from_secs(2);
            let shared = Shared {
                prefix: self.prefix.into(),
                patient: connect(self.crew.options.timeout, true).await?,
                hasty: connect(haste, false).await?,
                stale: try_join_all((0..STALE_CLIENTS).map(|_| connect(haste, false))).await?,
                totals: RefCell::default(),
            };
            let (registers, bank) = (Registers::new(&shared, self.began), Bank::new(&shared));
            let begin =
                |_, rng: &mut Rng| request(&shared, &registers, &bank, self.ballast, rng.fork());
            let pace = Pace {
                per_second: self.per_second.into(),
                waiting: Waiting::Sleep,
                rng: self.rng,
            };
            pace.run(|_| !over.load(Relaxed), begin, drop).await?;
            registers.check().await?;
            bank.check().await?;
            Ok(*shared.totals.borrow())
        })
    }
}

async fn request(
    shared: &Shared,
    registers: &Registers<'_>,
    bank: &Bank<'_>,
    ballast: &Keys,
    mut rng: Rng,
) -> Result<()> {
    let sender = [Sender::Patient, Sender::Hasty, Sender::Hasty, Sender::Stale][rng.usize(..4)];
    match rng.u32(..100) {
        0..35 => {
            registers
                .request(Register::text(&mut rng), sender, rng)
                .await
        }
        35..45 => {
            registers
                .request(Register::field(&mut rng), sender, rng)
                .await
        }
        45..85 => {
            registers
                .request(Register::counter(&mut rng), sender, rng)
                .await
        }
        85..92 => bank.transfer(rng).await,
        92..95 => bank.audit(rng).await,
        _ => {
            let (writes, id) = (rng.u32(..4) == 0, rng.u32(..ballast.count()));
            let result = match writes {
                true => ballast
                    .write(&shared.patient, id)
                    .await
                    .map_err(Failure::Unanswered),
                false => ballast.read(&shared.patient, id).await,
            };
            match result {
                Err(Failure::Unanswered(Error::NoEffect(_) | Error::Unknown(_))) => Ok(()),
                result => result.with_context(|| ballast.name(id)),
            }
        }
    }
}

/// An error that only a bug explains, since every command here is well formed.
pub fn unexpected<T>(key: &str, what: impl fmt::Debug) -> Result<T> {
    bail!("{key}: unexpected {what:?}")
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals {
            writes_saved,
            writes_unknown,
            reads,
            increments,
            increments_delayed,
            transfers,
            audits,
        } = self;
        writeln!(
            f,
            "  history     {writes_saved} writes saved, {writes_unknown} unknown, {reads} reads: linearizable"
        )?;
        writeln!(
            f,
            "  increments  {increments}, {increments_delayed} of them held up by a fault: every total is exact"
        )?;
        writeln!(
            f,
            "  transfers   {transfers}, with {audits} audits: every sum held, and every balance is exact"
        )
    }
}
