# In doubt, the confirmed write wins

**Every door dates a write by the earliest that the cluster's time can be, and a master judges by the latest. An heir measures its predecessor's clock, and allows for the difference.** So clocks that differ now cost an unread write, and no longer a confirmed one.
This takes the margin that [clocks-that-lag.md](clocks-that-lag.md#what-no-server-can-tell-apart) declined. Its two histories show only that one of two writes must lose, and we had chosen the one whose client had been told `OK`.

## The rule

Let *S* be the cluster's middle clock, for which each node has [two bounds](two-bounds.md).

1. **A door's date is at most *S*.** Nodes tell doors their lower bound, and date their own clients' writes by it.
2. **The ring has a write at the master's upper bound.** A write that was sent after another's close therefore has the later time. A tie goes to the one that has run.
3. **An entry keeps the lower bound, and the margin is added when it is judged.** That is the present width of the bounds, or the most by which a round has found the lower one to lag in the last one to two minutes.
4. **Each append tells the backups the master's lower bound, less that error.** A backup notes when it came. After a crash, that *last word* goes through the coordinator to the heirs, with its age. An heir subtracts it from its own upper bound at that moment, and keeps the difference in its date watermark. A move does the same in its first chunk.

Step 4 needs no assumption about the dead master's clock. Each saved write has reached all three backups of its head, with a word from after it was dated. So whatever the clock lagged by then is in the difference, even a pause of which neither the master nor its jurors ever knew. Delays on the way only widen it.
If the heir has shared the pause, the stamp shows that, or else its next round. Its own error is then added.

## The options

| option | why not |
|---|---|
| A constant of a 64th of a round, which is 12.5 ms | Reasoned: any key that two doors write 80 times a second would take a second round trip for most writes. And it covers no pause of 20 ms. |
| Date entries by the upper bound. | Bounds that are over 1 ms apart would cost every entry four bytes. Nor does it cover a pause. |
| The heir counts all dates of the dead master's last round as of its death. | It needs no new message, but every crash would drop the unread writes of all keys that were written in the last 0.8 s. |
| Note each correction in the watermark, as a lag. | A slow crystal is corrected in every round, and each note costs a change of head. |
| Keep the master's own error in the watermark all the time. | A watermark only rises, so one bad round would stay for good. It is now raised only when slots change hands, and a margin ends a minute later. |
| **Measure both** | Chosen. |

## What no margin covers

A master that lives, and has hidden a pause *p* together with all the jurors that answer it, knows nothing of that until its next round.

| one history | the other |
|---|---|
| There is no pause. `SET new` is confirmed directly. A little under *p* later, a client leaves `SET old` at a proxy, which reaches the master at once. It must run. | The master and its jurors hide *p*. A client leaves `SET old` and closes, and `SET new` is confirmed directly. The older write takes *p* on its way from the proxy. It must not run. |

Every clock that the master can read, and every message that it gets, is the same in both. For any margin there is a longer *p*. Only asking most machines before each write of a key that was written in the last round would tell them apart.

**The bound.** Each stamp has the time at which it left its door, and the master's upper bound is at least that. So it lags by no more than the stamp's time on the link, *d*. A confirmed write is undone only if all of these hold.

- The master has shared a hidden pause with its jurors, and no round or other stamp has shown that yet.
- The older write is judged by that master, or by an heir that has shared the pause too.
- The confirmed write was sent within *d* of the other's close, and within *p*. A wait in the proxy is no part of *d*.

Three more assumptions stand behind the margin.

- Bounds widen at the rate that the last rounds have measured, so a crystal that changes its rate at once is covered only from the next round on. A door's own crystal is not measured. If it gains, the same bound holds with its gain for *p*.
- If all three backups have restarted, there is no last word, and the margin is the crystals' 12.5 ms.
- A round's error is forgotten after one to two minutes. No proxy or Rust client holds a write for so long, unless it is paused itself.

## What it costs

A direct `SET` was confirmed, and after a gap another client left an unread `SET` of that key at a stalled proxy. The table has how many of 40 such writes gave way.
That was one run each, of six nodes on loopback that were 4 s old, on two to four cores of a machine with a load of about 100. "Now" is a development build from before the first two of the wrong guesses below were mended, which can only have widened the margin.

| gap in ms | 0 | 0.5 | 1 | 2 | 5 | 15 | 30 |
|---|---|---|---|---|---|---|---|
| release 0.6.0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| now | 9 | 26 | 2 | 0 | 0 | 0 | 0 |
| release 0.6.0, and the master crashes | 10 | 20 | 0 | 0 | 0 | 0 | 0 |
| now, and the master crashes | 40 | 40 | 39 | 40 | 19 | 0 | 0 |

So an unread write that follows another door's straight away can now be left out with no fault but a stalled proxy. A client that waits for its reply loses only a round trip. We did not measure how that slows a key that two doors write all the time.

A margin would have made a repeat late again for the very rival that it was refused for. So a master remembers when it refused a write whose keys it keeps, and that repeat goes by this time with no margin.
A client's own earlier write of a key is no rival within the margin, or a closed client's pipeline would lose writes whenever its node took over a slot.
Each append is ten bytes longer. Heirs allow for other clocks only from feature level 12 on.

## Wrong guesses

- We took a stamp for proof of a pause only for 20 ms. An heir that had shared the pause held the write for 36 ms, until the old lease had ended, and had forgotten it by then. The proof now counts from the write's arrival.
- A round's correction was to count only if the node had made dates since the last. But a round moves the bounds in several steps, and the first used that up. An heir needs it too, having measured another's clock against its own.
- The model's first bound was that the delay must be as long as the pause. It found a shorter delay that hides only a part, and undoes a write within that part.

## The evidence

[The model](../testing/model/src/margin.rs) has 5.9 million states, and a counterexample for each of four flaws and for the stated limit. The simulator's ledger [no longer excuses](changed-fault-tests/margin-for-the-clocks.md) any undone write for the clocks.
The scenes are `a_direct_write_is_safe_although_its_masters_crystal_is_slow` with the mutant `NoMargin`, and `and_although_it_has_hidden_a_pause_with_its_jurors_and_then_fails` with `HeirTrustsDates`.
`limit_a_pause_that_jurors_share_and_as_long_a_delay_of_the_older_write_undo_a_confirmed_one` has the second history.

## A tie that never ended

The full test run found two of the port's tests spinning. A tie goes to the write that has run, and on their frozen clock a repeat tied with its rival again for ever. A repeat's client was seen after that rival had run, so it now loses no tie.
