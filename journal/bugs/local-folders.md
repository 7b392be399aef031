# `local up` overwrote others' files, and `local down` in a copy of a folder stopped the original cluster

**State:** fixed.

**How it showed.** `local up --dir .` replaced a `settings.json` or a `prometheus.yml` that was there. After `cp -a` of
a running cluster's folder, `local down` in the copy stopped that cluster.

**Cause.** Any folder was taken for the cluster's own. Processes are found by the command lines in `cluster.json`, which
a copy has too.

**Fix.** In a folder without a cluster, `local up` refuses to start if one of the files that it would write anew is
there already. A `cluster.json` whose processes live in another folder that still has one is a copy, and every command
but `local up` says so and does nothing.

**Tests.** `up_overwrites_no_file_that_is_not_its_own` and `down_in_a_copy_of_the_folder_spares_the_original`.

**Cost.** A folder whose `cluster.json` has been deleted is refused too.

**Attacked.** On real processes. `local down` spared the original from a copy, a copy of hard links and one of symbolic links, and stopped it through a link to its folder. `local up` in the copy failed on the ports, and changed nothing about that.
By reading, a file that has the name of a draft, such as `settings.json.new`, was still replaced, which [is now fixed](draft-names.md).
