# The keys of a trade whose verdict was lost expired, were counted and listed, and could be released

**State:** fixed from feature level 12 on.

**Who found it.** An independent test of 88878fe3, with `doubted_key_expires`, `doubted_delete_counts_again`, `doubted_keys_mislead_scans` and `rename_releases_half`.

**How it showed.** A confirmed transaction wrote keys at masters A and B. Both crashed before B had heard the outcome, A's verdict was lost, and the operator ran a plain `accept-loss`. B's keys got `-TORN`, as they should. But:

- A key whose lifetime the transaction had removed expired by that lifetime, and `torn` no longer listed it.
- `DEL` counted a token that the transaction had deleted, so it was redeemed twice.
- `KEYS` at B lacked the keys that the transaction had made, and had those that it had deleted.
- `RENAME k k` served the value from before the transaction.

**Cause.** B wrote the old values back with broken ties. That mark was made for `--serve-older`, where the value is real and only its partners are in doubt. Here nothing is known of the key, not even whether it exists.
[Scars](../scars.md) have that meaning, and every place that respects it asks for a scar. B had none.

**Fix.** B replaces the promise by a *lost decision*, and leaves the intents. Readers already refused an intent whose decision is lost. The index of scars counts that entry as a scar, so scans, tidying, `status` and `torn` follow with no case of their own.
An intent has no deadline, so nothing expires. To end the scar deletes the entry, which undoes the commit. `torn` now also names a key that only such an intent has made, and waits for a promise that may yet get a scar.

| option | verdict |
|---|---|
| Mend expiry, `DEL`, scans and `RENAME` one by one | Each would have to tell the two meanings of broken ties apart, and the next reader would forget to. |
| Write *lost* over every key | It destroys the old value, which is the right one if the trade was aborted. Scans would still need an index. |
| A plain scar whose directory has the decision's key | Release 0.6.0 could read it. But a false hit on a client's receipts would run a request twice, since the slot has no time of loss. |
| **A lost decision** | Chosen. It is one small write, which needs no whole slot. Release 0.6.0 would take it for an abort, so it needs level 12. |

A participant that had been told the outcome while it could not write used to throw that away if the home later said that it did not know. It now goes by it. That was found by reading, and has no test of its own.

**What failed.** The first form gave the entry an empty key directory, on which the search for a key panics.

**Cost.** B's slot refuses scans and counts until `torn` is run, and its older commits stay untidied until then. A cluster-wide scan was refused anyway, for A's slots.

**Tests.** The simulator's `verdicts.rs`, the mutant `LostVerdictLeavesNoScar`, and [the model](../../testing/model/src/verdicts.rs), which was written after the code.
