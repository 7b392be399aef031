# Exactly-once writes: how a server may forget its saved replies

**Summary.** Six of seven stock Redis clients send an `INCR` again when its reply is lost, and so count twice. Our
`ONCE` command wraps a write, and saves its reply in the same log record, as RAMCloud's RIFL does. A repeat then gets
the saved reply, which we call a *receipt*. The hard part is dropping old receipts, because a server that finds none
must tell a new request from one that it has forgotten. Each request carries the time of its first attempt, by the
client's clock. We keep one entry for each client and slot, and for each slot the latest such time among the receipts
that it has dropped (3d95575). A request without a receipt runs if it is later than that, and otherwise gets
`-FORGOTTEN`. No server's clock matters to its safety. A `SET` within `ONCE` appends 184 bytes instead of 132.

## The options

We compared the options on paper, and built only the last.

| option | verdict |
|---|---|
| RAMCloud's client leases from the coordinator | Stock clients would have to get and renew them, and each new owner of a slot must ask the coordinator before it serves. |
| An entry for each request, with an expiry | At 500,000 writes a second, ten minutes of receipts take some 24 GB. And the next owner's slower clock would run a forgotten request again. |
| A flag that the client sets only on a request's first attempt | Stock clients send the same bytes again, and a first attempt can arrive after its retry. |
| A fixed ring of receipts for each slot | Its size is strictly bounded, but on a hot slot other clients push a receipt out before its retry arrives. |
| **An entry for each client and slot, and a dedup watermark** | Chosen. |

A request carries the time of its first attempt. The record that drops a quiet client's receipts also raises the slot's
*dedup watermark* to the latest time among them. A request without a receipt runs only if it is later than that
watermark. Both numbers come from the client, which is why no server's clock matters. A client's new receipts copy the
watermark, or else its next request would hide that its earlier ones were forgotten.

## What it costs

We measured with `cargo bench -p scatterback-commands`, on a million keys over all slots, with values of 100 bytes and
pipelines of 16, on a very busy machine. A plain `SET` appends 132 bytes in 0.88 µs, and within `ONCE` it appends 184
bytes in 2.7 µs. The receipt is a second key, and is not prefetched.

Receipts count as data. Their memory is bounded by the pairs of client and slot that were active in the last ten
minutes. So a client that uses a new id for every request costs about 100 bytes for ten minutes each time.

## What went wrong

All three mistakes belong to [the first version's recovery](freeze-first-version.md), which served recently written keys
before the rest of a dead master's log was replayed. [Answering on demand](on-demand.md) has since removed the shortcut
that is described here.

- **`ONCE` defeated that early service.** The absence of a receipt was certain only when the whole slot was replayed, so
  a write to a key that was long back waited anyway. From 53bbd6a on, a refusal named the slot's *assignment* (its
  present term of ownership). A client that had had only refusals could quote the assignment, and skip the wait
  ([rust-client.md](rust-client.md#exactly-once-writes-had-to-wait-for-the-whole-replay)).
- **That shortcut replaced receipts without reading them.** If the client's clock had gone back, the watermark could
  later have ended up below a forgotten request. We found this by reading, and the Rust client then quoted an assignment
  only if its clock had not gone back.
- **The shortcut could run a write twice**, as a reviewer found (25de71e). It treated a receipt as absent if the replay
  could still replace it, trusting that this never holds for a receipt of the present assignment. That fails in a move.
  When the old owner dies, its log is replayed from disk, and that log has gone on to higher sequence numbers than the
  new owner's writes. A repeated `SET` then overwrote a later one. The fix was to look at whatever receipt the log has:
  an old one does no harm, and one of the present assignment is always the newest. Capping the old owner's sequence
  numbers in the master would have done too, but the rule would then have rested on two crates. No random client of the
  simulator quoted an assignment, so two scripts did, with a mutant for this bug and one that accepted any assignment.
