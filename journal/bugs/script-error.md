# A script's own error passed for a refusal by the cluster

**State:** fixed.

**How it showed.** `proxy/script_error` and `security/script_error_code`: a script wrote and returned `TRYAGAIN ...` or `OOM ...`, and the proxy said that it had had no effect.

**Cause.** Nodes passed a script's error on unchanged, and clients go by its first word.

**Fix.** The node puts `ERR ` before a script's error that begins with a word by which clients judge the effect, or repeat a request. So a script cannot redirect a client either. The Rust client also took any word that began with `NOAUTH` for a refused login.

**Test.** `a_scripts_own_error_never_passes_for_a_refusal`, in [scripts.rs](../../crates/port/tests/port/scripts.rs).

**Cost.** One more difference from Valkey.

**Attacked.** A script that counts and then returns an error beginning with `OOM` ran exactly once each time, over 400 times, while connections were cut and two nodes were killed. On nodes of 3f21284 the bug remains, whatever the proxy.
