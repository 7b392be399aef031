# A repair could delete an intact copy that had failed one read

**State:** fixed.

**How it showed.** By reading. A loss needed about four faults.

**Cause.** A file that fails a read counts as damaged until it is read again. A repair on the same backup took over its name at once, and deleted it if the fetch failed.

**Fix.** Such a repair first fetches the whole segment into memory and checks it. If the file has been read successfully meanwhile, it is left alone.

**Test.** `a_damaged_file_is_replaced_only_once_the_whole_segment_has_been_fetched`.

**Cost.** A segment's worth of memory for each such repair while it runs.

**Attacked.** The fix spared any sound file of the same name, even one with other bytes than were ordered, so that order could never be carried out. It takes two ends of one length that differ, which needs a disk that misplaces entries.
A file is now spared only if it holds what was ordered. `a_sound_file_is_spared_only_if_it_has_the_bytes_that_were_ordered` fails without that.
In 400 simulated stories, most of five disks failed reads for a second at a time, half of all fetches were lost, and nodes were killed meanwhile. Every key came back, with three copies.
