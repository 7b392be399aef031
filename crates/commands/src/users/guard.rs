//! The check before each run of a request, in a cluster whose users have rules (rule: revocations-hold).

use super::Login;
use crate::arguments::{Args, Keyword, excerpt};
use crate::definitions::require_current;
use crate::families::{client, transactions};
use crate::outcome::{Outcome, Stop, error_from, refused};
use crate::pubsub::Scope;
use crate::request::Request;
use crate::session::{Session, Stage};
use crate::trades::Order;
use bumpalo::Bump;
use scatterback_probes::Mutant;
use scatterback_spec::rights::{Denial, Needs, Reason, Rights};
use scatterback_spec::{Command, NOT_AUTHENTICATED, Role};

pub fn permit(request: &mut Request, command: &'static Command) -> Outcome {
    let (session, args) = (&*request.session, request.args);
    // The first is closed if its rights change, and the second is checked before each proposal.
    if session.front.is_under_way() || matches!(session.front.stage, Stage::ChangingDefinitions(_))
    {
        return Ok(());
    }
    check(request, command)?;
    let session = &*request.session;
    let has_rules = session.login.is_some();
    let is_unconfirmed = |command: &Command, args: Args| {
        command.publishes()
            || command.is_script()
            || has_rules && !Needs::of_call(command, args).0.is_harmless
    };
    let needs_proof = match (&session.transaction, command.unwrapped(args)) {
        (Some(queued), _) => transactions::is_exec(args) && queued.is_keyless_with(is_unconfirmed),
        (None, (command, args)) => {
            (command.keys_in(args).next().is_none() || command.subscribes())
                && is_unconfirmed(command, args)
        }
    };
    match needs_proof && !Mutant::KeylessTrustsOldRights.is_on() {
        true => require_current(request),
        false => Ok(()),
    }
}

/// By the rules that this node has now.
pub fn check(request: &mut Request, command: &Command) -> Outcome {
    let (session, args) = (&*request.session, request.args);
    let Some(login) = session.login.as_deref() else {
        return Ok(());
    };
    if login.is_revoked() {
        request.session.quitting = true;
        return Err(refused(NOT_AUTHENTICATED));
    }
    request.tally.work += args.len() * login.rights.work_for_key();
    let judge = Judge {
        rights: &login.rights,
        session,
        arena: request.arena,
    };
    let mut verdict = judge.request(command, args);
    if let Some(queued) = session
        .transaction
        .as_ref()
        .filter(|it| it.is_outdated && transactions::is_exec(args))
    {
        queued.for_each(|args| verdict = verdict.clone().and_then(|()| judge.words(args)));
    }
    let context = if session.transaction.is_some() {
        "multi"
    } else {
        "toplevel"
    };
    verdict.map_err(|denial| deny(request, denial, context))
}

pub fn deny(request: &mut Request, denial: Denial, context: &'static str) -> Stop {
    let name = String::from_utf8_lossy(request.session.user()).into_owned();
    let error = denial.error(&name);
    log(request, denial, context, name);
    transactions::spoil(request.session);
    Stop::Refused(error.into())
}

pub fn log(request: &mut Request, denial: Denial, context: &'static str, user: String) {
    let (now, session) = (request.clock.now, &mut *request.session);
    session.last_request = (now, request.tally.command);
    let client = client::describe(session, request.reply.resp3, [0; 3], false, None, now);
    let now_ms = request.host.calendar().date_ms(request.clock.wall_ms);
    (request.shared.users.denials).add((denial, context, user), client.trim_end().into(), now_ms);
}

/// To be called when a request has ended.
pub fn log_scripts(request: &mut Request) {
    let login = request.session.login.as_ref();
    if let Some((denial, name)) = login.and_then(|it| {
        Some((
            it.denial_in_script.lock().ok()?.take()?,
            it.rights.name.clone(),
        ))
    }) {
        log(request, denial, "lua", name);
    }
}

/// For a command of a script.
pub fn permit_in_script(login: &Login, command: &Command, args: Args) -> Outcome {
    login.rights.check(command, args).map_err(|denial| {
        let why = match denial.reason {
            Reason::Key | Reason::Channel => {
                format!("No permissions to access a {}", denial.reason.name())
            }
            _ => denial.explanation(&login.rights.name),
        };
        *login.denial_in_script.lock().expect("no thread panics") = Some(denial);
        error_from(format!("ERR ACL failure in script: {why}"))
    })
}

/// Checks a request with all that it wraps. A wrapper that is malformed passes, since it runs nothing.
struct Judge<'a> {
    rights: &'a Rights,
    session: &'a Session,
    arena: &'a Bump,
}

impl<'a> Judge<'a> {
    fn request(&self, command: &Command, args: Args<'a>) -> Result<(), Denial> {
        let (command, args) = command.unwrapped(args);
        self.command(command, args)?;
        let lacks = |keys: Args, may_use: fn(&Rights, &[u8]) -> bool| {
            let lacking = keys.iter().find(|it| !may_use(self.rights, it));
            lacking.map_or(Ok(()), |key| {
                Err(Denial {
                    reason: Reason::Key,
                    object: excerpt(key).into(),
                })
            })
        };
        match (Needs::of_call(command, args).0.name.as_str(), args) {
            ("across", _) => self.across(args),
            ("client|foresee", [_, _, wrapped @ ..]) => self.words(wrapped),
            ("client|bell" | "client|claim", [_, _, switch, ..])
                if switch.eq_ignore_ascii_case(b"off") =>
            {
                Ok(())
            }
            ("client|bell", [_, _, _, keys @ ..]) => lacks(keys, Rights::may_list),
            ("client|claim", [_, _, _, keys @ ..]) => lacks(keys, Rights::may_change),
            ("client|share", [_, _, _, shares @ ..]) => shares
                .as_chunks()
                .0
                .iter()
                .try_for_each(|it| self.share(it)),
            _ => Ok(()),
        }
    }

    fn across(&self, args: Args<'a>) -> Result<(), Denial> {
        match Keyword::new(args[2]).as_str() {
            "glance" => self.words(&args[3..]),
            "watch" => self.words(&args[2..]),
            _ => Order::parse(args, Some(Role::Admin), self.arena).map_or(Ok(()), |order| {
                (order.watched.iter()).try_for_each(|it| self.words(&[b"watch", it.0]))?;
                (order.commands.iter()).try_for_each(|&(command, args)| self.command(command, args))
            }),
        }
    }

    fn share(&self, &[scope, name, ..]: &[&[u8]; 5]) -> Result<(), Denial> {
        let scope = Scope::ALL
            .into_iter()
            .find(|it| scope.eq_ignore_ascii_case(it.word().as_bytes()));
        match scope.filter(|&it| !self.session.subscribed.contains(it, name)) {
            Some(scope) => self.words(&[format!("{}subscribe", scope.prefix()).as_bytes(), name]),
            None => Ok(()),
        }
    }

    fn words(&self, args: Args) -> Result<(), Denial> {
        let command = args.first().and_then(|_| Command::find(args).ok());
        command.map_or(Ok(()), |it| self.command(it, args))
    }

    fn command(&self, command: &Command, args: Args) -> Result<(), Denial> {
        match self.rights.check(command, args) {
            Err(_) if self.session.no_hold && self.rights.excuses(command, args) => Ok(()),
            verdict => verdict,
        }
    }
}
