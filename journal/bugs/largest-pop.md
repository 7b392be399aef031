# The largest elements could be pushed through the proxy, but not popped

**State:** fixed.

**How it showed.** An element within about 50 bytes of the limit on a value was pushed, and every pop of it within `ONCE` or through the proxy got `ERR key, value or request too large`. So it blocked its queue. `GETDEL` and `GETSET` of a value of 1 MiB failed too. The documents promised a reply as large as a value.

**The cause.** A reply is saved in a receipt, and a receipt had the same limit as a value. It also holds the reply's framing, some numbers, and for `BLPOP` the key's name.

**The fix.** A receipt may exceed the limit by 256 bytes and the length of a key. With small segments, that length counts for at most as much as a value.

**The test.** `the_largest_element_under_the_longest_key_can_be_popped`, in `scatterback-commands`. On real processes, such receipts also went to nodes of `8b5a952` and of `be3a1d5` by crashes and moves, and those answered repeats from them.

**The cost.** The largest entry of a log grows by about 300 bytes. The format is the same. Nodes of earlier releases still refuse such a pop, with no effect.

**Attacked.** The test fails without the fix. On six real nodes with segments of 32 KiB and full memory, 90 of the largest values and elements were popped within `ONCE`, under keys of 10 bytes to 8 kB.
Two nodes were then killed, and all were rolled back one by one, to `be3a1d5` and in another run to `8b5a952`. Every repeat got its first reply, and the old nodes took the client's next request.
