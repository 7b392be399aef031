# A snapshot did not restore into an equal, empty cluster

**State:** fixed.

**Who found them.** Two independent tests of the operator's tools.

## Sparse bitmaps grew (`operator/restore_inflates_bitmaps`)

2,000 bitmaps filled 2% of their cluster, and no more than 982 fitted the new one. `RESTORE` stored each string whole, with its zeros.
It now stores one of over 16 KiB in chunks if that saves a sixteenth, which also covers `DUMP` and `MIGRATE`. `COPY` and `RENAME` already copied the chunks. The new cluster is 2% full.
The cost is a pass over each long string's trailing zeros. The test is `sparse_bitmaps_stay_small`.

## One master filled at a time (`operator/restore_runs_out_of_room`)

At 55% full, the restore stopped with `-OOM` five to seven times. A snapshot is sorted by slots, so the balancer moved full slots to masters whose own had yet to come, and the first refusal ended the run.
The check now notes places in each file, and the load goes through the stretches between them in bit-reversed order, across all files that share no slot. Writing snapshots in another order would not have helped those that are stored.
A refused write is also sent again, until nothing has succeeded for 30 s. That is the cost: a cluster that other keys have filled is reported so much later.
At first it also waited with files that could never fit, which took one test from seconds to minutes. Those now stop at the first refusal.
The tests are `parts_are_loaded_side_by_side_and_files_that_share_a_slot_in_turn` and `a_restore_waits_while_a_master_is_full`.

## The feature level was not checked (`operator/restore_unchecked_level`)

At level 6 the dry run approved a file with groups and fields that expire, and the restore loaded the rest and failed. The check now names those, and functions.
It learns the level from the answer to `CAPTURE`, since nodes of earlier releases tell it in no other way. The test is `what_the_feature_level_forbids_is_named_before_anything_is_loaded`.

## A half-built key stayed for a day (`restore_leaves_staging`)

`--replace` builds a large key beside the old one. A list of over half a node passed the dry run, met `-OOM`, and left 32 MB under its staging name, since only errors about one key were cleaned up after.
A full cluster now gets every staging key and marker of the run deleted, and the dry run counts a slot's largest key twice if it exists. Such a key must still be deleted before it is restored, because doing that unasked would show clients a missing key.
The test is `a_replacement_that_cannot_fit_is_foreseen_and_leaves_no_staging_key`.

## Withheld keys were left out in silence

After `accept-loss`, a snapshot lacked 608 of 5,823 keys and said nothing. It now prints their number and puts it in the manifest, and `restore` repeats it. They stay out, since RDB cannot mark a key as withheld.
The test is `a_cut_names_the_withheld_keys_that_it_leaves_out`.
