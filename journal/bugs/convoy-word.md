# A script ran six times if its own error began with `CONVOY`

**State:** fixed in 0.7.0 for this word. Its kind is open.

**Found by** an independent test of 88878fe3, `convoys/convoy_word_runs_again`.

**The cause.** The proxy and the Rust client take `CONVOY 12 3` for a refusal, and send the request again under a new name. The word was missing from the codes that a script may not return.

**The fix** adds it, and **costs** such an error an `ERR ` in front. The list is still kept by hand, and this is the second word that it has lacked. Internal replies need a mark that no script can make.

**The test** is `a_scripts_own_error_never_passes_for_a_refusal`.
