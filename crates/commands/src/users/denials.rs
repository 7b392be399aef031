//! What this node has refused lately, for `ACL LOG` and `INFO`.

use crate::reply::Reply;
use scatterback_datatypes::score::reply_with_score;
use scatterback_spec::rights::{Denial, Reason};
use std::collections::VecDeque;

/// A denial is counted with an equal one among the last so many, if that was last seen so long ago at most.
const GROUPED_MAX: usize = 10;
const GROUPED_MS_MAX: u64 = 60_000;

pub struct Denials {
    pub length_max: usize,
    /// The latest first.
    entries: VecDeque<Entry>,
    entries_ever: u64,
    /// By [`Reason`].
    counts: [u64; 6],
}

struct Entry {
    id: u64,
    count: u64,
    /// With the context and the user's name.
    what: (Denial, &'static str, String),
    client: String,
    first_ms: u64,
    last_ms: u64,
}

impl Default for Denials {
    fn default() -> Denials {
        Denials {
            length_max: 128,
            entries: VecDeque::new(),
            entries_ever: 0,
            counts: [0; _],
        }
    }
}

impl Denials {
    pub fn add(&mut self, what: (Denial, &'static str, String), client: String, now_ms: u64) {
        self.counts[what.0.reason as usize] += 1;
        let is_equal = |it: &Entry| it.what == what && now_ms <= it.last_ms + GROUPED_MS_MAX;
        let equal = self.entries.iter().take(GROUPED_MAX).position(is_equal);
        let earlier = equal.and_then(|it| self.entries.remove(it));
        let (id, count, first_ms) = earlier.map_or((self.entries_ever, 1, now_ms), |it| {
            (it.id, it.count + 1, it.first_ms)
        });
        self.entries_ever += u64::from(count == 1);
        let last_ms = now_ms;
        self.entries.push_front(Entry {
            id,
            count,
            what,
            client,
            first_ms,
            last_ms,
        });
        self.entries.truncate(self.length_max);
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }

    pub fn info_lines(&self) -> [(String, String); 4] {
        let of = |reason: Reason| self.counts[reason as usize];
        let counts = [
            ("auth", of(Reason::Auth)),
            ("cmd", of(Reason::Command)),
            (
                "key",
                of(Reason::Key) + of(Reason::SortPattern) + of(Reason::Database),
            ),
            ("channel", of(Reason::Channel)),
        ];
        counts.map(|(name, count)| (format!("acl_access_denied_{name}"), count.to_string()))
    }

    pub fn write(&self, count: usize, now_ms: u64, reply: &mut Reply) {
        reply.array(count.min(self.entries.len()));
        for entry in self.entries.iter().take(count) {
            let (denial, context, user) = &entry.what;
            let age_ms = now_ms.saturating_sub(entry.last_ms);
            reply.map(10);
            reply.field("count").integer(entry.count);
            reply.field("reason").bulk(denial.reason.name());
            reply.field("context").bulk(context);
            reply.field("object").bulk(&denial.object);
            reply.field("username").bulk(user);
            reply_with_score(reply.field("age-seconds"), age_ms as f64 / 1000.0);
            reply.field("client-info").bulk(&entry.client);
            reply.field("entry-id").integer(entry.id);
            reply.field("timestamp-created").integer(entry.first_ms);
            reply.field("timestamp-last-updated").integer(entry.last_ms);
        }
    }
}
