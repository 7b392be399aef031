# The figures of release 0.6.0

**Summary.** Beside 0.5.0, pipelined reads are 2.7 to 6.7 times as fast, a lone read takes a fifth less, and a crash freezes keys for 23 ms and not 39.
**Three things are worse:** a dead master's data takes 35 to 52% longer to be all in memory, the cluster takes 11% more memory, and a lone synced write takes about 30% longer. The last is within 0.5.0's range directly, and outside it through the proxy. We have not looked for the causes.

Release builds of add62693 (0.5.0) and 39e1e671 (0.6.0) ran by turns, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores, 128 GiB and one disk. The release has later commits, among them quotas, which were not measured.
The runs of 0.5.0 also measured the first version (d79f931), and those of 0.6.0 also Valkey, from conda-forge. We did not record its version. [Figures](../docs/figures.md) has the commands.

Each cell has the three runs in order. **The host disturbed the first run of 0.5.0 badly,** and the third of 0.6.0 a little. Both are counted.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Seconds that a run took, with the other subject | 225, 212, 212 | 286, 279, 294 |
| Seconds that the cores waited for the host | **166.68**, 3.09, 1.47 | 3.92, 3.42, 9.69 |

## `sidecar speed`

Each figure is the median of a run's three rounds. A bare round trip took 39, 36 and 35 µs in the runs of 0.5.0, and 39, 31 and 32 in the others.

| | 0.5.0, directly | by proxy | 0.6.0, directly | by proxy |
|---|---|---|---|---|
| Lone `GET`, median µs | 153, 111, 110 | 143, 126, 127 | 90, 89, 82 | 95, 89, 91 |
| Its p99 | 332, 232, 299 | 350, 312, 322 | 274, 276, 241 | 422, 298, 271 |
| Lone `SET`, median µs | 771, 481, 473 | 761, 702, 715 | 737, 646, 518 | 919, 983, 782 |
| `GET`s, thousands a second | 566, 639, 688 | 427, 644, 673 | 4,077, 4,356, 4,263 | 1,710, 1,720, 1,857 |
| `SET`s, thousands a second | 334, 360, 433 | 145, 166, 197 | 391, 396, 397 | 203, 199, 222 |

## `recovery`

No request failed, and no living node was declared dead.

| ms | 0.5.0, kill | freeze | 0.6.0, kill | freeze |
|---|---|---|---|---|
| Any key answers | 57, 39, 27 | 107, 84, 79 | 24, 23, 22 | 68, 85, 81 |
| Thousands have answered | 102, 66, 62 | 154, 122, 111 | 61, 61, 56 | 103, 114, 143 |
| Worst wait of other keys | 60, 28, 25 | 39, 48, 52 | 16, 28, 18 | 25, 28, 21 |
| Death declared | 4, 3, 5 | 51, 54, 46 | 2, 4, 2 | 48, 57, 51 |
| All in memory | 1,104, 789, 778 | 948, 858, 820 | 1,000, 1,270, 1,184 | 1,034, 1,496, 1,300 |

## `compare`

| | first version | 0.5.0 | 0.6.0 | Valkey |
|---|---|---|---|---|
| `freeze`: any key answers, ms | 3,714, 4,684, 4,555 | 28, 30, 28 | 28, 18, 18 | failed |
| Thousands have answered | 3,731, 4,707, 4,971 | 61, 56, 58 | 62, 49, 48 | failed |
| All in memory | 3,731, 4,707, 4,971 | 778, 769, 765 | 1,106, 1,042, 1,035 | failed |
| `loss`: writes sent | 17,722, 17,289, 17,926 | 15,826, 15,648, 15,841 | 16,096, 15,747, 16,015 | 20,395, 20,131, 20,174 |
| Answered OK | 15,624, 15,255, 15,720 | 15,528, 15,377, 15,618 | 15,800, 15,453, 15,742 | all |
| Lost | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 2,773, 2,871, 2,631 |
| `memory`: the master's bytes beyond key and value | 36, 36, 36 | 42, 42, 42 | 49, 49, 49 | 54, 54, 62 |
| The cluster's for each byte of data | 1.31, 1.31, 1.31 | 1.41, 1.41, 1.41 | 1.56, 1.57, 1.57 | 4.47, 4.47, 4.53 |
| `speed`: lone `GET`, µs | 95, 95, 119 | 111, 111, 111 | 95, 87, 87 | 127, 111, 151 |
| `GET`s, thousands a second | 749, 799, 666 | 479, 461, 545 | 1,707, 1,711, 1,996 | 570, 665, 342 |
| `SET`s, thousands a second | 352, 352, 333 | 285, 342, 342 | 333, 333, 342 | 386, 427, 249 |

Each `freeze` of ours found all 1,104,159 values right. `memory` had 4 million keys, so it cannot be compared with the 1.34 that 0.2.0 took for 8 million.

**`compare freeze --valkey` failed in all three runs.** We kept only the end of the error: "which may be the wrong one, since it has no node at [127.81.0.1:12741]: start those, leave them out, or give the cluster-name". That is our client's message, so it says nothing against Valkey. The manual keeps Valkey's 930 ms from [the earlier comparison](comparison.md).
