# Where a recovery's time goes, among 400 nodes on separate machines

## The question

We wrote this down before we rented any machine. On one machine, the phases of a recovery share 32 cores, so work that real
servers do side by side adds up, and no link is ever full. At the customer's number of nodes and of segments, and on
separate machines: **which phase is furthest from the hardware's limit, are the machines busy or waiting meanwhile, and
which of them come last?** The answer decides what to speed up first.
