# The documents disagreed in 18 places

**State:** open in part, as the table says.

**Who found it.** An independent reading of the brief and of the manual of 0.4.0, which listed their promises.

A sentence was changed only if it was out of date, or promised what no design can keep. Otherwise the stronger promise stands, and the gap is [a known issue](../../docs/known-issues.md). This account is by reading, and none of the open gaps was tried for it.

| | the disagreement | outcome |
|---|---|---|
| 1 | The brief wants keys back in 2 s, and the manual said "briefly". | The guarantees now give the 2 s. **Open** on slow disks, on crowded machines and after repeated faults. |
| 2 | The brief refuses a master once it is declared dead, and the guarantees once another has its keys. | The verdict is made at a coordinator, which no request passes, so no master can stop at that instant. It takes effect with the seals, before any heir answers ([`wait-out-the-lease`](../../docs/rules.md#wait-out-the-lease)). No reply can show the difference. |
| 3 | The brief keeps all other keys served. | **Open:** locked keys, moving slots, masters short of jurors, shared direct connections and busy proxies. |
| 4 | The promises against loss and stale reads had exceptions. | Stale reads are [fixed](../hidden-pauses.md). Disks that all go back together cannot be told from a power cut. The other cases are **open**, under "A write can be lost after many faults". |
| 5 | The brief wants reads in tens of µs at full size. | **Open.** We measure 84 to 121 µs, and full size is simulated. It is now a known issue. |
| 6 | Keys must share a slot "either way". | Out of date, and corrected. |
| 7 | The proxy "always" applies a write once, and answers within 30 s. | No proxy can tell a client's repeat from a new write, so the table now names that. Long requests outlast the 30 s, which is **open**, and now a known issue. |
| 8 | Each write is on three disks, but not with `durability = "memory"`, or during a restart. | The README now names the setting, which is off by default. Two copies during a restart are **open**, and now a known issue. |
| 9 | A restart rewrites nothing, but only with its keeper. | A reboot ends the memory, so that cannot be kept. The manual is right, and the changelog of 0.4.0 links to it. [One needless case](restart-after-scan.md) is fixed. |
| 10 | Parts of a snapshot could hold half a request. | [Fixed](torn-parts.md). |
| 11 | `restore` takes "any version", and Redis 7 reads our files. | Newer encodings are [read now](restore-newer-encodings.md), and three kinds of data are **open**. The page now names Redis 7.2 for groups, as the list of commands did. That 7.0 cannot load them is now a known issue. |
| 12 | A node does not check its container's memory. | Out of date, and corrected. |
| 13 | Deletes go on with full disks, reads with two silent backups, and the store is back in 5 s. | Deletes are [fixed](full-disks-refuse-deletes.md) but for one case. That and the other two are **open**. |
| 14 | A lost segment stopped all requests across slots at its log. | [Fixed](trades-beside-a-missing-segment.md). A segment without a key directory is **open**. |
| 15 | A job holds up only its keys, or its slot. | **Open** for a direct client that closes at once. |
| 16 | Which healthy keys get `-TORN`. | The guarantees and the runbook now agree. That sound keys are withheld, and not named, is **open**. |
| 17 | A small change writes the difference, or the whole string. | The figures' sentence was out of date since [patches](../patches.md), and is corrected. |
| 18 | Two absent nodes at a restart reach a limit that should need three failures. | After a clean stop that is [fixed](end-cannot-be-proven.md), so the sentence was out of date. It now names the power cut, in which all servers fail. |
