# A source that becomes a copy

`known_bug_a_mirror_of_a_cluster_that_has_become_a_copy_gets_false_deadlines` waited for a key to pass through an unfinished
copy, which a mirror now refuses. `a_mirror_and_an_archive_stop_while_their_cluster_is_a_copy` replaces it, with the same
servers and key. It expects the refusal from running and restarted tools, and that the key has not arrived. After the inward
copy's `--finish` both must go on, and the promoted key must have its true deadline, as before.

`a_first_copy_lists_the_keys_of_a_lone_server_only_once` failed once with two calls of `SCAN`. Its server had 1,001 keys and a
step asks for 1,000, so one listing can take two calls. It now has 998 slots, and so 999 keys, and still allows only one call.

**A second model's verdict, from reading: both are as strict.** The first adds an archive, restarts and a lower limit for the lifetime. It no longer tries `--promote` before the inward copy is finished, but shows that the key is absent then. The second would still catch a second listing.
