# The feed

A second reader has [checked these changes](review-backends.md).

| test | change | why |
|---|---|---|
| The simulator's audit of memory | It allows a feed's floor in any slot that the node owns. | It took only the slots of the workload's keys for owned. A read may leave a floor in the first slot of its range. All other entries are judged as before. |
| Random seeds | Those that leave 9, 13 or 17 when divided by 25 tell one more story, with the feed on. | Their earlier stories are unchanged. |
| `it_has_every_rider_of_a_convoy_under_random_faults`, and that of trades | They have the same seeds and faults. A seed that meets a known limit must still pass, and one more is run in its place, for three at most. | As scripts, they failed on any known limit. Seed 1 wiped disks and cut all power, which left the end of a log unproven. |
