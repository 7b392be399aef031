# Cold keys and restarts

| test | change | why |
|---|---|---|
| The simulator's excuse `awaits_the_gone`, for a log whose end waits for an operator | A spare also counts as restarted if the head names the very incarnation that its process had when it ended. (A first version also excused one that had ended long before and was later only declared dead, which a reviewer found too wide.) One juror must still be gone for good, and three must still have had a break. | In seed 2000000000051, a spare was killed 0.1 ms before a master named it in a new head. A backup then restarted without notes, and the other spare was destroyed. The rule `proof-of-end` leaves that to an operator, but the excuse counted only ends after the head's opening. The seed came to this when backups began to read their files in batches. |
