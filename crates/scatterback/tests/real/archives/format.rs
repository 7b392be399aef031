//! Archives that earlier builds have written. Each must stay readable for good.
//!
//! `format-1` is of slot 0. Its archiver began between the two lists of commands, and was restarted within the second.

use super::rewind;
use crate::snapshots::{empty_cluster, read_cluster, say, succeed};
use redis::cmd;
use std::path::Path;

const COPIED: &str = "SET @text old PXAT 4102444800000; RPUSH @list a b; HSETEX @hash PXAT 4102444800000 FIELDS 1 f 1; SADD @gone 1";
const CHANGED: &str = "APPEND @text er; LPOP @list; HSET @hash g 2; DEL @gone; ZADD @board 1.5 ada; XADD @events 7-1 n 1; RENAME @list @queue";

#[test]
fn an_archive_of_each_format_is_restored() {
    let (target, expected) = (empty_cluster(4), empty_cluster(4));
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/real/archives/format-1");
    for (time, lines) in [
        ("2027-01-10T13:37:56.766Z", COPIED),
        ("2027-01-10T13:37:59.412Z", CHANGED),
    ] {
        let lines = lines.replace('@', &scatterback_protocol::Slot::at(0).some_tag());
        lines
            .split("; ")
            .for_each(|it| say(&mut expected.stock_client(), it));
        succeed(&mut rewind(
            &target,
            &folder,
            time,
            &["--slots", "0", "--replace"],
        ));
        assert_eq!(read_cluster(&target), read_cluster(&expected));
    }
    assert_eq!(target.ask("node-0", cmd("FCALL").arg(("f", 0))), Ok(7));
}
