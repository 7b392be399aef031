//! Commands about a client's connection, which the proxy answers itself.

use crate::clients::Client;
use crate::cluster::{Caller, Cluster, Lane};
use crate::machine::Routes;
use crate::replies::{self, OK, mistake, unexpected, unless_error};
use crate::request::Origin;
use crate::{Proxy, any_node, lock};
use scatterback_client::{Command, Error, Login};
use scatterback_resp::errors::SYNTAX;
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::guesses::{Attempt, Guesser, NOT_CHECKED};
use scatterback_spec::hello::{self, Wish};
use scatterback_spec::{NOT_AUTHENTICATED, Role};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

/// Who a client is, and how it wants to be answered.
pub struct Identity {
    pub caller: Caller,
    /// None until it has authenticated.
    pub role: Option<Role>,
    client: Rc<Client>,
}

/// Has a node check a password.
pub async fn role_of(
    cluster: &Cluster,
    origin: Origin,
    user: &[u8],
    password: &[u8],
) -> Result<Role, Error> {
    let check = [
        Command::keyless("AUTH").arg(user).arg(password),
        Command::keyless("CLIENT").arg("ROLE"),
    ];
    let route = (Caller::default(), Lane::Logins);
    let replies = any_node::ask(cluster, origin, route, &check, any_node::Cost::Small);
    let replies = unless_error(replies.await?)?;
    let name = frames::replies(&replies).nth(1).and_then(frames::string);
    (Role::ALL.into_iter())
        .find(|role| Some(role.name().as_bytes()) == name)
        .ok_or_else(unexpected)
}

impl Identity {
    pub fn new(cluster: &Cluster, client: &Rc<Client>) -> Identity {
        client.name.take();
        client.user.replace("default".into());
        Identity {
            caller: Caller::default(),
            role: (!cluster.has_users()).then_some(Role::Admin),
            client: client.clone(),
        }
    }

    pub async fn auth(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        match args[1..] {
            [password] => self.log_in(cluster, origin, b"default", password).await?,
            [user, password] => self.log_in(cluster, origin, user, password).await?,
            _ => return Err(mistake(SYNTAX)),
        }
        Ok(OK.to_vec())
    }

    pub async fn hello(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        let (resp3, mut options) = hello::parse(args, self.caller.resp3).map_err(mistake)?;
        let mut new_name = None;
        while let Some(wish) = hello::next_wish(&mut options).map_err(mistake)? {
            match wish {
                Wish::Name(name) => new_name = Some(name),
                Wish::Login(user, password) => self.log_in(cluster, origin, user, password).await?,
            }
        }
        self.role.ok_or_else(|| mistake(NOT_AUTHENTICATED))?;
        new_name.map(|name| self.client.name.replace(name.to_vec()));
        self.caller.resp3 = resp3;
        Ok(replies::build(resp3, |it| {
            hello::answer(self.client.id, "standalone", it)
        }))
    }

    /// `LIST` and `KILL` are about this proxy's own clients.
    pub async fn client(
        &self,
        proxy: &Proxy,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        const FORMS: [&str; 8] = [
            "ID",
            "GETNAME",
            "SETNAME name",
            "SETINFO attribute value",
            "REPLY ON|OFF|SKIP",
            "INFO",
            "LIST [filter ...]",
            "KILL filter [filter ...]",
        ];
        let resp3 = self.caller.resp3;
        let (own, text) = (self.client.id, |lines: &str| {
            replies::build(resp3, |reply| reply.text(lines))
        });
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("id", []) => Ok(replies::integer(self.client.id as i64)),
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
            ("setinfo", [_, _]) | ("no-evict" | "no-touch", [_]) => Ok(OK.to_vec()),
            ("help", []) => Ok(replies::array(&FORMS.map(|it| format!("+CLIENT {it}\r\n")))),
            ("info", []) => Ok(text(&describe(&self.client))),
            ("list" | "kill", _) if !self.is_admin_now(&proxy.cluster, origin).await? => Err(
                mistake("NOPERM only an admin may see or close other connections"),
            ),
            ("list", filters) => Ok(text(&with_each(proxy, filters, describe).await?.concat())),
            ("kill", [addr]) => {
                // All clients of a Unix socket have the same address.
                let ids = with_each(proxy, &[b"addr", addr], |it| it.id).await?;
                let last = ids.last().ok_or_else(|| mistake("ERR No such client"))?;
                // A client that closes itself gets its reply first.
                let close = move |it: &Client| match it.id == own {
                    true => it.ending.set(),
                    false => it.kill(),
                };
                with_each(proxy, &[b"id", last.to_string().as_bytes()], close).await?;
                Ok(OK.to_vec())
            }
            ("kill", filters @ [_, _, ..]) => {
                let kill = move |it: &Client| (it.id != own).then(|| it.kill());
                let killed = with_each(proxy, filters, kill).await?.into_iter().flatten();
                Ok(replies::integer(killed.count() as i64))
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
        if self.caller.user.is_none() {
            return Ok(self.role == Some(Role::Admin));
        }
        let reply = any_node::question(cluster, origin, Command::keyless("CLIENT").arg("ROLE"));
        Ok(frames::string(&reply.await?) == Some(Role::Admin.name().as_bytes()))
    }

    /// The proxy has no passwords of its own to compare with. A node checks this one, and the
    /// client's requests then go on links that have logged in with it. A failure changes nothing.
    async fn log_in(
        &mut self,
        cluster: &Cluster,
        origin: Origin,
        user: &[u8],
        password: &[u8],
    ) -> Result<(), Error> {
        let guesser = Guesser {
            ip: self.client.ip(),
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
        let role = role_of(cluster, origin, user, password).await;
        self.client.guest.is_logging_in.store(false, Relaxed);
        match (&role, attempt) {
            (Err(why), _) if why.to_string().contains("WRONGPASS") => {
                guesses().note(guesser, user, &[], cluster.time())
            }
            (Ok(_), Some(attempt)) => guesses().note_right(attempt),
            _ => {}
        }
        self.role = Some(role?);
        self.client.welcome();
        let (user, password) = (
            String::from_utf8_lossy(user).into_owned(),
            password.to_vec(),
        );
        self.client.user.replace(user.clone());
        self.caller.is_read_only = self.role == Some(Role::ReadOnly);
        self.caller.user = Some(cluster.register(Login { user, password }));
        Ok(())
    }
}

/// Does something with each client that passes the filters, on its own thread. The results are in the order of the ids.
async fn with_each<T: Send + 'static>(
    proxy: &Proxy,
    filters: Args<'_>,
    act: impl Fn(&Client) -> T + Clone + Send + 'static,
) -> Result<Vec<T>, Error> {
    let (pairs, []) = filters.as_chunks() else {
        return Err(mistake(SYNTAX));
    };
    let mut wanted = Vec::new();
    for [filter, value] in pairs {
        let field: fn(&Client) -> String = match Keyword::new(filter).as_str() {
            "id" => |client| client.id.to_string(),
            "addr" => |client| client.addr.clone(),
            "user" => |client| client.user.borrow().clone(),
            _ => {
                return Err(mistake(
                    "ERR the proxy knows only the filters ID, ADDR and USER",
                ));
            }
        };
        wanted.push((field, value.to_vec()));
    }
    let at_each_thread = move |proxy: &Proxy| {
        let mut clients = proxy.clients.all();
        clients.retain(|client| {
            let passes =
                |(field, value): &(fn(&Client) -> String, _)| field(client).into_bytes() == *value;
            !client.killed.is_set() && wanted.iter().all(passes)
        });
        Vec::from_iter(clients.iter().map(|it| (it.id, act(it))))
    };
    let all = proxy.common.mail.ask_all(at_each_thread).await;
    let by_id = BTreeMap::from_iter(all.into_iter().flatten());
    Ok(Vec::from_iter(by_id.into_values()))
}

fn describe(client: &Client) -> String {
    let (command, last_at) = client.last_command.get().unzip();
    let command = command.map(|it| it.name());
    format!(
        "id={} addr={} name={} age={} idle={} db=0 tot-mem={} tot-cmds={} cmd={} user={}\n",
        client.id,
        client.addr,
        String::from_utf8_lossy(&client.name.borrow()),
        client.connected_at.elapsed().as_secs(),
        last_at.unwrap_or(client.connected_at).elapsed().as_secs(),
        client.bytes(),
        client.commands.get(),
        command.as_ref().map_or("NULL", Keyword::as_str),
        client.user.borrow(),
    )
}

fn excerpt(word: &[u8]) -> impl std::fmt::Display {
    word[..word.len().min(128)].escape_ascii()
}
