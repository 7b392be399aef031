//! Commands about a client's connection, which the proxy answers itself.

use crate::accounts::{Account, Seat, check_login};
use crate::clients::Client;
use crate::cluster::{Caller, Cluster};
use crate::replies::{self, OK, mistake, stopped};
use crate::request::Origin;
use crate::{Proxy, any_node};
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_commands::arguments::unknown_subcommand;
use scatterback_commands::families::auth::{NO_PASSWORD, client_info};
use scatterback_commands::families::client::checked_name;
use scatterback_commands::families::client::{Action, Inquiry, set_info};
use scatterback_commands::{Command as Entry, Denial, REDIS_VERSION, User};
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;
use tokio::time::timeout_at;

pub const NOT_AUTHENTICATED: &str = "NOAUTH Authentication required.";

/// Who a client is, and how it wants to be answered.
pub struct Identity {
    pub caller: Caller,
    pub is_authenticated: bool,
    account: Rc<Account>,
    _seat: Option<Seat>,
    client: Rc<Client>,
}

impl Identity {
    pub fn new(cluster: &Cluster, client: &Rc<Client>) -> Identity {
        client.name.take();
        client.user.replace("default".into());
        let account = cluster.accounts.get(None);
        let is_authenticated = !cluster.has_users() && account.user().is_open();
        Identity {
            caller: Caller::default(),
            is_authenticated,
            _seat: is_authenticated.then(|| account.seat(client)),
            account,
            client: client.clone(),
        }
    }

    /// It means nothing until the client has authenticated.
    #[inline]
    pub fn user(&self) -> Ref<'_, Arc<User>> {
        self.account.user()
    }

    pub fn account(&self) -> Rc<crate::accounts::Account> {
        Rc::clone(&self.account)
    }

    #[inline]
    pub fn may_write(&self) -> bool {
        self.is_authenticated && self.user().may_write
    }

    /// For a request that has failed its `check`. The user may just have got more permissions, so it is checked again
    /// with a node's rules. That node logs a refusal.
    pub async fn appeal(
        &self,
        (cluster, arrived): (&Cluster, tokio::time::Instant),
        (name, context): (&[u8], &str),
        check: impl Fn(&User) -> Result<(), Denial>,
    ) -> Result<(), Error> {
        let deadline = arrived + SILENCE_MAX;
        let _ = timeout_at(deadline, self.account.renew(cluster)).await;
        let Err(denial) = check(&self.user()) else {
            return Ok(());
        };
        let (error, client) = (mistake(denial.error(&self.user())), &self.client);
        let info = client_info(client.id, client.addr, &client.name.borrow(), name);
        let words = [
            "DENIED",
            denial.reason.name(),
            context,
            &denial.object,
            &info,
        ];
        let report = words.iter().fold(Command::keyless("CLIENT"), Command::arg);
        let origin = Origin {
            caller: self.caller,
            arrived,
            client: None,
        };
        let _ = timeout_at(deadline, any_node::question(cluster, origin, report)).await;
        Err(error)
    }

    pub async fn auth(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        match args[1..] {
            [_] if !cluster.has_users() && cluster.accounts.get(None).user().is_open() => {
                return Err(mistake(NO_PASSWORD));
            }
            [password] => self.log_in(cluster, origin, b"default", password).await?,
            [user, password] => self.log_in(cluster, origin, user, password).await?,
            _ => return Err(mistake("ERR syntax error")),
        }
        Ok(OK.to_vec())
    }

    pub async fn hello(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        let resp3 = match args.get(1).map(|version| parse_integer(version)) {
            None => self.caller.resp3,
            Some(Some(version @ (2 | 3))) => version == 3,
            Some(Some(_)) => return Err(mistake("NOPROTO unsupported protocol version")),
            Some(None) => {
                return Err(mistake(
                    "ERR Protocol version is not an integer or out of range",
                ));
            }
        };
        let (mut options, mut new_name) = (args.get(2..).unwrap_or_default(), None);
        let mut login = None;
        while let [option, rest @ ..] = options {
            match (Keyword::new(option).as_str(), rest) {
                ("setname", [name, rest @ ..]) => (new_name, options) = (Some(name), rest),
                ("auth", [user, password, rest @ ..]) => {
                    (login, options) = (Some((user, password)), rest)
                }
                _ => {
                    return Err(mistake(format!(
                        "ERR Syntax error in HELLO option '{}'",
                        excerpt(option)
                    )));
                }
            }
        }
        match login {
            Some((user, password)) => self.log_in(cluster, origin, user, password).await?,
            None if self.is_authenticated => {}
            None => return Err(mistake(NOT_AUTHENTICATED)),
        }
        new_name.map(|name| self.set_name(name)).transpose()?;
        self.caller.resp3 = resp3;
        Ok(replies::build(resp3, |reply| {
            reply.map(7);
            reply.field("server").bulk("scatterback");
            reply.field("version").bulk(REDIS_VERSION);
            reply.field("proto").integer(2 + u8::from(resp3));
            reply.field("id").integer(self.client.id);
            reply.field("mode").bulk("standalone");
            reply.field("role").bulk("master");
            reply.field("modules").array(0);
        }))
    }

    /// `LIST` and `KILL` are about this proxy's own clients.
    pub async fn client(&self, proxy: &Proxy, args: Args<'_>) -> Result<Vec<u8>, Error> {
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
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("id", []) => Ok(replies::integer(self.client.id as i64)),
            ("getname", []) => {
                let name = self.client.name.borrow();
                Ok(replies::build(resp3, |reply| {
                    reply.optional(Some(&name[..]).filter(|it| !it.is_empty()))
                }))
            }
            ("setname", [name]) => self.set_name(name).map(|()| OK.to_vec()),
            ("setinfo", [attribute, value]) => {
                set_info(&mut self.client.library.borrow_mut(), attribute, value)
                    .map_err(stopped)?;
                Ok(OK.to_vec())
            }
            ("no-evict" | "no-touch", [_]) => Ok(OK.to_vec()),
            ("help", []) => Ok(replies::array(&FORMS.map(|it| format!("+CLIENT {it}\r\n")))),
            ("info", []) => Ok(replies::build(resp3, |reply| {
                self.client.with_card(|it| reply.text(&it.to_string()))
            })),
            _ => match Inquiry::parse(args, self.client.id).map_err(stopped)? {
                Some(inquiry) => {
                    self.confirm_permission(&proxy.cluster, args).await?;
                    Ok(self.answer(proxy, &inquiry).await)
                }
                None => Err(stopped(unknown_subcommand(args))),
            },
        }
    }

    async fn answer(&self, proxy: &Proxy, inquiry: &Inquiry) -> Vec<u8> {
        let (mut count, mut lines) = (0, String::new());
        for client in proxy.clients.all() {
            match inquiry.action {
                _ if client.killed.is_set() || !client.with_card(|it| inquiry.fits(it)) => continue,
                Action::List => lines += &client.with_card(|it| it.to_string()),
                Action::Unblock { .. } if !client.card.borrow().is_waiting => continue,
                Action::Unblock { with_error } => client.unblock(with_error).await,
                _ => self.close(&client),
            }
            count += 1;
        }
        replies::build(self.caller.resp3, |it| inquiry.answer(count, &lines, it))
    }

    /// For a command about other clients that no node sees. The map does not show when a users file has changed.
    pub async fn confirm_permission(&self, cluster: &Cluster, args: Args<'_>) -> Result<(), Error> {
        if self.caller.user.is_some() {
            self.account.renew(cluster).await?;
        }
        let (user, entry) = (self.user(), Entry::find_or_explain(args).map_err(mistake)?);
        user.check(entry, args)
            .map_err(|it| mistake(it.error(&user)))
    }

    /// A failure changes nothing.
    async fn log_in(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        user: &[u8],
        password: &[u8],
    ) -> Result<(), Error> {
        let rules = check_login(cluster, origin, [user, password]).await?;
        self.client.user.replace(rules.0.name.clone());
        self.account = cluster.accounts.register(rules, password);
        self._seat = Some(self.account.seat(&self.client));
        (self.caller.user, self.is_authenticated) = (self.account.id, true);
        Ok(())
    }

    fn set_name(&self, name: &[u8]) -> Result<(), Error> {
        self.client
            .name
            .replace(checked_name(name).map_err(stopped)?);
        Ok(())
    }

    /// A client that closes itself gets its reply first.
    fn close(&self, client: &Client) {
        if client.id == self.client.id {
            client.ending.set();
        } else {
            client.kill();
        }
    }
}

fn excerpt(word: &[u8]) -> impl std::fmt::Display {
    word[..word.len().min(128)].escape_ascii()
}
