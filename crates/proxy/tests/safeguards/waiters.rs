//! What the proxy tells the nodes of its blocked clients (rule: waiters-are-vouched-for).

use crate::rig::Rig;

#[test]
fn a_waiter_that_is_refused_as_late_waits_on_in_its_place_and_is_vouched_for() {
    let rig = Rig::real(|_| {}, {
        let first = std::sync::Mutex::new(Some("-LATE 1 it is not vouched for".to_owned()));
        move |it| {
            first
                .lock()
                .unwrap()
                .take_if(|_| it.command.starts_with("BLPOP"))
        }
    });
    let mut worker = rig.connect();
    worker.ask("BLPOP jobs 0", 0);
    let [first, second] = [0, 1].map(|earlier| {
        let command = rig.await_request("CLIENT WAITER", earlier).command;
        Vec::from_iter(command.split(' ').filter_map(|it| it.parse::<u64>().ok()))
    });
    let vouch = rig.await_request(&format!(" {}", second[0]), 1).command;
    assert!(vouch.starts_with("CLIENT VOUCH") && first[0] != second[0] && first[2] < second[2]);
    rig.connect().ask("RPUSH jobs job", 1);
    assert_eq!(worker.read(1), "*2 $4 jobs $3 job");
}
