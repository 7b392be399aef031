# Five scripts gave other results than in Valkey

**State:** fixed.

**How it showed.** See the five scripts of `security/lua_differences`.

**Cause.** `table.foreach` went by positions, which shift when the visitor clears the end of the array. A nil in a RESP3
reply ended the array. `cjson.encode_invalid_numbers` took `'null'` for true. Numbers in other bases were rounded at
each digit. A variadic function had no `arg`.

**Fix.** `table.foreach` goes from key to key, as `next` does. Nils in a reply count toward its length, as in a
constructor. Lua leaves the length of a table with holes undefined, so with several nils Valkey may still give less.
`cjson` has the third mode. `tonumber` with a base reads 64 bits as `strtoul` does, and hexadecimal numerals are rounded
once. A function that does not use `...` gets `arg`.

**Test.** `scripts_that_once_differed_give_valkeys_answers` in [the sandbox's
tests](../../crates/lua/tests/sandbox/main.rs). The differential test runs four new programs on Valkey too.

**Cost.** None.

**Attacked.** Two dozen scripts ran on a real node: `arg` in closures, methods and coroutines, `table.foreach` over cleared tables, nils in long replies, and endless loops over long numerals. None crashed it,
and none took more than 90 ms of processor time in a build with assertions. Their answers were not compared with Valkey's.
