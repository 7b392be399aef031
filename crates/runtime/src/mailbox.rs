//! A queue into a driver's thread, which costs no system call while that thread is awake.

use mio::Waker;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};

/// It is aligned so that a thread which polls one mailbox shares no cache line with another.
#[repr(align(128))]
pub struct Mailbox<T> {
    mail: Mutex<Vec<T>>,
    is_rung: AtomicBool,
    is_asleep: AtomicBool,
    waker: OnceLock<Arc<Waker>>,
}

impl<T> Mailbox<T> {
    pub fn new() -> Mailbox<T> {
        let (mail, is_rung, is_asleep, waker) = Default::default();
        Mailbox {
            mail,
            is_rung,
            is_asleep,
            waker,
        }
    }

    /// The owner calls this before it first sleeps.
    pub fn wake_with(&self, waker: Arc<Waker>) {
        self.waker.get_or_init(|| waker);
    }

    pub fn post(&self, mail: &mut Vec<T>) {
        if !mail.is_empty() {
            self.mail.lock().expect("no thread panics").append(mail);
            self.ring();
        }
    }

    /// Gives the owner a turn.
    pub fn ring(&self) {
        self.is_rung.store(true, SeqCst);
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            let waker = self.waker.get().expect("it has a waker before it sleeps");
            waker.wake().expect("an eventfd can be written");
        }
    }

    pub fn is_rung(&self) -> bool {
        self.is_rung.load(SeqCst)
    }

    /// Returns whether it had been rung.
    pub fn take(&self, mail: &mut Vec<T>) -> bool {
        let was_rung = self.is_rung() && self.is_rung.swap(false, SeqCst);
        if was_rung {
            mail.append(&mut self.mail.lock().expect("no thread panics"));
        }
        was_rung
    }

    /// The owner says that it is going to sleep, and then looks at [`is_rung`](Self::is_rung) once
    /// more. A sender does the reverse, so one of the two always sees the other.
    pub fn set_asleep(&self, is_asleep: bool) {
        self.is_asleep.store(is_asleep, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Poll, Token};

    #[test]
    fn an_owner_never_sleeps_through_its_mail() {
        const LETTERS: u32 = 20_000;
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let (there, back) = (Mailbox::new(), Mailbox::new());
        there.wake_with(Waker::new(poll.registry(), Token(0)).unwrap().into());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for number in 0..LETTERS {
                    there.post(&mut vec![number]);
                    let mut answer = Vec::new();
                    while answer.is_empty() {
                        back.take(&mut answer);
                        std::thread::yield_now();
                    }
                    assert_eq!(answer, [number]);
                }
            });
            let (mut mail, mut count) = (Vec::new(), 0);
            while count < LETTERS {
                there.set_asleep(true);
                if !there.is_rung() {
                    crate::sys::await_events(&mut poll, &mut events);
                    assert!(!events.is_empty(), "nobody woke it");
                }
                there.set_asleep(false);
                there.take(&mut mail);
                count += mail.len() as u32;
                back.post(&mut mail);
            }
        });
    }
}
