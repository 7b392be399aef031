# The feed

| test | change | why |
|---|---|---|
| The simulator's audit of memory | It allows a feed's floor in any slot that the node owns. | It took only the slots of the workload's keys for owned. A read may leave a floor in the first slot of its range. All other entries are judged as before. |
| Random seeds | Those that leave 15 when divided by 25 now tell a second story, with the feed. | They had none. Their first story is unchanged. |
