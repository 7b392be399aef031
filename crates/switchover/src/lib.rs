//! What `scatterback follow` decides, apart from how it talks to servers. The program and its model both run this code.
//!
//! | file | concept |
//! |---|---|
//! | `machine` | the steps of one process, and what follows each |
//! | `record` | what all processes share in the cluster, and who may change it how |
//! | `fields` | that record as the fields of a hash |
//! | `proof` | whether a server of the source has stopped where the copy ends |
//! | `guard` | whether a snapshot may replace the copy |

mod fields;
pub mod guard;
mod machine;
pub mod proof;
mod record;

pub use fields::{Fields, owner_field, runs_text};
pub use machine::{Goal, Machine, Outcome, Step};
pub use record::{Claim, Denial, Edit, Line, Origin, Record, Stage};
