# The expected failure for a promised key demanded a wrong answer

`known_bug_a_promised_key_cannot_be_read_while_writes_are_refused` left a trade's verdict unsaved, refused writes, and demanded the old value of its key within 2 s.
That answer [can break linearizability](../bugs/promised-keys-unreadable.md) while the verdict may still count. The fix has the master drop the verdict first, and the port's tests have no master.

`a_promised_key_can_be_read_while_writes_are_refused` has the same scene, and makes the master's two calls itself. It demands the same value within 0.1 s, and covers two more states.
`all_keys_of_trades_can_be_read_while_writes_are_refused`, in the simulator, checks that whole nodes do so within 2 s.

`the_status_names_a_master_whose_writes_cannot_be_saved` left a write unsaved for 3 s, which a master now drops. It has the same scene and checks, with the mutant that keeps such writes.

## The independent check

A model that had not written the changes read their diffs.

| test | verdict |
|---|---|
| The expected failure | It was wrong, since its verdict could still count. Its two replacements together are as strict. |
| `the_status_names_a_master_whose_writes_cannot_be_saved` | **Somewhat weaker.** It checks the report only under a mutant, although a real master keeps a write from during a replay. That scene would need none. |
| `a_promised_key_whose_outcome_is_final_can_be_read_while_writes_are_refused` | **Weaker, and not recorded above.** It was folded into the new test, which always drops the unsaved writes first. The old one read without a drop, as at a master that cannot drop. It was run again, passed unchanged, and has come back. |
