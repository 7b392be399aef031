# Small faults of the operator's tools

**State:** partly fixed. The warning about racks and `local up --tls` are open, with no fix tried and no test.

**Found by** an independent test of the operator's tools, at 2ae0add6. The causes are from reading.

| how it showed | the cause |
|---|---|
| This release joined a running cluster of 0.3.0, although the manual said that a skipped release is stopped (`skipped_release_is_not_stopped`). | The lowest feature level that it accepts is still 6. A roll from 0.3.0 with 40,493 checked requests did no harm, so we corrected [the manual](../../docs/operating.md#upgrades). The script still fails. |
| With the chart's defaults, `scatterback_rack_warnings` was 1 in a healthy cluster. | The chart gives no `--host-racks`. |
| `make-secrets` made an invalid Secret for the user `Match_Service`. | It puts the user's name into the Secret's as it is. |
| `--spin on` beside `no-spin = true` in a file was an error, although a flag should override the file. | The two are declared to conflict, wherever they come from. |
| `certs > /dev/full` panicked. | It prints with `println!`. |
| `local up --tls` was refused for an existing cluster, although its help says "from now on". | Not traced. |
| `local restart` left the proxy at the old release. | It rolls only coordinators and nodes. |
| In a large sorted set, Valkey's score `-0` was restored as `0`. | Not traced. The two compare as equal, so we do not list it as a known issue. |

**The fixes.** Each test was seen to fail without its fix.

| fault | the fix | the test | the cost |
|---|---|---|---|
| `make-secrets` | The script and the chart put the name in lower case, with `-` for `_` and none at its end. | `check_names_of_secrets` in `testing/packages/chart.py` | The script refuses two users who would share a secret. |
| `--spin` | A file's `no-spin` gives way to each of the two settings that it stands for, and they give way to `--no-spin`. | `no_spin_and_what_it_stands_for_override_each_other_in_a_file` | Both among the flags and variables, or both in the file, are still an error. |
| `certs` | No tool panics over its output. It finishes its work, and then fails with an error. | `a_command_whose_output_cannot_be_written_finishes_and_says_so` | None. |
| `local restart` | It restarts a running proxy last. | `local_restart_gives_the_proxy_the_new_program_too` | The proxy's clients must connect again. |

An independent test of the fix for `local restart` found that a mistake in `proxy.toml` then ended the proxy for good, since only a running one was restarted. It now starts the recorded one either way. The same test covers that, and failed before.
