//! The settings that `CONFIG SET` changes for the whole cluster. The store keeps them, among the definitions.

use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::events::Classes;
use scatterback_protocol::feed;
use scatterback_resp::words::Args;

pub struct Setting {
    /// In lower case.
    pub name: &'static str,
    pub default: &'static str,
    /// Checks a client's value, and returns it as it is stored and shown.
    pub canonical: fn(&str) -> Result<String, &'static str>,
}

pub const ACLLOG_MAX_LEN: Setting = Setting {
    name: "acllog-max-len",
    default: "128",
    canonical: |text| match text.parse::<u32>() {
        Ok(count @ ..=1024) => Ok(count.to_string()),
        _ => Err("argument must be between 0 and 1024 inclusive"),
    },
};

/// See [`feed::SWITCH`].
pub const FEED: Setting = Setting {
    name: feed::SWITCH,
    default: "no",
    canonical: |text| match text.to_ascii_lowercase() {
        word if word == "yes" || word == "no" => Ok(word),
        _ => Err("argument must be 'yes' or 'no'"),
    },
};

pub const FEED_MEMORY_PERCENT: Setting = Setting {
    name: feed::MEMORY_PERCENT,
    default: feed::MEMORY_PERCENT_DEFAULT,
    canonical: |text| match text.parse::<u8>() {
        Ok(percent @ 1..=25) => Ok(percent.to_string()),
        _ => Err("argument must be a percentage of each node's memory, from 1 to 25"),
    },
};

/// Events are off unless an application asks for them, since they cost each write (journal/notifications.md).
pub const NOTIFY_KEYSPACE_EVENTS: Setting = Setting {
    name: "notify-keyspace-events",
    default: "",
    canonical: |text| Classes::parse(text).map(|it| it.to_string()),
};

#[rustfmt::skip]
pub const SETTINGS: &[Setting] = &[
    FEED,
    FEED_MEMORY_PERCENT,
    ACLLOG_MAX_LEN,
    NOTIFY_KEYSPACE_EVENTS,
];

/// A proxy puts `ATREVISION n` and `ID n` behind the name of a command that changes the definitions. Returns those two
/// numbers, and the arguments that follow.
pub fn split_terms(args: Args<'_>) -> ([Option<&[u8]>; 2], Args<'_>) {
    let mut rest = &args[1..];
    let terms = [&b"atrevision"[..], b"id"].map(|name| match *rest {
        [word, number, _, ..] if word.eq_ignore_ascii_case(name) => {
            rest = &rest[2..];
            Some(number)
        }
        _ => None,
    });
    (terms, rest)
}

impl Setting {
    /// Whatever the case of its name.
    pub fn named(name: &[u8]) -> Option<&'static Setting> {
        (SETTINGS.iter()).find(|it| name.eq_ignore_ascii_case(it.name.as_bytes()))
    }

    pub fn value<'a>(&self, all: &'a Definitions) -> &'a str {
        all.settings
            .get(self.name)
            .map_or(self.default, |it| &it.text)
    }

    /// The revision that gave it its present value, or 0 if it has always had that.
    pub fn since(&self, all: &Definitions) -> u64 {
        all.settings.get(self.name).map_or(0, |it| it.since)
    }
}
