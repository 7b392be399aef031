# A script that named keys after the time never ended

**State:** fixed.

**Found by** independent tests of requests across slots and of the commands: `script_names_key_by_time`, `script_key_from_time` and `script_key_from_time_in_replay`.

**How it showed.** A script added 50 entries to a stream, and wrote a hash named after each id, as job queues do. Across slots it had no answer for 113 s, kept the stream locked, and `SCRIPT KILL` said `-NOTBUSY`. Within one slot it waited for the whole of a replay.

**The cause.** A script is run again for each key that has to be borrowed or fetched. Each run read the clock anew, and so lacked other keys.

**The fix** is one rule for trades and replays, in `jobs/reruns.rs`. Once three runs have used the time and lacked a key, all further ones have the same time, as a job has that of its start. Most scripts never get that far, and see the time of their last run as before.
The time is read anew after a doubt about the clock, when the expiry watermark has passed it, and for a trade's next attempt. After eight such runs the request is not handed back to the proxy after 20 ms, since its retry would start with a new time.
`SCRIPT KILL` now also ends a trade between its runs, once it has had 16.

**A second fault that this would have opened.** The log expired keys that were lent, and the pages of one that was lent only for reading could be swept. A trade with an earlier time would then have run on a tree with missing pages. The design review suspected that of any long reading trade.
A lent key now does not expire, just as a reserved one does not (`trades-lock-first`, with the mutant `ExpireLent`). The model of trades already lets nothing change a locked key.

**The cost.** Such a script's time can be behind by as long as the script has taken. A reader of a lent key that has expired waits for the trade.

**The tests** are `a_script_that_names_keys_after_the_time_ends_across_slots`, `a_script_that_names_keys_after_the_time_ends_during_a_replay`, `script_kill_ends_a_script_that_is_still_finding_its_keys`, `a_script_keeps_no_time_from_before_a_doubt_or_from_below_the_watermark`,
`a_collection_stays_whole_under_a_trade_that_outlasts_it`, and in the simulator `a_collection_does_not_expire_under_a_trade`. The three scripts then took 30 to 50 ms.
