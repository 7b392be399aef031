//! `scatterback archive` and `scatterback restore --at`. An archive has copies of each slot, and all changes between
//! them. `journal/mirrors-and-archives.md` gives the reasons for its design.
//!
//! | file | concept |
//! |---|---|
//! | `keep` | `archive`: its flags, and when it copies, saves and deletes |
//! | `files` | the format of the files, and reading them in order |
//! | `rewind` | `restore --at`: its flags, and the keys that it loads and deletes |
//! | `scope` | which keys those are |
//! | `history` | finding the copy and the changes that lead to a time |
//! | `replay` | applying those changes to that copy |

mod files;
mod history;
pub mod keep;
mod replay;
pub mod rewind;
mod scope;
