//! Times appends to an etcd that nothing else uses. Kill or pause a member meanwhile, and the
//! slowest append shows the failover.
//!
//! `cargo run --release -p scatterback-metastore --example appends SECONDS HOST:PORT...`

use scatterback_metastore::Etcd;
use scatterback_protocol::Timing;
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use std::error::Error;
use std::time::{Duration, Instant};

fn main() -> Result<(), Box<dyn Error>> {
    let mut words = std::env::args().skip(1);
    let duration = Duration::from_secs_f64(words.next().ok_or("give the seconds")?.parse()?);
    let members = words
        .map(|word| word.parse())
        .collect::<Result<Vec<scatterback_names::Host>, _>>()?;
    let mut etcd = Etcd::new(members, Timing::default(), None);
    etcd.surveyor().survey();
    let StoreReply::Loaded { counter, .. } = etcd.answer(StoreRequest::Load) else {
        return Err("the store cannot be read".into());
    };
    let (began, mut times) = (Instant::now(), Vec::new());
    for expected in (counter..).take_while(|_| began.elapsed() < duration) {
        let sent = Instant::now();
        let append = StoreRequest::Append {
            expected,
            record: vec![0; 200].into(),
            snapshot: expected % 64 == 0,
        };
        assert_eq!(etcd.answer(append), StoreReply::Appended);
        times.push(sent.elapsed());
        std::thread::sleep(Duration::from_millis(5));
    }
    times.sort();
    let ms = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    println!("p50 {:.1} p99 {:.1} max {:.1} ms", ms(50), ms(99), ms(100));
    Ok(())
}
