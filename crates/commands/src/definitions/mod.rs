//! Functions, settings and users belong to the whole cluster. So any node takes a command that changes them, and
//! answers once all nodes have the change.

mod changes;
mod vouching;

pub use changes::{Messenger, Pending};
pub use vouching::require_current;

use crate::arguments::{Args, integer};
use crate::families::functions::Edit;
use crate::outcome::{NO_MAP, Outcome, error};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Stage;
use changes::Terms;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::definitions::{Definitions, SETTINGS_BYTES_MAX, SettingValue};
use scatterback_spec::settings::{Setting, split_terms};

pub enum Change {
    Libraries(Edit),
    /// Names, and values in their canonical form.
    Settings(Vec<(&'static str, String)>),
    Users(crate::users::Edit),
    Quotas(crate::families::quota::Edit),
}

/// Runs a command that may change the definitions. `parse` gets its arguments without what a proxy has put in,
/// and returns None if it has answered by itself.
pub fn change(
    request: &mut Request,
    parse: impl FnOnce(&mut Request, Args) -> Outcome<Option<Change>>,
) -> Outcome {
    if let Stage::ChangingDefinitions(pending) = std::mem::take(&mut request.session.front.stage) {
        return pending.advance(request);
    }
    let ([only_at, id], rest) = split_terms(request.args);
    let number = |word: Option<&[u8]>| word.map(|it| integer(it).map(|it| it as u64)).transpose();
    let terms = Terms {
        only_at: number(only_at)?,
        id: number(id)?,
    };
    let args = [&request.args[..1], rest].concat();
    let Some(change) = parse(request, &args)? else {
        return Ok(());
    };
    if !matches!(change, Change::Libraries(_))
        && request.shared.feature_level.ok_or(NO_MAP)? < FeatureLevel::BACKENDS
    {
        return Err(error(
            "ERR this needs feature level 12: upgrade every process, and run `scatterback raise-feature-level`",
        ));
    }
    Pending::new(change, terms).advance(request)
}

impl Change {
    /// Returns the number that its answer is, if it is one. After an error, `all` must be dropped.
    fn apply(&self, all: &mut Definitions) -> Outcome<Option<u32>> {
        match self {
            Change::Libraries(edit) => edit.apply(all)?,
            Change::Users(edit) => return edit.apply(all),
            Change::Quotas(edit) => return edit.apply(all),
            Change::Settings(values) => {
                for (name, text) in values {
                    if Setting::named(name.as_bytes()).is_some_and(|it| it.value(all) != text) {
                        let (text, since) = (text.clone(), all.revision + 1);
                        all.settings
                            .insert(name.to_string(), SettingValue { text, since });
                    }
                }
                if all.settings_bytes() > SETTINGS_BYTES_MAX {
                    return Err(error("ERR all settings together may take 32 KiB"));
                }
            }
        }
        Ok(None)
    }

    fn answer(&self, count: Option<u32>, reply: &mut Reply) {
        match (self, count) {
            (Change::Libraries(Edit::Load(library, _)), _) => reply.bulk(&library.name),
            (_, Some(count)) => reply.integer(count),
            (_, None) => reply.ok(),
        }
    }
}
