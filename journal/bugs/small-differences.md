# Small silent differences from Valkey

**State:** fixed, but for one count

**Found by** two independent comparisons with Valkey 9.1, with the scripts `lua_libraries` and `types/small_differences`, and by a reading of the journal (K29, K30).

| how it showed | cause | fix |
|---|---|---|
| A setting of `cjson.new()` changed `cjson`. | It returned the library itself. | Each copy has its own settings. |
| `pairs` skipped keys after the array's last was cleared and set again. | The array shrank, and the key came back behind all others. | The array keeps its size, and the length is kept beside it. |
| `tonumber('+11', 2)` and `tonumber('0x1p4')` were nil. | Signs, and hexadecimal fractions and exponents, were not read. | They are read as in C. |
| `server.VALKEY_VERSION` and others were nil. | They were missing. | They are there. |
| `pcall(error, 'x')` named a line, and levels above 1 named the wrong one. | Library functions did not count as levels. | They count, and have no position. |
| A reply or a constructor that ends in nil had another length. | We took the last item that is not nil. | We bisect, as Lua does. |
| So had a MessagePack array with nils. | Valkey assigns its items one by one, and the length then depends on when the table grew. | [`holes.rs`](../../crates/lua/src/holes.rs) works that out. |

We guessed that replies were built like MessagePack arrays. A sum of the lengths of all 2,046 lists of up to ten items showed that Valkey builds them like constructors. Both sums now match.
A table into which a script itself assigns holes may still have another length than in Valkey, which Lua allows.

**Cost.** A traversal passes over the cleared end of an array, as in Lua.

**Tests.** `scripts_that_once_differed_give_valkeys_answers` and `a_list_with_nils_has_the_length_that_valkey_gives_it`, in the sandbox's tests.

## What is open

Closed clients are counted for some turns after a mass hang-up (`limit_subscribers_are_counted_for_some_turns_after_many_have_closed`). No fix was built for that.
The [count of patterns](publish-counts-patterns.md) and the [times of restored consumers](restored-consumers.md) were fixed later.

The order of a geo search without `ASC` or `DESC` stays as it is. Valkey promises none either.

**A jump of a table's length was not metered.** An independent test of that fix for Lua, `lua_unmetered`, found that one assignment could walk over a whole array for the price of one item. A loop of those held `PING` for up to 88 ms.
Each further item now costs a step. The test is `a_jump_of_a_tables_length_is_paid_for`.
