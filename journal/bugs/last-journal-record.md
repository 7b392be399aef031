# One flipped bit in the last record of a journal cost that record

**State:** fixed.

**How it showed.** `power_is_lost_after_the_journals_have_rotted` failed when [another fix](counter-reached-again.md) changed which writes share a record. Two backups of an idle head had its digest only in the last record of their journals,
where a bit had flipped. After the power cut, the log's end could not be proven.

**The cause.** A record was mended only if a sound one followed it and so showed its length. The last was taken for a torn write.

**The fix.** The last record is mended too, by the length in its header, or by a length that differs from that in one bit.

**The tests.** That script passes unchanged. `a_flipped_bit_costs_no_record` flips every bit of one, two and three records, and `a_torn_last_record_is_left_out` cuts the last at every byte.

**The cost.** Start-up may compute up to 33 more checksums for each half of the journal. Greater damage to the last record still cannot be told from a torn write.

**Attacked.** The first unit test fails without the fix. A torn record passes for one with a flipped bit about as often as its number of bits divided by 2^32. With one random sector, that was none of 200,000 records of 1.5 kB, one of 30,000 of 30 kB, and one of 1,000 of 900 kB.
By reading, its wrong bytes then nearly always go to the parts of the heads that the same loss of power may have torn. At worst one replica is damaged, which its checksums show. A stale record has another pass's number, and is not looked at.
Trying to mend a record of 900 kB took about 40 ms on a busy machine.
