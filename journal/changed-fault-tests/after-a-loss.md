# Tests of what is served after a loss

No limit, wait or seed changed.

| test | change | why |
|---|---|---|
| `a_torn_collection_is_not_served_while_the_replay_is_unfinished` | An inherited string must now wait for the replay, and be right afterwards. A new one must be served meanwhile. | A part of the log that is yet to come [may show the string to have gone back](../bugs/patches-lost-with-their-base.md). This is weaker on availability. |
| The audit's client with its own `ONCE` | For five minutes after an accepted loss, and in any slot, it follows the manual, and sends a request that is not in doubt again with the time that `-FORGOTTEN` names. | New requests are now [refused for up to five minutes](../bugs/once-after-a-loss.md). |
