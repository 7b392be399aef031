# The workloads and machines behind the figures

**Summary.** Many entries quote runs of named workloads, such as *deep* or *limping*. Those runs were made by an
independent load generator, which is not in this repository. It starts a cluster of real processes on one computer,
sends skewed traffic like a game's, injects faults on a schedule, and checks every answer. This file describes each
workload, the deployment that our aims are set for, and the way in which the entries describe machines.
`scatterback-bench recovery` makes similar runs from this repository.

## The target deployment

The aims are set for a large online game: 400 masters of 60 GB each. Each server gets 18,750 requests a second, of which
a fifth (3,750) are writes of about 500 B, and its disk may be used at 100 MB/s. The entries call that *the target
load*. The *game mix* is the traffic of `scatterback-bench traffic --mix game`: 80% reads, keys drawn from a Zipf
distribution with exponent 0.99, and exactly-once writes. In the entries, `bench` is short for `scatterback-bench`.

## The named workloads

Each node's disk is limited to 100 MB/s, and backups sync every write (`--durability disk`), unless the row says
otherwise. A master is *killed* with SIGKILL. A machine *falls silent* when it stops answering but its connections stay
open, as after a loss of power. *Cold* keys are those that nobody has written lately, and *absent* keys are those that
do not exist.

| workload | nodes | requests a second | what happens |
|---|---|---|---|
| first | 8 | 5,000 | A master of 48 MB is killed. |
| deep | 21 | 15,000 | A master of 3 GB is killed. Each surviving disk must read 150 MB, as in the target deployment. |
| cold | 21 | 15,000 | As deep, but clients also read cold and absent keys. |
| huge | 21 | 15,000 | As cold, with a master of 6 GB. |
| few | 5 | 5,000 | A master of 1.5 GB is killed, in the smallest cluster that still takes writes afterwards. |
| tiny-keys | 21 | 15,000 | A master with 30 million values of 20 to 100 B is killed. |
| straggler | 40 | 20,000 | Three disks fall to 5 MB/s, and then a master of 1.5 GB is killed. |
| spinning | 21 | 15,000 | As cold, on disks with seeks of 8 ms that do not sync each write. |
| churn | 20 | 120,000 | Nodes that are about 70% full are overwritten several times, without syncs, and then one is killed. |
| crash | 100 | 75,000 | A master of 1 GB is killed. |
| silent | 100 | 75,000 | As crash, but the master's machine falls silent. |
| thousand | 1,000 | 75,000 | One master is killed, and later another falls silent. Writes are not synced. |
| second-crash | 24 | 15,000 | A master is killed, and then one of the masters that are recovering its slots. |
| two-at-once | 24 | 15,000 | A master fails together with one of its backups, with the coordinator, or with a member of etcd. |
| store-pair | 24 | 15,000 | Two machines, each with a node and a member of etcd, fail for good. Later another master is killed. |
| game-day | 48 | 50,000 | A machine with four nodes falls silent. |
| blackout | 12 | 10,000 | All nodes, of 500 MB each, are killed at once and started again. |
| lost-tail | 12 | 5,000 | A master dies while all three backups of its newest segment are unreachable. |
| bad-disks | 16 | 10,000 | Nodes return with empty, old and damaged disks. Then a master dies, and then everything restarts. |
| zombie | 12 | 10,000 | A master is cut off from its peers while clients still reach it. Later one is paused and wakes. |
| refused | 12 | 10,000 | A firewall resets a master's connections to its peers while clients still reach it. |
| limping | 20 | 20,000 | One backup's disk drops to 50 kB/s, one backup pauses for 250 ms, and one is killed. |
| slow-and-busy | 40 | 15,000 | Large values keep the disks busy, two disks drop to 3 MB/s, and a master of 900 MB is killed. |
| flood | 800 | 28,000 | A bulk import saturates the one real disk under all nodes. Then servers fail. |
| storm | 7 | 10,000 | A fault comes every 10 s, with rebalancing on. |
| rolling | 8 | 15,000 | Every coordinator and node is upgraded in turn. |
| sidecar | 12 | 15,000 | Plain Redis clients use the proxy through a kill and a silent machine. |
| leaderboard | 12 | 20,000 | A master with 1 GB and a sorted set of a million members is killed. |

## How runs are described

- A *quiet* machine ran nothing but the measurement. A *busy* one also ran builds and tests, and its *load* is the
  kernel's load average. Most machines had 32 cores and one disk, which all nodes of a cluster shared.
- The host of a virtual machine sometimes *withheld* processor time from it. Linux reports that as steal time.
- Several figures in one cell of a table are separate runs. We list the bad runs too.
- Recovery runs report up to four times, all counted from the fault. *Sample* is the time until 100 cold and absent keys
  of the dead master have answered. *Every key* is the time until a burst of thousands of its keys has been read and
  written. *All in memory* is the time until its whole log has been replayed. *Other keys* is the longest wait of a
  request for a living master's key.
- The *disk bound* of a recovery is the time that the surviving disks need to read the dead master's log at their limit.
- A *false death* is a healthy node that the coordinator declared dead.
- The *witness* is `scatterback-bench witness`, which sends load to a running cluster, times its outages and checks its
  answers.
