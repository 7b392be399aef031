# Tests of settings and of `WATCH`

6afcc741 changed these. An independent test of the change read them, and found the first two weaker. The last column has had no second reading.

| test | what had changed | now |
|---|---|---|
| `a_setting_undoes_a_later_one_only_if_its_client_is_still_there` | It replaced an expected failure about `disk-rate`, and tried only `slowlog-log-slower-than`. | It tries both. |
| `so_is_a_nameless_client_that_greets_as_go_redis_does` | It allowed 10 s of virtual time for each answer, also for `-MOVED`. | `-MOVED` must come at once, and `-TRYAGAIN` after the hold of 20 ms of virtual time. |
| `but_not_again_once_it_has_answered_that_with_unwatch` | It was new, and required [an answer that lost writes](../bugs/watch-after-info.md). | `ioredis_is_still_redirected_after_an_unwatch` requires `-MOVED` at once in both of its cases. |
