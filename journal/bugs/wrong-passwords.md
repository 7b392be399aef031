# Wrong passwords were neither slowed nor logged

**State:** fixed, except for a user who poses as a proxy. This is K45, and part of W28. Files are still not encrypted, and hashes are still SHA-256.

**Who found it.** The manual admitted it. One connection to a node of ef12d6f9 tried 55,209 passwords in 2 s, and the log had no line. It now tries 18.

**Fix.** [`Guesses`](../../crates/commands/src/guesses.rs) counts and logs them by address. After ten, each login from there waits 250 ms for its answer, right or wrong, at nodes and at the web page. A proxy logs its client's address, and its clients wait at the node.
A held login whose client has hung up is refused, or all writes would wait behind it.

| design | verdict |
|---|---|
| Delay only the error | A guesser hangs up after a millisecond without an answer. |
| So many checks a second for each address | It alone bounds the rate, but one application with an old password would lock out all others on its machine. |
| A slow hash | A stranger could stall the serving thread with it. |
| A fixed wait for every login from that address | Chosen. A connection gets four guesses a second, and nobody is locked out. |

**Cost.** Right passwords wait too, at a guesser's address or proxy.

**What is left.** Many connections guess side by side. A proxy checks all its clients on one link, so the logins on a link with `CLIENT NO-HOLD ON` wait together. Otherwise a thousand guessers would hold up its others for minutes. Any user can send that command, and to prevent it would take a new kind of user.

**Tests.** [guesses.rs](../../crates/port/tests/port/guesses.rs), with `known_bug_a_user_who_poses_as_a_proxy_has_many_guesses_checked_at_once`.

**Attacked.** An independent test found three bugs in the wait, of which the first locked users out.

| script | cause | now |
|---|---|---|
| `right_password_refused` | A held login ran again whenever the log advanced or input came, and each run counted toward the 16 requests of a stranger. Our tests had an idle node. | It counts once. |
| `pipelined_login_closed` | The writes behind waiting logins filled the strangers' 32 MiB. | The password is checked at once, and only the answer waits. With a right one, a connection is no stranger. |
| `seats` | At a full proxy, each client was pushed out during its wait, and its retry pushed out the next. | One whose login is under way gives way only to a smaller crowd. |

The tests are `a_right_login_that_waits_counts_once_and_need_not_make_room` and `a_caller_whose_login_is_under_way_gives_way_only_to_a_smaller_crowd`.
A second test's `seats_two_networks` showed that two crowds could each be the smaller, one by network and one by address. Now only one of those counts (`equal_networks_are_equal_however_many_addresses_they_have`).

**The wait is now 100 ms.** An independent test of the clients, `neighbour_locks_out`, showed that 250 ms did lock users out: it is the timeout that the manual gives direct clients. A connection now gets ten guesses a second. The test is `a_guessers_neighbour_logs_in_well_within_the_manuals_timeout`.
