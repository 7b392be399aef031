//! Scripts to compare: whole programs, scripts on the test's keys, and random library calls.

use super::script::{Command, pick};
use fastrand::Rng;

#[rustfmt::skip]
const ON_KEYS: &[&str] = &[
    "return redis.call('INCR', KEYS[1])",
    "return {redis.pcall('APPEND', KEYS[1], ARGV[2]), redis.pcall('GET', ARGV[1])}",
    "redis.call('SET', KEYS[1], ARGV[2]) return redis.call('HLEN', ARGV[1])",
    "if redis.call('GET', KEYS[1]) == ARGV[2] then return redis.call('DEL', KEYS[1]) end return 0",
    "return {pcall(redis.call, 'HINCRBY', KEYS[1], 'f0', ARGV[2])}",
    "redis.setresp(3) return {redis.pcall('HMGET', KEYS[1], 'f0', 'f1'), redis.call('TYPE', ARGV[1])}",
    "#!lua flags=no-writes\nreturn redis.call('DEL', KEYS[1])",
    "return {KEYS, ARGV}",
];

/// `$s` is a random string, `$p` a pattern, `$i` a small whole number, `$n` any number, `$f` and
/// `$d` formats for it, `$j` some JSON, and `$v` a value of any type.
#[rustfmt::skip]
const EXPRESSIONS: &[&str] = &[
    "string.find($s, $p, $i)", "string.find($s, $s, $i, true)", "string.match($s, $p)", "string.gsub($s, $p, '<%0%1>')",
    "string.gsub($s, $p, string.len, $i)", "string.gmatch($s, $p)()", "string.sub($s, $i, $i)", "string.byte($s, $i, $i)",
    "string.rep($s, $i)", "string.upper($v)", "string.format($f, $n)", "string.format($d, $i * 1000)",
    "string.format('%5s|%-5.2s|%q', $s, $s, $s)", "tostring($n)", "tonumber($s)", "tonumber($s, 16)", "$s < $s",
    "tostring($n % $n)", "tostring(math.fmod($n, $n))", "tostring(math.floor($n))", "tostring(math.max($n, $n))",
    "$v .. $v", "tostring($v + $v)", "$v <= $v", "$v == $v", "type($v and $v or $v)", "select($i, 1, 2, 3)",
    "unpack({1, 2, 3}, $i, $i)", "table.concat({1, 'b', 3}, $s, $i, $i)", "table.remove({1, 2, 3}, $i)",
    "bit.band($i, $n)", "bit.arshift($n, $i)", "bit.rol($n, $i)", "bit.tohex($n, $i)",
    "cjson.encode({$v, $n, $s})", "cjson.encode(cjson.decode($j))", "cmsgpack.pack($v, $n, {$s, $n})",
    "cmsgpack.unpack(cmsgpack.pack({$s, $i}, $s))", "struct.unpack('>hB', $s)", "struct.pack('<i3df', $i, $n, $n)",
];

pub fn programs() -> Vec<Command> {
    let programs = include_str!("../../../../lua/tests/sandbox/programs.lua").split("\n\n");
    programs
        .map(|text| vec!["EVAL".into(), text.into(), "0".into()])
        .collect()
}

pub fn on_keys(random: &mut Rng) -> String {
    pick(random, ON_KEYS)
}

pub fn expression(random: &mut Rng) -> String {
    if random.u8(..4) == 0 {
        return sums(random);
    }
    let template = pick(random, EXPRESSIONS);
    let mut parts = template.split('$');
    let mut text = parts.next().unwrap().to_owned();
    for part in parts {
        text += &operand(random, &part[..1]);
        text += &part[1..];
    }
    format!("return {{{text}}}")
}

/// Arithmetic on variables of every kind, whose operands and results the compiler keeps in registers.
fn sums(random: &mut Rng) -> String {
    let mut body = String::new();
    for _ in 0..random.usize(1..5) {
        let [x, y, z] = [(); 3].map(|()| term(random, 3));
        let name = pick(random, &["a", "b", "c", "t[1]"]);
        body += &match random.u8(..5) {
            0 => format!("{name}, b = {x} % 97, {y} % 89 "),
            1 => format!("if {x} <= {y} then {name} = {z} % 97 else b = a + 1 end "),
            2 => format!("do local d, e = {x}, 1 - i {name} = (d + e) % 97 end "),
            3 => format!("repeat local d = a a = d % 5 + 1 until {x} > -1e9 "),
            _ => format!("{name} = {x} % 97 "),
        };
    }
    format!(
        "local a, b, c, s, t = 1, 2, 3, '4', {{5}} local function f() return c end \
         for i = 1, 4 do {body} end return {{a, b, c, f(), t[1]}}"
    )
}

fn term(random: &mut Rng, depth: u8) -> String {
    if depth == 0 || random.u8(..3) == 0 {
        return pick(
            random,
            &["a", "b", "c", "i", "2", "7", "t[1]", "f()", "(s + 0)"],
        );
    }
    let [x, y, z] = [(); 3].map(|()| term(random, depth - 1));
    match random.u8(..6) {
        0 => format!("({x} < {y} and {z} or b)"),
        1 => format!("({x} or {y})"),
        _ => format!("({x} {} {y})", pick(random, &["+", "-", "*"])),
    }
}

#[rustfmt::skip]
fn operand(random: &mut Rng, kind: &str) -> String {
    const PATTERN_PARTS: &[&str] = &[
        "a", "b", ".", "%d", "%A", "%s", "[a-c]", "[^%d]", "[]a]", "*", "+", "-", "?", "(", ")", "(.)", "(a*)", "()", "^", "$",
        "%1", "%b()", "%f[%w]", "%", "[",
    ];
    const JSON_PARTS: &[&str] = &["[", "]", ",", "1", "-2.5", "true", "null", "{\"a\":", "}", "\"x\\\\n\"", " ", "[1,[]]"];
    let mut quoted = |parts: &[&str], most: usize| {
        format!("'{}'", (0..random.usize(..=most)).map(|_| pick(random, parts)).collect::<String>())
    };
    match kind {
        "s" => quoted(&["a", "b", "ab", "1", "20", " ", "(", ")", "\\n", "\""], 6),
        "p" => quoted(PATTERN_PARTS, 4),
        "j" => quoted(JSON_PARTS, 4),
        "i" => random.i8(-5..8).to_string(),
        "n" if random.bool() => format!("{:e}", (random.f64() - 0.5) * 10f64.powi(random.i32(-8..18))),
        "n" => pick(random, &["1", "-1", "255", "65536", "-129", "2.5", "1e14", "1e15", "2^31", "2^53", "1e100", "0.1"]),
        "f" => pick(random, &["'%f'", "'%.2f'", "'%g'", "'%.17g'", "'%10.3e'", "'%+G'", "'%-12.0f|'", "'%012.1f'", "'%s'", "'%y'"]),
        "d" => pick(random, &["'%d'", "'%5d'", "'%-7d|'", "'%07d'", "'%+.6d'", "'%x'", "'%#X'", "'%o'", "'%u%%'"]),
        _ => pick(random, &["nil", "true", "false", "3", "0.5", "'7'", "'x'", "({})", "({1})"]),
    }
}
