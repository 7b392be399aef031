# Reads after a pause that the master's clock hides

A hypervisor may stop all of a guest's clocks while it pauses it. A master that was declared dead meanwhile then woke with a lease that seemed to run, and [served a stale read](bugs/paused-clock.md).
`confirm-lease` closed that, but was off, since it made a read take four times as long. A pause may cost time and never a right answer, so the default had to change.

Nothing on the master's machine shows such a pause. It needs something from outside that is no older than the request: a round trip, or a reading of another clock.
