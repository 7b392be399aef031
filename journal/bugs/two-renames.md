# Two `RENAME`s between slots lost the newer value, and both said `OK`

**State:** fixed.

**How it showed.** `safety/two_renames`: two clients each sent `SET staging` and `RENAME staging live`. With the master of `live` paused, it held the older value in 15 of 40 rounds.

**Cause.** The first copy was an unguarded `RESTORE ... REPLACE`, which could arrive after the other renaming had ended. [The earlier fix](rename-overwrites.md) guarded only second copies.

**Fix.** The new key is watched from before the old one is read, and every copy is made under that watch. A late copy fails, and the renaming begins again.

**Siblings.** A late `RENAMENX` brought back an old value if the newer one had been deleted meanwhile, and a second copy took a key that had changed and changed back for its own. The same watch stops both.
`LMOVE` takes its element in one step, so it has no copy that could go stale. `COPY`, `SMOVE` and the commands that store a result are refused across slots.

**Test.** `a_late_copy_of_a_renamed_key_undoes_no_later_renaming` in [moves.rs](../../crates/proxy/tests/proxy/moves.rs), which fails without the fix.

**Cost.** No more round trips, since both keys are watched at once, but a second private connection. A `RENAME` onto a key that others write without a break must try again, and may get `-UNAVAILABLE` at its timeout. A `RENAMENX` onto such a key answers 0.

**What would not do.** Checking the old key again after the copy comes too late, since the copy has then destroyed the only newer value.

**Attacks.** Three clients at two proxies each set and renamed one key, and the newest value stayed in 300 of 300 rounds. But 67 rounds had an `-INDOUBT`, and 21 with release 0.1.0. Three renamings in a ring never left no key.
Onto a key that four clients kept incrementing, a `RENAME` took 19 to 124 ms, and 2 to 4 ms before. None timed out, but quicker writers could bring that about.

**A move that a proxy of 0.1.0 settles.** By reading, it puts the element back and leaves the copy of the note in the transit list, which stays as a small stray key. The note cannot pass for an element, since the move is no longer expected by then.
