# Scores that are slow to print held a node for a second

**State:** fixed.

**How it showed.** `ZRANDMEMBER z -260000 WITHSCORES` on one member got its master declared dead
(`commands/poison_score_printing`, `security/hard_numbers`).

**Cause.** The standard library falls back on long arithmetic for about one double in 200, which takes up to 8 µs.
`ZRANDMEMBER` and `ZSCAN` did not charge for printing at all, and scripts' arguments and replies charged the price of an
easy number.

**Fix.** Scores are printed by `ryu`, which has no slow path. It breaks ties in the last digit otherwise, which is
corrected, so every text stays the same. The two commands charge for each score, and scripts pay the price of the number
that they print.

**Test.** `no_score_is_much_harder_to_print_than_another` and
`a_script_is_charged_for_printing_the_numbers_that_it_passes_on` in
[`prices.rs`](../../crates/port/tests/port/prices.rs). `the_digits_are_those_of_the_standard_library` compares
900,000 texts.

**Cost.** `ZRANDMEMBER` can return only about half as many members with scores, some 110,000.

**Attacked.** On real processes, with the slow score in `ZRANGE`, `ZSCAN`, `ZMSCORE`, `ZRANDMEMBER`, `ZUNION`, `ZPOPMAX` and `DUMP`, and in nine ways in which a script can print a number. The longest took 23 ms of processor time.
