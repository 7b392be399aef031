//! Keeps the task running that follows the cluster's map and clock.
//!
//! A task ends with its runtime, which a client may outlive. A request then starts another on its own runtime.

use crate::map::Map;
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

/// The client and its clones own this, so the task ends with the last of them.
pub type Task = Mutex<JoinSet<()>>;

#[derive(Debug)]
pub struct Keeper {
    map: Weak<Map>,
    task: Weak<Task>,
    /// The task holds its only permit.
    vacancy: Arc<Semaphore>,
}

impl Keeper {
    pub fn new(map: &Weak<Map>, task: &Arc<Task>) -> Keeper {
        Keeper {
            map: map.clone(),
            task: Arc::downgrade(task),
            vacancy: Arc::new(Semaphore::new(1)),
        }
    }

    /// Starts the task unless it is running.
    pub fn ensure(&self) {
        if self.vacancy.available_permits() > 0
            && let Ok(permit) = self.vacancy.clone().try_acquire_owned()
        {
            self.start(permit);
        }
    }

    /// Does so whenever it ends, for a request that waits. It never returns.
    pub async fn stand_by(&self) -> ! {
        loop {
            let permit = self.vacancy.clone().acquire_owned().await;
            self.start(permit.expect("it is never closed"));
        }
    }

    fn start(&self, permit: OwnedSemaphorePermit) {
        let Some((map, task)) = self.map.upgrade().zip(self.task.upgrade()) else {
            return permit.forget();
        };
        let mut started = JoinSet::new();
        started.spawn(async move {
            map.keep_fresh().await;
            // The client was refused at its start, and another task would be too.
            permit.forget();
        });
        *task.lock().expect("nothing panics under this lock") = started;
    }
}
