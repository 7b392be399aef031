# Hot keys across slots: lines and convoys

**Each locked key has a line by age. Short trades that crowd at a key are sent to one home, which runs up to 256 of them as one trade.** The line alone ended the repeats, and not the collapse.

## The problem

A key is locked through one [trade](trades.md)'s round trips and saves, so it passed about 400 a second with real syncs, and under 130 when 1,500 clients waited.
Waiters were tried again in every turn, timed out after 20 ms, and began anew. After a burst of 3 s on 40 accounts, each request was begun 8 to 10 times, and the cluster stayed at half its usual rate.

## The line (bd608e3c)

A `Borrow` that meets an older trade's lock, or a promise, stands in that key's line. Only the head is woken. An older trade still takes a key from a younger one, whose home now hears of that at once.
The lender says `Busy` while the line moves. While it stands still, a home that has other keys gives them back as before, so a long script or a dead master still blocks no third key.

**Our wrong guess was that the repeats were the collapse.** With the line, the burst's requests were begun again 0.00 times, and the cluster still stayed at 440 to 515 a second, with waits of 1.2 s, where 760 had taken 8 ms.
Strict order makes chains: a read of eight keys holds seven while it waits for the eighth. With 700 requests on 40 keys they run nearly one at a time. The line did end the repeats of wide trades, which are too large for convoys.

## Where a convoy forms

| option | verdict |
|---|---|
| In a proxy, with one receipt and one stamp for all. | A throwaway made 22,400 a second. But each proxy has its own convoy, so a hundred proxies are back at one request for each round. One stamp is also wrong for the others' clients. Not built. |
| Each home passes its requests to the leader, and each receipt is borrowed like a key. | It needs no change at the doors. But every request then costs two masters a message and a promise more, and its home can no longer say that it has had no effect. Not built. |
| **The lender names a home, and the door sends the request there.** | Chosen. A home need not have any of the keys. All receipts then lie in one slot, and go into the verdict's record. |

The door remembers the key for 2 s, and takes any word of a request for a key, since the Rust client knows only the first. A request under its client's own `ONCE` keeps its home, where a retry will look for its receipt. It still gathers with the others of that home.

| choice | why |
|---|---|
| A third trade in a line is sent to that key's slot. | With one or two, waiting is cheaper than another home. All doors choose the same slot. |
| Of two convoys that meet, the one with the higher slot moves. | We first meant to move the smaller. Sizes change with each round, so two crowds could swap places for ever. |
| Only a convoy of four draws others. | By our estimate, a uniform load with 5% of its keys locked would otherwise gather at one master, one collision at a time. |
| The node runs the riders itself, on copies of their arguments. | If each ran in its own connection's turn, the order would be the scheduler's, and the last record would need one of them as its owner. |
| The next convoy forms when the last verdict is saved. | Earlier, it would wait for that save in a line that stands still, and time out on slow disks. |
| A rider that publishes, is long, or fails goes alone. | An error may rest on a write that does not count yet. Messages are numbered in the order in which their connections end. |

## Late riders

Only a key's owner can judge a stamp, and only after the commands have run. So each `Prepare` lists the riders' stamps and names, and the owner judges them in order. If one is late, the convoy runs again without it.
We weighed judging by the dates in the copies, before the run. Those allow 1 ms for the clocks, so they would drop unread writes that have no rival. Riders run in the order of their last signs of life, which makes the fewest late.
Additions are late only behind an overwrite, so payments never pay for this.

## What the first version had wrong

- **Every held trade ran again at each save.** A hold ended whenever the backups confirmed anything, which was a poll in disguise. With 1,500 clients on one key, the home then made 8,400 a second.
- **Each turn went through all held requests.** Those that no condition concerns now have a table of their own.
- **The proxy and the Rust client kept 32 spare links,** so each convoy closed and opened 200. The proxy also searched all its links for each request.
- **A trade could pass a blocked client.** If one pushed and the next deleted the list, the second got its lock before the waiter's turn. That was so for lone trades too. Within a convoy, such a removal now takes the next.
- **Scripts on large collections fell out of their convoy.** All riders shared eight rounds to find what they lack, and each may need another page. Hot sorted sets made about 120 a second. Pages now get 64 rounds, and the same load makes 1,000 to 2,400.
- **On slow disks, convoys shrank to single trades,** since their riders' patience was fixed. It now follows the time that the last votes took.
- **Given-up trades formed a chain at the proxy.** Each waited for the one before, and each timeout added one. A trade now waits only for clients that had closed when it joined the line, and keeps its convoy.
- **Hot keys locked up with no fault.** A key gets the dates of all its riders, and two that count for equally long may be read back as one. `WriteList::drop_first` went by the size of what it had read, and left stray bytes. The lender then appended its promise again and again, and never voted. Neither the simulator nor the port's tests had met that; random transactions on a real cluster did. After the fix, four of twelve such runs met those dates, and all passed.

## Two waits beside a lock

- **A short read passes a long trade** while that has not begun to close. The model's seventh flaw is a vote that is given before then. The simulator has no mutant for this.
- **A short pipeline waits whole for a locked key.** Its writes were sent again one by one before.

## Measurements

`scatterback-bench payments` ran on a quiet machine of 32 cores, with real syncs, four nodes, one proxy and no link-time optimization. It checks every balance. These are the ranges of three alternating runs.

| payments a second | 2cd93ac7 | the first convoys, d8ef2120 |
|---|---|---|
| Zipf, 256 clients | 1,746–1,968 | 12,237–14,766 |
| One key, 1,500 clients | 80–128 | 7,746–10,240, with a p99 of 175–230 ms |
| The same, overwriting | 142–236 | 9,542–9,864 |
| A burst | 833–1,654, and back after 302–675 ms | 12,938–18,076, and back at once |
| Uniform | 13,974–15,642 | 14,158–15,478 |
| One client | 246–390 | 301–445 |

**The aim was 15,000 for the first two, and these runs miss it.** They came before the fixes above, whose gain has not been measured on a quiet machine.

With those fixes and link-time optimization (31779224), three runs on a virtual machine of 32 cores made 16,088–18,252 for Zipf, and **14,763–15,021 for one key, which misses the aim in two runs.** Its p99 was 122–126 ms.
Overwriting made 10,731–11,915, a burst 21,006–24,208 (back at once), the uniform load 13,178–16,238, and one client 496–550. The host was withholding processor time, most of all around the first run, which gave each lowest rate.

## What is left

- **A crowd that gives up may not come back.** 1,200 clients with a timeout of 0.5 s sent scripts to six keys through three proxies, which paused for 2 s. Almost none got an answer in the next 14 s. That was one run on an overloaded machine. Three later ones came back within a second, so its cause is unknown. We suspect the line behind closed clients, together with the gate's floor of eight.
- **Up to 15 unread `ZADD`s in a run of 15 s were left out as late,** with no rival. After a slot's move, a field's write gives way to any later write of its key, and riders wait long enough to meet moves. Three runs with rebalancing left out 10, 9 and 1, and three without it none. A move would have to carry the fields' dates.
- Trades that publish, are long, or have over 64 keys or 32 kB go one at a time. One connected crowd gets one master.

## Evidence

[The model](../testing/model/src/convoys.rs) has two clients with three attempts each, 303,173 states, and eight planted flaws. It leaves out stamps and watches.
In the simulator, three seeds in 25 have up to twelve traders that mostly ride, under random faults, and search for a serial order. Four mutants are caught.
The port's test sends random commands on large collections in convoys of eight, and compares each reply with one slot's.
