# A safe read in one round trip

**Summary.** The proxy and the Rust client ask the three backups of the master's head whether they have sealed its log, while the read is on its way. The master answers at once, and the sender keeps the reply back until all three have said no.
A recovery does nothing new for that. The rule is [`witnesses-vouch`](../docs/rules.md#witnesses-vouch).

## The problem

Release 0.5.0 [stopped believing senders' clocks](bugs/stale-read-by-stamp.md), so every read waited for the master's own round to its jurors. At the customer's load a stock client's median read went from 37 µs to 187 or more, where Valkey took 64.

A reply is fresh if no heir had answered when the read *began*. So the question need not follow the read's arrival, and the sender can ask it at the same time.

## Who the witnesses are

| option | a recovery needs | the names change | result |
|---|---|---|---|
| one group for each sender | a quorum of every group | never | One lost group stops all recoveries. With a zone and a node lost, 80 to 136 of 405 masters' logs would wait (modelled). |
| three nodes that each head names, the same from head to head | one more seal, and a new field in each head | seldom | Eleven triples could block a log, where ten do now. Modelled, and not built. |
| **the head's three backups** | nothing new | with each head | Chosen. |

Any three jurors include one that a recovery has sealed. The master's own confirmation rests on just that, so every case of restarts, namesakes and old disks that [the jury](jury.md) has settled holds here too.
One thing differs. The answers may come *before* the master has seen the read, so the master checks the names when it does. That is enough, because a head that a recovery has taken for the end is never ruled out, and no other head then counts.

The price is that names go out of date, every 4 s at the customer's rate of writes. The first batch after that is confirmed by the master, as before, and its reply brings the new names. So a connection that reads less often than its master changes heads gains nothing, and soon stops asking.
Fixed witnesses would serve those too. We did not think that worth a second fence.

## The master's consent is for one batch

The first design named the witnesses once for each connection. The master would then have to mark each reply that it had confirmed itself, and RESP2 has no place for that.
`CLIENT WITNESS` ahead of each batch costs about 70 bytes and one more command. Its reply says which of the two confirms the batch, and carries the clocks. The master keeps only a count.

## When a witness is late

| option | result |
|---|---|
| Repeat the read the old way. | The sender must keep each request, and repeat all that are behind it too, or a pipeline's reads would go back in time. Not built. |
| **Ask the master to confirm afterwards.** | Chosen. The replies wait in their order, and whichever proof comes first releases them. The master turns to its spares, so one silent backup costs about 3 ms. |

If the master refuses, the replies are replaced by `-TRYAGAIN`, which the proxy and the client already repeat in order.

## Expired keys

The master's own round also shows it a hidden pause, before the read runs. Without that, it would show a key that had expired while its clock stood still. The model has that as `ClocksAreNotCompared`.

| option | result |
|---|---|
| The master confirms every read that meets a lifetime. | Safe, but sessions and locks would gain nothing. |
| Replies and answers carry the cluster's time. | The backup's thread does not have it, nor knows whether it is in doubt. |
| **The master says what each witness's own clock must show.** | Chosen. It already keeps those bounds, so the test is the one that it would have made, to the same 1 ms. |

A master or a witness that is over 1 ms late fails that test too, which costs a confirmation. The bounds widen by a 64th of their age, so a master that consents asks its jurors in the background every 64 ms, unless writes do that.

**The model found that a confirmation afterwards is not enough by itself.** It succeeds for a master that is alive, although its clock was wrong when it replied. So it is refused if the time has been corrected since the consent.

**A wrong guess.** We also had a witnessed read confirmed before it deleted an expired key, against a clock that leaps (95d87ebf). Its scene failed all the same: the sweep deletes the key in that very turn, before any juror is heard. That is so without witnesses too, for a leap of under 1.6 s. The rule protected nothing, and is gone.

## Signatures

Clients must not reach the peer port, so the questions go to the client port, by UDP.

| option | result |
|---|---|
| A key from the TLS session with the witness. | The sender would have to keep a connection to each, and clusters without TLS would need a second path. |
| A key that the master derives, and shares with its backups. | It needs a secret in each head. |
| **A pass from the witness, derived from one secret of its process.** | Chosen. It takes one short connection for each sender and witness, which logs in like any other. The witness remembers nothing. |

Datagrams are signed with or without TLS. So the port answers no stranger, and never with more than it was sent. SipHash was already a dependency, and has no I/O or threads, so the simulator signs too.

## When to ask

- **Trials come first.** A connection asks three times beside reads that the master still confirms. So blocked datagrams delay no read at all.
- **A late round costs about as much as 64 others gain.** A connection keeps that account, and rests for 50 ms when it is four behind. Each rest doubles, up to 10 s, and shrinks only after a second of success.
  In a unit test, a firewall that passes a tenth of 10,000 rounds a second delays fewer than 60 reads in a minute.
- **A busy sender does not ask.** A rate would be wrong on the next machine, and the number of reads under way on the next network. The number of requests that it has whenever it sends depends on neither.
- **A busy master declines,** beyond 64,000 consents a second.
- **Sockets are shared.** We first gave each connection its own, which would have taken a client of 400 nodes past 1,024 files.

## The tests

[The model](../testing/model/src/witnesses.rs) has two heads, six jurors, a restart, moves and other changes, and a hidden pause. It finds no stale read, and one for each of 17 flaws.

| flaws of the model | mutants |
|---|---|
| of the sender, the master and the witness | the twelve of `witnesses-vouch` in [the tests' guide](../testing/README.md#each-rule-can-be-seen-to-matter) |
| `NamesakeSeals` | `NamesakeFences`, `RestartedSpareVotes` |
| `RecoveryLacksOneSeal` | `ProofLacksOneJuror` |
| `RecoveryCountsTheFirstHeadsSeals` | `ClosedHeadIsEnd`, `ToldSpareVotes` |
| `RefusedConnectionCountsAsExit` | `RefusalProvesExit` |
| `ChangeIgnoresTheDead` | `FunctionsIgnoreTheDead` |

Those of the recovery are older, and are caught without witnesses, since the recovery is the same.

**Ten of the twelve escaped at first.** The scenes let the deposed master's wall clock run on, so it doubted its time and consented to nothing. And the comparison of clocks would have hidden each flaw of the fence, so those scenes switch it off.
