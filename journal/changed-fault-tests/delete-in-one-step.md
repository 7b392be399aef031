# A test of the proxy counted attempts

`a_proxy_that_has_not_heard_of_the_new_level_deletes_in_one_step` failed once on a busy machine, because the node saw the whole `DEL` twice. We did not find out why, and 48 more runs under load passed. A stamp that has run out would do it.

A proxy may repeat any write within `ONCE`. So the test now demands that the whole `DEL` is sent at least once. Its reply must still be 2, which shows that no part had deleted a key before.
