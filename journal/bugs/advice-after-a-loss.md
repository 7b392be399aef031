# `restore` and `accept-loss` said the wrong thing about a loss

**State:** fixed.

**Who found it.** Independent tests. The second showed in `heirs/lease_givers_replaced`.

**How it showed.** `restore` counted a collection with refused pages as "existed already", and advised `--replace`, which would also overwrite every sound key. `accept-loss --master-is-off` said that writes would be lost and every key refused, and then brought back every key.

**Cause.** `restore` took `-BUSYKEY` for a sound key, but that looks only at a collection's header. `accept-loss` is told only that the log's end is not proven, which is also so while nothing has fenced its master.

**Fix.** `restore` asks `IFTORN` about each key that it has kept. The prompt says that nothing is lost if only the master was awaited, and gives the rest as the other case. It cannot say which case it is, since the coordinator looks for the end again only with the operator's word.

**Cost.** One more read for each key that exists already.

**Tests.** `a_log_that_may_wait_only_for_its_master_is_not_said_to_lose_writes_for_certain`. The count of `restore` has no test here. It was checked on real processes, with three collections that had lost a segment of pages: 88878fe3 said that they existed, and this build that they are refused.
