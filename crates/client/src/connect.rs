//! Opens a TCP connection without waiting for TCP's own retry.
//!
//! If the first packet is lost, the kernel sends it again only after a second. An attempt that
//! began during a cut would keep requests waiting for that long after the cut had healed.

use std::io;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How long the attempts that are under way have to themselves, before another joins them.
const STAGGER: Duration = Duration::from_millis(100);
const ATTEMPTS_MAX: usize = 10;

/// The result of whichever attempt ends first. Earlier ones go on, since the network may be merely
/// slow.
pub async fn staggered<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    mut attempt: impl FnMut() -> F,
) -> io::Result<T> {
    let mut attempts = JoinSet::new();
    for _ in 0..ATTEMPTS_MAX {
        attempts.spawn(attempt());
        tokio::select! {
            biased;
            Some(ended) = attempts.join_next() => return ended?,
            () = sleep(STAGGER) => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    /// When a connection is made, if attempts take so long and all that begin during the cut are
    /// lost.
    async fn connected_after(cut_ms: u64, round_trip_ms: u64) -> Option<u128> {
        let began = Instant::now();
        let attempt = || async move {
            if began.elapsed() < Duration::from_millis(cut_ms) {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(round_trip_ms)).await;
            Ok(began.elapsed().as_millis())
        };
        staggered(attempt).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_attempt_is_not_waited_for_and_a_slow_one_is_not_given_up() {
        assert_eq!(connected_after(250, 1).await, Some(301));
        assert_eq!(connected_after(0, 450).await, Some(450));
        assert_eq!(connected_after(5000, 1).await, None);
    }
}
