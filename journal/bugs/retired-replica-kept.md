# A backup that had just restarted kept the replicas of retired logs for long

**State:** fixed.

**How it showed.** In one seed of a widened simulator, "n4 keeps segment 5-1 for nothing". It has no script.

**Cause.** The coordinator told only the backups that had listed replicas that a log was retired. That node had restarted, and about 50 logs were retired without its being told.
It then learned of one log from each inventory of its round, which is one every 16 failure timeouts, and the seed ended first. So the space came back, but slowly.

**Fix.** The backups that were asked to seal the log and have not answered are told too.

**Test.** `backups_that_have_not_answered_the_seal_are_told_that_the_log_is_retired`, which fails without the fix. The seed was not run with the fix, since any further message changes a seed's course.

**Cost.** One more message for each such backup. If it is lost, the round of inventories still mends that.

**Attacked.** In 400 simulated stories, nodes crashed and returned twelve times while another backup's inventories were held up, and coordinators restarted. Every key was right, and no needless file was left within 100 s.
