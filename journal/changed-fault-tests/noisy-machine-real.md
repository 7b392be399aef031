# Tests of real processes that failed on a noisy machine

The stress was several copies of a test at once, on eight cores that also ran the whole suite. A "slow disk" added up to 60 ms to each sync. No limit was changed.

| test | cause | change | failures before | after |
|---|---|---|---|---|
| `a_long_script_whose_client_at_a_proxy_has_given_up_ends_once_a_write_waits_for_it` | The script begins with `INCR`, on a key whose value is no integer. So it ran for ever only if the test's probe, a `SET` to 0, came first. Otherwise it failed at once, and the test waited 60 s for it to reserve its key. | The script has a new key in the same slot. | 1 of 6 | 0 of 12 |
| `so_does_the_next_process_of_a_node_that_was_stopped` | It subtracted two sums of the nodes' counters, but the restarted node counts from 0. The difference was too small by all that its last process had counted, and sometimes negative. | Each process is compared with itself, which is stricter. | 2 of 16, and 6 of 6 with a slow disk | 0 of 12, and 0 of 4 with a slow disk |
| `two_members_on_whose_databases_etcd_fails_do_not_keep_the_others_from_a_quorum` | The store's client sends further copies of a slow write. One followed the last commit, and had reached only members 0 and 1 when all were killed: their logs ended at 31, and member 2's at 30. That is the scene of `known_bug_three_members_wait_for_two_that_showed_a_last_write_and_failed`, and not this test's. | `commit_without_the_last_two`, which other tests use too, makes its last five commits with a client that waits 1 s before it sends a copy. The clients that check the outcome are as before. | 1 of 11 | 0 of 4 |
| `a_snapshots_functions_are_those_of_its_instant` | It loads a library up to 2,000 times. A node stood still during one load, which was rightly answered `INDOUBT … send it again`. | `load_library` sends it again on that error alone. | 1 of 15 | 0 of 4 |
| `no_server_listens_beyond_loopback_without_authentication_unless_told_to` | It had got the last block of ports, which reached past 12,000. The cluster in the first block had that port for its peers, so nothing could listen there on all addresses. | `Ports::claim` no longer gives out that block. | 1 of 22 | that port is no longer used |

After these changes, all five also passed in four runs of all or most of the suite, with 10 to 14 tests at once on eight cores. Two of those runs added up to 10 ms to each sync.

**One failure was left alone.** With over twenty tests at once on eight cores, a node waited 1.1 s for a core and was rightly declared dead, which failed `many_clients_that_never_read_are_dropped_before_they_fill_memory`. Most tests' clusters have a failure timeout of 1 s, so such a stall can fail others too.

## The independent check

A model that had not written the changes read their diffs, and ran nothing.

| test | was it wrong? | verdict |
|---|---|---|
| The long script | Yes. Its scene depended on a race with its own probe. | As strict. The script, the limits and the checks are the same. |
| The next process of a stopped node | Yes. It subtracted the counters of different processes. | Stricter. The old process's bytes no longer hide the new one's. |
| The two members on whose databases etcd fails | Its scene was. The failure was a real bug, which is a known issue with an expected failure. | As strict for the scene that it names. But all 16 uses of `commit_without_the_last_two` now seldom meet a trailing copy, and could no longer find another bug with one by chance. |
| A snapshot's functions | Yes. `INDOUBT` is a lawful answer, and `LOAD REPLACE` may be repeated. | The check of the snapshot is as strict. Needless doubts now pass wherever `load_library` is used, also in `functions_move_in_from_valkey_and_out_again`, which had not failed. |
| The listeners beyond loopback | The harness was. | As strict. The test is unchanged. |

## Too many clients

`a_client_that_never_reads_harms_only_itself` failed once, beside the audit, and in none of 48 further runs. By reading, a seat that the test had just given up became free in the middle of its crowd, so the last client was rightly admitted.
It now waits for the free seats, and demands that exactly the eighth client is the last to be served. It passed 30 of 30 runs. An independent reading found the same race, and the new test stricter.
