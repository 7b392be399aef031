# A review of the commands that 0.4.0 adds

Notifications, `CLIENT TRACKING`, shared reads, users, quotas, `MONITOR`, `CLIENT UNBLOCK`, shared pops and the proxy's alarms were written at the same time.
A reviewer who wrote none of them read them at 58f62e08 and used them, above all where two meet.

## What was wrong

| what a user saw | cause | fix |
|---|---|---|
| `CLIENT KILL` of one worker cost **other** workers their jobs. With 20 workers in `BLPOP hi lo`, 170 kills of a 21st gave those 70 `-INDOUBT`. | The shared request ran inside the session that sent it, and was dropped with it. | caced6eb runs it in a task of its own. 298 kills then gave no error. A killed worker can still lose the job that it was being handed. |
| `CLIENT UNBLOCK` at a proxy was never answered if its worker got a job at that moment. | The flag was cleared without waking the asker. | caced6eb |
| A script that wrote 20,000 keys into a cache of 100 kB did not end, and later writes of its declared key timed out. An `MSET` of two large values across slots took 4 s. | Staged keys count towards the quota and cannot be evicted, so the request waited for its own end. | e67661df. They take 0.22 s and 0.02 s. |
| `a_worker_that_has_hung_up_during_an_outage_takes_no_later_job` failed once by itself, and in 13 of 200 runs under `strace`. The departed worker was sent `-LATE`. | An attempt could see the close before the reader did. | cf536a83 ends the wait alike in both cases. It then failed in none of 200. The test is unchanged. |

Each of the first three has a new test that fails without its fix. That of the cache spins for ever.

**Options for the cache.** Exempting staged writes from the limit would not help a request that has only read or locked the cache's keys, and would let it take the room that is kept for other keys.
So the search for victims now leaves a slot whose sample is held. After a whole round in vain, the cache gets 1 MiB of credit, or `-OOM` if the master is short of room. No test aims at that last case.

## What held

| trial | result |
|---|---|
| 73,000 random commands of 379 forms, at a node and a proxy, by a user with `~a:* %W~w:* %R~r:*`. They included the internal `CLIENT` subcommands, and were wrapped at random in `ONCE`, `ACROSS`, `INSLOTS` and scripts. Notifications, the feed, a cache and a slow log of everything were on. | No reply or push showed a marked name or value of another user. No such key changed, and nothing panicked. |
| 45,000 more by an admin | Nothing panicked. |
| Eight nodes, two kills and a pause of 3 s, with every client under a limited user, after the first three fixes | No client got an error. None of 133,884 reads of hot keys was stale. None of 7,298 hits in a tracked or a `BCAST` cache was a second out of date. Each of 7,552 jobs reached one of twelve workers once. All 2,058 keys that were protected inside a cache, written together with its keys, or renamed out of it were there, though that cache was never full. |
| A roll from 0.3.0 and a raise of the level, behind a new proxy | All 4,166 pipelines of writes, equal reads and pops across slots were right. |
| Sixty waiting pops of 900 kB each, which together exceed the limit on a reply | Each got its element. |
| A prefix beyond its plain quota | Pops, trims, `XACK`, `EXPIRE` and moves out of it work. `XREADGROUP` and `HEXPIRE` get `-OOM`, since they add data. |

Of 123 reproductions of earlier bugs, 120 behave and none fails, with 59821e6f. Three cannot set their scene, and neither can they with 6d0e8037: one waits for a rename to be half done, and two for an endless script to be stopped at once.

## Left open

`a_departed_client_that_has_turned_its_replies_on_again_is_not_stopped_without_a_word` failed once on a busy machine, with "no node got slow". It passed twelve plain runs, and none of 30 ended within 15 s with ten at once under `strace`.
The likely cause is its scripted nodes, which claim level 7 and give no clock, so that a close which is seen late makes the proxy refuse the write. Before real nodes, a proxy that was paused for 0.2 s carried out all of six such pipelines. The test is unchanged.

## What was read

At the proxy: the session, accounts, queues, blocking commands, shared reads, tracking, alarms, `MONITOR` and `SLOWLOG`. At a node: the checks of users, `CLIENT`, tracking, notifications, the sampler, quotas and eviction.
The feed, the parser of ACL rules and the reports of `LATENCY` were only exercised. `Log::skim` was not tried on damaged memory, and no program of 72ec694d was run.
