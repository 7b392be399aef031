//! The form in which a script goes to its master.

use super::{Dispatched, Session};
use crate::commands::once::Once;
use crate::commands::plan::{Plan, Slots, Step};
use crate::replies::mistake;
use crate::request::Origin;
use scatterback_client::Command;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use scatterback_spec::{Command as Entry, Script};
use smallvec::SmallVec;

impl Session {
    /// A script whose text is known can go as `EVAL`, so that no node need have seen it.
    pub(super) async fn eval(
        &mut self,
        entry: &'static Entry,
        args: Args<'_>,
        once: Option<Once>,
        origin: Origin,
    ) -> Dispatched {
        let (cluster, writes) = (self.proxy.cluster.clone(), self.writes(entry));
        let known = match entry.script {
            Some(Script::Digest) => {
                let slot = entry.keys_in(args).next().map(Slot::of);
                let found = (cluster.common.scripts)
                    .find(&cluster, origin, args[1], slot)
                    .await;
                let known = found.map_err(|error| self.spoil(error))?;
                let may_go_on =
                    self.transaction.is_some() || once.as_ref().is_some_and(Once::is_settling);
                if known.is_none() && !may_go_on {
                    return Err(mistake("NOSCRIPT No matching script. Please use EVAL."));
                }
                known
            }
            Some(Script::Text) => Some(cluster.common.scripts.remember(args[1])),
            _ => None,
        };
        let script = known.as_deref();
        let with_text = words_of(entry, args, writes, script.map(|it| &it.text[..]));
        let by_digest = (script.filter(|it| it.is_long() && entry.script == Some(Script::Digest)))
            .map(|_| words_of(entry, args, writes, None));
        let step = Step {
            entry,
            args: &with_text,
            script,
            is_confined: cluster.confines_scripts() && script.is_some_and(|it| it.is_confined),
        };
        if self.transaction.is_some() {
            let name = if entry.writes { "eval" } else { "eval_ro" };
            return self.queue(step, name).map(Some);
        }
        if let (true, None, Slots::One(slot)) = (step.is_confined, &once, Slots::of(entry, args)) {
            let words = by_digest.as_ref().unwrap_or(&with_text);
            return self.submit(slot, (entry, words), writes, origin);
        }
        let mut plan = Plan::of(step, writes);
        plan.by_digest = by_digest.map(|it| Command::from_words(&it));
        self.run_plan(plan, once, origin).await
    }
}

/// What goes without `ONCE` must not write, even if the user has since been allowed to.
fn words_of<'a>(
    entry: &Entry,
    args: Args<'a>,
    writes: bool,
    text: Option<&'a [u8]>,
) -> SmallVec<[&'a [u8]; 8]> {
    let mut words = SmallVec::from_slice(args);
    words[1] = text.unwrap_or(args[1]);
    words[0] = match (entry.script == Some(Script::Function), text, writes) {
        // If its user may not write, its link forbids that.
        (true, ..) if entry.writes => &b"FCALL"[..],
        (true, ..) => b"FCALL_RO",
        (_, Some(_), true) => b"EVAL",
        (_, Some(_), false) => b"EVAL_RO",
        (_, None, true) => b"EVALSHA",
        (_, None, false) => b"EVALSHA_RO",
    };
    words
}
