//! The function that runs each row of the table of commands.

use crate::families::{
    acl, auth, capture, channels, client, cluster, feed, functions, info, listing, once, quota,
    scans, scars, scripts, server, session, slowlog, tools, transactions,
};
use crate::outcome::Outcome;
use crate::request::{Call, Request};
use crate::{culprits, trades};
use scatterback_datatypes::algebra::{Operation, Use};
use scatterback_datatypes::collections::{self, End};
use scatterback_datatypes::streams::{deliveries, groups, reports};
use scatterback_datatypes::{
    algebra, bits, dump, expiry, field_expiry, geo, hashes, hyperloglog, keys, lcs, lists, parts,
    ranges, sets, sort, sorted_sets, streams, strings,
};
use scatterback_datatypes::{expiry::Unit, ranges::By};
use scatterback_keyspace::collection::Type;
use scatterback_spec::{Command, with_table};

/// There is a kind for each [`Reach`](scatterback_spec::Reach).
#[derive(Clone, Copy)]
pub enum Run {
    Data(fn(&mut scatterback_datatypes::Call) -> Outcome),
    Node(fn(&mut Call) -> Outcome),
    Server(fn(&mut Request) -> Outcome),
    Control(fn(&mut Request) -> Outcome),
}

macro_rules! functions {
    ($($title:literal { $($reach:ident($run:path $(, $variant:expr)*) => $columns:expr,)* })*) => {
        &[$($(Run::$reach(|it| $run(it $(, $variant)*)),)*)*]
    };
}

impl Run {
    #[inline]
    pub fn of(command: &Command) -> Run {
        static BY_NUMBER: &[Run] = with_table!(functions);
        BY_NUMBER[command.number]
    }
}
