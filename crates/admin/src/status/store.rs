//! The store's members and quorum, as text.

use scatterback_protocol::admin::{StoreMember, StoreMemberState, StoreStatus};

/// What `status` says about the store: a summary, and then the members and what to do about them.
/// It says nothing about a sound embedded store.
pub fn render_store(store: &StoreStatus) -> Vec<String> {
    let titles = ["Store"].into_iter().chain(std::iter::repeat(""));
    let lines = titles.zip(describe_store(store));
    lines
        .map(|(title, text)| format!("{title:13}{text}"))
        .collect()
}

pub(crate) fn describe_store(store: &StoreStatus) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(behind) = store.behind {
        lines.push(format!(
            "HAS LOST WRITES: its counter is {}, but {} has been seen",
            behind.counter, behind.seen
        ));
        lines.push(
            "The coordinators wait, and no crash is recovered. Restart no node, and see \
             \"The store has gone back\" in docs/runbook.md."
                .into(),
        );
    }
    let reasons = [
        (&store.unheard, "are silent"),
        (&store.doubtful, "have rebooted or lost their disks"),
    ];
    for (nodes, reason) in reasons.into_iter().filter(|it| !it.0.is_empty()) {
        lines.push(format!(
            "NOT VOUCHED FOR: {} nodes that might have known of a later state {reason}, such as {}",
            nodes.len(),
            nodes[..nodes.len().min(3)].join(", ")
        ));
    }
    if !store.changed.is_empty() {
        lines.push(format!(
            "CHANGED DISKS: the files of {} have been copied, moved or put back",
            super::some_of(&store.changed)
        ));
    }
    if !store.newcomers.is_empty() {
        lines.push(format!(
            "These nodes cannot join meanwhile: {}",
            store.newcomers.join(", ")
        ));
    }
    if store.awaits_confirmation() {
        lines.push(
            "Start any silent nodes. If that is not enough, run `scatterback confirm-disks`."
                .into(),
        );
    }
    if store.members.is_empty() {
        return lines;
    }
    let (all, up) = (store.members.len(), store.members_in_quorum());
    let quorum = all / 2 + 1;
    if let Some(why) = store.refusal().filter(|_| store.alarm().is_some()) {
        lines.push(format!("REFUSES ALL WRITES: {why}"));
        lines.push(
            "No crash is recovered meanwhile. See \"StoreRefusesWrites\" in docs/runbook.md."
                .into(),
        );
        return lines;
    }
    lines.push(match up {
        0 => format!("NO QUORUM: {quorum} of its {all} members are needed"),
        _ => format!(
            "{up} of {all} members in a quorum, which can lose {} more",
            up.saturating_sub(quorum)
        ),
    });
    let members: Vec<_> = store.members.iter().map(describe_member).collect();
    lines.extend(members.chunks(3).map(|some| some.join(", ")));
    if up == 0 {
        let has_log = |member: &&StoreMember| member.state == StoreMemberState::Waiting;
        lines.push(match store.members.iter().filter(has_log).count() {
            count if count >= quorum => "Enough members have started. If they form no quorum \
                within seconds, check port 2380 between them, and read their logs."
                .into(),
            count => format!(
                "No crash is recovered meanwhile. Start {} more on their own disks. If those are \
                 gone for good, see \"The store has no quorum\" in docs/runbook.md.",
                quorum - count
            ),
        });
    } else if up < all {
        lines.push(
            "Start the others, even empty, or replace them: see `store-member --replaces`.".into(),
        );
    }
    lines
}

fn describe_member(member: &StoreMember) -> String {
    let state = match member.state {
        StoreMemberState::Leader => "leads",
        StoreMemberState::Follower => "follows",
        StoreMemberState::Waiting if member.may_hang => "waits or hangs",
        StoreMemberState::Waiting => "waits",
        StoreMemberState::WaitingWithoutLog => "waits without a log",
        StoreMemberState::Silent => "is silent",
    };
    format!("{} {state}", member.addr)
}
