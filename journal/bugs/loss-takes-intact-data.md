# `accept-loss` of a lost head destroyed data that was intact

**State:** fixed, from feature level 8 on.

**Who found it.** An independent test of the operator's tools, with `loss_takes_intact_data.py`.

**How it showed.** A master had taken over 20,000 keys, and was then lost with the three backups of its head. After `accept-loss` all the keys answered nil, although they were in that log's replicas on running nodes. Those files were then deleted.
The prompt had spoken of "those that were written last; before them there were about 860".

**Cause.** Side segments join a log only through a digest, and only the lost head's digest named these. The guess went back to an older digest, or took the log for empty. The same held for what the cleaner had copied.

**Fix.** The rule [`guesses-keep-what-is-intact`](../../docs/rules.md#guesses-keep-what-is-intact), in [`salvage.rs`](../../crates/coordinator/src/recovery/salvage.rs). A guessed end is recorded with the segments that backups hold and that its digest does not name.
New owners treat them like any other, so slot epochs, the first end's highest number and the checks for torn collections and transactions all apply. That also covers a second end. Two kinds of segment stay out.

- *Those that the cleaner had dropped before the guessed head.* A backup that was down may still have one, and it would bring back deleted keys. Ids do not tell them from segments that were about to join, so a digest now lists the staged ones.
- *Those of the last moments before a power cut*, under `durability = "memory"`. The guess is then a whole state of the log, and one newer page would get an old collection removed as torn.
  So newer entries are taken only if a named segment is missing, or if the store knows of a head that came after such a segment.
  Where the guess goes back to a head that was cut short, the later digests' *floor* takes the store's place. It shows whether that head had been synced long before, or a takeover had ended since.

A guess also takes the longest replica of its head now, even if only a shorter one has the digest. The prompt says that the number of keys is unknown. Below level 8 it says that intact keys are lost too, and how to avoid that.

**Designs that we dropped on paper.** Taking every replica is simpler, but has both faults above. Keeping each digest on more backups only moves the problem to the next failed disk.

**Cost.** A digest has a few bytes more, and a guessed end about 20 for each such segment. A segment that the cleaner dropped *after* the guessed head is taken if a backup still has it, so a deleted key may return, as an accepted loss allows.
The older digest may name segments that were cleaned. They are shown as missing and need a second `accept-loss`, whose prompt says that they may hold nothing.
A side segment that was lost together with the digest is not counted, since nothing names it.

**Tests.** `salvage.rs` in the simulator's scripts, after a move, a recovery and cleaning, with the mutant `GuessSalvagesNothing`. Which segments stay out, and the head that was cut short, have only the unit tests of the coordinator's `salvage.rs`. No model covers accepted losses.
