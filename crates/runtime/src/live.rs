//! Values that follow their files, so that new users and certificates need no restart.
//!
//! A thread looks at the files every half second. It acts on a change only once it has seen the
//! same twice, so that a copy which is under way is not taken for the result. If the new files are
//! of no use, the old value stays, and the log says why.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(500);

/// Clones share the value, and its thread ends when the last of them is dropped.
pub struct Live<T>(Arc<RwLock<Arc<T>>>);

impl<T> Live<T> {
    pub fn fixed(value: T) -> Live<T> {
        Live(Arc::new(RwLock::new(Arc::new(value))))
    }

    pub fn get(&self) -> Arc<T> {
        self.0.read().expect("nothing panics under it").clone()
    }
}

impl<T: Send + Sync + 'static> Live<T> {
    /// Calls `load` now, and again whenever one of these files has changed. The log calls the value
    /// `what`.
    pub fn of_files<E: Display>(
        what: &'static str,
        files: Vec<PathBuf>,
        load: impl Fn() -> Result<T, E> + Send + 'static,
    ) -> Result<Live<T>, E> {
        // A key that was refused for its permissions is tried again when those change.
        let look_at = |path: &PathBuf| {
            Some((
                path.metadata().ok()?.permissions(),
                std::fs::read(path).ok()?,
            ))
        };
        Live::following(
            what,
            move || Vec::from_iter(files.iter().map(look_at)),
            load,
            |_| (),
        )
    }

    /// The same, whenever `look` returns something new. Each new value is shown to `apply` before
    /// the log says that it is in force.
    pub fn following<Seen: PartialEq + Send + 'static, E: Display>(
        what: &'static str,
        look: impl Fn() -> Seen + Send + 'static,
        load: impl Fn() -> Result<T, E> + Send + 'static,
        apply: impl Fn(&T) + Send + 'static,
    ) -> Result<Live<T>, E> {
        let mut changes = Changes::since(look());
        let live = Live::fixed(load()?);
        let cell = Arc::downgrade(&live.0);
        let follow = move || {
            loop {
                std::thread::sleep(INTERVAL);
                let Some(cell) = cell.upgrade() else { return };
                if !changes.has_settled_on(look()) {
                    continue;
                }
                match load() {
                    Ok(value) => {
                        apply(&value);
                        *cell.write().expect("nothing panics under it") = Arc::new(value);
                        tracing::info!("reloaded {what}");
                    }
                    Err(error) => {
                        tracing::error!("cannot reload {what}, so nothing changes: {error:#}")
                    }
                }
            }
        };
        let thread = std::thread::Builder::new().name("reload".into());
        if let Err(error) = thread.spawn(follow) {
            tracing::warn!(%error, "a change of {what} will need a restart");
        }
        Ok(live)
    }
}

impl<T> Clone for Live<T> {
    fn clone(&self) -> Live<T> {
        Live(self.0.clone())
    }
}

struct Changes<Seen> {
    acted_on: Seen,
    last: Option<Seen>,
}

impl<Seen: PartialEq> Changes<Seen> {
    fn since(acted_on: Seen) -> Changes<Seen> {
        Changes {
            acted_on,
            last: None,
        }
    }

    /// Whether this is new, and was also seen the last time.
    fn has_settled_on(&mut self, seen: Seen) -> bool {
        let has_settled = self.last.take().is_some_and(|last| last == seen);
        if seen == self.acted_on {
            return false;
        }
        if has_settled {
            self.acted_on = seen;
        } else {
            self.last = Some(seen);
        }
        has_settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_new_and_stays_is_acted_on_and_only_once() {
        let mut changes = Changes::since('a');
        let acted: String = "aabcacccddaa"
            .chars()
            .filter(|&it| changes.has_settled_on(it))
            .collect();
        assert_eq!(acted, "cda");
    }
}
