# Writes that take many records

**Each write is staged under its own key, beside the old version, and one last record decides.** Nothing is locked, and a new owner has nothing to do before it answers.

## The problem

A request's writes were one record, which must fit a segment. So `COPY` failed at 50,000 members. Once [jobs](jobs.md) could run for seconds, they could write hundreds of megabytes.
A log is saved in one order, so even a record of 8 MiB holds up all other writes for 80 ms at 100 MB/s.

## The options

Only the last was built. The others' figures are calculated.

| option | verdict |
|---|---|
| Records that span segments. | Every write would wait for 2.6 s behind a board of five million. |
| Copy each edited page under a new number, and switch the root. | It does nothing for a script that writes 100,000 keys. |
| A redo list: save the writes in hidden parts, list them as decided in a *slot header*, then apply them while their keys are locked. | This was the plan. See below. |
| **An intent under each key, with both versions, and a hidden decision.** | Chosen. |

The redo list fails on the freeze. A key that it has yet to reach looks like any other, so a new owner must read the slot header before it answers for *any* key, in every slot, whether or not there is a list.
A plain `SET` needs no directory today, and would have to wait for all of them. And one missing segment that might hold the header would make the whole slot `-UNAVAILABLE`. Its keys would also be unreadable while it is applied, which would have limited it to 32 MiB.

An intent is found by whoever needs to know of it. That reader then fetches one more key, the decision, which is the only cost to a recovery. The price is bytes: an edited entry is written three times (old and new, then new again) where a redo list writes it twice, and two of those come before the reply.
New collections, which are most of the large writes, pay none of that. They are written once, parents before children, so that the sweeper can free whatever a crash has left.

## What has to look through intents

| who | how |
|---|---|
| requests, also in a recovery | They read the decision like any key, and so also wait until it is saved. |
| `SCAN`, `KEYS`, `DBSIZE`, flushes | An observer in the log knows each commit's fate, and counts its keys before and after. |
| `CAPTURE` | It notes which commits were decided at its instant. |
| expiry | An intent has no deadline. Its versions do, and the one that counts expires when it is read or tidied. |
| `WATCH`, blocking pops | They are told at the decision, by a pass over the keys that are watched. |
| `-OOM` | Staging takes all the memory that the commit needs, and tidying only frees some. |
| `accept-loss` | A key that is found in an intent is withheld. Writing its version back plainly would give it a new number, with which it could vouch for a later transaction that was lost. |

A transaction across slots could use the same intents, with the decision in another slot.

## Evidence

- [The model](../testing/model/src/commits.rs) has 16,765 states, with two crashes, three attempts and a rival writer. It catches all seven planted flaws.
- `a_crash_after_any_record_leaves_the_request_whole_or_undone_and_no_garbage` cuts the log after each record of one request and its tidying.
- The simulator kills the master, or drains it, at 96 points of such a request. In 400 random seeds, 36 read an intent and 23 undid a commit.

## Commands on millions of items

With the limit on work lifted and nothing else changed, removing 500,000 of a million members had taken 4.5 s and 537 MB of arena, since each removal rewrote two paths.

- A batch of 16 or more changes now goes through each tree once, and writes each page once.
- A tree is filled leaf by leaf. It used to be cut from one leaf that held everything, with three more copies of all items.
- `COPY` copies pages under their own numbers, so it sorts and hashes nothing. For a sorted set that takes more memory than building it did, 980 MB against 760, since both trees are read.
- The sweeper frees a large collection as fast as the disks allow. At its old 25,000 entries a second, a board of five million would have taken 50 s, and a job makes one in a few.

A script's or a transaction's *separate* edits still leave their old versions in the arena. Not copying each leaf twice, nor keeping the key of each page that is read, took 300,000 `ZADD`s from 296 MB to under 190 MB.
Freeing the rest needs an arena for each command, which was not built.

## Measurements

Collections have five million members such as `player:123456`. Four nodes share one machine, with disks of 100 MB/s. Two other clients each send a `GET` or a `SET` to the same slot every millisecond. There were two runs.
Valkey 9 saved nothing, and ran on a busy machine, so its times are too high by an unknown share. Its other clients waited for the whole of each command.

| request | seconds | Valkey | more memory at the peak, MB | other reads' p99, ms | other writes' p99, ms |
|---|---|---|---|---|---|
| none | | | | 0.4, 0.5 | 0.8, 0.9 |
| `COPY` of a sorted set, which writes about 260 MB | 6.2, 7.8 | 2.8 | 978, 992 | 0.9, 0.9 | 12.6, 4.6 |
| `COPY` of a set | 2.0, 2.0 | 1.2 | 259, 182 | 3.2, 2.8 | 12.4, 3.9 |
| `COPY` of a list | 1.9, 1.2 | 0.1 | 166, 205 | 1.2, 0.7 | 11.6, 2.8 |
| `ZUNIONSTORE` of a sorted set with itself | 11.4, 11.5 | 20.7 | 1,114, 1,015 | 0.7, 0.8 | 11.4, 2.9 |
| `ZRANGE 0 -1 WITHSCORES` | 1.3, 2.0 | 1.1 | 507, 388 | 0.9, 1.4 | 1.1, 1.7 |
| `ZREMRANGEBYRANK` of 10,000 | 0.11, 0.13 | 0.25 | 8, 8 | 2.4, 2.9 | 2.3, 6.0 |
| `ZREMRANGEBYRANK` of 500,000 | 3.8, 3.6 | 0.2 | 329, 319 | 1.0, 0.9 | 12.3, 4.1 |
| `ZREMRANGEBYRANK` of 2,500,000 | 2.9, 2.5 | 0.8 | 279, 321 | 2.0, 0.8 | 11.3, 3.9 |
| `SPOP` of 500,000 | 3.3, 3.4 | 2.3 | 296, 272 | 1.6, 0.9 | 12.3, 4.5 |
| a script of 100,000 `SET`s | 0.34, 0.24 | 0.34 | 14, 19 | 2.0, 3.3 | 11.1, 4.3 |
| a script of 300,000 `ZADD`s | 2.0, 2.2 | 1.2 | 146, 183 | 0.7, 0.7 | 2.3, 2.9 |
| `SET` of 64 MiB | 1.0, 1.0 | 0.1 | 216, 209 | 2.5, 2.3 | 12.5, 5.6 |
| `GET` of 64 MiB, to its first byte | 0.17, 0.17 | 0.001 | 162, 162 | 1.2, 0.8 | 1.2, 1.6 |
| sweeping a deleted sorted set | | | | 2.3, 3.5 | 2.6, 3.6 |

The longest wait of any other request was 65 ms, during a union of 100 sets. Its cause was not found.

**The first run's writes waited 12 ms, although at most 192 kB were unsaved.** With no limit on the disks they did not. Heads may run 10 ms ahead of a backup's limit. When they then owed another job its turn, that job first waited out those 10 ms, and the heads waited behind it. It now has the heads' own head start.
Records also grew from 32 to 48 KiB, since backups write smaller ones twice. The second run has both changes. A try at telling them apart, on a busy machine, showed only noise.

## What is left

- A reply within `ONCE` is [saved in parts](jobs.md#other-decisions) of 16 MiB in all, so the proxy refuses a `GETDEL` of a longer string.
- A trim of a tenth of a sorted set takes 18 times as long as in Valkey. Its members lie in half of the leaves by name, and each of those is staged.
- Other reads wait up to 3 ms more at the p99, where the aim was 1 ms.
- A trim needs room for its intents. At the limit of memory it may overdraw by one segment, and a larger one gets `-OOM`.
