//! The formats of stored data. Nothing here does I/O.
//!
//! | module | what it describes |
//! |---|---|
//! | [`entry`] | one entry of a log, which is the same in memory, on the wire and on disk |
//! | [`field_dates`] | which fields a key's recent writes have named |
//! | [`fields`] | when the fields of a hash expire |
//! | [`intent`] | an entry that holds a key's versions from before and after a commit |
//! | [`patch`] | an entry that holds only what a write has changed |
//! | [`scar`] | an entry that says which keys a lost part of a log may have held |
//! | [`replica`] | the file in which a backup keeps one segment |
//! | [`directory`] | which keys may be in a segment, and where |

pub mod change;
pub mod directory;
pub mod entry;
pub mod field_dates;
pub mod fields;
pub mod intent;
pub mod patch;
pub mod replica;
pub mod scar;
pub mod varint;
