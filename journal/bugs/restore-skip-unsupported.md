# `--skip-unsupported` could not skip most of what the manual lists

**State:** fixed.

**How it showed.** A hash with a field that expires, a module's key or a module's own data made a whole file unreadable. An element just under 1 MiB passed the check and stopped the load (`ops/restore_skip_unsupported`).

**The cause.** The reader did not know where such records end. The check left out a collection's byte for its type, and a member's score.

**The fix.** The reader passes over those records, in the forms of Redis 7.4 and of Valkey 9, and reports each. The check counts an element exactly as a node does.

**The tests.** `a_file_is_read_past_what_is_not_supported` in `scatterback-rdb`, and `whatever_passes_the_check_is_loaded` on real processes.

**The cost.** None.

**Attacked.** A file of Valkey 9.1 had a consumer group, a field that expires, a library of functions, a key in database 1 and a string of 2 MiB. Those five were skipped, and the other 528 keys were loaded. No file from a real module was tried. For what the check still passed, see [the values that stopped a restore](restore-own-values.md).
