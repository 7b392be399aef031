# Among overloaded processors, one read in a while took over 200 ms

**State:** narrowed.

**Who found it.** `an_overloaded_cluster_reads_on_and_settles`, whose twelve seeds [had passed partly by luck](../jury.md#what-failed). Other fixes shifted them, and one read took 218 ms.

**The cause.** Each message costs 1 ms there, and a busy node's turns took 75 ms. A read that arrives in two parts needs three turns. In the trace, reports on copies were the most common message beside appends and their answers.

**The options,** each in 100 seeds:

| change | seeds with a read over 200 ms |
|---|---|
| none | 6 |
| ask the spares to rescue a lease later, where round trips are long | 4 |
| **a backup does not answer a master's first order for a copy with "working"** | 1 |
| both | 1 |

We kept only the second, and did not change the test. About one set of twelve seeds in nine should still fail it.

**The cost.** None that we saw. A master repeats its order after 0.2 s, and gives up after 0.8.
