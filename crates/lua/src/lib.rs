//! A Lua 5.1 interpreter for clients' scripts, with the libraries that Valkey gives them.
//!
//! A script begins on the thread that also renews the node's lease, so it must be stopped within
//! milliseconds, whatever it does. Lua's own interpreter cannot promise that: it can be stopped
//! only between instructions, and one instruction or library call may take minutes. This one counts
//! all of its work and memory, and running out of either is not an error that a script can catch.
//! It compares no addresses, and reads no clock but that of a deadline which it may be given. So
//! without one, a run can be repeated exactly.
//!
//! | file | concept |
//! |---|---|
//! | `meter` | the limits, and the prices |
//! | `lexer`, `compiler`, `emitter`, `code` | from source text to instructions |
//! | `vm`, `operators` | running them |
//! | `value`, `table`, `heap`, `number` | what they work on |
//! | `collector` | freeing what a long script no longer uses |
//! | `library` | the functions that scripts may call |
//! | `confinement` | the proof that a script uses only its declared keys |
//! | `replies` | between Lua values and RESP |

mod code;
mod collector;
mod compiler;
mod confinement;
mod emitter;
mod heap;
mod holes;
mod lexer;
mod library;
mod meter;
mod number;
mod numeric;
mod operators;
mod replies;
mod table;
mod value;
mod vm;

pub use compiler::CompileError;
pub use confinement::is_confined;
pub use library::loading::is_valid_name;
pub use meter::{Halt, MEMORY_BYTES_MAX};
pub use scatterback_cost::Deadline;

use code::Chunk;
use heap::Heap;
use library::Libraries;
use library::loading::{FLAGS, Loading, Registration};
use meter::Meter;
use std::sync::Arc;
use value::Value;
use vm::{Fault, Run, Vm};

/// What setting up a run and clearing up after it cost.
const RUN_WORK: usize = 512;

/// A compiled script. Clones share their code.
#[derive(Clone)]
pub struct Script(Arc<Chunk>);

/// The SHA-1 of a text in lower-case hexadecimal, by which clients name scripts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Digest(pub [u8; 40]);

/// Runs one script at a time. Nothing that a script does is left for the next one to see.
pub struct Sandbox {
    heap: Heap,
    libraries: Libraries,
    /// The names `KEYS` and `ARGV`.
    argument_names: [Value; 2],
}

/// One run of a script.
#[derive(Clone, Copy)]
pub struct Invocation<'i> {
    /// If this is given, the script is a library, and its function of this name is called.
    pub function: Option<&'i [u8]>,
    pub keys: &'i [&'i [u8]],
    pub args: &'i [&'i [u8]],
    /// Whether the reply is to be in RESP3.
    pub resp3: bool,
    /// For `math.random`.
    pub seed: u64,
    /// Includes the work of the commands that it runs.
    pub work_max: usize,
    /// For all that it uses at one time, with the garbage that has yet to be collected.
    pub bytes_max: usize,
    pub deadline: Deadline,
}

/// What a script's commands go to.
pub trait Server {
    /// Runs a command for a script that has done so much `work`. None ends the script. Unless the result `is_used`, only
    /// an error in it matters.
    fn call(
        &mut self,
        command: &[&[u8]],
        resp3: bool,
        is_used: bool,
        work: usize,
    ) -> Option<Answer<'_>>;

    /// Takes a line for the log. Its level is from 0 for `LOG_DEBUG` to 3 for `LOG_WARNING`.
    fn log(&mut self, _level: u8, _text: &[u8]) {}

    /// Whether the script's user may run a command. None if there is no such command.
    fn permits(&self, command: &[&[u8]]) -> Option<bool>;
}

/// A function, as its library has registered it.
pub struct Registered {
    pub name: String,
    pub description: Option<Vec<u8>>,
    pub flags: Vec<&'static str>,
}

/// For the body of a library, which has no way to run a command.
struct NoServer;

impl Server for NoServer {
    fn call(&mut self, _: &[&[u8]], _: bool, _: bool, _: usize) -> Option<Answer<'_>> {
        None
    }

    fn permits(&self, _: &[&[u8]]) -> Option<bool> {
        None
    }
}

pub struct Answer<'a> {
    /// In RESP.
    pub reply: &'a [u8],
    /// What the command cost.
    pub work: usize,
}

/// Whether a script with this text can run any command. It would have to name the server's table, the
/// table of all globals, or one of the functions that compile more text.
pub fn may_run_commands(source: &[u8]) -> bool {
    let mut names = source.split(|&it| !it.is_ascii_alphabetic() && it != b'_');
    names.any(|it| matches!(it, b"redis" | b"server" | b"_G" | b"load" | b"loadstring"))
}

impl Script {
    /// Also returns the work done.
    pub fn compile(
        source: &[u8],
        work_max: usize,
        deadline: Deadline,
    ) -> (Result<Script, CompileError>, usize) {
        Script::compile_as("user_script", source, Meter::new(work_max, deadline))
    }

    /// The same for a library of functions, whose first line is not Lua.
    pub fn compile_library(
        code: &[u8],
        work_max: usize,
        deadline: Deadline,
    ) -> (Result<Script, CompileError>, usize) {
        let start = code.iter().position(|&byte| byte == b'\n').unwrap_or(0);
        Script::compile_as(
            "user_function",
            &code[start..],
            Meter::new(work_max, deadline),
        )
    }

    fn compile_as(
        name: &str,
        source: &[u8],
        mut meter: Meter,
    ) -> (Result<Script, CompileError>, usize) {
        let chunk = compiler::compile(source, name, &mut meter);
        (chunk.map(|chunk| Script(Arc::new(chunk))), meter.work())
    }

    pub fn footprint(&self) -> usize {
        self.0.footprint()
    }
}

impl Digest {
    pub fn of(text: &[u8]) -> Digest {
        let bytes = <sha1::Sha1 as sha1::Digest>::digest(text);
        Digest(std::array::from_fn(|at| {
            b"0123456789abcdef"[usize::from(bytes[at / 2] >> (4 - at % 2 * 4) & 15)]
        }))
    }

    /// Accepts capitals too.
    pub fn parse(text: &[u8]) -> Option<Digest> {
        let digits = <[u8; 40]>::try_from(text).ok()?;
        Some(Digest(digits.map(|digit| digit.to_ascii_lowercase())))
    }

    /// The price of a digest of so many bytes.
    pub fn work(bytes: usize) -> usize {
        4 * (bytes + 128)
    }
}

impl Default for Sandbox {
    fn default() -> Sandbox {
        let mut heap = Heap::default();
        heap.meter = Meter::new(usize::MAX, Deadline::default());
        let install = |heap: &mut Heap| {
            let libraries = Libraries::install(heap)?;
            let names = [heap.name("KEYS")?, heap.name("ARGV")?];
            // Otherwise the first script would pay for making room for them.
            for name in names {
                heap.set(libraries.globals, name, Value::Bool(false))?;
            }
            Ok::<_, Halt>((libraries, names))
        };
        let (libraries, argument_names) = install(&mut heap).expect("the libraries are small");
        heap.freeze();
        Sandbox {
            heap,
            libraries,
            argument_names,
        }
    }
}

impl Sandbox {
    /// Appends the script's reply to `out`, which is an error reply if the script raises one. After
    /// a halt, what it has appended means nothing. Also returns the work done.
    pub fn run(
        &mut self,
        script: &Script,
        invocation: Invocation,
        server: &mut dyn Server,
        out: &mut Vec<u8>,
    ) -> (Result<(), Halt>, usize) {
        let meter = Meter::new(invocation.work_max, invocation.deadline);
        self.heap.meter = meter.with_memory(invocation.bytes_max);
        let outcome = self.run_metered(script, invocation, server, out);
        self.heap.reset();
        (outcome, self.heap.meter.work())
    }

    /// Runs a library's body, and returns what it registers, or its error. There is no text if it has
    /// been halted. Also returns the work done.
    pub fn list_functions(
        &mut self,
        library: &Script,
        work_max: usize,
    ) -> (Result<Vec<Registered>, Option<String>>, usize) {
        self.heap.meter = Meter::new(work_max, Deadline::default());
        let mut server = NoServer;
        let vm = &mut Vm::new(&mut self.heap, &self.libraries, &mut server, 0);
        let copy = |heap: &mut Heap, it: Registration| {
            let flags = (0..).zip(FLAGS).filter(|(bit, _)| it.flags >> bit & 1 == 1);
            Ok(Registered {
                name: String::from_utf8_lossy(heap.bytes(it.name)).into_owned(),
                description: it.description.map(|it| heap.copy(it, 1)).transpose()?,
                flags: flags.map(|(_, name)| name).collect(),
            })
        };
        let all = load_library(vm, library, None)
            .and_then(|all| all.into_iter().map(|it| copy(vm.heap, it)).collect());
        let all = all.map_err(|fault| {
            let (code, message) = match fault {
                Fault::Error(Value::Table(table)) => ("", vm.heap.field(table, "err")),
                Fault::Error(message) => ("ERR ", message),
                Fault::Halt(_) | Fault::Yield(_) => return None,
            };
            let message = operators::to_str(vm, message).ok()??;
            Some(format!(
                "{code}{}",
                String::from_utf8_lossy(vm.heap.bytes(message))
            ))
        });
        self.heap.reset();
        (all, self.heap.meter.work())
    }

    /// The memory that is kept between scripts.
    pub fn footprint(&self) -> usize {
        self.heap.footprint()
    }

    fn run_metered(
        &mut self,
        script: &Script,
        invocation: Invocation,
        server: &mut dyn Server,
        out: &mut Vec<u8>,
    ) -> Result<(), Halt> {
        self.heap.meter.charge(RUN_WORK)?;
        let (lists, mut tables) = ([invocation.keys, invocation.args], [Value::Nil; 2]);
        for ((name, list), made) in self.argument_names.into_iter().zip(lists).zip(&mut tables) {
            let table = self.heap.new_table()?;
            for (key, bytes) in (1..).zip(list) {
                let string = self.heap.string(bytes)?;
                self.heap.set(table, Value::from(key), string)?;
            }
            *made = Value::Table(table);
            let global = invocation.function.map_or(*made, |_| Value::Nil);
            self.heap.set(self.libraries.globals, name, global)?;
        }
        let mut vm = Vm::new(&mut self.heap, &self.libraries, server, invocation.seed);
        let result = match invocation.function {
            None => vm.load(&script.0).and_then(|body| vm.call(body, &[])),
            Some(name) => load_library(&mut vm, script, Some(name)).and_then(|found| {
                vm.call(found.first().map_or(Value::Nil, |it| it.callback), &tables)
            }),
        };
        let result = match result {
            Err(Fault::Error(error)) => describe(&mut vm, error),
            result => result,
        };
        let mut writer = replies::Writer {
            script_resp3: vm.settings.resp3,
            resp3: invocation.resp3,
            heap: vm.heap,
            out,
        };
        match result {
            Ok(value) => writer.value(value, 0),
            Err(Fault::Halt(halt)) => Err(halt),
            Err(Fault::Error(_) | Fault::Yield(_)) => writer.line(b'-', b"ERR unknown error"),
        }
    }
}

/// Runs a library's body, and returns the functions that it registers, or only the `wanted` one. Every call
/// begins with this, so none sees what an earlier one has done to the library's variables.
fn load_library(vm: &mut Vm, library: &Script, wanted: Option<&[u8]>) -> Run<Vec<Registration>> {
    vm.loading = Some(Loading {
        wanted: wanted.map(|it| vm.heap.new_str(it)).transpose()?,
        registered: Vec::new(),
    });
    vm.load(&library.0).and_then(|body| vm.call(body, &[]))?;
    Ok(vm.loading.take().map_or(Vec::new(), |it| it.registered))
}

/// The error reply for an error that the script has not caught.
fn describe(vm: &mut Vm, error: Value) -> Run<Value> {
    let (code, message) = match error {
        Value::Table(table) => ("", vm.heap.field(table, "err")),
        _ => {
            let tostring = vm.heap.field(vm.libraries.globals, "tostring");
            ("ERR ", vm.call(tostring, &[error])?)
        }
    };
    let message = match operators::to_str(vm, message)? {
        Some(message) => message,
        None => vm.heap.new_str(b"ERR unknown error")?,
    };
    let place = vm
        .position(0)
        .map_or(String::new(), |it| format!(" script: on @{it}."));
    let (code, place) = (
        vm.heap.new_str(code.as_bytes())?,
        vm.heap.new_str(place.as_bytes())?,
    );
    let text = vm.heap.join([code, message, place])?;
    Ok(replies::wrap(vm.heap, "err", Value::Str(text))?)
}
