# One connection of a stranger froze a node or a coordinator for 7 s

**State:** fixed.

**How it showed.** A caller without any certificate of the cluster showed a peer port some 240 made-up certificates that named each other as issuers
(`security/stranger_chain`). The handshake took 6 to 8 s of the event loop's time, and the node was declared dead.

**The cause.** The caller's intermediates were handed to the search for a path to the authority, which may take 200,000 steps.

**The fix.** Intermediates are ignored, since a cluster's authorities sign every certificate themselves. That holds on the peer ports and on the port of a waiting member of the store.
It also holds when a process dials a peer, because anybody may listen at the address of one that is down. A caller's time to say hello now counts from when it
connected, where each byte used to renew it.

**The tests.** `neither_end_searches_the_intermediates_that_the_other_shows` and `a_caller_gains_no_time_for_its_hello_by_sending_it_slowly`, in `scatterback-runtime`.

**The cost.** Hand-made certificates for the peer ports or the store cannot have an intermediate authority. A process that is given one refuses to start, and names the file.

**Attacked.** The handling of certificates was only read. On real processes, 22,000 idle connections to a peer port took all of a node's 20,000 files, and it accepted no more clients. A peer port now keeps at most 2,048
connections of strangers and operators, and closes the oldest. `strangers_cannot_use_up_the_files_or_keep_a_peer_out` failed before. The cost is that a flood can push out a member that is slow to say hello, which then calls again.
