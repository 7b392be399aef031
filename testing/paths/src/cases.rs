//! The kinds of request. Commands are separated by ` ; `, and `~` stands for a space within a word.

pub struct Case {
    pub name: &'static str,
    /// How many keys or items it has.
    pub size: usize,
    /// So many are measured. It is a multiple of 128, so that they fill their turns.
    pub requests: usize,
    pub fill: fn(&mut Dice) -> Vec<String>,
    request: fn(&mut Dice) -> String,
}

pub struct Dice {
    random: fastrand::Rng,
    size: usize,
    drawn: usize,
}

const LOOP: &str = "local~s=0~for~i=1,tonumber(ARGV[1])~do~s=(s+i*i)%1000003~end~return~s";
const LIMIT: &str = "local~n=redis.call('INCR',KEYS[1])~if~n==1~then~redis.call('PEXPIRE',KEYS[1],ARGV[1])~end~\
    if~n>tonumber(ARGV[2])~then~return~0~end~return~1";
const EDIT: &str = "local~bag=cjson.decode(redis.call('GET',KEYS[1]))~local~item=bag.items[ARGV[1]]~\
    item.count=item.count+1~redis.call('SET',KEYS[1],cjson.encode(bag))~return~item.count";

macro_rules! cases {
    ($($fill:ident($size:literal) { $($name:literal $requests:literal: |$it:ident| $($request:expr),+;)* })*) => {
        pub static CASES: &[Case] = &[$($(Case {
            name: $name,
            size: $size,
            requests: $requests * 128,
            fill: $fill,
            request: |$it| format!($($request),+),
        },)*)*];
    };
}

cases! {
    strings(50_000) {
        "get" 100: |it| "GET {}", it.key();
        "mget" 10: |it| "MGET {}", it.times(20, Dice::key);
        "set" 200: |it| "SET {} {}", it.key(), it.text(100);
        "set-ex" 200: |it| "SET {} {} EX 3600", it.key(), it.text(100);
        "set-once" 200: |it| "ONCE c{} {} earlier 1000000000 SET {} {}", (it.drawn - 1) / 16 % 4, { it.drawn }, it.key(), it.text(100);
        "mset" 20: |it| "MSET {}", it.times(10, |it| format!("{} {}", it.key(), it.text(100)));
        "scan" 4: |_it| "SCAN 0 COUNT 100";
    }
    nothing(10_000) {
        "incr" 200: |_it| "INCR hot";
        "lua-loop" 4: |_it| "EVAL {} 1 k 1000", LOOP;
        "lua-limit" 100: |it| "EVAL {} 1 {} 60000 100", LIMIT, it.key();
    }
    long_strings(200) {
        "get-16k" 10: |it| "GET {}", it.key();
        "set-16k" 4: |it| "SET {} {}", it.key(), it.text(16_000);
        "expire-16k" 10: |it| "EXPIRE {} {}", it.key(), 1000 + it.below(9000);
    }
    bitmaps(10) {
        "getbit" 40: |it| "GETBIT {} {}", it.key(), it.below(2_000_000);
        "setbit" 40: |it| "SETBIT {} {} {}", it.key(), it.below(2_000_000), it.below(2);
        "setrange" 40: |it| "SETRANGE {} {} {}", it.key(), it.below(250_000), it.text(16);
        "append" 40: |it| "APPEND {} {}", it.key(), it.text(50);
    }
    small_hashes(5000) {
        "hget-small" 100: |it| "HGET {} field{:02}", it.key(), it.below(30);
        "hgetall-small" 20: |it| "HGETALL {}", it.key();
        "hset-small" 200: |it| "HSET {} field{:02} {}", it.key(), it.below(30), it.text(20);
        "multi" 60: |it| "MULTI ; HINCRBY {} gold -1 ; HINCRBY {} gold 1 ; INCR {{t}}n ; EXEC", it.key(), it.key();
    }
    large_hash(50_000) {
        "hget-large" 100: |it| "HGET big {}", it.member();
        "hset-large" 200: |it| "HSET big {} {}", it.member(), it.text(20);
    }
    large_set(20_000) {
        "sismember" 100: |it| "SISMEMBER big {}{}", it.member(), ["", "x"][it.below(2)];
        "sadd-srem" 100: |it| "SADD big {0}b ; SREM big {0}b", it.member();
    }
    small_boards(2000) {
        "zrange-small" 40: |it| "ZREVRANGE {} 0 9 WITHSCORES", it.key();
        "zadd-small" 100: |it| "ZADD {} {} player:{:02}", it.key(), 1000 + it.below(1000), it.below(50);
    }
    large_board(50_000) {
        "zscore" 100: |it| "ZSCORE big {}", it.member();
        "zrank" 100: |it| "ZREVRANK big {}", it.member();
        "zrange-large" 10: |_it| "ZREVRANGE big 0 99 WITHSCORES";
        "zadd-large" 100: |it| "ZADD big {} {}", it.score(), it.member();
    }
    list(10_000) {
        "lrange" 10: |_it| "LRANGE big 500 599";
        "lpush-rpop" 100: |it| "LPUSH big {} ; RPOP big", it.text(100);
    }
    stream(5000) {
        "xrange" 20: |it| "XRANGE big {} + COUNT 20", 1 + it.below(it.size - 20);
        "xadd-maxlen" 100: |it| "XADD big MAXLEN 5000 * kind move data {}", it.text(100);
    }
    bags(2000) {
        "lua-json" 10: |it| "EVAL {} 1 {} i{:02}", EDIT, it.key(), it.below(30);
    }
}

impl Dice {
    pub fn new(size: usize) -> Dice {
        let random = fastrand::Rng::with_seed(1);
        Dice {
            random,
            size,
            drawn: 0,
        }
    }

    pub fn draw(&mut self, case: &Case) -> String {
        self.drawn += 1;
        (case.request)(self)
    }

    fn below(&mut self, end: usize) -> usize {
        self.random.usize(..end)
    }

    fn key(&mut self) -> String {
        key(self.below(self.size))
    }

    fn member(&mut self) -> String {
        member(self.below(self.size))
    }

    fn score(&mut self) -> usize {
        1_000_000_000 + self.below(1_000_000)
    }

    fn text(&mut self, bytes: usize) -> String {
        String::from_iter((0..bytes).map(|_| self.random.alphanumeric()))
    }

    fn times(&mut self, count: usize, mut words: impl FnMut(&mut Dice) -> String) -> String {
        Vec::from_iter((0..count).map(|_| words(self))).join(" ")
    }

    /// Commands that begin with `start`, and go on with the words for up to `each` numbers.
    fn all(
        &mut self,
        start: &str,
        each: usize,
        words: fn(&mut Dice, usize) -> String,
    ) -> Vec<String> {
        let parts = Vec::from_iter((0..self.size).map(|it| words(self, it)));
        Vec::from_iter(
            parts
                .chunks(each)
                .map(|it| format!("{start} {}", it.join(" "))),
        )
    }
}

fn key(number: usize) -> String {
    format!("{{t}}:k:{number:06}")
}

fn member(number: usize) -> String {
    format!("player:{number:06}")
}

fn nothing(_: &mut Dice) -> Vec<String> {
    Vec::new()
}

fn strings(dice: &mut Dice) -> Vec<String> {
    dice.all("MSET", 500, |it, at| {
        format!("{} {}", key(at), it.text(100))
    })
}

fn long_strings(dice: &mut Dice) -> Vec<String> {
    dice.all("SET", 1, |it, at| {
        format!("{} {}", key(at), it.text(16_000))
    })
}

fn bitmaps(dice: &mut Dice) -> Vec<String> {
    let size = dice.size;
    let parts = (0..4 * size).map(|at| format!("APPEND {} {}", key(at % size), dice.text(64_000)));
    parts.collect()
}

fn small_hashes(dice: &mut Dice) -> Vec<String> {
    dice.all("HSET", 1, |it, at| {
        let fields = (0..30).map(|field| format!(" field{field:02} {}", it.text(20)));
        key(at) + &String::from_iter(fields)
    })
}

fn large_hash(dice: &mut Dice) -> Vec<String> {
    dice.all("HSET big", 500, |it, at| {
        format!("{} {}", member(at), it.text(20))
    })
}

fn large_set(dice: &mut Dice) -> Vec<String> {
    dice.all("SADD big", 500, |_, at| member(at))
}

fn small_boards(dice: &mut Dice) -> Vec<String> {
    dice.all("ZADD", 1, |it, at| {
        let members =
            (0..50).map(|member| format!(" {} player:{member:02}", 1000 + it.below(1000)));
        key(at) + &String::from_iter(members)
    })
}

fn large_board(dice: &mut Dice) -> Vec<String> {
    dice.all("ZADD big", 500, |it, at| {
        format!("{} {}", it.score(), member(at))
    })
}

fn list(dice: &mut Dice) -> Vec<String> {
    dice.all("RPUSH big", 500, |it, _| it.text(100))
}

fn stream(dice: &mut Dice) -> Vec<String> {
    dice.all("XADD big", 1, |_, at| {
        format!("{}-0 kind move player {}", at + 1, at % 997)
    })
}

fn bags(dice: &mut Dice) -> Vec<String> {
    dice.all("SET", 1, |_, at| {
        let items =
            Vec::from_iter((0..30).map(|it| format!(r#""i{it:02}":{{"count":1,"level":{it}}}"#)));
        format!(
            r#"{} {{"gold":100,"items":{{{}}}}}"#,
            key(at),
            items.join(",")
        )
    })
}
