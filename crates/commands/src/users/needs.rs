//! What a user needs in order to run each command. Most of it follows from the command's row in the table, so a new
//! command is guarded without being listed here: unless it is, it needs full access to the keys that it writes.

use crate::arguments::{Args, Keyword};
use crate::table::{Command, Keys};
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

const WITH_SUBCOMMANDS: &str = "acl client cluster command commandlog config feed function latency memory object pubsub \
    quota script slowlog xgroup xinfo";
/// These act on the user's own connection, or wrap commands that are checked by themselves. Proxies and the Rust
/// client cannot do without them.
const FREE: &str = "auth hello quit reset across inslots client|clock client|cluster client|denied client|fence \
    client|foresee client|no-hold client|ordered client|role client|shared client|stamp cluster|nextmap \
    client|parts pubsub|reads pubsub|withhold";
const FOR_WRITERS: &str = "once client|withdraw";
const ON_ALL_KEYS: &str = "capture feedread flushall flushdb";

const ADMIN: &str = "acl|deluser acl|dryrun acl|getuser acl|list acl|load acl|log acl|save acl|setuser acl|users \
    client|kill client|list client|pause client|unblock client|unpause";
const DANGEROUS: &str = "info keys restore restore-asking sort sort_ro";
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
    pub command: u128,
    pub categories: u32,
    pub guard: Guard,
    pub subcommands: Vec<(u128, Needs)>,
}

/// What is checked besides the command itself, which is not checked for the first two.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guard {
    Free,
    ForWriters,
    Keys([u8; 2]),
    /// The first access, unless an argument from this position on is one of these options.
    KeyUnless(u8, usize, [&'static str; 2]),
    AllKeys(u8),
    /// It shows all keys and all channels.
    Everything,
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

    /// Those of the subcommand that these arguments call, if they do.
    pub fn narrowed(&self, args: Args) -> &Needs {
        let word = (args.get(1).filter(|_| !self.subcommands.is_empty()))
            .map(|it| Keyword::new(it).as_number());
        let found = self.subcommands.iter().find(|it| Some(it.0) == word);
        found.map_or(self, |it| &it.1)
    }

    /// Its subcommands if it has any, and otherwise itself.
    pub fn leaves(&self) -> impl Iterator<Item = &Needs> {
        let subcommands = self.subcommands.iter().map(|it| &it.1);
        subcommands.chain(self.subcommands.is_empty().then_some(self))
    }

    pub fn category_names(&self) -> impl Iterator<Item = &'static str> {
        let with_bits = CATEGORIES.into_iter().enumerate();
        with_bits.filter_map(|(bit, name)| (self.categories >> bit & 1 == 1).then_some(name))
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
        Needs {
            command: command.name().as_number(),
            categories: categories_of(command, &name),
            guard: guard_of(command, &name),
            subcommands: Vec::new(),
            name,
        }
    }
}

fn guard_of(command: &Command, full_name: &str) -> Guard {
    match command.name().as_str() {
        _ if is_among(full_name, FREE) => Guard::Free,
        _ if is_among(full_name, FOR_WRITERS) => Guard::ForWriters,
        _ if full_name == "client|relay" => Guard::AllKeys(READ),
        name if is_among(name, ON_ALL_KEYS) => {
            Guard::AllKeys(if command.writes { FULL } else { READ })
        }
        "publish" | "spublish" => Guard::Channels(1),
        "subscribe" | "ssubscribe" => Guard::Channels(usize::MAX),
        "monitor" => Guard::Everything,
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
    let is_admin = is_among(name, ADMIN) || command.admins_only_except.is_some();
    let memberships = [
        (family, true),
        (if command.writes { "write" } else { "read" }, is_on_data),
        ("write", is_among(name, ALSO_WRITING)),
        ("admin", is_admin),
        ("dangerous", is_admin || is_among(name, DANGEROUS)),
        ("blocking", command.timeout.is_some()),
        (if is_among(name, FAST) { "fast" } else { "slow" }, true),
    ];
    let bits = (memberships.iter().filter(|it| it.1)).filter_map(|it| category(it.0.as_bytes()));
    bits.fold(0, |all, bit| all | bit)
}
