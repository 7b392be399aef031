//! What a tracker has asked for, and the messages that it gets.

use crate::User;
use crate::arguments::{Args, Keyword, excerpt, integer};
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::reply::Reply;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

const PREFIXES_MAX: usize = 16 << 10;

#[derive(Clone, Default)]
pub struct Mode {
    /// The id of the connection that gets its messages, if that is another.
    pub redirect: Option<u64>,
    pub is_redirect_broken: bool,
    /// With `BCAST`, it hears of all keys that begin with one of these, whatever it has read.
    pub prefixes: BTreeSet<Bytes>,
    /// It does not hear of its own writes.
    pub is_noloop: bool,
    /// True with `OPTIN`, and false with `OPTOUT`.
    opts_in: Option<bool>,
    /// `CLIENT CACHING` has made an exception for the next command or transaction.
    has_exception: bool,
    /// The number of the last request to which that has applied.
    excepted: Option<u64>,
}

/// The connection that gets a tracker's messages.
#[derive(Clone, Copy)]
pub struct Receiver {
    pub is_own: bool,
    pub is_subscribed: bool,
}

impl Mode {
    /// The mode after `CLIENT TRACKING ON` with these options.
    pub(super) fn parse(
        old: Option<&Mode>,
        mut options: Args,
        has_client: impl Fn(u64) -> bool,
    ) -> Outcome<Mode> {
        let (mut mode, mut prefixes) = (Mode::default(), Vec::new());
        let [mut is_bcast, mut opts_in, mut opts_out] = [false; 3];
        while let Some(option) = options.split_off_first() {
            let mut value = || options.split_off_first().copied().ok_or(SYNTAX);
            match Keyword::new(option).as_str() {
                "redirect" if mode.redirect.is_some() => {
                    return Err(error(
                        "ERR A client can only redirect to a single other client",
                    ));
                }
                "redirect" => {
                    let id = u64::try_from(integer(value()?)?)
                        .ok()
                        .filter(|&it| has_client(it));
                    let absent = error("ERR The client ID you want redirect to does not exist");
                    mode.redirect = Some(id.ok_or(absent)?);
                }
                "prefix" => prefixes.push(value()?),
                "bcast" => is_bcast = true,
                "optin" => opts_in = true,
                "optout" => opts_out = true,
                "noloop" => mode.is_noloop = true,
                _ => return Err(SYNTAX),
            }
        }
        mode.opts_in = (opts_in || opts_out).then_some(opts_in);
        mode.prefixes = old.map(|it| it.prefixes.clone()).unwrap_or_default();
        let mistake = match old {
            _ if !is_bcast && !prefixes.is_empty() => {
                "PREFIX option requires BCAST mode to be enabled"
            }
            Some(old) if old.is_bcast() != is_bcast => {
                "You can't switch BCAST mode on/off before disabling tracking for this client"
            }
            _ if is_bcast && mode.opts_in.is_some() => {
                "OPTIN and OPTOUT are not compatible with BCAST"
            }
            _ if opts_in && opts_out => "You can't specify both OPTIN mode and OPTOUT mode",
            Some(old) if old.opts_in.is_some_and(|it| mode.opts_in == Some(!it)) => {
                "You can't switch OPTIN/OPTOUT mode before disabling tracking for this client"
            }
            _ if mode.prefixes.len() + prefixes.len() > PREFIXES_MAX => {
                "a connection may track 16384 prefixes"
            }
            _ if is_bcast && prefixes.is_empty() => {
                mode.prefixes.insert(Bytes::new());
                return Ok(mode);
            }
            _ => {
                return prefixes
                    .into_iter()
                    .try_fold(mode, |it, new| it.with_prefix(new, old));
            }
        };
        Err(error_from(format!("ERR {mistake}")))
    }

    fn with_prefix(mut self, new: &[u8], old: Option<&Mode>) -> Outcome<Mode> {
        let before = self
            .prefixes
            .range::<[u8], _>((Unbounded, Included(new)))
            .next_back();
        let after = self
            .prefixes
            .range::<[u8], _>((Included(new), Unbounded))
            .next();
        let shorter = before.filter(|it| new.starts_with(it));
        if let Some(other) = shorter.or(after.filter(|it| it.starts_with(new))) {
            let [one, other] = match old.is_some_and(|it| it.prefixes.contains(other)) {
                true => [new, other].map(excerpt),
                false => [other, new].map(excerpt),
            };
            return Err(error_from(format!(
                "ERR Prefix '{one}' overlaps with '{other}', which one client's prefixes must not"
            )));
        }
        self.prefixes.insert(Bytes::copy_from_slice(new));
        Ok(self)
    }

    /// `CLIENT CACHING`.
    pub(super) fn except_next(mode: Option<&mut Mode>, answer: &[u8]) -> Outcome {
        let mode = mode.ok_or(error("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled"))?;
        match (Keyword::new(answer).as_str(), mode.opts_in) {
            ("yes", Some(true)) | ("no", Some(false)) => mode.has_exception = true,
            ("yes", _) => {
                return Err(error(
                    "ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.",
                ));
            }
            ("no", _) => {
                return Err(error(
                    "ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.",
                ));
            }
            _ => return Err(SYNTAX),
        }
        Ok(())
    }

    /// `CLIENT TRACKINGINFO`.
    pub(super) fn describe(mode: Option<&Mode>, reply: &mut Reply) {
        let off = Mode::default();
        let it = mode.unwrap_or(&off);
        let flags = [
            ("off", mode.is_none()),
            ("on", mode.is_some()),
            ("bcast", it.is_bcast()),
            ("optin", it.opts_in == Some(true)),
            ("caching-yes", it.opts_in == Some(true) && it.has_exception),
            ("optout", it.opts_in == Some(false)),
            ("caching-no", it.opts_in == Some(false) && it.has_exception),
            ("noloop", it.is_noloop),
            ("broken_redirect", it.is_redirect_broken),
        ];
        let flags = flags.iter().filter(|it| it.1);
        reply.map(3);
        reply.field("flags").set(flags.clone().count());
        flags.for_each(|it| reply.bulk(it.0));
        reply.field("redirect").integer(Mode::redirection(mode));
        reply.field("prefixes").bulks(&Vec::from_iter(&it.prefixes));
    }

    /// What `CLIENT GETREDIR` answers.
    pub fn redirection(mode: Option<&Mode>) -> i64 {
        mode.map_or(-1, |it| it.redirect.unwrap_or(0) as i64)
    }

    /// To be called before each of the connection's requests, once or several times.
    pub fn begin_request(&mut self, number: u64, name: &[u8], is_in_transaction: bool) {
        if self
            .excepted
            .take_if(|it| *it != number && !is_in_transaction)
            .is_some()
        {
            self.has_exception = false;
        }
        if self.has_exception && !name.eq_ignore_ascii_case(b"client") {
            self.excepted = Some(number);
        }
    }

    pub fn is_bcast(&self) -> bool {
        !self.prefixes.is_empty()
    }

    /// Whether the keys that the present request reads are to be remembered.
    pub fn tracks_reads(&self) -> bool {
        !self.is_bcast() && self.opts_in.is_none_or(|it| it == self.has_exception)
    }

    /// The connection that should get a message has gone. `reply` is for the tracker's own.
    pub fn report_broken_redirect(&mut self, reply: &mut Reply) {
        self.is_redirect_broken = true;
        if reply.resp3 {
            reply.push(2);
            reply.bulk("tracking-redir-broken");
            reply.integer(self.redirect.unwrap_or(0));
        }
    }
}

impl Receiver {
    /// Calls back these keys, or all. In RESP2, only a subscriber can tell a message from a reply.
    /// Keys that the tracker has not named itself are shown only as far as its `user` may know of them.
    pub fn invalidate(self, keys: Option<&[Bytes]>, user: Option<&User>, reply: &mut Reply) {
        let listed = keys
            .zip(user)
            .map(|(keys, user)| keys.iter().filter(|it| user.may_list(it)));
        let listed = listed.map(|it| Vec::from_iter(it.cloned()));
        let keys = listed.as_deref().or(keys);
        if keys.is_some_and(<[_]>::is_empty) {
            return;
        } else if reply.resp3 {
            reply.push(2);
            reply.bulk("invalidate");
        } else if self.is_subscribed && !self.is_own {
            reply.push(3);
            reply.bulk("message");
            reply.bulk("__redis__:invalidate");
        } else {
            return;
        }
        write_keys(keys, reply);
    }
}

pub(super) fn write_keys(keys: Option<&[Bytes]>, reply: &mut Reply) {
    let Some(keys) = keys else {
        return reply.null();
    };
    reply.array(keys.len());
    keys.iter().for_each(|it| reply.unlimited_bulk(it));
}
