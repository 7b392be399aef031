# A pipeline of `HSETEX` on one hash is slow through a proxy

**State:** open, with no test. The cause is not known.

**Found by** an independent test of the changes to expiry. Release 0.6.0 has it too.

**How it showed.** With peers 2 ms apart, 100 pipelined `HSETEX` on one hash took 1.2 s through a proxy, and 15 ms directly. `HSET` and `SET PX` took 15 ms either way.
