# Users and permissions

**The store keeps users beside the functions, and only nodes enforce them. A revocation is answered when no node that could still serve lacks it. The users file stays above all of that.**

## The problem

Three roles each allowed all keys, so a cache's user could delete the shop's inventory. An earlier version (76535c61) had Valkey's rules, and passed 113 of its 118 tests. But the audit saw a revoked user read on: a master that was cut off with its jurors was declared dead, the change did not wait for it, and it rightly went on serving.

## Who enforces

| option | verdict |
|---|---|
| The proxy checks, and its links may do everything. | A proxy runs on the application's machine, so its login would give one team the other's keys. A revocation would also have to wait for every proxy, and nobody has a list of them. |
| The proxy checks, and sends the revision by which it did. The master refuses an old one. | Exact, but every change of a function would fail all requests in flight, and the links would still be too strong. |
| **Links log in as the client's user, and the node checks.** | Chosen. Links were by user already. The proxy's copy of the rules decides only harmless commands. |

So the proof for keys is that of [functions](functions.md): whoever answers for a slot has the revision. [The model](../testing/model/src/users.rs) has that, and five further ways to honour an old right. Each is a planted flaw there.

| flaw | what closes it |
|---|---|
| A held request keeps its verdict, and its dead node joins again. | Every run of a request is checked. A job or a trade has state from earlier runs, so its connection is closed. |
| A port thread keeps the rights that it was handed. | A handout names its revision, and the turn's permit names the map's. |
| A command without keys, or a login, at a node that is dead without knowing it. | It needs the proof that `FCALL` without keys needs. That is one round to the jurors. |
| The proxy answers `CLIENT KILL`, `INFO` or `SUBSCRIBE` by its copy. | It asks a node first, with `ACL PERMIT`. |
| A living node has the revocation but not the later death, and sends a message to the dead node's subscriber. | A change also waits until all living nodes have a map with the same dead. This was missing for the whole first design, and came from asking what a subscriber does that a reader does not: it sends no request. |

For the same reason, every publisher needs the proof once any user has rules, even an admin.

One more is outside the model. A held `ACL SETUSER` is proposed again for each new revision, so a deleted admin's request could make a new admin. Each proposal is now checked by the rules of the revision that it is for.

## Locking out

The earlier proxy could run without a login after `ACL SETUSER default off`, by borrowing a client's. It then had no map while it had no clients.

| option | verdict |
|---|---|
| Allow it, as Valkey does. | One command stops every proxy and tool. A node that restarts would also let `default` in until it had a map. |
| Refuse a change that leaves no admin. | The proxies would still be locked out. |
| **`default` without a file, and the file's admins, cannot be changed. The file's other users can only be narrowed.** | Chosen. What a proxy needs for itself is outside the rules. It costs two of Valkey's tests. |

A cut-off node cannot know that a user of the file has got its first rules. To close that gap, all commands without keys would need the proof in every cluster that has a file, and `INFO` would fail just where an operator needs it. The gap is documented instead.

## Removing a password closes its connections

In Valkey they stay, so a leaked password needs `CLIENT KILL` too, and here that would be at every node and proxy. A proxy also opens new links with its client's password at any time, and the earlier one remembered four passwords for each user to get round that.
Now the file and the store have one rule: a connection lasts as long as its login would be accepted. One of Valkey's tests removes its own password, and the next three go on with that connection.

## Left out

`ONCE` names are not by user. Putting the user into the name would change it when a user of the file gets rules, and a retry would then run twice.

## Checks

Through the proxy, 103 pass of the 118 tests in the first blocks of Valkey's `acl` and `acl-v2`. Six fail by the two choices above. Five need commands that we lack, such as `DEBUG`. Four look at details of the log, of the statistics, or of how a connection is closed.
They found one bug: a proxy heard of a lost channel only with the link's next reply, since the notice was written behind the port's back.

`ACL DRYRUN` was compared with Valkey 9.1 for every command that both have, under 16 combinations of rights to two keys. We allow nothing that Valkey refuses, apart from two malformed commands that then fail. We ask more for `XREADGROUP`, `XCLAIM`, `XAUTOCLAIM`, `HGETEX` and `SET IFEQ`, which both show and change data, and for the commands on all keys.

Seven nodes and two proxies ran for 200 s, while one user lost and regained its keys, commands, password or existence 344 times. Processes were paused 47 times and killed 15 times. Of 67,285 requests that succeeded and 16,898 messages, none was both sent and answered while its right was revoked. Every counter ended between its confirmed increments and those plus the ones in doubt. Only the simulator cut the network.

## What it costs

These are instructions on the serving thread, by `scatterback-paths`. The baseline is older than this work by 28 other commits to those crates, so the second column is an upper bound.

| | baseline | no users | a user with `~* +@all -@admin -@dangerous` |
|---|---|---|---|
| `GET` | 5,325 | 5,368 | 6,019 |
| `SET` | 11,737 | 11,835 | 12,502 |
| `SET` within `ONCE` | 20,129 | 20,292 | 21,233 |
| mean of 17 cases | 1 | 1.004 | 1.051 |

The proxy's check and the further round for `PUBLISH` were not measured.
