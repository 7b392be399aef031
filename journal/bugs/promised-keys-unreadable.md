# With under four machines, the keys that trades were writing cannot be read

**State:** open.

**Found by** independent tests of requests across slots and of storage, `unreadable_under_four` and `promised_keys_stay_locked`.

**How it showed.** After one crash among four machines, with `MSET`s under way, most of their keys gave `-TRYAGAIN` until a fourth machine was back, although their masters lived.

**The cause.** No master can save anything, so each trade stays in one of three states, and readers wait in all of them.

1. It has no verdict, and is aborted. But a participant settles a promise only by a write.
2. Its verdict is saved. The same holds, and the home's answer also waits for the rest of its log.
3. Its verdict is appended and not saved. It will count if a fourth machine comes, and may not if the home dies first.

Each trade also bars its masters from answering any read with the value from before an unsaved write.

**Why it is open.** No fix has been tried. The first two states need only an outcome that is kept in memory, and a bar for single keys. The third is the hard one, and both scripts are likely to have some trades in it.
A reader of the old value would come before the trade. But the trade counts from when it held its locks (`trades-lock-first`), and a write that came after it may have been acknowledged before the crash, such as one to a key that it had only read. So the old value can be a wrong answer.

A fix has to show that no participant has let such a write through, or keep the locks until the verdict is saved. Both change the rule and its model. Until then the keys wait.

**The test** is `known_bug_a_promised_key_cannot_be_read_while_writes_are_refused`, which sets up the third state.
