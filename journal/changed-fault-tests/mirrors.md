# Mirrors and archives

No test's limits, timing, faults or checks have changed.

| what | change | why |
|---|---|---|
| `write_every_type`, which fills the stores of several fault tests | Its script for `stream:backlog` does nothing if that key exists. | The helper repeats a write whose answer is late. On a busy machine this script was repeated after it had run, and then failed for ever with `-BUSYGROUP`, before any fault. The data is the same. |
| The tests of `follow` | They run the tool with `churn::Running`. | It replaces their own copy of that helper, and waits for the same texts and exit code. |
