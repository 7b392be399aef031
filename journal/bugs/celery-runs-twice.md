# Celery runs a task twice when a node restarts

**State:** fixed in 0.6.0 ([how](../two-feeds.md)). The rest of this page is about 0.5.0, where it was: open.

**Found by** an independent test of the clients (`celery_runs_twice`), with Celery 5.7 and its defaults.

**How it shows.** Through 12 crashes or clean restarts of nodes, 1 to 4 of about 2,300 tasks ran twice, in four of six runs. None was lost. Release 0.4.0 repeated none in three runs.

**Cause.** It comes from our fix for silent gaps: the proxy now closes a subscriber whose node has gone. A worker subscribes to a control channel, and logged a lost broker each time. We infer that it then restored the tasks whose acknowledgements were under way.

**Why it is not fixed.** A close is the only way to tell a stock subscriber that it may have missed messages, and the old bug lost those in silence. A gapless move of a subscription needs nodes that keep messages, which we have not built.

**Test.** None shows the repeat, since the tests do not run Celery. `a_subscriber_is_closed_if_its_node_dies` shows the close after a crash, and `known_bug_a_subscriber_is_closed_when_its_node_restarts_cleanly` shows it on real processes in a roll.
