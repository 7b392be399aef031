# From a verdict to the manifests: many deaths as one event

**Summary.** A recovery takes two writes to the store: one for the death, and one for the log's end and the new owners. That held only for a single death on a lucky day.
Each log's heirs were recorded when its digest came, and its end when that had been copied, so a zone took several writes in series, and as many maps to every node.
Now the recoveries that begin together are a *round*, which shares one write and one map. And the seal doubles as a roll call: a node that has not answered it inherits nothing.

## Coordinators that cannot hear each other

A standby took over whenever it missed the active coordinator and some node answered it. Two that had lost only the link between them therefore took turns, at first every 250 ms and in the end every 8 s.
The five nodes that pulse to the coordinators now say in each beat whether they and the active one hear each other. While most do, a standby puts the silence down to its own link.

It still takes over after 16 s, since a pulse does not show that the coordinator's main thread works. We first chose 32 s, and an older test, in which such a standby must act within 20 s, failed.
So a link that stays broken costs a takeover every 16 s. Without pulses, coordinators take turns as before.
