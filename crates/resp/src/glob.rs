//! Redis's patterns: `*`, `?`, `[a-z]`, `[^a]`, and `\` to escape.

use crate::slot::Slot;

/// What looking at one byte of a pattern costs, in bytes copied.
const BYTE_WORK: usize = 8;

/// Matches many names or patterns, and gives up when that has cost too much.
pub struct Budget {
    spent: usize,
    limit: usize,
}

impl Budget {
    /// A budget that allows this much work, counted in bytes copied.
    pub fn new(limit: usize) -> Budget {
        Budget { spent: 0, limit }
    }

    /// The work done so far, which the caller charges to its request.
    pub fn spent(&self) -> usize {
        self.spent
    }

    /// None once the budget is used up.
    pub fn matches(&mut self, pattern: &[u8], text: &[u8]) -> Option<bool> {
        self.spent += 4 * BYTE_WORK;
        let is_match = matches_while(pattern, text, |rest| {
            // A class is read to its end, and so is a pattern whose text has run out.
            let is_long = rest.starts_with(b"[") || rest.starts_with(b"**");
            self.spent += BYTE_WORK * if is_long { rest.len() } else { 1 };
            self.spent <= self.limit
        });
        (self.spent <= self.limit).then_some(is_match)
    }
}

/// The slot of all keys that match, if the pattern has no wildcard before its hash tag is complete.
pub fn only_slot(pattern: &[u8]) -> Option<Slot> {
    let mut fixed_parts = pattern.splitn(2, |byte| b"*?[\\".contains(byte));
    let fixed = fixed_parts.next().unwrap_or_default();
    let tag_and_rest = fixed.splitn(2, |&byte| byte == b'{').nth(1);
    let has_tag = tag_and_rest.and_then(|it| it.iter().position(|&byte| byte == b'}')) > Some(0);
    (has_tag || fixed_parts.next().is_none()).then(|| Slot::of(fixed))
}

/// Takes at most the product of the two lengths.
pub fn matches(pattern: &[u8], text: &[u8]) -> bool {
    matches_while(pattern, text, |_| true)
}

/// Before each step, asks whether to go on with this rest of the pattern.
fn matches_while(
    mut pattern: &[u8],
    mut text: &[u8],
    mut may_go_on: impl FnMut(&[u8]) -> bool,
) -> bool {
    // Only the last star ever needs to swallow more.
    let mut last_star: Option<(&[u8], &[u8])> = None;
    while let [byte, text_rest @ ..] = text {
        if !may_go_on(pattern) {
            return false;
        }
        if let [b'*', rest @ ..] = pattern {
            last_star = Some((rest, text_rest));
            pattern = rest;
        } else if let Some(rest) = match_one(pattern, *byte) {
            (pattern, text) = (rest, text_rest);
        } else if let Some((after_star, resume)) = last_star {
            last_star = resume.get(1..).map(|later| (after_star, later));
            (pattern, text) = (after_star, resume);
        } else {
            return false;
        }
    }
    may_go_on(pattern) && pattern.iter().all(|&byte| byte == b'*')
}

/// The rest of the pattern, if its first item matches the byte.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (matched, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (found, rest) = search_class(class, byte);
            (!found, rest)
        }
        [b'[', class @ ..] => search_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    matched.then_some(rest)
}

fn search_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (one, other, rest) = match class {
            [] => return (found, class),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [one, b'-', other, rest @ ..] => (one, other, rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        found |= (one.min(other)..=one.max(other)).contains(&&byte);
        class = rest;
    }
}
