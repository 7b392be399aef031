//! Commands about a client's connection, which the proxy answers itself.

use super::tracking::{self, Tracker};
use crate::accounts::Account;
use crate::clients::Client;
use crate::cluster::{Caller, Cluster, Lane};
use crate::machine::Routes;
use crate::output::Wanted;
use crate::replies::{self, OK, mistake, unexpected, unless_error};
use crate::request::Origin;
use crate::{Proxy, any_node, lock};
use scatterback_client::{Command, Error, Login};
use scatterback_resp::errors::{NOT_AN_INTEGER, SYNTAX};
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use scatterback_spec::clients::{Card, Filter, set_info, unblocks_with_error};
use scatterback_spec::guesses::{Attempt, Guesser, NOT_CHECKED};
use scatterback_spec::hello;
use scatterback_spec::rights::{ANY_PASSWORD, DEFAULT_USER, STORED};
use scatterback_spec::{Command as Entry, NO_PASSWORD, NOT_AUTHENTICATED, Role};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

/// Who a client is, and how it wants to be answered.
pub struct Identity {
    pub caller: Caller,
    /// None until it has authenticated.
    pub role: Option<Role>,
    /// None until it has logged in by name.
    pub account: Option<Rc<Account>>,
    pub tracker: Option<Box<Tracker>>,
    client: Rc<Client>,
}

/// Has a node check a password, and returns what it calls the user's role.
async fn check_login(
    cluster: &Cluster,
    origin: Origin,
    user: &[u8],
    password: &[u8],
) -> Result<Vec<u8>, Error> {
    let check = [
        Command::keyless("AUTH").arg(user).arg(password),
        Command::keyless("CLIENT").arg("ROLE"),
    ];
    let route = (Caller::default(), Lane::Logins);
    let replies = any_node::ask(cluster, origin, route, &check, any_node::Cost::Small);
    let replies = unless_error(replies.await?)?;
    let name = frames::replies(&replies).nth(1).and_then(frames::string);
    name.map(<[u8]>::to_vec).ok_or_else(unexpected)
}

impl Identity {
    pub fn new(cluster: &Cluster, client: &Rc<Client>) -> Identity {
        client.name.take();
        client.resp3.take();
        client.user.replace("default".into());
        Identity {
            caller: Caller::default(),
            role: (!cluster.has_users()).then_some(Role::Admin),
            account: None,
            tracker: None,
            client: client.clone(),
        }
    }

    pub async fn auth(
        &mut self,
        proxy: &Proxy,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        match args[1..] {
            [_] if !proxy.cluster.has_users() => return Err(mistake(NO_PASSWORD)),
            [password] => self.log_in(proxy, origin, b"default", password).await?,
            [user, password] => self.log_in(proxy, origin, user, password).await?,
            _ => return Err(mistake(SYNTAX)),
        }
        Ok(OK.to_vec())
    }

    pub async fn hello(
        &mut self,
        proxy: &Proxy,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        let (resp3, options) = hello::parse(args, self.caller.resp3).map_err(mistake)?;
        let wishes = hello::wishes(options).map_err(mistake)?;
        if let Some((user, password)) = wishes.login {
            self.log_in(proxy, origin, user, password).await?;
        }
        self.role.ok_or_else(|| mistake(NOT_AUTHENTICATED))?;
        wishes
            .name
            .map(|name| self.client.name.replace(name.to_vec()));
        self.caller.resp3 = resp3;
        self.client.resp3.set(resp3);
        Ok(replies::build(resp3, |it| {
            hello::answer(self.client.id, "standalone", it)
        }))
    }

    /// Whether a command may go on without [`Self::vet`].
    #[inline]
    pub fn passes(&self, cluster: &Cluster, entry: &Entry, args: Args) -> bool {
        self.account
            .iter()
            .all(|it| it.passes(cluster, entry, args))
    }

    /// Checks a command against the user's rules. A client whose login no longer holds is closed, as at a node.
    pub async fn vet(
        &self,
        cluster: &Cluster,
        arrived: Instant,
        command: (&Entry, Args<'_>),
        is_queued: bool,
    ) -> Result<(), Error> {
        let Some(account) = &self.account else {
            return Ok(());
        };
        let origin = Origin {
            caller: self.caller,
            arrived,
            client: None,
        };
        let verdict = account.vet(cluster, origin, command, is_queued).await;
        if verdict.is_err() && account.is_shut_out() {
            self.client.ending.set();
        }
        verdict
    }

    /// `LIST` and `KILL` are about this proxy's own clients.
    pub async fn client(
        &mut self,
        proxy: &Proxy,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        const FORMS: [&str; 13] = [
            "ID",
            "GETNAME",
            "SETNAME name",
            "SETINFO attribute value",
            "REPLY ON|OFF|SKIP",
            "TRACKING ON|OFF [option ...]",
            "CACHING YES|NO",
            "GETREDIR",
            "TRACKINGINFO",
            "INFO",
            "LIST [filter ...]",
            "KILL filter [filter ...]",
            "UNBLOCK id [TIMEOUT | ERROR]",
        ];
        let resp3 = self.caller.resp3;
        let (own, text) = (self.client.id, |lines: &str| {
            replies::build(resp3, |reply| reply.text(lines))
        });
        let chosen = |words: Args, kills| Filter::parse(words, own, kills).map_err(mistake);
        // A client that closes itself gets its reply first.
        let close = move |it: &Client| match it.id == own {
            true => it.ending.set(),
            false => it.kill(),
        };
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("id", []) => Ok(replies::integer(self.client.id as i64)),
            (name, _) if scatterback_spec::tracking::is_subcommand(name) => {
                tracking::subcommand(proxy, (&mut self.tracker, own), self.caller, args).await
            }
            ("getname", []) => {
                let name = self.client.name.borrow();
                Ok(replies::build(resp3, |reply| {
                    reply.optional(Some(&name[..]).filter(|it| !it.is_empty()))
                }))
            }
            ("setname", [name]) => {
                self.client
                    .name
                    .replace(hello::checked_name(name).map_err(mistake)?.to_vec());
                Ok(OK.to_vec())
            }
            ("setinfo", [attribute, value]) => {
                let library = &mut self.client.library.borrow_mut();
                set_info(library, attribute, value).map_err(mistake)?;
                Ok(OK.to_vec())
            }
            ("no-evict" | "no-touch", [_]) | ("capa", [_, ..]) => Ok(OK.to_vec()),
            // The proxy hides every failover, so there is never any news.
            (_, [_, ..]) if args[1].eq_ignore_ascii_case(b"maint_notifications") => Ok(OK.to_vec()),
            ("help", []) => Ok(replies::array(&FORMS.map(|it| format!("+CLIENT {it}\r\n")))),
            ("info", []) => Ok(text(&describe(&self.client))),
            ("list" | "kill" | "unblock", _)
                if !self.is_admin_now(&proxy.cluster, origin).await? =>
            {
                Err(mistake(
                    "NOPERM only an admin may see or close other connections",
                ))
            }
            ("list", filters) => {
                let lines = with_each(proxy, chosen(filters, false)?, describe).await;
                Ok(text(&lines.concat()))
            }
            ("kill", [addr]) => {
                // All clients of a Unix socket have the same address.
                let ids = with_each(proxy, chosen(&[b"addr", addr], false)?, |it| it.id).await;
                let last = ids.last().ok_or_else(|| mistake("ERR No such client"))?;
                let last = chosen(&[b"id", last.to_string().as_bytes()], false)?;
                with_each(proxy, last, close).await;
                Ok(OK.to_vec())
            }
            ("kill", filters @ [_, _, ..]) => {
                let closed = with_each(proxy, chosen(filters, true)?, close).await;
                Ok(replies::integer(closed.len() as i64))
            }
            ("unblock", [id, reason @ ..]) => {
                let with_error = unblocks_with_error(reason).map_err(mistake)?;
                if parse_integer(id).ok_or_else(|| mistake(NOT_AN_INTEGER))? <= 0 {
                    return Ok(replies::integer(0));
                }
                let unblock = move |it: &Client| it.unblocking.order(with_error);
                let found = with_each(proxy, chosen(&[b"id", id], false)?, unblock).await;
                Ok(replies::integer(found.contains(&true).into()))
            }
            _ => Err(mistake(format!(
                "ERR unknown subcommand or wrong number of arguments for CLIENT '{}'",
                excerpt(args[1])
            ))),
        }
    }

    /// The user may have been removed, or given another role or password, since it logged in. A
    /// node has then closed its links.
    async fn is_admin_now(&self, cluster: &Cluster, origin: Origin) -> Result<bool, Error> {
        // A node has just allowed it, if the user has rules.
        if self.account.as_ref().is_none_or(|it| it.has_rules()) {
            return Ok(self.role == Some(Role::Admin));
        }
        let reply = any_node::question(cluster, origin, Command::keyless("CLIENT").arg("ROLE"));
        Ok(frames::string(&reply.await?) == Some(Role::Admin.name().as_bytes()))
    }

    /// The proxy has no passwords of its own to compare with. A node checks this one, and the
    /// client's requests then go on links that have logged in with it. A failure changes nothing.
    async fn log_in(
        &mut self,
        proxy: &Proxy,
        origin: Origin,
        user: &[u8],
        password: &[u8],
    ) -> Result<(), Error> {
        let cluster = &*proxy.cluster;
        let guesser = Guesser {
            ip: self.client.addr.parse().ok().map(|it: SocketAddr| it.ip()),
            is_logged_in: self.role.is_some(),
        };
        let by = self.client.user.borrow().clone();
        let attempt = guesser.is_logged_in.then_some(Attempt {
            from: guesser,
            by: by.as_bytes(),
            name: user,
            password,
        });
        let guesses = || lock(&cluster.common.guesses);
        if attempt.is_some_and(|it| !guesses().allow(it, cluster.time())) {
            return Err(mistake(format!("ERR {NOT_CHECKED}")));
        }
        self.client.guest.is_logging_in.store(true, Relaxed);
        let role = check_login(cluster, origin, user, password).await;
        self.client.guest.is_logging_in.store(false, Relaxed);
        match (&role, attempt) {
            (Err(why), _) if why.to_string().contains("WRONGPASS") => {
                guesses().note(guesser, user, &[], cluster.time())
            }
            (Ok(_), Some(attempt)) => guesses().note_right(attempt),
            _ => {}
        }
        let word = role?;
        let takes_any = word == ANY_PASSWORD.as_bytes();
        let is_stored = takes_any || word == STORED.as_bytes();
        let role = (Role::ALL.into_iter()).find(|it| it.name().as_bytes() == word);
        let role = role
            .or(is_stored.then_some(Role::Admin))
            .ok_or_else(unexpected)?;
        // Otherwise a client could fill the memory with passwords.
        let password = if takes_any {
            Vec::new()
        } else {
            password.to_vec()
        };
        let user = String::from_utf8_lossy(user).into_owned();
        let is_anonymous = user == DEFAULT_USER && !cluster.has_users();
        let account = (!is_anonymous).then(|| {
            cluster.accounts.register(Login {
                user: user.clone(),
                password,
            })
        });
        // Its role alone would allow it everything.
        if let Some(account) = account.as_ref().filter(|it| is_stored && !it.has_rules()) {
            account.renew(cluster, origin).await?;
        }
        self.role = Some(role);
        self.client.welcome();
        self.client.user.replace(user);
        self.caller.is_read_only = role == Role::ReadOnly;
        self.caller.user = account.as_ref().map(|it| it.id);
        self.account = account;
        tracking::follow_login(proxy, &mut self.tracker, self.caller.user).await;
        Ok(())
    }
}

/// Does something with each client that passes the filters, on its own thread. The results are in the order of the ids.
async fn with_each<T: Send + 'static>(
    proxy: &Proxy,
    filter: Filter,
    act: impl Fn(&Client) -> T + Clone + Send + 'static,
) -> Vec<T> {
    let at_each_thread = move |proxy: &Proxy| {
        let mut clients = proxy.clients.all();
        clients.retain(|it| !it.killed.is_set() && with_card(it, |card| filter.selects(card)));
        Vec::from_iter(clients.iter().map(|it| (it.id, act(it))))
    };
    let all = proxy.common.mail.ask_all(at_each_thread).await;
    Vec::from_iter(BTreeMap::from_iter(all.into_iter().flatten()).into_values())
}

fn describe(client: &Client) -> String {
    let commands = client.commands.get();
    with_card(client, |card| format!("{card} tot-cmds={commands}\n"))
}

fn with_card<T>(client: &Client, use_it: impl FnOnce(&Card) -> T) -> T {
    let (command, last_at) = client.last_command.get().unzip();
    let [library, version] = &*client.library.borrow();
    use_it(&Card {
        id: client.id,
        addr: Some(&client.addr),
        name: &client.name.borrow(),
        user: client.user.borrow().as_bytes(),
        age_s: client.connected_at.elapsed().as_secs(),
        idle_s: last_at.unwrap_or(client.connected_at).elapsed().as_secs(),
        is_waiting: client.unblocking.is_blocked(),
        resp3: client.resp3.get(),
        subscriptions: client.subscriptions.get(),
        queued: client.queued.get(),
        bytes: [0, 0, client.bytes()],
        command: command.map(|it| it.name()),
        library: [library, version],
        ..Card::default()
    })
}

/// What `CLIENT REPLY` asks for with this word.
pub fn wanted(mode: &[u8]) -> Result<Wanted, Error> {
    match Keyword::new(mode).as_str() {
        "on" => Ok(Wanted::All),
        "off" => Ok(Wanted::None),
        "skip" => Ok(Wanted::AfterSkipping(2)),
        _ => Err(mistake(SYNTAX)),
    }
}

fn excerpt(word: &[u8]) -> impl std::fmt::Display {
    word[..word.len().min(128)].escape_ascii()
}
