# `accept-loss` dropped intact patches, and served the older value

**State:** open where the base itself is lost, and otherwise fixed. It covers K16.

**Who found it.** A reading of [the journal of patches](../patches.md#recovery).

**How it showed.** In the client port, a hash had two small changes, and the first was lost. The second was dropped as well, and the hash was served as it had been before both.

**Cause.** A patch applied only to the entry whose number it names. Those that were left after a replay were thrown away.

**Fix.** The check after a loss first tries each such patch on the newest value that has survived. A patch has the checksum of its result, so if it overwrites all that the lost writes had changed, the key is exactly what it was confirmed to be.
If a newer patch is still left, the value is known to be out of date, and is withheld and named.

**Cost.** A patch that does not fit passes its checksum once in 2^32 tries, and only after an accepted loss.

**Reads before the check.** At first, a read could get an older value that the check then withheld for a patch or a partner's tombstone. Nothing in its own entry shows that.
So the check now begins with a search for such keys, and all keys of the damaged log wait for it, and thus for the replay. To hold them until the check's end would be simpler, but with too few machines for writes it cannot end, and nothing could be read.
The test is `a_value_that_the_check_will_withhold_is_not_served_before`. [An older test changed](../changed-fault-tests/after-a-loss.md).

**What remains.** If the whole value is lost, its other bytes are on no disk, and no recovery can make them up. The patch is 20 bytes at some offset, and does not even name its field.
Only writing whole values would avoid that. [It takes](../patches.md#measurements) 48 to 100 MB/s of each disk where patches take 10, which is all of the disk that the design assumes, and a large collection would still be lost with any one of its pages. We did not go back to that.
Patching only within one segment comes to the same, except for very hot keys.

**Tests.** `a_patch_survives_if_it_overwrites_what_was_lost`, `otherwise_it_has_the_older_value_withheld`, and the expected failure `known_bug_a_patch_is_lost_with_its_base`.
