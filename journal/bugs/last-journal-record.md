# One flipped bit in the last record of a journal cost that record

**State:** fixed.

**How it showed.** `power_is_lost_after_the_journals_have_rotted` failed when [another fix](counter-reached-again.md) changed which writes share a record. Two backups of an idle head had its digest only in the last record of their journals,
where a bit had flipped. After the power cut, the log's end could not be proven.

**The cause.** A record was mended only if a sound one followed it and so showed its length. The last was taken for a torn write.

**The fix.** The last record is mended too, by the length in its header, or by a length that differs from that in one bit.

**The tests.** That script passes unchanged. `a_flipped_bit_costs_no_record` flips every bit of one, two and three records, and `a_torn_last_record_is_left_out` cuts the last at every byte.

**The cost.** Start-up may compute up to 33 more checksums for each half of the journal. Greater damage to the last record still cannot be told from a torn write.
