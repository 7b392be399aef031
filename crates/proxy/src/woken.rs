//! A task that is woken polls all that it waits for. For a connection's task, most of that hardly ever happens,
//! and each look at it costs cache misses or a system call.

use futures_util::task::AtomicWaker;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

#[derive(Default)]
struct Bell {
    is_quiet: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.is_quiet.store(false, SeqCst);
        self.task.wake();
    }
}

/// Polls the future only when that itself has been woken.
pub fn when_woken<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let mut future = Box::pin(future);
    let bell = Arc::<Bell>::default();
    let waker = Waker::from(bell.clone());
    poll_fn(move |context| {
        bell.task.register(context.waker());
        match bell.is_quiet.swap(true, SeqCst) {
            true => Poll::Pending,
            false => future.as_mut().poll(&mut Context::from_waker(&waker)),
        }
    })
}
