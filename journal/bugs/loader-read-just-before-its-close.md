# A loader's abandoned additions ran after its newer write

**State:** fixed.

**Found by** the simulator, in seed 11 of `proxies::nor_does_one_that_has_waited_at_a_paused_master` at 2a44835c. A later commit shifted the run, and hid it.

**How it showed.** A loader had no reply for half a second, closed, and wrote through another proxy. The first proxy then ran its older `APPEND`s.

**The cause.** The proxy had not read the full socket for all that time. Its first read let in the rest of the input, 6 ms before the close. So both that read and the kernel's date of the last data were new, and the proxy took the client for one that had closed at once, whose additions still run.

**The fix.** Once a socket may have been full for 250 ms without a reply, the client's wait counts from the start of that. With this change alone, that seed passes at 2a44835c.

**The cost.** An unread addition that has filled the socket, and takes over 250 ms to arrive, is dropped if another client writes its key meanwhile.

**The test** is `a_loader_that_gives_up_just_as_its_last_input_is_read_adds_nothing_to_a_newer_value`.
