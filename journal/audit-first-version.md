# The audit of the first version

[audit.md](audit.md) is the latest audit. This one also tried clocks, full disks and TLS, which that did not.

The promises were listed from the README, ARCHITECTURE.md and docs/, and checked without reading the source or using
the project's own checkers. **Last audited: e530daf**, in one run of eight minutes: **all 88 scenarios passed, and none of
12,935,321 answers was wrong.** All 653 planted faults were caught.

The run before, at 109db1a, failed two, although 9c362b3 had passed them by luck. After `accept-loss`, a large hash that had lost a piece
could not be read at all, which e530daf fixes. And `lender-link` could not set up its fault, since it probed too few keys. Another reader
confirmed that and made the new set-up stricter, and the author of the first change read theirs. The figures below are from the auditor's own run at 9c362b3, where 85 of 86
passed, and the other [was replaced](#checks-that-were-themselves-changed).

## How

A separate Go program, which is not in this repository, speaks raw RESP to clusters of 4 to 12 real nodes. It records
each request and reply while it kills, pauses, cuts off, fills and damages them. The machine was shared, and the disks were
in memory. A preloaded library moves each process's wall clock, counts its disk traffic, and keeps what it has synced, so that
power can be cut. Every scenario has the same load:

- 96 contended keys, also from clients that keep asking one node whatever the map says;
- 3,600 keys that are written, deleted and expired in pipelines, or left alone after loading;
- `WATCH` transfers, `ONCE` counters whose old requests are repeated, and large hashes written two fields at a time.

Every value is unique. Each key's history is searched for a linear order, in which a refused write has no place and
an unanswered one may. At the end every key is read. Some scenarios add *ledgers* (transactions whose sums must be 0, under
thirteen kinds of read), *reprieves* (an expiry cancelled at the last moment) and *floods* (deep pipelines, every byte compared).

**The checks can fail.** Each scenario plants faults in copies of its record, such as a stale read, a lost write or a
key that returns. All 639 were caught. The scenarios for most fixes below fail on a build without them. Those for
power, scrubbing, the freeze and cascades fail with `--durability memory`, the default `scrub-interval`, a `failure-timeout` of 3 s,
and a healthy master paused. The one for crashes in a partition, and those for `drain`, for coordinators that die during a move, for files cut under running backups,
and for jumping clocks while writes are taken, have never failed on any build.

## The promises

| | promise | how it was checked | result |
|---|---|---|---|
| 1 | OK means three backups on other machines | All nodes frozen just after an OK, and their files searched | held |
| 2 | Saved writes survive any two servers | A master and a head backup, or its heir; two whole machines. Disks wiped | held |
| 3 | Each key is linearizable | Every scenario | held |
| 4 | No reply shows an unsaved write | Ledgers under stalls, recoveries, moves and cleaning | held |
| 5 | A key with an unsaved write is read as it was | 60 such keys on three machines | held |
| 6 | Pipelines take effect and are answered in order | Floods, with kills, with and without TLS | held |
| 7 | Transactions and large hashes are all or nothing; `WATCH` guards | Sums, versions and pairs of fields | held, but not after `accept-loss` |
| 8 | Deleted and expired keys never return, and none expires early | Reprieves; cleaning with crashes; slots moving away and back | held |
| 9 | A master declared dead answers nothing | Nine ways to pause or cut it off; twelve partitions in which it is then lost | held |
| 10 | A crash freezes only the dead master's keys, for at most 2 s | Masters of 40 to 50 MB; a fault every 2 to 4 s for a minute, with 9 MB each | 390 and 735 ms; 563 at worst of 20 faults; not judged at any real size |
| 11 | An incomplete log is unavailable, until its backups return | Three head disks away, wiped or flipped | held |
| 12 | A file that is cut short is found out | 35 rounds of cuts and zeros on three disks, from the last byte of the last confirmed write to the whole file, in heads and journals | held |
| 13 | Old disks are found out, but for the last moments | Three disks or all, 0.5 to 4 s old; coordinators running, killed or just changed | held; the new bound of 1 s is not checked |
| 14 | A node with an old, empty or damaged disk catches up first | Two disks at a time, also under running backups | held |
| 15 | So does a member of etcd; two empty ones rejoin if the third missed nothing | Two wiped, also twice, or with the third paused, crashing or behind | held |
| 16 | Coordinators stop if the store has gone back | All three members given old disks | held |
| 17 | A kill, pause, cut or restart costs time, never a right answer | Random mixes; everything killed, and again while recovering | held |
| 18 | `-MOVED`, `-TRYAGAIN`, `-OOM` and `-UNAVAILABLE` have no effect | Every scenario, late replies included | held |
| 19 | `ONCE` runs once, repeats its reply, and keeps 512 | Lost replies, crashes and wrong clocks, but few with `@tenure` | held |
| 20 | With too few machines or full disks, writes are refused and reads go on | Five nodes down to two; disks of 24 MiB, shrunk or filled; then crashes | held |
| 21 | Keys expire meanwhile, for good, and not early | Clocks jumping, one node's or all coordinators' 90 s fast, one machine's a day fast; then crashes, with every clock a minute slow | held |
| 22 | Without coordinators or store, a crash stops only masters whose heads were there | Coordinators killed some milliseconds before, or paused; two members of etcd killed; during moves | held |
| 23 | A master that reaches too few loses its slots, or serves reads if most are like it; healthy ones keep theirs | 24 partial partitions of 4 to 8 nodes: halves, rings, a star, one-way and random | held; no healthy master was declared dead |
| 24 | An heir that runs out of memory hands its slots on | Filled by clients during a slow replay; then killed as well | held |
| 25 | A broken link stops no recovery and no move | Between backup and heir, giver and taker, heir and lender | held; a move that is under way waits 4 s |
| 26 | Moves lose nothing, and an added node fills | Drains and SIGTERM, with failures meanwhile | held |
| 27 | When `drain` returns the node is empty; `--cancel` ends it | Its folder listed; then wiped with two others | held |
| 28 | Growth gets `-OOM` while two masters still fit | Filled, two killed, all read, then deleted | held |
| 29 | `accept-loss` brings the slots back; `status` exits with 3 until then | After three wiped disks, and three old ones | held |
| 30 | A request beyond a limit has no effect | Oversized values, keys and requests | held |
| 31 | Held means synced | Ten power cuts, of all nodes or four. Unsynced bytes are lost, or half their sectors; names in folders never are | held |
| 32 | Safety rests on no wall clock | Every clock jumping by up to 1.5 s, or 400 days, during pauses, cuts and crashes | held |
| 33 | The disk limit | 6 MB/s, saturated, with a recovery | 5.97 MB/s at most, over 3 s |
| 34 | Garbage on disk stays near a fifth | Overwrites, a crash and deletes, on disks that keep up | held |
| 35 | Scrubbing repairs rot | Every disk rotted in turn, 2.5 intervals apart; then all nodes killed | held |
| 36 | One copy in memory, balanced within about 4%; a returning node gets its own slots | 240 MB, a node added, and one killed | 1.30 bytes for each; 3.9%; all 2,360 |
| 37 | Recent keys come back first | 40 MB on busy disks of 4 MB/s | 1.4 s, and the oldest 13.4 |
| 38 | Certificates, roles and secrets | Eight certificates on three ports; joining as an operator or a stranger; 34 writes, sent four ways, without the role | held |
| 39 | Metrics and alerts; Valkey's replies; RESP3; clients' buffers; what an operator's certificate may send; the README's figures | | not checked |

Killing everything and wiping two disks can leave keys unavailable although a third copy exists (limit 4). That scenario asks
only that nothing be wrong.

## What it found

Nothing is open.

| wrong answers, or lost data | put right by |
|---|---|
| Two or three disks that were 0.5 s old passed for the whole log, and still did if the coordinator had just changed | [milestones](old-disks.md), f22bcdb |
| So did three disks that were cut short | 7ad8d1d |
| One machine's clock was a day fast for a second while writes were refused. All 139 keys with an expiry on *other* machines were gone, and no new one expired. The fix for unreadable expired keys had brought this in | [8abf569](expiry-watermark.md) |
| After `accept-loss` a large hash showed half of one `HSET` | only a warning, 6c1238a |

| keys that were not served | put right by |
|---|---|
| Moves began across a partition, or between masters that could save nothing, and their keys waited for the mend | [42de44f, dfff05a](partial-partitions.md) |
| A master cut off with one other was declared dead, but not recovered; or, if most were cut off, served no reads | 117cbf9, 9b22b72 |
| With no coordinator, or no store, one crash stopped masters whose heads were elsewhere | [a622ecb, 42de44f](without-a-coordinator.md) |
| Expired keys could not be read while writes were refused | dcce667 |
| Two wiped members of etcd waited for an operator | [5c9d3f9](etcd.md#two-empty-members), unless a coordinator fails too |
| An heir could not reach a lender; a nearly full disk stopped writes with no coordinator; a lender waited for other slots' writes | f22bcdb, 370b32e |

Also: TLS 1.2 was accepted (f5f86f3), and `drain --cancel` hung beside another `drain` (d6c91aa). Four texts promised more than the
system does, and were changed: on `ONCE` from a wrong clock, on full disks, on `--start-empty`, and on two servers that both run etcd.

**What it missed.** A `ONCE` with `@tenure` could run twice (25de71e), and the second sending thread could hold up leases behind
10,000 clients (6673177). Reviews found both.

## Checks that were themselves changed

**`headless` was replaced.** It asked that *all* other masters serve after the coordinators and a node had died. A master whose head
was on that node cannot tell this from a partition in which that backup and a coordinator recover it, so it must stop (rule 7).
The new one crashes just as soon, four times. The others must refuse no request, those masters must answer none after their lease, and all must
serve once one coordinator is back. It fails on a build without a622ecb. It is **less strict** about the stopped masters, and the README's
promise 3 was narrowed to "while a coordinator and its store are up" (857878d) after the first audit.

**`lender-link` was replaced.** It cut a link and waited for a move to stick there, but no move begins across a broken link any more.
The link now drops only large packets at first, and the rest is the same. It passed five runs of five. A first try, which paused the giver,
held up no move in two of three.

Among the newest scenarios, after their first runs:

- The one for scrubbing had not set the interval. One planted fault was put in a key that it could not affect.
- The one for recent keys gave the oldest 10 s, which nothing promises: the load probably took most of the disks' time. They now have 30.
- The one for wiped etcd members was written before limit 8, and killed a coordinator too. That round now restarts the third, as the manual says.
- One that wanted `--start-empty` nodes balanced was dropped when the text was changed. The same check runs without that flag.
- The one for expiry was tightened with the second horizon: only an owner's clock may expire a key.

These were [read by another](review.md#the-audits-last-changes), who found three weaker than before and tightened them: the one for recent keys,
the one for wiped members, and one for partitions that had been divided in two. That added two scenarios, which the run above did not have.

Earlier changes were read by others ([review.md](review.md)). They put right the scenarios' own mistakes, but for one that is **less strict**:
`ONCE` from a slow clock may now be refused, because the promise was weakened to fit the system.

An auditor also read these changes to the project's own tests, without running them:

| change | verdict |
|---|---|
| 14a8e2e, the witness times the longest unbroken stretch | The old figure joined unrelated waits. The new one can be shorter, and no test limits either. |
| a8859d1, fewer excuses for a lost end; 510a9f2, a mutant for the clean stop | Stricter; as strict. |
| 1611a71 and b5e9671, `power_is_lost_everywhere` | The same checks and a harsher cut, but only six of its twelve worlds can now keep part of what was unsynced. |
| 9a893cd, the model's reference figures | As strict: still 20%. |
