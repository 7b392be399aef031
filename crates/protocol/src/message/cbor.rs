//! Turns messages, and all else that has numbered fields, into bytes and back.

use bytes::Bytes;
use minicbor::{Decode, Encode};

#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(#[from] minicbor::decode::Error);

impl Malformed {
    /// Whether the bytes name a variant that only a later build has, and so need not be damaged.
    pub fn is_unknown_variant(&self) -> bool {
        self.0.is_unknown_variant()
    }
}

/// The encoding of messages, digests, the store's records and the headers of files.
pub fn encode(value: &impl Encode<()>) -> Bytes {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes.into()
}

pub fn encode_into(value: &impl Encode<()>, bytes: &mut Vec<u8>) {
    minicbor::encode(value, bytes).expect("our types can be encoded, and a Vec takes any amount");
}

pub fn decode<T: for<'a> Decode<'a, ()>>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(minicbor::decode(bytes)?)
}
