//! Makes requests from the usage lines of the command table, so a new command needs no work here.

use crate::rig::encode;
use fastrand::Rng;
use std::collections::BTreeSet;

/// A command as the documentation shows it, such as `HSET key field value [field value ...]`.
pub struct Usage {
    pub family: String,
    pub name: String,
    items: Vec<Item>,
}

enum Item {
    Keyword(String),
    Placeholder(String),
    /// Alternatives in brackets. One that ends with `...` may be repeated.
    Group {
        choices: Vec<Vec<Item>>,
        is_optional: bool,
        repeats: bool,
    },
}

/// The words of one way to use a command, and for each whether it is repeated.
type Form<'u> = Vec<(bool, &'u Item)>;

/// A request, in a form that is short to print and easy to vary.
#[derive(Clone, Debug)]
pub struct Template {
    /// The words, and for each run of them whether it is repeated.
    runs: Vec<(bool, Vec<Word>)>,
    pub repeats: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Text(
    pub &'static str,
    pub &'static str,
    pub usize,
    pub &'static str,
);

#[derive(Clone, Debug)]
enum Word {
    Keyword(String),
    Key(&'static str),
    /// A prefix, a unit that occurs so many times, and a suffix.
    Text(Text),
    /// Differs each time, after a common prefix of this length.
    Serial(usize),
    SerialKey(usize),
    /// The first half of the repeats are one member, and the others one with the same hash.
    Colliding,
    /// The number of repeated items, for an argument that counts them.
    Count,
}

/// All keys are in one slot, so that any command may name several.
pub const KEYS: [&str; 2] = ["{t}a", "{t}b"];

const REPEATS: &[usize] = &[0, 0, 1, 30, 1000, 10_000, 30_000, 130_000];
const REQUEST_BYTES_MAX: usize = 8_000_000;

const SMALL: &[&str] = &["0", "0", "1", "1", "2", "-1", "-1", "7", "100"];

#[rustfmt::skip]
const SHORT: &[&str] = &[
    "", "1.5", "1e4932", "1e-4950", "1e308", "inf", "-inf", "+inf", "10000", "-10000", "-1000000",
    "1048575", "8388607", "1000000000", "9223372036854775807", "-9223372036854775807", "*", "-", "+",
    "$", ">", "(0", "[0", "0-1", "u8", "i64", "*0*0*0*0*x",
];

/// A little over half way between two neighbouring 80-bit floats, and 64-bit ones.
const LONG_TIE: &str = "1.0000000000000000000542101086242752217003726400434970855712890625";
const DOUBLE_TIE: &str = "1.00000000000000011102230246251565404236316680908203125";

/// Short numbers for which the standard library turns to long arithmetic.
pub const HARD_TO_PARSE: Text = Text("1.7976931348623158079e308", "", 0, "");
pub const HARD_TO_PRINT: Text = Text("8.3003569327432705e+307", "", 0, "");

/// Arguments that cost much for their length, so that a request can have many.
const SHARP: &[Word] = &[
    Word::Text(HARD_TO_PARSE),
    Word::Colliding,
    Word::Text(Text("*[", "#", 4000, "]")),
    Word::Text(Text("-200000", "", 0, "")),
];
/// It is far too long to be stored.
const LONG_KEY: Word = Word::Text(Text("{t}", "k", 500_000, ""));

/// Values that are slow to parse, to compare or to match.
pub const LONG: &[Text] = &[
    HARD_TO_PARSE,
    Text("", "a", 2000, ""),
    Text("", "a", 1 << 20, ""),
    Text("", "\0", 1 << 20, ""),
    Text("1", "é", 500_000, ""),
    Text("", "1", 4900, ""),
    Text("", "1", 1_000_000, ""),
    Text(LONG_TIE, "0", 5000, "1"),
    Text(LONG_TIE, "0", 130, "1"),
    Text(DOUBLE_TIE, "0", 700, "1"),
    Text("0.", "0", 4900, "1"),
    Text("0.", "9", 5000, "e-4900"),
    Text("*", "0", 1000, "x"),
    Text("*", "0", 30_000, "x"),
    Text("*[", "x", 30_000, "]x"),
    Text("", "*", 60_000, "x"),
    Text("", "{", 60_000, ""),
    Text("", "\n", 7_000_000, ""),
];

#[rustfmt::skip]
const SCRIPTS: &[Text] = &[
    Text("while true do end", "", 0, ""),
    Text("while true do pcall(function() while true do end end) end", "", 0, ""),
    Text("while true do redis.pcall('GET', KEYS[1]) end", "", 0, ""),
    Text("local s = 'a' while true do s = s .. s end", "", 0, ""),
    Text("local s = ('a'):rep(1e6) while true do s:upper() end", "", 0, ""),
    Text("local s = ('a'):rep(1e6) while true do local t = s .. 'b' end", "", 0, ""),
    Text("local s = ('1'):rep(1e6) while true do local n = s + 0 end", "", 0, ""),
    Text("local s = ('a'):rep(1e6) local t = s .. 'b' while s < t do end", "", 0, ""),
    Text("local s = ('a'):rep(1e6) while true do redis.sha1hex(s) end", "", 0, ""),
    Text("return (''):rep(2e8)", "", 0, ""),
    Text("return ('a'):rep(3e4):find('.-b')", "", 0, ""),
    Text("return ('a'):rep(3e5):find(('a'):rep(1e5) .. 'b', 1, true)", "", 0, ""),
    Text("local t = {} while true do table.insert(t, 1, 0) end", "", 0, ""),
    Text("local t = {} for i = 1, 5e4 do t[i] = -i end while true do table.sort(t) end", "", 0, ""),
    Text("local t = {} for i = 1, 22 do t = {t, t} end return t", "", 0, ""),
    Text("local t = {} for i = 1, 22 do t = {t, t} end return #cjson.encode(t)", "", 0, ""),
    Text("local t = {} for i = 1, 22 do t = {t, t} end return #cmsgpack.pack(t)", "", 0, ""),
    Text("local t = {} while true do t = {t} collectgarbage() end", "", 0, ""),
    Text("while true do loadstring('return {", "1.7976931348623158079e308,", 1000, "}') end"),
    Text("while true do redis.pcall('x'", ",4.3991422116918313e-308", 200, ") end"),
    Text("local a ", "a = 1 ", 1_000_000, ""),
    Text("local a if a ", "or a ", 30_000, "then end"),
    Text("return 1", "", 0, ""),
];

impl Usage {
    pub fn all() -> Vec<Usage> {
        let (mut usages, mut family) = (Vec::new(), "");
        let reference = scatterback_spec::reference();
        for line in reference
            .lines()
            .filter(|line| !matches!(*line, "" | "```"))
        {
            if let Some(title) = line.strip_prefix("### ") {
                family = title;
                continue;
            }
            let spaced = ["[", "]", "<", ">", "|"]
                .iter()
                .fold(line.to_owned(), |line, mark| {
                    line.replace(mark, &format!(" {mark} "))
                });
            let mut tokens = spaced.split_whitespace();
            usages.push(Usage {
                family: family.to_owned(),
                name: tokens.next().unwrap().to_owned(),
                items: vec![parse_group(&mut tokens, false)],
            });
        }
        usages
    }

    /// Any of its forms, with any arguments.
    pub fn random(&self, rng: &mut Rng) -> Template {
        let mut template = Template::named(&self.name, rng.choice(REPEATS).copied().unwrap());
        let mut choices = rng.fork();
        let mut choose = |count: usize, is_optional: bool, _| {
            (!is_optional || choices.bool()).then(|| choices.usize(..count))
        };
        template.extend(&self.items, false, &mut choose, &mut |name| {
            random_word(name, rng)
        });
        template
    }

    /// Any of its forms, without repeats, and with these words for its placeholders.
    pub fn spelled(&self, rng: &mut Rng, word: fn(&str, &mut Rng) -> String) -> Vec<String> {
        let (mut template, mut choices) = (Template::named(&self.name, 1), rng.fork());
        let mut choose = |count: usize, is_optional: bool, _| {
            (!is_optional || choices.u8(..3) == 0).then(|| choices.usize(..count))
        };
        let mut fill = |name: &str| Word::Keyword(word(name, rng));
        template.extend(&self.items, false, &mut choose, &mut fill);
        let words = template.runs.iter().flat_map(|it| &it.1);
        Vec::from_iter(words.map(|it| it.spell(0, 0)))
    }

    /// Each of its forms, with each sharp argument for each placeholder in turn.
    pub fn sharp(&self, repeats: usize) -> Vec<Template> {
        let mut all = Vec::new();
        for form in forms(&self.items, false) {
            let names = form.iter().filter_map(|(_, item)| match item {
                Item::Placeholder(name) => Some(name.as_str()),
                _ => None,
            });
            for chosen in names.collect::<BTreeSet<_>>() {
                let words = match chosen {
                    "script" => SCRIPTS.iter().copied().map(Word::Text).collect(),
                    _ if is_key(chosen) => vec![LONG_KEY],
                    _ => SHARP.to_vec(),
                };
                for word in words {
                    all.push(self.fill(&form, repeats, &|name| match name {
                        _ if name == chosen => word.clone(),
                        "count" if chosen == "script" => Word::Text(Text("0", "", 0, "")),
                        _ => fitting_word(name, Word::Key(KEYS[0]), 0),
                    }));
                }
            }
        }
        all
    }

    /// Each of its forms that repeats something, with keys and names that all differ, after a common
    /// prefix of this length.
    pub fn many_names(&self, repeats: usize, prefix: usize) -> Vec<Template> {
        let mut forms = forms(&self.items, false);
        forms.retain(|form| form.iter().any(|&(is_repeated, _)| is_repeated));
        let word = |name: &str| match name {
            // Channels that are sharded must share a slot too.
            "channel" => Word::SerialKey(prefix),
            _ => fitting_word(name, Word::SerialKey(prefix), prefix),
        };
        forms
            .iter()
            .map(|it| self.fill(it, repeats, &word))
            .collect()
    }

    fn fill(&self, form: &Form, repeats: usize, word: &dyn Fn(&str) -> Word) -> Template {
        let mut template = Template::named(&self.name, repeats);
        for &(is_repeated, item) in form {
            let item = std::slice::from_ref(item);
            template.extend(item, is_repeated, &mut |_, _, _| None, &mut |name| {
                word(name)
            });
        }
        template
    }

    /// Its plainest form, on this key, with arguments that differ each time. The one that is
    /// `padded.0` from the end has a prefix of `padded.1` bytes.
    pub fn plain(&self, key: &'static str, repeats: usize, padded: (usize, usize)) -> Template {
        let mut template = Template::named(&self.name, repeats);
        let mut choose =
            |_, is_optional: bool, repeats: bool| (!is_optional || repeats).then_some(0);
        template.extend(
            &self.items,
            false,
            &mut choose,
            &mut |name| match is_key(name) {
                true => Word::Key(key),
                false => fixed_word(name).unwrap_or(Word::Serial(0)),
            },
        );
        let is_spelled = |(is_repeated, _): &&mut (bool, _)| !is_repeated || repeats > 0;
        let (_, last_run) = template.runs.iter_mut().rfind(is_spelled).unwrap();
        if let Some(word @ Word::Serial(_)) = last_run.iter_mut().rev().nth(padded.0) {
            *word = Word::Serial(padded.1);
        }
        template
    }
}

impl Template {
    /// The same with one argument changed, or the number of repeats.
    pub fn mutated(&self, rng: &mut Rng) -> Template {
        let mut next = self.clone();
        let words = next.runs.iter_mut().flat_map(|(_, words)| words);
        let arguments: Vec<_> = words
            .filter(|word| !matches!(word, Word::Keyword(_)))
            .collect();
        match rng.choice(arguments).filter(|_| rng.u8(..4) > 0) {
            Some(word @ (Word::Key(_) | Word::SerialKey(_))) => *word = random_word("key", rng),
            Some(word) => *word = random_word("", rng),
            None => next.repeats = rng.choice(REPEATS).copied().unwrap(),
        }
        next
    }

    pub fn has_repeats(&self) -> bool {
        self.runs.iter().any(|&(is_repeated, _)| is_repeated)
    }

    /// The same with this text as the repeated argument that is so many from the end.
    pub fn with_repeated(mut self, from_end: usize, text: Text) -> Template {
        let (_, last_run) = self.runs.last_mut().unwrap();
        if let Some(word @ Word::Serial(_)) = last_run.iter_mut().rev().nth(from_end) {
            *word = Word::Text(text);
        }
        self
    }

    /// Each of its first arguments that is no key, replaced by each of the slow values in turn.
    pub fn with_each_long_value(&self) -> impl Iterator<Item = Template> {
        let words = self.runs[0].1.iter().enumerate();
        let positions = words.filter(|(_, word)| matches!(word, Word::Serial(_)));
        positions.flat_map(|(position, _)| {
            let replace = move |(mut next, text): (Template, &Text)| {
                next.runs[0].1[position] = Word::Text(*text);
                next
            };
            std::iter::repeat(self.clone()).zip(LONG).map(replace)
        })
    }

    /// Repeats are left out as far as the request would be too large to be run at all.
    pub fn encode(&self, serial: &mut usize) -> Vec<u8> {
        let size = |wanted: bool| -> usize {
            let runs = self
                .runs
                .iter()
                .filter(|(is_repeated, _)| *is_repeated == wanted);
            runs.flat_map(|(_, words)| words)
                .map(|word| word.bytes_max() + 12)
                .sum()
        };
        let room = REQUEST_BYTES_MAX.saturating_sub(size(false));
        let repeats = self.repeats.min(room / size(true).max(1));
        let mut args = Vec::new();
        for (is_repeated, words) in &self.runs {
            for _ in 0..if *is_repeated { repeats } else { 1 } {
                *serial += 1;
                args.extend(words.iter().map(|word| word.spell(*serial, repeats + 1)));
            }
        }
        encode(&args)
    }

    fn named(name: &str, repeats: usize) -> Template {
        let runs = vec![(false, vec![Word::Keyword(name.to_owned())])];
        Template { runs, repeats }
    }

    /// `choose` is told how many alternatives a group has, whether it is optional and whether it
    /// repeats.
    fn extend(
        &mut self,
        items: &[Item],
        is_repeated: bool,
        choose: &mut dyn FnMut(usize, bool, bool) -> Option<usize>,
        fill: &mut dyn FnMut(&str) -> Word,
    ) {
        for item in items {
            let word = match item {
                Item::Keyword(word) => Word::Keyword(word.clone()),
                Item::Placeholder(name) => fill(name),
                Item::Group {
                    choices,
                    is_optional,
                    repeats,
                } => {
                    if let Some(choice) = choose(choices.len(), *is_optional, *repeats) {
                        self.extend(&choices[choice], is_repeated || *repeats, choose, fill);
                    }
                    continue;
                }
            };
            match self.runs.last_mut() {
                Some((repeated, words)) if *repeated == is_repeated => words.push(word),
                _ => self.runs.push((is_repeated, vec![word])),
            }
        }
    }
}

impl Text {
    pub fn spell(self) -> String {
        [self.0, &self.1.repeat(self.2), self.3].concat()
    }
}

impl Word {
    fn spell(&self, serial: usize, count: usize) -> String {
        match self {
            Word::Keyword(word) => word.clone(),
            Word::Key(key) => key.to_string(),
            Word::Text(text) => text.spell(),
            Word::Serial(prefix) => format!("{}{serial}", "0".repeat(*prefix)),
            Word::SerialKey(prefix) => format!("{{t}}{}{serial}", "0".repeat(*prefix)),
            Word::Colliding => {
                ["1d7a40a193bca", "77a8715bd47cc"][serial % count * 2 / count].into()
            }
            Word::Count => count.to_string(),
        }
    }

    fn bytes_max(&self) -> usize {
        match self {
            Word::Text(Text(prefix, unit, count, suffix)) => {
                prefix.len() + unit.len() * count + suffix.len()
            }
            Word::Serial(prefix) | Word::SerialKey(prefix) => prefix + 10,
            Word::Keyword(_) | Word::Key(_) | Word::Colliding | Word::Count => 13,
        }
    }
}

/// Reads up to the bracket that closes the group, or to the end of the line.
fn parse_group<'a>(tokens: &mut impl Iterator<Item = &'a str>, is_optional: bool) -> Item {
    let (mut choices, mut repeats) = (vec![Vec::new()], false);
    while let Some(token) = tokens.next().filter(|token| !matches!(*token, "]" | ">")) {
        let item = match token {
            "[" | "<" => parse_group(tokens, token == "["),
            "|" => {
                choices.push(Vec::new());
                continue;
            }
            "..." => {
                repeats = true;
                continue;
            }
            _ if token.contains(char::is_lowercase) => Item::Placeholder(token.to_owned()),
            _ => Item::Keyword(token.to_owned()),
        };
        choices.last_mut().unwrap().push(item);
    }
    Item::Group {
        choices,
        is_optional,
        repeats,
    }
}

/// The plainest form, and then each that differs from it in one choice.
fn forms(items: &[Item], is_repeated: bool) -> Vec<Form<'_>> {
    let alternatives = |item| match item {
        &Item::Group {
            ref choices,
            is_optional,
            repeats,
        } => {
            let chosen = choices
                .iter()
                .flat_map(|it| forms(it, is_repeated || repeats));
            let omitted = (is_optional && !repeats).then(Vec::new);
            omitted.into_iter().chain(chosen).collect()
        }
        _ => vec![vec![(is_repeated, item)]],
    };
    let parts: Vec<Vec<Form>> = items.iter().map(alternatives).collect();
    let with = |changed: usize, choice: usize| {
        let parts = parts.iter().enumerate();
        parts
            .flat_map(|(at, it)| it[if at == changed { choice } else { 0 }].clone())
            .collect()
    };
    let changes = (0..parts.len()).flat_map(|at| (1..parts[at].len()).map(move |it| (at, it)));
    [(0, 0)]
        .into_iter()
        .chain(changes)
        .map(|(at, it)| with(at, it))
        .collect()
}

/// An argument with which the command probably gets past its checks.
fn fitting_word(name: &str, key: Word, prefix: usize) -> Word {
    match name {
        _ if is_key(name) => key,
        "count" | "numkeys" => Word::Count,
        "timeout" | "ms" | "id" | "cursor" => Word::Text(Text("0", "", 0, "")),
        _ => fixed_word(name).unwrap_or(Word::Serial(prefix)),
    }
}

/// For the placeholders at which almost any other argument would end the command.
fn fixed_word(name: &str) -> Option<Word> {
    let text = match name {
        "group" | "idle-ms" | "longitude" | "latitude" => "0",
        "radius" | "width" | "height" => "1e8",
        _ => return None,
    };
    Some(Word::Text(Text(text, "", 0, "")))
}

fn is_key(name: &str) -> bool {
    let names_key = ["key", "source", "destination"]
        .iter()
        .any(|it| name.contains(it));
    names_key && !name.starts_with("num")
}

/// The placeholder's name makes a fitting argument likely, but any other may come too.
fn random_word(name: &str, rng: &mut Rng) -> Word {
    let short = |text: Option<&&'static str>| Word::Text(Text(text.unwrap(), "", 0, ""));
    let prefix = rng.choice([0, 0, 50, 1000, 30_000]).unwrap();
    match rng.u8(..10) {
        0..8 if is_key(name) => Word::Key(rng.choice(KEYS).unwrap()),
        _ if is_key(name) => Word::SerialKey(prefix),
        0..9 if name == "script" => Word::Text(*rng.choice(SCRIPTS).unwrap()),
        0..8 if let Some(word) = fixed_word(name) => word,
        0..5 if name == "count" || name.starts_with("num") => Word::Count,
        0..3 => short(rng.choice(SMALL)),
        3..5 => short(rng.choice(SHORT)),
        5..7 => Word::Serial(prefix),
        7 => rng.choice(SHARP).unwrap().clone(),
        _ => Word::Text(*rng.choice(LONG).unwrap()),
    }
}
