# Where requests wait during a failure

**Summary.** After release 0.3.0, a verdict came at 53 ms and the heirs could answer 15 to 35 ms later, yet clients waited for half a second. The proxy's one thread was saturated before any fault, mostly by its sends, and in a recovery it polled the heirs.
Other threads now make those sends, and an heir holds a request while it fetches its key.
