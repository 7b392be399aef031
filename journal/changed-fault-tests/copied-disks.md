# An image now comes on another machine

The expected failure `known_bug_a_replacement_with_an_image_of_the_masters_disk_passes_for_its_restart` is now the scene `master_is_replaced_by_its_image`. It has one more line, which gives the replacement [another stamp](../copied-disks.md).
The simulator had no way to say that a machine was another. Without that line, the scene is a restart on the same machine with a disk that has gone back, which does fence. The check is the same.

## A second reading

As strict for an image on another machine, and `ImageFences` is caught in a second scene that is new. An image with the very same stamp is no longer tested, and [the journal](../copied-disks.md#what-is-left) names that limit.
No other test of the fence or the jury was weakened: the models only gained flaws.
