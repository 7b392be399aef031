# A clean split during a move stranded its slots

**State:** fixed.

**How it showed.** In the simulator, ten nodes were split five and five just as a move began, with the old and the new owner on different sides. All reached the coordinators. A moving key was not served in 30 s.

**Cause.** The old owner has stopped serving. The new one may have accepted writes, so any further owner needs both their logs, and no node reaches both.

**Fix.** After three unanswered requests for a chunk, the new owner sends every other one to the coordinator, which passes it on, and the answer back. The route that last brought a chunk is used for the next, and for single keys.
While that is the coordinator, the direct route is tried again every 0.8 s, and by every other request for a key.
The answer is still the old owner's own, so it fences that owner as before. If neither route works, the slots are still handed on to a third master.

**Tests.** `a_moving_key_is_served_during_a_clean_split`, and `a_move_across_a_clean_split_freezes_its_keys_for_under_2_s_and_ends`, in which the link also fails in one direction only.
`a_move_ends_although_its_two_sides_have_no_route_at_all` keeps the hand-over tested.

On six real nodes, a firewall dropped all large packets from a draining node to the others. No read waited for over 0.34 s, and all keys arrived. Before the fix, three eighths of them stayed unavailable.

**Cost.** The keys and values of such a move pass through the coordinator's memory and link, one chunk at a time for each assignment. That can also happen when the old owner merely takes over 350 ms to answer. Each try of a direct route that is still broken holds the copying up for about 50 ms.
There is no new message: a coordinator of release `8b5a952` ignores the requests, and a node of that release answers them.

**Attacked,** in the simulator. One relayed chunk kept the whole rest of a move on the coordinator although the direct route worked again. And while no further chunk came, keys were asked for only through the coordinator, so they were not served without one.
Both are fixed (`a_move_leaves_the_coordinator_alone_once_the_direct_route_works`, `keys_of_a_relayed_move_are_served_without_a_coordinator`).

**Attacked again.** If the last chunk had come directly and no further one came, keys were never asked for through the coordinator, so a split froze them. After three tries, every other request for a key now takes the other route
(`keys_of_a_direct_move_are_served_after_a_clean_split`, which fails without that).
Someone else saw that test fail without the change, and found nothing by reading it.
