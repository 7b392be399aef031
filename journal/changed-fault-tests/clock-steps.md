# Tests in which all clocks step ahead

These changed when [such a step came to need an operator's word](../bugs/bad-time-server.md). No limit, wait or seed changed.

| test | change | why |
|---|---|---|
| The simulator's `set_all_clocks` and `all_clocks_but_one_run_ahead_while_writes_are_refused` | The operator accepts the new time. | Their scenes need a cluster whose time has followed the clocks. |
| The simulator's operator, while it awaits health | It accepts the true time if `status` asks for that. | Ending the faults mends slow clocks, which is a step ahead. |
| The model's `ALL_LEARN` and `GOES_ON` | They get an operator's word if more nodes keep a time that stood still than the right one. `RIGHT_TIME` never gets one. | This is weaker. A clock that is put right after a hidden pause looks like one that has stepped. |
| The reproductions `proxy/future_watermark` and `proxy/long_pop`, and the audit's `clocks` | The reproductions run `accept-time` after each step, and the audit once at its end. | The reproductions could no longer set their scenes. The audit ends each jump back with a step ahead. |
| The scene of the mutant `CountOnlyClocksThatAreUp` | It is now `fast_clocks_are_alone_after_a_restart`. The old scene still runs as a test. | There the new rule holds the step, so the mutant did no harm. |

## An independent review

It judged the changes from their diffs, and ran nothing.

| change | verdict |
|---|---|
| `set_all_clocks`, `all_clocks_but_one_...` | As strict. The word only sets the old scene. |
| `future_watermark`, `long_pop` | As strict, for the same reason. |
| Scene of `CountOnlyClocksThatAreUp` | As strict, if the mutant is caught as claimed. The old scene is kept. |
| Model's `ALL_LEARN`, `GOES_ON` | Weaker, as admitted, and narrowly. `RIGHT_TIME` is as strict. The new BAD_SERVER model assumes `recorded_step` is always set, which hides [the unrecorded step](../bugs/unrecorded-step.md). |
| Simulator's operator in `await_health` | Weaker than needed. `may_need_word()` is true whenever any node is unsettled, so every test gets a word, and the census that it forces, even if no clock has stepped. Give it only in runs that stepped a clock. It also passes over [the brief step back](../bugs/brief-step-back.md). |
| Audit's `clocks` | Not as strict. With one word at the end, no jump ahead (+3, +100, +700, +86400) is followed, and followed jumps back add up. So a master no longer dies while the cluster's time jumps ahead. Accept the time after each jump ahead (on the jumped clock) and after each return. |

## After the review

| test | change |
|---|---|
| The simulator's operator | It gives its word only in runs in which a clock was set or stood still. |
| The audit's `clocks` | It accepts the time after each jump, on a clock that has jumped, and after each return. Each of those first waits 2 s for the nodes' reports. So a master dies with the cluster's time stepped again, but no longer while that step spreads. |
| The model's `ALL_LEARN` and `GOES_ON` | None. Without the word they contradict the rule. The recording of a step is now checked in the simulator. |
| `a_thousand_nodes_follow_a_step_of_most_clocks` | [A step back is now held](../bugs/brief-step-back.md) for two minutes. The test demands that no node follows before, and that all do within the same 3 s afterwards. |

A second independent review, again from the diffs, found these stricter than before, and had two objections. Both still stand.

- The audit's `clocks` is not as strict as the original. It ignores the exit code of `accept-time`, so it passes if no step is followed. No master dies within 2 s of a jump, even a minority's, or during a held step. It should check the code, and kill before the word in some rounds.
- In the simulator, one outvoted clock or hidden pause earns a word for the whole run. Such runs never show that a step back is followed unaided.

## When coordinators came to pass on the time

A running coordinator now [shows a step](../bugs/unrecorded-step.md#two-more-ways), which would hide other flaws.

| test | change |
|---|---|
| `fast_clocks_are_alone_after_a_restart` | The coordinators restart too, so that the mutant `CountOnlyClocksThatAreUp` still does harm. The rest of its test keeps the old scene. |
| `clocks_that_were_fast_at_a_restart_are_followed_as_soon_as_they_are_mended` | It also runs with restarted coordinators. |

### The independent check

A model that had not written these two changes read their diffs, and ran nothing. Neither test was wrong, and both are at least as strict.
The first now has no coordinator to show the step, which is harder, and its test still has running coordinators for 300 s. The second keeps its old case and adds one.
