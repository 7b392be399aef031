//! `QUOTA`. Quotas belong to the whole cluster, so any node takes a change, and answers once all nodes have it.

use super::server;
use crate::arguments::{Keyword, excerpt, subcommand};
use crate::definitions::{self, Change, Pending};
use crate::outcome::{NO_MAP, Outcome, SYNTAX, error, error_from};
use crate::reply::Reply;
use crate::request::Request;
use bytesize::ByteSize;
use scatterback_log::quotas;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::quotas::{PREFIX_BYTES_MAX, QUOTAS_MAX, Quota, QuotaUse};

const SUBCOMMANDS: &[(&str, i8)] = &[("del", 3), ("help", 2), ("list", 2), ("set", -4)];

struct Delete {
    prefix: String,
    was_there: bool,
}

pub fn quota(request: &mut Request) -> Outcome {
    if let Some(pending) = Pending::take(request.session) {
        return pending.advance(request);
    }
    let (args, _) = definitions::without_revision(request.args);
    match (subcommand(&args, SUBCOMMANDS)?, &args[2..]) {
        ("set", [prefix, size, options @ ..]) => {
            let evicts = match options {
                [] => false,
                [word] if Keyword::new(word).as_str() == "evict" => true,
                _ => return Err(SYNTAX),
            };
            let size = excerpt(size).parse().ok().map(|ByteSize(bytes)| bytes);
            let bytes = (size.filter(|it| (1..1 << 60).contains(it))).ok_or(error(
                "ERR a quota must be a size above 0, such as 500MB or 2GiB",
            ))?;
            let prefix = checked_prefix(prefix)?;
            Pending::begin(
                Quota {
                    prefix,
                    bytes,
                    evicts,
                },
                request,
            )
        }
        ("del", [prefix]) => {
            let prefix = checked_prefix(prefix)?;
            Pending::begin(
                Delete {
                    prefix,
                    was_there: false,
                },
                request,
            )
        }
        ("list", _) => list(request),
        _ => server::help(&args, request.reply),
    }
}

fn checked_prefix(prefix: &[u8]) -> Outcome<String> {
    if prefix.ends_with(b"*") {
        return Err(error(
            "ERR a quota is for a prefix and not a pattern, so leave out the *",
        ));
    }
    let is_fit = |it: &&str| it.len() <= PREFIX_BYTES_MAX && !it.contains(char::is_control);
    let prefix = str::from_utf8(prefix).ok().filter(is_fit).map(String::from);
    prefix.ok_or_else(|| {
        error_from(format!(
            "ERR a prefix must be text of at most {PREFIX_BYTES_MAX} bytes"
        ))
    })
}

fn list(request: &mut Request) -> Outcome {
    let own = quotas::used(request.host.log()).unwrap_or_default();
    let all = &request.host.map().ok_or(NO_MAP)?.definitions.quotas;
    let used =
        (QuotaUse::none_of(all).plus(own)).plus(request.shared.definitions.reports.of_others);
    let reply = &mut *request.reply;
    reply.array(all.len());
    for (quota, used) in all.iter().zip(used.bytes) {
        reply.map(4);
        reply.field("prefix").bulk(&quota.prefix);
        reply.field("bytes").integer(quota.bytes);
        reply.field("evicts").flag(quota.evicts);
        reply.field("used").integer(used);
    }
    Ok(())
}

impl Change for Quota {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        match next
            .quotas
            .binary_search_by(|it| it.prefix.cmp(&self.prefix))
        {
            Ok(place) => Ok(std::mem::replace(&mut next.quotas[place], self.clone()) != *self),
            Err(_) if next.quotas.len() >= QUOTAS_MAX => Err(error_from(format!(
                "ERR a cluster may have {QUOTAS_MAX} quotas"
            ))),
            Err(place) => {
                next.quotas.insert(place, self.clone());
                Ok(true)
            }
        }
    }
}

impl Change for Delete {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        let Some(gone) = next
            .quotas
            .extract_if(.., |it| it.prefix == self.prefix)
            .next()
        else {
            return Ok(false);
        };
        // They are in order, so this is the longest.
        let outer = next
            .quotas
            .iter()
            .rfind(|it| gone.prefix.starts_with(&it.prefix));
        if let Some(Quota { prefix, .. }) = outer.filter(|it| it.evicts && !gone.evicts) {
            return Err(error_from(format!(
                "ERR its keys could then be evicted with those of '{prefix}': to allow that, set it with EVICT first"
            )));
        }
        self.was_there = true;
        Ok(true)
    }

    fn answer(&self, reply: &mut Reply) {
        reply.flag(self.was_there);
    }
}
