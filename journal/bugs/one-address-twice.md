# A node that advertised another's peer address had the sound node declared dead

**State:** fixed.

**How it showed.** In `control/one_address_twice`, the new node was admitted, the sound one stayed out, and the new one
could be its own backup.

**Cause.** Admission compared only names. Messages for an address went to whoever had claimed it last. A backup opened a
head without looking whom it was meant for.

**Fix.** The coordinator refuses a node at the address of another member that is up, and the node exits with a message
that names that member. A connection over which a node was refused gets only the answers to its own requests. If most
members have long been silent, as when all come back at each other's addresses, or before the cluster has formed, the
new node is admitted and the holder is declared dead in the same write. A backup refuses a head of its own log, and one
whose list of backups does not name it.

**Tests.** `a_node_that_advertises_anothers_address_is_refused_and_harms_nobody`, `who_may_join`, and
`a_head_is_opened_only_if_that_cannot_be_a_repeat_and_its_log_is_not_sealed`.

**Cost.** A node that returns under a new name at its old address joins only once its old name has been declared dead.

An address whose owner is down can still be taken by mistake. The owner is then the one that is refused when it returns.

**Attacked,** by reading only: two nodes that swap addresses, a renamed node, and the routes after a refusal. Nothing was found.
