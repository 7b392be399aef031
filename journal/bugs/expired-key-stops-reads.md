# While writes were refused, one expired key made an MGET across slots fail

**State:** fixed, at feature level 8.

**Found by** an independent test of storage, `expired_key_stops_reads`.

**How it showed.** After one crash among four nodes, every `GET` was right. But each `MGET` or `EXISTS` of ten keys, one of which had expired, got `-UNAVAILABLE`.

**The cause.** A plain read may leave out its tombstones once the expiry watermark has passed them. A trade lacked that rule, and so became a write. And a vote waited until all of its master's log was saved, which a crash among four can put off for ever.

**The fix.** A trade that has only found keys expired says so with its writes, and a home that can write no verdict leaves the writes out. A participant then votes without writing if *its own* map has the watermark. The home's map would not do, since a master with an older one and a slow clock could show the key again.
A vote without writes now waits only for the entries that were lent.

**The cost.** As for a `GET`, the first attempt after an expiry gets `-TRYAGAIN` while the watermark is raised.

**The test** is `a_read_across_slots_shows_an_expiry_by_the_watermark_while_writes_are_refused`.
