# The proxy answered a client's `ONCE` without its receipt

**State:** fixed

**Found by** an independent test of the proxy, with the scripts `once_exec_false_nil` and `once_retry_other_slot`.

**How it showed.** Both follow the manual's "transaction that happens once", and lose the first reply.

- The slot moved, or its master died, between the retry's `WATCH` and `EXEC`. The retry got nil, took a new name, and paid again.
- The purchase had two slots, and the retry read only a key of the second. It got that read's reply, which says that nothing was bought.

**Cause.** On a lost watch the proxy made up the nil, in five places. And it chose a request's home, where the receipt lies, by the first key of each attempt.

**Fix.** The rule is [`receipts-answer-retries`](../../docs/rules.md#receipts-answer-retries). `Plan::send` no longer makes a nil, and every request in a client's `ONCE` ends in `Plan::run_named`.

| what the proxy made itself | now |
|---|---|
| nil for a lost watch | It settles the name, and gives the saved reply, or nil once no attempt can run. A later watched attempt gets nil too, and not "given up", or the recipe would repeat it for ever. |
| nil for a `SETTLE` with a lost watch | The watch is ignored. |
| the home | The slots' notes decide it. A note is the receipt of an `ECHO`, under a name made from the client's, so nodes of 0.4.0 keep it too. |
| its own subscribers in a `PUBLISH`'s count | They are left out. They differed between attempts, could be added to another command's reply, and broke `SETTLE`. |
| the messages of sharded channels in several slots | Each retry published them again, and one with other commands saw them in its reply. They now go under names made from the client's, and the saved reply is marked. |
| errors, such as `-EXECABORT`, `-NOSCRIPT` and `-UNAVAILABLE` | Unchanged. As at a node, they concern only that attempt, and the recipe starts again. |

The Rust client takes no name from its caller. Its `watch` settles a lost commit before it tries again.

**Designs that lost,** on paper:

- The first watched key as the home. A `SETTLE` without `WATCH`, or a retry across the upgrade, would look elsewhere.
- One note, in the slot of the name. A client may use one series of numbers for each slot, and each request would need a further master.
- The receipt itself in every slot. It needs a new feature level, and a client's `acked` would drop other slots' replies.

**Cost.** One more round trip to the backups, and one small receipt in each slot for 10 minutes, for an `ONCE ... EXEC` that spans slots, is watched or only reads. An attempt through a proxy of 0.4.0 leaves no notes, so only a retry with the same first key finds its receipt.

**Beside a proxy of 0.4.0.** Under faults, with an old proxy beside a new one, purchases across slots ended with wrong balances in 3 of 3 runs. An independent test of the upgrade traced that to this bug, with `once_beside_old_proxy`, which needs no fault. The old proxy keeps the receipt in the slot of the attempt's first key, and neither writes nor reads notes. So a retry that reads only the payee gets that read's reply, and one with the same commands in another order pays twice. The nodes' release made no difference.

| first attempt, then retry | wrong |
|---|---|
| old proxy, then old, with another first key | 20 of 20 for each such retry, also with 0.4.0 alone |
| old, then new, or new, then old | the same |
| any of those, with the same first key | 0 of 360 |
| two new proxies, with any retry | 0 of 200 |

The run under faults failed with 0.4.0 alone too, and both passed once the retry read the payer. A new proxy could ask every slot for an old one's receipt, which was not built. Nothing can make an old proxy look elsewhere, so [the upgrade steps](../../CHANGELOG.md#upgrading-to-050) say to keep the first key until the last one is gone, and its receipts have expired.

**Tests.** The four in `real/proxy/once.rs`.
