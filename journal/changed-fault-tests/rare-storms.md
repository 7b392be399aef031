# The share of storms beyond the limits is taken from 240 worlds

`nor_does_one_in_a_storm_that_harms_two_disks` checked 24 worlds, and allowed 2 more whose storm had left a log's end without proof. It failed at that count after [a change to when `PUBLISH` is answered](../bugs/confirmed-message-dies.md). No world broke a promise.

The workload's scripts publish, so that change gives every seed another storm. Of 240 worlds, 8 were beyond the limits without it, and 13 with it, which chance explains. At such a rate, about one in five of all changes that shift the timing would fail the old count.

The test now checks 240 worlds, the old ones among them, and allows 20. That is the same share. Its faults, workload and checks are as before. It no longer demands that share of the first 24 alone, and it takes about a minute of one core.

**This change is undone**, along with the fix that led to it.
