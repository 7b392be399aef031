//! `ACL`. Users belong to the whole cluster, so any node takes a change, and answers once all nodes have it.

use super::server;
use crate::arguments::{Args, Keyword, excerpt, integer, subcommand, unknown_subcommand};
use crate::definitions::{self, Change, Pending};
use crate::outcome::{Outcome, error, error_from};
use crate::reply::Reply;
use crate::request::Request;
use crate::table::Command;
use crate::users::needs::{self, CATEGORIES, Needs};
use crate::users::{DEFAULT_USER, Selector, User};
use scatterback_protocol::definitions::{Definitions, USERS_BYTES_MAX, UserRecord};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;

const SUBCOMMANDS: &[(&str, i8)] = &[
    ("cat", -2),
    ("deluser", -3),
    ("dryrun", -4),
    ("genpass", -2),
    ("getuser", 3),
    ("help", 2),
    ("list", 2),
    ("load", 2),
    ("log", -2),
    ("save", 2),
    ("setuser", -3),
    ("users", 2),
    ("whoami", 2),
];
const NAME_BYTES_MAX: usize = 128;

struct SetUser {
    name: String,
    rules: Vec<Vec<u8>>,
}

struct DeleteUsers {
    names: BTreeSet<String>,
    /// How many of them it has last found.
    count: usize,
}

pub fn acl(request: &mut Request) -> Outcome {
    if let Some(pending) = Pending::take(request.session) {
        return pending.advance(request);
    }
    let (args, _) = definitions::without_revision(request.args);
    let (shared, reply) = (&mut *request.shared, &mut *request.reply);
    let users = &shared.users;
    match (subcommand(&args, SUBCOMMANDS)?, &args[2..]) {
        ("setuser" | "deluser", words)
            if words.iter().map(|it| it.len() + 1).sum::<usize>() > USERS_BYTES_MAX / 4 =>
        {
            return Err(error("ERR the change to the users is too large"));
        }
        ("setuser", [name, rules @ ..]) => {
            let name = changeable_name(request, name)?;
            let rules = rules.iter().map(|it| it.to_vec()).collect();
            return Pending::begin(SetUser { name, rules }, request);
        }
        ("deluser", names) if names.contains(&DEFAULT_USER.as_bytes()) => {
            return Err(error("ERR The 'default' user cannot be removed"));
        }
        ("deluser", names) => {
            let names = names.iter().map(|it| changeable_name(request, it));
            let names = names.collect::<Outcome<_>>()?;
            return Pending::begin(DeleteUsers { names, count: 0 }, request);
        }
        ("whoami", _) => reply.bulk(&request.session.login.user().name),
        ("users" | "list" | "getuser" | "dryrun", _) if !users.is_complete() => {
            return Err(super::auth::USERS_UNKNOWN);
        }
        ("users", _) => reply.bulks(&Vec::from_iter(users.all().map(|it| &it.name))),
        ("list", _) => reply.bulks(&Vec::from_iter(users.all().map(|it| line_of(it)))),
        ("getuser", [name]) => match users.get(name) {
            Some(user) => describe(user, reply),
            None => reply.null(),
        },
        ("dryrun", [name, args @ ..]) => {
            let lacks =
                |what, name| error_from(format!("ERR {what} '{}' not found", excerpt(name)));
            let user = users.get(name).ok_or_else(|| lacks("User", name))?;
            Command::named(args[0]).ok_or_else(|| lacks("Command", args[0]))?;
            match user.check(Command::find(args)?, args) {
                Ok(()) => reply.ok(),
                Err(denial) => reply.bulk(denial.explanation(user)),
            }
        }
        ("cat", []) => reply.bulks(&CATEGORIES),
        ("cat", [name]) => {
            let unknown = || error_from(format!("ERR Unknown category '{}'", excerpt(name)));
            let bit = needs::category(name).ok_or_else(unknown)?;
            let all = Command::all().flat_map(|it| Needs::of(it).leaves());
            let names = all.filter(|it| it.categories & bit != 0).map(|it| &it.name);
            reply.bulks(&Vec::from_iter(names));
        }
        ("genpass", []) => reply.bulk(new_password(256)?),
        ("genpass", [bits]) => reply.bulk(new_password(integer(bits)?)?),
        ("log", [word]) if Keyword::new(word).as_str() == "reset" => {
            shared.denials.clear();
            reply.ok();
        }
        ("log", count @ ([] | [_])) => {
            let count = count.first().map_or(Ok(10), |it| integer(it))?.max(0);
            (shared.denials).write(count as usize, request.clock.wall_ms, reply);
        }
        // Each change was saved before it was answered.
        ("save", _) => reply.ok(),
        ("load", _) => {
            return Err(error(
                "ERR This instance is not configured to use an ACL file: the cluster keeps what ACL SETUSER sets, \
                 and nodes load their users file whenever it changes",
            ));
        }
        ("help", _) => return server::help(&args, reply),
        _ => return Err(unknown_subcommand(&args)),
    }
    Ok(())
}

fn changeable_name(request: &Request, name: &[u8]) -> Outcome<String> {
    if name.iter().any(|it| it.is_ascii_whitespace() || *it == 0) {
        return Err(error(
            "ERR Usernames can't contain spaces or null characters",
        ));
    }
    let is_fit =
        |it: &&str| (1..=NAME_BYTES_MAX).contains(&it.len()) && !it.contains(char::is_control);
    let name = (str::from_utf8(name).ok().filter(is_fit))
        .ok_or(error("ERR a user's name must be text of 1 to 128 bytes"))?;
    match request.shared.users.is_fixed(name) {
        true => Err(error_from(format!(
            "ERR only the nodes' users file can change the user '{name}'"
        ))),
        false => Ok(name.into()),
    }
}

/// A password must not follow from any seed, so this one command asks the system for its random bytes.
fn new_password(bits: i64) -> Outcome<String> {
    let bits = (usize::try_from(bits)
        .ok()
        .filter(|it| (1..=4096).contains(it)))
    .ok_or(error(
        "ERR ACL GENPASS argument must be the number of bits, from 1 to 4096",
    ))?;
    let mut random = vec![0; bits.div_ceil(8)];
    getrandom::fill(&mut random)
        .map_err(|why| error_from(format!("ERR no random bytes: {why}")))?;
    Ok(hex::encode(random)[..bits.div_ceil(4)].into())
}

fn line_of(user: &User) -> Vec<u8> {
    let rules = user.rules(true);
    let front: Args = &[b"user", user.name.as_bytes()];
    Vec::from_iter(front.iter().copied().chain(rules.split(|&it| it == b'\n'))).join(&b' ')
}

fn describe(user: &User, reply: &mut Reply) {
    let write_fields = |selector: &Selector, reply: &mut Reply| {
        for (name, words) in selector.fields() {
            reply.field(name).bulk(words.join(&b' '));
        }
    };
    reply.map(7);
    reply.field("flags").set(user.flags().len());
    user.flags().iter().for_each(|it| reply.bulk(it));
    let hashes = user.passwords.iter().map(|it| hex::encode(it.0));
    reply.field("passwords").bulks(&Vec::from_iter(hashes));
    write_fields(&user.selectors[0], reply);
    reply.field("selectors").array(user.selectors.len() - 1);
    for selector in &user.selectors[1..] {
        reply.map(4);
        write_fields(selector, reply);
    }
}

impl Change for SetUser {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        let words = Vec::from_iter(self.rules.iter().map(Vec::as_slice));
        let add = |sum: Sha256, word: &&[u8]| sum.chain_update(Sha256::digest(word));
        let last_change = words.iter().fold(Sha256::new(), add).finalize().to_vec();
        let place = next.users.binary_search_by(|it| it.name.cmp(&self.name));
        let old = match place.map(|it| &next.users[it]) {
            // Some rules, such as the removal of a password, would fail the second time.
            Ok(record) if record.last_change == last_change => return Ok(false),
            Ok(record) => User::of_rules(&self.name, Some(record.born), &record.rules),
            Err(_) if self.name == DEFAULT_USER => User::unguarded(),
            Err(_) => User::new(&self.name, Some(next.revision)),
        };
        let record = UserRecord {
            name: self.name.clone(),
            born: old.born.unwrap_or_default(),
            rules: old.with(&words).map_err(error_from)?.rules(true).into(),
            last_change: last_change.into(),
        };
        match place {
            Ok(place) if next.users[place].rules == record.rules => return Ok(false),
            Ok(place) => next.users[place] = record,
            Err(place) => next.users.insert(place, record),
        }
        if !next.fits() {
            let most = USERS_BYTES_MAX >> 10;
            return Err(error_from(format!(
                "ERR the rules of all users together may have {most} KiB"
            )));
        }
        Ok(true)
    }
}

impl Change for DeleteUsers {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        let count = (next
            .users
            .extract_if(.., |it| self.names.contains(&it.name)))
        .count();
        if count > 0 {
            self.count = count;
        }
        Ok(count > 0)
    }

    fn answer(&self, reply: &mut Reply) {
        reply.integer(self.count);
    }
}
