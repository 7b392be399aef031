//! Transfers between accounts, in transactions. A torn one changes a sum; a repeated or lost one, a
//! balance.

use super::{Shared, unexpected};
use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use scatterback_client::{Command, Error, Reply};
use std::cell::RefCell;

const BRANCHES: usize = 200;

/// A branch's accounts share a slot, and add up to 0.
const ACCOUNTS: usize = 4;

type Balances = [i64; ACCOUNTS];

pub struct Bank<'a> {
    shared: &'a Shared,
    /// By the transfers that were saved.
    expected: RefCell<Vec<Balances>>,
}

impl<'a> Bank<'a> {
    pub fn new(shared: &'a Shared) -> Bank<'a> {
        Bank {
            shared,
            expected: RefCell::new(vec![[0; ACCOUNTS]; BRANCHES]),
        }
    }

    pub async fn transfer(&self, mut rng: Rng) -> Result<()> {
        let (branch, from, amount) = (
            rng.usize(..BRANCHES),
            rng.usize(..ACCOUNTS),
            rng.i64(1..1000),
        );
        let to = (from + rng.usize(1..ACCOUNTS)) % ACCOUNTS;
        let change = |name, account| Command::write(name, self.key(branch, account)).number(amount);
        match self
            .shared
            .patient
            .transaction(&[change("DECRBY", from), change("INCRBY", to)])
            .await
        {
            Ok(replies) if matches!(replies[..], [Reply::Integer(_), Reply::Integer(_)]) => {
                let balances = &mut self.expected.borrow_mut()[branch];
                balances[from] -= amount;
                balances[to] += amount;
                self.shared.totals.borrow_mut().transfers += 1;
                Ok(())
            }
            Err(Error::NoEffect(_)) => Ok(()),
            other => unexpected(&self.key(branch, from), other),
        }
    }

    pub async fn audit(&self, mut rng: Rng) -> Result<()> {
        let branch = rng.usize(..BRANCHES);
        if let Some(balances) = self.balances(branch).await? {
            ensure!(
                balances.iter().sum::<i64>() == 0,
                "the accounts of branch {branch} do not add up: {balances:?}"
            );
            self.shared.totals.borrow_mut().audits += 1;
        }
        Ok(())
    }

    /// No transfer may be under way.
    pub async fn check(&self) -> Result<()> {
        for branch in 0..BRANCHES {
            let found = self
                .balances(branch)
                .await?
                .with_context(|| format!("branch {branch} cannot be read"))?;
            let expected = self.expected.borrow()[branch];
            ensure!(
                found == expected,
                "branch {branch} has {found:?}, and its transfers make {expected:?}"
            );
        }
        Ok(())
    }

    async fn balances(&self, branch: usize) -> Result<Option<Vec<i64>>> {
        let first = Command::read("MGET", self.key(branch, 0));
        let all = (1..ACCOUNTS).fold(first, |command, account| {
            command.arg(self.key(branch, account))
        });
        match self.shared.patient.call(all).await {
            Ok(Reply::Array(values)) => Ok(Some(
                values
                    .iter()
                    .map(|value| value.as_integer().unwrap_or(0))
                    .collect(),
            )),
            Err(Error::NoEffect(_)) => Ok(None),
            other => unexpected(&self.key(branch, 0), other),
        }
    }

    fn key(&self, branch: usize, account: usize) -> String {
        format!("{}{{branch:{branch}}}:{account}", self.shared.prefix)
    }
}
