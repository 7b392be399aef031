//! `data.json`. Every judgement is made here, and the page's scripts only draw. The format belongs
//! to the page and may change with any build: programs should read `status --json`.

use super::feed::{self, CHART_MS, Feed};
use crate::status::{
    NodeState, Summary, Versions, build_of, describe_incomplete, describe_store, some_of,
};
use scatterback_protocol::admin::{Figures, NodeStatus, Status, StoreStatus};
use scatterback_protocol::slot::SLOT_COUNT;
use serde::Serialize;
use serde_json::{Value, json};

/// How something is coloured, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Tone {
    Bad,
    Warn,
    Busy,
    Ok,
    Gone,
}

#[derive(Debug, Serialize)]
struct Remark {
    tone: Tone,
    text: String,
}

pub fn of(feed: &Feed, is_logged_in: bool) -> Value {
    let mut view = json!({
        "served_by": feed.name,
        "wall_ms": feed::wall_ms(),
        "chart_ms": CHART_MS,
        "samples": feed.samples,
    });
    if let Some((status, wall_ms)) = &feed.status {
        let summary = Summary::of(status);
        let (verdict, detail) = verdict(status, &summary);
        (view["verdict"], view["detail"]) = (json!(verdict), json!(detail));
        view["remarks"] = json!(remarks(status, &summary));
        view["cluster"] = json!({
            "wall_ms": wall_ms,
            "coordinator": status.coordinator,
            "feature_level": status.feature_level,
            "versions": Versions::of(status).describe(),
            "absorb": status.absorb,
            "slots": {
                "in_memory": status.slots_served.saturating_sub(slots_on_demand(status)),
                "on_demand": slots_on_demand(status),
                "waiting": summary.slots_recovering,
                "unavailable": summary.slots_unavailable,
            },
            "nodes": by_name(status).iter().map(|it| node(it, &summary)).collect::<Vec<_>>(),
            "summary": summary,
            "store": status.store.members,
            "history": status.history,
            // The names of keys are data.
            "culprits": (is_logged_in || !status.culprits.needs_login).then_some(&status.culprits),
        });
    }
    if let Some(outage) = &feed.outage {
        let (verdict, keys) = match outage.store.doubtful.len() {
            0 => (
                "No active coordinator answers".into(),
                "It is not known which keys are served. No crash is recovered meanwhile, and no node that restarts serves any",
            ),
            count => (
                format!("{count} nodes have rebooted, and serve no keys"),
                "No coordinator takes over until more nodes or an operator vouch for the store",
            ),
        };
        view["verdict"] = json!(remark(Tone::Bad, verdict));
        view["detail"] = json!(format!("{keys}. Asked {}.", outage.why));
        view["remarks"] = json!(Vec::from_iter(store_remark(&outage.store)));
        view["is_stale"] = json!(true);
    }
    view
}

fn by_name(status: &Status) -> Vec<&NodeStatus> {
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by_key(|node| (node.member.profile.name.len(), &node.member.profile.name));
    nodes
}

/// The answer to "is every key served?", and a sentence to go with it.
fn verdict(status: &Status, summary: &Summary) -> (Remark, String) {
    let share = |slots: usize| match slots as f64 * 100.0 / SLOT_COUNT as f64 {
        percent if percent < 0.1 => "Under 0.1%".into(),
        percent => format!("{percent:.1}%"),
    };
    let (unavailable, waiting) = (summary.slots_unavailable, summary.slots_recovering);
    let (tone, text, detail) = if status.assignments == 0 {
        let detail = "It forms once --initial-nodes have joined. If it has formed before, restart no node, \
            and see \"The store has gone back\" in docs/runbook.md.";
        (
            Tone::Warn,
            "The store has no cluster yet".into(),
            detail.into(),
        )
    } else if unavailable > 0 {
        let text = format!("{} of keys are unavailable", share(unavailable));
        let detail = match status.incomplete.iter().any(|it| it.awaits_confirmation) {
            true => "They wait until an operator runs `scatterback confirm-disks`.",
            false => "Their logs are incomplete. Each recovers by itself when its backups return.",
        };
        (Tone::Bad, text, detail.into())
    } else if feed::is_catching_up(status) {
        let detail = format!("{} has yet to hear from most of them.", status.coordinator);
        (Tone::Warn, "Waiting for word from the nodes".into(), detail)
    } else if waiting > 0 {
        let text = format!("{} of keys are not served", share(waiting));
        let detail = format!("{waiting} slots wait for a recovery, or for a silent owner.");
        (Tone::Bad, text, detail)
    } else if summary.refusals.slots_read_only > 0 {
        let text = format!(
            "{} of keys take no writes",
            share(summary.refusals.slots_read_only)
        );
        (
            Tone::Bad,
            text,
            format!("{}.", summary.refusals.causes.join("; ")),
        )
    } else if !summary.refusals.causes.is_empty() {
        let detail = format!("The cause is that {}.", summary.refusals.causes.join("; "));
        (Tone::Bad, "Some writes are refused".into(), detail)
    } else if let Some(why) = status.store.refusal() {
        let detail = format!("Every key is served, but {why}.");
        (Tone::Bad, "No crash can be recovered".into(), detail)
    } else {
        let detail = match (slots_on_demand(status), status.slots_moving) {
            (0, 0) => "All 16,384 slots are in memory.".into(),
            (count, 0) => format!("{count} slots answer from the backups while they are replayed."),
            (_, count) => format!("{count} slots are moving between nodes."),
        };
        (Tone::Ok, "Every key is served".into(), detail)
    };
    (Remark { tone, text }, detail)
}

/// Slots that are served, although their owners do not have them in memory yet.
fn slots_on_demand(status: &Status) -> usize {
    let on_demand = |node: &NodeStatus| {
        let unserved = node.slots.saturating_sub(node.slots_served);
        let restoring = node.health.map_or(0, |it| it.slots_waiting);
        restoring.saturating_sub(unserved).min(node.slots_served)
    };
    status.nodes.iter().map(on_demand).sum()
}

/// What deserves attention, the worst first.
fn remarks(status: &Status, summary: &Summary) -> Vec<Remark> {
    const LOGS_SHOWN_MAX: usize = 3;
    let logs = status.incomplete.iter().take(LOGS_SHOWN_MAX);
    let mut remarks: Vec<_> = logs
        .map(|log| remark(Tone::Bad, describe_incomplete(log).join("\n")))
        .chain(store_remark(&status.store))
        .chain(crate::status::double_names(status).map(|it| remark(Tone::Warn, it)))
        .collect();
    let states = by_name(status)
        .into_iter()
        .map(|it| (it, NodeState::of(it, summary)));
    let states: Vec<_> = states.collect();
    for (state, label) in [
        (NodeState::Down, "Down"),
        (NodeState::Silent, "Silent"),
        (NodeState::ReadOnly, "Taking no writes"),
        (NodeState::DiskFailed, "Disk has failed"),
        (NodeState::DiskLow, "Disk nearly full"),
        (NodeState::Slow, "Slow disk"),
        (NodeState::Hot, "Hot"),
    ] {
        let nodes = states.iter().filter(|(_, other)| *other == state);
        let names: Vec<_> = nodes.map(|(it, _)| &it.member.profile.name).collect();
        if !names.is_empty() {
            remarks.push(remark(tone(state), format!("{label}: {}", some_of(&names))));
        }
    }
    if summary.failures_absorbed < status.absorb && !feed::is_catching_up(status) {
        let (room, wanted) = (summary.failures_absorbed, status.absorb);
        let text = format!("The memory has room for {room} nodes to fail, and not {wanted}");
        remarks.push(remark(Tone::Warn, text));
    }
    if let Some(racks) = &summary.racks {
        let down = racks.all.iter().filter(|rack| rack.nodes_up == 0);
        let down: Vec<_> = down.map(|rack| rack.name).collect();
        if !down.is_empty() {
            remarks.insert(
                0,
                remark(Tone::Bad, format!("Whole racks down: {}", some_of(&down))),
            );
        }
        remarks.extend(racks.warnings.iter().map(|it| remark(Tone::Warn, it)));
    }
    let versions = Versions::of(status);
    if versions.are_mixed() {
        let text = format!("Mixed versions:\n{}", versions.describe().join("\n"));
        remarks.push(remark(Tone::Busy, text));
    }
    remarks.sort_by_key(|remark| remark.tone);
    remarks
}

fn store_remark(store: &StoreStatus) -> Option<Remark> {
    let (all, up) = (store.members.len(), store.members_in_quorum());
    let tone = match store.behind {
        None if store.awaits_confirmation() || store.refusal().is_some() => Tone::Bad,
        None if up == all => return None,
        None if up > 0 => Tone::Warn,
        _ => Tone::Bad,
    };
    Some(remark(
        tone,
        format!("The store: {}", describe_store(store).join("\n")),
    ))
}

fn node(node: &NodeStatus, summary: &Summary) -> Value {
    let (profile, state) = (&node.member.profile, NodeState::of(node, summary));
    let restoring = node.health.map_or(0, |it| it.slots_waiting);
    let (tone, state) = match tone(state) {
        Tone::Ok | Tone::Busy if restoring > 0 => {
            (Tone::Busy, format!("loading {restoring} slots"))
        }
        tone => (tone, state.to_string()),
    };
    let figures = |it: Figures| {
        json!({
            "live_bytes": it.live_bytes,
            "capacity_bytes": it.capacity_bytes,
            "requests_per_second": it.requests_per_second,
            "read_us": it.reads.quantile_us(0.99),
            "write_us": it.writes.quantile_us(0.99),
            "sync_us": it.sync_us,
            "hottest": it.hottest,
        })
    };
    json!({
        "name": profile.name,
        "machine": profile.machine,
        "rack": profile.rack,
        "addr": profile.client_addr,
        "version": build_of(node),
        "tone": tone,
        "state": state,
        "slots": node.slots,
        "figures": node.health.map(figures),
    })
}

fn tone(state: NodeState) -> Tone {
    use NodeState::*;
    match state {
        Down | DiskFailed | Serves(_) => Tone::Bad,
        Silent | Shunned(_) | LinkCut | Stranded | LinksToMastersCut(_) | DiskLow | ReadOnly
        | Slow | Hot => Tone::Warn,
        Draining | Stopping | Copying(_) => Tone::Busy,
        Ok => Tone::Ok,
        Retired => Tone::Gone,
    }
}

fn remark(tone: Tone, text: impl Into<String>) -> Remark {
    let text = text.into();
    Remark { tone, text }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::tests::{health, made_up};
    use crate::web::Outage;

    fn view_of(answer: impl FnMut() -> Result<Status, Outage> + Send + 'static) -> Value {
        let mut feed = Feed::new("coordinator-1".into(), Box::new(answer));
        feed.refresh();
        of(&feed, true)
    }

    #[test]
    fn one_slot_that_is_not_served_changes_the_verdict() {
        let mut status = made_up(1000);
        health(&mut status, 5).slots_waiting = 3;
        let sound = status.clone();
        let view = view_of(move || Ok(sound.clone()));
        assert_eq!(view["verdict"]["text"], "Every key is served");
        assert_eq!(view["cluster"]["slots"]["on_demand"], 3);
        assert_eq!(view["cluster"]["nodes"][5]["state"], "loading 3 slots");

        status.slots_served -= 1;
        let view = view_of(move || Ok(status.clone()));
        assert_eq!(view["verdict"]["text"], "Under 0.1% of keys are not served");
        assert_eq!(view["verdict"]["tone"], "bad");
    }

    #[test]
    fn the_verdict_is_bad_while_the_nodes_or_the_store_refuse_writes() {
        use scatterback_protocol::admin::{StoreAlarm, StoreMember, StoreMemberState};
        let (mut read_only, mut alarmed) = (made_up(3), made_up(6));
        (0..3).for_each(|node| health(&mut read_only, node).takes_writes = false);
        alarmed.store.members.push(StoreMember {
            addr: ([10, 0, 0, 1], 2379).into(),
            state: StoreMemberState::Leader,
            may_hang: false,
            alarm: Some(StoreAlarm::NoSpace),
        });
        for (status, cause) in [(read_only, "3 are up"), (alarmed, "NOSPACE")] {
            let view = view_of(move || Ok(status.clone()));
            assert_eq!(view["verdict"]["tone"], "bad");
            assert!(view["detail"].as_str().unwrap().contains(cause));
        }
    }

    #[test]
    fn without_a_coordinator_nothing_is_said_to_be_served() {
        for (rebooted, verdict) in [
            (0, "No active coordinator answers"),
            (6, "6 nodes have rebooted, and serve no keys"),
        ] {
            let view = view_of(move || {
                let doubtful = vec!["a node".into(); rebooted];
                Err(Outage {
                    why: "nobody".into(),
                    store: Box::new(StoreStatus {
                        doubtful,
                        ..StoreStatus::default()
                    }),
                })
            });
            assert_eq!(view["verdict"]["text"], verdict);
            assert!(!view.to_string().contains("serving"), "{view}");
            assert_eq!(
                view["remarks"].to_string().contains("confirm-disks"),
                rebooted > 0
            );
            assert_eq!(view["is_stale"], true);
        }
    }

    #[test]
    fn the_last_figures_of_silent_nodes_are_not_taken_for_the_present() {
        let mut status = made_up(6);
        status.nodes[1..]
            .iter_mut()
            .for_each(|it| it.is_overdue = true);
        let text = crate::status::render(&status, false);
        assert!(text.contains("1 up, 1 taking writes, 5 SILENT"), "{text}");
        assert!(!text.contains("three copies"), "{text}");
        let view = view_of(move || Ok(status.clone()));
        assert_eq!(view["cluster"]["summary"]["has_all_copies"], false);
        assert!(view["remarks"].to_string().contains("Silent: "), "{view}");
    }
}
