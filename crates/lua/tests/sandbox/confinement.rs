//! Which scripts are proved to use only their declared keys, and that those do.

use scatterback_lua::{Answer, Deadline, Invocation, Sandbox, Script, Server, is_confined};
use scatterback_spec::Command;

const CONFINED: &str = r#"
return redis.call('INCR', KEYS[1])
if redis.call("get", KEYS[1]) == ARGV[1] then return server.pcall("del", KEYS[1]) end return 0
local key, other, n = KEYS[1], KEYS[2], tonumber(ARGV[1]) redis.call('SET', key, n) return redis.call('RENAME', key, other)
local key = KEYS[1] local function count() return redis.call('ZCARD', key) end n = {count = count()}
for i = 1, #KEYS do redis.call('PEXPIRE', KEYS[i], ARGV[i] .. '0') end
for _, key in ipairs(KEYS) do redis.call('HSET', key, unpack(ARGV)) end
return redis.call('DEL', unpack(KEYS))
local now = redis.call('TIME') redis.call('MSET', KEYS[1], now[1], KEYS[2], 'x') return redis.error_reply('no')
local t = {} t.load, t.redis = 1, '_G' return redis.call('GET', KEYS[#KEYS]) -- loadstring(KEYS)
"#;

/// Each uses the key `x`, or publishes.
const STRAYING: &str = r#"
redis.call('GET', ARGV[1])
redis.call('GET', 'x')
redis.call('GET', KEYS[9] or 'x')
redis.call('GET', KEYS[1] and 'x')
redis.call('GET', KEYS[1]:sub(9) .. 'x')
redis.call('RENAME', KEYS[1], 'x')
redis.call('DEL', KEYS[1], unpack(ARGV))
redis.call('MSET', KEYS[1], unpack{1, 'x', 2})
redis.call('RENAME', KEYS[1], (function() return 'x' end)())
local function two() return 1, 'x', 2 end redis.call('MSET', KEYS[1], two'')
redis.call('ZUNIONSTORE', KEYS[1], 1, 'x')
redis.call('SORT', KEYS[1], 'STORE', 'x')
redis.call('PUBLISH', KEYS[1], 1)
redis.call(ARGV[2], KEYS[1], 'x')
redis.call('RENAME' .. '', KEYS[1], 'x')
KEYS[1] = 'x' redis.call('GET', KEYS[1])
local a a, KEYS[1], a = 1, 'x', 1 redis.call('GET', KEYS[1])
local t = {} KEYS[1], (t).a, t['b'] = 'x' redis.call('GET', KEYS[1])
local KEYS = ARGV redis.call('GET', KEYS[1])
local function f(KEYS) redis.call('GET', KEYS[1]) end f(ARGV)
local t = KEYS t[1] = 'x' redis.call('GET', KEYS[1])
table.insert(KEYS, 1, 'x') redis.call('GET', KEYS[1])
local _, t = ipairs(KEYS) t[1] = 'x' redis.call('GET', KEYS[1])
local t = {unpack = function(t) t[1] = 'x' end} t.unpack(KEYS) redis.call('GET', KEYS[1])
local function unpack() return 'x' end redis.call('GET', unpack(KEYS))
local ipairs = function() return pairs(ARGV) end for _, k in ipairs(KEYS) do redis.call('GET', k) end
local k = KEYS[1] k = 'x' redis.call('GET', k)
local k, n = KEYS[1] n, k = 1, 'x' redis.call('GET', k)
local k = KEYS[1] local t = {} k, t[1] = 'x' redis.call('GET', k)
local n, k = KEYS[1], 'x' redis.call('GET', k)
local k = KEYS[9] or 'x' redis.call('GET', k)
local k = KEYS[1] for _, k in pairs(ARGV) do redis.call('GET', k) end
local k = KEYS[1] local function f(a, k) redis.call('GET', k) end f(1, 'x')
local k = KEYS[1] local t = {f = function(k) redis.call('GET', k) end} t.f('x')
for k in ipairs(KEYS) do redis.call('GET', k) end
do local self = KEYS[1] end local t = {} function t:f() redis.call('GET', self) end t.f('x')
do local _VERSION = KEYS[1] end redis.call('GET', _VERSION)
redis.call('GET', KEYS[1]) local call = redis.call call('GET', 'x')
redis.call('GET', KEYS[1]) redis['call']('GET', 'x')
redis.call('GET', KEYS[1]) pcall(redis.call, 'GET', 'x')
redis.call('GET', KEYS[1]) _G.redis.call('GET', 'x')
redis.call('GET', KEYS[1]) loadstring("redis.call('GET', 'x')")()
"#;

const KEYS: [&[u8]; 2] = [b"a", b"b"];

#[derive(Default)]
struct Strays(bool);

impl Server for Strays {
    fn call(&mut self, words: &[&[u8]], _: bool, _: bool, _: usize) -> Option<Answer<'_>> {
        self.0 |= Command::find(words)
            .is_ok_and(|it| it.publishes() || it.keys_in(words).any(|key| !KEYS.contains(&key)));
        let reply = b"*1\r\n:1\r\n";
        Some(Answer { reply, work: 0 })
    }

    fn permits(&self, _: &[&[u8]]) -> Option<bool> {
        Some(true)
    }
}

/// None if it does not compile.
fn strays(sandbox: &mut Sandbox, source: &str) -> Option<bool> {
    let (work_max, deadline) = (1 << 20, Deadline::default());
    let script = Script::compile(source.as_bytes(), work_max, deadline)
        .0
        .ok()?;
    let invocation = Invocation {
        function: None,
        keys: &KEYS,
        args: &[b"x", b"RENAME"],
        resp3: false,
        seed: 1,
        bytes_max: 1 << 20,
        work_max,
        deadline,
    };
    let mut server = Strays::default();
    _ = sandbox.run(&script, invocation, &mut server, &mut Vec::new());
    Some(server.0)
}

#[test]
fn the_usual_ways_to_name_keys_are_proved() {
    for source in CONFINED.trim().lines() {
        assert!(is_confined(source.as_bytes()), "{source}");
        assert!(is_confined(format!("#!lua\n{source}").as_bytes()));
        assert_eq!(strays(&mut Sandbox::default(), source), Some(false));
    }
}

#[test]
fn no_script_is_proved_that_strays() {
    for source in STRAYING.trim().lines() {
        assert_eq!(
            strays(&mut Sandbox::default(), source),
            Some(true),
            "{source}"
        );
        assert!(!is_confined(source.as_bytes()), "{source}");
    }
}

/// Each is the start of one of those scripts and the end of another, or has lost a piece.
#[test]
fn nor_is_any_that_is_spliced_from_them() {
    let all = Vec::from_iter(CONFINED.trim().lines().chain(STRAYING.trim().lines()));
    let cuts = |source: &'static str| {
        let places = source.match_indices([' ', ',', '(', ')']);
        places.map(move |(at, _)| source.split_at(at))
    };
    let cuts = Vec::from_iter(all.into_iter().flat_map(cuts));
    let (mut sandbox, mut proved) = (Sandbox::default(), 0);
    for (start, _) in &cuts {
        for (_, end) in &cuts {
            let source = format!("{start}{end}");
            if is_confined(source.as_bytes())
                && let Some(strays) = strays(&mut sandbox, &source)
            {
                assert!(!strays, "{source}");
                proved += 1;
            }
        }
    }
    assert!(proved > 1000, "{proved}");
}
