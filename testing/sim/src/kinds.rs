//! The kinds of message at which a quiet story waits, and which it hinders.

use crate::nemesis;
use crate::world::network::Packet;
use scatterback_protocol::message::{Append, Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::takeover::{Read, ReadPart};

/// Makes the type, the list and the classifier from one table, so that they cannot disagree.
macro_rules! kinds {
    ($($kind:ident: $pattern:pat $(if $guard:expr)?,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Kind {
            $($kind,)*
            /// Any other variant of the protocol, present or future. Wide stories draw these from
            /// what the cluster has been seen to send.
            Other(u64),
        }

        /// The messages that move a takeover on. Their order is part of what a seed means.
        pub const KINDS: &[Kind] = &[$(Kind::$kind),*];

        pub fn kind_of(packet: &Packet) -> Kind {
            match &packet.message {
                $($pattern $(if $guard)? => Kind::$kind,)*
                other => Kind::Other(nemesis::kind(other)),
            }
        }
    };
}

kinds! {
    Map: Message::Node(ToNode::Map { .. }),
    Join: Message::Coordinator(ToCoordinator::Join { .. }),
    Seal: Message::Backup(ToBackup::Seal { .. }),
    Inventory: Message::Coordinator(ToCoordinator::Inventory(_)),
    Manifest: Message::Master(ToMaster::Manifest { .. }),
    Report: Message::Coordinator(ToCoordinator::Takeover(_)),
    ReadDirectory: Message::Backup(ToBackup::Read(Read { part: ReadPart::Directory(_), .. })),
    ReadEntries: Message::Backup(ToBackup::Read(Read { part: ReadPart::Entries(_), .. })),
    ReadKey: Message::Backup(ToBackup::Read(Read { part: ReadPart::Key { .. }, .. })),
    Chunk: Message::Master(ToMaster::Chunk(_)),
    Found: Message::Master(ToMaster::Found { .. }),
    Pull: Message::Master(ToMaster::Pull(_)),
    Migrated: Message::Master(ToMaster::MigrationChunk(_)),
    Loads: Message::Coordinator(ToCoordinator::Loads { .. }),
    Postpone: Message::Master(ToMaster::Postpone { .. }),
    Open: Message::Backup(ToBackup::Open(_)),
    Raise: Message::Coordinator(ToCoordinator::RaiseMinOpenSegment { .. }),
    Raised: Message::Master(ToMaster::MinOpenSegmentRaised { .. }),
    Append: Message::Backup(ToBackup::Append(Append { records, .. })) if !records.is_empty(),
    Fetch: Message::Master(ToMaster::Fetch(_)),
    Copied: Message::Master(ToMaster::Copy(_)),
    DropSources: Message::Coordinator(ToCoordinator::DropSources { .. }),
    Retired: Message::Backup(ToBackup::Retired { .. }),
}
