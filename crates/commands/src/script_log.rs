//! Writes what scripts give to `redis.log` into the node's log. Any user can run a script, so the lines are rationed,
//! and none can pass for another.

use crate::session::Session;
use crate::view::Logged;
use scatterback_protocol::Time;
use std::time::Duration;
use tracing::Level;

/// After a burst of [`Logged::LINES_MAX`], one line is written in so long.
const PER_LINE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ScriptLog {
    /// When all lines so far would have been written at that pace.
    busy_until: Time,
    /// Since the last line that was written.
    dropped: u64,
}

impl ScriptLog {
    #[cold]
    pub fn write(&mut self, logged: &Logged, session: &Session, now: Time) {
        let is_wanted = |level: u8| level >= 2 || tracing::enabled!(Level::DEBUG);
        for (level, text) in logged.lines.iter().filter(|it| is_wanted(it.0)) {
            let Some(dropped) = self.admit(now) else {
                continue;
            };
            let dropped_before = Some(dropped).filter(|&it| it > 0);
            let (text, user) = (
                quoted(text),
                Some(session.user()).filter(|it| !it.is_empty()),
            );
            let user = user.map(quoted).map(tracing::field::display);
            match level {
                3.. => tracing::warn!(user, dropped_before, %text, "a script says"),
                2 => tracing::info!(user, dropped_before, %text, "a script says"),
                _ => tracing::debug!(user, dropped_before, %text, "a script says"),
            }
        }
        self.dropped += logged.dropped;
    }

    /// If another line may be written, returns how many were dropped before it.
    fn admit(&mut self, now: Time) -> Option<u64> {
        if self.busy_until >= now + PER_LINE * Logged::LINES_MAX as u32 {
            self.dropped += 1;
            return None;
        }
        self.busy_until = self.busy_until.max(now) + PER_LINE;
        Some(std::mem::take(&mut self.dropped))
    }
}

/// On one line, and without anything that a terminal would act on.
fn quoted(text: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_a_burst_and_then_ten_lines_a_second() {
        let (mut log, start) = (ScriptLog::default(), Time(0) + Duration::from_secs(60));
        let mut flood = |now| Vec::from_iter((0..1000).filter_map(|_| log.admit(now)));
        assert_eq!(flood(start), [0; 100]);
        let later = flood(start + Duration::from_secs(1));
        assert_eq!((later.len(), later[0]), (10, 900));
    }

    #[test]
    fn a_line_stays_one_line_of_text() {
        let line = quoted("é\" ERROR\r\n\x1b[2J\u{202e}".as_bytes());
        assert_eq!(line, r#""é\" ERROR\r\n\u{1b}[2J\u{202e}""#);
    }
}
