# An audit from outside

The promises were listed from the README, ARCHITECTURE.md and docs/, and checked without reading the source or using
the project's own checkers. **Last audited: 452c9f5**, in one run of the auditor's program. Before that 0375130 (53 passed), 7cd51ce (51), f22bcdb,
eaf2743 and 38de973, and with the first 27 scenarios 7086c37 and four older commits.

**52 of 57 scenarios passed**, with 5,884,093 answers. No answer was wrong in that run. The five failures lose time and no
data, and are stated as limits: they are findings 2 to 5 below. In an earlier run three disks that were cut short gave **wrong
answers**, which is also a stated limit and not fixed. In no run was an answer wrong while at most two disks were harmed.

## How

A separate Go program, which is not in this repository, speaks raw RESP to clusters of 4 to 12 real nodes. It records
each request and reply while it kills, pauses, cuts off, fills and damages them. There are 57 scenarios, which take six
minutes. The machine was busy throughout, and the disks were in memory. Every scenario has the same load:

- 96 contended keys (`GET`, `SET` with `GET`, `NX`, `IFEQ` or an expiry, `GETDEL`), also from clients that keep
  asking one node whatever the map says;
- 2,400 keys written, deleted and expired in pipelines, and 1,200 that are left alone after loading;
- `WATCH` transfers, `ONCE` counters whose old requests are repeated, and large hashes written two fields at a time.

Every value is unique. Each key's history is searched for a linear order, in which a refused write has no place and
an unanswered one may. At the end every key is read. Some scenarios add more:

- **Ledgers**, for reads that meet an unsaved write. Up to eleven connections run transactions that move money between
  strings and between the fields of a hash, and count up a version. Readers use thirteen kinds of read, alone and in the
  writers' pipelines. Sums must be 0, versions may never go back, and a commit under `WATCH` must follow the version that
  was read, on that connection or on another. Meanwhile head backups are paused, and masters die with writes unsent.
- **Reprieves.** One connection cancels a key's expiry at the last moment, while another keeps reading it.
- **Floods.** Sixteen connections pipeline up to 2,000 requests with values of up to 1 MB. Some read slowly, and half
  close in the middle of a reply. Every byte is compared. The nodes are shown an idle machine, and the scenario fails
  unless their second sending thread has used processor time.

**The checks can fail.** Each scenario plants faults in copies of its record: a stale read, a lost write, a deleted key that
returns, an expired one, a refused write that shows, an increment that ran twice; and where they apply a torn sum, an
unguarded commit, an unsaved write that shows, and flipped, dropped, repeated or swapped bytes. All 440 were caught.

The scenarios for old disks, full disks, a master without backups, a full heir, broken links and a move that one side
has not heard of were also run against b4c6476, which lacks those fixes, and failed there. The one for the freeze fails
with a `failure-timeout` of 3 s, the one for 5 on an older build, and the one for an heir that cannot reach its lender on
eaf2743, but only in one run of three. Those for `drain` and for coordinators that die during a move pass on b4c6476 too.

## The promises

| | promise | how it was checked | result |
|---|---|---|---|
| 1 | OK means three backups on other machines | All nodes frozen just after an OK, and their files searched; 12 nodes on 6 machines | held |
| 2 | Saved writes survive any two servers | A master and a head backup; a master and its heir, 0 to 400 ms into the recovery, with the coordinator too; two whole machines. Disks wiped | held |
| 3 | Each key is linearizable | Every scenario | held, but for 12 |
| 4 | No reply shows an unsaved write | Ledgers under stalls, recoveries, moves, and the cleaner at 86% full; writes that cannot be saved must not be seen | held |
| 5 | A key with an unsaved write is read as it was | 60 such keys on three machines; 7,453 reads answered before a write that had waited 10 ms | held |
| 6 | Pipelines take effect and are answered in order | Reads before, between and after a connection's own writes; floods of 9.3 million replies and 10 GB, with kills, with and without TLS | held |
| 7 | Transactions and large hashes are all or nothing, and `WATCH` guards | Sums, versions, pairs of fields, hashes that grow or are made anew | held, but not after `accept-loss` |
| 8 | Deleted and expired keys never return, and none expires early | Reprieves; 34 MB written through 18 MiB, with crashes; slots moving away and back | held |
| 9 | A master declared dead answers nothing | Nine ways to pause or cut it off: with its backups, with the coordinator, with its seals wiped | held |
| 10 | A crash makes only the dead master's keys unavailable, for at most 2 s | Masters of 40 to 50 MB, killed or paused; others' keys beside an incomplete log | 412 and 741 ms, and no other key refused; not judged at any real size |
| 11 | An incomplete log is unavailable, never wrong, and recovers when its backups return | A master killed, and its three head disks away, wiped or flipped | held |
| 12 | … also if those disks are cut short | Two truncated, and the third's ends zeroed | **not always: finding 1** |
| 13 | Old disks are found out, but for the last 0.2 or 3.4 s | Three disks or all, 0.5 to 4 s old; coordinators running, killed afterwards, killed together with the master, or changed just before | held since f22bcdb |
| 14 | A node with an old, empty or damaged disk catches up before it answers | Two disks at a time, also rotting under running backups | held |
| 15 | So does a member of etcd, before it votes | Two commit alone, and one of them forgets; two paused; two wiped | nothing wrong, but **two wiped need an operator** |
| 16 | Coordinators stop if the store has gone back | All three members given old disks | held |
| 17 | A kill, pause, cut or restart costs time, never a right answer | Random mixes with lost packets and slow disks; everything killed at once, and again while recovering; a clean stop | held |
| 18 | `-MOVED`, `-TRYAGAIN`, `-OOM` and `-UNAVAILABLE` never have an effect | Every scenario, late replies included | held |
| 19 | `ONCE` runs once, repeats its reply, and keeps 512 | Requests retried after a lost reply, but few with `@tenure`; 700 repeated after a crash | held |
| 20 | With too few machines writes are refused, and reads go on | Five nodes down to three and two | held, for keys that have not expired |
| 21 | With nearly full disks too, and writes resume when there is room | Disks of 24 MiB, shrunk or filled by clients; then a crash, or a restart of everything; one or two filled to the last byte | held, but **expired keys cannot be read** |
| 22 | Serving needs no coordinator | All three killed: in the middle of a move, with one side not told, with one disk nearly full, with a node | held **until a node dies** |
| 23 | A master that reaches no backup loses its slots after about 3 s; one that reaches two serves reads | Cut off from nodes only, also while another dies | 3.1 s; **reads not always: finding 2** |
| 24 | An heir that runs out of memory hands its slots on | Filled by clients during a slow replay; then killed as well | held, but for finding 5 |
| 25 | A broken link stops no recovery and no move | Between a backup and an heir, the two sides of a move, and an heir and a lender | held since f22bcdb; a move's keys wait 4 s |
| 26 | Moves lose nothing, and an added node fills | Drains and SIGTERM, with the giver, its backups or the coordinator failing meanwhile | held |
| 27 | When `drain` returns, the node is empty | Its folder listed then and for 0.5 s, also with a crash meanwhile; then wiped with two others | held |
| 28 | `drain --cancel` ends a drain | After the first command was interrupted, and while it still waits | not while it waits, until d6c91aa |
| 29 | Growth gets `-OOM` while two masters still fit, and nothing is evicted | Filled, two killed, all read, then deleted | held |
| 30 | `accept-loss` brings the slots back | After three wiped disks, and three old ones; other slots checked as usual | held |
| 31 | A request beyond a limit has no effect, and its connection lives on | Oversized values, keys and requests; `FLUSHALL` without its flag | held |
| 32 | `status` exits with 3 unless all is served | During 11 | held |
| 33 | Held means synced; safety rests on no wall clock | No power was cut, and no clock changed | not checked |
| 34 | The disk limit, bounded garbage, scrubbing, balance within 4%, a returning node's own slots | | not checked |
| 35 | Certificates, roles and secrets; metrics and alerts; Valkey's replies; RESP3; the limits on clients' buffers; the stock clients' figures | | not checked |
| 36 | Recent keys come back first; one copy in memory; the README's times, speeds and sizes | | not checked |

## What it found

**Stated as limits** in [guarantees.md](../docs/guarantees.md), and not fixed. Their scenarios are as strict as they were,
so 3, 4 and 5 fail in every run, and 1 and 2 in some.

1. **Three disks that are cut short can give wrong answers** (12; limit 1). A master and its three head backups were killed. Two
   disks had their files truncated, and the third had their ends zeroed. 30 keys were then served without the writes of
   their last 0.15 s. The cut files seem to have passed for shorter heads. It happened in one run of three, at f22bcdb;
   the cuts are random, so a pass is no fix. The limit then spoke only of old disks, and was widened.
2. **Slots are moved off a master that reaches only two machines, to those that it cannot reach** (23; limits 9 and 10). In three
   runs of four, 1, 9 and 102 keys could not be read until the links were mended 8 s later. In the last, the slots went to each
   of the three unreachable nodes in turn, 4 s apart, although two others could have taken them. Since 13322e2 no move begins once the
   coordinator knows, but the scenario still failed four runs of five: moves begin before it knows, and in some runs reads
   hang on keys with unsaved writes, probably because the cleaner has moved their saved values.
3. **With no coordinator, one crash can stop every master** (22; limit 7). None of 994 keys of the five survivors could be
   read for 10 s. The crash comes 10 ms after the coordinators', before the masters have missed them, and segments are small.
4. **Two wiped members of etcd do not rejoin** until the third is restarted (15; limit 8). Nothing is lost.
5. **While writes are refused, an expired key cannot be read** (20, 21), since an expiry is a write. That was 3 to 28 of
   3,696 keys, until room was given. The scenario that kills a full heir mostly fails for the same reason.

Killing everything and wiping two disks can leave keys unavailable although a third copy exists (limit 4): up to half
of them, in early runs. That scenario asks only that nothing be wrong.

**Put right:**

| finding | fixed by |
|---|---|
| Two or three disks that were 0.5 s old passed for the whole log: over 100 keys were wrong | [milestones](old-disks.md) |
| They still did if the coordinator had changed 1.5 s before: 50 of 50 writes were lost after OK | f22bcdb |
| One crash and one broken link left 7 keys unreadable until it was mended. Their slots had just moved to the dead node, and its heir could not reach the lender | f22bcdb |
| With no coordinator, one nearly full disk left writes to 1,004 of 1,200 keys unanswered | f22bcdb |
| `drain --cancel` hung while another `drain` waited for the same node, and the drain went on | not f22bcdb, but d6c91aa, on which only the three scenarios for drains were run |
| On three machines, 18 of 848 recovered keys could not be read: a lender waited for unsaved writes to other slots | 370b32e |
| After `accept-loss` a large hash showed half of one `HSET` | a warning, 6c1238a |
| commands.md said that `ONCE` cannot run from a clock over 5 minutes off, and operations.md that full disks stop reads | the texts |

**What it missed.** A `ONCE` with `@tenure` could run twice when a lender died (25de71e), and the second sending thread
could hold up leases behind 10,000 clients (6673177). Reviews found both. The audit seldom learns a tenure, and has a few
hundred connections.

## Checks that were themselves changed

Among the first 27 scenarios:

- A refused `WATCH` was left on a shared connection, and rightly failed another client's transaction.
- Reads on three machines went in one pipeline, behind keys whose writes could not be saved. Each is now read by
  itself, and a key is excused only if the record shows such a write.
- Losing two of five machines left too few for writes, with the same effect. It is now two of six.
- `ONCE` from a slow clock follows the new text: the request may be refused, and never runs twice.

A second auditor read these. The first and third were wrong as they stood, and lose nothing. The second was wrong too,
and now reads more keys. The fourth is **less strict**: the promise was weakened to fit the system, and the check with
it. It does now check that the request runs at most once.

Among the later ones, after their first runs. Another reader has checked them ([review.md](review.md)):

- The floods misread their own key names, and took `QUIT` for a write. Two scenarios asked for too large a segment.
- Two hung in `drain --cancel`. They now interrupt the drain before they cancel it, and the hang has a scenario of its own.
- Disks that were to be nearly full had been given room by the cleaner. They are now shrunk twice.
- The heir that was to run out of memory never did. The scenario was rebuilt, and now fails unless slots are handed on.
- One with old disks passed on b4c6476, probably since its master changed heads as its backups died. That is now stopped first.

The second auditor also read these changes to the project's own tests, without running them:

| change | verdict |
|---|---|
| 14a8e2e, the witness times the longest unbroken stretch | The old figure was wrong: it joined unrelated waits. The new one can be shorter, and counts two freezes of one master as the longer. The outage's whole length is still reported, and no test limits either. |
| a8859d1, fewer excuses for a lost end | Stricter. |
| 510a9f2, a mutant for the clean stop | As strict. The assertion that it drops is made for every script since a8859d1. |
| 1611a71 and b5e9671, `power_is_lost_everywhere` | The old script let its mutant escape. The checks are the same, and the cut is harsher; but only six of its twelve worlds can now keep part of what was unsynced. |
| 9a893cd, the model's reference figures | As strict: still 20%. The old figures were of older code, and the five later runs of each in [freeze.md](freeze.md) are within 6% of the new. |
