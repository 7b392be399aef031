//! One slot in a tool's own memory, in which it can find out what some commands leave. It has no limit on a command's
//! work. It runs them as a convoy does, and so frees no page until it is dropped.

use crate::arguments::Args;
use crate::handlers::Run;
use crate::outcome::Stop;
use crate::reply::Reply;
use crate::view::View;
use bumpalo::Bump;
use scatterback_datatypes::Call;
use scatterback_keyspace::borrowed::Borrowed;
use scatterback_log::{Config, Log};
use scatterback_protocol::segment::SEGMENT_BYTES_MAX;
use scatterback_protocol::{FeatureLevels, Slot};
use scatterback_spec::Command;
use std::sync::Arc;

const UNLIMITED: usize = usize::MAX / 256;

pub struct Scratch {
    slot: Slot,
    entries: Arc<Borrowed>,
    last_id: u64,
    /// It stays empty, and gives views their limits.
    log: Log,
    arena: Bump,
}

impl Default for Scratch {
    fn default() -> Scratch {
        let log = Log::new(Config {
            memory_bytes: 16 * SEGMENT_BYTES_MAX,
            segment_bytes: SEGMENT_BYTES_MAX,
            hash_seed: [0; 2],
        });
        Scratch {
            slot: Slot::default(),
            entries: Borrowed::new(Slot::default(), 0, &log).into(),
            last_id: 0,
            log,
            arena: Bump::new(),
        }
    }
}

impl Scratch {
    /// Empties it, and makes it fit for these keys of this slot. False if they begin in millions of odd ways.
    pub fn begin(&mut self, slot: Slot, keys: &[&[u8]]) -> bool {
        let mut all = (0..1 << 24).map(|it| Borrowed::new(slot, it, &self.log));
        let Some(mut entries) = all.find(|it| !keys.iter().any(|key| it.is_hidden(key))) else {
            return false;
        };
        entries.lacks_nothing = true;
        (self.slot, self.entries) = (slot, entries.into());
        true
    }

    /// Runs a command on keys at this time, and returns its reply in RESP2, or its error.
    pub fn run(&mut self, args: Args, now_ms: u64) -> Result<Vec<u8>, String> {
        let Some(Ok(Run::Data(run))) = args.first().map(|_| Command::find(args).map(Run::of))
        else {
            return Err("it is no command on keys that this program knows".into());
        };
        self.arena.reset();
        let mut like = View::new(&self.log, self.slot, None, now_ms, 0, &self.arena);
        (like.work_max, like.bytes_max) = (UNLIMITED, UNLIMITED);
        (like.level, like.may_chunk) = (FeatureLevels::OF_THIS_BUILD.highest, true);
        let (mut reply, mut named) = (Reply::of_at_most(UNLIMITED), Default::default());
        let effects = {
            let mut call = Call {
                args,
                keys: View::across(&like, self.entries.clone(), None),
                reply: &mut reply,
                attempt: Default::default(),
                named: &mut named,
                first_sent_ms: None,
                is_no_hold: false,
                is_scripted: false,
                is_reply_used: false,
            };
            match run(&mut call) {
                Ok(()) => call.keys.into_effects(),
                Err(Stop::Error(why) | Stop::Refused(why)) => return Err(why.into()),
                Err(_) => return Err("it would have to wait".into()),
            }
        };
        let entries = Arc::get_mut(&mut self.entries).expect("the view has ended");
        let new_id = |_| {
            self.last_id += 1;
            Some(self.last_id)
        };
        let shares = entries.share_out(&effects.writes, new_id);
        for (slot, writes) in shares.ok_or("it has made a collection without a key")? {
            writes.iter().for_each(|it| entries.overwrite(slot, it));
        }
        Ok(reply.written().into())
    }
}
