# Blocked clients were served out of order when the log was backlogged

**State:** fixed.

**How it showed.** Five clients blocked in `BLPOP`, and five elements were pushed together with 5 MB of other writes. The last to block got the first element (`commands/blocked_out_of_order`).

**The cause.** All the woken clients were held, and held requests are run again in the order of their connections' numbers.

**The fix.** When a woken client is held, for whatever reason, the key is reserved for it and offered to nobody behind it. When its hold ends or it leaves, the key is offered to the line again, ahead of all other requests.
Further input from a blocked client no longer runs its request again.

**The test.** `waiting_clients_keep_their_order_when_they_are_woken_during_a_backlog`, in `scatterback-commands`.

**The cost.** A line waits while its first client is held, as when a `BLMOVE` needs a key that a recovery has yet to fetch.

**Attacked.** On real processes, in 60 rounds of twelve clients, with `BLPOP` on one key and on two, `BLMOVE`, `BLMPOP` and `ONCE`. Two of them left, four sent further input, and the elements came in two transactions of 5 MB each. The order was right in every round.
