# A safe read in one round trip

**Summary.** The proxy and the Rust client ask the three backups of the master's head whether they have sealed its log, while the read is on its way. The master answers at once, and the sender keeps the reply back until all three have said no.
A recovery does nothing new for that. The rule is [`witnesses-vouch`](../docs/rules.md#witnesses-vouch).
Its rules for busy senders and masters are gone: see [witnesses-under-load.md](witnesses-under-load.md).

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
- **A slow answer is no lost one.** We first counted every round that was 1 ms late. On a machine with a load of 100, senders then rested for good, although the master's own rounds were just as late. A round now counts only if an answer is still missing when the master has confirmed it.
- **A busy sender does not ask.** A rate would be wrong on the next machine, and the number of reads under way on the next network. The number of requests that it has whenever it sends depends on neither.
  That alone was too lax, as the figures show. So it also stops while it has several reads under way, and its datagrams would take a fifth of its time, which it measures.
- **A busy master declines,** beyond 64,000 consents a second.
- **Sockets are shared.** We first gave each connection its own, which would have taken a client of 400 nodes past 1,024 files.

## The figures

These are three alternating runs of one build at feature levels 9 and 10, on a quiet virtual machine of 32 EPYC cores, where a system call that sends is slow. Four masters got 18,750 requests a second each, 80% of them reads.
The senders were four threads with a Rust client each, or four proxies. Valkey's median read was 72, 69 and 71 µs.

**The first build (c77bd626) missed both aims by far:** 0.6 of Valkey's time from the Rust client, and 100 µs through the proxy. Its backups still answered on the replication thread.

| | the master confirms | witnesses | questions sent before the read | asking whatever the load |
|---|---|---|---|---|
| the Rust client's median read, µs | 344, 250, 335 | 245, 305, 243 | 252, 257, 237 | |
| through a proxy | 494, 445, 455 | 425, 429, 363 | 514, 431, 417 | |
| one busy client of a proxy, thousands a second | 2, 2, 2 | 3, 3, 5 | | 3, 3, 5 |
| four | 20, 20, 21 | 18, 18, 19 | | 19, 18, 18 |
| eight | 34, 35, 31 | 24, 24, 25 | | 22, 18, 24 |
| fifty | 100, 80, 89 | 100, 89, 100 | | 57, 53, 62 |
| fifty with pipelines of 16 | 599, 685, 685 | 685, 799, 685 | | 532, 533, 599 |

The Rust client's threads began their requests 27 to 36 µs late, against 1 to 7, so the three sends had nearly filled them. The stand-in that took 21 µs had one master, one read at a time, and a quicker machine.
The order of the sends made no clear difference, so the read goes first.

**The second build (9d693ad8) still misses both.** Its nodes have a thread that only answers, and a sender stops asking once that would take a fifth of its time. These runs had a tenth of the keys, so nothing was cleaned.
Valkey took 69, 57 and 62 µs, and a stock client 189, 179 and 285. The stricter limits were a twelfth of the time, and 1.4 reads under way.

| | the master confirms | witnesses | reads witnessed | stricter limits |
|---|---|---|---|---|
| the Rust client's median read on ten threads, µs | 316, 306, 373 | 134, 127, 128 | 78 to 86% | 271, 247, 310 |
| on four threads | 268, 255, 234 | 271, 230, 306 | none | 230, 246, 236 |
| through four proxies | 461, 453, 578 | 460, 446, 430 | 0 to 1% | 340, 394, 436 |
| the same at 40% of the load | 269, 244, 302 | 221, 223, 213 | 97 to 99% | 247, 252, 259 |
| one busy client of a proxy, thousands a second | 2.0, 2.1, 1.9 | 3.4, 3.2, 3.1 | 99% | 3.5, 5.1, 3.3 |
| two | 6.2, 8.4, 4.7 | 11.9, 10.0, 11.6 | all | 7.8, 5.9, 7.8 |
| four | 19, 24, 18 | 24, 23, 21 | 2% | 25, 18, 22 |
| eight | 38, 36, 35 | 38, 37, 34 | none | 40, 34, 33 |
| sixteen | 50, 56, 37 | 51, 44, 56 | none | 55, 50, 50 |
| fifty | 68, 72, 57 | 72, 70, 72 | none | 73, 70, 70 |
| fifty with pipelines of 16 | 788, 820, 688 | 746, 643, 757 | none | 879, 754, 631 |

Wherever witnesses were asked, reads were quicker, and the stricter limits gave most of that up. Rows in which none were asked show the noise, which is about a fifth. Both trials of limits and order are kept, as cb87fd5e and 12d82523.
On that machine, one thread with 15,000 reads a second leaves them to the master. To gain there, the sends would have to leave the sender's thread, as the proxy's replies do when it is busy. We did not time TLS, or a real network.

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
