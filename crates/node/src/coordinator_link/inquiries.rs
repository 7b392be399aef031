//! The standbys' inquiries that this node has answered (rule: store-never-goes-back).
//!
//! A standby may take over on the node's word that it knows of no later commit. News of one may still
//! be on its way, and would then pass for news of the standby's own writes. So the node takes news only
//! from a sender that knows of its last inquiry, and tells any other sender of it.

use scatterback_protocol::fence::InquiryId;
use std::collections::VecDeque;

/// Standbys that ask side by side repeat their inquiries, which must not count as new each time.
const REMEMBERED: usize = 16;

#[derive(Default)]
pub struct Inquiries {
    answered: VecDeque<InquiryId>,
}

impl Inquiries {
    pub fn answer(&mut self, inquiry: InquiryId) {
        if !self.answered.contains(&inquiry) {
            self.answered.truncate(REMEMBERED - 1);
            self.answered.push_front(inquiry);
        }
    }

    pub fn last(&self) -> InquiryId {
        self.answered.front().copied().unwrap_or_default()
    }

    /// Whether a message that names this inquiry may be older than the last one.
    pub fn may_be_late(&self, heard: InquiryId) -> bool {
        self.last() != InquiryId::NONE && heard != self.last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_inquiry_that_is_repeated_does_not_make_news_late_again() {
        let mut inquiries = Inquiries::default();
        let [first, second] = [1, 2].map(InquiryId);
        assert!(!inquiries.may_be_late(first));
        for inquiry in [first, second, first] {
            inquiries.answer(inquiry);
        }
        let late = [InquiryId::NONE, first, second].map(|it| inquiries.may_be_late(it));
        assert_eq!(late, [true, true, false]);
    }
}
