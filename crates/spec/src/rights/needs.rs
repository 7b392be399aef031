//! What a user needs in order to run each command. Most of it follows from the command's row in the table, so a new
//! command is guarded without being listed here: unless it is, it needs full access to the keys that it writes.

use crate::settings::split_terms;
use crate::{Command, Keys, Role, Trait};
use scatterback_resp::words::{Args, Keyword};
use std::sync::LazyLock;

/// A category's bit is its position here.
#[rustfmt::skip]
pub const CATEGORIES: [&str; 21] = [
    "keyspace", "read", "write", "set", "sortedset", "list", "hash", "string", "bitmap", "hyperloglog", "geo", "stream",
    "pubsub", "admin", "fast", "slow", "blocking", "dangerous", "connection", "transaction", "scripting",
];

/// Access to a key. With neither bit, either will do.
pub const READ: u8 = 1;
pub const WRITE: u8 = 2;
pub const FULL: u8 = READ | WRITE;

const WITH_SUBCOMMANDS: &str = "acl client cluster command config feed function latency memory module object pubsub quota \
    script slowlog xgroup xinfo";
/// These act on the user's own connection, show the map, or wrap what is checked by itself. Proxies and the Rust client
/// cannot do without them, so no rule can lock those out.
const FREE: &str = "auth hello quit reset across inslots once acl|permit acl|rules client|bell client|blame client|catchup \
    client|claim client|clock client|cluster client|confirm client|fence client|foresee client|no-hold client|ordered \
    client|role client|share client|shared client|track client|vouch client|waiter client|witness cluster|nextmap cluster|slots \
    pubsub|withhold";
/// Besides those of the connection and of transactions. Cluster libraries must get these answered in any fault.
const HARMLESS: &str = "acl|whoami cluster|info cluster|keyslot cluster|myid cluster|nodes cluster|shards \
    punsubscribe role sunsubscribe time unsubscribe";
/// They show or change keys that they do not name.
const ON_ALL_KEYS: &str = "capture feedread flushall flushdb quota|del quota|set scars slowlog|get";

const ADMIN: &str = "client|kill client|list client|unblock config|get slowlog|get slowlog|len";
const DANGEROUS: &str = "flushall flushdb info keys restore restore-asking sort sort_ro";
const ALSO_WRITING: &str = "function|delete function|flush function|load function|restore";
const FAST: &str = "append asking auth bitfield_ro bzpopmax bzpopmin dbsize decr decrby delifeq discard echo exists \
    expire expireat expiretime get getbit getdel getex getset hdel hello hexists hexpire hexpireat hexpiretime hget \
    hgetdel hgetex hincrby hincrbyfloat hlen hmget hmset hpersist hpexpire hpexpireat hpexpiretime hpttl hset hsetex \
    hsetnx hstrlen httl incr incrby incrbyfloat llen lpop lpush lpushx mget multi persist pexpire pexpireat \
    pexpiretime pfadd ping pttl publish quit readonly readwrite renamenx reset rpop rpush rpushx sadd scard select \
    setnx sismember smismember smove spop spublish srem strlen time touch ttl type unlink unwatch watch xack xadd \
    xautoclaim xclaim xdel xlen xsetid zadd zcard zcount zincrby zlexcount zmscore zpopmax zpopmin zrank zrem \
    zrevrank zscore";

/// The access to the first key and to the others.
#[rustfmt::skip]
const ACCESS: [([u8; 2], &str); 6] = [
    ([0, 0], "exists hexists hlen hstrlen llen memory object scard sismember strlen touch type watch xlen zcard"),
    ([WRITE, WRITE], "append del delifeq expire expireat geoadd hdel hexpire hexpireat hmset hpersist hpexpire \
        hpexpireat hset hsetex hsetnx linsert lpush lpushx lrem lset ltrim mset msetex msetnx persist pexpire \
        pexpireat pfadd psetex restore restore-asking rpush rpushx sadd setex setnx setrange srem unlink xack xadd \
        xdel xgroup xsetid xtrim zadd zrem zremrangebylex zremrangebyrank zremrangebyscore"),
    ([WRITE, READ], "bitop geosearchstore sdiffstore sinterstore sunionstore zdiffstore zinterstore zrangestore zunionstore"),
    ([FULL, WRITE], "blmove brpoplpush lmove rename renamenx rpoplpush smove"),
    ([READ, WRITE], "copy georadius georadiusbymember sort"),
    ([FULL, READ], "pfmerge"),
];

/// Those of a command, or of one of its subcommands.
pub struct Needs {
    /// As in "get" or "client|kill".
    pub name: String,
    /// The command's name as a number.
    pub(super) command: u128,
    pub categories: u32,
    /// It shows no data, and affects nobody else.
    pub is_harmless: bool,
    pub(super) guard: Guard,
    pub(super) subcommands: Vec<(u128, Needs)>,
}

/// What is checked besides the command itself, which is not checked for the first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guard {
    Free,
    Keys([u8; 2]),
    /// The first access, unless an argument from this position on is one of these options.
    KeyUnless(u8, usize, [&'static str; 2]),
    AllKeys(u8),
    /// Of so many arguments at most.
    Channels(usize),
    Patterns,
    Nothing,
}

pub fn category(name: &[u8]) -> Option<u32> {
    let is_it = |it: &&str| name.eq_ignore_ascii_case(it.as_bytes());
    CATEGORIES.iter().position(is_it).map(|bit| 1 << bit)
}

pub fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

impl Needs {
    pub fn of(command: &Command) -> &'static Needs {
        static ALL: LazyLock<Vec<Needs>> =
            LazyLock::new(|| Command::all().map(Needs::with_subcommands).collect());
        &ALL[command.number]
    }

    /// Those of the subcommand that these arguments call, if they do. Also returns the argument that names it, or else the first.
    #[inline]
    pub fn of_call<'a>(command: &Command, args: Args<'a>) -> (&'static Needs, Option<&'a [u8]>) {
        let needs = Needs::of(command);
        if needs.subcommands.is_empty() {
            return (needs, args.get(1).copied());
        }
        let first = split_terms(args).1.first().copied();
        let word = first.map(|it| Keyword::new(it).as_number());
        let found = needs.subcommands.iter().find(|it| Some(it.0) == word);
        (found.map_or(needs, |it| &it.1), first)
    }

    /// Its subcommands if it has any, and otherwise itself.
    pub fn leaves(&self) -> impl Iterator<Item = &Needs> {
        let subcommands = self.subcommands.iter().map(|it| &it.1);
        subcommands.chain(self.subcommands.is_empty().then_some(self))
    }

    fn with_subcommands(command: &Command) -> Needs {
        let mut needs = Needs::new(command, command.name().as_str().into());
        if is_among(&needs.name, WITH_SUBCOMMANDS) {
            let forms = command.forms().filter_map(|it| it.split(' ').next());
            let unlisted = (FREE.split(' ').filter_map(|it| it.split_once('|')))
                .filter_map(|(name, word)| (name == needs.name).then_some(word));
            for word in forms.chain(unlisted).chain(["help"]) {
                let word = Keyword::new(word.as_bytes());
                let is_new = needs.subcommands.iter().all(|it| it.0 != word.as_number());
                if is_new && !word.as_str().is_empty() {
                    let own = Needs::new(command, format!("{}|{}", needs.name, word.as_str()));
                    needs.subcommands.push((word.as_number(), own));
                }
            }
        }
        needs
    }

    fn new(command: &Command, name: String) -> Needs {
        let (categories, guard) = (categories_of(command, &name), guard_of(command, &name));
        let is = |name: &str| category(name.as_bytes()).is_some_and(|it| it & categories != 0);
        Needs {
            command: command.name().as_number(),
            is_harmless: guard == Guard::Free
                || is_among(&name, HARMLESS)
                || (is("connection") || is("transaction")) && !is("admin"),
            categories,
            guard,
            subcommands: Vec::new(),
            name,
        }
    }
}

fn guard_of(command: &Command, full_name: &str) -> Guard {
    match command.name().as_str() {
        _ if is_among(full_name, FREE) => Guard::Free,
        // A quota can have any key evicted.
        "quota" if is_among(full_name, ON_ALL_KEYS) => Guard::AllKeys(FULL),
        _ if is_among(full_name, ON_ALL_KEYS) => {
            Guard::AllKeys(if command.writes { FULL } else { READ })
        }
        "publish" | "spublish" => Guard::Channels(1),
        "subscribe" | "ssubscribe" => Guard::Channels(usize::MAX),
        "psubscribe" => Guard::Patterns,
        "sunsubscribe" | "clusterscan" => Guard::Nothing,
        "set" => Guard::KeyUnless(WRITE, 3, ["get", "ifeq"]),
        "bitfield" => Guard::KeyUnless(READ, 2, ["set", "incrby"]),
        name => Guard::Keys(match ACCESS.iter().find(|it| is_among(name, it.1)) {
            Some((access, _)) => *access,
            None if command.writes => [FULL; 2],
            None => [READ; 2],
        }),
    }
}

fn categories_of(command: &Command, name: &str) -> u32 {
    let (family, is_on_data) = match command.family {
        _ if command.has(Trait::Sorts) || name.starts_with("memory|") => ("", true),
        "Strings" => ("string", true),
        "Bits" => ("bitmap", true),
        "Hashes" => ("hash", true),
        "Lists" => ("list", true),
        "Sets" => ("set", true),
        "Sorted sets" => ("sortedset", true),
        "Streams" | "Consumer groups" => ("stream", true),
        "HyperLogLog" => ("hyperloglog", true),
        "Geo" => ("geo", true),
        "Keys" | "Expiry" | "All keys of one node" => ("keyspace", true),
        "Transactions and retries" => ("transaction", false),
        "Scripts" | "Functions" => ("scripting", false),
        "Publish and subscribe" => ("pubsub", false),
        "The connection" => ("connection", false),
        _ if command.name().as_str() == "command" => ("connection", false),
        _ => ("", command.writes || command.keys != Keys::None),
    };
    let words = Vec::from_iter(name.split('|').map(str::as_bytes));
    let is_for_admins = command.role_needed(&words) == Some(Role::Admin) && !command.flushes();
    let is_admin = is_among(name, ADMIN) || is_for_admins && !name.ends_with("|help");
    let memberships = [
        (family, true),
        (
            if command.writes { "write" } else { "read" },
            is_on_data && !name.ends_with("|help"),
        ),
        ("list", command.has(Trait::Sorts)),
        ("set", command.has(Trait::Sorts)),
        ("sortedset", command.has(Trait::Sorts)),
        ("write", is_among(name, ALSO_WRITING)),
        ("admin", is_admin),
        ("dangerous", is_admin || is_among(name, DANGEROUS)),
        (
            "blocking",
            command.timeout.is_some() || is_among(name, "wait waitaof"),
        ),
        (if is_among(name, FAST) { "fast" } else { "slow" }, true),
    ];
    let bits = (memberships.iter().filter(|it| it.1)).filter_map(|it| category(it.0.as_bytes()));
    bits.fold(0, |all, bit| all | bit)
}
