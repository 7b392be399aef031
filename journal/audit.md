# An audit from outside

The promises were listed from the README, ARCHITECTURE.md and docs/, and checked without reading the source or using
the project's own checkers. **Last audited: 7086c37**, in one run; before that b4c6476, 4781f5d, 10d41ef and e77c530.

**22 of 27 scenarios passed.** No answer was wrong while at most two disks were harmed. One failure was new: some reads
stopped on three machines (finding 5, [fixed since](#after-finding-5)). The other four are stated as limits, not
fixed: two or three old disks, a crash with no coordinator, and etcd's return after it loses two disks.

## How

A separate Go program, which is not in this repository, speaks raw RESP to clusters of 5 to 12 real nodes. It records
each request and reply while it kills, pauses, cuts off and damages them. There are 27 scenarios, which take under
four minutes. Every one has the same load:

- 96 contended keys (`GET`, `SET` with `GET`, `NX`, `IFEQ` or an expiry, `GETDEL`), also from clients that keep
  asking one node whatever the map says;
- 2,400 keys written, deleted and expired in pipelines, and 1,200 that are left alone after loading;
- `WATCH` transfers, `ONCE` counters whose old requests are repeated, and large hashes written two fields at a time.

Every value is unique. Each key's history is searched for a linear order, in which a refused write has no place and
an unanswered one may. At the end every key is read.

**The check can fail.** After each scenario, up to six faults are planted in copies of its record: a stale read, a
lost write, a deleted key that returns, an expired one, a refused write that shows, an increment that ran twice. All
161 were caught at 7086c37. That run had 2,929,860 answers, 589,965 refusals and 3,692 unknown outcomes, under 185 faults.

## The promises

| | promise | how it was checked | result |
|---|---|---|---|
| 1 | OK means three backups on other machines | All nodes frozen just after an OK, and their files searched; 12 nodes on 6 machines | held, 12 of 12 |
| 2 | Saved writes survive any two servers | A master and a head backup; a master and its heir, 0 to 400 ms into the recovery, with the coordinator too; two whole machines. Disks wiped | held |
| 3 | Each key is linearizable, and no reply shows what is not saved | Every scenario | held, but for 7 |
| 4 | A master declared dead answers nothing | Nine ways to pause or cut it off: with its backups, with the coordinator, with its seals wiped | held |
| 5 | A crash makes only the dead master's keys unavailable | Single crashes; others' keys beside an incomplete log | held with a coordinator: none refused, the slowest 104 ms. See 19 |
| 6 | … for at most 2 s | Single crashes, with about 2 MB of data on a busy machine | 306 to 308 ms; not judged at any real size |
| 7 | An incomplete log is unavailable, never wrong | A master killed, and its three head disks away, wiped, flipped, cut short or old | **not with two or three old disks**; held otherwise |
| 8 | It recovers by itself when its backups return | The same, with the disks brought back | held |
| 9 | A node with an old, empty or damaged disk catches up before it answers | Two disks at a time, also rotting under running backups | held |
| 10 | So does a member of etcd, before it votes | Two commit alone, and one of them forgets; two paused; two wiped | nothing wrong, but **two wiped need an operator** |
| 11 | Coordinators stop if the store has gone back | All three members given old disks | held |
| 12 | A kill, pause, cut or restart costs time, never a right answer | Random mixes with lost packets and slow disks; everything killed at once, and again while recovering; a clean stop | held |
| 13 | `-MOVED`, `-TRYAGAIN`, `-OOM` and `-UNAVAILABLE` never have an effect | Every scenario, late replies included | held |
| 14 | Pipelines take effect in order | The same key several times in a pipeline | held |
| 15 | Deleted and expired keys never return | 32 MB written through 18 MiB, with crashes; slots moving away and back | held |
| 16 | Transactions and large hashes are all or nothing, and `WATCH` guards | Sums, a chain of stamps, pairs of fields | held, but not after `accept-loss` |
| 17 | `ONCE` runs once, repeats its reply, and keeps 512 | Requests retried after a lost reply, but only 2 with `@tenure`; 700 repeated after a crash | held |
| 18 | With too few machines writes are refused, and reads go on | Five nodes down to three and two: 24,628 writes tried, and 848 keys read on three | writes held; **reads did not, in one round of three** |
| 19 | Serving needs no coordinator | All three killed; then a node as well | **only until a node dies** |
| 20 | Moves lose nothing, `drain` leaves nothing, and an added node fills | Drains and SIGTERM, with the giver, its backups or the coordinator failing meanwhile | held |
| 21 | Growth gets `-OOM` while two masters still fit, and nothing is evicted | Filled (refused at 63% of six nodes), two killed, all read, then deleted | held |
| 22 | `accept-loss` brings the slots back | After three wiped disks; other slots checked as usual | held |
| 23 | A request beyond a limit has no effect, and its connection lives on | Oversized values, keys and requests; `FLUSHALL` without its flag | held |
| 24 | `status` exits with 3 unless all is served | During 7 | held |
| 25 | Held means synced | Disks were in memory, and no power was cut | not checked |
| 26 | Safety rests on no wall clock | | not checked |
| 27 | The disk limit, bounded garbage, scrubbing, balance within 4% | | not checked |
| 28 | TLS, roles and secrets; metrics and alerts; Valkey's replies; RESP3; the stock clients' figures | | not checked |
| 29 | Recent keys come back first; one copy in memory; the README's times, speeds and sizes | | not checked |

## What it found

At 7086c37:

1. **Old disks give wrong answers** (7). Kill a master and its three head backups, and give two or three of them the
   disk they had 0.5 s before, wiping any other. Over 100 keys were served without their last writes, and `ONCE`
   requests ran again. It is rule 4 as designed, and now the first limit in [guarantees.md](../docs/guarantees.md);
   the README warns only of all three going back, although two and a wiped one are enough.
   One run with three old disks passed by chance, so a pass there is no fix.
2. **With no coordinator, one crash stops every master** (19). Of 994 keys of the five survivors, none could be read
   for the 10 s that it was tried. All were right once a coordinator returned. It is now limit 7 in
   guarantees.md. The README's promise 3 makes no such exception.
3. **Two wiped members of etcd do not rejoin** (10) while the third runs: no coordinator was active for 30 s.
   Restarting the third ends it, with no loss, and limit 8 now says so. That limit contradicts the
   sentence above it, that two servers failing reach none of them. The README does not mention it.
4. **Everything killed and two disks wiped** left 16% to 51% of the keys unavailable in earlier runs (none in this one), although a third copy exists.
   It is the fourth limit in guarantees.md.
5. **On three machines, some recovered keys cannot be read** (18). d4dd059 was thought to have fixed this, and b4c6476
   passed. Two of five nodes were killed 0.33 s apart, the second soon after it began to serve the first's keys. Then
   18 of 848 keys with no write in flight got no answer, or `-TRYAGAIN`, until the nodes returned 3.3 s later. Only then
   did either replay finish. Nothing was lost, and the cause is not known. This contradicts "reads go on", and "two
   servers failing reach none of these". Nor does guarantees.md say that a key with an unsaved write cannot be read there.

Put right:

6. After `accept-loss` a large hash showed half of one `HSET`. The command now warns of that (6c1238a).
7. commands.md said that `ONCE` cannot run from a clock over 5 minutes off. One an hour slow ran. The text was changed.

**What it missed.** A `ONCE` with `@tenure` could run twice when a lender died, which a review found (25de71e). The
audit's requests were held, and so never learned a tenure. They now ask not to be held, but still seldom get there.

## Checks that were themselves changed

- A refused `WATCH` was left on a shared connection, and rightly failed another client's transaction.
- Reads on three machines went in one pipeline, behind keys whose writes could not be saved. Each is now read by
  itself, and a key is excused only if the record shows such a write. Finding 5 survived that.
- Losing two of five machines left too few for writes, with the same effect. It is now two of six.
- The check behind finding 7 follows the new text: the request may be refused, and never runs twice.

A second auditor read these. The first and third were wrong as they stood, and lose nothing. The second was wrong too,
and now reads more keys. The fourth is **less strict**: the promise was weakened to fit the system, and the check with
it. It does now check that the request runs at most once.

The same auditor read these changes to the project's own tests, without running them:

| change | verdict |
|---|---|
| 14a8e2e, the witness times the longest unbroken stretch | The old figure was wrong: it joined unrelated waits. The new one can be shorter, and counts two freezes of one master as the longer. The outage's whole length is still reported, and no test limits either. |
| a8859d1, fewer excuses for a lost end | Stricter. |
| 510a9f2, a mutant for the clean stop | As strict. The assertion that it drops is made for every script since a8859d1. |
| 1611a71 and b5e9671, `power_is_lost_everywhere` | The old script let its mutant escape. The checks are the same, and the cut is harsher; but only six of its twelve worlds can now keep part of what was unsynced. |
| 9a893cd, the model's reference figures | As strict: still 20%. The old figures were of older code, and the five later runs of each in [freeze.md](freeze.md) are within 6% of the new. |

## After finding 5

Its cause was inferred from the logs: a master that lends slots waited for all its writes to be saved, also those to other
slots, and on three machines they cannot be. A script reproduces that, and passes since 370b32e
(`a_move_does_not_wait_for_an_unsaved_write_to_another_slot`). A move whose own slots have such a write still waits, which
is now the tenth limit. The same program was then run again, unchanged, by the fix's author: 23 of the 27 scenarios pass, and
the other four are the stated limits.
