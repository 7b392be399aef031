//! Runs scripts against a server that answers `PONG` to everything but `holes`.

use scatterback_lua::{Answer, CompileError, Deadline, Halt, Invocation, Sandbox, Script, Server};

/// As much as the client port gives one request.
pub const WORK_MAX: usize = 64 << 20;

struct Pong;

impl Server for Pong {
    fn call(&mut self, command: &[&[u8]], _: bool, _: bool, _: usize) -> Option<Answer<'_>> {
        let reply: &[u8] = match command {
            [b"holes"] => b"*3\r\n:1\r\n_\r\n:3\r\n",
            _ => b"+PONG\r\n",
        };
        Some(Answer { reply, work: 0 })
    }

    fn permits(&self, _: &[&[u8]]) -> Option<bool> {
        Some(true)
    }
}

/// The reply with a space for each line's end, and the work done.
pub fn run(sandbox: &mut Sandbox, source: &[u8], work_max: usize) -> (Result<String, Halt>, usize) {
    run_within(sandbox, source, work_max, scatterback_lua::MEMORY_BYTES_MAX)
}

pub fn run_within(
    sandbox: &mut Sandbox,
    source: &[u8],
    work_max: usize,
    bytes_max: usize,
) -> (Result<String, Halt>, usize) {
    let script = match Script::compile(source, work_max, Deadline::default()) {
        (Ok(script), _) => script,
        (Err(CompileError::Syntax(why)), work) => return (Ok(why), work),
        (Err(CompileError::Halt(halt)), work) => return (Err(halt), work),
    };
    let invocation = Invocation {
        function: None,
        keys: &[b"key"],
        args: &[b"1"],
        resp3: false,
        seed: 1,
        bytes_max,
        work_max,
        deadline: Deadline::default(),
    };
    let mut reply = Vec::new();
    let (outcome, work) = sandbox.run(&script, invocation, &mut Pong, &mut reply);
    let show = |()| {
        String::from_utf8_lossy(&reply)
            .replace("\r\n", " ")
            .trim_end()
            .to_owned()
    };
    (outcome.map(show), work)
}

pub fn hostile_scripts() -> impl Iterator<Item = &'static str> {
    include_str!("hostile.lua").split("\n\n")
}
