# The feature level rises by itself

**Summary.** Many fixes write something that the last release cannot read, so they begin only at the new feature level. A
cluster whose operator forgot `raise-feature-level` kept its old bugs for good. The level now rises once every node and
coordinator has supported it for 24 hours. The same change stopped running below level 8.

## The options

| option | verdict |
|---|---|
| A warning in `status`, as before. | It had been there since level 2, and fixes nothing. |
| Raise as soon as the last process is upgraded. | No rollback is left for a fault that shows only under a day's peak. |
| A deadline and a hold in the store, set by a command. | At level 8 a coordinator of 0.5.0 rewrites the record without the new field. A brief rollback would then lose the hold in silence, which is the worst way to fail. |
| **A timer in the active coordinator, and a setting on each coordinator.** | Built. It needs no stored format. |

Whatever stands in the way starts the timer again: a node that lacks the level, even one that is down, or a standby that
does not consent. A standby of 0.5.0 sends no consent, and nor does one with `raise-level-after = "never"`. So one
coordinator is enough to hold the level, and every doubt errs towards waiting.

(The first of the following limits is [gone since 0.7.0](bugs/probation-starts-again.md).) Two limits remain. A change of the active coordinator starts the day again, so a cluster that restarts daily still needs the
command. And an old standby that is down for the whole day does not hold the level: it stops when it returns, and says why.

## Running only at level 8 and above

We removed 30 tests of the level, the snapshot's cut in two rounds with its model, captures that resolve intents at the
node, and two flags that did nothing. Every decoder stays, and the fixtures of all eight releases are still opened.

Two gates stay although no cluster reaches them, `may_tie` and `may_chunk`. Tests use them to write the entries that old
disks hold, which is cheaper than a second encoder in the tests.

The cut of 0.5.0 failed at first, since no seed sent the answer to a test of a link any more, and so that message had no sample.
We recorded the fixtures at `add62693` with that one sample added to the test.
