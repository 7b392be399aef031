# The test of a member with an older etcd

A script against real processes rolled a store from etcd 3.5 to 3.4, and demanded that every member return. etcd itself refuses to join a store of a later minor version, so no launcher could pass.
Its successor restarts one member on 3.4, and demands that it says why it stops, joins nothing, keeps its log, and returns with 3.5 ([the decision](../telling-things-apart.md#store-member-keeps-its-logs)).

## Review

A second reader compared the two. The old demand was wrong, but the successor had lost the keys, the crashes of all five members with a node, and half of the wait of 30 s.
Those are back. It now also demands that the store's list of members is unchanged, and that the other four serve meanwhile.
In that form it is approved. With etcd 3.5.21 and 3.4.23 it passes, whereas release 0.1.0 joins 15 times and loses its log. The old script still stands for rolls to later versions.
