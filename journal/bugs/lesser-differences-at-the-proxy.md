# Lesser differences between the proxy and a node

**State:** open

**Found by** an independent test of the proxy. No fix has been tried.

| script | how it shows | cause | a way to fix it | test |
|---|---|---|---|---|
| `read_only_fcall` | A read-only user cannot call a function that only reads, unless it has the flag `no-writes`. | The proxy sends `FCALL_RO`, so that nothing writes outside `ONCE`. | A node could run it with writes forbidden, when a proxy asks. | `known_bug_a_read_only_user_cannot_call_a_function_without_flags` |

Two more were seen once, and have no test: `SCRIPT EXISTS` gives 1 for a script that did not compile, and a write of exactly 131,072 arguments is too large.
