# Settings were misread in silence

**State:** fixed.

**Found by** a review of what the code assumes of its users' files (`assumptions/exception_is_ignored`, `assumptions/rate_without_unit`).

| what was written | what happened | now |
|---|---|---|
| `memory = "16GiB"` in `[[exceptions]]` | It lost to `[settings.node]`, so a small machine got 64 GiB. | Each block overrides all before it. |
| `disk-rate = 100` | 100 bytes a second. No slot was served, and `status` blamed the backups' room. | Refused, as is any rate below 100 kB, or 20 kB on a running node. |
| `"64gb"`, `"64G"`, `"100Mb"` | Powers of 1000, in bytes. Redis, systemd and network cards mean otherwise. | Refused, with both spellings. |
| `memory = 64` in a description | `generate` took it, and every node refused it. | `generate` runs the node's checks. |
| `data-dir = "~/d"` | A folder named `~`. | Any path that begins with `~` or `$` is refused. |
| A password's file with a leading space, or a second line | Both became part of the password. | Refused. |

Looking for more of the kind, we found four in `generate`. It took a host with two addresses, a relative `data-dir`, one `data-dir` for two roles of a host, and an exception for a role that none of its hosts runs.
An independent test found the last again without the role's name: `raise-level-after = "never"` for a host with no coordinator held nothing. That is refused too.

**The cause of the first.** `generate` merged all general keys, and then all tables, so a table beat any general key, however late. It now applies the blocks in order.

**One parser.** [`sizes.rs`](../../crates/commands/src/sizes.rs) serves flags, variables, files and `CONFIG SET`, and each setting gives it a range. The chart repeats the rule for units in a template, because `helm upgrade` restarts nothing, and the mistake would show only in the roll.

| option for bare numbers | verdict |
|---|---|
| Refuse all but 0. | `CONFIG GET` answers in bytes, and `local up` has written bytes into every `cluster.json`. |
| Take small ones for megabytes. | It guesses, and 100 could be megabits. |
| Warn. | Nobody reads the log of a node that has started. |
| **Refuse those that are too small to be meant.** | Chosen. The fastest disks have 14,000 MB/s, and our slowest fault sets 50 kB/s, so the line is at 20,000. |

We first took that line for all rates. But at 20 kB a new cluster was not ready within a minute. It took 42 s at 50 kB, 21 s at 100 kB and 2.4 s at 1 MB, so a node now starts only from 100 kB on.

To expand `~` would give the home of the service's user, which has none. To trim a password's leading space would lock out the clients that send it today.

**What is left.** `disk-rate = 100000` is 100 kB a second, whatever was meant.

**The tests** are `a_rate_has_one_meaning_or_is_refused_with_the_cause`, `the_last_block_wins_whether_or_not_it_names_the_role`, `mistakes_in_the_file_are_named`, `the_disk_rate_takes_sizes` and `check_refusals` in the chart's test.
