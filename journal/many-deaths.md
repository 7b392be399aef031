# From a verdict to the manifests: many deaths as one event

**Summary.** A recovery takes two writes to the store: one for the death, and one for the log's end and the new owners. That held only for a single death on a lucky day.
Each log's heirs were recorded when its digest came, and its end when that had been copied, so a zone took several writes in series, and as many maps to every node.
Now the recoveries that begin together are a *round*, which shares one write and one map. And the seal doubles as a roll call: a node that has not answered it inherits nothing.
