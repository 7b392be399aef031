# A node that kept only a key directory was not told that its log had retired

**State:** fixed.

**Found by** seed 800253 of 88878fe3: "in a full cluster, n10 keeps segment 39755927-4611686018427387934 for nothing".

**Cause.** That number is the key directory of segment 30. The coordinator told only the nodes whose answer to the seal showed a replica or a seat, and n10 had neither.
Its next inventory would have freed the file, but the run ended first. The full cluster had no part in it, and the harm was a small file that stayed for a while.

**Fix.** A key directory counts too.

**Test.** `a_node_that_keeps_only_a_key_directory_of_a_log_hears_of_its_retirement`.
