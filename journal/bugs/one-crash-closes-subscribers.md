# One crash closed the subscribers of a channel with several publishing masters

**State:** partly fixed for 0.7.0, from feature level 12 on. Messages of over 64 KiB are open.

**Found by** an independent test of 88878fe3 (`convoys/one_crash_closes_subscribers`).

**How it shows.** Transactions write keys of many slots, and publish on one channel. 14 of 24 crashes closed a proxy's subscriber, which missed up to 2,071 messages in a run.

**Cause.** An heir sends a dead master's message again from its receipt. The receiver took it for overtaken if any other write's message had come on that channel since the death. But order is owed only among the writes of one slot, and a message does not name its request's slot.

**Fix.** The heir knows that. For 5 s it notes the last message that it has sent for each inherited slot, and marks one from a receipt that no later one has passed. It does so only if it has the slot straight from the master that made the message.
The receiver judges an unmarked message as before.

| other option | against |
|---|---|
| Count only the heir's own messages. | It also publishes for the slots that it had before. |
| Put the slot in each message. | Every receiver would need a table by channel and slot, and every message would grow. |

On real processes, none of 8 crashes then closed the subscriber, with transactions or with scripts.

**What it costs.** Two unanswered requests of the dead master that had different homes may now publish in either order, as two at different masters always could.

**The test** is `one_crash_closes_no_subscriber_although_a_living_master_publishes_too`.

## Large messages

A receipt keeps only a notice of messages over 64 KiB, and nothing else has them once their master is dead. We did not raise that limit, and have tried no other fix.
A receipt stays until its proxy next writes to that slot, so [saved replies already can fill the memory](../../docs/known-issues.md). With 512 KiB of messages, one proxy could leave 8 GB.
A fix has to keep the messages in entries of their own, which the master deletes once they are delivered.
