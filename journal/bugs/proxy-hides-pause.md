# After a proxy's hidden pause, an abandoned write replaces an acknowledged one

**State:** fixed. The script is `record/proxy_hides_pause`.

**Who found it.** An independent test that recorded a load under faults.

**How it showed.** A write waited at a proxy, its client gave up, and a newer value was acknowledged. The proxy's machine then hid a pause of 1 s, and the older value came back.

**The cause.** The proxy kept the time of the close on its own clock, and put it on the master's by its latest reading. A reading from after the pause moved that time a second later, past the newer write.

**The fix.** A time is translated only by a reading from *before* it. A clock that stands still can then only make a stamp earlier, which is the safe side. The same function serves the times of giving way and of arrival, and a write's grace is counted from its start.
All links to a node share up to 256 readings. Without one that is old enough, the stamp is 0.

**What we decided against.**

- Only that rule. After a failover the proxy may never have used the new owner, and every write of a client that had ended its input would be refused, even on its own keys. So the proxy reads every node's clock in the background.
- Learning the pause from any one node's clock. That node may have been paused with the proxy.

**The cost** is a connection from each proxy to each node, and at most 256 small requests a second. With 1,000 nodes, an unused node's reading is up to 4 s old, which makes a first stamp 60 ms early.

**The tests.** `a_hidden_pause_of_the_proxy_moves_no_earlier_time`, and the model's flaw `LaterReading`. The script behaves with and without `SILENT`. The simulator's proxies hide no pauses.
