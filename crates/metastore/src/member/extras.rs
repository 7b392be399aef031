//! Checks what an operator adds to etcd's flags and environment.
//!
//! The launcher decides from the log in the data folder whether this member may vote, and with whom.
//! It would take a member whose log lies elsewhere for empty, and found a new store over it.

const ELSEWHERE: &str = "etcd must keep all its data in store-member's --data-dir";
const MEMBERS: &str = "store-member decides which store etcd joins";

/// A name that ends in `*` stands for all that begin so.
const REFUSED: [(&str, &str); 10] = [
    ("data-dir", ELSEWHERE),
    (
        "wal-dir",
        "etcd must keep its log in store-member's --data-dir. If this member has run with \
         that setting, first move its *.wal files to member/wal in that folder",
    ),
    ("config-file", "etcd would ignore store-member's flags"),
    ("name", MEMBERS),
    ("initial-cluster", MEMBERS),
    ("initial-cluster-state", MEMBERS),
    ("force-new-cluster", MEMBERS),
    ("discovery*", MEMBERS),
    ("proxy", MEMBERS),
    ("unsafe-no-fsync", "a power cut would lose commits"),
];

/// etcd reads `--some-flag` and `-some-flag`, and also the variable `ETCD_SOME_FLAG`.
pub fn check(flags: &[String], variables: impl Iterator<Item = String>) -> Result<(), String> {
    let flags = flags.iter().filter(|it| it.starts_with('-')).map(|flag| {
        let written = flag.split('=').next().unwrap_or(flag);
        (written.trim_start_matches('-').to_owned(), written.into())
    });
    let variables = variables.filter_map(|variable| {
        let name = variable.strip_prefix("ETCD_")?;
        Some((name.to_lowercase().replace('_', "-"), variable))
    });
    for (name, written) in flags.chain(variables) {
        let is_it = |refused: &str| match refused.strip_suffix('*') {
            Some(start) => name.starts_with(start),
            None => name == refused,
        };
        if let Some((_, why)) = REFUSED.iter().find(|(refused, _)| is_it(refused)) {
            return Err(format!("remove {written}, etcd's --{name}: {why}"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_setting_may_put_the_data_elsewhere() {
        let as_flag = |text: &str| check(&[text.into(), "x".into()], [].into_iter());
        let as_variable = |name: &str| check(&[], [name.into()].into_iter());
        for flag in ["--wal-dir=/a", "-wal-dir", "--config-file", "--data-dir=b"] {
            assert!(as_flag(flag).is_err(), "{flag}");
        }
        for name in ["ETCD_WAL_DIR", "ETCD_CONFIG_FILE", "ETCD_DISCOVERY_SRV"] {
            assert!(as_variable(name).unwrap_err().contains(name));
        }
        assert_eq!(as_flag("--log-level=error"), Ok(()));
        assert_eq!(as_variable("ETCD_UNSUPPORTED_ARCH"), Ok(()));
        assert_eq!(as_variable("WAL_DIR"), Ok(()));
    }
}
