//! Keys and collections, as one request sees them in the log.
//!
//! A request reads and writes the keys of one slot through a [`view::View`]. A short string is one entry
//! of the log. Every other type is a [`collection::Collection`] of items, which is one entry while
//! it is small, and a tree of hidden entries, its *pages*, once it is large. The log knows nothing
//! of the types: a new one needs a line in [`collection::Type`], and its commands.
//!
//! | file | concept |
//! |---|---|
//! | `view`, `outcome` | one request's reads and writes, and how it can end |
//! | `reader`, `loan` | finding the entry that counts, and copying it for a job |
//! | `collection` | the container under every type: start here |
//! | `types` | how each type uses it |
//! | `item`, `order` | what a collection holds, and how it is sorted |
//! | `tree` | a counted B+ tree of pages |
//! | `pages` | the names of pages, and freeing those of dead collections |
//! | `sorted_set`, `stream` | the types whose items have more meaning than bytes |
//! | `string` | strings, which are cut into chunks when they are long |
//! | `read_ahead` | overlapping the cache misses of pipelined requests |
//! | `contents` | reading and writing a whole value of any type |
//! | `captured` | the same from a copy of a slot's entries, away from the log |
//! | `changes` | what a request has done, as commands for the feed |
//! | `borrowed` | the copies on which a request across slots runs |
//! | `plan` | the order of writes that are too many for one record |
//! | `ties` | which keys were written together |
//! | `check` | finding the collections and transactions that an accepted loss has torn |
//! | `scars` | finding the keys that are refused since such a loss, and ending that |

#![warn(missing_docs)]

pub mod borrowed;
pub mod captured;
pub mod changes;
pub mod check;
pub mod collection;
pub mod contents;
mod item;
pub mod loan;
mod order;
pub mod outcome;
mod pages;
pub mod plan;
pub mod read_ahead;
mod reader;
mod salvage;
pub mod scars;
pub mod sorted_set;
pub mod stream;
pub mod string;
mod summary;
pub mod supply;
pub mod survey;
mod ties;
mod tree;
mod types;
pub mod view;

pub use item::Item;
pub use pages::sweep;
