// The verdict, the main figures, and the small panels.

import { byId, bytes, count, html, key, micros, nothing, percent, plural, rate, show } from "./dom.js";

const RANKS = 5;

const SLOT_KINDS = [
  ["in_memory", "ok", "in memory"],
  ["on_demand", "busy", "answered on demand"],
  ["waiting", "warn", "waiting"],
  ["unavailable", "bad", "unavailable"],
];

export function drawVerdict({ verdict, detail, remarks }) {
  byId("overview").className = verdict.tone;
  document.title = `${verdict.tone === "ok" ? "" : "⚠ "}${verdict.text} · Scatterback`;
  show("verdict", verdict.text);
  show("detail", detail);
  show("remarks", remarks.map(({ tone, text }) => html(`li.${tone}`, text)));
}

export function drawOverview({ slots, nodes, summary, absorb }) {
  const kinds = SLOT_KINDS.filter(([kind]) => slots[kind] > 0);
  show("slots",
    html("div.strip", kinds.map(([kind, tone]) => html(`i.${tone}`, { style: `flex: ${slots[kind]}` }))),
    kinds.length > 1 && html("p.legend", kinds.map(([kind, tone, label]) => key(tone, `${count(slots[kind])} ${label}`))));

  const expected = nodes.filter((node) => node.tone !== "gone");
  const down = expected.filter((node) => node.state === "down").length;
  const { live_bytes, capacity_bytes, failures_absorbed, segments, segments_short, nodes_unheard, next_recovery } = summary;
  show("figures",
    figure("Nodes up", (down || nodes_unheard) && "bad", count(expected.length - down - nodes_unheard), `of ${count(expected.length)}`,
      nodes_unheard ? `${count(down)} down, ${count(nodes_unheard)} silent` : down ? `${count(down)} down` : "none down"),
    figure("Memory", failures_absorbed < absorb && "warn", bytes(live_bytes), `of ${bytes(capacity_bytes)}`,
      `room for ${plural(failures_absorbed, "failure")}`),
    figure("Segments lacking a copy", segments_short && "busy", count(segments_short), `of ${count(segments)}`,
      summary.has_all_copies ? "all have three" : !segments_short ? "not all are accounted for"
        : summary.segments_delayed ? "their backup may return" : "to be copied"),
    summary.racks && rackFigure(summary.racks),
    next_recovery && figure("Next replay", null, micros(next_recovery.seconds * 1e6), "",
      `forecast, for ${next_recovery.node}`));
}

function rackFigure({ all, can_lose_by_copies, can_lose_by_memory, can_lose_by_disk, nodes_without_rack, logs_unreported, warnings }) {
  const obstacle = nodes_without_rack ? `${plural(nodes_without_rack, "node")} in no rack`
    : logs_unreported ? `no report on ${plural(logs_unreported, "log")}`
    : !can_lose_by_copies ? "copies share a rack"
    : !can_lose_by_memory ? "too little memory"
    : can_lose_by_disk === false && "too little disk space";
  if (!obstacle && warnings.length) return figure("Can lose a rack", "warn", "Partly", "", "see the warnings");
  return figure("Can lose a rack", obstacle && "warn", obstacle ? "No" : "Yes", "", obstacle || `any of ${all.length}`);
}

function figure(label, tone, value, scale, note) {
  return html(`div.${tone || "plain"}`, html("dt", label), html("dd", html("b", value), " ", scale), html("dd", note));
}

export function drawRankings({ nodes, summary }) {
  const heard = nodes.filter((node) => node.figures);
  const slots = heard.filter((node) => node.figures.hottest).map(({ name, figures: { hottest: [slot, value] } }) => ({
    label: [`${slot} `, html("small", `on ${name}`)],
    value,
    standsOut: summary.hot_slots.some((it) => it.slot === slot),
  }));
  show("hot-slots", ranking(slots, (value) => `${rate(value)}/s`) ?? nothing("There are no requests."));
  const disks = heard.map(({ name, figures }) => ({
    label: name,
    value: figures.sync_us,
    standsOut: summary.slow_disks.some((it) => it.node === name),
  }));
  show("slow-disks", ranking(disks, micros) ?? nothing("There are no writes."));
}

function ranking(items, format) {
  const top = items.filter((it) => it.value > 0).sort((a, b) => b.value - a.value).slice(0, RANKS);
  if (!top.length) return null;
  return top.map(({ label, value, standsOut }) => [
    html("span", label),
    html(`div.meter.${standsOut ? "warn" : "calm"}`, html("i", { style: `width: ${percent(value, top[0].value)}` })),
    html("b", format(value)),
  ]);
}

const MEMBER_STATES = {
  Leader: ["ok", "leads"],
  Follower: ["ok", "follows"],
  Waiting: ["warn", "waits"],
  WaitingWithoutLog: ["warn", "waits without a log"],
  Silent: ["bad", "is silent"],
};

export function drawStore({ store }) {
  const row = ({ addr, state, may_hang }) => html("p.member", key(MEMBER_STATES[state][0], addr),
    may_hang ? "waits or hangs" : MEMBER_STATES[state][1]);
  show("store", store.length ? store.map(row) : nothing("It is one SQLite file, on the coordinators' machine."));
}
