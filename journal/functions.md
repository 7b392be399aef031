# Functions

**Libraries are part of the cluster's map, and a library's body runs again for each call.**

## The problem

A client that gets `-NOSCRIPT` sends its script again. A client of `FCALL` has no such fallback, so every node that may ever own a slot must have every library, also after all servers have restarted.

## Where libraries go

Only the last was built.

| option | verdict |
|---|---|
| On each node, as in Redis Cluster. | A restarted node has nothing, and gets slots within a second. |
| As hidden keys of one slot, which nodes cache. | A recovery of that slot would hold up calls for all others, and the caches would need a protocol of their own. |
| As hidden keys of every slot. | 16,384 copies, and a change would not be atomic. |
| **In the map.** | Chosen. The store keeps it, and no node serves without one. Every whole map now carries the libraries, which is why they may have only 256 KiB. |

The coordinator runs no Lua. A node compiles the code, works out all libraries as they would be, and proposes them as the next revision. So a message that is late or repeated does nothing, and the node needs no answer but the map.

The map reaches the nodes at different times. Waiting out a lease would have been simplest, but a lease is renewed without the newest map. The node therefore asks the others for their revisions.

Cluster clients send a change to every master, and would take "already exists" from all but the first for a failure. So a change that has been made already succeeds. That also lets the proxy repeat one without a receipt.

## Running one

Our interpreter [frees its whole heap](scripts.md) after each script, and a request may run several times before it takes effect. State that outlived a call would break both, and no recovery could bring it back. So each call runs the compiled body, and keeps only the function that it wants.

That has a price. In one run of a development build on a busy machine, a node did 179,000 pipelined `EVALSHA`s of one `GET` a second. The same as a function did 129,000, and 27,000 if its library had 30 functions. A library of 1,000 was refused as too slow.
