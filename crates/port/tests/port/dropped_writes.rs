//! The master drops its unsaved records (rule: stranded-writes-are-dropped).

use crate::rig::Rig;

/// Returns how many turns that took.
pub fn drop_unsaved(rig: &mut Rig) -> usize {
    let (saved, mut turns) = (rig.host.log.saved_up_to(), 0);
    while rig.host.log.unsaved_bytes() > 0 {
        assert!(scatterback_log::drop_unsaved(&mut rig.host.log));
        rig.clients.drop_unsaved(saved);
        turns += 1;
    }
    turns
}

#[test]
fn a_reader_of_a_stream_does_not_wait_behind_a_dropped_id() {
    let mut rig = Rig::new();
    rig.send(0, "XREAD BLOCK 0 STREAMS other $");
    rig.send(1, "XADD s 9-0 field dropped");
    rig.send(2, "XREAD BLOCK 0 STREAMS s $");
    drop_unsaved(&mut rig);
    rig.wait_ms(1);
    assert_eq!([0, 1, 2].map(|it| rig.is_closed(it)), [false, true, true]);
}

#[test]
fn many_unsaved_writes_are_dropped_over_many_turns() {
    let mut rig = Rig::new();
    rig.ask("SET k saved");
    let slot = scatterback_protocol::Slot::of(b"k");
    for _ in 0..50_000 {
        let delete = scatterback_log::Write::tombstone(b"k");
        rig.host.log.append(slot, &[delete]).unwrap();
    }
    assert!(drop_unsaved(&mut rig) > 5);
    assert_eq!(rig.ask("GET k"), "$5 saved");
}
