# A starved proxy refused the writes of healthy loaders

**State:** fixed.

**Who found it.** The test `loaders_that_write_the_same_keys_in_opposite_orders_all_get_their_replies`, on overloaded cores.

**How it showed.** A loader that had ended its input got `-UNAVAILABLE` for all but its first 63 writes, although no node had failed.

**The cause.** All writes wait for a departed client's input until the proxy has looked through it, which takes a turn for every 16 keys. A client gives way if it holds up all writes and has had no reply for a second. That second included the proxy's own search, so a proxy with slow turns blamed the loader.

**The fix.** Each step of the search counts as progress.

**The test** is `a_loader_does_not_give_way_while_a_starved_proxy_looks_through_its_input`. It failed in 3 of 3 runs without the fix.

**The cost.** In an outage, a departed client with a flush or a script without keys gives way later, by the time that the search takes. The client's input bounds that.
