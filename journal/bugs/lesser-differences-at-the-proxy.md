# Lesser differences between the proxy and a node

**State:** fixed, except for the last

**Found by** an independent test of the proxy.

**`read_only_fcall`.** A read-only user could not call a function that only reads, unless it had the flag `no-writes`. The proxy sent `FCALL_RO`, so that nothing could write outside `ONCE` if the user was given more rights meanwhile.
Such a user's links now say `CLIENT ROLE READ-ONLY`, and from feature level 8 on the call goes as it is. The tests are `a_read_only_users_function_goes_as_it_is_on_a_link_that_cannot_write` and `a_connection_can_give_up_its_right_to_write`.

**`SCRIPT EXISTS` gave 1 for a script that did not compile**, since the proxy remembers an `EVAL`'s text before it sends it. `SCRIPT EXISTS` and `SCRIPT SHOW` now have a node compile that text first, which costs a round trip for each name.
Until one of them has, `EVALSHA` of it gives the compiler's error, and not `-NOSCRIPT`. The test is `a_script_that_did_not_compile_does_not_exist`.

**A write of exactly 131,072 arguments is too large**, since `ONCE` adds five. No fix has been tried.
