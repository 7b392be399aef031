# The documents, read cold

**Summary.** Authors cannot see what their own text leaves out. So a reader who had seen neither the code nor its
history read the README, ARCHITECTURE.md, four of the manuals and the journal's summaries, and tried to explain them
back. That failed in 53 places. In 18 of them the reader could not explain the text at all, or found that it
contradicted another statement, and those included the central arguments for safety. We rewrote them from the code.
Every contradiction that we resolved was an error in the documents, and none was a bug.

## What failed, and what changed

| kind of failure | example | what changed |
|---|---|---|
| An argument stated its conclusion, or left out a step. | The search for a log's end did not mention the min open segment, so as written it lost data. Nothing said what stops the old owner in a move, or why a deposed master cannot get a lease from other backups. | [A read](../ARCHITECTURE.md#a-read), [a recovery](../ARCHITECTURE.md#a-recovery) and [a move](../ARCHITECTURE.md#a-move) now give every step. |
| A statement lacked its condition. | "A member that restarts gives up its log" implied that a power cut wipes the store. | The [rule](../docs/rules.md#store-never-goes-back) has a case with a quorum, and one without. |
| A limit did not say what the client gets. | "Writes are refused" could mean an error, a hang or a closed connection. | Each [limit](../docs/limits.md#limits) names its reply. |
| A destructive procedure could not be followed. | Repairing the store began with "find a member that had the later state", without saying how, and then emptied the other four. | [The procedure](../docs/runbook.md#the-store-has-gone-back) first saves all five logs, says how to choose one, and can be repeated. |
| A figure was out of date. | One limit covered the last 2.4 s of writes, but backups had since begun to sync every 24 s. | The limit then said 24 s. It has since been [closed](bugs/misplaced-entries.md). |
| A word had two meanings, or none yet. | "Fault" meant both an injected failure and a bug. "Any key answers" was read as "the first key answers". | Bugs are called bugs, and summaries say what their figures measure. |

## What we guessed wrong

We had shortened the arguments to make them easier to read, and that made them impossible to check. The one account of
safety that the reader understood was the longer one in [core-protocol.md](core-protocol.md).

The reader also proposed wordings, and we could not take them all. One said that a write that is in flight when too few
machines are left gets no reply until a fourth machine is back, whereas the node closes its connection after 10 s.

## What is not checked

The new text has not been read cold in its turn. A test restores the store from a log that was set aside, but the
procedure's shell commands have not been run under systemd.
