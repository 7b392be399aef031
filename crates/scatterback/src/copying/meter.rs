//! One line that says how a copy is getting on.

use indicatif::ProgressBar;
use std::cell::Cell;
use std::time::{Duration, Instant};

const BETWEEN_LINES: Duration = Duration::from_secs(5);

/// A terminal has the line redrawn. Elsewhere it is printed now and then.
pub struct Meter {
    spinner: ProgressBar,
    printed: Cell<Option<Instant>>,
}

impl Meter {
    pub fn new() -> Meter {
        Meter {
            spinner: ProgressBar::new_spinner(),
            printed: Cell::new(None),
        }
    }

    pub fn show(&self, text: String) {
        if !self.spinner.is_hidden() {
            self.spinner.set_message(text);
            self.spinner.tick();
        } else if (self.printed.get()).is_none_or(|it| it.elapsed() >= BETWEEN_LINES) {
            self.printed.set(Some(Instant::now()));
            eprintln!("{text}");
        }
    }

    /// Prints a line that stays.
    pub fn say(&self, text: String) {
        self.spinner.suspend(|| eprintln!("{text}"));
    }
}
