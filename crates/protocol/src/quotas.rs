//! Limits on the memory that the keys with some prefix may take in the whole cluster.

use crate::checksum;
use minicbor::{Decode, Encode};
use serde::Serialize;

/// Each write is compared with all of them.
pub const QUOTAS_MAX: usize = 16;
pub const PREFIX_BYTES_MAX: usize = 128;

/// A key counts only towards the quota with the longest of its prefixes.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct Quota {
    #[n(0)]
    pub prefix: String,
    #[n(1)]
    pub bytes: u64,
    /// Its keys are deleted to make room. Otherwise writes are refused (rule: only-caches-are-evicted).
    #[n(2)]
    pub evicts: bool,
}

/// What the keys of each quota take, on one master or on several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize)]
pub struct QuotaUse {
    /// The checksum of the prefixes that it is about.
    #[n(0)]
    pub prefixes: u32,
    /// In their order.
    #[n(1)]
    pub bytes: [u64; QUOTAS_MAX],
}

impl QuotaUse {
    pub fn none_of(quotas: &[Quota]) -> QuotaUse {
        let add =
            |sum, it: &Quota| checksum::extend(checksum::extend(sum, it.prefix.as_bytes()), b"\n");
        QuotaUse {
            prefixes: quotas.iter().fold(0, add),
            ..QuotaUse::default()
        }
    }

    /// What is about other prefixes counts for nothing.
    pub fn plus(self, other: QuotaUse) -> QuotaUse {
        self.combined(other, u64::saturating_add)
    }

    pub fn minus(self, other: QuotaUse) -> QuotaUse {
        self.combined(other, u64::saturating_sub)
    }

    fn combined(mut self, other: QuotaUse, combine: fn(u64, u64) -> u64) -> QuotaUse {
        if other.prefixes == self.prefixes {
            self.bytes = std::array::from_fn(|at| combine(self.bytes[at], other.bytes[at]));
        }
        self
    }
}
