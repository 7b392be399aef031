# A switch from Valkey revived expired fields, and took the lifetime from hashes

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `moving/switch_drops_hash_lifetime` and `moving/switch_revives_expired_fields`.

**How it showed.** With no fault, 18 to 97 of about 2,000 hashes had no lifetime after a switch, and 817 of 824 expired fields were alive.

**The cause.** Valkey hides an expired field long before it deletes it. A round released such fields, so the copy deleted a hash, and its lifetime, that the source went on writing to. And Valkey passes on an `HEXPIRE` with all its fields if one has changed. A real replica revives the expired ones too, until the `HDEL` comes, but following had ended by then.

**The fix.** The rule `the-source-chooses`. Expired fields stay held until the source is paused. After a command on several fields, the source is asked which have expired, and those get a held deadline in 1970. To delete them would have brought back the first fault.
To wait for Valkey's `HDEL`s was no option, since it deletes nothing during a pause.

**The cost.** The last round of a switch also has the fields that the source has yet to reclaim. Each such command costs a Valkey source one more read.

**Tested by** `fields_that_the_source_has_yet_to_reclaim_stay_expired_and_their_hash_keeps_its_lifetime`.
