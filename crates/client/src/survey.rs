//! Which cluster the seeds stand for.
//!
//! Some of their addresses may have gone to another cluster, and be the only ones that answer. So a cluster is
//! chosen only if it has the name that was asked for. Without a name, all seeds must be its own: they answer
//! for it, or it lists them among its nodes, dead or alive.

use crate::access::is_denial;
use crate::connect::{Greeting, Stream, ask, meet};
use crate::home::{Home, Identity};
use crate::{Command, Host, Login, Reply, Tls};
use futures_util::stream::{FuturesUnordered, StreamExt};
use scatterback_protocol::FeatureLevel;
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// After the first answer, the others have this long to contradict it.
const GRACE: Duration = Duration::from_millis(200);
/// Between the tries at one seed.
const PAUSE: Duration = Duration::from_millis(100);
const WARNING_AFTER: Duration = Duration::from_secs(5);

struct Survey<'a> {
    home: &'a Home,
    cluster: Option<(SocketAddr, Identity)>,
    /// The addresses that are known to be that cluster's.
    own: BTreeSet<SocketAddr>,
    /// It has the name that was asked for.
    has_name: bool,
}

/// Returns once `home` has its cluster. Fails if seeds answer for more than one, or if one is too old, or refuses
/// the login or the certificate while no other answers.
pub async fn survey_seeds(
    home: &Home,
    name: Option<&str>,
    tls: Option<&Tls>,
    login: Option<&Login>,
) -> Result<(), String> {
    let mut survey = Survey {
        home,
        cluster: None,
        own: BTreeSet::new(),
        has_name: false,
    };
    let (mut calls, mut called, mut heard) =
        (FuturesUnordered::new(), BTreeSet::new(), BTreeSet::new());
    let (mut warn_at, mut grace_ends) = (Some(Instant::now() + WARNING_AFTER), None);
    let mut denial = None;
    let call = async |seed, is_repeat: bool| {
        if is_repeat {
            sleep(PAUSE).await;
        }
        let others = if is_repeat { home.seeds() } else { Vec::new() };
        let answer = async {
            let (mut stream, greeting) =
                meet(&*home.network, seed, tls, login, HANDSHAKE_TIMEOUT).await?;
            let has_name = name.map_or(Ok(false), |it| has_name(&greeting, it))?;
            let mut own = vec![seed];
            if others.len() > 1 && !has_name && greeting.identity != Identity::OtherProduct {
                own.extend(timeout(HANDSHAKE_TIMEOUT, nodes_among(&mut stream, others)).await??);
            }
            io::Result::Ok((greeting.identity, own, has_name))
        };
        (seed, answer.await)
    };
    loop {
        let new = home.seeds().into_iter().filter(|&it| called.insert(it));
        calls.extend(new.map(|seed| call(seed, heard.contains(&seed))));
        tokio::select! {
            Some((seed, answer)) = calls.next() => {
                heard.insert(seed);
                match answer {
                    Ok((identity, own, has_name)) => {
                        survey.hear(seed, identity, own)?;
                        survey.has_name |= has_name;
                    }
                    Err(why) if why.kind() == io::ErrorKind::Unsupported => {
                        return Err(format!("the node at {seed} was refused, because {why}"));
                    }
                    Err(why) if is_denial(&why) => denial = Some(format!("{seed}: {why}")),
                    Err(_) if survey.cluster.is_some() => {}
                    Err(why) => home.note_refusal(Some(format!("{seed}: {why}"))),
                }
                if survey.choice().is_none() {
                    called.remove(&seed);
                }
            }
            () = sleep(PAUSE) => {}
        }
        let now = Instant::now();
        let is_over = (survey.cluster.is_some() || denial.is_some())
            && (called.is_subset(&heard) || now >= *grace_ends.get_or_insert(now + GRACE));
        if is_over && let Some((seed, identity)) = survey.choice() {
            home.note_refusal(None);
            return home.admit(seed, identity).map_err(|why| why.to_string());
        } else if let Some(why) = denial.take_if(|_| is_over && survey.cluster.is_none()) {
            return Err(why);
        } else if warn_at.take_if(|at| now >= *at).is_some() {
            let why = home.last_refusal();
            tracing::warn!(why, "no node shows the cluster's map: still trying");
        }
    }
}

impl Survey<'_> {
    fn hear(
        &mut self,
        seed: SocketAddr,
        theirs: Identity,
        own: Vec<SocketAddr>,
    ) -> Result<(), String> {
        let (first, ours) = self.cluster.get_or_insert_with(|| (seed, theirs.clone()));
        if *ours != theirs {
            return Err(format!(
                "the addresses name two clusters: {first} belongs to {ours}, and {seed} to {theirs}"
            ));
        }
        self.own.extend(own);
        let mut others = self.home.seeds();
        others.retain(|it| !self.own.contains(it));
        self.home.note_refusal(Some(format!(
            "{seed} belongs to {theirs}, which may be the wrong one, since it has no node at {others:?}: \
             start those, leave them out, or give the cluster-name"
        )));
        Ok(())
    }

    fn choice(&self) -> Option<(SocketAddr, Identity)> {
        let is_own = |seed: &Host| {
            let mut addrs = seed.addresses();
            // A name such as `localhost` has an address of each family, and its node listens on one.
            if let Some(&own) = addrs.iter().find(|it| self.own.contains(it)) {
                addrs.retain(|it| it.is_ipv4() == own.is_ipv4());
            }
            // One name may stand for all nodes, of which some have yet to join.
            let own = addrs.iter().filter(|it| self.own.contains(it));
            addrs.is_empty() || own.count() * 2 > addrs.len()
        };
        let is_sure = self.has_name || self.home.seeds.iter().all(is_own);
        self.cluster.clone().filter(|_| is_sure)
    }
}

/// Fails unless the node may be of the cluster that is wanted. While one is being upgraded from release 0.5.0,
/// it cannot tell its name yet, and its nodes count as they would if none had been asked for.
fn has_name(greeting: &Greeting, wanted: &str) -> io::Result<bool> {
    let theirs = &greeting.identity;
    let why = match &greeting.name {
        Some(name) if name == wanted => return Ok(true),
        Some(name) => format!("its cluster-name is {name}, and not {wanted}"),
        None if greeting.level == FeatureLevel::RELEASE_0_5.0.into() => return Ok(false),
        None if greeting.level == 0 => {
            format!("it belongs to {theirs}, and cannot show that this is {wanted}")
        }
        None => format!(
            "its cluster is not {wanted}, or its coordinators were started without that cluster-name"
        ),
    };
    Err(io::Error::other(why))
}

/// Those of the addresses that a node's map lists.
async fn nodes_among(
    stream: &mut impl Stream,
    mut addrs: Vec<SocketAddr>,
) -> io::Result<Vec<SocketAddr>> {
    let (question, mut wire) = (Command::keyless("CLIENT").arg("CLUSTER"), Vec::new());
    (addrs
        .iter()
        .fold(question, |it, addr| it.arg(addr.to_string())))
    .encode(&mut wire);
    match ask(stream, &wire, 1).await?.pop() {
        Some(Reply::Array(answers)) => {
            let mut answers = answers.iter().map(Reply::as_integer);
            addrs.retain(|_| answers.next() == Some(Some(1)));
        }
        // Release 0.4.0 cannot say, and a proxy must be able to start beside its dead nodes during an upgrade.
        Some(Reply::Error(text)) if text.contains("subcommand") => {}
        _ => addrs.clear(),
    }
    Ok(addrs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_without_the_name_counts_only_during_an_upgrade() {
        for (name, level, expected) in [
            (Some("ours"), 8, Some(true)),
            (Some("ours"), 9, Some(true)),
            (Some("theirs"), 8, None),
            (None, 8, Some(false)),
            (None, 9, None),
            (None, 0, None),
        ] {
            let (identity, name) = (Identity::Named("a".into()), name.map(String::from));
            let greeting = Greeting {
                identity,
                level,
                name,
            };
            assert_eq!(has_name(&greeting, "ours").ok(), expected);
        }
    }

    #[test]
    fn seeds_of_two_clusters_are_refused_in_either_order() {
        let named = |id: &str| Identity::Named(id.into());
        for (one, other, agree) in [
            (named("a"), named("a"), true),
            (named("a"), named("b"), false),
            (named("a"), Identity::OtherProduct, false),
            (Identity::OtherProduct, named("a"), false),
        ] {
            let (home, seed) = (&Home::new(&[]), ([127, 0, 0, 1], 1).into());
            let mut survey = Survey {
                home,
                cluster: None,
                own: BTreeSet::new(),
                has_name: false,
            };
            survey.hear(seed, one, Vec::new()).unwrap();
            assert_eq!(survey.hear(seed, other, Vec::new()).is_ok(), agree);
        }
    }
}
