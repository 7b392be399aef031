# Dates by proof

[The decision](../dates-by-proof.md) has the reasons. Nobody else has reviewed these changes yet.

| test | change | why |
|---|---|---|
| all of the proxy's scenes | A new socket's first read is pending, and a poll returns at most 1,024 events. | The real runtime does both. It is stricter. |
| the four that use `ask_first_apart` | It waits until the proxy has read the first command, where it waited for one turn. | That read now takes two turns. |
