# Changes of fault tests for trades and snapshots

No existing test lost a check, a seed or a fault.

| test | change | why |
|---|---|---|
| Random seeds | Six in 25 seeds, which had no second story, now have one with trades. | Their first stories are as before. |
| The proxies' ledger | A write may have a second key, which must run as often as the first. On that key, the order of a client that closes at once is not checked. | The session keeps that order, and is not simulated. Stories without trades draw the same dice and get the same checks. |
| `a_promised_key_is_withheld_if_its_verdict_may_have_been_given_up` | It also puts the loss in the map, and has a third case, a loss in another slot. | The map now says which slots were struck. |
| `snapshots::` | Two helpers were split out for the new test. | |

The traders' story was changed three times after it had failed, before it first reached main.

| failure | change | why the test was wrong |
|---|---|---|
| A snapshot had a key twice. | Keys are compared within each slot. | Pages of different slots have the same keys. |
| A client got `-NOTRADES` for ever. | The operator asks for the new feature level again after the storm. | The storm had swallowed the only request. |
| Clients never ended, in 6 of 100 seeds. | In seeds with long requests, clients stop timing out once the faults have ended. The limit on the whole is the same. | Those seeds pause a job for up to 10 ms at each step. Once trades could be jobs, some took longer than their clients would ever wait. Other seeds keep their short timeouts, which are what found the livelock in [cuts.md](../cuts.md). |
