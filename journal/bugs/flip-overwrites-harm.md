# In the simulator, a bit flip could overwrite the record of a harmed disk

**State:** fixed.

**How it showed.** By reading. The simulator could report a log as lost without excuse, although two of its disks were failing.

**Cause.** A disk whose reads or syncs fail is recorded as harmed until that trouble ends. A flipped bit or a power cut meanwhile set the record back to the present.

**Fix.** The later time is kept. When all faults are ended early, the record is cut back to that moment.

**Test.** `a_flipped_bit_does_not_shorten_the_record_of_a_failing_disk`.

**Cost.** None.

**Attacked.** Only by reading every place that writes the record. A replaced disk still sets it to the present, which is right, since the trouble goes with the old disk. Nothing was found.
