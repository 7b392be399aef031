# The write of a client that had given way replaced a newer one

**State:** fixed.

**Found by** an independent test of [another fix](starved-proxy-refuses-loaders.md) (`abandoned_script`). It replaced 19 of 20 values. With no other writes before the script, 6d0e8037 loses the value too.

**How it showed.** While one master was out, a client sent a write to that master and then a script, and closed. A newer `SET` of the script's key was confirmed at another proxy 0.3 s later. After the outage, the key had the script's value.

**The cause.** A departed client that holds up all writes gives way after a second. Its remaining writes were then stamped with that moment, as if the client had still been there. So a master took everything from between the close and that moment for older.
The release of a script's undeclared keys already allowed for that.

**The fix.** The stamp is the client's last sign of life: 20 ms after it was last seen, or when it last took a reply. A Unix socket that is only half closed shows that its client is still there.

**The test** is `a_client_that_has_given_way_replaces_no_write_from_between_its_close_and_that`, which failed without the fix. The finder's script now replaces 0 of 20. The simulator's proxies never give way, so this has no mutant.

**The cost.** A client that has only ended its input over TCP, and has given way, gets `-UNAVAILABLE` for a key that someone has written since its last reply.
