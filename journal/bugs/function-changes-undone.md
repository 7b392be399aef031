# Confirmed changes of functions were undone

**State:** fixed from feature level 8

**Found by** an independent test of the clients, with the scripts `function_change_repeated`, `function_rollback_undone` and `function_rivals`.

**How it showed.**

- A node's reply to `FUNCTION FLUSH` was 300 ms late. The proxy made the change again, and so removed a library that another client had loaded meanwhile.
- A client gave up a delete while the coordinator paused, and loaded the old code again. That was confirmed, and the delete then took effect.
- With no fault, 669 of 5,265 deletes deleted their library and answered "Library not found".

**Cause.** All three had one. A node decided whether a change had been made by applying it again, and seeing whether anything was left to change. But the libraries do not say who made them so.

**Fix.** [`functions-change-once`](../../docs/rules.md#functions-change-once): every change takes a revision, and leaves a receipt in the map. A confirmed change has thus used up the revision of every earlier proposal.

Looking for the same mistake found two more. "Library not found" took no revision either, so a load that had been given up could follow it. And a node went on proposing for a direct client that had closed, at ever newer revisions. Such a change now gets `-LATE`.

| option | verdict |
|---|---|
| The proxy answers `-INDOUBT` whenever the revision has moved after a doubt. | Not built. Any reply that is 100 ms late would give an error, and the other two bugs would stay. |
| A receipt in a slot, as for `ONCE`. | Not built. It could not be written together with the map. |
| A change that changes nothing is confirmed by anyone's next revision. | Not built. A node whose map is one revision old would confirm it, with the abandoned proposal still to come. |
| All changes take turns for the next revision. | Not built. A cluster client sends one load to every master at once, and a hundred writes to the store in a row might outlast the 1.5 s. |
| **The coordinator also takes a late proposal that leaves the libraries as they are.** | Chosen. Those share a write to the store, and only their receipts are published. They could starve a real change, so they too take turns for 32 revisions after one has come too late. |

**Cost.** A load that changes nothing needs a coordinator, and gets `-INDOUBT` without one. A whole map has up to 16 KiB more. An attempt that is repeated after about a thousand other changes gets `-INDOUBT`.
Below level 8 an old coordinator would drop the receipts, so the old rule holds there. A proxy of 0.4.0 sends no id, and can still repeat a change.

**What went wrong on the way.** The reply looked for the word `LOAD` among the first four, so a load with an id answered `OK` in place of its name. The simulator's scene for repeats showed that.
And the second change of a pipeline could run out of time after it had been proposed, and get `-TRYAGAIN`, which denies its effect. It now gets `-INDOUBT` (`a_change_whose_time_runs_out_behind_another_is_in_doubt_and_not_refused`).

**Tests.** In the simulator's `functions.rs`: `a_change_in_doubt_does_not_follow_a_load_that_changes_nothing`, which also catches the mutant `FunctionsWithoutReceipts`, and the five after it. The proxy has `all_attempts_at_a_change_of_functions_have_one_id_and_none_goes_back`,
the client port has `an_attempt_whose_receipt_may_have_been_dropped_is_in_doubt`, and the rule has [a model](../../testing/model/src/functions.rs).
