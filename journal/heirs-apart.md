# Standing heirs on separate machines

## The questions

We wrote these down before we rented any machine. [The last runs](three-zones.md) predate [standing heirs](standing-heirs.md), [jurors first](jurors-first.md) and
[witnessed reads](witnesses.md), which have only met loopback and [a model](full-size.md).

1. **Does the freeze stay flat from 24 to about 200 machines in three zones,** for a crash, silence, a rack and a zone? On one machine the work of 200 nodes adds up, and the model has no noise.
   We begin with 24, which is the least that has copysets and equal racks, and go on to 201 only with what that has taught us.
2. **Is it the same for one master of 20 GB?** Its replay fills real links, which loopback never does.
3. **How often is a verdict wrong on a real network, and what does one cost?** That decides whether each node can have its own patience.
4. **What does a safe read cost in round trips?**
5. **Does a real loss of power under load lose anything?** On one machine, a killed process keeps its unsynced writes.
