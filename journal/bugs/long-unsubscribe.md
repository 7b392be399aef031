# `UNSUBSCRIBE` without names could garble its own replies

**State:** fixed.

**How it showed.** By reading, and then in a test. Of 4,300 channels of 4 kB, only 4,150 were confirmed, and the other confirmations were arrays that lacked two of their elements.

**Cause.** Strings beyond the 16 MiB of a reply are left out, because the request is then to be refused. Nothing refused this one, and all its confirmations count as one reply.

**Fix.** Confirmations are exempt from that limit. The limits on subscriptions and on a request bound them.

**Test.** `unsubscribing_from_all_confirms_each_name_beyond_the_limit_on_a_reply`.

**Cost.** None.

**Attacked.** On a real node, with 4,500 plain channels of 4 kB, where the test has sharded ones. Each was confirmed once and whole, and the next request got its own reply.
