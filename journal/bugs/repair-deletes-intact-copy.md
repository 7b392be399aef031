# A repair could delete an intact copy that had failed one read

**State:** fixed.

**How it showed.** By reading. A loss needed about four faults.

**Cause.** A file that fails a read counts as damaged until it is read again. A repair on the same backup took over its name at once, and deleted it if the fetch failed.

**Fix.** Such a repair first fetches the whole segment into memory and checks it. If the file has been read successfully meanwhile, it is left alone.

**Test.** `a_damaged_file_is_replaced_only_once_the_whole_segment_has_been_fetched`.

**Cost.** A segment's worth of memory for each such repair while it runs.
