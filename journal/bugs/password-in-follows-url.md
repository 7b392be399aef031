# `follow` took a password in a flag

**State:** fixed in 0.7.0.

**Found by** an independent test of 88878fe3, `guards/password_in_follows_url`.

**How it showed.** With `--from redis://:PASSWORD@HOST`, the password stayed in the list of processes for as long as it followed.

**The cause.** The URL's parser accepted one, although the manual named only the file.

**The fix.** The URL is refused, with the name of the flag to use. To overwrite the arguments would leave the password in the shell's history and in a unit's file.

**The cost.** A command that relied on it must be changed.

**Tested by** `a_url_gives_its_host_and_its_user_but_no_password`.
