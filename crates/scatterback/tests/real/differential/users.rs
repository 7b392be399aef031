//! Users' rules, as `ACL DRYRUN` judges by them.

use super::compare::Pair;

#[rustfmt::skip]
pub const COMMANDS: &[&str] = &[
    "ACL WHOAMI", "ACL SETUSER ann on >secret ~own:* %R~in:* %W~out:* &news:* +@all -@hash +hget -client|kill",
    "ACL SETUSER ann +nothing", "ACL SETUSER ann %X~a", "ACL SETUSER ann (+get", "ACL SETUSER ann (~extra +get)", "ACL USERS",
    "ACL DRYRUN ann GET in:1", "ACL DRYRUN ann GET out:1", "ACL DRYRUN ann SET out:1 v", "ACL DRYRUN ann SET out:1 v GET",
    "ACL DRYRUN ann COPY in:1 out:1", "ACL DRYRUN ann COPY out:1 in:1", "ACL DRYRUN ann LMOVE own:1 out:1 LEFT LEFT",
    "ACL DRYRUN ann EXISTS out:1 in:1", "ACL DRYRUN ann GET extra", "ACL DRYRUN ann MGET extra own:1", "ACL DRYRUN ann HGET own:1 f",
    "ACL DRYRUN ann HSET own:1 f v", "ACL DRYRUN ann CLIENT KILL ID 1", "ACL DRYRUN ann PUBLISH news:1 m", "ACL DRYRUN ann SUBSCRIBE other",
    "ACL DRYRUN ann PSUBSCRIBE news:*", "ACL DRYRUN ann PSUBSCRIBE news:1*", "ACL DRYRUN ann EVAL return 1 in:1", "ACL DRYRUN nobody GET k",
    "ACL CAT nothing", "ACL DELUSER ann nobody", "ACL GETUSER ann", "ACL DELUSER default",
];

pub fn compare(pair: &mut Pair) {
    let command = |line: &&str| line.split(' ').map(String::from).collect();
    pair.compare(&Vec::from_iter(COMMANDS.iter().map(command)));
}
