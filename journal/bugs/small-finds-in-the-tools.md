# Small faults of the operator's tools

**State:** open, but for the first. No other fix was tried, and no test in the repository shows them.

**Found by** an independent test of the operator's tools, at 2ae0add6. The causes are from reading.

| how it showed | the cause |
|---|---|
| This release joined a running cluster of 0.3.0, although the manual said that a skipped release is stopped (`skipped_release_is_not_stopped`). | The lowest feature level that it accepts is still 6. A roll from 0.3.0 with 40,493 checked requests did no harm, so we corrected [the manual](../../docs/operating.md#upgrades). The script still fails. |
| With the chart's defaults, `scatterback_rack_warnings` was 1 in a healthy cluster. | The chart gives no `--host-racks`. |
| `make-secrets` made an invalid Secret for the user `Match_Service`. | It puts the user's name into the Secret's as it is. |
| `--spin on` beside `no-spin = true` in a file was an error, although a flag should override the file. | The two are declared to conflict, wherever they come from. |
| `certs > /dev/full` panicked. It still does at 87fcd747. | It prints with `println!`. |
| `local up --tls` was refused for an existing cluster, although its help says "from now on". | Not traced. |
| `local restart` left the proxy at the old release. | It rolls only coordinators and nodes. |
| In a large sorted set, Valkey's score `-0` was restored as `0`. | Not traced. The two compare as equal, so we do not list it as a known issue. |
