# A reboot of every machine shortens lifetimes by the dates' earlier lag

**State:** open, with no test. No fix has been tried.

**Found by** an independent test of the changes to expiry. The build before them has it too, and release 0.6.0 has the second case.

**How it showed.**

- With right clocks, all nodes rebooted while their reports took 60 ms, which left the dates 58 ms behind. After another reboot of all, lifetimes ended 50 and 53 ms early. With quick reports none did.
- All wall clocks were stepped ahead by 1 s, a key got a lifetime of 6 s, and everything rebooted. It lasted 5.0 s, three times of three. With no step, or one of 3 s, it lasted in full.

**Cause, by reading.** `Evidence::by_wall` uses the stored lead of the wall clocks only if it differs from the calendar's by over 2 s, and the coordinator stores a new lead at once only beyond that. A smaller lag counts as part of the outage.

**A fix to try.** Always take the larger lead, and store it whenever it rises. Lifetimes could then only end late.
