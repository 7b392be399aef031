# A flipped bit in the index made a key look absent

**State:** fixed

**Found by** a reading of [the journal](../damaged-memory.md#what-is-not-checked) (K25). A unit test that flips each bit of a cell confirmed it.

**Cause.** A cell of the index is part of a hash and a location, and nothing checked it. With another hash, it hides its key, and can end the search for a neighbour too early.

**Fix.** One bit of each cell makes its parity even. Each cell that a search, a scan or a rebuild goes by is checked, and the process stops as for a damaged entry.

The bit takes the place of the second lowest bit of the hash, within the table alone. A wider location would have been simpler, but moves the bit that marks hidden keys. That changes the fingerprints of dead keys, which a restart hands from one build to the next.

**Cost.** A test of parity for each cell that is passed, which we have not measured, and twice as many of the rare false matches of a hash. Two flips in one cell, and damage to the tables' headers or other memory, still go unnoticed.

**Test.** `a_flipped_bit_in_a_cell_stops_the_process_and_hides_no_key` in the log's `store/table.rs`.
