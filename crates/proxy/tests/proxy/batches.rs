//! Pipelined writes that meet a lock.

use crate::doubts::{LONG_TIMEOUT, Rig};

/// Whether the writes after the first are still one request, once the node has wanted that on a link of its own.
fn waits_whole(pipeline: &str) -> bool {
    let is_batch = |request: &str| request.ends_with("EXEC");
    let rig = Rig::new(LONG_TIMEOUT, move |request, earlier| {
        match is_batch(request) {
            true if earlier.iter().any(|it| is_batch(it)) => {
                "*3\r\n+whole\r\n+whole\r\n+whole".into()
            }
            true => format!("-{}", scatterback_protocol::ALONE),
            false => "+apart".into(),
        }
    });
    let replies = rig
        .connect()
        .ask_first_apart(&format!("DEL a;{pipeline}"), 3);
    assert!(rig.seen().iter().any(|it| is_batch(it)));
    assert!(["+apart +whole +whole", "+apart +apart +apart"].contains(&&*replies));
    replies.ends_with("+whole")
}

#[test]
fn plain_writes_to_a_locked_key_wait_for_it_together() {
    assert!(waits_whole("XADD a * n 1;xadd a MAXLEN 9 * n 2"));
    assert!(waits_whole("RPUSH a 1;RPUSH a 2"));
    assert!(waits_whole("ZADD a 1 x;ZADD a 2 y"));
    assert!(waits_whole("SET a 1;INCR a"));
    assert!(!waits_whole("SET a 1;SET a 2 PX 100"));
    assert!(!waits_whole("SUNIONSTORE a {a}b;SADD a x"));
}

/// The first answer does not say whether they have met a lock or would make a job.
#[test]
fn other_writes_wait_together_unless_they_would_make_a_job() {
    for pipeline in [
        "RPUSH a 1;EXPIRE a 9",
        "RPUSH a 1;HSET {a}job state new",
        "LREM a 1 x;LREM a 1 y",
    ] {
        for is_long in [false, true] {
            let rig = crate::confined::rig(move |it| {
                let is_refused = it.command.ends_with("EXEC")
                    && (it.command.contains("batched-writes") || is_long);
                is_refused.then(|| format!("-{}", scatterback_protocol::ALONE))
            });
            let replies = rig.connect().ask(&format!("RPUSH a x y;{pipeline}"), 3);
            assert!(!replies.contains('-'), "{replies}");
            assert_eq!(rig.seen("PING short-batch").len(), 1);
            assert_eq!(rig.seen("RPUSH a x y").len(), 2 + usize::from(is_long));
        }
    }
}
