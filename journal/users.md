# Users and permissions

**Users that `ACL` makes are in the map. The users file stays, as rules of the same kind. Nodes check every request, and a proxy keeps only a copy of its own clients' rules.**

## The problem

There were three roles, and each allowed all keys, so two games could not share a cluster. One of Valkey's 86 tests of `ACL` passed.

## Where users go

| option | verdict |
|---|---|
| On each node, as in Valkey. | A restarted node would let in a deleted user, or refuse a new one. |
| Only in the users file. | No `ACL SETUSER`, and nothing makes the nodes agree. |
| Only in the map, with the file loaded into it. | Nodes with different files would undo each other, and nobody could log in to a node that has not joined. |
| **In the map, under the file.** | Chosen. It shares the revision and the protocol of [functions](functions.md). |

A node applies a change again until its map shows nothing left to change. `<password` fails the second time, and a selector would be added for ever. So a user keeps the hash of its last change, and equal selectors count as one.

## How a proxy checks

| option | verdict |
|---|---|
| The proxy checks, and its links may do everything. | A proxy runs on the application's machine, so its login would give one game the other's keys. |
| Only nodes check. | The proxy answers `PING`, `MULTI` and `CLIENT KILL` itself, and shares subscriptions. |
| The proxy gets all users with the map. | Any user may ask for the map, and would see the others' rules and hashes. |
| **Nodes check, and each link asks for its own user's rules.** | Chosen. The map carries only the revision. |

A copy may be old. If it allows too much, the node refuses. If it allows too little, the proxy asks again before it refuses, so a grant works at once at every proxy. A refusal thus costs two round trips.

The first guess was that the proxy passes a user's commands on as they are. It also sends `PING`, `MULTI`, `EXISTS`, `LLEN`, `LPOP`, `BLMOVE` and `XREVRANGE` in the user's name. Each is now allowed where it gives nothing beyond a command that the user has.
`EVAL` for `EVALSHA` would give more, so it is not.

## Why removing a password closes nothing

It would have been one rule for the file and the map. But Valkey's tests go on using a connection whose password is gone, and so would applications. A proxy therefore remembers a user's last four passwords, and opens links with one that still works.

## Valkey's tests

Through the proxy, 113 pass of the 118 that Valkey itself passes in the first blocks of `acl`, `acl-v2` and `auth`. The other blocks start servers with their own settings. The five need `DEBUG`, `MEMORY DOCTOR`, `MEMORY STATS`, `SWAPDB` or `MIGRATE`.

They found one wrong answer. A user who could do everything skipped the check, so a held request was first checked after the user had changed. `ACL SETUSER default -@all` then took effect and got `-NOPERM`.

## What it costs

A development build ran pipelines against one node, on a machine with a load of about 80. The figures are thousands of requests a second, in three rounds.

| | the default user | a user with `~g:* +@all -@admin` | the default user, with a quota |
|---|---|---|---|
| `GET` | 440, 436, 427 | 459, 392, 409 | |
| `SET` | 211, 236, 233 | 208, 218, 202 | 202, 214, 203 |

With neither in use, a profile gave the functions for users and quotas under 0.1%, apart from what is inlined. One `ACL SETUSER` through a proxy took 2.6 ms on six nodes.
