# Fault tests that the beats changed

| test | change | why |
|---|---|---|
| `juries::an_idle_master_sends_its_backups_only_renewals_and_its_spares_nothing` | It expects 19 to 21 messages a second, where it expected 57 to 63. | That is the purpose of the beats. |
| `exits::report_comes_after_a_restart` | The successor serves one read just before it is cut off. | The scene watches for two running leases, and a master that rests has none. Without the read, the mutant `ExitEndsSuccessor` escaped. |
| `woken::slots_that_return_after_their_memory_was_given_up_end_the_log` | Claims that take a detour are lost too. | The scene means to lose all claims for 20 s. In one seed a claim went through another node, and the slots returned in time. Its checks are unchanged. |
| `confirmations::reads_are_confirmed_by_datagram_with_and_without_tls_and_a_second_thread` | It has a fourth case, with the answering thread. | |
