# A script can see an earlier time than the request before it

**State:** open. Release 0.4.0 does not have it.

**Who found it.** An independent test of the fixes of requests across slots.

**How it showed.** With five undeclared keys and no fault, 19 to 37 of 1,200 scripts saw a `TIME` up to 15 ms before their predecessor's. `PTTL` gave 60015 just after `PX 60000`.

**The cause.** A script that is run again and again keeps the time of one early run, so that keys which it names after the time stay the same. It does so even if it names none that way, and locks its later keys after that time.

**Why the fix stays.** Without it, such scripts hung for minutes with their keys locked. What is left to try is to keep the time only once a run has dropped a key that the run before had wanted.

**The test.** None yet.
