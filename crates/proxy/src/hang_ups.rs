//! Tells each client's pipeline of its close as that arrives, whether or not the connection is being read.

use crate::machine::Ask;
use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_protocol::late::Verdict;
use std::cell::RefCell;
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::sleep;

/// How often clients that have given up are dismissed, if the proxy is running out of room.
const BETWEEN_DISMISSALS: Duration = Duration::from_millis(250);

pub struct HangUps {
    sockets: AsyncFd<scatterback_runtime::HangUps>,
    /// By id, all clients that are connected or have a request under way.
    pipelines: RefCell<HashMap<u64, Weak<Pipeline>>>,
}

impl HangUps {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<HangUps> {
        let sockets = scatterback_runtime::HangUps::new()?;
        Ok(HangUps {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            sockets: unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?,
            pipelines: RefCell::default(),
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
        self.sockets.get_ref().add(socket, pipeline.id())
    }

    pub fn pipeline_of(&self, Ask { client, .. }: Ask) -> Option<Rc<Pipeline>> {
        self.pipelines.borrow().get(&client)?.upgrade()
    }

    /// Notes the closes that came before the runtime last polled its sockets, so that the writes which came
    /// after them go behind those clients' own. That takes no system call unless there was one.
    pub fn look(&self) {
        let _ = self.sockets.try_io(Interest::READABLE, |_| self.drain());
    }

    /// It never returns.
    pub async fn follow(&self) {
        let dismiss = async {
            loop {
                sleep(BETWEEN_DISMISSALS).await;
                self.dismiss_if_crowded();
            }
        };
        let _ = tokio::join!(
            dismiss,
            self.sockets.async_io(Interest::READABLE, |_| self.drain())
        );
    }

    /// It always ends with the error that has the runtime wait for more.
    fn drain(&self) -> io::Result<()> {
        self.sockets.get_ref().take(|id| {
            let pipeline = self.pipelines.borrow().get(&id).and_then(Weak::upgrade);
            if let Some(pipeline) = pipeline {
                pipeline.look();
                pipeline.host.has_hung_up.set();
            }
        });
        Err(io::ErrorKind::WouldBlock.into())
    }

    /// The requests of a client that seems to have given up go on, since it may still be reading. But in a
    /// long outage, those that time out would take every seat, also from clients of healthy masters.
    fn dismiss_if_crowded(&self) {
        let pipelines = self.pipelines.borrow();
        let mut living = pipelines.values().filter_map(Weak::upgrade).peekable();
        if !(living.peek()).is_some_and(|it| it.host.output.client().is_one_of_too_many()) {
            return;
        }
        let departed = Vec::from_iter(living.filter(|it| it.host.has_hung_up.is_set()));
        drop(pipelines);
        for pipeline in departed {
            let (output, client) = (&pipeline.host.output, pipeline.host.output.client());
            if pipeline.judge(pipeline.ask(output.oldest(), false)) == Verdict::GivenUp {
                client.is_dismissed.set();
                client.ending.set();
                pipeline.dismiss();
            }
        }
    }
}
