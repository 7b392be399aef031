//! Functions. One library stays loaded, so that it is called again after each recovery.

use super::compare::Pair;

const KEPT: &str = "#!lua name=kept\nlocal step = 2
    server.register_function('add', function(keys) return server.call('INCRBY', keys[1], step) end)";
const OTHER: &str = "#!lua name=other\nredis.register_function{function_name = 'look', description = 'it looks',
    flags = {'no-writes'}, callback = function(keys, args) return {redis.pcall(args[1], keys[1]), args} end}";
const RIVAL: &str = "#!lua name=rival\nredis.register_function('add', function() end)";

#[rustfmt::skip]
pub const COMMANDS: &[&str] = &[
    "FCALL add 1 {t}sum", "FUNCTION LOAD REPLACE KEPT", "FCALL ADD 1 {t}sum", "FCALL_RO add 1 {t}sum", "FUNCTION LOAD OTHER",
    "FCALL_RO look 1 {t}sum GET more", "FCALL look 1 {t}sum INCR", "FCALL look 2 {t}sum", "FCALL look -1", "FCALL look x",
    "MULTI", "FCALL add 1 {t}sum", "FCALL none 0", "FCALL_RO look 1 {t}sum STRLEN", "EXEC",
    "FUNCTION LIST LIBRARYNAME o* WITHCODE", "FUNCTION LIST LIBRARYNAME kept", "FUNCTION LIST LIBRARYNAME", "FUNCTION LIST x",
    "FUNCTION STATS", "FUNCTION KILL", "FUNCTION LOAD RIVAL", "FUNCTION LOAD x RIVAL", "FUNCTION LOAD return", "FUNCTION FLUSH x",
    "FUNCTION RESTORE x", "FUNCTION RESTORE x x", "FUNCTION DELETE none", "FUNCTION DELETE other", "FCALL look 1 {t}sum GET",
];

pub fn compare(pair: &mut Pair) {
    let word = |word| match word {
        "KEPT" => KEPT,
        "OTHER" => OTHER,
        "RIVAL" => RIVAL,
        _ => word,
    };
    let command = |line: &&'static str| line.split(' ').map(word).map(String::from).collect();
    pair.compare(&Vec::from_iter(COMMANDS.iter().map(command)));
}
