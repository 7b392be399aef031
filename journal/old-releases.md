# Refusing old releases without a bridge

**Summary.** Release 0.2.0 shares a cluster only with 0.1.0 (`72ec694d`), and runs only at feature levels 4 and 5. It
still opens the data of every level. Release 0.0.3 (`be3a1d5`) announces the same levels as 0.1.0, and is told from it by
the fields that its messages lack. So a cluster rolls directly, and no bridge release was needed.

## The problem

Nineteen expected failures needed a process of an older release, and 13 of them lost data. About 1,200 lines in 44 files
served such processes, and each new rule had to be argued for three of them. None had run in production.

Raising the lowest level to 4 had two obstacles. Fences and inquiries had been added as optional fields without a new
level, so both 0.0.3 and 0.1.0 say "levels 1 to 4". And the store was checked against the same range as the peers, so old
data would no longer have opened.

## Telling 0.0.3 from 0.1.0

| option | why not, or why |
|---|---|
| A bridge: 0.1.0 with a level 5 that means nothing else | Sound and simple, but it costs every cluster a second roll, and ends its way back before the real upgrade has begun. |
| A mark in the store | 0.1.0 writes none that 0.0.3 does not. Its checksums exist only in SQLite. |
| Ask the active coordinator for its status at start-up | A node's figures are the same in both. It also says nothing of a process that comes later. |
| Send a field that only 0.1.0 chokes on | A closed connection would have to count as proof, and the right release would log an error. |
| Keep the fields optional, and judge each message where it is read | That is the code that was to go. |
| **Make the fields required** | Chosen. `Some(x)` and `x` have the same bytes, so 0.1.0 notices nothing. Each ping, pong, map and request for the map of 0.0.3 fails to decode, which ends its connection. No state machine knows of old releases. |

Required fields alone are not enough. A request to join is the same in both releases, so a node of 0.0.3 would be admitted,
never be heard, be declared dead, and join again for ever. Remembering its address does not work either: nothing would
show that it has since been upgraded. So the connection of a peer with levels up to 4 is *in doubt* until one of those four
messages has arrived whole. A request to join on such a connection is dropped, and answered with changes that no node can
apply. Both releases then ask for the map, and only 0.1.0 names an inquiry. A ping would not do, since a node with an empty
disk answers none. This costs a node of 0.1.0 one repeat of its request.

A standby asks the active coordinator for the map for the same reason. Otherwise it would learn the truth only when it
had to take over.

## Who stops

The first idea was that a new coordinator stops whenever it meets an old process. Then one node that is started with the
wrong program would stop every coordinator. So only the one that is about to join stops: a node without an incarnation, or
a standby whose active coordinator is old. Everyone else logs the step, and treats the peer as silent.

One case is not noticed early. If the active coordinator is of 0.1.0 and some nodes of 0.0.3, a new standby starts without
complaint. Once it is needed, it cannot hear those nodes. By the rules for silent nodes it then declares up to two dead, and with more it waits and logs the step. That was not tried.

## Old data

A store at level 1 to 3 is loaded like any other, and the takeover raises it to 4 in the same write. That ends a rollback to
a build without level 4, so it must not happen to a cluster that runs. A standby stops if it hears the active coordinator, or
a node with an incarnation, *at a counter no higher than the one that it has read*. The counter matters: three new
coordinators start together, and the losers have read the old level when the winner answers them.

Asking the operator before raising the level was the other option. But starting the new program on a stopped cluster already
is that decision, and the way back to 0.1.0 stays open.

## Versions

Only the program's crate has a build script that finds the commit, and `main` hands it down. In a crate at the bottom, each
commit would recompile the workspace. Git is asked only if the source's own root has `.git`, since an archive may be unpacked
within another repository, as `scripts/release` does. An archive has its commit in a file that `git archive` fills in.

## What was left in

Two comparisons with level 4 remain in the code that writes: whether keys get ties and collections sums, and whether the
check after a loss withholds a collection without a sum. No cluster takes their other branch. But old disks hold such entries
for good, and a dozen tests make them by running the client port at a lower level. A mutant in their place would be as long.

A ping's `can_tell_time` is still sent, since a node of 0.1.0 acts on it.

## Results

| check | result |
|---|---|
| A real cluster of 0.1.0 rolled forward, back and forward, with crashes and a proxy of each build | The history is linearizable. |
| The same roll at 15,000 requests a second, on eight nodes and a busy machine | No error and no wrong answer in 1,638,304 operations. The longest wait during the roll was 52 ms, and outside it 55 ms. |
| 1,385 keys of every type, stored by 0.1.0 and by a build at level 3, with both stores, after a clean stop and after a kill | None differed in any of the eight runs. The data of level 3 needed `confirm-disks`. |
| 600 random seeds, whose mixed builds now also get stray clocks and dead disks | All passed. |

The first three were repeated at `f2da06cd`, after the changes to leases, clocks and late writes, and passed again. The longest
wait during the roll was then 92 ms, and outside it 55 ms. The median read took 1,333 µs and not 155 µs. Reads had begun to wait for the
backups in between, but all eleven processes shared four cores on a machine with a load of 80, so this is no measurement of that.
