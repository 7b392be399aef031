# The audit

These changed while [the audit of release 0.2.0](../audit.md#the-runs-for-release-020) was written and run.

| check | change | why |
|---|---|---|
| P37 and P40 | A proxy may close a connection or give an error while a scenario is restarting it. | Only new scenarios restart proxies. |
| P25 | A scan may show a key with `-restoring-` in its name. | `restore` makes such keys, as the manual says. |
| P86 | `-OOM` no longer counts as a refusal that nothing overtakes. | The product [stopped promising that](../refused-pipelines.md#a-second-readers-attacks). Release 0.1.0 never had. |
| The new scenarios | Their peers have addresses that are not on loopback. | A node on loopback takes the whole cluster to be on its machine, so a pause of only two processes there gave stale reads. |
| `restore-again` | It names the snapshot's file with five digits for each slot. | That is the file's name. |

## Review

A third reader compared what 983d9a38 changed in the checks and set-up of the older scenarios, and read 93c3a513. No fault, load or limit of those has changed. The first, second and last rows are approved.
The third and fourth rows changed drafts that did not land, so there was nothing to compare. They agree with the rules.

The fixes for two tests that failed rarely (3c478be0 and b4342f12) change no test.
