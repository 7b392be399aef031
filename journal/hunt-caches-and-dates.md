# A hunt in caches, the dates of fields, and confirmed expiries

**Summary.** A tester who wrote none of [tracking](caches.md), [the dates of fields](dates-of-fields.md) or [confirmed expiries](confirmed-expiries.md) read their code, and tried them on real processes.
Four cases left a cached copy stale for good, and are fixed. No stored value was wrong, and nothing expired early.

The builds were those of c7f568ff, and of 7c1571f8 with the fixes. Clusters had four or five nodes with port threads, proxies on two threads, and a failure timeout of 2 s, on a crowded machine.

## What broke

Reading suggested these cases, and none of the random loads has their triggers.

| what a client does | the cause | now |
|---|---|---|
| At a proxy, it logs in as another user, and sends `CLIENT TRACKING ON` again. | It went to that user's audience, and only the first knew of its copies. | A client that changes its audience is told to drop everything. |
| At a proxy with `BCAST`, it logs in as another user. | It stayed in the first user's audience. So it heard nothing of keys that only the second may see, and went on hearing the names of the first's. | It changes its audience as it logs in. |
| At a node with `NOLOOP`, one transaction or script writes a key and then reads it. | Keys are noted before a request runs, and its own write took the key out of the table unannounced. | A writer that is not told stays in the table, if its request has had keys noted. |
| At a node with `NOLOOP`, it reads a hash in which a field has just expired. 13 of 20 tries stayed stale. | The deletion counted as the client's own write. It hid the expiry, and ended the tracking of the key. | A request that has found something expired is told like anyone else. |

The tests are `a_cache_follows_its_connection_to_another_user`, `noloop_keeps_tracking_what_a_request_reads_after_writing_it` and `noloop_hides_no_expiry_that_the_clients_own_request_has_found`. Each failed without its fix.

Adding a prefix at a proxy changes the audience too, and could lose a message that was on its way to the old one. We did not see that happen, but the first fix covers it.
For `NOLOOP` we could have kept every untold writer in the table. But after `GET` and its own `SET`, Valkey forgets a client, and so do we.

A direct `BCAST` client that logs in as a user who may not see a key is no longer told of it, although it may still have a copy. The manual says so, and we left it.

## What held

| trial | count | result |
|---|---|---|
| 71 pairs of a read and a change: all types, large values, jobs, trades, flushes and expiries, for up to five kinds of cache | 339 cached copies | All were called back. |
| Six caches beside a writer, direct and through two proxies, once with TLS. Nodes were killed, restarted and paused 22 times. | 304,424 reads, 22,588 writes | No copy was stale 6 s after a write, in 171,357 looks. |
| More keys than a proxy's table holds, of which a third were then written | 600,000 keys | 560,595 stayed cached, and none was stale. |
| Expiries among 600,000 other keys: of keys and fields, set before tracking began, across a crash, and at full memory | 1,200 copies | All were called back within 50 ms. |
| Hashes, sets and sorted sets of up to 3,000 items, compared with a model. Segments had 1 MiB, and 15% of the batches were transactions across slots. There were 36 crashes, restarts and crashes of all nodes. | 1,552,444 writes, 54,856 whole reads | None was wrong. |
| Of those five runs, two filled the memory, one rolled from 0.5.0 and raised the level, and one had the feed and events on. Each ended with a crash of all nodes, a snapshot and a restore. | 540 keys, twice in each | None was wrong. In the run that counted them apart, no plain removal got `-OOM`. |
| Unread `HSET`s in a paused proxy, while another proxy wrote the same field or others, and the master or all nodes crashed or restarted | 1,000 in 25 rounds | The 500 with a rival were left out, and the other 500 ran. |
| Lifetimes of 2 to 435 ms, read in pipelines, transactions, trades and jobs, partly while jurors and masters were paused or killed 28 times | 1,824,854 looks | Nothing expired early or came back, and no `PTTL` was out of range. |

In one more round of unread writes the paused proxy was gone. It had got SIGHUP when the shell that started the run ended, which we could repeat without any load.

## Not tried

No clock was stepped, so the leap that confirmed expiries guard against has only its simulated scene. No link was cut, no disk damaged, and no node spoke TLS.
