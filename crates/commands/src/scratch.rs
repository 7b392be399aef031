//! A store in a tool's own memory, in which it can find out what some commands leave. It has no slots, no limit
//! on a command's work, and a clock that stands still.

use crate::arguments::Args;
use crate::jobs::Reach;
use crate::outcome::Stop;
use crate::reply::Reply;
use crate::request::{Call, Standing};
use crate::shared::{Config, Shared};
use crate::table::{Command, Run};
use crate::view::View;
use bumpalo::Bump;
use scatterback_keyspace::borrowed::{Borrowed, MARK};
use scatterback_log::Log;
use scatterback_protocol::{FeatureLevels, Slot};
use std::sync::Arc;
use std::time::Duration;

const UNLIMITED: usize = usize::MAX / 256;

pub struct Scratch {
    entries: Arc<Borrowed>,
    /// It stays empty, and gives views their limits.
    log: Log,
    shared: Shared,
    arena: Bump,
    wall_ms: u64,
}

impl Scratch {
    pub fn new(value_bytes_max: usize, wall_ms: u64) -> Scratch {
        let log = Log::new(scatterback_log::Config {
            memory_bytes: 64 * value_bytes_max,
            segment_bytes: 4 * value_bytes_max,
            hash_seed: [0; 2],
        });
        Scratch {
            entries: Arc::new(Borrowed::standing_alone(&log)),
            log,
            shared: Shared::new(Config::default()),
            arena: Bump::new(),
            wall_ms,
        }
    }

    pub fn keys(&self) -> Vec<Vec<u8>> {
        self.entries.keys().map(Vec::from).collect()
    }

    /// Runs a command on keys, and returns its reply in RESP2, or its error.
    pub fn run(&mut self, args: Args) -> Result<Vec<u8>, String> {
        let command = Command::find_or_explain(args)?;
        if command.keys_in(args).any(|it| it.starts_with(&MARK)) {
            return Err("ERR no key may begin with the bytes ff fe fd here".into());
        }
        let Run::Keys(run) = command.run else {
            return Err("ERR it is no command on keys".into());
        };
        self.arena.reset();
        let mut like = View::new(
            &self.log,
            Slot::default(),
            None,
            self.wall_ms,
            0,
            &self.arena,
        );
        (like.work_max, like.bytes_max) = (UNLIMITED, UNLIMITED);
        like.level = FeatureLevels::OF_THIS_BUILD.highest;
        let mut reply = Reply::of_at_most(UNLIMITED);
        let login = self.shared.users.first_login();
        let effects = {
            let mut call = Call {
                args,
                keys: View::across(&like, self.entries.clone()),
                reply: &mut reply,
                attempt: Default::default(),
                slot: Some(Slot::default()),
                names_no_key: false,
                script_seed: None,
                user: login.user(),
                first_sent_ms: None,
                is_scripted: false,
                publications: Vec::new(),
                is_repeated: false,
                is_map_behind: false,
                pubsub: Reach::Here(&mut self.shared.pubsub),
                scripts: Reach::Here(&mut self.shared.scripts),
                sandbox: &mut self.shared.sandbox,
                jobs: None,
                stats: &mut self.shared.stats,
                ledger: &mut self.shared.ledger,
                receipts_kept: Duration::ZERO,
                written: &mut self.shared.written,
                stamp: Standing::default().stamp,
            };
            match run(&mut call) {
                Ok(()) => call.keys.into_effects(),
                Err(Stop::Error(why) | Stop::Refused(why)) => return Err(why.into()),
                Err(_) => return Err("ERR it would have to wait".into()),
            }
        };
        let entries = Arc::get_mut(&mut self.entries).expect("the view has ended");
        entries.apply(&effects.writes);
        Ok(reply.bytes)
    }
}
