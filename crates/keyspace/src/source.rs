//! What a view reads.

use crate::borrowed::Borrowed;
use crate::loan::{Copies, Loan};
use scatterback_log::Log;
use scatterback_protocol::losses::Losses;
use std::sync::Arc;

/// Where entries come from.
pub(crate) enum Source<'a, 'log> {
    Log(&'log Log),
    Loan(Box<(Loan, Copies<'a>)>),
    Borrowed(Box<(Arc<Borrowed>, Copies<'a>)>),
}

impl Source<'_, '_> {
    #[inline]
    pub fn has_feed(&self) -> bool {
        match self {
            Source::Log(log) => log.feed().setting().is_some(),
            Source::Loan(it) => it.0.has_feed,
            Source::Borrowed(it) => it.0.has_feed,
        }
    }

    pub fn losses(&self) -> &Losses {
        match self {
            Source::Log(log) => log.losses(),
            Source::Loan(it) => &it.0.losses,
            Source::Borrowed(it) => &it.0.losses,
        }
    }
}
