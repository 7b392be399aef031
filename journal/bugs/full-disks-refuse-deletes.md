# With full disks even deletes are refused

**State:** open.

**How it showed.** In the simulator, with 30 segments of room on every disk, `DEL` gets `-TRYAGAIN a write needs three other machines whose disks are not nearly full`.

**Cause.** A delete is a tombstone that three backups must save, and masters take no writes on disks that are nearly full. The room that is left is for leases and for finishing copies ([why](../full-disks.md)).

**Why it is open.** A delete takes room at first, and frees some only after the cleaner has written new segments. It would need a reserve of its own, or it could cost the reads too. We did not try that.

**Test.** `known_bug_with_full_disks_even_deletes_are_refused`.
