# Tests that changed with the detours for reads and large messages

| test | the change | why |
|---|---|---|
| `a_detour_is_taken_round_links_that_lose_only_large_messages`, formerly an expected failure | Besides inventories, it loses every message of over 1,400 bytes on those links. | No link tells messages apart by their kind. As it was, a test of 10 kB would have passed a link that loses a short inventory. |
| `an_heir_that_cannot_read_the_log_hands_its_slots_on` | The heir gets no answer by any route. The old scene is unchanged, as `an_heir_without_its_links_to_the_heads_backups_answers`. | A detour now ends the old scene, so it no longer reached the hand-over or caught `HeirTestsNoLink`. |
| the expected failure of [the second cut-off master](../bugs/second-cut-off-master-stays.md) | It is replaced by a scene in the simulator, and a unit test whose masters also report that they are isolated. | It had passed with a fix that made things worse. |
| `a_fence_beside_an_active_coordinator_is_lifted` | The standby also loses what comes by a detour. | It must not hear the active coordinator, or it never sends the fence that the test is about. |
| the hunt for `CountPastAbandonedHead` | Its scene is played without spares, and also runs so without the mutant. The scene with spares still runs. | The mutant escaped in all twelve worlds once the new messages had changed their random choices. |

An independent review of the first three, from the diffs, found them as strict. They had lost the case of a master that is cut off but not isolated, which is back as an expected failure.

## The independent check

Another model read the diffs of the last two, and ran nothing.

- **The fence is as strict.** The further loss only sets the old scene again. The test still waits for the fence, and has the same limit.
- **The hunt is weaker in one respect.** Both scenes run as tests, but nothing shows any more that the one with spares can catch `CountPastAbandonedHead`. A scene that does so without luck is still wanted.
