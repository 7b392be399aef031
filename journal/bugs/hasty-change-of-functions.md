# A change of functions whose client had closed at once undid a confirmed one

**State:** fixed. An independent test of 88878fe3 found it.

**How it showed.** In `abandoned_function_change`, a `FUNCTION LOAD`, `DELETE` or `FLUSH` is abandoned, and a load at another door is confirmed. 3 to 7 of 8 were undone with no fault, and up to all with a cut link or a stalled node. Now none is.

**The cause.** A client that seemed to have closed at once was exempt from the rule for as long as its change took, and a stalled node took every client for such a one. The proxy took each new revision without a look.
The exemption was needed because no door knew how old a revision was. The model had always assumed that there is none.

**The fix.** A node notes when each revision reaches it, and tells a proxy that age. A change is made to a revision only if its client has been there since, or has made that revision itself. There is no exemption and no grace.
An age needs no common clock, and every delay makes the revision seem newer, which is the safe side.

**The cost.** All functions count as one key. So an unread change is left out for another connection's change of any library, unless that was made before its client closed. To tell libraries apart, receipts would have to name them, since a load that changes nothing must be protected too.
A node of release 0.6.0 tells no age, so during a roll a proxy leaves out the change of a client that has closed.

Of two closed clients at one door, the earlier can also win (`known_bug_of_two_closed_clients_at_one_node_the_earlier_load_wins`). A change could safely pass a revision whose maker was last seen before its own client.
But a proxy learns who has made a revision only from that maker's reply, which may come later and on another thread. That fix is not built.

`CONFIG SET` had [the same bug](setting-undone.md).

**The tests** are the simulator's `nor_does_it_if_its_client_has_left_at_once`, with the mutant `FunctionsNeverLate`, and the proxy's `a_change_of_the_functions_takes_no_revision_from_after_its_clients_close_but_its_own`.
