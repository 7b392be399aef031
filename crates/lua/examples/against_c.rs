//! Lua's own interpreter, through mlua, guarded as well as it can be from outside: a hook that reads
//! the clock every 1,000 instructions, a `pcall` that passes its error on, and a limit on memory.
//! Shows how long the hostile scripts then run, and how fast both interpreters are.
#![allow(clippy::disallowed_methods, reason = "this is a benchmark")]

#[path = "../tests/sandbox/rig.rs"]
mod rig;

use mlua::{HookTriggers, Lua, VmState};
use scatterback_lua::{Invocation, Sandbox, Script};
use std::process::Command;
use std::time::{Duration, Instant};

const GUARD: &str = "
    local function pass(...) check() return ... end
    local p, x, r = pcall, xpcall, coroutine.resume
    pcall = function(...) return pass(p(...)) end
    xpcall = function(...) return pass(x(...)) end
    coroutine.resume = function(...) return pass(r(...)) end";
const ORDINARY: [&str; 4] = [
    "return ARGV[1]",
    "local function fib(n) if n < 2 then return n end return fib(n - 1) + fib(n - 2) end return fib(20)",
    "local t = {} for i = 1, 1000 do t['k' .. i] = i end local s = 0 for _, v in pairs(t) do s = s + v end return s",
    "local t = {} for i = 1, 100 do t[#t + 1] = string.sub(KEYS[1], 2) .. ':' .. i end return #table.concat(t)",
];

fn guarded(limit: Duration) -> Lua {
    let (lua, start) = (Lua::new(), Instant::now());
    let check = move || match start.elapsed() < limit {
        true => Ok(()),
        false => Err(mlua::Error::runtime("too long")),
    };
    let function = lua.create_function(move |_, ()| check()).unwrap();
    lua.globals().set("check", function).unwrap();
    lua.load(GUARD).exec().unwrap();
    lua.set_memory_limit(32 << 20).unwrap();
    let triggers = HookTriggers::new().every_nth_instruction(1000);
    lua.set_global_hook(triggers, move |_, _| check().map(|()| VmState::Continue))
        .unwrap();
    lua
}

fn best_us(mut run: impl FnMut()) -> f64 {
    let mut once = |_| {
        let start = Instant::now();
        (0..10).for_each(|_| run());
        start.elapsed().as_secs_f64() * 1e5
    };
    (0..100).map(&mut once).fold(f64::MAX, f64::min)
}

fn main() {
    if let Some(script) = std::env::args().nth(1) {
        return drop(guarded(Duration::from_millis(30)).load(script).exec());
    }
    let is_plain = |it: &&str| {
        !["cjson", "cmsgpack", "struct", "redis"]
            .iter()
            .any(|name| it.contains(name))
    };
    for script in rig::hostile_scripts().filter(is_plain) {
        let (start, script) = (Instant::now(), script.lines().last().unwrap());
        let program = std::env::current_exe().unwrap();
        Command::new("timeout")
            .arg("3")
            .arg(program)
            .arg(script)
            .status()
            .unwrap();
        println!("{:6} ms  {script}", start.elapsed().as_millis());
    }
    let (lua, mut sandbox) = (guarded(Duration::MAX), Sandbox::default());
    for source in ORDINARY {
        let function = lua.load(source).into_function().unwrap();
        let theirs = best_us(|| {
            lua.globals().set("KEYS", ["key"]).unwrap();
            lua.globals().set("ARGV", ["1"]).unwrap();
            function.call::<mlua::Value>(()).unwrap();
        });
        let script = Script::compile(source.as_bytes(), rig::WORK_MAX)
            .0
            .ok()
            .unwrap();
        let invocation = Invocation {
            keys: &[b"key"],
            args: &[b"1"],
            resp3: false,
            seed: 1,
            work_max: rig::WORK_MAX,
        };
        let ours = best_us(|| {
            sandbox
                .run(&script, invocation, &mut rig::Pong, &mut Vec::new())
                .0
                .unwrap()
        });
        println!("{theirs:8.2} us in C, {ours:8.2} us here: {source}");
    }
    let _ = rig::run;
}
