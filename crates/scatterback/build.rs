//! Finds the commit that is being built. An archive has it in a file, which `git archive` fills in.

use std::path::Path;
use std::process::Command;

const ROOT: &str = "../..";

fn main() {
    // So that the code can be mapped in huge pages.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152");
    println!("cargo::rerun-if-changed=commit");
    // Git would otherwise answer for any repository in which an archive has been unpacked.
    let is_checkout = Path::new(ROOT).join(".git").exists();
    let commit = is_checkout.then(checked_out).flatten();
    let commit = commit.as_deref().unwrap_or(include_str!("commit"));
    println!("cargo::rustc-env=BUILT_FROM_COMMIT={}", commit.trim());
}

fn checked_out() -> Option<String> {
    let branch = rev_parse(&["--symbolic-full-name", "HEAD"])?;
    for name in ["HEAD", "logs/HEAD", &branch] {
        let path = rev_parse(&["--path-format=absolute", "--git-path", name]);
        // Cargo would take a missing file for a changed one, in every build.
        if let Some(path) = path.filter(|it| Path::new(it).exists()) {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    rev_parse(&["HEAD"])
}

fn rev_parse(words: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    let output = git.args(["-C", ROOT, "rev-parse"]).args(words).output();
    let text = String::from_utf8(output.ok().filter(|it| it.status.success())?.stdout);
    Some(text.ok()?.trim().into())
}
