//! `scatterback store-member`

use crate::flags;
use anyhow::{Context, ensure};
use clap::Args;
use scatterback_metastore::StoreTls;
use scatterback_metastore::member::{Launcher, Member};
use scatterback_names::{Host, first_addresses};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Args)]
pub struct Flags {
    /// This member's name, as --member gives it
    #[arg(long)]
    name: String,
    /// A member's name, and the addresses where it listens for other members and for clients. Give
    /// this once for each member, this one included, and the same on all
    #[arg(long = "member", required = true, value_name = "NAME=HOST:PORT,HOST:PORT", value_parser = member)]
    #[arg(value_delimiter = ' ')]
    members: Vec<Member>,
    /// Replace a member that is stopped for good. Give the address at which it listened for other
    /// members
    #[arg(long, value_name = "HOST:PORT")]
    replaces: Option<Host>,
    /// etcd's folder. It is emptied whenever the other members can fill it again
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// How long the members wait for a silent leader before they elect another
    #[arg(long, value_name = "TIME", default_value = "150ms", value_parser = flags::failure_timeout)]
    election_timeout: Duration,
    /// When there is no quorum, how long the members that answer wait for those that do not, before
    /// they form one without them
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = flags::time)]
    wait_for_members: Duration,
    /// This member's folder of certificates, from `scatterback certs`. With it, only members and
    /// coordinators can connect
    #[arg(long, value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// Listen beyond loopback, although anyone who can connect can rewrite the cluster's state
    #[arg(long)]
    allow_unauthenticated: bool,
    /// More flags for etcd, but none that moves its data or changes its members
    #[arg(last = true)]
    etcd_flags: Vec<String>,
}

pub fn run(flags: Flags) -> anyhow::Result<()> {
    let Flags {
        name,
        members,
        replaces,
        data_dir,
        election_timeout,
        wait_for_members,
        tls_dir,
        allow_unauthenticated,
        etcd_flags,
    } = flags;
    ensure!(
        members.len() % 2 == 1,
        "give an odd number of --member flags, usually five"
    );
    let (mut mine, others): (Vec<_>, _) =
        members.into_iter().partition(|member| member.name == name);
    let myself = mine
        .pop()
        .filter(|_| mine.is_empty())
        .with_context(|| format!("one --member must be {name}"))?;
    let own = |host| flags::own_address(host).map_err(anyhow::Error::msg);
    let listen = [own(myself.peer_addr)?, own(myself.client_addr)?];
    first_addresses(&Vec::from_iter(
        others.iter().flat_map(|it| [it.peer_addr, it.client_addr]),
    ));
    for listen in listen {
        flags::check_exposure(
            listen,
            tls_dir.is_some() || allow_unauthenticated,
            "--tls-dir",
        )?;
    }
    tls_dir
        .as_deref()
        .inspect(|dir| crate::expiry::warn_if_near(dir));
    let tls = tls_dir.as_deref().map(StoreTls::load).transpose()?;
    let Err(error) = Launcher {
        myself,
        listen,
        others,
        replaces,
        data_dir,
        election_timeout,
        wait_for_members,
        tls,
        extra_flags: etcd_flags,
    }
    .run();
    Err(error.into())
}

fn member(text: &str) -> Result<Member, String> {
    let parts = text
        .split_once('=')
        .and_then(|(name, addrs)| Some((name, addrs.split_once(',')?)));
    let (name, (peer, client)) = parts.ok_or("expected NAME=HOST:PORT,HOST:PORT")?;
    Ok(Member {
        name: name.into(),
        peer_addr: peer.parse()?,
        client_addr: client.parse()?,
    })
}
