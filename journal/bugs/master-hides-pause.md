# After a master's hidden pause, an abandoned write replaces a direct one

**State:** open. It is fixed where the master alone hides the pause, and the write has one slot. The rows are K7 and W9.

**Who found it.** The simulator, before release 0.2.0. Half was fixed then, and the rest became an exception in the manual.

**How it showed.** A proxy's write was on its way when the master's machine stood still. Its client gave up, and wrote the key directly. The master woke, ran the newer write, and then the older.

**The cause.** By the master's clock, the older write's stamp had not expired. Only a later stamp could show it the pause, and a direct write has none.

**The fix** has three parts.

- The master compares its clock with those in its jurors' answers, and takes each pause that they show off all stamps.
- The older write may come before those answers. So a proxy's write is confirmed first if it meets a write to its key that no juror has answered yet, while direct clients are writing.
- A proxy's links to one node [share their readings](proxy-hides-pause.md), so a new link shows the pause as an old one does.

**What we decided against.** W9 proposes stamps that need no clock: the last reading that the proxy has heard. Every write would then be looked up in the ring, and nearly every write to a key that two proxies share would be late twice. We did not build or measure that. It is the fix that is left to try.

**The cost** is a round trip for such a write, and a look-up for each of a proxy's writes while direct ones are under way. A cluster that is written only through proxies pays nothing.

**What is left.** Nothing shows a pause that the backups share, or one that is under a fifth of the time between two answers. A trade's participants do not wait for the answers, nor does a write that meets one from a proxy that is newer than the pause.

**The tests.** `a_masters_hidden_pause_lets_no_write_on_its_way_replace_a_direct_one` failed before the fix, and has the mutant `StampOutlivesPause`. `known_bug_it_does_if_the_masters_backups_hide_the_pause_too` shows what is left.
