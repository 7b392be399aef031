# `CONFIG SET disk-rate` read only the start of its value

**State:** fixed in 0.7.0.

**Found by** an independent test of an unreleased tree, bbd2ed73, from which the fix is taken.

**How it showed.** Whatever came after 128 bytes was ignored, so a wrong value could pass for a right one.

**The cause.** The parser got the excerpt that is meant for error texts. **The fix** gives it the whole argument, and costs nothing.

**The test** is that of `disk-rate` in `crates/port/tests/port/maps.rs`.
