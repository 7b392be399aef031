# Wrong passwords were neither slowed nor logged

**State:** fixed. This is K45, and part of W28. Files are still not encrypted, and hashes are still SHA-256.

**Who found it.** The manual admitted it. One connection to a node of ef12d6f9 tried 55,209 passwords in 2 s, and the log had no line. It now tries 18.

**Fix.** [`Guesses`](../../crates/spec/src/guesses.rs) counts and logs them by address. After ten, each login from there waits 250 ms for its answer, right or wrong, at nodes and at the web page. A proxy logs its client's address, and its clients wait at the node.
A held login whose client has hung up is refused, or all writes would wait behind it.

| design | verdict |
|---|---|
| Delay only the error | A guesser hangs up after a millisecond without an answer. |
| So many checks a second for each address | It alone bounds the rate, but one application with an old password would lock out all others on its machine. |
| A slow hash | A stranger could stall the serving thread with it. |
| A fixed wait for every login from that address | Chosen. A connection gets four guesses a second, and nobody is locked out. |

**Cost.** Right passwords wait too, at a guesser's address or proxy.

**A user who posed as a proxy** could still guess thousands a second. A proxy checks all its clients on one link, so the logins on a link with `CLIENT NO-HOLD ON` wait together, and any user can send that command.
Now all connections of one user share 100 checks a second, as soon as their address has given ten wrong passwords.

| design | verdict |
|---|---|
| Let each user check 100 a second, right or wrong. | The first plan. All proxies are one user, so it would throttle them when their clients reconnect. |
| Count only wrong ones, and queue what is beyond. | One application with an old password would put a thousand logins before each right one on its proxy's link. |
| Let right ones pass the queue. | Silence is then an answer, and nothing is limited. |
| **Refuse what is beyond, unchecked, unless that very login has been right from that user and address.** | Chosen. Nothing queues, and the proxy tries again by itself. A guesser learns only what it has sent rightly before. |

A proxy applies the same rule to its own clients, since to a node they are all one user. The price is that the first login of a user at a proxy, while others guess there, competes with them for a check.

On real processes, eight links of one user had 315 of 45,600 guesses checked in 3 s. At a proxy, 800 right logins at once took 0.19 s. Beside 100 clients that kept guessing, 300 right ones took 0.14 to 0.24 s, and another user's first took 1.0 s.

**What is left.** Connections that have not logged in guess side by side, ten times a second each. To bound that would let a stranger lock users out.

**Tests.** [guesses.rs](../../crates/port/tests/port/guesses.rs).

**Attacked.** An independent test found three bugs in the wait, of which the first locked users out.

| script | cause | now |
|---|---|---|
| `right_password_refused` | A held login ran again whenever the log advanced or input came, and each run counted toward the 16 requests of a stranger. Our tests had an idle node. | It counts once. |
| `pipelined_login_closed` | The writes behind waiting logins filled the strangers' 32 MiB. | The password is checked at once, and only the answer waits. With a right one, a connection is no stranger. |
| `seats` | At a full proxy, each client was pushed out during its wait, and its retry pushed out the next. | One whose login is under way gives way only to a smaller crowd. |

The tests are `a_right_login_that_waits_counts_once_and_need_not_make_room` and `a_caller_whose_login_is_under_way_gives_way_only_to_a_smaller_crowd`.
A second test's `seats_two_networks` showed that two crowds could each be the smaller, one by network and one by address. Now only one of those counts (`equal_networks_are_equal_however_many_addresses_they_have`).

**The wait is now 100 ms.** An independent test of the clients, `neighbour_locks_out`, showed that 250 ms did lock users out: it is the timeout that the manual gives direct clients. A connection now gets ten guesses a second. The test is `a_guessers_neighbour_logs_in_well_within_the_manuals_timeout`.
