# A right login behind a hundred wrong ones

`the_logins_that_a_proxy_checks_on_one_link_wait_together` sent 100 wrong passwords and a right one on a proxy's link, and demanded `+OK` within 100 ms. That is also just what a guesser sends, and [is now refused](../bugs/wrong-passwords.md).
The test now makes that login once before, as a proxy's earlier clients have. Its checks are the same. A first login among guesses gets `-TRYAGAIN`, which the proxy tries again.

## A second reading

The checks are as strict, but the scene is narrower: a login that has never been right is no longer promised an answer within 100 ms. That follows from the fix, and the new test of a user's links checks the refusal.
On real processes, 200 logins of 40 new users at a proxy all succeeded within 0.4 s, beside 100 clients with a wrong password.
