//! The Redis protocol, as the server, the client and the proxy all speak it. It does no I/O.
//!
//! | module | concept |
//! |---|---|
//! | [`parser`] | from bytes to requests |
//! | [`reply`] | from replies to bytes, in RESP2 or RESP3 |
//! | [`frames`] | from bytes to whole replies, without decoding them |
//! | [`words`] | a request's names, options and numbers |
//! | [`errors`] | what Redis says when those are wrong |
//! | [`glob`] | the patterns that match keys and channels |
//! | [`shape`] | which arguments are keys, which is a timeout, and how a command spans slots |
//! | [`slot`] | from keys to hash slots |

pub mod errors;
pub mod frames;
pub mod glob;
pub mod parser;
pub mod reply;
pub mod shape;
pub mod slot;
pub mod words;
