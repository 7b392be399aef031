//! The traders' requests.
//!
//! Each slot has three *registers*, to which no number is written twice: two strings, and a large hash that has the
//! number in every field. It also has two purses and a count of payments, for the snapshots to be judged by.

use crate::clients::Reply;
use scatterback_history::Version;
use scatterback_protocol::Slot;

pub(super) const REGISTERS: usize = 3;
pub(super) const PURSES: [&str; 2] = ["purse", "savings"];
pub(super) const COUNT: &str = "paid";

/// Its arguments are a number, a lifetime, how many keys it reads, those, and the keys that it writes. It declares
/// none of them. Some hashes are too large for one message, and some take a detour through another key.
const SCRIPT: &str = "local found, reads = {}, tonumber(ARGV[3])
    for at = 4, #ARGV do
      local key, is_hash = ARGV[at], ARGV[at]:sub(-1) == '2'
      if at < 4 + reads and is_hash then
        local all = redis.call('HVALS', key)
        found[at - 3] = #all > 0 and all[1]
        for i = 2, 12 do if all[i] ~= all[1] then found[at - 3] = 'torn' end end
      elseif at < 4 + reads then found[at - 3] = redis.call('GET', key)
      elseif ARGV[1] == '' then redis.call('DEL', key)
      else
        if is_hash then
          local value = string.rep('0', ARGV[1] % 3 == 0 and 900 or 200) .. ARGV[1]
          for i = 1, 12 do redis.call('HSET', key, i, value) end
          if ARGV[1] % 2 == 0 then
            redis.call('RENAME', key, ARGV[4] .. 'aside')
            redis.call('COPY', ARGV[4] .. 'aside', key)
            redis.call('DEL', ARGV[4] .. 'aside')
          end
          redis.call('PERSIST', key)
        else redis.call('SET', key, ARGV[1]) end
        if ARGV[2] ~= '' then redis.call('PEXPIRE', key, ARGV[2]) end
      end
    end
    return found";
const PAY: &str =
    "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[3])";

/// Reads some registers, and then writes one number to some.
#[derive(Clone, Debug, Default)]
pub(super) struct Deal {
    pub reads: Vec<usize>,
    pub writes: Vec<usize>,
    /// Without one, they are deleted.
    pub number: Option<u64>,
    pub life_ms: Option<u64>,
}

pub(super) fn slot_of(slots: &[Slot], register: usize) -> Slot {
    slots[register / REGISTERS]
}

pub(super) fn is_hash(register: usize) -> bool {
    register % REGISTERS == 2
}

pub(super) fn name_of(slots: &[Slot], register: usize) -> String {
    key(
        slot_of(slots, register),
        &format!("traded{}", register % REGISTERS),
    )
}

pub(super) fn key(slot: Slot, name: &str) -> String {
    format!("{}{name}", slot.some_key())
}

pub(super) fn words(text: &str) -> Vec<String> {
    text.split(' ').map(String::from).collect()
}

pub(super) fn payment(keys: [String; 3]) -> Vec<String> {
    [["EVAL", PAY, "3"].map(String::from), keys].concat()
}

/// None for a reply of another form.
pub(super) fn number<N: std::str::FromStr>(reply: &Reply) -> Option<Option<N>> {
    match reply {
        Reply::Nil => Some(None),
        Reply::Bulk(digits) => Some(Some(str::from_utf8(digits).ok()?.parse().ok()?)),
        _ => None,
    }
}

impl Deal {
    pub fn registers(&self) -> impl Iterator<Item = usize> {
        self.reads.iter().chain(&self.writes).copied()
    }

    pub fn as_script(&self, slots: &[Slot]) -> Vec<String> {
        let text = |it: Option<u64>| it.map(|it| it.to_string()).unwrap_or_default();
        let name = if self.writes.is_empty() {
            "EVAL_RO"
        } else {
            "EVAL"
        };
        let numbers = [self.number, self.life_ms, Some(self.reads.len() as u64)].map(text);
        let keys = self.registers().map(|it| name_of(slots, it));
        Vec::from_iter(
            [name, SCRIPT, "0"]
                .map(String::from)
                .into_iter()
                .chain(numbers)
                .chain(keys),
        )
    }

    /// For strings only. The first command has all the reads, if there are any.
    pub fn as_commands(&self, slots: &[Slot]) -> Vec<Vec<String>> {
        let each = |all: &[usize], rest: &str| {
            Vec::from_iter(all.iter().map(|&it| name_of(slots, it) + rest))
        };
        let (reads, writes) = (each(&self.reads, "").join(" "), &self.writes[..]);
        let mut all = Vec::from_iter((!reads.is_empty()).then(|| format!("MGET {reads}")));
        match (writes, self.number, self.life_ms) {
            ([], ..) => {}
            (_, None, _) => all.push(format!("DEL {}", each(writes, "").join(" "))),
            ([_, _, ..], Some(number), None) => all.push(format!(
                "MSET {}",
                each(writes, &format!(" {number}")).join(" ")
            )),
            (_, Some(number), life_ms) => {
                let life = life_ms.map(|it| format!(" PX {it}")).unwrap_or_default();
                all.extend(
                    each(writes, "")
                        .iter()
                        .map(|it| format!("SET {it} {number}{life}")),
                );
            }
        }
        all.iter().map(|it| words(it)).collect()
    }

    /// What the script or the first command has read. None if its reply makes no sense.
    pub fn versions_read(&self, reply: &Reply) -> Option<Vec<Version>> {
        match reply {
            Reply::Error(_) => None,
            _ if self.reads.is_empty() => Some(Vec::new()),
            Reply::Array(all) if all.len() == self.reads.len() => {
                let version = |(&register, it)| Some((register, number(it)?));
                self.reads.iter().zip(all).map(version).collect()
            }
            _ => None,
        }
    }
}
