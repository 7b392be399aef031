# One writer, and threads that read

**Summary.** A busy node lends connections to *port threads*. Each reads and writes those sockets, asks the head's backups itself, and answers plain reads from the log between the serving thread's turns. All else still runs on the serving thread, with the same code.
The rule is [`side-ports-only-read`](../docs/rules.md#side-ports-only-read).
