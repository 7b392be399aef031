# Four small faults that clients can meet

**State:** open. No fix was tried.

**Found by** an independent test of the clients, at 2ae0add6. The first two showed again at 87fcd747.

| how it showed | the cause | the test |
|---|---|---|
| At the proxy, `EXEC` ran after a `WATCH` of two slots and `HELLO 3`, where the manual says nil (`watch_outlives_hello`). The keys were still watched. | By reading, a watch across slots is a set of tokens, for which `Plan::send` does not compare the protocols. | `known_bug_a_watch_across_slots_outlives_hello_3` |
| Setting a field's deadline to what it already was did not break a `WATCH`. In Valkey it does. | Not traced. | `known_bug_setting_a_fields_deadline_to_what_it_is_breaks_no_watch` |
| "The request is too large" and "the transaction is too large" gave no figure. A reply of 210 MB was blamed on `--job-memory`. An independent test of the core saw the first too. | The first two texts are fixed strings. The third was not traced. | `known_bug_the_refusal_of_a_request_with_too_many_arguments_names_no_limit` |
| With `--buffer-memory 32MiB`, 40 clients that did not read took the proxy to 114 MiB (K38). | The limit counts each request once, and [the proxy holds copies](proxy-memory.md). | None, since it needs the memory of a real process. |
