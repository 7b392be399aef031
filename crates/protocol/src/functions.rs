//! The libraries that clients have loaded with `FUNCTION LOAD`. They are among the [definitions](crate::definitions).

use crate::blob;
use bytes::Bytes;
use minicbor::{Decode, Encode};

/// Every whole map has them, so they may take about as much as a thousand members do.
pub const FUNCTIONS_BYTES_MAX: usize = 256 << 10;
/// What a library or a function counts for beyond its texts.
const OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Library {
    #[n(0)]
    pub name: String,
    /// As it was loaded, with its first line.
    #[cbor(n(1), with = "blob")]
    pub code: Bytes,
    /// What that code registers.
    #[n(2)]
    pub functions: Vec<Function>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Function {
    /// No other function has it, in any library or in any case.
    #[n(0)]
    pub name: String,
    #[cbor(n(1), with = "blob")]
    pub description: Option<Bytes>,
    #[n(2)]
    pub flags: Vec<String>,
}

impl Library {
    pub fn bytes(&self) -> usize {
        let of_function = |it: &Function| {
            OVERHEAD_BYTES + it.name.len() + it.description.as_ref().map_or(0, Bytes::len)
        };
        OVERHEAD_BYTES
            + self.name.len()
            + self.code.len()
            + self.functions.iter().map(of_function).sum::<usize>()
    }
}
