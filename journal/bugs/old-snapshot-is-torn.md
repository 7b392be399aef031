# Release 0.3.0 took torn snapshots of a cluster at level 7

**State:** fixed.

**Who found it.** An independent test of the operator's tools (`operator/old_snapshot_is_torn`).

**How it showed.** 97 or 98 of 100 pairs held half of a transaction, and the program exited with 0.

**Cause.** Nodes served the plain form of `CAPTURE`, which has no cut, at every level. A snapshot is an ordinary client, so no exchange of levels stopped it.

**Fix.** From level 7 on, that form gets `-NEEDSCUT`. A node whose map is behind refuses it as soon as another master has told it of a trade. The present program goes over to the other form if the level is raised under it.
The same mistake stood in the parts of 0.4.0, which [are refused at level 8](torn-parts.md). Its whole snapshots hold no half, and are still served.

**Cost.** None.

**Test.** `an_earlier_release_is_refused_once_its_snapshot_could_be_torn`.
