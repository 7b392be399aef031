# An heir that could not read the dead log kept its slots

**State:** partly fixed. The script is `failover/heir_cannot_read`.

**Who found it.** An independent test of failure handling, at 6d0e8037.

**How it showed.** After one crash, 43 of 200 keys got `-TRYAGAIN` for as long as anyone waited. Their heir had lost its links to one segment's three holders, or its switch dropped packets of over 1,400 bytes.

**The cause.** An heir complained only of a silent live source, or of a lack of memory. Silent backups were asked again for ever.

**The fix.** When answers have stopped and none of an awaited segment's holders has been heard, the heir asks them a question that needs no disk. The answer has 10 kB. After seven questions without any answer, 0.7 s, it has its slots handed on.

**What failed.** The first form, bbbcaec0, waited until each holder had been asked for something and was late. Holders are tried one after another, so in one of twelve seeds the complaint came only after 1.65 s, and the key missed its 2 s.

**What we rejected,** by reasoning. A plain timeout on the reads cannot tell a cut link from slow disks, where every hand-over would add work. A small probe passes a link that drops large packets.
An answer on the connection for bulk data would wait behind segments on a slow link.

**The test.** `an_heir_that_cannot_read_the_log_hands_its_slots_on`, which fails with the mutant `HeirTestsNoLink`.

**The cost.** Two new messages, at feature level 8. A stalled replay gets 300 kB a second of answers. If no master at all hears the holders, the slots are handed on up to twelve times in vain.

## Two bugs in the fix

An independent test of the fix dropped an heir's large packets in the middle of its replay. Its slots were handed on, but the next owner could not fetch what it already had, and they froze. In 0.4.0 that heir was soon declared dead.
And on links of 20 Mbit/s, the answers queued behind the heir's own segments after all. One crash then led to endless hand-overs and further deaths, in 7 of 7 runs.

Slots are now handed on only while a directory is missing or nothing has been replayed. Both scripts then behaved, in one and in three runs, but neither has a test in the repository.

An heir whose links were cut in the middle of its replay therefore kept its slots, as in 0.4.0.

## Reading through another node

After two unanswered questions, the heir puts each further one through a random node too. If such an answer overtakes the direct ones, that holder is read through that node. A direct answer ends the detour.
The node in between keeps no state: it asks in its own name, and sends each answer on to the log in its ticket. So the backup needs no change, and no segment is sent twice.
A look-up that every holder has left unanswered also begins the questions, since other segments may keep coming for long.

**What we rejected,** by reasoning. The coordinator's detours repeat each message, which would double the load on a link that is merely slow. The coordinator relays moves, but would be the bottleneck of a recovery.

**The tests.** `an_heir_whose_links_are_cut_during_its_replay_reads_through_another_node` was the expected failure, and fails with the mutant `ReadsTakeNoDetour`. `an_heir_finds_another_detour_when_the_first_is_cut_too` cuts the detour.
On nine real nodes, the keys answered 0.5 to 0.8 s after the links were cut or began to drop large packets, in four runs.

**The cost.** While a look-up is overdue, a replay gets up to 600 kB a second of answers, and a quarter of that after 0.7 s. The node in between carries the segments on its serving thread.

**What is left.** An heir whose links *all* begin to drop large packets during its replay has no detour, and its successor could not fetch from it
(`known_bug_an_heir_that_gets_no_large_answer_by_any_route_during_its_replay_keeps_its_slots`).
