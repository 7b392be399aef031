# A killed client's message overtook its writes

**State:** fixed

**Found by** an independent test of the proxy, with the script `killed_client_overtakes`.

**How it showed.** A client sent two `SET`s and a `PUBLISH`, and was ended by `CLIENT KILL` while the first was under way. A subscriber heard the message, and read the value from before both.

**Cause.** The wait for a client's earlier replies also ends when it is killed, and the session took that for its turn.

**Fix.** `Session::await_turn` fails unless all earlier commands are answered. Every command that waits for its turn goes through it, whatever has killed the client. It costs nothing.

**Test.** `nothing_that_waits_for_a_killed_clients_write_goes_ahead_of_it` in the proxy's `safeguards/messages.rs`.
