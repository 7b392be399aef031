//! For tests that change the kernel's network. The program's tests use this too.

/// Makes loopback carry packets as an Ethernet does: one at a time, and of 1,500 bytes at most.
pub const ETHERNET: &str = "ip link set lo mtu 1500 gso_max_segs 1";

/// Runs the test again in a network of its own, which the script sets up. Returns whether this is that run.
pub fn is_in_own_network(script: &str) -> bool {
    if std::env::var_os("IN_OWN_NETWORK").is_some() {
        return true;
    }
    let script = format!("ip link set lo up && {script} && exec \"$@\"");
    let status = std::process::Command::new("unshare")
        .args(["--map-root-user", "--net", "sh", "-c", &script, "-"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("IN_OWN_NETWORK", "1")
        .status();
    assert!(status.unwrap().success());
    false
}

/// From now on, of the packets that meet this condition of nftables.
pub fn drop_large_packets(condition: &str) {
    let rules = format!(
        "add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; \
         add rule ip t c {condition} meta length > 1400 drop"
    );
    let status = std::process::Command::new("nft").arg(rules).status();
    assert!(status.unwrap().success());
}
