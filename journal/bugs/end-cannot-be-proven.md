# After a clean stop, one absent server made other masters' keys unavailable

**State:** fixed.

**How it showed.** `control/limit_end_cannot_be_proven` and the audit's `one-stays-away`.

**The cause.** Restarted backups proved a log's end only if all three answered.

**The fix.** One replica that is [proven whole](head-disks-go-back.md) is enough. After a power cut, the operator's `confirm-disks` stands in for one absent backup.

**The tests.** `after_a_clean_stop_all_is_served_although_two_servers_stay_away` and `after_a_power_cut_a_confirmation_stands_in_for_one_absent_backup`.

**The cost.** None beyond that of the proof.

**What else was tried.** A timeout in place of the absent backup would let two old disks set the end unasked.

**Attacked.** Both tests fail without their fixes. By reading, an absent backup that is only cut off with its master does no harm, since a lease and a close each need all three. But `confirm-disks` did not say that its word would stand in for nodes that might merely be slow to start. It now names them.
[The stories in which disks go back](head-disks-go-back.md) also stop nodes cleanly, cut them off and keep them away. No end that one replica proved gave a wrong answer.
