# The hunt for 0.7.0

**Summary.** Three independent tests of 88878fe3 found 19 new bugs in an hour, of which eight could undo a confirmed write or lose a job. Six more tests then attacked the fixes, and found 24 faults, most of them made by those fixes.
All ran on real processes, on a machine whose load was often three times its cores, so none judged a time. The findings are model-labelled, and their causes are mostly from reading. Each bug has its file in [bugs](bugs/README.md).

## Of 88878fe3

| part | finds | what held |
|---|---|---|
| The core, by a record against the promises, now also with TLS, RESP3, Unix sockets, hidden pauses, doubled packets and full memory | 6: TLS's close, abandoned flushes and changes of functions, resets, and two of slow links and clocks | 19 records with 802 faults. 724,383 requests fit one order, and none of 5.9 million reads was stale. |
| The Rust client, go-redis and Lettuce | 7: dropped and stranded pops, a proxy's stop, an idle client's clock, shared connections, and its runtime | 91 faults under the Rust client, and 239,000 writes of Lettuce |
| The operator's tools | 6, all after a plain `accept-loss` | 870,000 commands beside Valkey through 42 losses, and 79 snapshots through about 100 stops, drains and upgrades |

All 8,000 pairs of `torn_transactions` are refused because that segment is lost before a fourth node has its key directory. After 12 to 15 s, 951 to 1,781 are.

## Of the fixes

| fixes | finds | what held |
|---|---|---|
| Counts, crowds, shared messages and keys in doubt | 6 | 15,000 waits and 7,800 counting requests through faults |
| Dates by proof, and the Rust client | 3, one of them a [`WATCH` that lost writes](bugs/watch-after-info.md) | Both mixes of old and new proxies and nodes, and 28,000 pops through kills |
| `follow` | [6](bugs/left-by-the-new-follow.md) | The commands and rights of 0.6.0, and two followers through 9 kills and stalls |
| Dead logs | 2, on disks that clients had filled | 261 deaths and 5.8 million checked reads, with a roll |
| TLS's close, flushes and functions | 5 | Over 2,700 cases of abandoned writes under TLS |
| The two bounds, and the margin | 2, both in `TIME` | Eight records. None of 39,053 abandoned writes undid a newer one. In one record, 4 of 14,290 answers took over 30 s. |

The mends of these last finds were checked only with their finders' scripts, and had no further independent test.

## The checks of 7e039ca2

- The whole test run passed, with 3,160 tests, 2,000 seeds and a roll from 0.6.0 under load. What 0.6.0 had stored opened whole.
- Fourteen scenarios of the audit passed with seed 90117: 63 promises kept, none broken and 102 unchecked, in 11.6 million requests and 440 faults. The others were not run.
- **Its `power-cut-confirmed` still fails,** with seeds 71011, 71021 and 71023, three at once on six cores. All 15 illegal histories are of expiring keys. Those that we could place had a key served up to about 30 ms after its date, where it allows 5. We saw none early, but did not place them all.

## The tests of the work on speed

Five independent tests of about 25 minutes each tried the changes to reads, wills, freeing, messages, doors, `follow` and expiry. They found seven faults that the changes had made, and seven older ones.

| made by the changes | harm |
|---|---|
| A dead heir's copies stood in for its sources with no durable mark | Intact keys vanished after an accepted loss. |
| An `UNWATCH` at another node made ioredis pass for go-redis | A confirmed write was lost. |
| [A key was mended in parts](bugs/key-mended-in-parts.md), with two symptoms | Two kills of `follow` lost a list, and one ended the next run. |
| A pop with `COUNT` passed over a key that was not empty | A wrong answer, with no fault. |
| Four nodes kept no room for a lost disk | Copies stuck on filled disks, more often than before. |
| [A local cluster could not roll back](bugs/local-cluster-cannot-roll-back.md) | A node stayed down. |
| The advice to flush before `follow --replace` | It failed on default nodes, and could empty other slots. |

The mends of these had no independent test of their own. The changes to witnesses held, in 3.06 million checked reads under faults and about 950 hidden pauses. So did those to freeing, in 6.3 million reads across 355 verdicts.

Thirteen scenarios of the audit passed at f6ab3a01, before the last mends, with seed 81011: 60 promises kept, none broken and 105 unchecked, in 9.2 million requests and 402 faults. `power-cut-confirmed` is among them. Ten of them passed again at 962cf13e, after the mends, with seed 81031.

To find tests that fail by chance, we ran 839 of those that use real processes or sockets five times each, ten at once on eight cores. Only [one](bugs/reads-counted-late.md) ever failed.
After the changes we ran them about twice more, twelve at once and beside three builds. `lettuce_rides_out_failures` then failed both times, with waits of 2.2 and 2.5 s after a kill, against a limit of 2.
Its Java service made a fifth of its usual requests. On four cores of its own, it passed four times with waits of at most 0.7 s. On one shared core, the wait after a pause was 1.1 to 2.7 s before the changes and 1.1 to 2.0 after. We lost that comparison's figures for the kill.

## Leads that nobody has followed

- After a restart of everything, a proxy's `CONFIG SET` once said OK while one node lacked the value.
- A shortened chain of sources keeps `awaits_copies`, so a failback might put off copies while nothing is served. That needs 64 sources.
- Seed 759 of efa432f8 and 61f911c3 got `-OOM` for 100 s on small disks. It passes since the changes to the reserve, which may only have dealt it anew.
- The benchmark's test `witness_names_the_master_...` hung once for seven minutes, at a load of 100.
- Under repeated stalls of 8 ms, a client that never pauses got up to 3,238 refusals, where it had got 1,101.
- On starved cores, the record's `full` mix has requests that wait over 30 s, mostly behind requests across slots.
- One go-redis pipeline ran twice through a proxy, which may have been the library's resend. One direct scan of it missed 7 of 300 keys.
- A node that is stopped while another is cleanly away often takes 45 s to exit.
- Two `restore`s that are killed together leave staging keys, which get into snapshots.
- The watermark of dates takes the larger of two margins, where hidden lags in a row should add up.
- A repeat across slots is not judged from the time of its refusal, so it pays the margin again.
- `SUBSCRIBE`, `SET` and `close_notify` at a proxy dropped the write in two runs, and in none of 120 further ones.
- A returning node's slots were put off while segments stayed at two copies for 85 s on filled disks.
- A process that a test has stopped gets `SIGHUP` when the shell's command ends, which probably explains the node that once exited without a word.
- Not tried: a keeper of several GB, real steps of the clock under the new dates, and flushes during moves or over slow links.

## What the way of working cost

Eight changes were built side by side on one machine, and a full test run beside them stopped all landings for half an hour. Each change then passed only its own part of the tests.
The first run of all together failed five tests, none of which any one author had run on the merged code.
