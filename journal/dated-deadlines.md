# Deadlines that are dates

**Summary.** [One clock](one-clock.md) turned each `EXPIREAT` into a lifetime, so a step of the cluster's date moved it. A key that got a right date while most clocks were an hour behind lived an hour too long, which release 0.5.0 had got right.
From feature level 10 on, a deadline is stored as what it was given as, and the date waits two minutes before it follows a step back.

## Storing both kinds

Only the last option was built.

| option | against |
|---|---|
| only wait two minutes | `EXPIRETIME` still moves when an operator corrects the date, and the key then goes at the wrong one |
| rewrite the deadlines at each step | every key, on every master, and in every dead log |
| one kind for each hash | a hash that mixes `HEXPIRE` and `HEXPIREAT` keeps the bug |
| the top bit for dates | the tree of a hash's deadlines uses it, and a client's `PEXPIREAT 9223372036854775807` has every lower bit set |
| **a window of 2^48 numbers, 213 million years from now** | Chosen. No entry grows, and code that overlooks the window takes a date for "never", which loses nothing. A date inside the window is moved to its start. |

Lifetimes and dates pass independently, so each index has two *lanes*: a buffer's earliest deadline, the hashes that are due, and a hash's count of expired fields. A hash keeps one tree, in which its dates are a second run of ranks.
One that has dates pays 19 to 40 bytes for the second lane. A key's deadline costs one more comparison.

Two things followed that we had not expected.

- **The expiry watermark is a steady time.** A date that had passed by it was shown as gone without a write, and a step back would have revived the key. So the calendar keeps the date that the watermark had reached, and a new deadline below that becomes a lifetime.
- **A hash could exist without fields.** If its dates had passed and the date then stepped back, its last deadline lay in the future again. A lane whose fields have all expired now says that it has ended.

## The two minutes

| one history | the other |
|---|---|
| The servers' clocks are wrongly 5 s behind. A right client names a date 10 s ahead. | They were fast, and have been corrected. A client whose clock was corrected too names a date 15 s ahead. |

The servers see the same. The manual of 0.5.0 promises the first for two minutes, so the second client's key goes 5 s early, as it did then, unless an operator runs `accept-time`.
We do better than 0.5.0 where that would delete the key at once. A date that has passed, and is nearer to the clocks than to the held date, is taken to come from a stepped clock, and becomes the lifetime that it meant. Its `EXPIRETIME` is off by the step until the hold ends.
`ONCE` goes by the clocks throughout, since a proxy's clock steps with the servers'.

A step back that undoes an `accept-time` of the last 20 minutes is followed at once, as in 0.5.0.
