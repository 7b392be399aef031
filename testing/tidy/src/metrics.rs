//! Writes the list of metrics from the calls that export them. A scrape would not do, since many
//! metrics appear only in some states of a cluster.

use crate::Tree;
use regex::Regex;
use std::fmt::Write;
use std::path::Path;

pub const PAGE: &str = "docs/metrics.md";

const INTRODUCTION: &str = "\
# Metrics

These are all the metrics that [`/metrics`](operating.md#watching) can show. Those of the whole cluster come only from the active coordinator.

<!-- scripts/regenerate writes this page from crates/admin/src/monitor. -->
";

/// Each heading, and the files in `crates/admin/src/monitor` that export its metrics.
const SECTIONS: [(&str, &[&str]); 5] = [
    ("Every process", &["metrics.rs", "mod.rs"]),
    ("Coordinators", &["coordinator.rs"]),
    ("Nodes", &["node.rs"]),
    ("Proxies", &["proxy.rs"]),
    ("Mirrors and archivers", &["copy.rs"]),
];

/// A call whose first string is the metric's name, and whose last argument is its help.
const CALL: &str = r#"\.(gauge|counter|histograms|add)\([\s(]*"(\w+)"[^;]*?"([^"]+)",?\s*\);"#;

pub fn page(tree: &Tree) -> String {
    let call = Regex::new(CALL).expect("it is well formed");
    let mut page = INTRODUCTION.to_owned();
    for (heading, files) in SECTIONS {
        let _ = writeln!(page, "\n## {heading}\n");
        page.push_str("| metric | type | meaning |\n|---|---|---|\n");
        let texts = files.iter().map(|file| {
            let path = Path::new("crates/admin/src/monitor").join(file);
            tree.text(&path).expect("the metrics are exported there")
        });
        for found in texts.flat_map(|text| call.captures_iter(text)) {
            let (_, [method, name, help]) = found.extract();
            let (suffix, kind) = match method {
                "counter" => ("_total", "counter"),
                "histograms" => ("", "histogram"),
                _ => ("", "gauge"),
            };
            let _ = writeln!(page, "| `scatterback_{name}{suffix}` | {kind} | {help}. |");
        }
    }
    page
}
