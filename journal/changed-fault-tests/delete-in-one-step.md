# A test of the proxy counted attempts

`a_proxy_that_has_not_heard_of_the_new_level_deletes_in_one_step` failed once on a busy machine, because the node saw the whole `DEL` twice. We did not find out why, and 48 more runs under load passed. A stamp that has run out would do it.

A proxy may repeat any write within `ONCE`. Our first replacement only demanded that the whole `DEL` be sent, and an independent review found that looser. Now every write from the first whole `DEL` on must be that `DEL` under the same sender and number, so it runs once and no part follows it. Its reply must still be 2, which shows that no part had deleted a key before.

A second review accepted that, and asked that no such `DEL` may be sent outside `ONCE` either. The test now checks it.
