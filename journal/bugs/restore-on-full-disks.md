# `restore` on full disks waits two minutes, and leaves half-built keys

**State:** open. The script is `restore_on_full_disks`. No fix was tried. `known_bug_restore_does_not_take_full_disks_for_a_lack_of_room` shows the cause, and not the wait.

**Who found it.** An independent test of the operator's tools, at ef12d6f9, in 2 of 2 runs.

**How it showed.** After 121 s it said that a healthy node did not answer, while `status` rightly named the full disks. About 18 staging keys and markers stayed, with a lifetime of a day. A second run on larger disks removed them.

**The cause,** by reading. `restore` takes only `-OOM` for a lack of room, and cleans up only after that.
