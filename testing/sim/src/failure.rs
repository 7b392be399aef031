//! How a simulation ends when a check fails: by unwinding, like a panic in the code under test.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

#[derive(Clone, Debug)]
pub struct Failure {
    pub broken: Promise,
    pub details: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// Every answer fits one order of each key's operations.
    RightAnswers,
    /// OK means that three other machines hold the write.
    ThreeCopies,
    /// Once the faults stop, all that was promised comes back.
    Recovery,
    /// No process ends unasked, and none is declared dead without cause.
    Stability,
    /// Disks are used no faster, and filled no further, than stated.
    Limits,
    /// Nothing panics, the simulator included.
    NoPanic,
    /// A seed does the same each time.
    Replay,
}

impl Promise {
    pub fn fail(self, details: impl Into<String>) -> ! {
        resume_unwind(Box::new(Failure {
            broken: self,
            details: details.into(),
        }))
    }
}

impl Failure {
    pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
        catch_unwind(AssertUnwindSafe(work)).map_err(|payload| {
            let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
            let details = text
                .or_else(|| payload.downcast_ref::<String>().cloned())
                .unwrap_or_default();
            payload.downcast_ref().cloned().unwrap_or(Failure {
                broken: Promise::NoPanic,
                details,
            })
        })
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?}: {}", self.broken, self.details)
    }
}
