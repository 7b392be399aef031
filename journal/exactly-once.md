# Exactly once: how to forget

Six of seven stock clients send an `INCR` again when its reply is lost. RIFL's cure is to save the reply with
the write. The hard part is dropping replies: a server that finds no receipt must tell a new request from one
that it has forgotten. The options were compared on paper; only the last was built (3d95575).

| option | why not |
|---|---|
| RAMCloud's client leases from the coordinator | Stock clients would have to get and renew them, and each recovery master must ask the coordinator before it serves. |
| An entry for each request, with an expiry | At 500,000 writes a second and ten minutes, some 24 GB. And the next owner's slower clock would run a forgotten request again. |
| A mark on first attempts | Stock clients send the same bytes again, and a first attempt can arrive after its retry. |
| A fixed ring of receipts for each slot | Strictly bounded, but on a hot slot other clients push a receipt out before its retry arrives. |
| **An entry for each client and slot, and a horizon** | |

A request carries the time of its first attempt. The record that drops a quiet client's receipts also raises
the slot's *horizon* to their latest time, and a request without a receipt runs only if it is later than
that. Both numbers come from the client, so no server's clock matters to safety. New receipts copy the
horizon, or a client's next request would hide that its earlier ones were forgotten.

## Cost

`cargo bench -p scatterback-commands`, a million keys over all slots, 100-byte values, 16 in a pipeline, on a very
busy machine: a `SET` appends 132 bytes in 0.88 µs, and within `ONCE` 184 bytes in 2.7 µs. The receipt is a second key,
and is not prefetched.

Receipts count as data. Their memory is bounded by the pairs of client and slot that were active in the last ten
minutes, so a new client id for every request costs about 100 bytes for ten minutes.

## What went wrong

- **It defeated newest-first recovery.** "No receipt" is certain only when the whole slot is replayed, so a
  write to a key that was long back waited anyway. Since 53bbd6a a refusal names the tenure, and a client
  that has had only refusals may quote it and skip the wait.
- That shortcut replaces receipts unread. Had the client's clock gone back, the horizon could later end up
  below a forgotten request. Found by reading; the Rust client now quotes a tenure only if its clock has not.
