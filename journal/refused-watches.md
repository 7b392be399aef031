# A refused `WATCH`

**A node answers go-redis's `WATCH` with `-TRYAGAIN` where it would say `-MOVED`. For any client, a refused `WATCH` fails only a transaction that it could have guarded.**

## Success for a transaction that never ran

go-redis 9.24.1 overwrites the error of a redirected `WATCH` before its next attempt. If there is none, `Watch` returns nil. A node knows the library from `CLIENT SETINFO`.

Eight workers each ran `Watch` on keys of their own, and nothing else. Six nodes were paused in turn for 0.3 s, twelve times in 16 s. Each row is one run of about 14,000 transactions for each setting.

| the node says | false successes, the manual's settings | with the defaults | nils | errors |
|---|---|---|---|---|
| `-MOVED` (0.5.0) | 22 | 0 | 143 and 69 | 12 and 0 |
| `-READONLY` (debcea59) | 73 | 31 | 30 and 41 | 20 and 0 |
| `-TRYAGAIN` (62dc391e) | **0** | **0** | 36 and 29 | 75 and 2 |

`-READONLY` was a wrong guess. It makes the library read the map again, which looked like the better retry. But that branch overwrites the error in the same way.

**The cost.** Nothing that a node can say in `Watch` both keeps the error and renews the map. So a client with the defaults that sends nothing else gets errors for a moved slot until its map is 60 s old. Any other command for a moved slot ends that, and the manual's settings do within 0.2 s.
We considered `-MOVED` for slots that moved long ago. A node cannot tell which attempt is the last, and with `MaxRedirects: -1` each is.

**With `DisableIdentity`,** the library gives no name. But it greets with `hello` in lower case, and a nameless client that does so now gets the same answer.

| option | against |
|---|---|
| `-TRYAGAIN` for every nameless client, or for every `watch` in lower case | ioredis before 5.8 is both, and needs its `-MOVED` |
| answer `OK`, and fail the transaction | a library that then follows the `-MOVED` of its `MULTI` would run it unguarded |
| spare a client that goes on with `info`, as ioredis does | a connection of go-redis whose first use is `Info` would keep the bug |
| **the spelling of the greeting** | Chosen. ioredis 6 with `disableClientInfo` and no password greets in the same way, and so gets errors for a moved slot until it reads the map. We took that for safe, which it is not for version 5 (below). |

**go-redis 8** sends no greeting, and we first thought that it could not be told from ioredis 5. But that begins each connection with a bare `info`, as its check for readiness.
So a client without a name or a greeting that spells `watch` in lower case gets `-TRYAGAIN` too, unless it has begun so. The bug stays for a connection of go-redis 8 on which one of the first four commands is a bare `info`.
Version 8.11.5 cannot read our `CLUSTER SLOTS`, nor that of Redis 7, so it needs a `ClusterSlots` function. With one that was out of date and no redirects, 156 of 200 `Watch`es falsely succeeded at 0.5.0, and none now.
ioredis 5 with `enableReadyCheck: false` gets errors for a moved slot until it reads the map. We called that safe, but it [can lose a write](bugs/watch-after-info.md).

## The needless nil

A client may pipeline its transaction behind `WATCH`, so a refusal used to fail the connection's next `EXEC`. A pool gives that connection to its next user, who got nil.

| option | what stands against it |
|---|---|
| Forget the refusal once its reply has left. | A transaction that is still on the network then runs unguarded. |
| Forget it for libraries that wait for the reply. | It helps only those that we have read. We do it for go-redis, besides the next. |
| **Remember the keys.** | Chosen. |

A node's transaction must be in the slot of its watched keys. So a refused `WATCH` can have been meant only for one in its own slot, or without keys. It fails those, until the key is watched again. It also fails any that was sent before the refusal can have been seen.
