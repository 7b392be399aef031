# A bit that flipped in a spare file made a later head prove nothing

**State:** fixed.

**How it showed.** Seed 72006401 failed at `3f21284`, with a log whose end could not be proven.

**Cause.** The bit was in the place of the closing block. An open blanks that, but not through the journal, and a power cut undid it. The head then looked as if it might have been closed.

**Fix.** If the journal says that a head was made from a spare, and its closing block has a single bit set, start-up blanks that block again. A written one has dozens.

**Test.** `a_bit_that_flipped_in_a_spare_file_does_not_make_its_head_seem_closed`.

**Cost.** None.

**What failed.** Taking such a block for blank everywhere hid the flipped bit from the scrubber, and doing so for every head at start-up failed `no_flipped_bit_and_no_cut_is_believed`. Journalling the blanking would undo closes.

**Attacked.** On real file systems, with bits flipped in every spare file of every node, then writes and a power cut. One run had a bit anywhere in the first 256 bytes, one had a bit in the closing block, and one had two there. All writes were served. We did not check that the cut had undone a blanking.
