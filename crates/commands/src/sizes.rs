//! Sizes and rates, as flags, files and `CONFIG SET` take them.
//!
//! Redis reads `64gb` as 64 GiB, systemd reads `64G` so, and `100Mb` are bits to a network's people. So a
//! unit is taken only if it has one meaning, and a value only if the setting can work with it.

use bytesize::ByteSize;
use std::ops::RangeInclusive;

/// No disk has so many megabytes a second, so a rate whose unit was forgotten is below this.
pub const RATE_MIN: u64 = 20_000;
/// Far more than any machine has, and far from overflowing.
pub const BYTES_MAX: u64 = 1 << 46;

/// A number of bytes within `range`.
pub fn size(text: &str, range: RangeInclusive<u64>) -> Result<u64, String> {
    let text = text.trim();
    let unit = text.trim_start_matches(|it: char| it.is_ascii_digit() || ". ".contains(it));
    let Ok(ByteSize(bytes)) = text.parse() else {
        return Err("expected a size, such as 256MiB or 100MB".into());
    };
    let is_plain = ["", "B", "kB", "KB", "MB", "GB", "TB"].contains(&unit);
    let [least, most] = [*range.start(), *range.end()].map(|bytes| {
        let shown = ByteSize(bytes).display();
        let shown = if bytes % 1024 == 0 {
            shown.iec()
        } else {
            shown.si()
        };
        shown.to_string().replace(".0 ", "")
    });
    if !is_plain && !unit.contains(['i', 'I']) {
        let letter = unit[..1].to_uppercase();
        Err(format!(
            "the unit {unit} is ambiguous: write {letter}iB for powers of 1024, or {letter}B for powers of 1000"
        ))
    } else if range.contains(&bytes) {
        Ok(bytes)
    } else if unit.is_empty() && bytes < *range.start() {
        Err(format!(
            "without a unit, {text} means bytes, and the least is {least}: add one, such as MB or GiB"
        ))
    } else {
        Err(format!("it must be from {least} to {most}"))
    }
}

/// Bytes a second, or 0 for no limit.
pub fn rate(text: &str) -> Result<u64, String> {
    rate_from(text, RATE_MIN)
}

pub fn rate_from(text: &str, least: u64) -> Result<u64, String> {
    let text = text.trim();
    let text = text.strip_suffix("/s").unwrap_or(text);
    match text.trim_end_matches(char::is_alphabetic).trim().parse() {
        Ok(0_u64) => size(text, 0..=0),
        _ => size(text, least..=BYTES_MAX),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_has_one_meaning_or_is_refused_with_the_cause() {
        for (text, bytes) in [
            ("0", 0),
            ("0MB", 0),
            ("50kB", 50_000),
            ("50000", 50_000),
            (" 1.5 GB\r", 1_500_000_000),
            ("100MB/s", 100_000_000),
            ("64mib", 64 << 20),
            ("4Gi", 4 << 30),
        ] {
            assert_eq!(rate(text), Ok(bytes), "{text}");
        }
        for (text, cause) in [
            ("100", "without a unit"),
            ("14000", "without a unit"),
            ("0.5", "without a unit"),
            ("100B", "must be from"),
            ("0.0001kB", "must be from"),
            ("99999999999999999999TB", "must be from"),
            ("64gb", "write GiB"),
            ("64G", "write GiB"),
            ("100Mb", "ambiguous"),
            ("100m", "ambiguous"),
            ("100Mbit", "expected a size"),
            ("1,5GB", "expected a size"),
            ("-1", "expected a size"),
            ("", "expected a size"),
        ] {
            let refusal = rate(text).unwrap_err();
            assert!(refusal.contains(cause), "{text}: {refusal}");
        }
    }
}
