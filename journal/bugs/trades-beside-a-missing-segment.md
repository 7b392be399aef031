# A missing segment made a master refuse every request across slots

**State:** fixed. This is K71, and the product's side of W31.

**Who found it.** The audit's `lost-copyset`, for release 0.4.0. The audit was then changed to avoid it.

**How it showed.** While all copies of one segment were missing, `MGET` got `-UNAVAILABLE` for any key of that log's slots, although `GET` served the same key.

**The cause.** A slot's master refused to lend any key while the slot had a gap. Requests within a slot had a finer test.

**The fix** is ported from [the unreleased work](../unreleased-features.md). Both kinds of request now meet the same two tests, `awaits_check` and `Gap::bars`.

**The cost.** Between `accept-loss` and the new copies, such a slot still takes no write across slots. One that was made while the segment was missing is withheld after an accepted loss, like the earlier ones. Its values are kept.

**The tests.** `a_missing_segment_refuses_only_the_trades_whose_own_keys_it_withholds`, `trades_go_on_beside_a_missing_segment_and_a_loss_takes_none_of_their_values`, and `lost-copyset` with its `MGET` back.
