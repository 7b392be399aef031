//! Tells a node which of this proxy's clients are busiest, since the nodes see only the links that they share.

use crate::Proxy;
use crate::clients::Client;
use crate::link::Link;
use scatterback_client::Command;
use scatterback_commands::culprits::Sender;
use scatterback_protocol::culprits::RANKS;
use std::cmp::Reverse;
use std::time::Duration;

/// Well below a node's window, or its rates would jump about.
const REPORT_PERIOD: Duration = Duration::from_millis(200);
/// With more clients than this it reports less often, so as to look at no more in a second.
const CLIENTS_PER_PERIOD: usize = 2000;

/// It never returns. It keeps to one node for as long as that answers.
pub async fn keep_reporting(proxy: &Proxy) {
    let (cluster, mut link) = (&proxy.cluster, None::<Link>);
    loop {
        let periods = 1 + proxy.clients.count() / CLIENTS_PER_PERIOD;
        tokio::time::sleep(REPORT_PERIOD * periods as u32).await;
        if let Some(report) = report(proxy).filter(|_| cluster.home.has_trades()) {
            let open = || Some(cluster.open_own(*fastrand::choice(cluster.map().nodes())?));
            link = link.filter(Link::is_idle).or_else(open);
            drop(link.as_ref().map(|it| it.ask(&[report])));
        }
    }
}

fn report(proxy: &Proxy) -> Option<Command> {
    let news = |it: &Client| it.commands.get() - it.commands_reported.replace(it.commands.get());
    let clients = proxy.clients.all();
    let active = clients
        .iter()
        .map(|it| (it, news(it)))
        .filter(|it| it.1 > 0);
    let active = Vec::from_iter(
        active.map(|(it, count)| (it.addr, it.name.borrow(), it.user.borrow(), count)),
    );
    let mut counts = foldhash::HashMap::<_, u64>::default();
    for (addr, name, user, count) in &active {
        *counts
            .entry(Sender::new(*addr, name, user.as_bytes()))
            .or_default() += count;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable_by_key(|it| Reverse(it.1));
    let add = |all: Command, (sender, count): &(Sender, u64)| {
        all.arg(sender.to_string()).number(*count as i64)
    };
    let start = Command::keyless("CLIENT").arg("BUSIEST");
    (!counts.is_empty()).then(|| counts.iter().take(2 * RANKS).fold(start, add))
}
