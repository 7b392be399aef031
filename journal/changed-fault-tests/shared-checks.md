# A right login behind a hundred wrong ones

`the_logins_that_a_proxy_checks_on_one_link_wait_together` sent 100 wrong passwords and a right one on a proxy's link, and demanded `+OK` within 100 ms. That is also just what a guesser sends, and [is now refused](../bugs/wrong-passwords.md).
The test now makes that login once before, as a proxy's earlier clients have. Its checks are the same. A first login among guesses gets `-TRYAGAIN`, which the proxy tries again.
