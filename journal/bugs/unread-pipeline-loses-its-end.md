# A client that closes without reading loses the end of its pipeline

**State:** open

An independent test of the proxy found it (`tail_lost.py`, in 0.4.0 too). A client sends `PING` and 200 `SET`s in one write, and closes. On a Unix socket 72 ran, in 16 of 16 rounds. Over TCP, 4 of 16 rounds lost some. None had been confirmed.

**The cause**, by reading: the session ends as soon as a reply cannot be sent, and drops the input that it has not begun.

**The fix that is left to try** is to go on and discard the replies, as `must_go_on` already has it behind a script. That would also run all that a killed loader has left, and keep others waiting for it, so it needs the tests of [late writes](unseen-wait.md) again.

**The test** is `known_bug_a_client_that_closes_without_reading_loses_the_end_of_its_pipeline`.
