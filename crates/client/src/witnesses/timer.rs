//! A timer for waits of which most end early.

use scatterback_protocol::Time;
use scatterback_uptime::now;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::time::{Instant, Sleep, sleep_until};

/// It has the time for which it is set. A wait that ends before that leaves it to the next.
#[derive(Default)]
pub struct Timer(Option<(Pin<Box<Sleep>>, Time)>);

impl Timer {
    pub fn poll(&mut self, due: Time, context: &mut Context) -> Poll<()> {
        if due == Time::NEVER {
            return Poll::Pending;
        }
        loop {
            let now = now();
            if due <= now {
                return Poll::Ready(());
            }
            (self.0).take_if(|(sleep, at)| due < *at || sleep.is_elapsed());
            let set = || (Box::pin(sleep_until(Instant::now() + (due - now))), due);
            ready!(self.0.get_or_insert_with(set).0.as_mut().poll(context));
        }
    }
}
