# What the slowest writes waited for

**Summary.** At [the target load](workloads.md#the-target-deployment), the p99 of writes was 4 to 10 times that of a bare
sync, against an aim of 2.5. We timed every operation of the disk and matched it with the slow writes. They waited
behind four things: deletions, checkpoints, the scrubber, and a kernel thread on a busy core. With all four dealt with,
the p99 fell from about 3,000 µs to about 1,300, and from 7,000 with a busy client on the core that takes the disk's
interrupts. Several syncs in flight, which we had expected to help, made writes slower.

Four nodes shared one virtual disk on a quiet machine with 32 Intel cores. Its file system was ext4, without a journal
of its own and with `discard`. The slowest of three bare syncs took 250 to 290 µs at the median and 480 to 670 at p99.
Each figure is one window of 5 to 12 s, in µs. Most options were switched within one running cluster.
[data/slowest-writes.txt](data/slowest-writes.txt) has all the windows, the bad ones too.

## The four causes

| what a write waited for | how long | the change | p50 / p99 |
|---|---|---|---|
| (before, at 92578b1) | | | 520 / 2,888; 508 / 3,089 |
| A deletion, while the device discards the file's blocks. | 4 ms, 10 times a second | None are made, as a test. | 436 / 1,537 |
| | | Files are shortened in steps of 512 KiB; of 128 KiB. Checkpoints were sliced too. | 474 / 1,474; 472 / 1,160 |
| A checkpoint, which writes a megabyte of the heads' files at once. | 1.5 ms, 25 times a second | It is written in slices (c87d520). No deletions were made. | 424 / 1,189 |
| The scrubber, which checked a whole segment in one turn of the event loop. | 3.6 ms, once a second | It checks each chunk as that arrives (5a0fbf2). | This was half to three quarters of the slow writes that were left. |
| The kernel thread that starts the sync after a write. | up to 7 ms | See below (72f5758). | |

**Deletions.** We first kept a deleted file open, and shortened it on another thread. The
[trash](../crates/runtime/src/trash.rs) (469a75e) was built at the same time, and we kept that instead. It renames the
file, so a process that exits has nothing to free, and a recovery waits for that exit.

**Checkpoints** are sliced only while the journal is synced a thousand times a second
([`slicing.rs`](../crates/runtime/src/slicing.rs)), since a slow disk pays dearly for each further operation. Copies
are not sliced. They come in chunks already, slices would double their time, and a recovery waits for some of them.

## The core that takes the disk's interrupts

[We had chosen](head-journal.md#direct-writes) one asynchronous call for the write and the sync together. But Linux then
starts the sync from a worker thread that is bound to the core where the write completed. If any busy thread has that
core, the worker waits out its time slice. In a small C program on Linux 6.18, with a busy loop on that core, the call took
4 ms at the median instead of 0.1.

| how the journal is written | writes, on a free core | writes, with a client on that core | that client's reads, p99 |
|---|---|---|---|
| one asynchronous call, as we had | 440 / 1,083 | 459 / 6,781; 424 / 6,082 | 145; 131 |
| a plain write and a plain sync | 623 / 1,188 | 608 / 1,166 | 156 |
| an asynchronous write and a plain sync | 527 / 1,352 | 512 / 1,102; 544 / 2,110; 571 / 1,476 | 126; 405; 251 |
| a plain write and an asynchronous sync | 602 / 1,508; 577 / 1,498 | 533 / 1,187; 517 / 4,459; 507 / 1,453 | 192; 3,987; 279 |
| **an asynchronous call for each** | 492 / 1,745; 592 / 21,866 | 487 / 1,021; 493 / 1,125; 431 / 1,039 | 149; 180; 135 |

The last way costs about 50 µs at the median. We could not explain its one window with 22 ms. **Our wrong guess** was
that a plain write would be the safest, since it needs no kernel thread. But with it the client on that core fell
behind, presumably because the interrupt must then wake a sleeping core, which is slow in a virtual machine.

## Several syncs in flight

We built it (aad9ba0), and removed it (2d35e24). Each record is padded to whole sectors, workers take batches in turn,
and a batch is confirmed only after all earlier ones. We measured it just before large writes got a lane of their own.

| in flight | asynchronous write, plain sync | both asynchronous | busy cores a node, for the latter |
|---|---|---|---|
| **1** | 561 / 1,299 | 492 / 1,745 | 2.9 |
| 2 | 661 / 1,740 | 582 / 1,502 | 3.8 |
| 4 | 839 / 1,973 | 772 / 1,943 | 4.2 |

This device does one operation at a time, so more batches only lengthen its queue. A device with real queues may differ,
and we had none. The experiment was also not yet safe. A head's confirmed length could reach the disk before an earlier
batch's record, which after a loss of power would look like damage.

## Wear

The device takes about 11.7 bytes for each of the user's, and **the aim of 11 is missed**. Windows range from 9 to 15
with the cleaner's work. A trace of the device's requests shows where the bytes go.

| | bytes for each of the user's | what would save some |
|---|---|---|
| the journal | 4.0, of which 0.75 is rounding to sectors | Padding saves half of the rounding, but [fills the journal sooner](head-journal.md#direct-writes). |
| the journal's inode | 0.55 | This file system writes the time of the last change with a sync, 250 times a second. One with a journal of its own should not. |
| the heads' files | 3.2 | |
| the cleaner's copies | about 3.9 | Allowing 25% garbage instead of 20% [would save 0.7](cleaning.md), but a recovery reads the garbage. |

We made neither change. Each gives up something else, for 3 to 6% of a disk's life.
