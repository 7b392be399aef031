# The test of quotas under random faults

`a_cache_keeps_to_its_quota_and_spares_other_keys_through_a_crash_and_random_faults` was changed twice before it first passed. Its seeds, faults and limits stayed.

| failure | cause | change |
|---|---|---|
| "keeps a String in a slot that it does not own" | The check of memory takes a slot for owned only if the workload has a key in it. | The test's keys now lie in the workload's slots. The check is as it was. |
| "a script must not lean on a known limit unawares", with seed 2 | The storm left two logs' ends without a proof, in a way that the simulator lists as a known limit, and the operator accepted the loss. The test had assumed that a storm loses nothing. | It allows that limit. It used to compare only the sum of the protected keys. It now demands each of them unless its slot was given up, and that the sum is exactly that of the keys which exist. |
