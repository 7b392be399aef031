# A copy of a disk is not the disk

**Summary.** The fence took a node that joined with the same address and files for a restart, although an image on a second machine looks the same while the first still runs.
And the proof of a log's end let a machine that had been replaced, and came back, testify that it had never been asked to hold a head. A node now reads a *stamp* from its hardware at each start.
The coordinator notes when that changes, and when an earlier disk returns. It costs about 25 bytes for each member of the map, and nothing on the path of a request.

## How we knew

Both were known issues. The first had an expected failure, and we had [argued](bugs/namesake-fences-nothing.md) that it could not be fixed, since an image looks like a disk that has gone back. It does only as long as we look at nothing but files.

## Who remembers the stamp

| option | verdict |
|---|---|
| The disk's identity file, with a new identity when the stamp differs | It was the plan. But the proof also reads that identity, so a cluster that is carried to new machines after a crash would lose its spares' word. The new identity would have to be synced before the join. And a returning machine has its own stamp, so it would not be caught. |
| Each log's record, and each head without writes | Exact, but it needs two more stored fields, and does not catch the returning machine either. |
| A list of each member's last few machines and disks | Exact for both. Where the stamp changes at every reboot, the list overflows within days. |
| **The member's entry, with the incarnation of the last change** | Chosen. One function at the join decides everything, and no file changes. |

The price of the last is a node that runs elsewhere once and then returns, as when its disk was not mounted at one start. It no longer fences its earlier incarnations, and its lack of a head shows nothing, just as if it had been emptied. Its replicas count as before.

## What is in the stamp

We meant to use the disk's serial number and the machine's UUID. But only root can read the UUID, and nodes do not run as root. `/etc/machine-id` is copied with an image. So the built-in addresses of the network cards stand beside the UUID.
A serial number alone is not enough: a cloud's volume can be taken from a running machine, whose node goes on granting leases without it. The folder's inode and time of birth tell a copy on the same disk.

A pod sees neither UUID nor card. Its stamp then has the boot id, so a restart still fences, and a reboot does not. Such a change is not shown to the operator, or every power cut would name all disks.

## What the stamp decides

| place | before | now |
|---|---|---|
| A backup's seal fences a head without writes. | the same disk | and no move since the incarnation that the head names |
| The master's successor shows that it has ended. | the same address and disk | and no move since its log began |
| Any file of a head without writes proves the end. | always | and no move since before that head |
| A disk shows that it never got a head. | it is older than the head | it has been in use without a break since before the head |

The third row was not in the plan. We saw it while we gave the model an image that holds the head's file: with the fence mended, the proof took the same wrong turn by another way.
The simulator's scene then showed a third way. With `confirm-disks = "off"`, two such images passed for restarted backups. They now need an operator's word, and `accept-loss` asks for `--master-is-off` if a log's holders have moved.

A stamp that has changed does not otherwise make a disk a worse witness. After a power cut that is the operator's decision, so `status` and `confirm-disks` name those nodes, and the word is asked for again if the list has grown.

## What is left

- A clone with the same serial numbers and network addresses, which could not share a network with its original.
- Older files that are put into the same folder on the same machine are not named. Their earlier process has ended, so the fence is right.
- With `confirm-disks = "off"`, images of a head that takes writes are believed like any disk that has restarted.
- A node or a coordinator of release 0.5.0 keeps no stamp, so nothing is known of changes during an upgrade.

## On real processes

We shrank a cluster of five to three nodes, killed those with their watchers, removed their notes, and started them again beside the other two.

| build | their folders | after 12 s |
|---|---|---|
| 0.5.0 | copies | All slots were served. |
| this | the originals | All slots were served. |
| this | copies | No slot was served. `status` named the three, and said that the masters might still be running. |

With the notes left in place, copies were served too. That is right, since a note shows that the earlier process has ended on this very machine.

## The tests

The model of the fence has the flaws `ImageFences` and `ImageProvesEnd`, and that of the jury has `ReturnedDiskRemembers`. The simulator has the mutants `ImageFences` and `ReturnedDiskTestifies`, for
`a_replacement_with_an_image_of_a_disk_does_not_pass_for_a_restart` and `nor_do_disks_that_return_after_they_were_replaced`. `confirm_disks_names_a_folder_that_is_a_copy` uses real processes. Random seeds bring back replaced disks, but never replace a machine.
