# Tests of what is served after a loss

No limit, wait or seed changed.

| test | change | why |
|---|---|---|
| `a_torn_collection_is_not_served_while_the_replay_is_unfinished` | An inherited string must now wait for the replay, and be right afterwards. A new one must be served meanwhile. | A part of the log that is yet to come [may show the string to have gone back](../bugs/patches-lost-with-their-base.md). This is weaker on availability. |

An independent check found that this is **not as strict**, since the old test demanded that the string be served. We kept the fix, since serving it can be a wrong answer.
