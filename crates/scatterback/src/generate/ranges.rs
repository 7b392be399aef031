//! Ranges in host names: `kv[08-10]` stands for `kv08`, `kv09` and `kv10`.

use anyhow::{Context, Result, ensure};

/// A slip of the finger must not fill the disk.
const NAMES_MAX: usize = 20_000;

pub fn expand_all(patterns: &[String]) -> Result<Vec<String>> {
    let lists = patterns.iter().map(|pattern| expand(pattern));
    Ok(lists.collect::<Result<Vec<_>>>()?.concat())
}

/// Brackets hold numbers and ranges, separated by commas. With several brackets, the last one
/// changes fastest.
pub fn expand(pattern: &str) -> Result<Vec<String>> {
    let names = names(pattern).with_context(|| format!("cannot read '{pattern}'"))?;
    for name in &names {
        check_name(name)?;
    }
    Ok(names)
}

/// Names become those of files, and words in shell commands.
pub fn check_name(name: &str) -> Result<()> {
    let is_fit = |character: char| character.is_ascii_alphanumeric() || "-_.:".contains(character);
    ensure!(
        name.starts_with(char::is_alphanumeric) && name.chars().all(is_fit),
        "'{name}' is not a name: those are made of letters, digits and - _ . :"
    );
    Ok(())
}

fn names(pattern: &str) -> Result<Vec<String>> {
    let Some((start, rest)) = pattern.split_once('[') else {
        return Ok(vec![pattern.into()]);
    };
    let (ranges, rest) = rest.split_once(']').context("a ] is missing")?;
    let (endings, mut names) = (names(rest)?, Vec::new());
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let numbers = first.parse::<u32>().ok().zip(last.parse().ok());
        let numbers = numbers.filter(|(first, last)| first <= last);
        let (low, high) = numbers.context("expected a range such as [01-20] or [1,3-5]")?;
        for number in low..=high {
            ensure!(names.len() < NAMES_MAX, "it has over {NAMES_MAX} names");
            let width = first.len();
            names.extend(
                endings
                    .iter()
                    .map(|end| format!("{start}{number:0width$}{end}")),
            );
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_keep_their_zeros_and_their_order() {
        let expanded = |pattern| expand(pattern).map(|names| names.join(" ")).ok();
        assert_eq!(expanded("kv[08-10].dc").unwrap(), "kv08.dc kv09.dc kv10.dc");
        assert_eq!(expanded("r[1,3]n[9-10]").unwrap(), "r1n9 r1n10 r3n9 r3n10");
        for bad in [
            "kv[3-1]",
            "kv[1",
            "kv[]",
            "kv1]",
            "../kv",
            "a b",
            "",
            "kv[0-999999999]",
        ] {
            assert_eq!(expanded(bad), None, "{bad}");
        }
    }
}
