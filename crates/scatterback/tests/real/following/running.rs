//! A `follow` in the background.

use crate::harness::eventually;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::process::{Child, Command};
use tempfile::NamedTempFile;

/// It is killed when it is dropped.
pub struct Running {
    process: Child,
    output: NamedTempFile,
}

impl Running {
    pub fn start(command: &mut Command) -> Running {
        let output = NamedTempFile::new().unwrap();
        let file = || output.as_file().try_clone().unwrap();
        let process = command.stdout(file()).stderr(file()).spawn().unwrap();
        Running { process, output }
    }

    #[track_caller]
    pub fn await_saying(&mut self, text: &str) {
        eventually(text, || {
            self.assert_alive();
            let said = self.said();
            said.contains(text).then_some(()).ok_or(said)
        })
    }

    #[track_caller]
    pub fn assert_alive(&mut self) {
        assert!(
            self.process.try_wait().unwrap().is_none(),
            "{}",
            self.said()
        );
    }

    #[track_caller]
    pub fn await_failure(self, complaint: &str) -> String {
        self.await_end(1, complaint)
    }

    /// Returns all that it has said.
    #[track_caller]
    pub fn await_end(self, code: i32, text: &str) -> String {
        let (found, said) = self.await_exit();
        assert!(found == Some(code) && said.contains(text), "{said}");
        said
    }

    /// Returns its code, and all that it has said.
    #[track_caller]
    pub fn await_exit(mut self) -> (Option<i32>, String) {
        let status = eventually("the tool ends", || {
            self.process.try_wait().unwrap().ok_or_else(|| self.said())
        });
        (status.code(), self.said())
    }

    /// It need not have been stopped, or be alive.
    pub fn wake(&mut self) {
        if self.process.try_wait().unwrap().is_none() {
            self.signal(Signal::CONT);
        }
    }

    pub fn pause(&self) {
        scatterback::local::pause_child(Pid::from_child(&self.process)).unwrap();
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
        println!("{}", self.said());
    }
}
