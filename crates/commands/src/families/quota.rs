//! `QUOTA`. The definitions keep the quotas as a setting that `CONFIG` does not know, with a line for each.

use crate::arguments::{Keyword, help};
use crate::definitions::{self, Change};
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::request::Request;
use crate::sizes;
use scatterback_log::quotas::{self, QUOTAS_MAX, Quota};
use scatterback_protocol::definitions::{Definitions, SettingValue};

const SETTING: &str = "quotas";
const PREFIX_BYTES_MAX: usize = 128;
/// A size whose unit was forgotten is below this, and would empty a cache.
const BYTES_MIN: u64 = 16 << 10;

pub enum Edit {
    Set(Quota),
    Delete(String),
}

pub fn quota(request: &mut Request) -> Outcome {
    definitions::change(request, |request, args| {
        let edit = match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("set", [prefix, size, options @ ..]) => {
                let evicts = match options {
                    [] => false,
                    [word] if word.eq_ignore_ascii_case(b"evict") => true,
                    _ => return Err(SYNTAX),
                };
                let size = String::from_utf8_lossy(size);
                let bytes = sizes::size(&size, BYTES_MIN..=sizes::BYTES_MAX);
                Edit::Set(Quota {
                    prefix: checked(prefix)?,
                    bytes: bytes.map_err(|why| error_from(format!("ERR the quota: {why}")))?,
                    evicts,
                })
            }
            ("del", [prefix]) => Edit::Delete(checked(prefix)?),
            ("list", []) => return list(request).map(|()| None),
            ("set" | "del" | "list", _) => return Err(SYNTAX),
            _ => return help(args, request.reply).map(|()| None),
        };
        Ok(Some(Change::Quotas(edit)))
    })
}

fn checked(prefix: &[u8]) -> Outcome<String> {
    if prefix.ends_with(b"*") {
        return Err(error(
            "ERR a quota is for a prefix and not a pattern, so leave out the *",
        ));
    }
    let is_fit = |it: &&str| it.len() <= PREFIX_BYTES_MAX && !it.contains(char::is_control);
    let prefix = str::from_utf8(prefix).ok().filter(is_fit);
    let why = || format!("ERR a prefix must be text of at most {PREFIX_BYTES_MAX} bytes");
    prefix.map(String::from).ok_or_else(|| error_from(why()))
}

fn list(request: &mut Request) -> Outcome {
    definitions::require_current(request)?;
    let (all, reply) = (quotas::usage(request.host.log()), &mut *request.reply);
    reply.array(all.len());
    for (quota, used, share) in all {
        reply.array(5);
        reply.bulk(&quota.prefix);
        reply.bulk(policy(quota));
        [quota.bytes, used, share]
            .into_iter()
            .for_each(|it| reply.integer(it));
    }
    Ok(())
}

fn policy(quota: &Quota) -> &'static str {
    if quota.evicts { "evict" } else { "refuse" }
}

/// In the order of their prefixes.
pub(crate) fn all_in(definitions: &Definitions) -> Vec<Quota> {
    let parse = |line: &str| {
        let (bytes, rest) = line.split_once(' ')?;
        let (policy, prefix) = rest.split_once(' ')?;
        Some(Quota {
            prefix: prefix.into(),
            bytes: bytes.parse().ok()?,
            evicts: policy == "evict",
        })
    };
    let text = definitions.settings.get(SETTING).map_or("", |it| &it.text);
    text.lines().filter_map(parse).collect()
}

impl Edit {
    /// A deletion returns how many quotas it has found.
    pub(crate) fn apply(&self, definitions: &mut Definitions) -> Outcome<Option<u32>> {
        let mut all = all_in(definitions);
        let (Edit::Set(Quota { prefix, .. }) | Edit::Delete(prefix)) = self;
        let place = all.binary_search_by(|it| it.prefix.cmp(prefix));
        match (self, place) {
            (Edit::Set(quota), Ok(place)) => all[place] = quota.clone(),
            (Edit::Set(_), Err(_)) if all.len() >= QUOTAS_MAX => {
                return Err(error_from(format!(
                    "ERR a cluster may have {QUOTAS_MAX} quotas"
                )));
            }
            (Edit::Set(quota), Err(place)) => all.insert(place, quota.clone()),
            (Edit::Delete(_), Err(_)) => return Ok(Some(0)),
            (Edit::Delete(_), Ok(place)) => {
                let gone = all.remove(place);
                let outer = all.iter().rfind(|it| prefix.starts_with(&it.prefix));
                if let Some(Quota { prefix, .. }) = outer.filter(|it| it.evicts && !gone.evicts) {
                    return Err(error_from(format!(
                        "ERR its keys could then be evicted with those of '{prefix}': to allow that, set it with EVICT first"
                    )));
                }
            }
        }
        let line = |it: &Quota| format!("{} {} {}\n", it.bytes, policy(it), it.prefix);
        let (text, since) = (all.iter().map(line).collect(), definitions.revision + 1);
        (definitions.settings).insert(SETTING.into(), SettingValue { text, since });
        Ok(matches!(self, Edit::Delete(_)).then_some(1))
    }
}
