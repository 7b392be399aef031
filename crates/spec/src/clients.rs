//! How `CLIENT LIST` and `CLIENT KILL` choose connections and show them, at a node and at a proxy.

use scatterback_resp::errors::{Mistake, SYNTAX, excerpt};
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::collections::BTreeSet;
use std::fmt;

/// A connection must meet all that is given.
#[derive(Clone, Default)]
pub struct Filter {
    pub ids: Option<BTreeSet<u64>>,
    user: Option<Vec<u8>>,
    addr: Option<Vec<u8>>,
    name: Option<Vec<u8>>,
    kind: Option<Kind>,
    age_s_min: u64,
    skipped_id: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Normal,
    Subscriber,
    /// There are none of these.
    Replication,
}

/// What is shown of one connection.
#[derive(Default)]
pub struct Card<'a> {
    pub id: u64,
    pub addr: Option<&'a dyn fmt::Display>,
    pub own_addr: Option<&'a dyn fmt::Display>,
    pub fd: usize,
    pub name: &'a [u8],
    pub user: &'a [u8],
    pub age_s: u64,
    pub idle_s: u64,
    pub is_waiting: bool,
    pub resp3: bool,
    /// Channels, patterns and sharded channels.
    pub subscriptions: [usize; 3],
    /// How many commands its open transaction has.
    pub queued: Option<usize>,
    /// The memory of its input, of its output, and of all of it.
    pub bytes: [usize; 3],
    pub command: Option<Keyword>,
    /// The name and the version of its library.
    pub library: [&'a [u8]; 2],
}

impl Filter {
    /// `asker` is the id of the connection that asks. Unless `SKIPME` says otherwise, it is left out if it `kills`.
    pub fn parse(mut words: Args, asker: u64, kills: bool) -> Result<Filter, Mistake> {
        let mut it = Filter {
            skipped_id: kills.then_some(asker),
            ..Filter::default()
        };
        while let [filter, value, rest @ ..] = words {
            let positive =
                |text: &[u8]| parse_integer(text).filter(|&it| it > 0).map(|it| it as u64);
            words = rest;
            match (Keyword::new(filter).as_str(), Keyword::new(value).as_str()) {
                ("id", _) => {
                    let first = positive(value).ok_or("ERR client-id should be greater than 0")?;
                    let more: Vec<_> = rest.iter().map_while(|id| positive(id)).collect();
                    words = &rest[more.len()..];
                    it.ids = Some(more.into_iter().chain([first]).collect());
                }
                ("addr", _) => it.addr = Some(value.to_vec()),
                ("name", _) => it.name = Some(value.to_vec()),
                ("user", _) => it.user = Some(value.to_vec()),
                ("maxage", _) => {
                    it.age_s_min = positive(value).ok_or("ERR maxage should be greater than 0")?
                }
                ("type", "normal") => it.kind = Some(Kind::Normal),
                ("type", "pubsub") => it.kind = Some(Kind::Subscriber),
                ("type", "master" | "primary" | "replica" | "slave") => {
                    it.kind = Some(Kind::Replication)
                }
                ("type", _) => {
                    return Err(format!("ERR Unknown client type '{}'", excerpt(value)).into());
                }
                ("skipme", answer @ ("yes" | "no")) => {
                    it.skipped_id = (answer == "yes").then_some(asker)
                }
                _ => return Err(SYNTAX.into()),
            }
        }
        words.is_empty().then_some(it).ok_or(SYNTAX.into())
    }

    pub fn selects(&self, card: &Card) -> bool {
        let kind = match card.subscriptions {
            [0, 0, 0] => Kind::Normal,
            _ => Kind::Subscriber,
        };
        self.ids.as_ref().is_none_or(|it| it.contains(&card.id))
            && (self.addr.as_ref()).is_none_or(|it| it == address(card.addr).as_bytes())
            && self.name.as_ref().is_none_or(|it| it == card.name)
            && self.user.as_ref().is_none_or(|it| it == card.user)
            && self.kind.is_none_or(|it| it == kind)
            && card.age_s >= self.age_s_min
            && self.skipped_id != Some(card.id)
    }
}

/// A line without its end. It has Redis's fields in their order, since some clients parse it by position. Those that
/// mean nothing here are 0.
impl fmt::Display for Card<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (id, fd, age, idle) = (self.id, self.fd, self.age_s, self.idle_s);
        let [addr, laddr] = [self.addr, self.own_addr].map(address);
        let [name, user] = [self.name, self.user].map(String::from_utf8_lossy);
        let [library, version] = self.library.map(String::from_utf8_lossy);
        let ([sub, psub, ssub], [qbuf, omem, total]) = (self.subscriptions, self.bytes);
        let flags = match self.queued {
            Some(_) => 'x',
            None if self.subscriptions != [0; 3] => 'P',
            None if self.is_waiting => 'b',
            None => 'N',
        };
        let (multi, resp) = (
            self.queued.map_or(-1, |it| it as i64),
            2 + u8::from(self.resp3),
        );
        let cmd = self.command.as_ref().map_or("NULL", Keyword::as_str);
        write!(
            f,
            "id={id} addr={addr} laddr={laddr} fd={fd} name={name} age={age} idle={idle} flags={flags} \
             db=0 sub={sub} psub={psub} ssub={ssub} multi={multi} qbuf={qbuf} qbuf-free=0 argv-mem=0 \
             multi-mem=0 rbs=0 rbp=0 obl=0 oll=0 omem={omem} tot-mem={total} events=r cmd={cmd} \
             user={user} redir=-1 resp={resp} lib-name={library} lib-ver={version}"
        )
    }
}

fn address(addr: Option<&dyn fmt::Display>) -> String {
    addr.map_or("?:0".to_owned(), |addr| addr.to_string())
}

/// Takes the attribute and the value of `CLIENT SETINFO`.
pub fn set_info(
    library: &mut [Box<[u8]>; 2],
    attribute: &[u8],
    value: &[u8],
) -> Result<(), Mistake> {
    let shown = excerpt(attribute);
    let place = match Keyword::new(attribute).as_str() {
        "lib-name" => &mut library[0],
        "lib-ver" => &mut library[1],
        _ => return Err(format!("ERR Unrecognized option '{shown}'").into()),
    };
    let why = |_| format!("ERR {shown} cannot contain spaces, newlines or special characters.");
    *place = crate::hello::checked_name(value).map_err(why)?.into();
    Ok(())
}

/// Whether the reason of `CLIENT UNBLOCK`, which may be left out, asks for an error.
pub fn unblocks_with_error(reason: Args) -> Result<bool, Mistake> {
    match reason {
        [] => Ok(false),
        [it] if it.eq_ignore_ascii_case(b"timeout") => Ok(false),
        [it] if it.eq_ignore_ascii_case(b"error") => Ok(true),
        _ => Err("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR".into()),
    }
}
