# Releases

**Summary.** A release is a commit with a version number. A running cluster can be rolled from the last release to the
current code, one process at a time. It can be rolled back until an operator raises its *feature level*, which allows
formats that the older code cannot read. The data that any release has stored opens in the current code. Nothing can be
upgraded from before the first one, such as [the baseline](baseline.md), `d79f931022dee146b17b5fd09fbceb2ac7cb7294`.
[docs/compatibility.md](../docs/compatibility.md) has the rules.

The first three releases got their numbers afterwards. Their programs all call themselves 0.1.0.

`scripts/release cut` adds a row, and the tests read the rows. So the table comes last, with the oldest release first.

| version | commit | date | last change |
|---|---|---|---|
| 0.0.1 | `301c64db00edb6b47e501377ed42f120344995d7` | 2027-01-01 | Let all nodes come back at new addresses with three coordinators, or at each other's |
| 0.0.2 | `8b5a952df2b29a5a0dca3c3877109f901f6be1df` | 2027-01-01 | Racks, the web page, the replication thread, and [a fix for lost writes](head-journal.md#a-restart-could-undo-a-close) |
| 0.0.3 | `be3a1d565d53e8295326be69809f16084dc375e4` | 2027-01-02 | Feature level 4, and [fixes for lost writes and wrong answers](bugs/README.md) |
| 0.1.0 | `72ec694d50a8e3d9d1baf6c3a6b2ac843fc76a96` | 2027-01-03 | Fences and inquiries, and [fixes for lost writes and wrong answers](bugs/README.md) |
| 0.2.0 | `b6fa2fdba0d3d44d30bee99f9da16420533a807c` | 2027-01-08 | Put back the script that a flood of connections makes fail, and close the changelog of 0.2.0 |
| 0.3.0 | `b3de0489135990b289102f7822c0462f4b4c985c` | 2027-01-08 | Let a stopwatch survive a clock that goes back, and list the expected failures anew |
| 0.4.0 | `6d0e8037e36c4dd04c471d9efcc652b372f4ab63` | 2027-01-08 | Count a sure spare among the disks that remember a head |
| 0.5.0 | `add6269354a411dcc239a6331a1c9905275d150b` | 2027-01-10 | Undo the dating of a Unix socket's close, which dropped unread writes |
| 0.6.0 | `88878fe30920c89a2ec09b447c251ad841e33490` | 2027-01-10 | Count a client's confirmations only where one master has served all its reads |
