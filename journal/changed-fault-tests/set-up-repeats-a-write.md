# A test's set-up sent a write twice

**How it showed.** CI failed on ef12d6f9, in `a_snapshot_under_load_and_across_a_crash_loads_into_valkey_and_into_a_smaller_cluster`, with `BUSYGROUP Consumer Group name already exists`. The same code had passed before.

**The cause,** by reading, since the cluster's logs were not kept. Before any fault, the test fills a stream with a script of 52,000 `XADD`s. Its stock client had a timeout of 2 s, after which it sends the request again.
Beside thirty other clusters the script can take longer, and the manual allows it a minute. The second run then finds the group that the first has made. The product did nothing wrong.

**The change.** `Fixture::stock_client` waits for 60 s, which also covers the other tests that send such writes. `write_data` and `check_data`, which are safe to repeat and may meet a paused node, keep their 2 s. No assertion, workload or fault has changed.

**The independent check** found it as strict. It noted that one read in `threads.rs` lost an implicit bound, and that one in `damaged_memory.rs` could spend all its time on a silent node. Both keep their 2 s.
