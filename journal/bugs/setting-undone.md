# An abandoned `CONFIG SET` undid a later one

**State:** fixed, and through a proxy from feature level 12 on. It was found by reading, beside [the same bug of functions](hasty-change-of-functions.md).

**How it showed.** A client sends it to a stalled proxy and closes, and another is confirmed elsewhere. On real processes 8 of 8 were undone, and now none.

**The cause.** A setting had no date. The proxy could only guess from how soon its client had closed, and sent it again for as long as a node refused it. A node judged its direct clients' settings not at all.

**The fix.** A node remembers who has changed each setting and when, as it does for flushes, and judges a change as an overwrite. The proxy sends a stamp with each attempt, and repeats a late one if its client is there.

**What remains.** A proxy that has never had the cluster's time sends no stamp, since an operator may need `disk-rate` just then. Each node judges by itself, so a change that is late at only some gets `-INDOUBT`.

**The tests** are the proxy's `a_setting_undoes_a_later_one_only_if_its_client_is_still_there`, and the client port's `a_direct_clients_setting_undoes_a_later_one_only_if_that_client_is_still_there`.
