# A file or folder whose name ended in `.new` was taken for a draft, and lost

**State:** fixed.

**How it showed.** By reading [an earlier fix](local-folders.md), and then in the test below. `local up` destroyed a `settings.json.new` that was not its own, and took over a folder `tls/authority.new` with all that was in it.
`certs`, `generate` and `users` write their files in the same way.

**Cause.** A file or a folder of certificates was written under its own name with `.new` added, and then renamed. Whatever had that name was reused.

**Fix.** A draft is made anew under a random name, and is removed if the writing fails.

**Test.** `a_file_or_folder_whose_name_ends_in_new_is_not_taken_for_a_draft`, on real processes.

**Cost.** A command that is killed while it writes leaves its draft behind, and no later run reuses it. Only its owner can read it.

**Attacked,** on real processes, with `certs` in relative and linked folders, twelve runs at once, and runs that were killed at random. No folder was left half made, and the next run succeeded. `add-user` spared a file with `.new` added. Nothing was found.
