//! `ACL`. Users belong to the whole cluster, so any node takes a change, and answers once all nodes have it.

use crate::arguments::{Args, Keyword, excerpt, help, integer, unknown_subcommand};
use crate::definitions::{self, Change};
use crate::outcome::{Outcome, error, error_from};
use crate::reply::Reply;
use crate::request::Request;
use crate::users::{Edit, guard};
use scatterback_spec::rights::{CATEGORIES, DEFAULT_USER, Needs, Rights, Selector, category};
use scatterback_spec::{Command, subcommand};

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
    ("permit", -4),
    ("rules", 2),
    ("save", 2),
    ("setuser", -3),
    ("users", 2),
    ("whoami", 2),
];

pub fn acl(request: &mut Request) -> Outcome {
    definitions::change(request, |request, args| {
        let file = &request.shared.config.users;
        let edit = match (subcommand(args, SUBCOMMANDS)?, &args[2..]) {
            ("setuser", [name, rules @ ..]) => Edit::set(file, name, rules)?,
            ("deluser", names) => Edit::delete(file, names)?,
            ("permit", [context, words @ ..]) => {
                return permit(request, context, words).map(|()| None);
            }
            (name, _) => return answer(request, name, args).map(|()| None),
        };
        Ok(Some(Change::Users(edit)))
    })
}

/// A proxy asks this before it answers or refuses a command by itself (rule: revocations-hold).
fn permit(request: &mut Request, context: &[u8], words: Args) -> Outcome {
    let command = Command::find(words)?;
    definitions::require_current(request)?;
    command.permit(words, request.session.role)?;
    if let Some(Err(denial)) =
        (request.session.login.as_ref()).map(|it| it.rights.check(command, words))
    {
        request.tally.command = Some(command);
        let context = if context == b"multi" {
            "multi"
        } else {
            "toplevel"
        };
        return Err(guard::deny(request, denial, context));
    }
    request.reply.ok();
    Ok(())
}

fn answer(request: &mut Request, name: &str, args: Args) -> Outcome {
    if matches!(name, "users" | "list" | "getuser" | "dryrun") {
        definitions::require_current(request)?;
    }
    let (session, reply) = (&*request.session, &mut *request.reply);
    let (users, file) = (&mut request.shared.users, &request.shared.config.users);
    match (name, &args[2..]) {
        ("whoami", _) if session.user().is_empty() => reply.bulk(DEFAULT_USER),
        ("whoami", _) => reply.bulk(session.user()),
        ("rules", _) => {
            reply.array(2);
            reply.integer(users.revision());
            reply.optional(
                session
                    .login
                    .as_ref()
                    .map(|it| it.rights.rules(false))
                    .as_deref(),
            );
        }
        ("users", _) => reply.bulks(&Vec::from_iter(users.names(file))),
        ("list", _) => {
            let all = users
                .names(file)
                .into_iter()
                .filter_map(|it| users.describe(file, it.as_bytes()));
            reply.bulks(&Vec::from_iter(all.map(|it| line_of(&it.0))));
            request.tally.work += 64 * reply.written().len();
        }
        ("getuser", [name]) => match users.describe(file, name) {
            Some((user, _)) => describe(&user, reply),
            None => reply.null(),
        },
        ("dryrun", [name, args @ ..]) => {
            let lacks =
                |what, name| error_from(format!("ERR {what} '{}' not found", excerpt(name)));
            let (user, role) = users
                .describe(file, name)
                .ok_or_else(|| lacks("User", name))?;
            Command::named(args[0]).ok_or_else(|| lacks("Command", args[0]))?;
            let command = Command::find(args)?;
            match (user.check(command, args), command.permit(args, Some(role))) {
                (Err(denial), _) => reply.bulk(denial.explanation(&user.name)),
                (_, Err(refusal)) => reply.bulk(refusal.trim_start_matches("NOPERM ")),
                _ => reply.ok(),
            }
        }
        ("cat", []) => reply.bulks(&CATEGORIES),
        ("cat", [name]) => {
            let unknown = || error_from(format!("ERR Unknown category '{}'", excerpt(name)));
            let bit = category(name).ok_or_else(unknown)?;
            let all = Command::all().flat_map(|it| Needs::of(it).leaves());
            let names = all.filter(|it| it.categories & bit != 0).map(|it| &it.name);
            reply.bulks(&Vec::from_iter(names));
        }
        ("genpass", []) => reply.bulk(new_password(256)?),
        ("genpass", [bits]) => reply.bulk(new_password(integer(bits)?)?),
        ("log", [word]) if Keyword::new(word).as_str() == "reset" => {
            users.denials.clear();
            reply.ok();
        }
        ("log", count @ ([] | [_])) => {
            let count = count.first().map_or(Ok(10), |it| integer(it))?.max(0);
            let now_ms = request.host.calendar().date_ms(request.clock.wall_ms);
            (users.denials).write(count as usize, now_ms, reply);
        }
        // Each change was saved before it was answered.
        ("save", _) => reply.ok(),
        ("load", _) => {
            return Err(error(
                "ERR This instance is not configured to use an ACL file: the cluster keeps what ACL SETUSER sets, \
                 and nodes load their users file whenever it changes",
            ));
        }
        ("help", _) => return help(args, reply),
        _ => return Err(unknown_subcommand(args)),
    }
    Ok(())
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

fn line_of(user: &Rights) -> Vec<u8> {
    let rules = user.rules(true);
    let front: Args = &[b"user", user.name.as_bytes()];
    Vec::from_iter(front.iter().copied().chain(rules.split(|&it| it == b'\n'))).join(&b' ')
}

fn describe(user: &Rights, reply: &mut Reply) {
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
