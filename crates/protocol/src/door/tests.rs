use super::*;

const NOTHING_DUE: Prospect = Prospect {
    has_replies_due: false,
    search: Search::GoesOn,
};

fn at(ms: u64) -> Time {
    Time(0) + Duration::from_millis(ms)
}

/// A read that takes all that there is. The door last found the socket empty at 100 ms.
fn read(arrived_ms: Option<u64>, read_ms: u64, backlog_bytes: usize) -> Read {
    Read {
        idle_at: at(100),
        arrived: arrived_ms.map(at),
        began: at(read_ms),
        ended: at(read_ms),
        backlog_bytes,
        is_drained: true,
    }
}

fn look(visitor: &mut Visitor, ms: u64, socket: Socket) {
    let sighting = Sighting {
        socket,
        ..Sighting::default()
    };
    visitor.observe(at(ms), sighting, at(100));
}

/// Its write came at 150 ms.
fn writer() -> (Visitor, Time) {
    let mut visitor = Visitor::new(at(0));
    let dates = visitor.note_read(read(Some(150), 151, 30));
    let seen = visitor.seen(dates);
    (visitor, seen)
}

#[test]
fn a_write_has_the_kernels_date_however_late_it_is_read_and_a_deadline_from_the_last_poll() {
    let mut visitor = Visitor::new(at(0));
    look(&mut visitor, 900, Socket::HungUp);
    let dates = visitor.note_read(read(Some(300), 900, 30));
    let dates = visitor.settle(dates);
    let times = (dates.date, visitor.seen(dates), dates.deadline);
    assert_eq!(times, (at(300), at(300), at(120)));
}

/// Both doors look at such a socket before they tell the visitor how lately it was empty.
#[test]
fn a_large_write_after_a_lull_is_no_older_than_its_sockets_last_silence() {
    // The door has stood still in the second case, so the close may be stuck since long before the last byte.
    for (arrived_ms, seen_ms) in [(101, 101), (800, 100)] {
        let mut visitor = Visitor::new(at(0));
        look(&mut visitor, arrived_ms + 1, Socket::Full);
        let dates = visitor.note_read(read(Some(arrived_ms), arrived_ms + 1, 40_000));
        assert_eq!(visitor.seen(dates), at(seen_ms));
        let rest = visitor.note_read(read(Some(arrived_ms + 2), arrived_ms + 2, 100));
        assert_eq!(visitor.seen(rest), at(seen_ms));
    }
}

#[test]
fn a_silence_just_after_a_full_socket_shows_nothing() {
    let mut visitor = Visitor::new(at(0));
    let first = Read {
        idle_at: at(10),
        ..read(Some(94), 95, FULL_BYTES)
    };
    visitor.note_read(first);
    look(&mut visitor, 102, Socket::Full);
    let dates = visitor.note_read(read(Some(101), 102, 40_000));
    assert_eq!(visitor.seen(dates), at(10));
}

#[test]
fn undated_input_counts_from_its_read_unless_its_socket_has_closed() {
    for (socket, is_reading, date_ms) in [
        (Socket::Open, true, 900),
        (Socket::HungUp, true, 900),
        (Socket::HungUp, false, 100),
        (Socket::Reset, false, 100),
    ] {
        let mut visitor = Visitor::new(at(0));
        let dates = visitor.note_read(read(None, 900, 0));
        let sighting = Sighting {
            socket,
            is_reading,
            ..Sighting::default()
        };
        visitor.observe(at(900), sighting, at(100));
        let dates = visitor.settle(dates);
        assert_eq!([dates.date, visitor.seen(dates)], [at(date_ms); 2]);
    }
}

#[test]
fn what_a_full_socket_has_held_back_or_dropped_is_as_old_as_the_last_sign_of_life() {
    let mut visitor = Visitor::new(at(0));
    let mut date = |arrived_ms, read_ms, bytes| {
        let dates = visitor.note_read(read(Some(arrived_ms), read_ms, bytes));
        visitor.seen(dates)
    };
    assert_eq!(date(110, 900, FULL_BYTES), at(110));
    assert_eq!(date(901, 901, 30), at(110));
    assert_eq!(date(1800, 1800, 30), at(110));
    assert_eq!(date(2000, 2000, 30), at(2000));
}

/// It may be the retry of a write that another full socket still holds.
#[test]
fn it_counts_against_other_writes_from_its_arrival_unless_its_client_has_closed() {
    for (socket, date_ms) in [(Socket::Full, 890), (Socket::HungUp, 100)] {
        let mut visitor = Visitor::new(at(0));
        look(&mut visitor, 900, socket);
        let dates = visitor.note_read(read(Some(890), 900, 2 * FULL_BYTES));
        assert!(dates.date <= at(date_ms) && visitor.seen(dates) <= at(100));
        assert_eq!(dates.date == at(890), socket == Socket::Full);
    }
}

#[test]
fn a_socket_that_is_emptied_at_once_is_soon_trusted_again() {
    let mut visitor = Visitor::new(at(0));
    let dates = [(105, FULL_BYTES), (130, 30)]
        .map(|(ms, bytes)| visitor.note_read(read(Some(ms), ms, bytes)).date);
    assert_eq!(dates, [at(105), at(130)]);
}

#[test]
fn dates_never_fall() {
    let (mut visitor, _) = writer();
    assert_eq!(visitor.note_read(read(Some(140), 160, 30)).date, at(150));
}

#[test]
fn only_a_sign_of_life_has_a_late_write_repeated() {
    for (socket, verdict) in [
        (Socket::Open, Verdict::There),
        (Socket::Full, Verdict::Undecided),
        (Socket::HungUp, Verdict::Gone),
        (Socket::Reset, Verdict::Gone),
    ] {
        let (mut visitor, seen) = writer();
        look(&mut visitor, 155, socket);
        assert_eq!(visitor.after_late(seen, NOTHING_DUE), verdict);
    }
}

#[test]
fn a_reply_that_is_acknowledged_after_the_hang_up_counts_only_for_its_own_time() {
    let (mut visitor, seen) = writer();
    look(&mut visitor, 200, Socket::HungUp);
    visitor.note_reply(at(300));
    let unacknowledged = Sighting {
        socket: Socket::HungUp,
        has_unacknowledged: true,
        is_reading: false,
    };
    visitor.observe(at(301), unacknowledged, at(300));
    assert_eq!(visitor.after_late(seen, NOTHING_DUE), Verdict::Undecided);
    let verdict = |mut visitor: Visitor, ms, socket, seen| {
        look(&mut visitor, ms, socket);
        visitor.after_late(seen, NOTHING_DUE)
    };
    assert_eq!(verdict(visitor, 302, Socket::Reset, seen), Verdict::Gone);
    let later = [seen, at(300)].map(|seen| verdict(visitor, 302, Socket::HungUp, seen));
    assert_eq!(later, [Verdict::WasThere(at(300)), Verdict::Gone]);
}

/// The door's clock has missed a pause after 106 ms, in which the client has sent the rest of a large value and closed.
#[test]
fn a_hidden_pause_keeps_no_client_present_whose_close_may_be_stuck() {
    let mut visitor = Visitor::new(at(0));
    visitor.note_read(read(Some(105), 105, FULL_BYTES));
    visitor.note_reply(at(106));
    look(&mut visitor, 107, Socket::Full);
    visitor.note_read(read(None, 107, 2 * FULL_BYTES));
    let dates = visitor.note_read(read(Some(109), 109, FULL_BYTES));
    let seen = visitor.seen(dates);
    assert_eq!(seen, at(106));
    let verdicts = [Socket::Full, Socket::HungUp].map(|socket| {
        look(&mut visitor, 110, socket);
        visitor.after_late(seen, NOTHING_DUE)
    });
    assert_eq!(verdicts, [Verdict::Undecided, Verdict::Gone]);
}

/// Its input came at 150 ms, unless that is not known. The door notices its close at 900 ms.
#[test]
fn a_client_has_given_up_only_after_a_wait_that_is_proven() {
    let has_given_up = |(arrived_ms, bytes, open_ms, stay_ms)| {
        let mut visitor = Visitor::new(at(0));
        visitor.note_read(read(arrived_ms, 800, bytes));
        let hung_up = Sighting {
            socket: Socket::HungUp,
            ..Sighting::default()
        };
        visitor.observe(at(900), hung_up, at(open_ms));
        visitor.note_stay(Duration::from_millis(stay_ms));
        visitor.has_given_up()
    };
    let proven = [(Some(150), 30, 250, 0), (Some(150), 30, 100, 100)];
    assert_eq!(proven.map(has_given_up), [true; 2]);
    let unproven = [
        (Some(150), 30, 249, 99),
        (None, 30, 850, 0),
        (Some(150), FULL_BYTES, 850, 0),
    ];
    assert_eq!(unproven.map(has_given_up), [false; 3]);
}

#[test]
fn a_reply_from_before_the_close_counts_only_for_its_own_time() {
    let (mut visitor, seen) = writer();
    visitor.note_reply(at(300));
    look(&mut visitor, 301, Socket::HungUp);
    let verdicts = [seen, at(300)].map(|seen| visitor.after_late(seen, NOTHING_DUE));
    assert_eq!(verdicts, [Verdict::WasThere(at(300)), Verdict::Gone]);
}

#[test]
fn a_kernel_without_dates_shows_no_acknowledgement() {
    let mut visitor = Visitor::new(at(0));
    let dates = visitor.note_read(read(None, 101, 30));
    look(&mut visitor, 102, Socket::HungUp);
    visitor.note_reply(at(300));
    look(&mut visitor, 301, Socket::HungUp);
    let seen = visitor.seen(visitor.settle(dates));
    assert_eq!(visitor.after_late(seen, NOTHING_DUE), Verdict::Gone);
}

#[test]
fn a_full_socket_is_read_until_its_close_comes_or_cannot_be_stuck() {
    let (mut visitor, seen) = writer();
    look(&mut visitor, 500, Socket::Full);
    let verdicts = [Search::Exhausted, Search::NoMemory].map(|search| {
        let prospect = Prospect {
            search,
            ..NOTHING_DUE
        };
        visitor.after_late(seen, prospect)
    });
    assert_eq!(verdicts, [Verdict::There, Verdict::Gone]);
    let verdicts = [501, 511].map(|ms| {
        look(&mut visitor, ms, Socket::Open);
        visitor.after_late(seen, NOTHING_DUE)
    });
    assert_eq!(verdicts, [Verdict::Undecided, Verdict::There]);
}

#[test]
fn under_tls_only_input_and_an_empty_socket_show_that_a_client_is_there() {
    let mut visitor = Visitor::new(at(0));
    visitor.note_tls();
    let first = Read {
        is_drained: false,
        ..read(Some(150), 151, 30)
    };
    let dates = visitor.note_read(first);
    assert!(dates.deadline <= dates.seen);
    visitor.note_poll(at(200));
    visitor.note_reply(at(210));
    let reading = Sighting {
        is_reading: true,
        ..Sighting::default()
    };
    visitor.observe(at(220), reading.under_tls(false, true), at(220));
    assert_eq!(visitor.after_late(at(150), NOTHING_DUE), Verdict::Undecided);
    for (has_said_goodbye, verdict) in [(false, Verdict::There), (true, Verdict::Gone)] {
        let mut visitor = visitor;
        visitor.observe(at(230), reading.under_tls(has_said_goodbye, false), at(230));
        assert_eq!(visitor.after_late(at(150), NOTHING_DUE), verdict);
    }
}

#[test]
fn under_tls_no_write_waits_for_input_that_there_is_no_memory_to_read() {
    let mut visitor = Visitor::new(at(0));
    visitor.note_tls();
    visitor.observe(at(220), Sighting::default().under_tls(false, true), at(220));
    let prospect = Prospect {
        search: Search::NoMemory,
        ..NOTHING_DUE
    };
    assert_eq!(visitor.after_late(at(150), prospect), Verdict::Gone);
}
