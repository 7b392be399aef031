# Trying to break the feed, mirrors and archives

The authors of [the feed](feed.md) and of [mirrors and archives](mirrors-and-archives.md) had listed what they had not tried. We tried that, as a user would, on real processes: four or five nodes, a proxy, and Valkey 9 or a second cluster as the target.
A separate script read every key and deadline on both sides. The machine was overloaded, and each scenario ran once unless we say otherwise, so this shows no rare race.

## What broke

| what a user saw | cause | now |
|---|---|---|
| After `accept-loss`, `restore --at` overwrote the chosen keys, and then failed with "run the same command to go on", which could never succeed. It refused `--torn`. So an archive did not serve in the one case for which it is needed most. 3 of 3 forms of the command. | It lists the cluster's keys in order to delete the newer ones, and a slot with a scar refuses scans. | It tries a scan of each slot before it writes. `--at` with `--torn` loads only the refused keys, and deletes none. |
| After `accept-loss`, neither `archive` nor `mirror` started again, even with the `--copy-again` that their own message asked for. 4 of 4 starts. | Both first read a position key, to see whether the source is itself a copy. After the loss of a log's end, even a key that has never existed gets `-TORN`. | A refused position key counts as absent. |
| A reader stored its cursor, and the cluster was made anew. `FEEDREAD` took the cursor, and gave 39 of the new cluster's 40 changes, with no error. 2 of 2. | Every cluster counts its runs and changes from the same start. The only check was that the number had been reached. | A position begins with 32 bits of the cluster's id. |
| `mirror --promote` at a Valkey that had never been a copy said that the copy was ready. It also took 127,000 years from a key's far deadline. `follow --promote` shares the code. | It claimed all slots without looking. | With no position in any slot, it says so and writes nothing. It still exits with 0, since a repeated promotion looks the same. |
| An archive whose first file was missing, empty or foreign did not name it, and offered as the last good second the very one that it had refused. 4 of 4. | Frames' serial numbers show only a hole between two files. The hint counted slots that had changes and no copy. | The file is named, and only slots with a copy give a hint. |
| `restore` refused an archiver's own folder, which the manual tells users to give. | It looked only for folders within. | It takes both. |
| Of two joined lists of keys, the second one's first key "did not exist then". | Only the file's first byte order mark was dropped. | Any line's is. |

We weighed letting a plain `restore --at` pass over the slots that refuse scans. It would then leave newer keys in silence, which breaks its one promise, so it refuses instead.

**Still open:** a mirror or an archiver that is *running* while its cluster is made anew keeps its copy, and its lag grows, but it does not exit. The mirror named the cause after 120 s, and the archiver had not after 135 s. One that is started then stops at once.

## What held

| scenario | result |
|---|---|
| 16 clients traded on one hot key across three slots, through five kills of a master and one of all processes. | The feed had each of 13,190 acknowledged trades once. The mirror was equal. 13 of 13 restored times held only whole trades. |
| 42 commands, many on collections of 30,000 elements or across slots, a script of 40,000 calls and an `MSET` of 5,000 keys, beside hot trades | All 5,046 keys were equal in the mirror, and after a flush and a restore. 6 of 6 times held whole trades. |
| All processes were down for 50 s. | Both tools went on by themselves. |
| `FEED OFF`, a write and `FEED ON` in one pipeline | Both tools stopped, also when started again, and went on with `--copy-again`. The time in between was refused, and an earlier one restored. |
| Both tools were paused while 10 MB passed through a feed of 5 MB. | Both warned and copied the slot again. The gap was refused with the seconds on both sides, and the mirror's 501 keys were equal. |
| The disks of all five nodes were lost, and that was accepted. | Both tools stopped, and the mirror kept its keys. 2 of 2. |
| A cluster rolled from 0.5.0, with large collections from then | Both tools failed before the roll, and named the feature level after it. Once that was raised, the mirror and a restore were equal. |
| The source was filled until `-OOM`. | The comparison of 1,279 keys passed, and a restore succeeded. |
| The archive's disk filled, and so did the target's `maxmemory`. | The archiver exited with the cause, and the mirror waited. With room again, the mirror was equal, and 10 of 10 times were exact. |
| TLS, the three roles and five ACL users, with a password file that had a byte order mark and CRLF | Each worked, or failed and named the missing right. A user that was turned off left its archiver warning and lagging. |
| 13 notations of a time | Five were taken as the same instant. Six in other forms, such as `UTC` or Unix seconds, and two outside the archive were refused. |
| Eight lists of keys, and the standard input | A byte order mark and CRLF changed nothing, and UTF-16 with its mark was named. Quotes, a trailing space and Latin-1 were reported as keys that did not exist. |
| Each of three files missing, halved, empty, foreign, or cut after its start | All 15 were refused. A last file that is missing or has no frame looks like the archive's end. |
| The example of `docs/feed.md`, with redis-py | It printed the change. |

We did not try `accept-loss --serve-older`, a loss of only a part of a log, a loss at the target, or `--keep` over days.
