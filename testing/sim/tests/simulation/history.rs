//! The history that operators see outlives the coordinator that wrote it.

use crate::exits::watched;
use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::message::Message::Backup;
use scatterback_protocol::message::ToBackup;

#[test]
fn a_death_is_remembered_although_every_coordinator_dies_as_its_recovery_begins() {
    play_with(watched, |world| {
        let subject = world.subject();
        world.kill(subject.master);
        world.await_sent(|packet| matches!(packet.message, Backup(ToBackup::Seal { .. })));
        for coordinator in world.coordinators() {
            world.kill(coordinator);
            world.start_after(coordinator, SECOND);
        }
        world.run_for(SECOND * 30);
        let history = world
            .operator()
            .status()
            .expect("a coordinator is active")
            .history;
        let events: Vec<_> = history.events.iter().map(|it| it.what.as_str()).collect();
        assert!(
            events.ends_with(&["Declared dead", "Became the active coordinator"]),
            "{events:?}"
        );
        let recoveries: Vec<_> = history.recoveries.iter().collect();
        assert!(
            matches!(recoveries[..], [it] if it.log == subject.log && it.copied.is_some()),
            "{recoveries:?}"
        );
    });
}
