use scatterback_model::late::Op::{Add, Delete, FieldA, FieldB, Pop, Set, Trim};
use scatterback_model::late::{
    CONNECTED_RUNS, Flaw, Late, NEWER_STAYS, REPEAT_RUNS, RIVAL_IS_REAL, Scene, Twist,
};
use stateright::{Checker, HasDiscoveries, Model};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

#[test]
fn no_abandoned_write_undoes_a_newer_one_and_none_is_dropped_without_a_rival() {
    let (scenes, states) = (Mutex::new(Scene::all()), AtomicUsize::new(0));
    let search_all = || {
        while let Some(scene) = { scenes.lock().unwrap().pop() } {
            let search = Late { scene, flaw: None }.checker().spawn_dfs().join();
            states.fetch_add(search.unique_state_count(), Ordering::Relaxed);
            assert!(
                search.discoveries().is_empty(),
                "{scene:?}: {:?}",
                search.discoveries()
            );
        }
    };
    let threads = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(search_all))));
    println!("{} states", states.into_inner());
}

#[test]
fn each_flaw_has_a_counterexample_and_so_has_each_stated_limit() {
    use Flaw::*;
    let (sets, pops, fields) = ([Set; 3], [Pop, Add, Add], [FieldA, FieldB, FieldA]);
    let (mixed, plain) = ([Set, Delete, Add], Twist::None);
    let (one_door, last_apart, second_apart) = ([0; 3], [0, 0, 1], [0, 1, 0]);
    #[rustfmt::skip]
    let cases = [
        (DateByRead, pops, one_door, plain, NEWER_STAYS),
        (RecordRunTime, sets, one_door, plain, RIVAL_IS_REAL),
        (ForgetAndRun, sets, last_apart, plain, NEWER_STAYS),
        (ForgetAndRefuse, sets, one_door, plain, RIVAL_IS_REAL),
        (NoOpLeavesNoDate, mixed, second_apart, plain, NEWER_STAYS),
        (AdditionsAlwaysRun, [Trim, Add, Set], last_apart, plain, NEWER_STAYS),
        (OneDateForAll, [Add, Set, Add], one_door, plain, RIVAL_IS_REAL),
        (ForgottenFieldsRun, fields, last_apart, plain, NEWER_STAYS),
        (RepeatHasGrace, pops, one_door, plain, NEWER_STAYS),
        (NoOrderAtDoor, sets, one_door, plain, RIVAL_IS_REAL),
        (PassAtOnce, mixed, one_door, Twist::HiddenKey, NEWER_STAYS),
        (PassingRedates, sets, one_door, Twist::HiddenKey, NEWER_STAYS),
        (TrustDoorsClock, sets, last_apart, Twist::ClockStops(1), NEWER_STAYS),
        (NoKeeping, sets, one_door, plain, REPEAT_RUNS),
        (DropWithoutLook, sets, one_door, plain, CONNECTED_RUNS),
        (WaiterHasGrace, pops, one_door, plain, NEWER_STAYS),
        (OverwriteHasGrace, sets, last_apart, plain, NEWER_STAYS),
        (NoLimitOfGrace, mixed, last_apart, plain, NEWER_STAYS),
        (NoLimitOfUndated, sets, second_apart, Twist::Undated(1), RIVAL_IS_REAL),
        (NoLimitOfFields, fields, one_door, plain, RIVAL_IS_REAL),
        (NoLimitOfStoppedClock, sets, last_apart, Twist::ClockStops(1), NEWER_STAYS),
    ];
    for (flaw, ops, doors, twist, property) in cases {
        let (scene, flaw) = (Scene { ops, doors, twist }, Some(flaw));
        let wanted = HasDiscoveries::AnyOf([property].into());
        let search = Late { scene, flaw }.checker().finish_when(wanted);
        println!("{flaw:?}");
        let steps = search.spawn_bfs().join().assert_any_discovery(property);
        println!("{:?}", steps.into_actions());
    }
}
