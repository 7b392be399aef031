# A starved proxy refused the writes of healthy loaders

**State:** fixed.

**Who found it.** The test `loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies`, on overloaded cores.

**How it showed.** A loader that had ended its input got `-UNAVAILABLE` for all but its first 63 writes, although no node had failed.

**The cause.** All writes wait for a departed client's input until the proxy has looked through it, which took a turn for every 16 keys. A client gives way if it holds up all writes and has had no reply for a second. That second included the proxy's own search, so a proxy with slow turns blamed the loader.

**The fix that we undid.** In 9896a67f, each step of the search counted as progress. An independent test showed that giving way had been the only bound on that search (`departed_holds`). At a busy proxy, one loader then spread a master's outage to all writes for 6 to 44 s, where that had taken 1.1 to 1.5 s.
It also showed the older root: with no outage, eight loaders beside 200 readers stopped all writes for 11 s.

**The fix.** A turn now searches 2,048 requests, or about as many keys. In one run of each scene, the longest waits were 0.8 s and 0.25 s.

**The test** is `a_loader_does_not_give_way_while_a_starved_proxy_looks_through_its_input`, which fails without the fix. Only the finder's script shows the waits at a busy proxy.

**The cost.** A turn of the proxy is longer for each large input that is being searched. A proxy that stands still for a second within a huge one can still blame its loader.
With 100 loaders of 10,000 writes at once on an overloaded machine, 67,000 to 318,000 writes went unconfirmed, where 1,500 to 19,000 had before. The proxy dismissed some of them for lack of room, perhaps because their keys are listed sooner. With 60 loaders, all passed.
