# Trades that only had to wait were thrown away and begun again, for ever

**State:** fixed, at feature level 8.

**Found by** independent tests of requests across slots and of storage.

| script | before | after, in one run |
|---|---|---|
| `wide_msets_collapse`: 256 `MSET`s of 1,000 distinct keys at once | 248 failed after 30 s | all applied in 7.6 s |
| `large_del_never_ends`: one `DEL` of 300 MB | no answer | 2.2 s |
| `starved_on_saturated_disks`: an `MSET` of two keys, where a `SET` takes up to 2 s | failed after 32 s | 2.5 to 3.4 s |

**The cause.** A home could not tell a slow participant from a lost message, a dead master or a deadlock. After 20 to 640 ms without an answer it aborted and began again, which lengthened the queues that it had waited in.
Each turn also sorted the whole inbox, and each promise asked its home every 20 ms. And the waits of a large trade counted as a job's, so no limit ended it.

**The fix.**
- A master tells a home every 5 ms that it is *busy*, while an answer waits only for its turn or for the backups. It does not say so for a key that another request has, so a trade that is in the way still lets go.
- An attempt's patience grows with its age, up to the same 640 ms. One that has been getting on for a second no longer counts against the 2 s for which a request is held. It also keeps its loans while its own log is backlogged.
- The inbox is ordered, with the oldest trade first. A turn does a fixed amount of work on new messages, and another on those that wait.
- Nobody asks a home that has just prolonged its loans, and the pauses between other reminders grow to 320 ms.
- A trade gets `-TRYAGAIN` once a participant has appended nothing of it for 30 s, as a plain write does, or when an attempt fails 30 s after the first did.

**A wrong guess** was that this needs no limit on the attempts under way. With 900 clients, 51 `MSET`s still failed after 84 s. A master remembers its last 131,072 writes, so those at the end of the line turned out to be late, after most of their work.
Now an attempt with over 16 slots locks nothing while its home's older ones wait for 4,096. If its stamp is forgotten by its turn, it gets a new one before it has done anything. All 900 then took 25 s. Each turn also serves a few of the youngest messages, so that a small trade passes the wide ones.

Wide trades for the *same* keys still lose attempts to each other. 128 `MSET`s of the same 1,000 keys all got through, but took 43 s, and 20 s once a new attempt asked its lowest slots first. Those are single runs on a busy machine.

A longer timeout was not built. It would keep healthy masters' keys locked for that long after each lost message.

**The cost.** While one master's backups are slow, a trade keeps its keys at the other masters too, where it used to free them between attempts. After a long cut, a promise is settled up to 320 ms later. `Busy` is a new message, so below level 8 a trade still fails on such disks, but it does end.
A `DEL` across slots still writes all that it deletes once more.

**The tests** are `wide_trades_that_queue_behind_each_other_are_not_begun_again`, `a_trade_waits_for_slow_backups_as_a_plain_write_does`, `a_removal_of_more_than_can_be_saved_in_a_minute_ends` and `a_trade_that_gets_nowhere_is_refused_in_time_and_frees_its_keys`.
