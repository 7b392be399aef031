# A log waited for good for the backups that had given its lease

**State:** fixed. **Found by** seeds 4357 at e6c1d834 and 607 at f31f9046.

A master that was partly cut off kept a head without writes on two backups. Both machines were then lost for good. The master joined again with its own disk, but its old log got no end, so its keys stayed unavailable.

The coordinator wanted an answer from one of those two addresses. Once the master had joined again, it took any answer, even that of an empty stranger. Such an answer says nothing, so the return alone is as good a fence, and it now counts as one.

Seed 607 fails without the fix. There is no scripted test yet, and the model was not changed.

**What it costs.** A second reader found one history that the wait had covered by chance. A master of 0.5.0 leaves no stamp on its disk, so an image of that passes for its restart. If it is cut off with the givers of its lease, it can then serve old values. Before, one of those had to be replaced as well. Keeping the wait for logs without a stamp would close that. It is [an open bug](../../testing/expected-failures.md#a-read-can-show-an-old-value).
