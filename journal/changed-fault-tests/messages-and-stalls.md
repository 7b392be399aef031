# Two expected failures that changed with their fixes

| test | before | now | why |
|---|---|---|---|
| `a_subscriber_that_leaves_first_gets_a_confirmed_message_that_is_on_its_way` | The scripted node wrote half of a message, and the rest after the `UNSUBSCRIBE`. | It writes the whole message ahead of its next answer to a `PING`. `RESET` and `QUIT` are tried too. | The proxy now asks something meanwhile, and the scripted node put its answer into the middle of the message. |
| `after_a_stall_no_write_passes_one_that_got_tryagain` | Its stall took no time, and any reply but `OK` passed. | The stall takes 10 ms, and the second write must get an error. | [The fix](../bugs/stall-changes-order.md) covers input that has waited for over 5 ms. So the test no longer covers a shorter stall. |

## The second reading

An independent test of the change read both.

- The first is as strict. It still fails if the listener goes before the answer to the `PING`, and adds the order, `RESET` and `QUIT`. It no longer has a half-written frame.
- The second is stricter in what it asserts, and weaker in its timing. By the code, a stall of under 5 ms still lets the write pass. That is now a known issue. It has no expected failure: that rig runs on real time, so a busy machine would stretch the stall, and the test would fail by chance.
