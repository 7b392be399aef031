# A stranger's slow connection made a waiting member of the store look silent

**State:** fixed.

**How it showed.** In `security/stranger_waiting_member`, a new store did not form while a caller without a certificate
sent a byte now and then.

**Cause.** The server that stands in for etcd answered one caller at a time, and had a timeout only for each read.

**Fix.** Each caller has a thread. There are at most 64, and one more takes the place of the oldest, so callers that
linger cannot use up the places.

**Tests.** `callers_that_never_finish_do_not_make_a_member_look_silent`.

**Cost.** None. A flood of new connections can still crowd out a member's call, as on the other ports.

**Attacked.** On real processes, with 500 slow callers at each of two members, which called again whenever they were closed. A member had 68 threads and 23 MB, and the cluster formed in 2.3 s.
