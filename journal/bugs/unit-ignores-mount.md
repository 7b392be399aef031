# A generated unit did not name its data folder's mount

**State:** fixed.

**How it showed.** By reading. With a custom `data-dir` on a disk that is mounted late, or with `nofail`, a node could start on the empty folder beneath it.

**Cause.** The unit had `ReadWritePaths` for that folder, which orders nothing.

**Fix.** It also has `RequiresMountsFor`. That helps only for a mount that systemd knows, as from `/etc/fstab`.

**Test.** `the_example_gives_each_of_400_nodes_its_files` checks the text of the unit. We did not run it under systemd.

**Cost.** If the mount fails, the process is not started.

**Attacked.** With `systemd-analyze verify`, which showed the right mount for a plain path. It split a path with a space, and expanded one with `%`, so that the unit named other folders. `generate` now refuses such a `data-dir` (`a_data_folder_that_systemd_would_misread_is_refused`).
