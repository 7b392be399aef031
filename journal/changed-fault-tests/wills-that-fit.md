# A test that changed with wills that fit

| test | change | why |
|---|---|---|
| `known_bug_segments_are_read_again_for_warm_heirs_that_are_only_behind` | Its heirs replay 5 MB/s, and not 20. The limit of 5% is the same. | With [the new wills](../freeze-at-the-peak.md), its eight seeds stopped showing the bug, which is still there. At 20 MB/s, 40 seeds read 1.2 to 5.1% twice, and only one was over the limit. At 5 MB/s all 40 were, with up to 40%. |
