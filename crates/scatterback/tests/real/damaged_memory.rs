//! A bit flips in a running master's memory. The master must stop rather than use that entry, and
//! the value must come back from its replicas.

use crate::fixture::Fixture;
use crate::harness::eventually;
use redis::{Cmd, Commands};
use scatterback::local::Settings;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

const KEY: &str = "{victim}";
const VALUE: &str = "a value that occurs nowhere else";

#[test]
fn a_value_that_is_damaged_in_memory_is_not_served() {
    damage_and_then(|fixture, master| {
        let answer = fixture.ask::<String>(master, &Cmd::get(KEY));
        assert!(answer.is_err(), "the master answered {answer:?}");
    });
}

#[test]
fn a_value_that_is_damaged_in_memory_does_not_replace_its_replicas() {
    damage_and_then(|fixture, master| {
        // The value's segment becomes garbage but for the value, so the cleaner merges it.
        let overwrite = Cmd::set(format!("{KEY}:hot"), "x".repeat(8000));
        let is_refused = (0..2000).any(|_| fixture.ask::<()>(master, &overwrite).is_err());
        assert!(is_refused, "the master cleaned past the damaged entry");
    });
}

#[test]
fn a_value_that_is_damaged_in_memory_does_not_block_a_repair_for_ever() {
    damage_and_then(|fixture, master| {
        // The head ends, and its lost replica is to be made again from the master's memory.
        let backup = fixture.head_backups(master).remove(0);
        fixture.cluster.kill(&[backup]).unwrap();
    });
}

fn damage_and_then(provoke: fn(&mut Fixture, &str)) {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let master = fixture.owner("node-0", KEY);
    // A segment that holds little else is the first that the cleaner chooses.
    let filler = Cmd::set(format!("{KEY}:hot"), "x".repeat(8000));
    for command in std::iter::repeat_n(&filler, 10).chain([&Cmd::set(KEY, VALUE)]) {
        eventually("the master takes a write", || {
            fixture.ask::<()>(&master, command)
        });
    }
    let process = fixture.cluster.nodes().iter().find(|it| it.name == master);
    let process = process.unwrap().clone();
    flip_bit_in_value(process.pid);

    provoke(&mut fixture, &master);
    let death = eventually("the master stops", || {
        fixture.cluster.unasked_death().ok_or("it is running")
    });
    let log = fs::read_to_string(process.log_path()).unwrap();
    assert!(log.contains("damaged in this process's memory"), "{death}");
    let value: String = eventually("the key answers", || fixture.hasty_client().get(KEY));
    assert_eq!(value, VALUE);
    fixture.check_data();
}

/// In a log entry the value follows the key directly, which it does in no request or reply.
fn flip_bit_in_value(pid: u32) {
    let mut options = OpenOptions::new();
    let memory = options.read(true).write(true);
    let memory = memory.open(format!("/proc/{pid}/mem")).unwrap();
    let (entry, mut flipped) = (format!("{KEY}{VALUE}"), 0);
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let mut bounds = line.split(['-', ' ']);
        let [start, end] = [(); 2].map(|()| u64::from_str_radix(bounds.next().unwrap(), 16));
        let (start, end) = (start.unwrap(), end.unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        if memory.read_exact_at(&mut bytes, start).is_err() {
            continue;
        }
        for at in memchr::memmem::find_iter(&bytes, &entry).map(|at| at + KEY.len()) {
            memory
                .write_all_at(&[bytes[at] ^ 1], start + at as u64)
                .unwrap();
            flipped += 1;
        }
    }
    assert!(flipped > 0, "the entry is not in the master's memory");
}
