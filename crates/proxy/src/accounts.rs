//! The users that have logged in on one thread, each with a copy of its rules.
//!
//! A client's requests go on links that have logged in as its user, so the nodes check all that reaches them. The copy
//! decides only about harmless commands, such as `PING` and the queueing after `MULTI`. Before the proxy refuses any
//! command, or answers another kind by itself, it asks a node (rule: revocations-hold).

use crate::any_node::{self, Cost};
use crate::cluster::{Caller, Cluster, Lane, UserId};
use crate::replies::{mistake, unexpected, unless_error};
use crate::request::Origin;
use scatterback_client::{Command, Error, Login};
use scatterback_resp::frames;
use scatterback_resp::words::Args;
use scatterback_spec::rights::{Denial, Needs, Rights};
use scatterback_spec::{Command as Entry, Reach, Trait};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

/// Only logins that a node has accepted, so there are about as few as the cluster has had passwords.
#[derive(Default)]
pub struct Accounts(RefCell<Vec<Rc<Account>>>);

pub struct Account {
    pub id: UserId,
    pub login: Login,
    /// None if its user has only a role.
    rights: RefCell<Option<Rights>>,
    /// The [`edition`] for which those were last asked for.
    edition: Cell<Edition>,
    /// The nodes no longer accept the login.
    is_shut_out: Cell<bool>,
}

/// The revision that the map shows, and the number of changes that this proxy has made itself.
type Edition = (i64, u64);
const OUTDATED: Edition = (-1, 0);

#[inline]
fn edition(cluster: &Cluster) -> Edition {
    (
        cluster.revision(),
        cluster.common.changes_of_users.load(Relaxed),
    )
}

impl Accounts {
    pub fn get(&self, id: UserId) -> Rc<Account> {
        self.0.borrow()[id.0 as usize].clone()
    }

    /// A node has just accepted it.
    pub fn register(&self, login: Login) -> Rc<Account> {
        let mut all = self.0.borrow_mut();
        let is_same =
            |it: &&Rc<Account>| it.login.user == login.user && it.login.password == login.password;
        let known = all.iter().find(is_same).cloned();
        let account = known.unwrap_or_else(|| {
            let id = UserId(all.len() as u32);
            let (rights, edition, is_shut_out) = Default::default();
            all.push_mut(Rc::new(Account {
                id,
                login,
                rights,
                edition,
                is_shut_out,
            }))
            .clone()
        });
        if account.is_shut_out.take() {
            account.edition.set(OUTDATED);
        }
        account
    }
}

impl Account {
    pub fn has_rules(&self) -> bool {
        self.rights.borrow().is_some()
    }

    pub fn is_shut_out(&self) -> bool {
        self.is_shut_out.get()
    }

    /// Whether a command may go on without [`Self::vet`].
    #[inline]
    pub fn passes(&self, cluster: &Cluster, entry: &Entry, args: Args) -> bool {
        self.edition.get() == edition(cluster)
            && !self.is_shut_out()
            && self.verdict(entry, args) == Ok(true)
    }

    /// False if the proxy might show or do something by itself, which only a node may allow.
    #[inline]
    fn verdict(&self, entry: &Entry, args: Args) -> Result<bool, Denial> {
        let Some(rights) = &*self.rights.borrow() else {
            return Ok(true);
        };
        let (entry, args) = entry.unwrapped(args);
        rights.check(entry, args)?;
        Ok(entry.reach != Reach::Server
            || entry.has(Trait::OnAllKeys)
            || Needs::of_call(entry, args).0.is_harmless)
    }

    pub async fn vet(
        &self,
        cluster: &Cluster,
        origin: Origin,
        (entry, args): (&Entry, Args<'_>),
        is_queued: bool,
    ) -> Result<(), Error> {
        // The user's other clients go on meanwhile, and so does this one if no node answers.
        if self.edition.replace(edition(cluster)) != edition(cluster) || self.is_shut_out() {
            match self.renew(cluster, origin).await {
                Err(refusal @ Error::Server(_)) if !entry.has(Trait::LogsIn) => {
                    return Err(refusal);
                }
                _ => {}
            }
        }
        let verdict = self.verdict(entry, args);
        if verdict == Ok(true) {
            return Ok(());
        }
        let context = if is_queued { "multi" } else { "toplevel" };
        let question = Command::keyless("ACL").arg("PERMIT").arg(context);
        let question = entry.unwrapped(args).1.iter().fold(question, Command::arg);
        match (self.ask(cluster, origin, question).await, verdict) {
            (Ok(_), verdict) => {
                self.edition
                    .update(|it| if verdict.is_err() { OUTDATED } else { it });
                Ok(())
            }
            (Err(Error::NoEffect(_) | Error::Unknown(_)), Err(denial)) => {
                Err(mistake(denial.error(&self.login.user)))
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Asks a node for the user's rules.
    pub async fn renew(&self, cluster: &Cluster, origin: Origin) -> Result<(), Error> {
        let wanted = edition(cluster);
        let reply = self
            .ask(cluster, origin, Command::keyless("ACL").arg("RULES"))
            .await;
        let reply = reply.inspect_err(|_| self.edition.set(OUTDATED))?;
        let mut items = frames::items(&reply).ok_or_else(unexpected)?;
        let revision = items
            .next()
            .and_then(frames::integer)
            .ok_or_else(unexpected)?;
        let rules = items.next().and_then(frames::string);
        self.rights
            .replace(rules.map(|it| Rights::of_rules(&self.login.user, it)));
        self.edition.set(if revision < wanted.0 {
            OUTDATED
        } else {
            wanted
        });
        Ok(())
    }

    async fn ask(
        &self,
        cluster: &Cluster,
        origin: Origin,
        question: Command,
    ) -> Result<Vec<u8>, Error> {
        let caller = Caller {
            user: Some(self.id),
            ..Caller::default()
        };
        let answer = any_node::ask(
            cluster,
            origin,
            (caller, Lane::Other),
            &[question],
            Cost::Small,
        )
        .await;
        let answer = answer.and_then(unless_error);
        match &answer {
            Err(Error::Server(why)) => self.is_shut_out.set(why.starts_with("NOAUTH")),
            Ok(_) => self.is_shut_out.set(false),
            Err(_) => {}
        }
        answer
    }
}
