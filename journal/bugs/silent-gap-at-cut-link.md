# A cut link leaves a silent gap in a subscriber's messages

**State:** fixed in 0.6.0 ([how](../kept-messages.md)). The rest of this page is about 0.5.0, where it was: open

**Found by** an independent test of the clients, with the script `silent_gap_at_cut_link`.

**How it shows.** The link between two living nodes was cut for 3 s. A subscriber missed 60 of 100 confirmed messages, and was not closed.

**Cause.** A batch of messages is sent once. Its sender stops waiting for the confirmation after 0.6 s, and the receiver cannot see a gap, since batches are numbered across all receivers.

No fix was tried, for lack of time. The sender could keep the channels of its unconfirmed batches, and name them until the receiver answers. That would then close their subscribers, as it does when it has no room.

**The test** is `known_bug_a_cut_link_leaves_a_silent_gap_in_a_subscribers_messages`.
