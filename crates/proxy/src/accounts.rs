//! The users that have logged in here, and what each may do.
//!
//! The proxy has no passwords of its own to compare with. A node checks each login and tells the user's rules, and the
//! client's requests then go on links that have logged in as that user. So the nodes check all that reaches them
//! (rule: nodes-check-permissions). The copy here is for what the proxy answers itself. It is renewed when the map has
//! other definitions, and before anything is refused.

use crate::any_node::{self, Cost};
use crate::clients::Client;
use crate::cluster::{Caller, Cluster, Lane, UserId};
use crate::link::{Dial, Link};
use crate::replies::{mistake, unexpected, unless_error};
use crate::request::{Origin, unless_refused};
use crate::{LEVEL_POLL, Proxy};
use futures_util::future::{join_all, select_ok};
use scatterback_client::{Command, Error, Login};
use scatterback_commands::{Role, User};
use scatterback_resp::frames;
use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use tokio::time::{Instant, sleep, timeout};

/// For each user. One that takes any password could otherwise fill the memory.
const PASSWORDS_MAX: usize = 4;

pub struct Accounts {
    /// That of the clients which have not logged in.
    default: Rc<Account>,
    /// By [`UserId`].
    named: RefCell<Vec<Rc<Account>>>,
}

#[derive(Default)]
pub struct Account {
    pub id: Option<UserId>,
    /// Those that are logged in as it, by the numbers of their seats.
    clients: RefCell<BTreeMap<u64, Rc<Client>>>,
    seats_ever: Cell<u64>,
    user: RefCell<Arc<User>>,
    /// Of the definitions that `user` is from.
    revision: Cell<i64>,
    /// Those that a node has accepted. New links use the last.
    passwords: RefCell<Vec<Vec<u8>>>,
}

/// A client is logged in until this is dropped.
pub struct Seat(Rc<Account>, u64);

fn ask_for_rules() -> Command {
    Command::keyless("CLIENT").arg("ROLE")
}

/// The user in a reply to `CLIENT ROLE`, and the revision.
fn parse_rules(name: &str, reply: &[u8]) -> Option<(User, i64)> {
    let Some(mut items) = frames::items(reply) else {
        let is_it = |role: &Role| Some(role.name().as_bytes()) == frames::string(reply);
        return Some((Role::ALL.into_iter().find(is_it)?.user(name), 0));
    };
    let born = frames::integer(items.next()?)?.try_into().ok();
    let revision = frames::integer(items.next()?)?;
    Some((
        User::of_rules(name, born, frames::string(items.next()?)?),
        revision,
    ))
}

/// Has a node check a password. Returns the user, and the revision of that node's definitions.
pub async fn check_login(
    cluster: &Cluster,
    origin: Origin,
    [name, password]: [&[u8]; 2],
) -> Result<(User, i64), Error> {
    let user = String::from_utf8_lossy(name).into_owned();
    let replies = if cluster.has_users() || cluster.accounts.default.user().is_open() {
        let check = [
            Command::keyless("AUTH").arg(name).arg(password),
            ask_for_rules(),
        ];
        let route = (Caller::default(), Lane::Logins);
        any_node::ask(cluster, origin, route, &check, Cost::Small).await?
    } else {
        let (user, password) = (user.clone(), password.to_vec());
        ask_on_new_links(cluster, Login { user, password }).await?
    };
    let replies = unless_error(replies)?;
    let rules = frames::replies(&replies).last();
    rules
        .and_then(|it| parse_rules(&user, it))
        .ok_or_else(unexpected)
}

/// For a proxy that has no login of its own, once the default user needs a password.
async fn ask_on_new_links(cluster: &Cluster, login: Login) -> Result<Vec<u8>, Error> {
    let ask = async |node| {
        let login = Some(login.clone());
        let link = Link::open(Dial {
            login,
            ..cluster.dial(node, Caller::default())
        });
        match link.ask(&[ask_for_rules()]).await.and_then(unless_refused) {
            Err(Error::Server(why)) => Ok(Err(match why.find("WRONGPASS") {
                Some(at) => mistake(why[at..].trim_end_matches(')')),
                None => mistake(why),
            })),
            answer => answer.map(Ok),
        }
    };
    let nodes = fastrand::choose_multiple(cluster.map().nodes().to_vec(), any_node::NODES_AT_ONCE);
    if !nodes.is_empty()
        && let answers = select_ok(nodes.into_iter().map(|it| Box::pin(ask(it))))
        && let Ok(Ok((answer, _))) = timeout(cluster.timeout, answers).await
    {
        return answer;
    }
    Err(Error::NoEffect("no node has checked the password".into()))
}

/// Keeps the accounts that have clients up to date with the map. It never returns.
pub async fn follow(proxy: &Proxy) {
    loop {
        let revision = proxy.cluster.map().definitions;
        catch_up(proxy).await;
        // A node that has answered may have been behind, and a login may have been under way.
        sleep(LEVEL_POLL / 50).await;
        catch_up(proxy).await;
        let news = proxy.cluster.await_map(|it| it.definitions != revision);
        let _ = timeout(LEVEL_POLL, news).await;
    }
}

pub async fn catch_up(proxy: &Proxy) {
    let revision = proxy.cluster.map().definitions;
    renew_each(proxy, |it| it.revision.get() != revision).await
}

/// Ends the clients whose user the nodes no longer let in, and the subscribers who have lost a channel.
pub async fn renew_each(proxy: &Proxy, is_due: impl Fn(&Account) -> bool) {
    let cluster = &*proxy.cluster;
    let mut due = cluster.accounts.named.borrow().clone();
    due.retain(|it| it.user().born.is_some() && !it.clients.borrow().is_empty());
    due.extend((!cluster.has_users()).then(|| cluster.accounts.default.clone()));
    let renew = async |account: &Rc<Account>| {
        let (revision, before) = (cluster.map().definitions, account.user().clone());
        if let Err(Error::Server(_)) = account.renew(cluster).await {
            let shut_out = User::new(&before.name, before.born);
            account.adopt((shut_out, revision));
            (account.clients.take().values()).for_each(|it| it.ending.set());
        }
        if !account.user().is_unlimited {
            proxy.hub.dismiss_unpermitted(account.id, &account.user());
        }
    };
    join_all(due.iter().filter(|it| is_due(it)).map(renew)).await;
}

impl Default for Accounts {
    fn default() -> Accounts {
        let default = Rc::<Account>::default();
        default.adopt((User::unguarded(), 0));
        let named = RefCell::default();
        Accounts { default, named }
    }
}

impl Accounts {
    pub fn get(&self, id: Option<UserId>) -> Rc<Account> {
        let named = |UserId(position)| self.named.borrow()[position as usize].clone();
        id.map_or_else(|| self.default.clone(), named)
    }

    /// The latest first.
    pub fn ids(&self) -> impl Iterator<Item = UserId> + use<> {
        (0..self.named.borrow().len() as u32).rev().map(UserId)
    }

    /// A node must have accepted the password. The connections of a user from the users file last only as long as
    /// their passwords, so it has an account for each.
    pub fn register(&self, (user, revision): (User, i64), password: &[u8]) -> Rc<Account> {
        let account = self.find_or_add(&user, password);
        account.adopt((user, revision));
        account
    }

    /// The same, but an account that is there keeps its rules.
    pub fn find_or_add(&self, user: &User, password: &[u8]) -> Rc<Account> {
        let mut named = self.named.borrow_mut();
        let is_same = |it: &&Rc<Account>| {
            (&it.user().name, it.user().born) == (&user.name, user.born)
                && (user.born.is_some() || *it.passwords.borrow() == [password])
        };
        let account = named.iter().find(is_same).cloned().unwrap_or_else(|| {
            let (id, user) = (
                Some(UserId(named.len() as u32)),
                Arc::new(user.clone()).into(),
            );
            let account = Account {
                id,
                user,
                ..Account::default()
            };
            named.push_mut(account.into()).clone()
        });
        let mut passwords = account.passwords.take();
        passwords.retain(|it| it != password);
        passwords.push(password.into());
        passwords.drain(..passwords.len().saturating_sub(PASSWORDS_MAX));
        account.passwords.replace(passwords);
        account
    }

    /// Any user may ask for the map. So a proxy that has no login borrows a client's, if it needs one.
    pub fn login_to_borrow(&self) -> Option<Login> {
        let named = self.named.borrow();
        let in_use = Vec::from_iter(named.iter().filter(|it| !it.clients.borrow().is_empty()));
        let account = fastrand::choice(in_use).filter(|_| !self.default.user().is_open());
        account?.login()
    }
}

impl Account {
    #[inline]
    pub fn user(&self) -> Ref<'_, Arc<User>> {
        self.user.borrow()
    }

    pub fn seat(self: &Rc<Account>, client: &Rc<Client>) -> Seat {
        let number = self.seats_ever.replace(self.seats_ever.get() + 1);
        self.clients.borrow_mut().insert(number, client.clone());
        Seat(self.clone(), number)
    }

    pub fn login(&self) -> Option<Login> {
        let (user, password) = (
            self.user().name.clone(),
            self.passwords.borrow().last()?.clone(),
        );
        Some(Login { user, password })
    }

    /// Asks a node what the user may do now.
    pub async fn renew(&self, cluster: &Cluster) -> Result<(), Error> {
        let caller = Caller {
            user: self.id,
            ..Caller::default()
        };
        let origin = Origin {
            caller,
            arrived: Instant::now(),
            client: None,
        };
        while let Some(Login { user, password }) =
            self.login().filter(|_| self.passwords.borrow().len() > 1)
            && let Err(Error::Server(_)) =
                check_login(cluster, origin, [user.as_bytes(), &password]).await
        {
            let mut passwords = self.passwords.borrow_mut();
            let has_other = passwords.len() > 1;
            passwords.pop_if(|it| has_other && *it == password);
        }
        let (route, question) = ((caller, Lane::Other), [ask_for_rules()]);
        let reply =
            unless_error(any_node::ask(cluster, origin, route, &question, Cost::Small).await?)?;
        let rules = parse_rules(&self.user().name, &reply).ok_or_else(unexpected)?;
        // The revisions go back only if the store has lost its latest state.
        if rules.0.born.is_none() || rules.1 >= self.revision.get().min(cluster.map().definitions) {
            self.adopt(rules);
        }
        Ok(())
    }

    fn adopt(&self, (user, revision): (User, i64)) {
        self.user.replace(user.into());
        self.revision.set(revision);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.clients.borrow_mut().remove(&self.1);
    }
}
