//! Setting and reading when the fields of hashes expire.

use super::expiry::{Conditions, Unit};
use super::hashes::open;
use crate::arguments::{Args, Keyword, integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, error};
use scatterback_keyspace::Item;
use scatterback_keyspace::collection::{Hash, Lifetime, NameIndex};

pub const WRONG_COUNT: Stop =
    error("ERR numfields should be greater than 0 and match the provided number of fields");
const NO_FIELD: i64 = -2;
const NO_DEADLINE: i64 = -1;

/// A field that exists.
#[derive(Clone, Copy)]
struct Field<'log> {
    value: &'log [u8],
    deadline: Option<u64>,
}

/// The options of `HGETEX` and `HSETEX`.
#[derive(Default)]
struct Options<'a> {
    key_exists: Option<bool>,
    fields_exist: Option<bool>,
    /// `PERSIST` or `KEEPTTL`, whichever the command has, is a unit of `None`.
    unit: Option<Option<Unit>>,
    amount: &'a [u8],
}

pub fn hpersist(call: &mut Call) -> Outcome {
    let (names, hash) = (only_fields(call.args, WRONG_COUNT)?, open(call)?);
    change_each(call, hash, names, None, |call, field| {
        let code = field.map_or(NO_FIELD, |it| it.deadline.map_or(NO_DEADLINE, |_| 1));
        call.reply.integer(code);
        code == 1
    })
}

pub fn hgetex(call: &mut Call) -> Outcome {
    let (options, rest) = split_at_fields(&call.args[2..]);
    let (options, names) = (
        Options::parse(options, false)?,
        counted(rest, 1, WRONG_COUNT)?,
    );
    let (hash, new) = (open(call)?, options.deadline(call)?);
    if options.unit.is_none() {
        call.keys.touches.ignore_look_ups();
    }
    change_each(call, hash, names, new, |call, field| {
        call.reply.optional(field.map(|it| it.value));
        options.unit.is_some()
    })
}

pub fn hsetex(call: &mut Call) -> Outcome {
    let (options, rest) = split_at_fields(&call.args[2..]);
    let (options, pairs) = (
        Options::parse(options, true)?,
        counted(rest, 2, WRONG_COUNT)?,
    );
    let pairs = pairs.as_chunks().0.iter();
    let fields = Vec::from_iter(pairs.map(|&[name, value]| Item { name, value }));
    let mut hash = open(call)?;
    if options.key_exists == Some(!hash.items.exists()) {
        call.reply.flag(false);
        return Ok(());
    }
    let lifetime = match options.deadline(call)? {
        Some(at_ms) => Lifetime::Until(at_ms),
        None => options.unit.map_or(Lifetime::Endless, |_| Lifetime::Kept),
    };
    let mut is_allowed = true;
    if let Some(must_exist) = options.fields_exist {
        call.keys.gather(&fields, |keys, field| {
            is_allowed &= hash.items.get(keys, field.name)?.is_some() == must_exist;
            Ok(())
        })?;
    }
    if is_allowed {
        hash.put_all(&mut call.keys, &fields, lifetime)?;
    }
    call.reply.flag(is_allowed);
    Ok(())
}

/// The fields of a command that has nothing else after its key.
pub fn only_fields(args: Args, wrong_count: Stop) -> Outcome<Args> {
    integer(args[3])?;
    if Keyword::new(args[2]).as_str() != "fields" {
        return Err(SYNTAX);
    }
    counted(&args[3..], 1, wrong_count)
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not given together with its alternatives.
    fn parse(mut args: Args<'a>, sets_values: bool) -> Outcome<Self> {
        fn choose<T: Copy + PartialEq>(choice: &mut Option<T>, wanted: T) -> Outcome {
            (*choice.get_or_insert(wanted) == wanted)
                .then_some(())
                .ok_or(SYNTAX)
        }
        let mut options = Options::default();
        while let Some(option) = args.split_off_first() {
            match (Keyword::new(option).as_str(), sets_values) {
                (word @ ("nx" | "xx"), true) => choose(&mut options.key_exists, word == "xx")?,
                (word @ ("fnx" | "fxx"), true) => choose(&mut options.fields_exist, word == "fxx")?,
                ("keepttl", true) | ("persist", false) => choose(&mut options.unit, None)?,
                (word, _) => {
                    choose(&mut options.unit, Some(Unit::named(word).ok_or(SYNTAX)?))?;
                    options.amount = args.split_off_first().ok_or(SYNTAX)?;
                }
            }
        }
        Ok(options)
    }

    fn deadline(&self, call: &Call) -> Outcome<Option<u64>> {
        let deadline = |unit: Unit| unit.unsigned_deadline(call, integer(self.amount)?);
        self.unit.flatten().map(deadline).transpose()
    }
}

pub fn set_deadlines(call: &mut Call, unit: Unit) -> Outcome {
    let (options, rest) = split_at_fields(&call.args[3..]);
    let (conditions, names) = (Conditions::parse(options)?, counted(rest, 1, WRONG_COUNT)?);
    let (new, hash) = (
        unit.unsigned_deadline(call, integer(call.args[2])?)?,
        open(call)?,
    );
    let done = if call.keys.is_past(Some(new)) { 2 } else { 1 };
    change_each(call, hash, names, Some(new), |call, field| {
        let code = field.map_or(NO_FIELD, |it| {
            done * i64::from(conditions.allow(call, it.deadline, new))
        });
        call.reply.integer(code);
        code == done
    })
}

pub fn get_deadlines(call: &mut Call, unit: Unit) -> Outcome {
    let (names, hash) = (only_fields(call.args, SYNTAX)?, open(call)?);
    change_each(call, hash, names, None, |call, field| {
        let shown = |at_ms| unit.show(call, at_ms) as i64;
        let code = field.map_or(NO_FIELD, |it| it.deadline.map_or(NO_DEADLINE, shown));
        call.reply.integer(code);
        false
    })
}

/// Has `answer` reply for each name in turn, and say whether its field is to get the `new` deadline.
/// A name that is repeated shows that change. All changes are made together at the end.
fn change_each<'a, 'log>(
    call: &mut Call<'a, 'log>,
    mut hash: Hash<'a, 'log>,
    names: Args<'a>,
    new: Option<u64>,
    mut answer: impl FnMut(&mut Call, Option<Field>) -> bool,
) -> Outcome {
    let mut fields = Vec::new();
    call.keys.gather(names, |keys, name| {
        let value = hash.items.get(keys, name)?;
        let deadline = value.map_or(Ok(None), |_| hash.deadline(keys, name))?;
        fields.push(value.map(|value| Field { value, deadline }));
        Ok(())
    })?;
    let (mut index, mut changed) = (NameIndex::new(&call.keys, 0), Vec::new());
    call.reply.array(names.len());
    for (&name, mut field) in names.iter().zip(fields) {
        call.keys
            .charge(field.map_or(0, |it| 4 * name.len() + it.value.len()))?;
        let is_changed = field.is_some() && !changed.is_empty() && index.position(name).is_some();
        if is_changed {
            let left = field.filter(|_| !call.keys.is_past(new));
            field = left.map(|it| Field {
                deadline: new,
                ..it
            });
        }
        if answer(call, field) && field.is_some() && !is_changed {
            index.insert(name);
            changed.push(name);
        }
    }
    hash.set_deadlines(&mut call.keys, &changed, new)
}

/// What comes before the word `FIELDS`, and what follows it. Without that word, neither has anything.
fn split_at_fields(args: Args) -> (Args, Args) {
    let is_word = |pair: &[&[u8]]| pair[0].eq_ignore_ascii_case(b"fields");
    let at = args.windows(2).position(is_word);
    at.map_or((&[], &[]), |at| (&args[..at], &args[at + 1..]))
}

/// What follows a count of fields, each of which has so many arguments.
fn counted(args: Args, each: usize, wrong_count: Stop) -> Outcome<Args> {
    match args {
        [count, rest @ ..]
            if integer(count)?.checked_mul(each as i64) == Some(rest.len() as i64)
                && !rest.is_empty() =>
        {
            Ok(rest)
        }
        _ => Err(wrong_count),
    }
}
