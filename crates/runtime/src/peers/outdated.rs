//! Telling release 0.1.0 from the one before it, which announces the same feature levels.
//!
//! Each ping, pong, map and request for the map of the older one lacks a field that this build
//! requires, and so ends its connection. A node's request to join and the active coordinator's word
//! to a standby are the same in both, so their senders are asked something that shows their age.
//! The answer holds for one connection, and so for one process.
//!
//! All of this goes when feature level 4 is no longer supported.

use scatterback_protocol::fence::InquiryId;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode, encode};
use scatterback_protocol::{ClusterId, FeatureLevel, FeatureLevels};

pub fn may_be_outdated(levels: FeatureLevels) -> bool {
    levels.highest == FeatureLevel::SAFEGUARDS
}

/// Whether an outdated process would have left out part of this message.
pub fn clears_its_sender(message: &Message) -> bool {
    matches!(
        message,
        Message::Node(ToNode::Ping { .. } | ToNode::Map { .. })
            | Message::Coordinator(ToCoordinator::Pong { .. } | ToCoordinator::WantMap { .. })
    )
}

/// What to ask the sender of this message, if it has yet to be cleared.
pub fn question(cluster: ClusterId, message: &Message) -> Option<(ClusterId, Message)> {
    match message {
        // No node can apply these changes, so it asks for the map. One with an empty disk has no
        // cluster, and listens to any.
        Message::Coordinator(ToCoordinator::Join { .. }) => {
            let gap = ToNode::Map {
                since: u64::MAX - 1,
                version: u64::MAX,
                changes: encode(&Vec::<MapChange>::new()),
                is_walked: false,
                heard_inquiry: InquiryId::NONE,
            };
            Some((ClusterId(cluster.0.max(1)), gap.into()))
        }
        Message::Coordinator(ToCoordinator::Leading { .. }) => {
            let (have, last_inquiry) = (0, InquiryId::NONE);
            Some((
                cluster,
                ToCoordinator::WantMap { have, last_inquiry }.into(),
            ))
        }
        _ => None,
    }
}
