# Releases

**Summary.** A release is a commit from which a running cluster can be upgraded one process at a time. A cluster can be
rolled from the last release in this list to the current code. It can be rolled back until an operator raises its
*feature level*, which allows formats that the older code cannot read. An older cluster passes through each release in
turn. Nothing can be upgraded from before the first one, such as [the baseline](baseline.md),
`d79f931022dee146b17b5fd09fbceb2ac7cb7294`. [docs/compatibility.md](../docs/compatibility.md) has the rules.

`scripts/release cut` adds a row, and the tests read the rows. So the table comes last, with the oldest release first.

| commit | date | last change |
|---|---|---|
| `301c64db00edb6b47e501377ed42f120344995d7` | 2027-01-01 | Let all nodes come back at new addresses with three coordinators, or at each other's |
| `8b5a952df2b29a5a0dca3c3877109f901f6be1df` | 2027-01-01 | Racks, the web page, the replication thread, and [a fix for lost writes](head-journal.md#a-restart-could-undo-a-close) |
| `be3a1d565d53e8295326be69809f16084dc375e4` | 2027-01-02 | Feature level 4, and [fixes for lost writes and wrong answers](bugs/README.md) |
