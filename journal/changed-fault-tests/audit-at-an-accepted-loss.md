# The audit and a write that is under way at `accept-loss`

**How it showed.** The audit's `accept-loss` broke P37 at ef12d6f9. A write that the proxy had sent to the master before it died got `-INDOUBT` after 7 s, where the audit allows that only after 29 s.

**Why the test was wrong.** The write's receipt may lie in the part that was given up, while an effect of it survives. Release 0.4.0 sent it again, [and could apply it twice](../bugs/once-after-a-loss.md). Only `-INDOUBT` is true, and no wait would make it less so.

**The change.** The audit excuses an early `-INDOUBT` only if it names `FORGOTTEN`, a loss has been accepted, and the keys were of a master that was given up.

**The independent check** found that justified, but asked that the write must also have been sent before `accept-loss` ended. It now must.

## What became stricter beside it

- Commands are now pipelined behind scripts with undeclared keys, and must keep their order under all faults.
- `lasting-cuts` and `refused-writes` judge the cluster while their faults last.
- `promised-waits` holds P54 and P63 to the manual's figures, and `locked` holds P78 to 2 s.
