use Action::*;
use Outcome::*;
use fastrand::Rng;
use scatterback_history::{Action, Operation, Outcome, check_key};

type Line = (u64, u64, Action, Outcome);

fn operation((sent, answered, action, outcome): Line) -> Operation {
    Operation {
        client: 0,
        sent,
        answered,
        action,
        outcome,
    }
}

fn passes(lines: &[Line]) -> bool {
    let verdict = check_key(&lines.iter().copied().map(operation).collect::<Vec<_>>());
    assert!(
        verdict
            .as_ref()
            .err()
            .is_none_or(|violation| violation.certain)
    );
    verdict.is_ok()
}

fn get(at: u64, value: impl Into<Option<i64>>) -> Line {
    (at, at + 1, Get, Value(value.into()))
}

#[test]
fn known_bad_histories_fail() {
    let set = (0, 1, Set(1), Done);
    let add = |at, total| (at, at + 1, Add(1), Value(Some(total)));
    let cases: &[(&str, &[Line])] = &[
        ("lost write", &[set, get(2, None)]),
        ("stale read", &[set, (2, 3, Set(2), Done), get(4, 1)]),
        ("invented value", &[set, get(2, 9)]),
        (
            "read from the future",
            &[get(0, 1), (5, 0, Set(1), Unknown)],
        ),
        (
            "revived key",
            &[set, (2, 3, Delete, Existed(true)), get(4, 1)],
        ),
        (
            "revived after expiry",
            &[(0, 1, SetExpiring(1), Done), get(2, None), get(4, 1)],
        ),
        (
            "unsaved write shown",
            &[set, (2, 0, Set(2), Unknown), get(4, 2), get(6, 1)],
        ),
        (
            "two winners",
            &[
                (0, 5, SetIfAbsent(1), Existed(false)),
                (0, 5, SetIfAbsent(2), Existed(false)),
            ],
        ),
        ("lost increment", &[add(0, 1), add(2, 1)]),
        ("doubled increment", &[(0, 0, Add(1), Unknown), add(2, 3)]),
        (
            "doubled delete",
            &[
                (0, 0, Delete, Unknown),
                set,
                get(2, None),
                (4, 5, Set(2), Done),
                get(6, None),
            ],
        ),
    ];
    for (name, lines) in cases {
        assert!(!passes(lines), "{name}");
    }
}

#[test]
fn a_write_of_unknown_outcome_may_happen_late_or_never() {
    let lines = [
        (0, 0, Set(1), Unknown),
        (2, 3, Set(2), Done),
        get(4, 2),
        get(6, 1),
    ];
    assert!(passes(&lines) && passes(&lines[..3]));
}

/// The value, and whether it may expire.
type Register = (Option<i64>, bool);

fn apply((value, expiring): Register, action: Action) -> Register {
    match action {
        Set(new) => (Some(new), false),
        SetExpiring(new) => (Some(new), true),
        SetIfAbsent(new) if value.is_none() => (Some(new), false),
        Delete => (None, false),
        Add(amount) => (Some(value.unwrap_or(0) + amount), expiring),
        Get | SetIfAbsent(_) => (value, expiring),
    }
}

fn outcome_of(before: Register, action: Action) -> Outcome {
    match action {
        Get | Add(_) => Value(apply(before, action).0),
        Set(_) | SetExpiring(_) => Done,
        SetIfAbsent(_) | Delete => Existed(before.0.is_some()),
    }
}

/// A correct history, in which about `width` operations overlap and one in `doubt` is not answered.
fn generate(
    rng: &mut Rng,
    length: u64,
    width: u64,
    doubt: u32,
    pick: fn(&mut Rng, i64) -> Action,
) -> Vec<Line> {
    let mut register = (None, false);
    let line = |at: u64| {
        if register.1 && rng.u32(..3) == 0 {
            register = (None, false);
        }
        let action = pick(rng, at as i64);
        let outcome = if rng.u32(..doubt) == 0 {
            Unknown
        } else {
            outcome_of(register, action)
        };
        if outcome != Unknown || rng.bool() {
            register = apply(register, action);
        }
        (
            at - rng.u64(..width),
            at + rng.u64(..width),
            action,
            outcome,
        )
    };
    (width..width + length).map(line).collect()
}

fn string_action(rng: &mut Rng, value: i64) -> Action {
    [
        Get,
        Get,
        Get,
        Set(value),
        Set(value),
        SetExpiring(value),
        SetIfAbsent(value),
        Delete,
    ][rng.usize(..8)]
}

fn counter_action(rng: &mut Rng, _: i64) -> Action {
    [Get, Add(1), Add(1)][rng.usize(..3)]
}

fn any_action(rng: &mut Rng, _: i64) -> Action {
    let value = rng.i64(0..3);
    if rng.bool() {
        Add(value - 1)
    } else {
        string_action(rng, value)
    }
}

fn some_order_fits(register: Register, left: &[Line]) -> bool {
    let Some(deadline) = left
        .iter()
        .filter(|line| line.3 != Unknown)
        .map(|line| line.1)
        .min()
    else {
        return true;
    };
    let fits_first = |(index, &(sent, _, action, outcome)): (usize, &Line)| {
        sent <= deadline
            && (outcome == Unknown || outcome == outcome_of(register, action))
            && some_order_fits(
                apply(register, action),
                &[&left[..index], &left[index + 1..]].concat(),
            )
    };
    left.iter().enumerate().any(fits_first) || (register.1 && some_order_fits((None, false), left))
}

#[test]
fn the_verdict_is_that_of_trying_every_order() {
    let mut rng = Rng::with_seed(1);
    let mut failures = 0;
    for round in 0..60_000 {
        let mut lines = generate(
            &mut rng,
            8,
            3,
            4,
            [string_action, counter_action, any_action][round % 3],
        );
        let line = &mut lines[rng.usize(..8)];
        line.3 = outcome_of((rng.bool().then(|| rng.i64(0..10)), false), line.2);
        let expected = some_order_fits((None, false), &lines);
        assert_eq!(passes(&lines), expected, "{lines:?}");
        failures += usize::from(!expected);
    }
    assert!((10_000..50_000).contains(&failures), "{failures}");
}

/// One write in three repeats one of two values, as a retry does.
fn repeating_action(rng: &mut Rng, value: i64) -> Action {
    let value = [value, value, rng.i64(0..2)][rng.usize(..3)];
    string_action(rng, value)
}

#[test]
fn the_verdict_is_that_of_trying_every_order_if_values_are_written_twice() {
    let mut rng = Rng::with_seed(3);
    // By whether a repeated value was seen, and whether the history is legal.
    let mut counts = [[0; 2]; 2];
    for _ in 0..100_000 {
        let mut lines = generate(&mut rng, 8, 3, 3, repeating_action);
        let line = &mut lines[rng.usize(..8)];
        line.3 = outcome_of((rng.bool().then(|| rng.i64(0..10)), false), line.2);
        let is_repeated = |&value: &i64| {
            let writes = [Set(value), SetExpiring(value), SetIfAbsent(value)];
            lines.iter().filter(|it| writes.contains(&it.2)).count() > 1
        };
        let repeated = Vec::from_iter((0..2).filter(is_repeated));
        if repeated.is_empty() {
            continue;
        }
        let is_seen = |&value: &i64| lines.iter().any(|it| it.3 == Value(Some(value)));
        let expected = some_order_fits((None, false), &lines);
        assert_eq!(passes(&lines), expected, "{lines:?}");
        counts[usize::from(repeated.iter().any(is_seen))][usize::from(expected)] += 1;
    }
    assert!(
        counts.as_flattened().iter().all(|&it| it > 500),
        "{counts:?}"
    );
}

/// As in seed 3000084030552, where a client retried one write throughout an outage.
#[test]
fn a_repeated_value_that_nobody_saw_does_not_slow_the_search() {
    let mut lines = Vec::from_iter((0..30).map(|it| (it, 0, Set(it as i64), Unknown)));
    lines.extend((30..40).map(|at| (at, 0, SetExpiring(61), Unknown)));
    // The write that is tried first has to come last.
    lines.extend([(50, 60, Set(118), Done), (50, 61, SetExpiring(61), Done)]);
    assert!(passes(&[&lines[..], &[get(70, 118)]].concat()));
    assert!(!passes(&[&lines[..], &[get(70, 117)]].concat()));
}

#[test]
fn long_histories_with_thousands_of_unknown_outcomes_are_decided() {
    for pick in [string_action, counter_action] {
        let mut lines = generate(&mut Rng::with_seed(2), 200_000, 16, 100, pick);
        assert!(passes(&lines));
        let early = lines
            .iter()
            .find(|line| matches!(line.3, Value(Some(_))))
            .unwrap()
            .3;
        lines.push((2_000, 2_001, Get, early));
        assert!(!passes(&lines));
    }
}
