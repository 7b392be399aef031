//! Slots whose master is alive and answers the coordinator, but will never be able to serve them.

use crate::stage::{FOREVER, SECOND, Stage, play};
use scatterback_sim::world::network::Fate;

#[test]
fn a_master_that_reaches_no_backup_loses_its_slots_for_good() {
    play(6, |world| {
        let subject = world.subject();
        let (master, nodes) = (subject.master, world.nodes());
        world.add_traffic();
        world.obstruct(Fate::Lost, FOREVER, move |packet| {
            nodes.contains(&packet.from)
                && nodes.contains(&packet.to)
                && (packet.from == master) != (packet.to == master)
        });
        world.set(subject.key);
        world.read_keys(|_| true);
        world.run_for(SECOND * 10);
        assert_eq!(world.observer.deaths, [subject.log]);
    });
}

#[test]
fn no_master_is_declared_dead_when_none_reaches_a_backup() {
    play(6, |world| {
        let nodes = world.nodes();
        world.obstruct(Fate::Lost, SECOND * 10, move |packet| {
            nodes.contains(&packet.from) && nodes.contains(&packet.to)
        });
        world.run_for(SECOND * 15);
        assert_eq!(world.observer.deaths, []);
    });
}
