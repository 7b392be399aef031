# After `torn`, a lost verdict passed for an abort, and a lost receipt for a request that had not run

**State:** fixed.

**Who found it.** An independent test of 88878fe3, with `torn_aborts_confirmed_trades` and `once_runs_twice_after_torn`.

**How it showed.**

- Master B waited for its backups while the operator accepted the loss of A's end and ran `torn --delete`. When B asked, A said that its trades had been aborted. Up to 70 keys went back to their values from before confirmed transactions, with no error.
- A `ONCE` from a clock that was a minute fast got `-FORGOTTEN` while the scar was there, and ran again after `torn --delete`.

**Cause.** An absent verdict or receipt means "it did not happen", unless a scar covers it. The operator's choice ends the scar, but speaks only of that slot's keys. The ending left a dedup watermark without the five minutes by which a clock may lead, and nothing for verdicts.

**Fix.** An ending has always raised the slot's dedup watermark to the time of the loss. So a watermark that has reached a loss's time now means that its scars may have ended, and that any receipt or verdict from before it may be lost.
That needs no new entry, and also holds for scars that release 0.6.0 has ended.

| option | verdict |
|---|---|
| Add the five minutes to the watermark | It would strike the proxy's new writes too, which we [once undid](once-after-a-loss.md). The margin is added where the request is known, and spares those. |
| Call every verdict from before a loss unknown | Trades that a lost segment cannot have held would have their keys refused, and `torn --delete` would delete them. |
| Keep the scar for hidden entries | It would stay for ever, and its slot would never get the fast path for reads back. |

**What failed.** The first scene passed with the mutant too, because the participant had asked before the ending. The home's heir was also its own node, where no lost packet stops a question.

**Cost.** If the refusals are ended within five minutes of the master's death, a client that names its own requests and has no receipts in such a slot gets one `-FORGOTTEN` there, with the time to use.
A participant that first asks after the ending has its keys refused even if the trade was aborted. So has one that asks after the sweeper has raised the watermark that far, some ten minutes after the death.

**Tests.** `a_trade_is_not_taken_for_aborted_once_its_homes_scars_have_ended` and `a_request_from_a_fast_clock_does_not_run_again_once_the_scars_have_ended`, with the mutants `EndedScarSparesVerdicts` and `EndedScarSparesReceipts`, and [the model](../../testing/model/src/verdicts.rs).
