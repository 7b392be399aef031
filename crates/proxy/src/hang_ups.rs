//! Tells each client's pipeline of its close as that arrives, whether or not the connection is being read.

use crate::machine::Ask;
use crate::pipeline::Pipeline;
use foldhash::{HashMap, HashSet};
use scatterback_protocol::late::Verdict;
use scatterback_runtime::has_hung_up;
use std::cell::RefCell;
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::sleep;

/// How often the clients that have hung up are looked at, for any that must be dismissed.
const BETWEEN_DISMISSALS: Duration = Duration::from_millis(250);
/// One that holds up others may stand still for so many looks.
const STALLS_MAX: u32 = 4;
/// In place of a client's id.
const LISTENER: u64 = 0;

/// Accepts and watches the connections that are waiting at one listener.
pub type Accept = dyn Fn();

pub struct HangUps {
    sockets: AsyncFd<scatterback_runtime::HangUps>,
    /// By id, all clients that are connected or have a request under way.
    pipelines: RefCell<HashMap<u64, Weak<Pipeline>>>,
    listeners: RefCell<Vec<Weak<Accept>>>,
    /// The connections that have come since the last look, and had closed already. With [`LISTENER`],
    /// some have yet to be accepted.
    new: RefCell<HashSet<u64>>,
}

impl HangUps {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<HangUps> {
        let sockets = scatterback_runtime::HangUps::new()?;
        Ok(HangUps {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            sockets: unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?,
            pipelines: RefCell::default(),
            listeners: RefCell::default(),
            new: RefCell::default(),
        })
    }

    pub fn watch(&self, pipeline: &Rc<Pipeline>, socket: RawFd) -> io::Result<()> {
        let mut pipelines = self.pipelines.borrow_mut();
        if pipelines.len() == pipelines.capacity() {
            pipelines.retain(|_, it| it.strong_count() > 0);
            let living = pipelines.len();
            pipelines.reserve(living);
        }
        pipelines.insert(pipeline.id(), Rc::downgrade(pipeline));
        self.sockets.get_ref().add(socket, pipeline.id())?;
        if has_hung_up(socket) {
            self.new.borrow_mut().insert(pipeline.id());
        }
        Ok(())
    }

    /// A client may have written and closed before it is accepted.
    pub fn watch_listener(&self, accept: &Rc<Accept>, socket: RawFd) -> io::Result<()> {
        self.listeners.borrow_mut().push(Rc::downgrade(accept));
        self.sockets.get_ref().add_listener(socket, LISTENER)
    }

    pub fn pipeline_of(&self, Ask { client, .. }: Ask) -> Option<Rc<Pipeline>> {
        self.pipelines.borrow().get(&client)?.upgrade()
    }

    /// Notes the closes that came before a write, which must go behind those clients' own. If the write
    /// `was_polled`, it came before the runtime last polled its sockets, and this seldom takes a system call.
    pub fn look(&self, was_polled: bool) {
        let _ = match was_polled && self.new.borrow().is_empty() {
            true => self.sockets.try_io(Interest::READABLE, |_| self.drain()),
            false => self.drain(),
        };
    }

    /// It never returns.
    pub async fn follow(&self) {
        let dismiss = async {
            loop {
                sleep(BETWEEN_DISMISSALS).await;
                self.look(true);
                self.dismiss_the_harmful();
            }
        };
        let _ = tokio::join!(
            dismiss,
            self.sockets.async_io(Interest::READABLE, |_| self.drain())
        );
    }

    /// It always ends with the error that has the runtime wait for more.
    fn drain(&self) -> io::Result<()> {
        let mut closed = Vec::new();
        self.sockets.get_ref().take(|id| closed.push(id));
        let has_arrivals =
            |closed: &mut Vec<u64>| closed.extract_if(.., |it| *it == LISTENER).count() > 0;
        if has_arrivals(&mut closed) || self.new.borrow().contains(&LISTENER) {
            let listeners = self.listeners.borrow();
            (listeners.iter().filter_map(Weak::upgrade)).for_each(|accept| accept());
            self.sockets.get_ref().take(|id| closed.push(id));
        }
        // The set reports a socket when it is added, however long ago it closed. So those go first.
        let new = self.new.take();
        closed.sort_by_key(|id| !new.contains(id));
        (self.new.borrow_mut()).extend(has_arrivals(&mut closed).then_some(LISTENER));
        for id in closed {
            let pipeline = self.pipelines.borrow().get(&id).and_then(Weak::upgrade);
            if let Some(pipeline) = pipeline {
                pipeline.look();
                pipeline.host.has_hung_up.set();
            }
        }
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn dismiss_the_harmful(&self) {
        let pipelines = self.pipelines.borrow();
        let living = pipelines.values().filter_map(Weak::upgrade);
        let departed = Vec::from_iter(living.filter(|it| it.host.has_hung_up.is_set()));
        drop(pipelines);
        for pipeline in departed {
            pipeline.host.stalls.update(|it| it.saturating_add(1));
            if is_harmful(&pipeline) {
                let client = pipeline.host.output.client();
                client.is_dismissed.set();
                client.ending.set();
                pipeline.dismiss();
            }
        }
    }
}

/// The requests of a client that has hung up go on, since it may still be reading, with three exceptions.
fn is_harmful(pipeline: &Pipeline) -> bool {
    let (seat, output) = (&pipeline.host, &pipeline.host.output);
    let has_stalled = seat.stalls.get() > STALLS_MAX;
    // It could keep its keys from others for ever.
    let does_not_read = has_stalled && output.is_left_unread() && pipeline.is_waited_for(false);
    // One master's outage would stop all writes. A client that would not learn of its end is spared.
    let spreads_outage = has_stalled
        && seat.is_held_up.get()
        && !output.has_declined_replies()
        && pipeline.is_waited_for(true);
    // In a long outage, clients that time out would take every seat.
    let has_given_up = || pipeline.judge(pipeline.ask(output.oldest(), false)) == Verdict::GivenUp;
    does_not_read || spreads_outage || output.client().is_one_of_too_many() && has_given_up()
}
