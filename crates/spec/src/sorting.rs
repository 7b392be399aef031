//! `SORT` is the one command whose keys cannot be told from its arguments, but only whether they share a slot.

use scatterback_resp::errors::{Mistake, NOT_AN_INTEGER, SYNTAX};
use scatterback_resp::glob;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword, parse_integer};

/// The options of a `SORT`.
pub struct Sorting<'a> {
    pub is_descending: bool,
    pub is_alphabetic: bool,
    pub is_unsorted: bool,
    pub offset: u64,
    pub count: u64,
    pub by: Option<&'a [u8]>,
    pub gets: Vec<&'a [u8]>,
    pub destination: Option<&'a [u8]>,
    /// Its patterns can form keys outside the slot of its source.
    pub strays: bool,
}

impl<'a> Sorting<'a> {
    pub fn parse(args: Args<'a>, may_store: bool, may_stray: bool) -> Result<Self, Mistake> {
        let mut options = Sorting {
            is_descending: false,
            is_alphabetic: false,
            is_unsorted: false,
            offset: 0,
            count: u64::MAX,
            by: None,
            gets: Vec::new(),
            destination: None,
            strays: false,
        };
        let (mut args, slot) = (&args[2..], Slot::of(args[1]));
        let mut admit = |pattern: &'a [u8], option: &str| {
            options.strays |= glob::only_slot(pattern) != Some(slot);
            (may_stray || !options.strays)
                .then_some(pattern)
                .ok_or_else(|| denied(option))
        };
        let integer = |word| parse_integer(word).ok_or(NOT_AN_INTEGER);
        while let Some(option) = args.split_off_first() {
            let mut values = |count: usize| args.split_off(..count).ok_or(SYNTAX);
            match Keyword::new(option).as_str() {
                "asc" => options.is_descending = false,
                "desc" => options.is_descending = true,
                "alpha" => options.is_alphabetic = true,
                "limit" => {
                    let limit = values(2)?;
                    // As an unsigned number, a negative count takes all.
                    (options.offset, options.count) =
                        (integer(limit[0])?.max(0) as u64, integer(limit[1])? as u64);
                }
                "store" if may_store => options.destination = Some(values(1)?[0]),
                "by" => match values(1)?[0] {
                    pattern if pattern.contains(&b'*') => options.by = Some(admit(pattern, "BY")?),
                    _ => options.is_unsorted = true,
                },
                "get" => match values(1)?[0] {
                    b"#" => options.gets.push(b"#"),
                    pattern => options.gets.push(admit(pattern, "GET")?),
                },
                _ => return Err(SYNTAX.into()),
            }
        }
        if options.gets.is_empty() {
            options.gets.push(b"#");
        }
        Ok(options)
    }
}

fn denied(option: &str) -> Mistake {
    Mistake::from(format!(
        "ERR {option} option of SORT denied in Cluster mode when keys formed by the pattern may be in different slots."
    ))
}
