# Who is told first of a death, and who names the heirs

**Summary.** The coordinator names each master's standing heirs in a *will*, which only the master keeps. After a death it seals the
last two heads' jurors and those heirs, and sends the heirs the recorded end in one small message. All other nodes get the
death and the new owners in one map, in slices, and are sealed after that. No proof changed.

## The problem

Among 400 nodes on separate machines, the coordinator needed 90 to 110 ms from a verdict to the manifests, of which the round trips
need 12 ([the run](where-the-time-goes.md)). It sent two maps and a seal to every node, took in every node's list of replicas, and
found a holder for every segment. With [standing heirs](standing-heirs.md), keys need none of that.

## Where the will is kept

| option | for | against |
|---|---|---|
| In the map, and so in the store | Proxies and `status` could read it. | 16,000 shares at 1,000 nodes would double the map. Each amendment would be a commit and a message to every node, and the format would have to be read for ever. |
| A function of the map, such as rendezvous hashing | It needs no state. | It cannot see free memory or the sizes of slots. A node that joins takes shares from all wills, and each moved share loads all directories again. |
| Drawn up by the master | It knows its slots' sizes. | It does not know how much each node already stands for. |
| **Drawn up by the coordinator, and kept by the master** | Nothing is stored or broadcast. A new coordinator learns all wills from one round of heartbeats. | Proxies do not know the heirs, so they wait for an ordinary node's map. |

We built only the last. A will is amended and never drawn anew, since a heir that gains slots has to load every directory again.
A share is halved when it weighs over twice its due, and moves when its heir dies, leaves or lacks the room. Slots that have sources get
no heir: they may soon go back, and their heir would need the sources too. Each heir is the best of 16 nodes, so a review does not grow with the cluster.

## How the coordinator knows the jury

The design had pulses and reports of a silence carry it. But a watcher's word of an exit comes with neither, and that is the most
urgent case. So the master says it at each new head, and repeats it in its heartbeats. That is one message for each head, which is 250 a second from 1,000 masters at the
customer's load. The coordinator keeps the last two juries, since the newest head may never have been opened. If both are stale,
the answers prove nothing, and all nodes are sealed at once. That costs one round trip.

The hint also names the head, so its digest is asked for together with the seals. That saves another round trip.

## When the others are told

| option | verdict |
|---|---|
| Only sort the outbox | It was so already. But the jurors' answers wait while the one thread sends 2N messages. |
| Hold the others for a fixed 40 and 100 ms, as the prototype did | Clients learn of the heirs from those nodes, so the wait is added to their freeze. |
| Hold them until the heirs say that they answer | The count of messages before the first answer would then be the same at any size. But clients would again learn later. |
| **Hold the map until the heirs are recorded, and then send 128 a turn** | Chosen. The hold ends after 50 ms in any case. Masters that have lost a juror are told at once. The seals follow the map. |

A node that is owed several maps gets them as one update. So a death costs each other node one look at the map, and not two.

A log is sealed everywhere at once, as before, unless living heirs cover all that needs it. That is so after a restart of everything,
for a log that is a source, and below feature level 10. A heir that turns out to be cold ignores the end, and waits for the manifest.

## What went wrong

- **The early digest made slots look ready too soon.** The coordinator gave slots away once it knew their sizes, which until then had meant that the
  end was proven. It now waits for that, as before.
- **A will was followed although the end could not be proven.** A test whose data lay in a fifth of the slots got it all on one heir. Warm heirs
  gain nothing without an end, so the sizes then decide alone.
- **Each slot that moved in got a heir of its own,** up to twice the wanted number. A node that returned then cost the disks 4.1 times its data, against a limit of 4.
- **Two nodes that crashed in turn passed the same slots back and forth,** 1,255 times in one test, because each came back as the emptiest and got the first run.
  The runs are now given out in a random order.

## Many deaths at once

We traced the coordinator's turns in [the model](full-size.md), with 1,000 masters of 100 GB and TLS. These are single runs on an overloaded machine, so trust only the large differences.

| step | what the trace showed | the change | a rack's ends are sent at, ms |
|---|---|---|---|
| at first | A heartbeat cost 200 µs, since a share of one slot counted as too heavy and was reviewed each time. Turns took up to 286 ms. Heirs whose answers were only queued lost their shares. | | 2,500 |
| 1 | Each suspect had its own witnesses drawn from all nodes, and each log called all its heirs. Other logs' seals widened meanwhile. | Those reviews rest. Deaths that come together share their witnesses and one roll call. The round waits for answers that have come. Nothing widens while a key waits for the coordinator. | 234 to 283 |
| 2 | Three digests of 250 kB came for each log, at about 35 ms for 39 of them. | The master's hint carries a *synopsis* of the digest: the sum of its list, its highest number and its slots' sizes. The digest is read only for a copy, and for the manifest. | 133 to 162 |

The changes of step 1 were not timed apart. A synopsis counts only for the head that it names, and must equal the digest when that arrives. A master with over 256 slots sends none.

## A zone

The same model, with 333 masters silent at once. Each row is one run on a busy machine, and adds to the rows above it. *Cold* slots went to another node than their standing heir, and each of their logs then cost the coordinator 90 ms, one after another.

| what the trace showed | the change | most ends are sent at, ms | cold slots | every key |
|---|---|---|---|---|
| at first | | 900 to 1,450 | 770 | 5,399; 6,968 |
| Each end had lost a copy, so two digests of 250 kB came for it, and left again with every repeat of the order. One map of 250 kB for each of 667 nodes took 100 ms. One heir without room made its whole log cold. | The copier fetches the digest from its origin. Long maps are deflated, and then take 33 ms. Only that heir's share goes elsewhere. | 420 | 68 | 4,636; 4,137 |
| Entering 100,000 replicas took 100 ms, mostly in the allocator. | One set of pairs, in place of a set for each segment. That takes 68 ms. | 400 | | |
| We guessed that the rack counted for too much in the choice of heirs. | The zone's and the rack's slots are one score. **It gained nothing.** | | 61 | 4,353 |
| The same nodes were overloaded in every run. Candidates were neighbours in one fixed order, so a node among many of the ward's zone always won. | Candidates are drawn anew each time. | 415 | **0** | **636** |

The three changes of the second row were not timed apart. The last ends are those whose copies shared a disk: 8 MB are read and written in 190 ms, and a fifth of the copies meet another.

| option for the map | verdict |
|---|---|
| Nodes pass it on, in a tree | It would not grow with the cluster. But a node takes a map only from a sender that has heard its last inquiry, so that needs a new rule. Not built. |
| A change that only says "follow the will" | Other nodes do not know the wills. Not built. |
| **Deflate it once** | Chosen. It is one call, and also shortens the whole maps after a restart. |

## Short answers, and a later manifest

Among 12 nodes the circle is nearly everyone, and an end of 7,500 segments was proven in 13 ms, against 4 for 740. In one trace, the heirs could answer 20 to 27 ms after the verdict, and got the whole manifest 15 ms later, just as they began on their backlog.

So the circle's answers list only the last two heads and what followed. The proof does use missing files as evidence, but only of segments from its head on. While any answer is short, it is therefore shown nothing older. Whole answers are asked for when the circle widens, and a backup that has not given one within the failure timeout counts as silent.
The circle now widens 75 ms after the last heir answers, which is half of the replay's pause, or 20 ms after the end was sent if one does not answer. Those 20 ms are the price for an heir whose list is stale.

## What is left

- **The coordinator's turns are still long:** 70 ms to assign a zone's slots, 90 to publish them, and 20 to 45 for each manifest afterwards. The aim was 5.
- **Proxies do not ask the heirs,** so their news still takes a time that grows with the cluster: 1.6 ms for each slice in the model.
