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

**That leaves the rest open:** an heir whose links are cut in the middle of its replay keeps its slots, as in 0.4.0. `known_bug_an_heir_whose_links_are_cut_during_its_replay_keeps_its_slots` shows it.
