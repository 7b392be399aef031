//! What no script can do. That scripts do the right thing is shown by the differential test, which
//! compares `programs.lua` and random calls with Valkey.

mod confinement;
mod rig;

use rig::{WORK_MAX, hostile_scripts, run, run_within};
use scatterback_lua::Sandbox;

fn reply(sandbox: &mut Sandbox, source: &str) -> String {
    run(sandbox, source.as_bytes(), WORK_MAX).0.unwrap()
}

/// Each kind of holder keeps something that was made among the garbage, and that must be the same afterwards.
#[test]
fn a_long_script_needs_memory_only_for_what_it_still_uses() {
    let source = "
        local function litter(n)
            for i = 1, n do local it = cjson.decode(cjson.encode({i, {name = ('x'):rep(2000) .. i}})) end
        end
        local function fresh(i) litter(5) return 'value ' .. i end
        local kept, byTable, key = {}, {}, {}
        byTable[key] = fresh('by table')
        local captured = fresh('captured')
        local words = (fresh('a') .. ' ' .. fresh('b')):gmatch('%a+')
        local waiting = coroutine.wrap(function(own) local t = {own .. '!'} coroutine.yield() return t[1] end)
        waiting(fresh('waiting'))
        local child = setmetatable({}, {__index = {inherited = fresh('meta')}})
        local loaded = loadstring('return \"constant\"')
        KEYS[2] = fresh('global')
        assert(pcall(function()
            for i = 1, 200 do litter(100) kept[fresh(i)] = {fresh(-i):sub(3), ''} end
        end))
        local sorted = {fresh(2), fresh(1)}
        table.sort(sorted, function(a, b) litter(2000) return a < b end)
        local count = 0
        for name, it in pairs(kept) do
            kept[name] = nil
            litter(100)
            count = count + 1
            assert(name == 'value ' .. count and it[1] .. it[2] == 'lue -' .. count)
        end
        local all = {byTable[key], (function() return captured end)(), words() .. words(), waiting(),
            child.inherited, loaded(), KEYS[2], sorted[1], count}
        return table.concat(all, ',')";
    let within = |source: &str| {
        run_within(
            &mut Sandbox::default(),
            source.as_bytes(),
            usize::MAX,
            96 << 20,
        )
        .0
    };
    let expected = "value by table,value captured,valuea,value waiting!,value meta,constant,value global,value 1,200";
    assert_eq!(
        within(source).unwrap(),
        format!("${} {expected}", expected.len())
    );
    let hoarder = "local t = {} for i = 1, 1e5 do t[i] = ('x'):rep(2000) end";
    assert_eq!(within(hoarder), Err(scatterback_lua::Halt::TooMuchMemory));
}

#[test]
fn what_only_a_finished_closure_iterator_or_coroutine_has_used_is_freed() {
    let source = "
        local function counter(name) local t = {name} return function() t[#t + 1] = '+' return table.concat(t) end end
        local kept, unstarted = {counter('a' .. 1)}, coroutine.create(counter('b' .. 2))
        local function run(total)
            for i = 1, 4000 do
                local text = ('x'):rep(30000) .. i
                total = total + select(2, pcall(function() return #text end))
                for _ in text:gmatch('x') do break end
                coroutine.wrap(function(own) coroutine.yield() end)(text)
            end
            return total
        end
        local function only_running() local own = 'c' .. 3 return function() return run(0) .. own end end
        local function by_tail_call(...) return only_running()(...) end
        local total = by_tail_call(1, 2)
        return total .. kept[1]() .. select(2, coroutine.resume(unstarted))";
    let sandbox = &mut Sandbox::default();
    let reply = run_within(sandbox, source.as_bytes(), usize::MAX, 96 << 20).0;
    assert_eq!(reply.unwrap(), "$17 120014893c3a1+b2+");
}

#[test]
fn a_jump_of_a_tables_length_is_paid_for() {
    let source = "local t = {} for i = 1, 10000 do t[i] = i end
        for i = 1, 9999 do t[i] = nil end t[10000] = ";
    let work = |last| {
        let source = format!("{source}{last}");
        run(&mut Sandbox::default(), source.as_bytes(), WORK_MAX).1
    };
    assert!(work("nil") > work("true") + 10_000);
}

#[test]
fn every_hostile_script_is_halted_and_leaves_nothing_behind() {
    let mut sandbox = Sandbox::default();
    for script in hostile_scripts() {
        let (outcome, _) = run(&mut sandbox, script.as_bytes(), WORK_MAX);
        assert!(outcome.is_err(), "{script} gave {outcome:?}");
        assert!(sandbox.footprint() <= 128 << 10, "{script}");
        assert_eq!(reply(&mut sandbox, "return ('a'):len()"), ":1");
    }
}

#[test]
fn scripts_that_once_differed_give_valkeys_answers() {
    let (mut sandbox, mut wrong) = (Sandbox::default(), Vec::new());
    #[rustfmt::skip]
    let cases = [
        ("local t, n = {1, 2, 3, a = 1, b = 2}, 0 table.foreach(t, function(k) t[k] = nil n = n + 1 end) return n", ":5"),
        ("return #redis.call('holes')", ":3"),
        ("return cjson.encode_invalid_numbers('null') .. cjson.encode({1 / 0})", "$10 null[null]"),
        ("return string.format('%.0f', tonumber('20000000000001F', 16))", "$18 144115188075855904"),
        ("return string.format('%.0f', 0x20000000000001F)", "$18 144115188075855904"),
        ("return string.format('%.0f', tonumber(('z'):rep(20), 36))", "$20 18446744073709551616"),
        ("local function f(a, ...) return {arg.n, #arg, arg[1]} end return f(1, 2, nil, 4)", "*3 :3 :3 :2"),
        ("local function f(...) return (function() return arg.n end)() end return f()", ":0"),
        ("local arg = 1 local function f(...) return {type(arg), ...} end return f(7)", "*2 $3 nil :7"),
        ("local j = cjson.new() j.encode_number_precision(3) return j.encode(1234) .. cjson.encode(1234) .. j.new().encode(1234)", "$16 1.23e+0312341234"),
        ("local t, n = {1, 2, 3, a = 1, b = 2}, 0 for k, v in pairs(t) do n = n + 1 t[k] = nil if k == 3 then t[k] = v end end return n", ":5"),
        ("return {tonumber('+11', 2), tostring(tonumber('-0xff', 16)), tostring(tonumber('- 1', 2))}", "*3 :3 $18 1.844674407371e+19 $3 nil"),
        ("return {0x1p4, 4 * tonumber('0x1.8p-1'), tostring(tonumber('0x1p') or tonumber('0x.'))}", "*3 :16 :3 $3 nil"),
        ("return tonumber('0x1p-1074') .. tonumber('0x1p99999999999')", "$23 4.9406564584125e-324inf"),
        ("return {server.VALKEY_VERSION_NUM, cjson._NAME}", "*2 :590080 $5 cjson"),
        ("return {select(2, pcall(error, 'x'))}", "*1 $1 x"),
        ("return {select(2, pcall(function() error('x', 2) end))}", "*1 $1 x"),
        ("return {select(2, pcall(function() error('x', 3) end))}", "*1 $16 user_script:1: x"),
    ];
    for (script, expected) in cases {
        let found = reply(&mut sandbox, script);
        wrong.extend((found != expected).then_some((script, found)));
    }
    assert_eq!(wrong, []);
}

/// The sums are Valkey's, over all lists of up to ten items.
#[test]
fn a_list_with_nils_has_the_length_that_valkey_gives_it() {
    for (item, list, sum) in [
        ("1 or nil", "{unpack(t, 1, n)}", ":683697"),
        (
            "1 or 192",
            "cmsgpack.unpack(string.char(144 + n, unpack(t)))",
            ":622354",
        ),
    ] {
        let found = (1..=10)
            .flat_map(|n| (0..1 << n).map(move |m| (n, m)))
            .fold(
                (Sandbox::default(), ":0".to_owned()),
                |(mut sandbox, sum), (n, m)| {
                    let fill = format!(
                        "for i = 1, n do t[i] = bit.band({m}, 2 ^ (i - 1)) > 0 and {item} end"
                    );
                    let script = format!(
                        "local n, t = {n}, {{}} {fill} return ({} * 31 + #{list}) % 1000003",
                        &sum[1..]
                    );
                    let sum = reply(&mut sandbox, &script);
                    (sandbox, sum)
                },
            );
        assert_eq!(found.1, sum, "{list}");
    }
}

#[test]
fn no_script_can_change_what_the_next_one_sees() {
    let mut sandbox = Sandbox::default();
    for attempt in [
        "x = 1",
        "rawset(_G, 'x', 1)",
        "setmetatable(_G, nil)",
        "getmetatable(_G).__index = nil",
        "getmetatable('').__index = {}",
        "getmetatable('').__index.len = nil",
        "table.insert(redis, 1)",
        "setmetatable({}, {__newindex = math}).pi = 3",
    ] {
        let reply = reply(&mut sandbox, attempt);
        assert!(reply.contains("readonly table"), "{attempt} gave {reply}");
    }
    reply(
        &mut sandbox,
        "cjson.encode_max_depth(1) KEYS[2] = 'x' redis.setresp(3)",
    );
    assert_eq!(
        reply(&mut sandbox, "return {cjson.encode({{}}), #KEYS, false}"),
        "*3 $4 [{}] :1 $-1"
    );
}

#[test]
fn nothing_reaches_the_machine() {
    let mut sandbox = Sandbox::default();
    for name in [
        "io", "require", "package", "debug", "dofile", "loadfile", "print", "getfenv", "setfenv",
        "newproxy",
    ] {
        let reply = reply(&mut sandbox, &format!("return {name}"));
        assert!(reply.contains("nonexistent global"), "{name} gave {reply}");
    }
    assert_eq!(reply(&mut sandbox, "return next(os, 'clock')"), "$-1");
    assert_eq!(reply(&mut sandbox, "return (next(os))"), "$5 clock");
}

/// Each kind of nesting is taken to its limit, at the bottom of the deepest nesting of calls.
#[test]
fn the_deepest_script_fits_a_small_stack() {
    let script = "
        local cycle = {} cycle[1] = cycle
        local function descend()
            pcall(string.gsub, 'a', '.', descend)
            pcall(cjson.encode, cycle)
            pcall(cjson.decode, ('['):rep(2000))
            pcall(cmsgpack.unpack, ('\\145'):rep(2000))
            pcall(string.find, ('a'):rep(300), ('a?'):rep(300))
            loadstring('return ' .. ('function() return {'):rep(300))
        end
        descend()
        return 1";
    let thread = std::thread::Builder::new().stack_size(1 << 20);
    let reply = thread.spawn(|| run(&mut Sandbox::default(), script.as_bytes(), usize::MAX).0);
    assert_eq!(reply.unwrap().join().unwrap().unwrap(), ":1");
}

/// Swaps words among valid programs, so that many of the results still compile. A second run must
/// give the same reply for the same work.
#[test]
fn mutated_programs_never_panic_and_repeat_exactly() {
    let programs: Vec<_> = include_str!("programs.lua")
        .split("\n\n")
        .chain(hostile_scripts())
        .collect();
    let extremes = [
        "0", "-1", "2^31", "2^53", "-2^63", "1/0", "0/0", "nil", "''", "'%'", "{}", "...", "_G",
        "KEYS",
    ];
    let all_words: Vec<_> = programs.iter().flat_map(|program| words(program)).collect();
    let mut sandbox = std::panic::AssertUnwindSafe(Sandbox::default());
    let edits = bolero::check!().with_type::<(u16, [(u16, u16, u8); 3])>();
    edits.for_each(move |(program, edits)| {
        let mut program = words(programs[usize::from(*program) % programs.len()]);
        for &(at, with, how) in edits {
            let (at, with) = (usize::from(at) % program.len(), usize::from(with));
            let is_literal =
                program[at].starts_with(|first: char| first.is_ascii_digit() || first == '\'');
            let is_name = |word: &str| word.starts_with(char::is_alphabetic);
            let other = all_words[with % all_words.len()];
            match how % 8 {
                _ if is_literal => program[at] = extremes[with % extremes.len()],
                0 => program[at] = "",
                1 => program.insert(at, other),
                _ if is_name(program[at]) == is_name(other) && program[at] != " " => {
                    program[at] = other
                }
                _ => {}
            }
        }
        let source = program.concat();
        let first = run(&mut sandbox, source.as_bytes(), 1 << 20);
        assert_eq!(
            first,
            run(&mut sandbox, source.as_bytes(), 1 << 20),
            "{source}"
        );
    });
}

/// Calls every library function with every kind of argument.
#[test]
fn no_arguments_make_a_library_function_panic() {
    let call = "
        local values = {0, 1, -1, 3, 2^31, -2^63, 1e308, 0/0, '', 'a', '%1', '(.-)%f[a]', '%5.3d%c', '>i0I32c0s', '\\221\\255',
            '[1e', '\"\\\\ud800', {}, {1, nil, 'b'}, _G, true, cjson.null, tostring, function() return 1 end}
        local functions = {}
        for _, library in ipairs({_G, string, table, math, bit, struct, cjson, cmsgpack, coroutine, redis}) do
            for _, f in pairs(library) do functions[#functions + 1] = f end
        end
        local function pick(list, n) return list[n % #list + 1] end
        local args = {pick(values, B), pick(values, C), pick(values, D), pick(values, E)}
        return {pcall(pick(functions, A), unpack(args, 1, F % 5))}";
    let mut sandbox = std::panic::AssertUnwindSafe(Sandbox::default());
    bolero::check!()
        .with_type::<[u8; 6]>()
        .for_each(move |[a, b, c, d, e, f]| {
            let source = format!("local A, B, C, D, E, F = {a}, {b}, {c}, {d}, {e}, {f} {call}");
            let (outcome, _) = run(&mut sandbox, source.as_bytes(), 1 << 20);
            assert!(
                !outcome.is_ok_and(|reply| !reply.starts_with('*')),
                "{source}"
            );
        });
}

/// Cuts a program into names, numbers, simple strings and single characters.
fn words(mut text: &str) -> Vec<&str> {
    let mut words = Vec::new();
    while let Some(first) = text.chars().next() {
        let length = match first {
            '\'' => text[1..].find('\'').map_or(1, |end| end + 2),
            _ => text
                .find(|it: char| !it.is_alphanumeric())
                .unwrap_or(text.len())
                .max(1),
        };
        words.push(&text[..length]);
        text = &text[length..];
    }
    words
}
