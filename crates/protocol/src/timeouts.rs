//! The table of timeouts.
//!
//! Each is a number of *beats*. A beat is a seventh of the failure timeout, and so 50 ms by
//! default. They therefore stay in proportion on a slower network. Safety depends on none of them.

use crate::Backoff;
use std::time::Duration;

const BEATS_PER_FAILURE_TIMEOUT: u32 = 7;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How long a node may be silent before it is declared dead.
    pub failure_timeout: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Timing {
            failure_timeout: Duration::from_millis(350),
        }
    }
}

/// `name = beats` is a duration, `name = beats / parts` a short one, and `name = first ..= longest`
/// a [`Backoff`].
macro_rules! timeouts {
    () => {};
    ($(#[$doc:meta])* $name:ident = $first:literal ..= $longest:literal; $($rest:tt)*) => {
        $(#[$doc])*
        pub fn $name(self) -> Backoff {
            Backoff { first: self.beats($first), longest: self.beats($longest) }
        }
        timeouts!($($rest)*);
    };
    ($(#[$doc:meta])* $name:ident = $beats:literal $(/ $parts:literal)?; $($rest:tt)*) => {
        $(#[$doc])*
        pub fn $name(self) -> Duration {
            self.beats($beats) $(/ $parts)?
        }
        timeouts!($($rest)*);
    };
}

impl Timing {
    fn beats(self, count: u32) -> Duration {
        self.failure_timeout / BEATS_PER_FAILURE_TIMEOUT * count
    }

    /// So long after a node was declared dead, none of its messages is awaited any more. Its lease has
    /// ended, and so has the wait for the last message that it sent under that.
    pub fn last_delivery(self) -> Duration {
        let wait = self.lease() + self.delivery();
        wait + crate::time::drift(wait)
    }

    // Leases and failure detection.
    timeouts! {
        /// Between the lease renewals of a master that is waiting for something, and the beats of one that rests.
        renewal = 1;
        /// Between the beats of a master that shares its core with many others.
        crowded_beat = 2;
        /// How long a master waits for a head backup's answer before it moves to a new head.
        stall = 2;
        /// How long unsaved writes wait for a fourth machine, once a head that takes none counts.
        stranded = 14;
        /// How long a renewal lets a master answer. It outlasts a renewal, a stall and a change of
        /// head.
        lease = 5;
        /// How long it lets a master answer unconfirmed reads, if the head has spares. New owners wait
        /// for that, so it ends before a verdict can come.
        short_lease = 4 / 5;
        /// Before a spare is told of a new head again.
        briefing = 1..=16;
        /// How long reads wait for a backup that is later than the others, and before the backups are
        /// asked again.
        confirmation = 1 / 25;
        /// How soon a juror's slow answer counts for half as much.
        trip_half_life = 10;
        /// How long a juror is asked over its connection after datagrams were lost. Each relapse doubles it.
        without_datagrams = 16..=512;
        /// How long a peer may be silent before it is reported.
        silence = 4;
        /// Between a backup's reports of one silent master.
        suspicion = 1..=128;
        /// How long the coordinator waits for a reported node to answer. With `silence`, this makes
        /// up the failure timeout.
        probe = 3;
        /// Between the coordinator's pings to each node.
        heartbeat = 16;
        /// How long a report of the time that may have been held up bars later clocks. A few pings come meanwhile.
        rumour = 64;
        /// Each time that a node has left its pings unanswered for this long, another detour is tried.
        detour = 8;
        /// How long a master may leave a trade's questions unanswered before it is probed, and then before each
        /// other route is tried.
        trade_route = 3;
        /// Between the [pulses](crate::pulse) of a process that has been punctual.
        pulse = 1 / 5;
        /// How soon a late pulse counts for half as much.
        pulse_half_life = 100;
        /// The same for an absence that would have cost a node its life. Machines that stall keep doing so for minutes.
        absence_half_life = 1200;
    }

    // Publish and subscribe.
    timeouts! {
        /// Before a question to another node is asked again, and through a third too. That time then doubles.
        resend = 2 / 5;
        /// How long a direct publisher waits for a node to confirm a message, before witnesses stand in for that.
        direct_delivery = 1;
        /// How long a subscription waits for the nodes that have to know of it.
        announcing = 21;
        /// How long a node without a lease keeps its subscribers.
        cut_off_subscribers = 40;
        /// How long an heir keeps back the first messages from a dead master's slots.
        inherited_messages = 2;
        /// How long a node that is asked to stop waits for proxies to subscribe elsewhere.
        leaving_subscribers = 40;
        /// Between the announcements of one channel or pattern.
        subscription_renewal = 400;
        /// How long an announcement is believed.
        subscription = 1200;
        /// Below feature level 9, how long subscribers' nodes may take to follow a new map.
        resubscription = 60;
        /// How long a message waits to learn who wants it, before it is sent to every node.
        audience = 2;
        /// The same as `direct_delivery`, for a proxy.
        delivery = 12;
        /// How long a node that has let that time pass is not waited for, unless it confirms one.
        delivery_pause = 100;
    }

    // Taking over slots.
    timeouts! {
        /// The least wait for a directory or a block, before another backup is asked too.
        lookup_hedge = 1 / 5;
        /// The same for a whole segment.
        chunk_hedge = 1;
        /// After the last directory that came, the replay begins without the rest.
        directories_stalled = 2;
        /// Once any key can be answered, the replay pauses for this long. The requests that have
        /// piled up are then fetched with the disks and the processor to themselves.
        replay_pause = 3;
        /// The same if those requests' writes have had to queue for the backups.
        replay_pause_max = 11;
        /// Nothing says when a client has stopped waiting, so a look-up is given up after this.
        lookup_kept = 200;
        /// How long a backup keeps a segment or a directory for new owners that have yet to ask.
        read_kept = 40;
        /// How long it keeps a block table that is not used.
        block_table_kept = 600;
        /// Between briefs, unless there is a new head.
        brief_repeat = 16..=256;
        /// Between a standing heir's attempts to get what it lacks.
        will_repeat = 4..=256;
        /// How long a standing heir keeps a ward whose master sends no brief.
        ward_kept = 1200;
        /// It loads one of each ward's directories anew so often.
        ward_renewal = 200;
        /// It uses its connection to each of its wards' backups so often, which is well before that counts as idle.
        connections_touched = 400;
    }

    // Changing heads.
    timeouts! {
        /// The least time by which a backup may be later than the others before other disks are tried.
        hedge = 1 / 10;
        /// The most that grows to, among disks that are all slow.
        slow_disk_max = 64;
        /// How soon the lags that backups have shown count for half as much.
        lag_half_life = 80;
        /// Between the tries of each step of a change of head.
        head_change = 1..=4;
        /// How long a head is kept when the reason for a new one can wait: the first on quick
        /// disks, and the longest on slow ones.
        head_rest = 2..=32;
        /// Between a master's requests for a min open segment that only lets it free replicas.
        freeing = 16;
        /// Between a master's reports of how far its log is saved: the first while that grows, and
        /// otherwise the longest.
        durable_mark = 4..=64;
        /// How long a master has too few backups before it makes do with one.
        before_lone_backup = 96;
    }

    // Choosing backups.
    timeouts! {
        /// How long a master avoids a backup that has failed it.
        avoid_failed = 32;
        /// How long it prefers other machines to one that was slow.
        avoid_slow = 128;
        /// How long it believes a backup that said that its disk is nearly full.
        avoid_full_disk = 64;
        /// How long a disk must have been too full for deletes before a master leaves it for that.
        lastingly_full = 8;
        /// How long a head that has two backups in one rack is kept, though it could do better.
        crowded_head = 32;
        /// Between the searches for closed segments that could be in more racks.
        spreading = 1;
        /// How long a peer has to answer a probe.
        reachability = 4;
    }

    // Copying segments.
    timeouts! {
        /// Between the repeats of an order to copy.
        copy_order = 4;
        /// After so long without an answer to those, the order goes to another backup.
        copy_unanswered = 16;
        /// Before another try, when there was no backup to copy to or from.
        copy_pause = 1;

        /// How long a backup that has returned has to list its replicas, before they are made anew.
        returned_inventory = 48;
        /// How long after a master's death its slots stay uncopied, in case it returns.
        copy_delay = 300;
        /// The same once it has returned, and its slots are failing back.
        copy_delay_once_back = 1200;
        /// How long a client that scans each master may hold up the return of slots to a node that has them in
        /// memory. It outlasts one scan's hold, and ends before their copying begins.
        return_delay = 700;
        /// How long a new owner waits on one word from the coordinator that copying can wait.
        postponement = 40;
        /// How long after a death the dead log's segments with two copies are left unrepaired.
        source_repair_delay = 64;
        /// The same while its heirs have all of it in memory, so that it is about to be freed.
        replayed_repair_delay = 600;
        /// How long the last room on the disks is kept for a dead log whose slots are not all replayed.
        precedence = 600;
        /// Between the searches for such segments.
        source_repair = 4;
        /// After so long, a copy of the end of a dead log gets a rival.
        end_copy_hedge = 4;
        /// How long the coordinator gives no copy to a backup that has failed at one.
        avoid_failed_copier = 2;
    }

    // A backup's own work.
    timeouts! {
        /// Before a chunk of a copy is asked for again.
        fetch = 4;
        /// Between such requests while the node has a part in a replay.
        fetch_trickle = 2;
        /// How long copies give way to a replay after the last sign of one.
        giving_way = 7;
        /// How long an order to copy stands without being repeated.
        copy_order_kept = 32;
        /// Between the syncs of all heads' files. Without the journal, this bounds how long a saved
        /// write stays unsynced.
        checkpoint = 48;
        /// The same while only open heads have been written, and the journal has room.
        idle_checkpoint = 480;
        /// Between writes of the identity file. A slightly old counter in it still exposes a store
        /// that was rolled back.
        identity = 128;
        /// Before a backup that has joined lists its replicas, so that masters have heard of it.
        first_inventory = 2;
        /// Between the inventories that a backup sends unasked.
        inventory = 16;
        /// How long a disk that was nearly full must have had just enough room before it says so.
        lastingly_roomy = 64;
        /// Between measurements of the free space, while that is low.
        free_space = 16;
        /// Before an operation that the disk has failed is tried again.
        disk_retry = 16;
        /// Between the looks at whether the disk still works.
        disk_watch = 16;
        /// On a disk whose syncs take longer than this, chores stand back for a recovery.
        slow_sync = 1 / 2;
        /// The least time between the replicas that are scrubbed.
        scrub_pause = 1;
        /// The most that grows to because the disk is slow to read them.
        scrub_rest_max = 96;
    }

    // Membership and balance.
    timeouts! {
        /// How long the recoveries that begin together wait for each other, to share a write.
        round = 1 / 5;
        /// The most that grows to on a slow store.
        round_max = 1;
        /// In an outage, how long after the last node returned the others are still waited for.
        outage = 96;
        /// When no node knows the time, how long machines whose clocks could settle it are waited for.
        missing_clocks = 2400;
        /// How long a new coordinator waits for a majority of the nodes, which may be gone for good.
        store_check = 64;
        /// How long a master may reach too few backups: long enough to try many heads.
        cut_off = 48;
        /// The same once its probes have shown that it can reach no more. Within a heartbeat, the
        /// other masters have said whether they fare better.
        isolated = 16;
        /// How long a node may lose packets before it is shunned.
        lossy = 32;
        /// How long a node must behave before it is trusted again. Each strike doubles this.
        probation = 200;
        /// How long a wrong verdict is held against a node. Each strike doubles this too.
        relapse = 1200;
        /// How long a verdict waits when many nodes are silent, or few witnesses support it.
        doubt = 48;
        /// How long a standby trusts the store, which cannot stop, lose writes and start again so soon.
        store_trust = 32;
        /// How long one chunk is asked of a live master. This outlasts the verdict on a dead one.
        migration_unanswered = 80;
        /// How long pings must have been missing before a node does without a coordinator.
        coordinator_silence = 32;
        /// How long a refusal to join is borne. It may be about an earlier process, not yet known dead.
        join_refusal = 128;
        /// Between a node's requests to join, or for the map.
        joining = 4;
        /// Between its requests to other nodes for the map, while it hears no coordinator.
        gossip = 16;
        /// How long a node that is stopping waits for the map to show that the coordinator knows.
        leaving_unheard = 7;
        /// How long it stays once it has no slots, so that clients and heads can move on.
        leaving_empty = 4;
        /// How long it waits for its next slots to be asked for.
        leaving_idle = 48;
        /// And for those that have been asked for to be copied.
        leaving_busy = 640;
        /// How long the balancer leaves a node alone that it has asked for slots.
        donor_rest = 16;
        /// How long an overloaded node that must give its slots away holds writes after it has offered
        /// them, unless the move begins sooner.
        held_for_move = 7;
        /// How long after a move the request rates may not show it: two traffic windows and a
        /// heartbeat.
        rates_after_move = 96;
        /// A master whose write stays unsaved for this long is overloaded.
        slow_write = 5;
        /// How long it counts as overloaded afterwards. The coordinator hears of it within this.
        overload = 32;
        /// How long rebalancing waits for the next step of a client's scan or flush, and how long it
        /// goes ahead all the same after a write was refused for lack of memory.
        walk_pause = 600;
    }

    // Requests in general.
    timeouts! {
        /// Before an unanswered request is sent again.
        retry = 2;
        /// The time over which requests are counted.
        traffic_window = 40;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All scale alike, so what holds for the default holds for every failure timeout.
    #[test]
    fn each_timeout_outlasts_those_that_it_depends_on() {
        let it = Timing::default();
        let relations = [
            (
                "lease",
                it.lease(),
                it.renewal() + it.stall() + it.head_change().first,
            ),
            ("failure_timeout", it.failure_timeout, it.lease()),
            (
                "coordinator_silence",
                it.coordinator_silence(),
                it.heartbeat(),
            ),
            (
                "subscription",
                it.subscription(),
                it.subscription_renewal() * 2,
            ),
            ("copy_unanswered", it.copy_unanswered(), it.copy_order() * 2),
            (
                "copy_order_kept",
                it.copy_order_kept(),
                it.copy_unanswered(),
            ),
            (
                "returned_inventory",
                it.returned_inventory(),
                it.first_inventory() + it.inventory(),
            ),
            ("postponement", it.postponement(), it.heartbeat() * 2),
            (
                "migration_unanswered",
                it.migration_unanswered(),
                it.doubt() + it.failure_timeout,
            ),
            (
                "join_refusal",
                it.join_refusal(),
                it.doubt() + it.heartbeat(),
            ),
            ("overload", it.overload(), it.heartbeat()),
        ];
        for (name, longer, shorter) in relations {
            assert!(longer > shorter, "{name}");
        }
        assert_eq!(it.silence() + it.probe(), it.failure_timeout);
        assert_eq!(
            it.rates_after_move(),
            it.traffic_window() * 2 + it.heartbeat()
        );
    }
}
