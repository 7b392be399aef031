//! A backup, through its public interface.

mod fuzz_files;
mod lanes;
mod restarts;
