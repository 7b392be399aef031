//! The client port against a scripted host, which decides when writes are saved and slots are
//! served.

mod blocking;
mod carriers;
mod clocks;
mod collections;
mod commits;
mod convoys;
mod dates;
mod departures;
mod dropped_writes;
mod dumps;
mod exactly_once;
mod expensive;
mod fields;
mod forgotten;
mod functions;
mod groups;
mod guesses;
mod hashes;
mod holding;
mod hostile;
mod jobs;
mod known_bugs;
mod late;
mod layouts;
mod leaving;
mod losses;
mod maps;
mod messages;
mod offers;
mod operating;
mod ordering;
mod pairs;
mod prices;
mod repeats;
mod rig;
mod rivals;
mod roles;
mod saving;
mod scars;
mod scripts;
mod shedding;
mod slowlog;
mod snapshots;
mod strings;
mod sums;
mod sweeping;
mod table;
mod time_limit;
mod torn;
mod trade_outcomes;
mod trade_progress;
mod trades;
mod transactions;

/// `REWRITE=1` brings the file up to date.
#[test]
fn the_documentation_lists_the_commands_of_the_table() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/commands.md");
    let text = std::fs::read_to_string(path).unwrap();
    let (before, rest) = text.split_once("<!-- generated -->\n").unwrap();
    let (_, after) = rest.split_once("<!-- end -->\n").unwrap();
    let expected = format!(
        "{before}<!-- generated -->\n{}<!-- end -->\n{after}",
        scatterback_spec::reference()
    );
    if std::env::var_os("REWRITE").is_some() {
        return std::fs::write(path, expected).unwrap();
    }
    assert_eq!(text, expected);
}
