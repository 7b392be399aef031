//! Keeps `docs/flags.md` the same as `--help`.

use super::Cli;
use crate::config;
use clap::{Arg, Command, CommandFactory};
use std::fmt::Write;

const INTRODUCTION: &str = "\
# Flags

These are the program's commands and flags, as `--help` gives them. A flag that has a variable here can also be [a key in a file of settings](deploying.md#settings), and the variable of `log-level` is `SCATTERBACK_LOG`.
Sizes take kB, MB and GB, or KiB, MiB and GiB. Times need a unit, as in `350ms` or `24h`.

<!-- scripts/regenerate writes this page from the program's help. -->
";

/// `scripts/regenerate` brings the file up to date.
#[test]
fn the_documentation_lists_the_flags_of_the_program() {
    let mut page = INTRODUCTION.to_owned();
    describe(&config::extend(Cli::command()), "scatterback", &mut page);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/flags.md");
    if std::env::var_os("REWRITE").is_some() {
        std::fs::write(path, &page).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == page;
    assert!(is_current, "docs/flags.md is stale: run scripts/regenerate");
}

fn describe(command: &Command, name: &str, page: &mut String) {
    let arguments = command.get_arguments().filter(|it| !it.is_hide_set());
    let rows: String = arguments.map(row).collect();
    if !rows.is_empty() {
        let about = sentence(command.get_about().unwrap());
        let heading = "| flag | variable | default | meaning |\n|---|---|---|---|";
        write!(page, "\n## `{name}`\n\n{about}\n\n{heading}\n{rows}").unwrap();
    }
    for inner in command.get_subcommands().filter(|it| !it.is_hide_set()) {
        describe(inner, &format!("{name} {}", inner.get_name()), page);
    }
}

fn row(arg: &Arg) -> String {
    let mut usage = Vec::from_iter(arg.get_long().map(|long| format!("--{long}")));
    let mut meaning = sentence(arg.get_long_help().or(arg.get_help()).unwrap());
    if arg.get_action().takes_values() {
        let choices = arg.get_possible_values();
        let names = Vec::from_iter(choices.iter().map(|it| it.get_name()));
        usage.push(match arg.get_value_names() {
            _ if !names.is_empty() => names.join("\\|"),
            Some([name, ..]) => name.to_string(),
            _ => arg.get_id().as_str().to_uppercase(),
        });
        for choice in &choices {
            if let Some(help) = choice.get_help() {
                write!(meaning, " `{}`: {}", choice.get_name(), sentence(help)).unwrap();
            }
        }
    }
    let variable = arg.get_env().map(|it| format!("`{}`", it.display()));
    let default = match (arg.get_default_values(), meaning.split_once(" [default: ")) {
        ([value, ..], _) => format!("`{}`", value.display()),
        // A default that is worked out at the start is given in words, at the end of the help.
        (_, Some((before, rest))) => {
            let (words, after) = rest.split_once(']').unwrap();
            let words = words.to_owned();
            meaning = format!("{before}{after}");
            words
        }
        _ if arg.is_required_set() => "required".into(),
        _ => String::new(),
    };
    let (usage, variable) = (usage.join(" "), variable.unwrap_or_default());
    format!("| `{usage}` | {variable} | {default} | {meaning} |\n")
}

/// Help has no final full stop, and may have characters that would break a table.
fn sentence(help: &impl ToString) -> String {
    let text = help.to_string().replace('\n', " ").replace('|', "\\|");
    format!("{}.", text.trim_end_matches('.').replace('<', "&lt;"))
}
